//! A snapshot of the matrix alone: by how much the diagonal outweighs the rest of each row, and of each column.
//!
//! A column's entries lie in several blocks. So here the borders run backwards, and carry parts of the columns' sums.

use std::collections::BTreeMap;

use freewheel_model::{BlockId, Equation, Hash, Neighbour, Slab};
use serde::{Deserialize, Serialize};

use crate::{
    BadBorder, Equations, Tally,
    checksum::Checksum,
    sums::{lower, raise},
};

/// Each figure errs on the safe side of rounding.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dominance {
    /// The largest `Σⱼ≠ᵢ |aᵢⱼ| / |aᵢᵢ|`.
    pub row_ratio: f64,
    /// The same of the columns, and the least by which a diagonal entry exceeds the rest of its column.
    pub column_ratio: f64,
    pub column_margin: f64,
    /// Some entry has the sign of its row's diagonal, so `A` is not its comparison matrix with some rows negated.
    pub has_like_signs: bool,
    /// Then a row's ratio is 1 less its [margin](freewheel_model::kind::Kind::margin) over `|aᵢᵢ|`, and the rest says nothing.
    pub is_nonlinear: bool,
    /// `Σ |aᵢᵢ|`, roughly. No proof rests on it.
    pub diagonal_sum: f64,
}

impl Default for Dominance {
    fn default() -> Self {
        Self {
            row_ratio: 0.0,
            column_ratio: 0.0,
            column_margin: f64::INFINITY,
            has_like_signs: false,
            is_nonlinear: false,
            diagonal_sum: 0.0,
        }
    }
}

impl Dominance {
    pub(crate) fn merge(&mut self, other: Self) {
        raise(&mut self.row_ratio, other.row_ratio);
        raise(&mut self.column_ratio, other.column_ratio);
        lower(&mut self.column_margin, other.column_margin);
        self.has_like_signs |= other.has_like_signs;
        self.is_nonlinear |= other.is_nonlinear;
        self.diagonal_sum += other.diagonal_sum;
    }
}

/// One block's part: what its own rows put in each column.
#[derive(Clone, Debug)]
pub struct Weighed {
    equations: Equations,
    of_rows: Dominance,
    column_sums: Slab<f64>,
}

/// At least the exact value of a computed sum of this many terms, none of them negative, even after one more division.
fn rounded_up(sum: f64, terms: usize) -> f64 {
    sum * (1.0 + (terms + 2) as f64 * f64::EPSILON)
}

impl Weighed {
    /// Stands in for the hash of a right-hand side, so that no tally of a vector can be taken for one of these.
    pub(crate) fn hash() -> Hash {
        Hash::of(b"the matrix alone")
    }

    pub fn new(equations: Equations) -> Self {
        let patch = &equations.patch;
        let (mut of_rows, mut column_sums) = (Dominance::default(), vec![0.0; patch.within[1] as usize]);
        let mut rows = patch.equations();
        for (row, diagonal) in patch.diagonals().take(patch.own_rows()).enumerate() {
            let (Equation { columns, entries, nonlinear }, mut sum) = (rows.at(row), 0.0);
            of_rows.diagonal_sum += diagonal.abs();
            if let Some((kind, equation)) = nonlinear {
                let margin = (kind.margin(equation).max(0.0) / diagonal.abs()).min(1.0);
                raise(&mut of_rows.row_ratio, 1.0 - margin + 2.0 * f64::EPSILON);
                of_rows.is_nonlinear = true;
                continue;
            }
            for (&column, &entry) in columns.iter().zip(entries).filter(|&(&column, _)| column as usize != row) {
                sum += entry.abs();
                column_sums[column as usize] += entry.abs();
                of_rows.has_like_signs |= entry * diagonal.signum() > 0.0;
            }
            raise(&mut of_rows.row_ratio, ratio(sum, columns.len(), diagonal));
        }
        let column_sums = column_sums.into_iter().map(|sum| rounded_up(sum, patch.own_rows())).collect();
        Self { equations, of_rows, column_sums }
    }

    /// The blocks whose rows have entries in this one's columns.
    pub fn adjacent(&self) -> impl Iterator<Item = BlockId> {
        self.neighbours().filter(|neighbour| !neighbour.exports[0].is_empty()).map(|neighbour| neighbour.block)
    }

    pub fn borders(&self) -> impl Iterator<Item = (BlockId, Slab<f64>)> {
        let owners = self.neighbours().filter(|neighbour| !neighbour.imports[0].is_empty());
        owners.map(|owner| (owner.block, self.part_for(owner)))
    }

    pub fn tally(&self, borders: &BTreeMap<BlockId, Slab<f64>>) -> Result<Tally, BadBorder> {
        let (patch, mut sums) = (&self.equations.patch, self.column_sums.to_vec());
        let mut tally = Tally::of_block(&self.equations, Self::hash(), Self::hash());
        for neighbour in self.neighbours() {
            let (other, imports, exports) = (neighbour.block, &neighbour.imports[0], &neighbour.exports[0]);
            if !imports.is_empty() {
                tally.borders_sent += Checksum::of_border(patch.block, other, &self.part_for(neighbour));
            }
            if !exports.is_empty() {
                let used =
                    borders.get(&other).filter(|border| border.len() == exports.len()).ok_or(BadBorder(other))?;
                exports.iter().zip(used.iter()).for_each(|(&point, part)| sums[point as usize] += part);
                tally.borders_used += Checksum::of_border(other, patch.block, used);
            }
        }
        tally.dominance = self.of_rows;
        let parts = patch.neighbours.len() + 1;
        for (&sum, diagonal) in sums[..patch.own_rows()].iter().zip(patch.diagonals()) {
            raise(&mut tally.dominance.column_ratio, ratio(sum, parts, diagonal));
            lower(&mut tally.dominance.column_margin, diagonal.abs() - rounded_up(sum, parts));
        }
        Ok(tally)
    }

    fn part_for(&self, owner: &Neighbour) -> Slab<f64> {
        owner.imports[0].iter().map(|&point| self.column_sums[point as usize]).collect()
    }

    fn neighbours(&self) -> impl Iterator<Item = &Neighbour> {
        self.equations.patch.neighbours.iter()
    }
}

fn ratio(sum: f64, terms: usize, diagonal: f64) -> f64 {
    rounded_up(sum / diagonal.abs(), terms)
}
