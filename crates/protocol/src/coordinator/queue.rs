//! Which jobs run, and on which tracks.
//!
//! Jobs start by priority. Among equals, the model with the fewest jobs running goes first, and then the oldest job. As
//! many run at once as there are tracks and memory for. A job that finds no room takes that of a job that cannot end as
//! things stand, or of one with a lower priority, which goes back to the queue and later carries on from its checkpoint.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use freewheel_iteration::Method;
use freewheel_model::Layout;

use super::{Coordinator, sites::Sites, tracks::Track};
use crate::{Event, JobId, JobRecord, JobState, Priority, Refusal, RunId, SetupId, Time, TrackId, notice::RunOrder};

/// So many jobs on one model, or of one batch, fill each other's waits. More would only take memory, and tracks that other models need.
const MOST_PER_MODEL: usize = 6;
/// For jobs that have not ended.
const PLACES: usize = 5000;
/// Each priority has so many more than the one below, so that a flood of lesser work cannot keep out an urgent job.
const RESERVED_PLACES: usize = 100;
/// No more of its members are submitted at a time. It takes their places as it begins, so that none is refused later.
pub(super) const PLACES_PER_SERIES: usize = 16;
/// Units are placed by speed and not by size, so jobs run side by side only if they would fit at this many times theirs.
const HEADROOM: f64 = 1.25;
/// A new set-up replaces one that is idle, unless all would fit at this many times their size.
const AMPLE_ROOM: f64 = 4.0;
/// How long an idle set-up is kept, unless it is the last that was used.
const KEEPING: Duration = Duration::from_secs(600);
/// How long a new coordinator waits to hear whether a run is under way, before it starts one.
const HEARING: Duration = Duration::from_millis(1500);

/// What the queue has learnt from the sites, when its estimates were too hopeful.
#[derive(Default)]
pub(super) struct Crowding {
    /// The number of the latest order to vacate a track. What a site said before it had that is out of date.
    vacated: u64,
    /// These jobs left no room for one more, so none joins them until one has gone.
    crowd: Vec<JobId>,
}

/// A job's claim to run. The greater goes first, and `None` is that of a job which cannot end as things stand: it
/// lacks blocks, or one of its sites cannot store a result.
type Claim = Option<Priority>;

/// Waiting jobs that differ only in age, the oldest first. If that one cannot start then none can, so they are weighed once.
type Line = VecDeque<(JobId, Claim)>;

/// Whether another job counts against this one's limit: it is on its model or in its series, with as high a priority.
fn is_rival(other: &JobRecord, own: &JobRecord) -> bool {
    let is_in_its_series = own.member.zip(other.member).is_some_and(|(own, other)| own.series == other.series);
    other.id != own.id
        && (other.model == own.model || is_in_its_series)
        && other.options.priority >= own.options.priority
}

impl Coordinator {
    pub(super) fn tend_queue(&mut self, now: Time, sites: &Sites) {
        self.runs.values().for_each(|run| self.tracks.note_use(now, run.order.track));
        let mut waiting = self.waiting_jobs(now, sites);
        // A new coordinator may have yet to hear of a job's run. Its place is kept for it.
        let unheard = self.recorded_as_running().filter(|job| !self.runs.contains_key(&job.id)).map(|job| job.id);
        let unheard = Vec::from_iter(unheard.filter(|&id| waiting.iter().all(|&(other, _)| other != id)));
        if self.one_job_at_a_time {
            let next = self.next_in_order().filter(|_| self.runs.is_empty());
            waiting.retain(|&(id, _)| Some(id) == next);
        }
        // What the workers are running already goes on, before any other job can take its track.
        for &(id, _) in &waiting {
            match self.job(id).and_then(|job| self.tracks.latest_run_of(job)) {
                Some(_) if !self.ledger.has_room() => return,
                Some(run) => self.start(now, id, run.track, sites),
                None => {}
            }
        }
        waiting.retain(|(id, _)| !self.runs.contains_key(id));

        let (mut lines, mut passed) = (self.lines_of(waiting), None);
        self.put_in_turn(&mut lines, &unheard);
        while self.ledger.has_room()
            && let Some(mut line) = lines.pop()
        {
            let (id, claim) = line[0];
            let has_its_turn = self.runs_beside(id, &unheard) < MOST_PER_MODEL
                && passed.is_none_or(|passed| !self.delays(id, passed, sites));
            if has_its_turn && self.make_room(now, id, claim, unheard.len(), sites) {
                if self.ledger.has_room() {
                    self.start(now, id, self.choose_track(id, sites), sites);
                }
                line.pop_front();
                lines.extend((!line.is_empty()).then_some(line));
                self.put_in_turn(&mut lines, &unheard);
                continue;
            }
            passed = passed.or(has_its_turn.then_some(id));
            for (id, claim) in line {
                if self.ledger.has_room() {
                    self.keep_waiting(id, claim);
                }
            }
        }
        self.free_memory(now, sites);
    }

