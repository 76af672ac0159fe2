//! The numbers that make some rows of a system, or of a patch, nonlinear.

use std::fmt;

use super::{Kind, Rounded, Row};
use crate::{Patch, Result, Slab, error::ensure, error::invalid};

#[derive(Clone)]
pub struct Terms {
    pub kind: &'static dyn Kind,
    /// Row `i` has the numbers from `starts[i]` up to `starts[i + 1]`.
    pub starts: Slab<u64>,
    pub numbers: Slab<f64>,
}

impl Terms {
    /// Has `write` append each row's numbers in turn.
    pub fn tabulate(kind: &'static dyn Kind, rows: usize, mut write: impl FnMut(usize, &mut Vec<f64>)) -> Self {
        let (mut starts, mut numbers) = (Vec::with_capacity(rows + 1), Vec::new());
        starts.push(0);
        for row in 0..rows {
            write(row, &mut numbers);
            starts.push(numbers.len() as u64);
        }
        Self { kind, starts: starts.into(), numbers: numbers.into() }
    }

    #[inline]
    pub fn of(&self, row: usize) -> &[f64] {
        &self.numbers[self.starts[row] as usize..self.starts[row + 1] as usize]
    }

    pub(crate) fn gather(&self, rows: &[u64]) -> Self {
        Self::tabulate(self.kind, rows.len(), |at, numbers| numbers.extend_from_slice(self.of(rows[at] as usize)))
    }

    pub(crate) fn check_counts(&self, rows: usize) -> Result<()> {
        let (starts, count) = (&*self.starts, self.numbers.len() as u64);
        ensure!(
            starts.len() == rows + 1 && starts[0] == 0 && starts.is_sorted() && starts[rows] == count,
            "the terms' starts must be {} numbers that rise from 0 to {count}",
            rows + 1
        );
        Ok(())
    }

    pub(crate) fn check_row(&self, id: u64, row: Row) -> Result<()> {
        ensure!(!row.terms.iter().any(|number| number.is_nan()), "row {id} (counting from 0) has a term that is NaN");
        self.kind.check(row).map_err(|flaw| invalid!("row {id} (counting from 0): {flaw}"))
    }
}

impl Patch {
    /// A stored row and its kind, unless the row is linear.
    #[inline]
    pub fn nonlinear_row(&self, point: usize) -> Option<(&'static dyn Kind, Row<'_>)> {
        let all = self.terms.as_ref()?;
        let terms = Some(all.of(point)).filter(|terms| !terms.is_empty())?;
        let (columns, entries) = self.row(point);
        let own = columns.iter().position(|&column| column as usize == point).expect("every row has a diagonal");
        Some((all.kind, Row { entries, own, terms }))
    }

    /// `fᵢ(0)`, which is 0 in a linear row. The residual of zero, `b − f(0)`, takes the place of `b` in a report.
    #[inline]
    pub fn value_at_zero(&self, point: usize, room: &mut Vec<f64>) -> Rounded {
        let Some((kind, row)) = self.nonlinear_row(point) else { return Rounded::exact(0.0) };
        room.clear();
        room.resize(row.entries.len(), 0.0);
        kind.value(row, room)
    }
}

impl PartialEq for Terms {
    fn eq(&self, other: &Self) -> bool {
        (self.kind.name(), &self.starts, &self.numbers) == (other.kind.name(), &other.starts, &other.numbers)
    }
}

impl fmt::Debug for Terms {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {:?}", self.kind.name(), self.numbers)
    }
}
