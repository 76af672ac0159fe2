//! The rules of `docs/sharing.md`: how many jobs run at once, which starts first, and how long one may stay queued.

use std::{collections::BTreeMap, time::Duration};

use freewheel_protocol::{JobId, JobRecord, JobState};

use super::{Auditor, Breach, require};
use crate::world::World;

const MOST_JOBS: usize = 16;
const MOST_PER_MODEL: usize = 6;
/// Time to replace a coordinator and for that to commit, however slow the fleet.
const LONGEST_NEEDLESS_WAIT: Duration = Duration::from_secs(10);

/// The queued jobs that there is room for, and since when.
pub(super) type Startable = BTreeMap<JobId, Duration>;

impl Auditor {
    /// After each commit, in which the jobs that have `started` have left the queue.
    pub(super) fn judge_queue(&mut self, started: &[JobId], world: &World) -> Result<(), Breach> {
        let running = Vec::from_iter(self.catalog.jobs.values().filter(|job| job.state == JobState::Running));
        require!(Sharing, running.len() <= MOST_JOBS, "{} jobs run at once", running.len());
        for job in &running {
            let is_alike =
                |other: &JobRecord| (other.model, other.options.priority) == (job.model, job.options.priority);
            let alike = running.iter().filter(|other| is_alike(other)).count();
            require!(Sharing, alike <= MOST_PER_MODEL, "{alike} jobs run on one model");
        }
        for (id, &since) in &self.startable {
            let waited = world.now.saturating_sub(since.max(world.calm_from));
            require!(Sharing, waited < LONGEST_NEEDLESS_WAIT, "job {id} was queued for {waited:.0?}, with room for it");
        }

        let running = Vec::from_iter(running.iter().map(|job| &***job));
        let queued = self.catalog.jobs.values().filter(|job| job.state == JobState::Queued);
        let startable = queued.filter(|job| !job.awaits_predecessor() && has_room_for(job, &running));
        let before = &self.startable;
        let startable = Startable::from_iter(startable.map(|job| (job.id, *before.get(&job.id).unwrap_or(&world.now))));
        // A job may start before it is acknowledged, and it then has a place of which the store knows nothing.
        let mut unacknowledged = world.jobs_with_runs();
        unacknowledged.retain(|job| !self.history.contains_key(&job.id));
        let placed = Vec::from_iter(running.iter().copied().chain(&unacknowledged));
        for passed in startable.keys().filter(|id| before.contains_key(id)).map(|id| &self.catalog.jobs[id]) {
            let passer = started.iter().find(|id| self.must_follow(&self.catalog.jobs[id], passed));
            let passer = passer.filter(|_| has_room_for(passed, &placed));
            require!(
                Sharing,
                passer.is_none(),
                "job {passer:?} started before job {}, of a higher priority",
                passed.id
            );
        }
        let is_queued_below = |job: &JobRecord, other: &JobRecord| {
            other.state == JobState::Queued && other.id < job.id && other.options.priority < job.options.priority
        };
        let jobs = &self.catalog.jobs;
        if started.iter().any(|id| jobs.values().any(|other| is_queued_below(&jobs[id], other))) {
            self.count("jobs that passed one of a lower priority");
        }
        self.startable = startable;
        Ok(())
    }

    /// It may go first only if the other needs a site that it does not, since that site may be unable to work.
    fn must_follow(&self, job: &JobRecord, other: &JobRecord) -> bool {
        let sites = |job: &JobRecord| &self.orders[&job.key].0.problem.layout.sites;
        job.options.priority < other.options.priority && sites(other).iter().all(|site| sites(job).contains(site))
    }
}

/// A job takes the place of one that is paused or has a lower priority, so only the others count.
fn has_room_for(job: &JobRecord, placed: &[&JobRecord]) -> bool {
    let is_akin = |other: &JobRecord| {
        other.model == job.model || job.member.zip(other.member).is_some_and(|(a, b)| a.series == b.series)
    };
    let rivals = Vec::from_iter(placed.iter().filter(|other| other.options.priority >= job.options.priority));
    rivals.len() < MOST_JOBS && rivals.iter().filter(|other| is_akin(other)).count() < MOST_PER_MODEL
}
