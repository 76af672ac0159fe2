//! From a small residual to a small error: a proved bound on how much `A⁻¹` can amplify.
//!
//! Write `e = x* − x = A⁻¹ r`, `d = |diag A|`, and `M` for the *comparison matrix*, which has `d` on its diagonal and
//! `−|aᵢⱼ|` off it.
//!
//! **A witness** is any `v > 0` with `M v ≥ (1 − ρ) d` for some `ρ < 1`. It makes `M` a nonsingular M-matrix, so that
//! `A` is nonsingular and `|A⁻¹| ≤ M⁻¹`, entry by entry (Ostrowski 1937). With `s = maxᵢ |rᵢ| / dᵢ`,
//!
//! ```text
//! |e| ≤ M⁻¹ |r| ≤ s · M⁻¹ d ≤ s · v / (1 − ρ).
//! ```
//!
//! A rough solution of `M v = d` is one, and `ρ` is its own `s`. So a witness is checked by an ordinary tally, of the
//! [comparison equations](Equations::comparison).
//!
//! **Dominant rows** are the case `v = 1` (Varah 1975). Put directly: in the row where `|eᵢ|` is largest,
//! `|rᵢ| ≥ (1 − ρ) dᵢ |eᵢ|`. That much holds of a nonlinear row with a margin too.
//!
//! **Dominant columns**, with margins `mⱼ = dⱼ − Σᵢ≠ⱼ |aᵢⱼ| > 0`,
//! give `‖r‖₁ = Σᵢ |Σⱼ aᵢⱼ eⱼ| ≥ Σⱼ mⱼ |eⱼ|`, and so `‖e‖∞ ≤ ‖e‖₁ ≤ ‖r‖₁ / minⱼ mⱼ`.

use std::sync::Arc;

use freewheel_model::Hash;
use serde::{Deserialize, Serialize};

use crate::{Demand, Dominance, Equations, Quantity, Residual, Size};

/// The largest `ρ` that we accept of a witness. Its bound is then within a quarter of the best of its kind, so that what
/// a model can be asked for hardly depends on the moment at which its witness was caught.
const ROUGHNESS: f64 = 0.1;
/// Where no better is to be had. The proof holds for any `ρ` under 1.
const MOST_ROUGHNESS: f64 = 0.75;

/// For the matrix with this hash, `‖e‖∞` is at most `factor` times the norm of the residual that the proof names.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Amplification {
    pub proof: Proof,
    pub factor: f64,
    pub matrix_hash: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Proof {
    /// The rows are diagonally dominant. The factor multiplies `maxᵢ |rᵢ / aᵢᵢ|`.
    DominantRows,
    /// The columns are diagonally dominant. The factor multiplies `‖r‖₁`.
    DominantColumns,
    /// A witness was solved for. The factor multiplies `maxᵢ |rᵢ / aᵢᵢ|`.
    Witness,
}

impl Amplification {
    /// The largest ratio that we accept as dominance. With less to spare, a witness is likely to give a far better bound.
    pub const LEAST_DOMINANCE: f64 = 0.999;

    pub fn by_dominance(dominance: Dominance, matrix_hash: Hash) -> Option<Self> {
        let Dominance { row_ratio, column_ratio, column_margin, is_nonlinear, .. } = dominance;
        if is_nonlinear {
            return Self::rounded_up(Proof::DominantRows, (1.0 - row_ratio).recip(), matrix_hash);
        }
        let by_rows = (row_ratio <= Self::LEAST_DOMINANCE).then_some((Proof::DominantRows, 1.0 - row_ratio));
        let by_columns = (column_ratio <= Self::LEAST_DOMINANCE).then_some((Proof::DominantColumns, column_margin));
        let (proof, margin) = by_rows.or(by_columns)?;
        Self::rounded_up(proof, margin.recip(), matrix_hash)
    }

    /// `trial` is the residual of `v` in the comparison equations.
    pub fn by_witness(trial: &Residual) -> Option<Self> {
        Self::by_rough_witness(trial).filter(|_| trial.at_most(trial.scaled) <= ROUGHNESS)
    }

    /// As sound, and up to seven times as loose.
    pub fn by_rough_witness(trial: &Residual) -> Option<Self> {
        let roughness = trial.at_most(trial.scaled);
        let is_witness = trial.is_finite() && roughness <= MOST_ROUGHNESS && trial.least_value > 0.0;
        Self::rounded_up(Proof::Witness, trial.greatest_value / (1.0 - roughness), trial.matrix_hash)
            .filter(|_| is_witness)
    }

    /// A vector that meets this is a witness, or else shows that there is none: `M⁻¹ ≥ 0` would have made it positive.
    pub fn demand_on_witness(trial: &Residual) -> Demand {
        Demand { on: Quantity::Witness, size: trial.scaled, limit: ROUGHNESS }
    }

    fn rounded_up(proof: Proof, factor: f64, matrix_hash: Hash) -> Option<Self> {
        let factor = factor * (1.0 + 8.0 * f64::EPSILON);
        (factor.is_normal() && factor > 0.0).then_some(Self { proof, factor, matrix_hash })
    }

    /// The parts of the bound on `‖e‖∞`, which are infinite for the residual of another matrix.
    pub(crate) fn error(&self, residual: &Residual) -> Size {
        let factor = if residual.matrix_hash == self.matrix_hash { self.factor } else { f64::INFINITY };
        let size = if self.proof == Proof::DominantColumns { residual.total } else { residual.scaled };
        // A quotient or a product that underflows is off by less than the least normal number.
        let amplified = |part: f64| factor * (part + f64::MIN_POSITIVE) + f64::MIN_POSITIVE;
        Size { computed: amplified(size.computed), rounding: amplified(size.rounding) }
    }
}

impl Equations {
    /// Stands in for the hash of a right-hand side that follows from the rows.
    pub fn diagonal_hash() -> Hash {
        Hash::of(b"the diagonal")
    }

    /// `M v = d`. Only signs change, so nothing is rounded.
    pub fn comparison(&self) -> Self {
        let compared =
            |row: usize, column: u32, entry: f64| entry.copysign(if column as usize == row { 1.0 } else { -1.0 });
        let mut rows = self.patch.cursor();
        let is_unchanged = |row| {
            let (columns, entries) = rows.row(row);
            columns.iter().zip(entries).all(|(&column, &entry)| entry == compared(row, column, entry))
        };
        // An M-matrix is its own, and a copy of it would be as large as all else that a block holds.
        let patch = if (0..self.patch.stored_rows()).all(is_unchanged) {
            self.patch.clone()
        } else {
            let values = self.patch.rows().enumerate().flat_map(|(row, (columns, entries))| {
                columns.iter().zip(entries).map(move |(&column, &entry)| compared(row, column, entry))
            });
            Arc::new(self.patch.with_values(values.collect()))
        };
        let rhs = self.patch.diagonals().map(f64::abs).collect();
        Self {
            patch,
            rhs,
            rhs_hash: Self::diagonal_hash(),
            is_water_balance: false,
            pins: Vec::new(),
            fencing: None,
            tailoring: None,
            territory: self.territory.clone(),
            ..*self
        }
    }
}
