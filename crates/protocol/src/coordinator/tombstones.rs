//! Making a [tombstone](crate::Catalog::tombstones) for each deleted job, and dropping it once no repeat can be under way.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use super::Coordinator;
use crate::{JobId, KeyDigest, Time};

/// Far longer than a client goes on repeating, or a network holds a request. A new coordinator counts it afresh.
const LIFETIME: Duration = Duration::from_secs(6 * 3600);
const MOST_KEPT: usize = 10_000;

#[derive(Default)]
pub(super) struct Burials {
    /// When each was first seen.
    dates: BTreeMap<JobId, Time>,
    next_sweep: Time,
}

impl Coordinator {
    /// To be called before the job is deleted.
    pub(super) fn bury(&mut self, id: JobId) {
        let catalog = &self.ledger.wanted;
        let archived = || catalog.archive.jobs().find(|job| job.id == id).map(|job| job.key.into());
        if let Some(key) = catalog.jobs.get(&id).map(|job| KeyDigest::of(&job.key)).or_else(archived) {
            self.ledger.edit().tombstones.insert(key, Arc::new(id));
        }
    }

    pub(super) fn sweep_tombstones(&mut self, now: Time) {
        let (Burials { dates, next_sweep }, tombstones) = (&mut self.burials, &self.ledger.wanted.tombstones);
        if now < *next_sweep && tombstones.len() <= MOST_KEPT {
            return;
        }
        let dated = tombstones.iter().map(|(&key, job)| (dates.get(job).copied().unwrap_or(now), **job, key));
        let mut oldest_first = Vec::from_iter(dated);
        oldest_first.sort();
        *dates = oldest_first.iter().map(|&(date, job, _)| (job, date)).collect();
        let surplus = oldest_first.len().saturating_sub(MOST_KEPT);
        for (at, (date, _, key)) in oldest_first.into_iter().enumerate() {
            if at >= surplus && now < date + LIFETIME {
                break;
            } else if !self.ledger.has_room() {
                return;
            }
            self.ledger.edit().tombstones.remove(&key);
        }
        self.burials.next_sweep = now + Duration::from_secs(10);
    }
}
