//! A witness that is *tailored* to one vector, its centre, and bounds that vector's error far more tightly than any other's.
//!
//! An [amplification](crate::Amplification) takes every row's residual to be as bad as the worst, and the worst is hundreds
//! of times the usual. So let `r` be the centre's residual, `θ > 0` any unit, and `v` a rough solution of
//!
//! ```text
//! M v = d + |r| / θ,   so that   M v ≥ (1 − ρ) d + |r| / θ.
//! ```
//!
//! The first term makes `v` a witness like any other. By the second, the centre's error is at most `M⁻¹ |r| ≤ θ v`.
//!
//! The tally computes `r` itself, so each border carries the centre's values after those of `v`.

use std::sync::Arc;

use freewheel_model::{Hash, Layout, Patch, Slab};

use crate::{Amplification, Dominance, Enclosure, Equations, Residual, Tally, Void, rows::Rows};

/// The unit is this many times the mean of `|r| / d`, so that other vectors' bounds are only about half as large again...
const MEANS: f64 = 2.0;
/// ...and however the rows are scaled, no more than this many times...
const MOST_GAIN: f64 = 1000.0;
/// ...and the rounding of `r` is no obstacle to finding `v`.
const ROUNDINGS: f64 = 40.0;

/// What a block needs of the true equations, while its values are meant to be a tailored witness.
#[derive(Clone, Debug)]
pub(crate) struct Tailoring {
    pub centre: Slab<f64>,
    unit: f64,
    patch: Arc<Patch>,
    rhs: Slab<f64>,
}

impl Residual {
    /// A good `θ` for tailoring a witness to this residual.
    pub fn tailoring_unit(&self, matrix: Dominance) -> f64 {
        let least = (self.scaled.computed / MOST_GAIN).max(ROUNDINGS * self.scaled.rounding);
        (MEANS * self.total.computed / matrix.diagonal_sum).max(least).max(f64::MIN_POSITIVE)
    }
}

/// Stands in for the hash of a block's `d + |r| / θ`.
fn rhs_hash(rhs: Hash, centre: Hash, unit: f64) -> Hash {
    Hash::of_list(&[Equations::diagonal_hash(), rhs, centre, Hash::of(&unit.to_le_bytes())])
}

impl Equations {
    /// The [comparison equations](Self::comparison), to which a tally adds `|r| / θ`. The centre has a value for each own row.
    pub fn tailored(&self, centre: Slab<f64>, unit: f64) -> Self {
        assert_eq!(centre.len(), self.patch.own_rows());
        Self {
            rhs_hash: rhs_hash(self.rhs_hash, Hash::of(centre.bytes()), unit),
            tailoring: Some(Tailoring { centre, unit, patch: self.patch.clone(), rhs: self.rhs.clone() }),
            ..self.comparison()
        }
    }
}

impl Tailoring {
    /// Of the own rows, given the centre's values next to them. A row's bound on rounding has enough to spare for its own.
    pub fn rhs(&self, diagonal: &[f64], outside: &[f64]) -> Vec<f64> {
        let rows = Rows::new(&self.patch, &self.rhs, &self.centre, outside);
        let of_row = |(row, diagonal): (usize, &f64)| {
            let row = rows.linear(row, self.patch.row(row));
            diagonal + (row.residual.abs() + row.rounding) / self.unit
        };
        diagonal[..self.centre.len()].iter().enumerate().map(of_row).collect()
    }
}

impl Tally {
    /// The residual of a tailored witness, and what it proves of its centre if it is one. Takes each block's pinned hashes.
    pub fn tailored(
        &self,
        layout: &Layout,
        unit: f64,
        pinned: [&[Hash]; 3],
    ) -> Result<(Residual, Option<Enclosure>), Void> {
        let [rows, rhs, centre] = pinned;
        let trial =
            self.residual(layout, rows, &Vec::from_iter(rhs.iter().zip(centre).map(|(&b, &x)| rhs_hash(b, x, unit))))?;
        let enclosure =
            Enclosure { radius: (unit * trial.greatest_value).next_up(), subject_hash: Enclosure::subject(pinned) };
        let is_proved = Amplification::by_witness(&trial).is_some() && unit > 0.0 && enclosure.radius.is_finite();
        Ok((trial, is_proved.then_some(enclosure)))
    }
}
