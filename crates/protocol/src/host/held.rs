//! What a block holds still for a snapshot: some vector's values, or its part of the matrix.

use std::collections::BTreeMap;

use bytes::Bytes;
use freewheel_certificate::{BadBorder, Equations, Frozen, Tally, Weighed};
use freewheel_model::{BlockId, Slab};

#[derive(Clone)]
pub(super) enum Held {
    Vector(Frozen),
    Matrix(Weighed),
}

impl Held {
    /// With no guess, or one that does not fit, a run starts from zero.
    pub fn guess(equations: Equations, guess: Option<Bytes>) -> Self {
        let rows = equations.patch.own_rows();
        let values = guess.and_then(Slab::from_bytes).filter(|values| values.len() == rows);
        Self::Vector(Frozen::new(equations, values.unwrap_or_else(|| vec![0.0; rows].into())))
    }

    pub fn adjacent(&self) -> Vec<BlockId> {
        match self {
            Self::Vector(frozen) => frozen.adjacent().collect(),
            Self::Matrix(weighed) => weighed.adjacent().collect(),
        }
    }

    pub fn borders(&self) -> Vec<(BlockId, Slab<f64>)> {
        match self {
            Self::Vector(frozen) => frozen.borders().collect(),
            Self::Matrix(weighed) => weighed.borders().collect(),
        }
    }

    pub fn tally(&self, borders: &BTreeMap<BlockId, Slab<f64>>) -> Result<Tally, BadBorder> {
        match self {
            Self::Vector(frozen) => frozen.tally(borders),
            Self::Matrix(weighed) => weighed.tally(borders),
        }
    }
}