    fn lines_of(&self, mut waiting: Vec<(JobId, Claim)>) -> Vec<Line> {
        waiting.sort_unstable();
        let mut lines = BTreeMap::<_, Line>::new();
        for (job, claim) in waiting.into_iter().filter_map(|(id, claim)| Some((self.job(id)?, claim))) {
            let standing = (claim, job.state == JobState::Running, job.options.priority);
            let likeness = (standing, job.model, job.method, job.member.map(|member| member.series));
            lines.entry(likeness).or_default().push_back((job.id, claim));
        }
        lines.into_values().collect()
    }

    /// The line whose turn it is comes last.
    fn put_in_turn(&self, lines: &mut [Line], unheard: &[JobId]) {
        lines.sort_by_cached_key(|line| self.turn(line[0], unheard));
    }

    /// The queue is looked through at every step, so a coordinator could not keep its office with one of any length.
    pub(super) fn check_room_in_queue(&self, priority: Priority) -> Result<(), Refusal> {
        let jobs = self.jobs().filter(|job| !job.state.has_ended() && job.member.is_none()).count();
        let series = self.ledger.wanted.series.values().filter(|series| !series.is_over());
        let places = PLACES + RESERVED_PLACES * priority as usize;
        if jobs + series.map(|series| series.members.len().min(PLACES_PER_SERIES)).sum::<usize>() < places {
            return Ok(());
        }
        Err(Refusal::Storage(format!(
            "the queue is full: it has {places} places for this work, of which a batch takes {PLACES_PER_SERIES} at most. Wait, cancel \
             some jobs, or put the rest in one batch, with `freewheel series`"
        )))
    }

    /// The jobs that could start. One that is not yet acknowledged may, once any guess that it was sent is stored.
    fn waiting_jobs(&self, now: Time, sites: &Sites) -> Vec<(JobId, Claim)> {
        let is_ready = |job: &&JobRecord| {
            let layout = &self.ledger.wanted.layouts[&job.model];
            if let Some(draft) = self.drafts.jobs.get(&job.id) {
                let awaited = job.guess.filter(|guess| draft.needs.contains(&guess.id));
                return awaited.is_none_or(|guess| sites.stored(layout, guess.id, draft.wait.since).is_some());
            }
            let may_be_running = job.id.0 < self.first_number && self.tracks.latest_run_of(job).is_none();
            !(may_be_running && sites.unreachable(layout).is_some() && now < self.took_office + HEARING)
        };
        let waiting = self.jobs().filter(|job| !job.state.has_ended() && !self.runs.contains_key(&job.id));
        waiting
            .filter(|job| !job.awaits_predecessor())
            .filter(is_ready)
            .map(|job| (job.id, self.claim(job, sites)))
            .collect()
    }

