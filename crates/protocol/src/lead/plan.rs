//! The briefings of a site's workers, while they are being put together.
//!
//! A copy that is late is asked of another holder, or sent to another worker, and is then given twice as long. So no path
//! and no disk can keep a blob from a place that it can reach in some other way.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use freewheel_iteration::UnitId;

use crate::{
    BlobName, Time, WorkerId,
    notice::{Assignment, Briefing, Duty, Standby, Work},
};

/// Copies that one worker is asked for at a time, so that repairs leave it time to iterate. As many again may be late.
const COPIES_AT_ONCE: usize = 6;
/// The time for a copy that a job is waiting for, and for any other.
pub(super) const URGENT_COPY: Duration = Duration::from_millis(500);
pub(super) const ROUTINE_COPY: Duration = Duration::from_secs(10);

/// A member feeds its guests so many vectors at a time, or so many blocks of rows. Fewer would wait for the next plan.
const VECTORS_AT_ONCE: usize = 256;
const ROWS_AT_ONCE: usize = 32;
const FEEDING: Duration = Duration::from_millis(1500);

/// When each copy that is still wanted was first asked for, by the workers that could take it.
pub(super) type Requests = BTreeMap<(BlobName, Vec<WorkerId>), Time>;

pub(super) struct Plan {
    pub briefings: BTreeMap<WorkerId, Briefing>,
    pub requests: Requests,
    now: Time,
    earlier_requests: Requests,
    /// How many copies each worker has been asked for, by whether they are late and by their limit.
    counts: BTreeMap<(WorkerId, bool, usize), usize>,
    /// The pairs that reach each other only through a third worker, which blobs do not.
    cuts: BTreeSet<(WorkerId, WorkerId)>,
}

impl Plan {
    pub fn new(now: Time, earlier_requests: Requests, cuts: BTreeSet<(WorkerId, WorkerId)>) -> Self {
        Self {
            briefings: BTreeMap::new(),
            requests: Requests::new(),
            now,
            earlier_requests,
            counts: BTreeMap::new(),
            cuts,
        }
    }

    pub fn of(&mut self, worker: WorkerId) -> &mut Briefing {
        self.briefings.entry(worker).or_default()
    }

    pub fn assignment(&mut self, worker: WorkerId, work: Work) -> &mut Assignment {
        let (duties, march, forcings, standbys, standby_rhs, standbys_elsewhere) = Default::default();
        let empty = Assignment { work, duties, march, forcings, standbys, standby_rhs, standbys_elsewhere };
        self.of(worker).tracks.entry(work.run.track).or_insert(empty)
    }

    pub fn stand_by(&mut self, work: Work, unit: UnitId, host: WorkerId, standby: (WorkerId, Standby), duty: Duty) {
        self.assignment(standby.0, work).standbys.insert(unit, (standby.1, duty));
        self.assignment(host, work).standbys_elsewhere.insert(unit, standby);
    }

    /// Asks one of the `holders` to copy a blob to one of the `takers`, the best of each first, unless it has enough to
    /// copy already. So the most urgent must be asked for first.
    pub fn copy(&mut self, name: BlobName, holders: &[WorkerId], takers: &[WorkerId], expected: Duration) {
        self.request(name, holders, takers, expected, COPIES_AT_ONCE);
    }

    /// The same for a guest, which needs every blob of its blocks sent.
    pub fn feed(&mut self, name: BlobName, holders: &[WorkerId], guest: WorkerId, are_rows: bool) {
        self.request(name, holders, &[guest], FEEDING, if are_rows { ROWS_AT_ONCE } else { VECTORS_AT_ONCE });
    }

    fn request(
        &mut self,
        name: BlobName,
        holders: &[WorkerId],
        takers: &[WorkerId],
        expected: Duration,
        at_once: usize,
    ) {
        let key = (name, takers.to_vec());
        if holders.is_empty() || takers.is_empty() || self.requests.contains_key(&key) {
            return;
        }
        let asked_at = self.earlier_requests.get(&key).copied();
        let waited = self.now - asked_at.unwrap_or(self.now);
        let turn = (1 + waited.as_millis() / expected.as_millis()).ilog2() as usize;
        // The takers skip one whenever both lists begin again at once, or some pairs would never have a turn.
        let skips = (1..=turn).filter(|it| it % holders.len() == 0 && it % takers.len() == 0).count();
        let pair = |passed: usize| {
            (holders[(turn + passed) % holders.len()], takers[(turn + skips + passed / holders.len()) % takers.len()])
        };
        let has_a_path = |&(from, to): &_| !self.cuts.contains(&(from, to)) && !self.cuts.contains(&(to, from));
        let (from, to) = (0..holders.len() * takers.len()).map(pair).find(has_a_path).unwrap_or(pair(0));
        let count = self.counts.entry((from, turn > 0, at_once)).or_default();
        let has_room = *count < at_once;
        *count += 1;
        if has_room {
            self.of(from).copies.push((name, to));
        }
        self.requests.extend(asked_at.or(has_room.then_some(self.now)).map(|at| (key, at)));
    }
}
