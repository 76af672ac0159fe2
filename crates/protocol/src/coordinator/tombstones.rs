//! Making [tombstones](Tombstone), and dropping each once no repeat can be under way.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use super::{Coordinator, requests::Answer};
use crate::{Catalog, Change, JobId, KeyDigest, Refusal, Reply, Time, Tombstone, job_key};

/// Far longer than a client goes on repeating, or a network holds a request. A new coordinator counts it afresh.
const LIFETIME: Duration = Duration::from_secs(6 * 3600);
const MOST_KEPT: usize = 10_000;

#[derive(Default)]
pub(super) struct Burials {
    /// When each was first seen.
    dates: BTreeMap<(Tombstone, KeyDigest), Time>,
    next_sweep: Time,
}

impl Coordinator {
    /// To be called before the job is deleted.
    pub(super) fn bury(&mut self, id: JobId) {
        let catalog = &self.ledger.wanted;
        let archived = || catalog.archive.jobs().find(|job| job.id == id).map(|job| job.key.into());
        let at_hand = self.job(id).map(|job| KeyDigest::of(&job_key::recorded(&job.key, job.owner.as_deref())));
        if let Some(key) = at_hand.or_else(archived) {
            let version = self.ledger.wanted.version() + 1;
            self.ledger.edit().tombstones.insert(key, Arc::new(Tombstone::Job { job: id, version }));
        }
    }

    /// To be called in the step that makes the change, so that one write has both.
    pub(super) fn note_change(&mut self, change: Change) {
        let version = self.ledger.wanted.version() + 1;
        self.ledger.edit().tombstones.insert(change.digest(), Arc::new(Tombstone::Change { version }));
    }

    pub(super) fn hold_name(&mut self, request: KeyDigest, number: u64) -> Answer {
        let held = |catalog: &Catalog| catalog.tombstones.get(&request).map(|it| **it == Tombstone::Number(number));
        match held(&self.ledger.wanted) {
            Some(true) => {}
            Some(false) => return Err(Refusal::name_has_passed_on()),
            None => drop(self.ledger.edit().tombstones.insert(request, Arc::new(Tombstone::Number(number)))),
        }
        Ok((held(&self.ledger.agreed) == Some(true)).then_some(Reply::Done))
    }

    pub(super) fn sweep_tombstones(&mut self, now: Time) {
        let (Burials { dates, next_sweep }, tombstones) = (&mut self.burials, &self.ledger.wanted.tombstones);
        if now < *next_sweep && tombstones.len() <= MOST_KEPT {
            return;
        }
        let lasting @ [of_changes, of_jobs] = [Change::Forgotten, Change::ForgottenJob].map(Change::digest);
        let passing =
            tombstones.iter().map(|(&key, tombstone)| (**tombstone, key)).filter(|it| !lasting.contains(&it.1));
        let dated = passing.map(|it| (dates.get(&it).copied().unwrap_or(now), it));
        let mut oldest_first = Vec::from_iter(dated);
        oldest_first.sort();
        *dates = oldest_first.iter().map(|&(date, it)| (it, date)).collect();
        let surplus = tombstones.len().saturating_sub(MOST_KEPT);
        for (at, (date, (tombstone, key))) in oldest_first.into_iter().enumerate() {
            if at >= surplus && now < date + LIFETIME {
                break;
            } else if !self.ledger.has_room() {
                return;
            }
            let tombstones = &mut self.ledger.edit().tombstones;
            tombstones.remove(&key);
            let (forgotten, latest) = match tombstone {
                Tombstone::Number(_) => continue,
                Tombstone::Job { version, .. } => (of_jobs, Tombstone::Change { version }),
                Tombstone::Change { .. } => (of_changes, tombstone),
            };
            if tombstones.get(&forgotten).is_none_or(|it| **it < latest) {
                tombstones.insert(forgotten, Arc::new(latest));
            }
        }
        self.burials.next_sweep = now + Duration::from_secs(10);
    }
}
