//! The reduction: sums over some blocks, with the evidence of which blocks and which values went into them.

use std::collections::BTreeMap;

use freewheel_model::{BlockId, Hash, Layout};
use serde::{Deserialize, Serialize};

use crate::{
    Dominance, Equations, Levels, Miscut, Residual, Weighed, checksum::Checksum, enclosure::Standing, flows::FlowSums,
    islands::IslandBudgets, ownership::Ownership, parts::PartBudgets, sums::Sums,
};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// The blocks counted, with the hash of each one's frozen values.
    frozen: BTreeMap<BlockId, Hash>,
    inputs: Checksum,
    ownership: Ownership,
    pub(crate) borders_sent: Checksum,
    pub(crate) borders_used: Checksum,
    pub(crate) sums: Sums,
    pub(crate) flows: Option<FlowSums>,
    pub(crate) islands: IslandBudgets,
    pub(crate) parts: PartBudgets,
    pub(crate) dominance: Dominance,
    pub(crate) standing: Option<Standing>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("block {0} would be counted twice")]
pub struct CountedTwice(pub BlockId);

/// Why a tally says nothing about any one vector.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Void {
    #[error("some blocks were not counted")]
    Incomplete,
    #[error("some block used rows or a right-hand side other than the job's")]
    WrongInput,
    /// Unlike the others, this will be so of every snapshot of the model.
    #[error(transparent)]
    Miscut(#[from] Miscut),
    #[error("some block used a border other than the one that its neighbour froze")]
    MixedBorders,
}

impl Tally {
    pub(crate) fn of_block(equations: &Equations, rhs: Hash, frozen: Hash) -> Self {
        let (block, ownership) = (equations.patch.block, equations.ownership);
        let inputs = Checksum::of_input(block, equations.patch_hash, rhs);
        Self { frozen: [(block, frozen)].into(), inputs, ownership, ..Self::default() }
    }

    pub fn frozen(&self) -> &BTreeMap<BlockId, Hash> {
        &self.frozen
    }

    /// Of the blocks counted, if their equations are a water balance.
    pub fn outer_flows_squared(&self) -> Option<f64> {
        self.flows.map(|flows| flows.norms().norm.powi(2))
    }

    /// Adds the blocks of `other`, or refuses and changes nothing.
    pub fn merge(&mut self, other: &Tally) -> Result<(), CountedTwice> {
        if let Some(&block) = other.frozen.keys().find(|block| self.frozen.contains_key(block)) {
            return Err(CountedTwice(block));
        }
        self.frozen.extend(&other.frozen);
        self.inputs += other.inputs;
        self.ownership.merge(other.ownership);
        self.borders_sent += other.borders_sent;
        self.borders_used += other.borders_used;
        self.sums.merge(other.sums);
        if let Some(theirs) = other.flows {
            self.flows.get_or_insert_default().merge(theirs);
        }
        self.islands.merge(&other.islands);
        self.parts.merge(&other.parts);
        self.dominance.merge(other.dominance);
        if let Some(theirs) = other.standing {
            match &mut self.standing {
                Some(ours) => ours.merge(theirs),
                None => self.standing = Some(theirs),
            }
        }
        Ok(())
    }

    /// The residual of the whole frozen vector, given each block's pinned `rows` and `rhs`.
    pub fn residual(&self, layout: &Layout, rows: &[Hash], rhs: &[Hash]) -> Result<Residual, Void> {
        self.check(layout, rows, rhs)?;
        let hashes = [Hash::of_list(rows), Hash::of_list(rhs), Hash::of_list(self.frozen.values())];
        let mut residual = Residual::of(self.sums, self.flows.map(FlowSums::norms), hashes);
        let (islands, parts) = (self.islands.judge(residual.total_trickle()), self.parts.judge(&residual));
        // The islands of a linear aquifer are pinned where they belong.
        let levels =
            if layout.nonlinear.is_some() { self.islands.bearing_on(self.sums.levels) } else { self.sums.levels };
        let levels = levels.at_the_usual_tolerance(&residual);
        let levels = Levels { has_free_island: levels.has_free_island || parts.hangs_under_its_inflows, ..levels };
        let levels =
            Levels { has_unmarked_island: parts.furthest_loose.is_some() && self.islands.is_empty(), ..levels };
        if let Some(flows) = &mut residual.outer_flows {
            (flows.islands, flows.parts, flows.levels) = (islands, parts, levels);
        }
        Ok(residual)
    }

    /// How dominant the whole matrix is, if every block was [`Weighed`].
    pub fn dominance(&self, layout: &Layout, rows: &[Hash]) -> Result<Dominance, Void> {
        self.check(layout, rows, &vec![Weighed::hash(); rows.len()]).map(|()| self.dominance)
    }

    fn check(&self, layout: &Layout, rows: &[Hash], rhs: &[Hash]) -> Result<(), Void> {
        assert!(rows.len() == layout.blocks.len() && rhs.len() == layout.blocks.len());
        if !self.frozen.keys().map(|block| block.index()).eq(0..rows.len()) {
            return Err(Void::Incomplete);
        }
        let mut pinned = Checksum::default();
        for &block in self.frozen.keys() {
            pinned += Checksum::of_input(block, rows[block.index()], rhs[block.index()]);
        }
        if self.inputs != pinned {
            return Err(Void::WrongInput);
        }
        self.ownership.check(layout)?;
        if self.borders_sent != self.borders_used {
            return Err(Void::MixedBorders);
        }
        Ok(())
    }
}

/// The sums follow from what was hashed, and NaN would not equal itself.
impl PartialEq for Tally {
    fn eq(&self, other: &Self) -> bool {
        (&self.frozen, self.inputs, self.borders_used) == (&other.frozen, other.inputs, other.borders_used)
    }
}
