//! One block's part in a snapshot: its frozen values, and the residual of its rows.

use std::{collections::BTreeMap, sync::Arc};

use freewheel_model::{BlockId, Hash, Neighbour, Patch, Slab, kind::Rounded};

use crate::{Tally, checksum::Checksum, sums::Row};

/// A block's equations as they were stored, and the hashes that they were read under.
#[derive(Clone, Debug)]
pub struct Equations {
    pub patch: Arc<Patch>,
    pub patch_hash: Hash,
    pub rhs: Slab<f64>,
    pub rhs_hash: Hash,
}

/// Values for a block's own rows that can no longer change.
#[derive(Clone, Debug)]
pub struct Frozen {
    equations: Equations,
    values: Slab<f64>,
    hash: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the border from block {0} is missing or has the wrong length")]
pub struct BadBorder(pub BlockId);

impl Equations {
    /// This block's part of the squared norm that a relative tolerance is relative to.
    pub fn rhs_squared(&self) -> f64 {
        let (own, mut room) = (self.rhs[..self.patch.own_rows()].iter().enumerate(), Vec::new());
        own.map(|(row, b)| (b - self.patch.value_at_zero(row, &mut room).value()).powi(2)).sum()
    }
}

impl Frozen {
    pub fn new(equations: Equations, values: Slab<f64>) -> Self {
        assert_eq!(values.len(), equations.patch.own_rows());
        assert_eq!(equations.rhs.len(), equations.patch.stored_rows());
        Self { hash: Hash::of(values.bytes()), equations, values }
    }

    pub fn values(&self) -> &Slab<f64> {
        &self.values
    }

    pub fn hash(&self) -> Hash {
        self.hash
    }

    /// The blocks that this one sends a border to, which are also those that it needs one from.
    pub fn adjacent(&self) -> impl Iterator<Item = BlockId> {
        self.neighbours().map(|neighbour| neighbour.block)
    }

    /// What each adjacent block needs of these values.
    pub fn borders(&self) -> impl Iterator<Item = (BlockId, Slab<f64>)> {
        let border = |points: &[u32]| points.iter().map(|&point| self.values[point as usize]).collect();
        self.neighbours().map(move |neighbour| (neighbour.block, border(&neighbour.exports[0])))
    }

    /// This block's terms of the residual `b − A x`, where `x` is these values and the `borders` around them.
    ///
    /// A nonlinear row has `b − f(x)` instead, and the residual of zero in the place of `b`.
    pub fn tally(&self, borders: &BTreeMap<BlockId, Slab<f64>>) -> Result<Tally, BadBorder> {
        let Equations { patch, patch_hash, rhs, rhs_hash } = &self.equations;
        let ids = |points: &[u32]| points.iter().map(|&point| patch.ids[point as usize]).collect::<Vec<_>>();
        let mut tally =
            Tally::of_block(patch.block, self.hash, Checksum::of_input(patch.block, *patch_hash, *rhs_hash));

        // A point that no border fills stays NaN, and so can never be part of a certificate.
        let mut outside = vec![f64::NAN; patch.within[1] as usize - patch.own_rows()];
        for (neighbour, (_, sent)) in self.neighbours().zip(self.borders()) {
            let (imports, exports) = (&neighbour.imports[0], &neighbour.exports[0]);
            let used = borders.get(&neighbour.block).filter(|border| border.len() == imports.len());
            let used = used.ok_or(BadBorder(neighbour.block))?;
            for (&point, &value) in imports.iter().zip(used.iter()) {
                outside[point as usize - patch.own_rows()] = value;
            }
            tally.borders_used += Checksum::of_border(neighbour.block, patch.block, &ids(imports), used);
            tally.borders_sent += Checksum::of_border(patch.block, neighbour.block, &ids(exports), &sent);
        }

        let (own, rhs, ids, starts) = (&*self.values, &**rhs, &*patch.ids, &*patch.starts);
        let (columns, entries) = (&*patch.columns, &*patch.values);
        let x = |point: usize| own.get(point).copied().unwrap_or_else(|| outside[point - own.len()]);
        // Products of zeros are exact, which lets x = 0 be certified for b = 0.
        let underflow = if own.iter().chain(&outside).all(|&value| value == 0.0) { 0.0 } else { f64::MIN_POSITIVE };
        let mut near = Vec::new();
        for row in 0..own.len() {
            let span = starts[row] as usize..starts[row + 1] as usize;
            if let Some((kind, equation)) = patch.nonlinear_row(row) {
                let of_zero = Rounded::exact(rhs[row]) - patch.value_at_zero(row, &mut near);
                near.clear();
                near.extend(columns[span].iter().map(|&column| x(column as usize)));
                // A kind might overlook a NaN, as `max` does.
                let is_finite = near.iter().all(|value| value.is_finite());
                let residual =
                    Rounded::exact(if is_finite { rhs[row] } else { f64::NAN }) - kind.value(equation, &near);
                let (rhs, residual, rounding) = (of_zero.least_size(), residual.value(), residual.error());
                let diagonal = equation.entries[equation.own];
                tally.sums.include(Row { id: ids[row], rhs, value: own[row], diagonal, residual, rounding });
                continue;
            }
            let (mut residual, mut magnitude, mut diagonal) = (rhs[row], rhs[row].abs(), 0.0);
            for (&column, &entry) in columns[span.clone()].iter().zip(&entries[span.clone()]) {
                let term = entry * x(column as usize);
                residual -= term;
                magnitude += term.abs();
                diagonal = if column as usize == row { entry } else { diagonal };
            }
            // In any order, a sum of k terms is off by at most k·u times their magnitudes (Higham 2002, §3.1), with
            // u = ε/2. That counts once for us and once for whoever checks. One more term covers the higher orders.
            let rounding = (span.len() + 2) as f64 * (f64::EPSILON * magnitude + underflow);
            tally.sums.include(Row { id: ids[row], rhs: rhs[row], value: own[row], diagonal, residual, rounding });
        }
        Ok(tally)
    }

    fn neighbours(&self) -> impl Iterator<Item = &Neighbour> {
        let is_adjacent = |other: &&Neighbour| !(other.imports[0].is_empty() && other.exports[0].is_empty());
        self.equations.patch.neighbours.iter().filter(is_adjacent)
    }
}