    /// The job that has begun, or else the oldest. One that is acknowledged goes before one that is not.
    fn next_in_order(&self) -> Option<JobId> {
        let unended = self.jobs().filter(|job| !job.state.has_ended() && !job.awaits_predecessor());
        let next =
            unended.min_by_key(|job| (job.state == JobState::Queued, self.drafts.jobs.contains_key(&job.id), job.id));
        next.map(|job| job.id)
    }

    /// It must not depend on whether the job is running, or two paused jobs would take a track from each other for ever.
    pub(super) fn claim(&self, job: &JobRecord, sites: &Sites) -> Claim {
        let catalog = &self.ledger.wanted;
        let (layout, rows) = (&catalog.layouts[&job.model], catalog.models[&job.model].rows);
        let guess = job.guess.filter(|_| job.needs_its_guess() || catalog.is_step_from_its_guess(job));
        let needs = Vec::from_iter([rows, job.rhs].into_iter().chain(guess).map(|it| it.id));
        let lacks_blocks = || sites.unreachable(layout).is_some() || !sites.missing(layout, &needs).is_empty();
        let cannot_end = sites.are_stuck(layout) || job.state == JobState::Paused && lacks_blocks();
        (!cannot_end).then_some(job.options.priority)
    }

    /// One whose end an earlier coordinator did not live to record has no run, and goes before those that are queued.
    fn turn(&self, (id, claim): (JobId, Claim), unheard: &[JobId]) -> impl Ord {
        let standing = self.job(id).map(|job| (job.state == JobState::Running, job.options.priority));
        (claim, standing, Reverse(self.runs_beside(id, unheard)), Reverse(id))
    }

    pub fn jobs_with_runs(&self) -> Vec<JobRecord> {
        self.runs.keys().filter_map(|&id| self.job(id)).cloned().collect()
    }

    fn recorded_as_running(&self) -> impl Iterator<Item = &JobRecord> {
        self.ledger.wanted.jobs.values().map(|job| &**job).filter(|job| job.state == JobState::Running)
    }

    /// How many of its rivals have a place.
    fn runs_beside(&self, id: JobId, unheard: &[JobId]) -> usize {
        let Some(own) = self.job(id) else { return 0 };
        // A run is recorded only if there is a place for it, so none that is yet to be can keep out a job that has been.
        let counts = |job: &JobRecord| match job.state {
            JobState::Queued => own.state != JobState::Running,
            state => state == JobState::Running,
        };
        let placed = self.runs.keys().chain(unheard).filter_map(|&other| self.job(other));
        placed.filter(|job| counts(job) && is_rival(job, own)).count()
    }

    /// To be called as a job comes to be recorded as running. The queue has not counted one that was paused, nor the runs
    /// that an earlier coordinator began in the place of jobs whose ends were lost with it.
    pub(super) fn keep_within_limits(&mut self, now: Time, id: JobId) {
        let own = &self.ledger.wanted.jobs[&id];
        let rivals = self.recorded_as_running().filter(|job| is_rival(job, own)).count();
        if rivals >= MOST_PER_MODEL || self.recorded_as_running().count() > Track::MOST {
            self.preempt(now, id, "the jobs that were running already".into());
        }
    }

    /// A job that has no run must not be recorded as running, nor as paused once it has its blocks again.
    fn keep_waiting(&mut self, id: JobId, claim: Claim) {
        let state = self.ledger.wanted.jobs.get(&id).map(|job| job.state);
        if state == Some(JobState::Running) || state == Some(JobState::Paused) && claim.is_some() {
            let job = self.ledger.edit_job(id).expect("it was just there");
            (job.state, job.message, job.missing_blocks) = (JobState::Queued, None, Vec::new());
            job.add_event(Event { elapsed_s: job.elapsed_s, text: "gave way to the jobs that were running".into() });
        }
    }

    /// Whether a job could keep out one that found no room. It cannot if that would fit beside all who came after it.
    fn delays(&self, id: JobId, passed: JobId, sites: &Sites) -> bool {
        !self.fit_together(self.runs.keys().copied().filter(|&other| other > passed).chain([id, passed]), sites)
    }

