//! What kind of matrix this is: its signs, its dominance, and the parts of it that are tied to no boundary.
//!
//! Each block is looked at by itself, wherever it lies. Only what it found along its border has to be brought together.
//! The findings are advice to people: no certificate reads them.

mod block;
mod islands;
mod parts;

use std::collections::HashMap;

pub use block::BlockFindings;
pub use islands::{Island, Islands, Pieces};
pub use parts::Forest;
pub use parts::LooseParts;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Findings {
    pub signs: Signs,
    /// The dominance is that of the matrix as its [`Remedy`](crate::Remedy) scales it.
    pub is_rescaled: bool,
    pub rows: Balance,
    pub columns: Balance,
    /// Those from which no chain of couplings leads to a row, or to a column, that is not balanced.
    pub loose_rows: LooseParts,
    pub loose_columns: LooseParts,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Signs {
    pub nonzeros: u64,
    pub negative_diagonals: u64,
    /// Entries off the diagonal that have its sign. An M-matrix has none.
    pub like_couplings: u64,
}

/// How many rows, or columns, have a diagonal entry that exceeds the rest, equals it to rounding, or falls short.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Balance {
    pub dominant: u64,
    pub balanced: u64,
    pub outweighed: u64,
    /// The largest ratio of the rest to the diagonal, and where it is.
    pub worst_ratio: f64,
    pub worst_at: u64,
}

impl Balance {
    /// What assembling a row in float64 may have left of a sum that is meant to be 0.
    const ROUNDING: f64 = 64.0 * f64::EPSILON;

    /// Returns whether it is tied: anything but balanced.
    fn include(&mut self, id: u64, diagonal: f64, rest: f64) -> bool {
        let ratio = (rest / diagonal).min(f64::MAX);
        let (dominant, outweighed) = (ratio < 1.0 - Self::ROUNDING, ratio > 1.0 + Self::ROUNDING);
        let (balanced, is_tied) = (u64::from(!dominant && !outweighed), dominant || outweighed);
        self.merge(Self {
            dominant: dominant.into(),
            balanced,
            outweighed: outweighed.into(),
            worst_ratio: ratio,
            worst_at: id,
        });
        is_tied
    }

    fn merge(&mut self, other: Self) {
        self.dominant += other.dominant;
        self.balanced += other.balanced;
        self.outweighed += other.outweighed;
        if other.worst_ratio > self.worst_ratio {
            (self.worst_ratio, self.worst_at) = (other.worst_ratio, other.worst_at);
        }
    }
}

impl Findings {
    /// `None` if the blocks do not fit together.
    pub fn of(blocks: Vec<BlockFindings>) -> Option<Self> {
        let (mut all, mut groups, mut links) = (Self::default(), Vec::new(), Vec::new());
        let (mut border, mut reaches) = (HashMap::new(), Vec::new());
        for block in blocks {
            all.signs.nonzeros += block.signs.nonzeros;
            all.signs.negative_diagonals += block.signs.negative_diagonals;
            all.signs.like_couplings += block.signs.like_couplings;
            all.is_rescaled |= block.is_rescaled;
            all.rows.merge(block.rows);
            all.columns.merge(block.columns);
            let group =
                |local: u32| Some(groups.len() + local as usize).filter(|_| (local as usize) < block.groups.len());
            for (from, to) in block.links {
                links.push((group(from)?, group(to)?));
            }
            for column in block.border {
                border.insert(column.id, (group(column.group)?, column.diagonal, column.rest));
            }
            for (from, id, weight) in block.reaches {
                reaches.push((group(from)?, id, weight));
            }
            groups.extend(block.groups);
        }
        for (from, id, weight) in reaches {
            let (to, _, rest) = border.get_mut(&id)?;
            *rest += weight;
            links.push((from, *to));
        }
        let mut border = Vec::from_iter(border);
        border.sort_unstable_by_key(|&(id, _)| id);
        for (id, (group, diagonal, rest)) in border {
            groups[group].has_tied_column |= all.columns.include(id, diagonal, rest);
        }
        all.loose_rows = LooseParts::among(&groups, links.clone(), |group| group.has_tied_row);
        let backwards = links.into_iter().map(|(from, to)| (to, from)).collect();
        all.loose_columns = LooseParts::among(&groups, backwards, |group| group.has_tied_column);
        Some(all)
    }

    /// Weak chained dominance, of the rows or of the columns, makes an H-matrix (Shivakumar and Chew 1974).
    pub fn is_h_matrix(&self) -> bool {
        let is_chained = |balance: Balance, loose: LooseParts| balance.outweighed == 0 && loose.parts == 0;
        is_chained(self.rows, self.loose_rows) || is_chained(self.columns, self.loose_columns)
    }

    /// The parts whose rows, or else whose columns, all sum to zero.
    pub fn singular_parts(&self) -> Option<LooseParts> {
        [self.loose_rows, self.loose_columns]
            .into_iter()
            .find(|loose| loose.parts > 0 && self.signs.like_couplings == 0)
    }
}
