//! The residual of a system that one process holds whole.
//!
//! There is only one copy of each value, so nothing has to be frozen or exchanged. The rows are evaluated and summed by the
//! same code as a block's, and give the same [`Residual`]. Only a very long row gets a tighter bound on its rounding.

use bytemuck::cast_slice;
use freewheel_model::Hash;
use freewheel_numerics::{Csr, CsrView};

use crate::{
    Amplification, Residual,
    equilibrated::largest_entry,
    long_row,
    rows::{linear, underflow},
    sums::{Batch, Row, Sums},
};

/// A square matrix with an entry in every row, and its hash.
#[derive(Clone, Debug)]
pub struct WholeMatrix {
    rows: Csr,
    pattern_hash: Hash,
    hash: Hash,
}

impl WholeMatrix {
    pub fn new(rows: Csr) -> Self {
        assert_eq!(rows.height(), rows.width);
        let pattern_hash = Hash::of_list(&[Hash::of(cast_slice(&rows.starts)), Hash::of(cast_slice(&rows.columns))]);
        Self { hash: Hash::of_list(&[pattern_hash, Hash::of(cast_slice(&rows.values))]), pattern_hash, rows }
    }

    pub fn rows(&self) -> CsrView<'_> {
        self.rows.view()
    }

    /// What each row is divided by in the [equilibrated](crate::Equilibrated) system.
    pub fn largest_entries(&self) -> impl Iterator<Item = f64> {
        (0..self.rows.width).map(|row| largest_entry(self.rows.row(row).1))
    }

    pub fn set_values(&mut self, values: &[f64]) {
        self.rows.values.copy_from_slice(values);
        self.hash = Hash::of_list(&[self.pattern_hash, Hash::of(cast_slice(values))]);
    }

    /// `b − A x`. `each` is also given every row's number and residual.
    pub fn residual(&self, b: &[f64], x: &[f64], mut each: impl FnMut(usize, f64)) -> Residual {
        assert!(b.len() == self.rows.width && x.len() == self.rows.width);
        let (mut sums, mut batch, underflow) = (Sums::default(), Batch::EMPTY, underflow(x.iter()));
        for (row, (&rhs, &value)) in b.iter().zip(x).enumerate() {
            let (columns, entries) = self.rows.row(row);
            let (residual, rounding, largest_entry, at) =
                linear(row, (columns, entries), rhs, |j| x[j as usize], underflow);
            let products = columns.iter().zip(entries).map(|(&j, entry)| entry * x[j as usize]);
            let is_long = columns.len() >= long_row::LONG;
            let (residual, rounding) =
                if is_long { long_row::residual(rhs, products, underflow) } else { (residual, rounding) };
            // A row with no diagonal is scaled by its largest entry. No bound on the error rests on that, since such a
            // matrix has no witness.
            let has_diagonal = columns[at] as usize == row && entries[at] != 0.0;
            let diagonal = if has_diagonal { entries[at] } else { largest_entry };
            batch.push(Row { id: row as u64, rhs, value, diagonal, largest_entry, residual, rounding }, &mut sums);
            each(row, residual);
        }
        batch.empty_into(&mut sums);
        // An unknown that no row uses would otherwise go unseen.
        if x.iter().any(|value| !value.is_finite()) {
            sums.imbalance = f64::NAN;
        }
        let as_one_block = |values: &[f64]| Hash::of_list(&[Hash::of(cast_slice(values))]);
        Residual::of(sums, None, [self.hash, as_one_block(b), as_one_block(x)])
    }

    /// Proves an [`Amplification`] if `solve` finds a witness: a rough solution of the comparison equations `M v = d`,
    /// which it is given. Nothing is assumed of what it returns.
    pub fn amplification(&self, solve: impl FnOnce(CsrView, &[f64]) -> Vec<f64>) -> Option<Amplification> {
        let (mut comparison, mut diagonal) = (self.clone(), vec![0.0; self.rows.width]);
        for (row, ends) in self.rows.starts.windows(2).enumerate() {
            for at in ends[0] as usize..ends[1] as usize {
                let (size, is_diagonal) = (self.rows.values[at].abs(), self.rows.columns[at] as usize == row);
                comparison.rows.values[at] = if is_diagonal { size } else { -size };
                diagonal[row] += if is_diagonal { size } else { 0.0 };
            }
        }
        diagonal.iter().all(|&entry| entry > 0.0).then_some(())?;
        // The comparison matrix has kept this one's hash, since the proof is about this one.
        let witness = solve(comparison.rows(), &diagonal);
        Amplification::by_rough_witness(&comparison.residual(&diagonal, &witness, |_, _| ()))
    }
}
