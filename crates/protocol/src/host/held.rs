//! What a block holds still for a snapshot: some vector's values, or its part of the matrix.

use std::collections::BTreeMap;

use bytes::Bytes;
use freewheel_certificate::{BadBorder, Equations, Frozen, Tally, Weighed};
use freewheel_model::{
    BlockId, Slab,
    inspection::{Islands, Pieces},
};

#[derive(Clone)]
pub(super) enum Held {
    Vector(Frozen),
    /// The two share each border: a third of it is for the weights, and the rest for the pieces.
    Matrix(Weighed, Pieces),
}

impl Held {
    /// With no guess, or one that does not fit, a run starts from zero.
    pub fn guess(equations: Equations, guess: Option<Bytes>) -> Self {
        let rows = equations.patch.own_rows();
        let values = guess.and_then(Slab::from_bytes).filter(|values| values.len() == rows);
        Self::Vector(Frozen::new(equations, values.unwrap_or_else(|| vec![0.0; rows].into())))
    }

    pub fn matrix(equations: Equations) -> Self {
        let pieces = Pieces::new(equations.patch.clone(), &equations.rhs);
        Self::Matrix(Weighed::new(equations), pieces)
    }

    pub fn adjacent(&self) -> Vec<BlockId> {
        match self {
            Self::Vector(frozen) => frozen.adjacent().collect(),
            Self::Matrix(weighed, _) => weighed.adjacent().collect(),
        }
    }

    pub fn borders(&self) -> Vec<(BlockId, Slab<f64>)> {
        match self {
            Self::Vector(frozen) => frozen.borders().collect(),
            Self::Matrix(weighed, pieces) => {
                let both =
                    |(to, weights): (_, Slab<f64>)| (to, weights.iter().copied().chain(pieces.border(to)).collect());
                weighed.borders().map(both).collect()
            }
        }
    }

    pub fn tally(&self, borders: &BTreeMap<BlockId, Slab<f64>>) -> Result<(Tally, Islands), BadBorder> {
        match self {
            Self::Vector(frozen) => Ok((frozen.tally(borders)?, Islands::default())),
            Self::Matrix(weighed, pieces) => {
                let parts = borders.iter().map(|(&from, border)| (from, border.split_at(border.len() / 3)));
                let weights = parts.clone().map(|(from, (weights, _))| (from, weights.to_vec().into())).collect();
                Ok((weighed.tally(&weights)?, pieces.islands(parts.map(|(from, (_, rest))| (from, rest)))))
            }
        }
    }
}
