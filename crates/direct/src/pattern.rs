//! A matrix's pattern with each row in order of column. `faer` accepts others, but its ordering for LU panics on them.

use faer::sparse::SymbolicSparseColMatRef;

use crate::Matrix;

pub(crate) struct Pattern {
    starts: Vec<u32>,
    columns: Vec<u32>,
    origins: Vec<Origin>,
}

/// Where an entry is in the matrix as it was given, unless it is one of two constants.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Origin(u32);

impl Origin {
    pub const ONE: Self = Self(u32::MAX);
    pub const MINUS_ONE: Self = Self(u32::MAX - 1);
}

impl Pattern {
    pub fn of(a: Matrix) -> Self {
        Self::of_rows((0..a.size()).map(|i| a.row(i).map(|at| (a.columns[at], Origin(at as u32)))))
    }

    /// Each entry is a column and its origin.
    pub fn of_rows(rows: impl Iterator<Item: IntoIterator<Item = (u32, Origin)>>) -> Self {
        let (mut pattern, mut sorted) =
            (Self { starts: vec![0], columns: Vec::new(), origins: Vec::new() }, Vec::new());
        for row in rows {
            sorted.extend(row);
            sorted.sort_unstable_by_key(|&(column, _)| column);
            for (column, origin) in sorted.drain(..) {
                pattern.columns.push(column);
                pattern.origins.push(origin);
            }
            pattern.starts.push(pattern.columns.len() as u32);
        }
        pattern
    }

    pub fn size(&self) -> usize {
        self.starts.len() - 1
    }

    pub fn row(&self, i: usize) -> impl Iterator<Item = (u32, Origin)> {
        (self.starts[i] as usize..self.starts[i + 1] as usize).map(|at| (self.columns[at], self.origins[at]))
    }

    /// Our rows, as the columns of the transpose.
    pub fn columns(&self) -> SymbolicSparseColMatRef<'_, u32> {
        SymbolicSparseColMatRef::new_checked(self.size(), self.size(), &self.starts, None, &self.columns)
    }

    /// The matrix's entries in this order, times `sign`, with the diagonal raised by the part `shift`.
    pub fn entries(&self, a: Matrix, sign: f64, shift: f64) -> Vec<f64> {
        let mut entries = Vec::with_capacity(self.origins.len());
        for i in 0..self.size() {
            entries.extend(self.row(i).map(|(_, origin)| match origin {
                Origin::ONE => 1.0,
                Origin::MINUS_ONE => -1.0,
                Origin(at) if a.columns[at as usize] as usize == i => sign * (1.0 + shift) * a.values[at as usize],
                Origin(at) => sign * a.values[at as usize],
            }));
        }
        entries
    }
}
