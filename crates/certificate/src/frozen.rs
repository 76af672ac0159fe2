//! One block's part in a snapshot: its frozen values, and the residual of its rows.

use std::{collections::BTreeMap, sync::Arc};

use freewheel_model::{BlockId, Hash, Neighbour, Patch, Slab, groundwater::Holding};

use crate::{
    Levels, Tally,
    checksum::Checksum,
    enclosure::Fencing,
    flows::FlowSums,
    islands::IslandBudgets,
    levels::thickest_cell,
    ownership::{Ownership, Territory},
    parts::{Bodies, PartBudgets},
    rows::Rows,
    tailoring::Tailoring,
};

/// A block's equations as they were stored, and the hashes that they were read under.
#[derive(Clone, Debug)]
pub struct Equations {
    pub patch: Arc<Patch>,
    pub patch_hash: Hash,
    pub rhs: Slab<f64>,
    pub rhs_hash: Hash,
    pub(crate) territory: Territory,
    pub(crate) ownership: Ownership,
    pub(crate) is_water_balance: bool,
    /// The own rows that are pins of a linear aquifer, each with its level.
    pub(crate) pins: Vec<(usize, f64)>,
    /// Present if they are [shifted](Self::shifted).
    pub(crate) fencing: Option<Fencing>,
    /// Present if they are [tailored](Self::tailored).
    pub(crate) tailoring: Option<Tailoring>,
    pub(crate) is_row_by_row: bool,
}

/// Values for a block's own rows that can no longer change.
#[derive(Clone, Debug)]
pub struct Frozen {
    equations: Equations,
    values: Slab<f64>,
    hash: Hash,
    holding: Holding,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the border from block {0} is missing or has the wrong length")]
pub struct BadBorder(pub BlockId);

impl Equations {
    pub fn new(territory: &Territory, patch: Arc<Patch>, patch_hash: Hash, rhs: Slab<f64>, rhs_hash: Hash) -> Self {
        Self::succeeding(None, territory, patch, patch_hash, rhs, rhs_hash)
    }

    /// The same, sooner if the `former` equations had this very patch in this territory.
    pub fn succeeding(
        former: Option<Self>,
        territory: &Territory,
        patch: Arc<Patch>,
        patch_hash: Hash,
        rhs: Slab<f64>,
        rhs_hash: Hash,
    ) -> Self {
        let is_alike = |former: &Self| Arc::ptr_eq(&former.patch, &patch) && former.territory == *territory;
        let ownership = former.filter(is_alike).map_or_else(|| Ownership::of(&patch, territory), |it| it.ownership);
        Self {
            territory: territory.clone(),
            patch,
            patch_hash,
            rhs,
            rhs_hash,
            ownership,
            is_water_balance: false,
            pins: Vec::new(),
            fencing: None,
            tailoring: None,
            is_row_by_row: false,
        }
    }

    /// Has each tally see whether the pins of a linear aquifer are at their levels, or in a time step at their `past` heads.
    pub fn watching_pins(self, past: Option<&[f64]>) -> Self {
        let pins =
            self.patch.remedy.iter().flat_map(|remedy| remedy.levels()).map(|(row, level)| (row as usize, level));
        let own = pins.filter(|&(row, _)| row < self.patch.own_rows());
        Self { pins: own.map(|(row, level)| (row, past.map_or(level, |past| past[row]))).collect(), ..self }
    }

    /// The vector that they were shifted around, or tailored to.
    pub fn centre(&self) -> Option<&Slab<f64>> {
        self.fencing.as_ref().map(|fencing| &fencing.centre).or(self.tailoring.as_ref().map(|it| &it.centre))
    }

    /// This block's part of `‖b − f(0)‖²`, for estimates. No proof rests on it.
    pub fn rhs_squared(&self) -> f64 {
        if let Some(tile) = self.tiled().filter(|_| self.patch.terms.is_some()) {
            return tile.squared_outer_flows(None);
        }
        let (mut equations, mut room) = (self.patch.equations(), Vec::new());
        let of_zero = |(row, &b): (usize, &f64)| {
            let nonlinear = self.patch.has_terms(row).then(|| equations.at(row).nonlinear).flatten();
            let Some((kind, equation)) = nonlinear else { return b };
            room.clear();
            room.resize(2 * equation.entries.len(), 0.0);
            let (zeros, slopes) = room.split_at_mut(equation.entries.len());
            b - kind.linearise(equation, zeros, slopes)
        };
        self.rhs[..self.patch.own_rows()].iter().enumerate().map(of_zero).map(|residual| residual * residual).sum()
    }
}

impl Frozen {
    pub fn new(equations: Equations, values: Slab<f64>) -> Self {
        assert_eq!(values.len(), equations.patch.own_rows());
        assert_eq!(equations.rhs.len(), equations.patch.stored_rows());
        Self { hash: Hash::of(values.bytes()), equations, values, holding: Holding::default() }
    }

