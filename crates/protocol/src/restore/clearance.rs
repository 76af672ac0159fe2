//! Opening a store that a refused restore has left in doubt, once the disks that were missing show that it needed none.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{
    Plan, RestoredStore, Source, Stage, Summary, Survey,
    command::{deletions, offers_among},
    insist, read,
};
use crate::{Catalog, Entry, Transaction, Writes, catalog::json, keys};

/// What the command leaves for the workers. It counts only if it was written together with the plan that stands.
#[derive(Serialize, Deserialize)]
pub(super) struct Clearance {
    pub machines: BTreeSet<String>,
    pub reopening: Writes,
}

impl Clearance {
    pub fn among(entries: &[Entry], revision: u64) -> Option<Self> {
        let entry = entries.iter().find(|entry| entry.key == keys::RESTORE_CLEARANCE && entry.revision == revision)?;
        serde_json::from_slice(&entry.value).ok()
    }

    /// For each worker to try once its own offer stands. The last to come sees them all.
    pub async fn grant_if_due(self, store: &impl RestoredStore, plan: Plan, revision: u64) {
        let entries = read(store, &[&[keys::OFFERS], &Summary::KEYS[..]].concat()).await;
        let stored = Catalog::decode(&entries).ok().and_then(Summary::of).map(|copy| (Source::Store, copy));
        let survey =
            |cluster| Survey::of(cluster, offers_among(&entries), Vec::from_iter(stored), &self.machines, false);
        if plan.cluster.and_then(survey).is_some_and(|survey| !survey.casts_doubt_on_the_store()) {
            // With another token, no late write of the command's can put its plan back.
            let ended =
                (keys::RESTORE_PLAN.into(), Some(json(&Plan { token: !plan.token, stage: Stage::Done, ..plan })));
            let writes = [self.reopening, deletions(&[keys::OFFERS, keys::RESTORE_CLEARANCE]), vec![ended]].concat();
            let guard = Some((keys::RESTORE_PLAN.into(), revision));
            insist(store, &Transaction { guard, writes, ..Transaction::default() }).await;
        }
    }
}
