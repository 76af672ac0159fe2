//! Which numbers have been reserved, and which of those are still *open*: neither in the catalog nor recorded as deleted.

use std::{collections::BTreeMap, ops::Range};

use freewheel_model::Hash;
use serde::{Deserialize, Serialize};

use super::Catalog;
use crate::WorkerId;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbers {
    /// None from here on has been given out in this history.
    pub reserved_below: u64,
    /// Those of the coordinator in office: of drafts and snapshots, or yet to be given out.
    pub open: Vec<Range<u64>>,
    /// How many workers are on the roster, if that is known.
    pub workers: Option<u32>,
    /// The oldest first.
    pub doubts: Vec<Doubt>,
    /// Every site that has had a lead. The roster and the seats are no part of the catalog, and a restore needs this much of them.
    #[serde(default)]
    pub sites: BTreeMap<String, SiteRecord>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteRecord {
    pub lead: WorkerId,
    /// How many are on the roster.
    pub machines: u32,
}

/// Enough of a data folder's id to tell it from the few that could be taken for it. A list of them all stays short.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FolderTag(u32);

/// As much of a worker's entry on the roster as it takes to go on expecting it after a restore to which it has not come.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrolled {
    pub id: WorkerId,
    pub machine: String,
    pub api: String,
    pub folder: Option<FolderTag>,
}

pub type SiteRoster = std::sync::Arc<[Enrolled]>;

impl From<Hash> for FolderTag {
    fn from(id: Hash) -> Self {
        Self(u32::from_le_bytes(id.0.as_chunks().0[0]))
    }
}

/// The numbers that a coordinator left open. Their data was abandoned, unless this store is a backup, and that
/// coordinator went on to confirm it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    /// The last [version](Catalog::version) that it wrote, by this store's account.
    pub version: u64,
    /// How many were on the roster then.
    pub workers: Option<u32>,
    pub numbers: Vec<Range<u64>>,
}

impl Catalog {
    /// No number from here on has been given out. A store that has no record of that goes by its revision: it is new, or
    /// of format 4 or less.
    pub fn reserved_below(&self, revision: u64) -> u64 {
        self.numbers.as_ref().map_or((revision + 1) * 100, |numbers| numbers.reserved_below)
    }

    /// Whether no coordinator has ever written to it.
    pub(crate) fn is_new(&self) -> bool {
        self.models.is_empty() && self.version() == 0
    }
}