    /// Says what its block has done about the levels that no equation holds. The tally passes that on, and no residual reads it.
    pub fn with_holding(self, holding: Holding) -> Self {
        Self { holding, ..self }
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
        let border = |points: &[u32]| {
            self.vectors().flat_map(|values| points.iter().map(|&point| values[point as usize])).collect()
        };
        self.neighbours().map(move |neighbour| (neighbour.block, border(&neighbour.exports[0])))
    }

    /// This block's terms of the residual `b − A x`, where `x` is these values and the `borders` around them.
    ///
    /// A nonlinear row has `b − f(x)` instead, and the residual of zero in the place of `b`.
    pub fn tally(&self, borders: &BTreeMap<BlockId, Slab<f64>>) -> Result<Tally, BadBorder> {
        let Equations { patch, rhs, rhs_hash, is_water_balance, fencing, tailoring, .. } = &self.equations;
        let mut tally = Tally::of_block(&self.equations, *rhs_hash, self.hash);

        // A point that no border fills stays NaN, and so can never be part of a certificate.
        let mut outsides =
            Vec::from_iter(self.vectors().map(|_| vec![f64::NAN; patch.within[1] as usize - patch.own_rows()]));
        for (neighbour, (_, sent)) in self.neighbours().zip(self.borders()) {
            // A border of the wrong length comes of a halo that does not match, which the whole tally will show.
            let (imports, used) = (&neighbour.imports[0], borders.get(&neighbour.block));
            let used = used.ok_or(BadBorder(neighbour.block))?;
            for (outside, values) in outsides.iter_mut().zip(used.chunks(imports.len().max(1))) {
                imports
                    .iter()
                    .zip(values)
                    .for_each(|(&point, &value)| outside[point as usize - patch.own_rows()] = value);
            }
            tally.borders_used += Checksum::of_border(neighbour.block, patch.block, used);
            tally.borders_sent += Checksum::of_border(patch.block, neighbour.block, &sent);
        }

        let (outside, tailored) = (&outsides[0], tailoring.as_ref().map(|tailoring| tailoring.rhs(rhs, &outsides[1])));
        let rows = Rows::new(patch, tailored.as_deref().unwrap_or(rhs), &self.values, outside);
        let bodies;
        let has_parts = *is_water_balance && fencing.is_none() && tailoring.is_none();
        (tally.sums, tally.flows, bodies) = match self.equations.tiled() {
            Some(tile) => tile.sums(&rows, has_parts),
            None => (
                rows.sums(*is_water_balance),
                is_water_balance.then(|| FlowSums::of(patch, rhs, &self.values)),
                has_parts.then(|| Bodies::of(&rows)),
            ),
        };
        let Holding { rows: ref held, free_row, has_free_hollow, verdict } = self.holding;
        let free_row = free_row.map(|row| patch.ids.at(row as usize));
        tally.sums.levels = Levels {
            free_row,
            has_free_hollow,
            verdict: Some(verdict),
            held_norm: rows.norm_of(held),
            ..tally.sums.levels
        };
        for &(row, level) in &self.equations.pins {
            tally.sums.levels.include_pin(patch.diagonal(row), self.values[row] - level);
        }
        if *is_water_balance {
            tally.sums.levels.thickest_cell = thickest_cell(patch);
            tally.islands = IslandBudgets::of(patch, rhs, &self.values);
        }
        if let Some(bodies) = bodies {
            tally.parts = PartBudgets::of(&rows, bodies);
        }
        tally.standing = fencing.as_ref().map(|fencing| fencing.standing(&self.equations, &self.values, outside));
        Ok(tally)
    }

    /// Those whose borders are exchanged.
    fn vectors(&self) -> impl Iterator<Item = &[f64]> {
        [&*self.values].into_iter().chain(self.equations.tailoring.as_ref().map(|tailoring| &*tailoring.centre))
    }

    fn neighbours(&self) -> impl Iterator<Item = &Neighbour> {
        let is_adjacent = |other: &&Neighbour| !(other.imports[0].is_empty() && other.exports[0].is_empty());
        self.equations.patch.neighbours.iter().filter(is_adjacent)
    }
}
