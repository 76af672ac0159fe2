//! Notices about *spares*: the copies beyond the two that a receipt needs, at a block's own site and at another.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_model::BlockId;
use serde::{Deserialize, Serialize};

use crate::{DatasetId, ModelId, Term, WorkerId};

/// From the coordinator: which spares a dataset is to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Care {
    /// Its own, or in the archive perhaps another that is cut alike.
    pub model: ModelId,
    pub rank: Rank,
    /// A result depends on it, or it cannot be made again from a store or the gallery. So it gets a third copy at its site.
    pub is_irreplaceable: bool,
    pub is_rows: bool,
    /// Its loss would be [reported](crate::Loss), so no disk that may have its last copy is let go.
    pub is_missed: bool,
}

/// The order in which spares are made. *Equations* are all that a result is verified with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Rank {
    Night,
    EquationsOfNight,
    Result,
    EquationsOfResult,
    /// No result depends on it, so it does not leave its site.
    Input,
}

impl Rank {
    /// That of the results which depend on it.
    pub fn of_its_results(self) -> Self {
        match self {
            Self::EquationsOfNight => Self::Night,
            Self::EquationsOfResult => Self::Result,
            other => other,
        }
    }
}

/// From one lead to another.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Trade {
    pub term: Term,
    /// Blocks that it asks the other site to ship, each to this worker.
    pub wants: BTreeMap<(DatasetId, BlockId), WorkerId>,
    /// Those of them that it is to fetch first, from a site that the asker reaches only by a detour.
    pub origins: BTreeMap<(DatasetId, BlockId), String>,
    /// Those of them that are to take the path of the leads' own frames, since another was found to be cut.
    pub diverted: BTreeSet<(DatasetId, BlockId)>,
    /// Those of the other's wants whose sender does not reach their taker.
    pub blocked: BTreeSet<(DatasetId, BlockId)>,
    /// Those of the other's wants that it has no copy for.
    pub lacks: BTreeSet<(DatasetId, BlockId)>,
    /// No disk of its site has yet to answer, so it will go on lacking those.
    pub is_final: bool,
}

/// From each lead to all: how well its site holds each dataset that it has counted since it last lost anything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Covers {
    pub term: Term,
    /// The [sites](super::Orders::sites) among which it took the blocks to be shared.
    pub sites: Vec<String>,
    pub datasets: BTreeMap<DatasetId, Cover>,
    /// Whether any of its disks has room for a spare.
    pub has_room: bool,
    /// Too few of its machines have room for a new result to get all its copies.
    pub is_short: bool,
}

/// In order.
pub(crate) type Cover = Vec<(Lot, Held)>;

/// The blocks of one share of a model that have the same two [keepers](crate::keepers), as the first has them or the second.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Lot {
    pub share: u16,
    /// Their places among the [sites](super::Orders::sites).
    pub keepers: [Option<u16>; 2],
    pub is_first: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Held {
    /// The fewest that any of the blocks is on. A [list of rows](crate::RowList) counts in place of the rows.
    pub machines: u8,
    pub racks: u8,
    /// An estimate for the blocks that are not there themselves. It is 0 only if there are none.
    pub lacking_bytes: u64,
    /// Every disk of all the [sites](Covers::sites) has answered, and none has one of those.
    pub has_a_gap: bool,
    /// A disk of this site that does not answer may have one of those.
    pub may_be_more: bool,
}

impl Held {
    pub const NO_BLOCKS: Self =
        Self { machines: u8::MAX, racks: u8::MAX, lacking_bytes: 0, has_a_gap: false, may_be_more: false };
    pub const OUT_OF_REACH: Self =
        Self { machines: 0, racks: 0, lacking_bytes: 1, has_a_gap: false, may_be_more: false };

    pub fn include(&mut self, other: Self) {
        (self.machines, self.racks) = (self.machines.min(other.machines), self.racks.min(other.racks));
        self.has_a_gap |= other.has_a_gap;
        self.may_be_more |= other.may_be_more;
        self.lacking_bytes = self.lacking_bytes.saturating_add(other.lacking_bytes);
    }
}