    /// Whether the job can start, once those with a lesser claim have given way, as few as need to.
    fn make_room(&mut self, now: Time, id: JobId, claim: Claim, kept_places: usize, sites: &Sites) -> bool {
        let mut staying = self.running_by_claim(sites);
        let has_room = |staying: &[(Claim, JobId)]| {
            let is_staying = |job: &JobId| staying.iter().any(|(_, other)| other == job);
            let is_crowded = !self.crowding.crowd.is_empty() && self.crowding.crowd.iter().all(is_staying);
            let together = staying.iter().map(|&(_, job)| job).chain([id]);
            staying.len() + kept_places < Track::MOST
                && (staying.is_empty() || !is_crowded && self.fit_together(together, sites))
        };
        let mut leaving = Vec::new();
        while !has_room(&staying) {
            match staying.pop().filter(|&(theirs, _)| theirs < claim) {
                Some((_, job)) => leaving.push(job),
                None => return false,
            }
        }
        leaving.into_iter().all(|job| {
            self.ledger.has_room() && {
                self.preempt(now, job, format!("job {id}"));
                true
            }
        })
    }

    /// The best claim first, and then the oldest.
    pub(super) fn running_by_claim(&self, sites: &Sites) -> Vec<(Claim, JobId)> {
        let mut running =
            Vec::from_iter(self.runs.keys().filter_map(|&id| Some((self.claim(self.job(id)?, sites), id))));
        running.sort_by_key(|&(claim, id)| (Reverse(claim), id));
        running
    }

    /// Whether a running job shares a site with one that has a better claim, and so may get next to no time there.
    pub(super) fn is_outranked(&self, id: JobId, sites: &Sites) -> bool {
        let (Some(job), Some(run)) = (self.job(id), self.runs.get(&id)) else { return false };
        let neighbours =
            self.runs.values().filter(|it| it.layout.sites.iter().any(|site| run.layout.sites.contains(site)));
        let mut rivals = neighbours.filter_map(|it| self.job(it.order.job));
        let own = self.claim(job, sites).unwrap_or(Priority::Low);
        rivals.any(|rival| self.claim(rival, sites) > Some(own))
    }

    fn fit_together(&self, jobs: impl Iterator<Item = JobId>, sites: &Sites) -> bool {
        sites.can_hold_all(&Vec::from_iter(jobs.filter_map(|id| self.setup_of(id))), HEADROOM)
    }

    fn setup_of(&self, id: JobId) -> Option<(&Layout, Method)> {
        let job = self.job(id)?;
        let method = self.runs.get(&id).map_or(job.method, |run| run.order.method);
        Some((self.ledger.wanted.layouts.get(&job.model)?, method))
    }

    /// All that the workers hold, for running jobs and for later ones.
    fn setups(&self) -> Vec<(&Layout, Method)> {
        let held = self.tracks.iter().map(|track| track.latest).filter(|run| !run.is_vacant);
        held.filter_map(|run| Some((&**self.ledger.wanted.layouts.get(&run.model)?, run.method))).collect()
    }

    /// The tracks that keep a set-up for no job, with the least missed first.
    fn idle_tracks(&self) -> Vec<&Track> {
        let is_in_use = |track| self.runs.values().any(|run| run.order.track == track);
        let mut idle =
            Vec::from_iter(self.tracks.iter().filter(|it| !it.latest.is_vacant && !is_in_use(it.latest.track)));
        idle.sort_by_key(|it| (self.ledger.wanted.models.contains_key(&it.latest.model), it.is_proven, it.used_at));
        idle
    }

