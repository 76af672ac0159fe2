//! The coordinator's writes, on their way to the workers that keep a *replica* of the catalog.
//!
//! A delta sets out when its write does, so it has crossed the slow links by the time that the write is committed.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use super::{Lineage, Mark};
use crate::{Term, Writes};

/// All that turns one version of the catalog into the next. It may never be committed.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Delta {
    pub term: Term,
    pub from: Mark,
    pub to: Mark,
    pub writes: Writes,
}

/// The latest few, by the version that each makes.
#[derive(Debug, Default)]
pub(crate) struct Deltas(BTreeMap<u64, Arc<Delta>>);

impl Deltas {
    /// A replica that is further behind is copied from the store.
    pub const MOST: u64 = 128;

    /// Of two coordinators that have proposed one version, only the later can have committed it.
    pub fn insert(&mut self, delta: Arc<Delta>) {
        if self.0.get(&delta.to.version).is_none_or(|rival| rival.term < delta.term) {
            self.0.insert(delta.to.version, delta);
        }
        if self.0.len() as u64 > Self::MOST {
            self.0.pop_first();
        }
    }

    pub fn has_any_after(&self, term: Term) -> bool {
        self.0.values().any(|delta| delta.term > term)
    }

    pub fn beyond(&self, version: u64) -> impl Iterator<Item = &Arc<Delta>> {
        let newest = self.0.last_key_value().map_or(0, |(&newest, _)| newest);
        self.0.range(version.max(newest.saturating_sub(Self::MOST)).saturating_add(1)..).map(|(_, delta)| delta)
    }

    /// The one that goes on from here, if the lineage or its own successor shows that it was committed.
    pub fn committed_from(&self, mark: Mark, lineage: &Lineage) -> Option<&Delta> {
        let from = |mark: Mark| self.0.get(&mark.version.checked_add(1)?).filter(|delta| delta.from == mark);
        let delta = from(mark)?;
        let is_known = delta.to.version <= lineage.confirmations();
        (if is_known { lineage.has(delta.to) } else { from(delta.to).is_some() }).then_some(delta)
    }
}
