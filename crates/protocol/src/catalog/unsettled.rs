//! The files that a worker cannot tell from garbage after a restart.
//!
//! A store that includes the [`Lineage`](crate::Lineage) on a worker's disk knows of all that was in the catalog by then.
//! But the worker may have stored more, and its disk have hung or lost power before it heard that this was confirmed. To
//! it, a backup that lacks such a dataset looks like the true store after an attempt that was given up. So it keeps
//! those files until every worker of its site has accepted the store.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::DatasetId;

/// The datasets that may have been confirmed after the lineage with which this is kept. By default, all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsettled {
    /// This number and the higher ones.
    pub from: u64,
    /// And those that the worker is still keeping from before its start.
    pub inherited: BTreeSet<DatasetId>,
}

impl Unsettled {
    pub fn none() -> Self {
        Self { from: u64::MAX, inherited: BTreeSet::new() }
    }

    pub fn contains(&self, dataset: DatasetId) -> bool {
        dataset.0 >= self.from || self.inherited.contains(&dataset)
    }
}
