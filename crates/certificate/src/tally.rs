//! The reduction: sums over some blocks, with the evidence of which blocks and which values went into them.

use std::collections::BTreeMap;

use freewheel_model::{BlockId, Hash};
use serde::{Deserialize, Serialize};

use crate::{Residual, checksum::Checksum, norm::SumOfSquares};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// The blocks counted, with the hash of each one's frozen values.
    frozen: BTreeMap<BlockId, Hash>,
    inputs: Checksum,
    pub(crate) borders_sent: Checksum,
    pub(crate) borders_used: Checksum,
    pub(crate) sums: Sums,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sums {
    rows: u64,
    rhs: SumOfSquares,
    residual: SumOfSquares,
    rounding: SumOfSquares,
    imbalance: f64,
    worst_row: u64,
    worst_residual: f64,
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
    #[error("some block used a border other than the one that its neighbour froze")]
    MixedBorders,
}

impl Tally {
    pub(crate) fn of_block(block: BlockId, frozen: Hash, inputs: Checksum) -> Self {
        Self { frozen: [(block, frozen)].into(), inputs, ..Self::default() }
    }

    pub fn frozen(&self) -> &BTreeMap<BlockId, Hash> {
        &self.frozen
    }

    /// Adds the blocks of `other`, or refuses and changes nothing.
    pub fn merge(&mut self, other: &Tally) -> Result<(), CountedTwice> {
        if let Some(&block) = other.frozen.keys().find(|block| self.frozen.contains_key(block)) {
            return Err(CountedTwice(block));
        }
        self.frozen.extend(&other.frozen);
        self.inputs += other.inputs;
        self.borders_sent += other.borders_sent;
        self.borders_used += other.borders_used;
        self.sums.merge(other.sums);
        Ok(())
    }

    /// The residual of the whole frozen vector, given each block's pinned `rows` and `rhs`.
    pub fn residual(&self, rows: &[Hash], rhs: &[Hash]) -> Result<Residual, Void> {
        assert_eq!(rows.len(), rhs.len());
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
        if self.borders_sent != self.borders_used {
            return Err(Void::MixedBorders);
        }
        Ok(Residual {
            rows: self.sums.rows,
            norm: self.sums.residual.root(),
            rhs_norm: self.sums.rhs.root(),
            rounding_bound: self.sums.rounding.root(),
            worst_row: self.sums.worst_row,
            worst_residual: self.sums.worst_residual,
            imbalance: self.sums.imbalance,
            matrix_hash: Hash::of_list(rows),
            rhs_hash: Hash::of_list(rhs),
            vector_hash: Hash::of_list(self.frozen.values()),
        })
    }
}

/// The sums follow from what was hashed, and NaN would not equal itself.
impl PartialEq for Tally {
    fn eq(&self, other: &Self) -> bool {
        (&self.frozen, self.inputs, self.borders_used) == (&other.frozen, other.inputs, other.borders_used)
    }
}

impl Sums {
    #[inline]
    pub fn include(&mut self, row: u64, rhs: f64, residual: f64, rounding: f64) {
        self.rows += 1;
        self.rhs.include(rhs);
        self.residual.include(residual);
        self.rounding.include(rounding);
        self.imbalance += residual;
        self.consider_worst(row, residual);
    }

    fn merge(&mut self, other: Self) {
        self.rows += other.rows;
        self.rhs.merge(other.rhs);
        self.residual.merge(other.residual);
        self.rounding.merge(other.rounding);
        self.imbalance += other.imbalance;
        self.consider_worst(other.worst_row, other.worst_residual);
    }

    #[inline]
    fn consider_worst(&mut self, row: u64, residual: f64) {
        if residual.abs() > self.worst_residual.abs() {
            (self.worst_row, self.worst_residual) = (row, residual);
        }
    }
}