    fn choose_track(&self, id: JobId, sites: &Sites) -> TrackId {
        let (job, idle) = (self.job(id).expect("it was just chosen"), self.idle_tracks());
        let set_up = idle
            .iter()
            .rev()
            .find(|it| (it.latest.model, it.latest.matrix, it.latest.method) == (job.model, job.matrix(), job.method));
        let has_ample_room =
            || sites.can_hold_all(&Vec::from_iter(self.setups().into_iter().chain(self.setup_of(id))), AMPLE_ROOM);
        // Scenarios seldom share a matrix of their own. In the memory that the last one's had, a set-up touches no new pages.
        let batch = job
            .member
            .and_then(|it| self.series(it.series).ok())
            .filter(|it| !it.spec.is_chain && it.spec.steps() == 1);
        let spent = batch.and_then(|batch| {
            let was_a_members = |run: &RunOrder| match self.model(run.model) {
                Ok(model) => model.series() == Some(batch.id) || model.id == batch.model() && run.matrix.is_some(),
                Err(_) => true,
            };
            idle.iter().find(|it| !it.is_proven && was_a_members(&it.latest))
        });
        let reused = set_up.or(spent).or(idle.first().filter(|_| self.tracks.vacant().is_none() || !has_ample_room()));
        reused.map(|it| it.latest.track).or(self.tracks.vacant()).expect("fewer jobs run than there are tracks")
    }

    /// Drops one idle set-up, if it is stale or in the way. If a site is cramped even without any, the last job gives way.
    fn free_memory(&mut self, now: Time, sites: &Sites) {
        let (idle, is_cramped) = (self.idle_tracks(), sites.are_cramped(self.crowding.vacated));
        // A job whose end is not yet committed, or that this coordinator has yet to take over, is still running there.
        let idle =
            Vec::from_iter(idle.into_iter().filter(|track| is_cramped || !self.is_recorded_as_running(&track.latest)));
        let last_use = self.tracks.iter().filter(|it| !it.latest.is_vacant).map(|track| track.used_at).max();
        let is_stale = |track: &&&Track| {
            sites.have_shed(track.latest.setup) || now >= track.used_at + KEEPING && Some(track.used_at) < last_use
        };
        let is_tight = || !self.runs.is_empty() && (is_cramped || !sites.can_hold_all(&self.setups(), HEADROOM));
        if !self.ledger.has_room() {
        } else if let Some(track) = idle.iter().find(is_stale).or(idle.first().filter(|_| is_tight())) {
            self.vacate(now, track.latest.track);
        } else if is_cramped
            && let [staying @ .., (_, last)] = &self.running_by_claim(sites)[..]
            && !staying.is_empty()
        {
            self.crowding.crowd = staying.iter().map(|&(_, job)| job).collect();
            self.preempt(now, *last, "the jobs ahead of it, for lack of memory".into());
        }
    }

    /// Whether this is the latest run of a job that, for all that is committed, has not ended.
    pub(super) fn is_recorded_as_running(&self, run: &RunOrder) -> bool {
        let job = self.ledger.agreed.jobs.get(&run.job).filter(|job| !job.state.has_ended());
        job.and_then(|job| self.tracks.latest_run_of(job)) == Some(*run)
    }

    fn preempt(&mut self, now: Time, id: JobId, to: String) {
        let run = self.runs.get_mut(&id).expect("only a running job gives way");
        run.note(now, format!("gave way to {to}"));
        let track = run.order.track;
        if self.ledger.wanted.jobs.contains_key(&id) {
            let job = self.edit_running_job(now, id);
            if job.state == JobState::Running {
                (job.state, job.message) = (JobState::Queued, None);
            }
        }
        self.runs.remove(&id);
        self.vacate(now, track);
    }

    fn vacate(&mut self, now: Time, track: TrackId) {
        let number = self.ledger.take_number();
        let (setup, run, last) = (SetupId(number), RunId(number), self.tracks[track].latest);
        self.tracks.order(now, RunOrder { is_vacant: true, setup, run, guess: None, ..last });
        self.crowding.vacated = number;
    }
}
