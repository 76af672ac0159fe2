//! A matrix's pattern with each row in order of column. `faer` accepts others, but its ordering for LU panics on them.

use faer::sparse::SymbolicSparseColMatRef;

use crate::Matrix;

pub(crate) struct Pattern {
    starts: Vec<u32>,
    columns: Vec<u32>,
    /// Where each entry is in the matrix as it was given.
    origins: Vec<u32>,
}

impl Pattern {
    pub fn of(a: Matrix) -> Self {
        let mut origins = Vec::from_iter(0..a.columns.len() as u32);
        (0..a.size()).for_each(|i| origins[a.row(i)].sort_unstable_by_key(|&at| a.columns[at as usize]));
        Self { starts: a.starts.to_vec(), columns: origins.iter().map(|&at| a.columns[at as usize]).collect(), origins }
    }

    /// Our rows, as the columns of the transpose.
    pub fn columns(&self) -> SymbolicSparseColMatRef<'_, u32> {
        let size = self.starts.len() - 1;
        SymbolicSparseColMatRef::new_checked(size, size, &self.starts, None, &self.columns)
    }

    /// The matrix's entries in this order, times `sign`, with the diagonal raised by the part `shift`.
    pub fn entries(&self, a: Matrix, sign: f64, shift: f64) -> Vec<f64> {
        let mut entries = Vec::with_capacity(self.origins.len());
        for i in 0..a.size() {
            let factor = |at: usize| if self.columns[at] as usize == i { sign * (1.0 + shift) } else { sign };
            entries.extend(a.row(i).map(|at| factor(at) * a.values[self.origins[at] as usize]));
        }
        entries
    }
}
