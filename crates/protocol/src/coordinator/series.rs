//! Keeping each [series](crate::SeriesRecord) and its members in step.
//!
//! The coordinator does not make members: they are submitted like any job, some time ahead. It gives each its place,
//! notes its outcome, and hands a time step the result of the one before. All of that goes into the same write as the
//! change to the job that called for it.

use std::sync::Arc;

use super::{
    Coordinator,
    jobs::no_such_job,
    requests::{Answer, check_name},
    sites::Sites,
};
use crate::{
    Catalog, Change, Guess, JobId, JobRecord, JobSpec, JobState, Member, Membership, Priority, Refusal, Reply,
    RunningSeries, SeriesId, SeriesRecord, SeriesSpec, SeriesState, keys,
};

const MOST_NOTE_BYTES: usize = 16 << 10;

impl Coordinator {
    /// The same work again goes on from its certified members. Other work takes the place of a series that has ended.
    pub(super) fn begin_series(&mut self, spec: &SeriesSpec, follows: Option<u64>) -> Answer {
        check_spec(spec)?;
        self.model(spec.model)?;
        let (plan, spared, spec) = (&spec.plan, &spec.spared, &spec.as_recorded());
        let former = self.ledger.wanted.series.values().find(|series| series.spec.name == spec.name).cloned();
        if let Some(start) = spec.start.filter(|_| former.is_none()) {
            if !self.ledger.has_at_hand(start.job) {
                return Ok(None);
            }
            self.job(start.job).ok_or_else(|| no_such_job(start.job))?;
            self.result_of(start.job, &self.ledger.wanted.layouts[&spec.model])?;
        }
        let (id, mut members) = match &former {
            Some(former) if former.spec == *spec => return Ok(self.agreed_series(former.id, |it| it.spec == *spec)),
            Some(former) if former.state == SeriesState::Running || former.spec.attempt + 1 != spec.attempt => {
                return Err(Refusal::Conflict(format!("{} has just been begun by somebody else", spec.name)));
            }
            _ if let Err(refusal) = self.ledger.wanted.check_follows(Change::SeriesUndone(spec), follows) => {
                return Err(refusal);
            }
            Some(former) if !former.is_over() => return Ok(None),
            _ if let Err(refusal) = self.ledger.check_room_in_store() => return Err(refusal),
            // Only its plan knows its priority.
            _ if let Err(refusal) = self.check_room_in_queue(Priority::Low) => return Err(refusal),
            // Its extracts are numbered as the new members' would be.
            Some(former)
                if !self
                    .drop_extracts(former.id, |member| !former.spec.is_same_work(spec) || !member.is_certified()) =>
            {
                return Ok(None);
            }
            Some(former) if former.spec.is_same_work(spec) => (former.id, self.worth_keeping(former)),
            _ => (SeriesId(self.ledger.take_number()), Vec::new()),
        };
        if let Some(replaced) = former.filter(|former| former.id != id) {
            self.note_change(Change::SeriesUndone(&replaced.spec));
        }
        // A batch is cancelled by its number, which nobody has before its first attempt.
        if spec.is_chain || spec.attempt > 0 {
            self.note_change(Change::SeriesBegun(spec));
        }
        members.resize(spec.length as usize, None);
        for &index in spared.iter().filter(|&&index| index < spec.length && !spec.is_chain) {
            members[index as usize].get_or_insert(Member::SPARED);
        }
        let record =
            SeriesRecord { id, spec: spec.clone(), state: SeriesState::Running, note: None, members, moved_to: None };
        self.ledger.count_bytes(record.most_stored_bytes());
        if !spec.is_chain {
            self.ledger.attach(keys::plan(id), Some(plan.clone().into()));
        }
        let series = &mut self.ledger.edit().series;
        series.retain(|_, series| series.spec.name != spec.name);
        series.insert(id, Arc::new(record));
        Ok(None)
    }

    /// The members that a new attempt need not solve again. A chain can go on only from heads that are still there.
    fn worth_keeping(&self, former: &SeriesRecord) -> Vec<Option<Member>> {
        if !former.spec.is_chain {
            return former.members.iter().map(|member| member.filter(Member::has_answer)).collect();
        }
        let can_go_on = former.certified().last().is_some_and(|last| self.ledger.wanted.jobs.contains_key(&last.job));
        former.certified().filter(|_| can_go_on).map(Some).collect()
    }

    /// Only an attempt that is running can be changed. The answer is the series as it then is.
    pub(super) fn update_series(
        &mut self,
        id: SeriesId,
        attempt: u32,
        state: SeriesState,
        note: &Option<String>,
    ) -> Answer {
        let series = self.series(id)?;
        let is_running = |series: &SeriesRecord| (series.spec.attempt, series.state) == (attempt, SeriesState::Running);
        let has_outcome = |member: &Option<Member>| member.is_some_and(|member| member.outcome.is_some());
        if note.as_ref().is_some_and(|note| note.len() > MOST_NOTE_BYTES) {
            return Err(Refusal::Invalid(format!("a note may have {MOST_NOTE_BYTES} bytes at most")));
        } else if is_running(series) && state == SeriesState::Finished && !series.members.iter().all(has_outcome) {
            return Err(Refusal::Conflict(format!("{} has members that have not ended", series.spec.name)));
        } else if is_running(series) && (series.state, &series.note) != (state, note) {
            let series = self.edit_series(id);
            (series.state, series.note) = (state, note.clone());
            if state == SeriesState::Cancelled {
                let spec = series.spec.clone();
                self.note_change(Change::SeriesUndone(&spec));
            }
        }
        let is_noted = |series: &SeriesRecord| state == SeriesState::Running && series.note == *note;
        Ok(self.agreed_series(id, |series| series.spec.attempt != attempt || series.is_over() || is_noted(series)))
    }

    pub fn running_series(&self) -> Vec<RunningSeries> {
        let Catalog { series, jobs, .. } = &self.ledger.agreed;
        let running = |record: &Arc<SeriesRecord>| {
            let paused = jobs.values().filter(|job| job.state == JobState::Paused && !record.spec.is_chain);
            let paused = paused.filter_map(|job| job.member).filter(|it| it.series == record.id).map(|it| it.index);
            let obstacle = self.stranded_series.get(&record.id).cloned();
            RunningSeries { record: record.clone(), paused: paused.collect(), obstacle }
        };
        series.values().filter(|series| series.state == SeriesState::Running).map(running).collect()
    }

    /// Moves each batch whose model has a twin in reach, and notes what every other series at an absent site waits for.
    pub(super) fn relocate_series(&mut self, sites: &Sites) {
        self.stranded_series.clear();
        let running = self.ledger.wanted.series.values().filter(|series| series.state == SeriesState::Running);
        let absent = |series: &SeriesRecord| sites.absent(self.ledger.wanted.layouts.get(&series.model())?);
        for (series, site) in Vec::from_iter(running.filter_map(|it| Some((it.clone(), absent(it)?.to_owned())))) {
            let SeriesRecord { id, spec, .. } = &*series;
            let remedy = if spec.is_chain {
                format!(
                    "run `freewheel simulate` again, which begins anew at the other sites, and end this one with \
                     `freewheel simulations --cancel {}`",
                    spec.model
                )
            } else if spec.start.is_some_and(|start| start.is_needed) {
                "cancel this batch, load the model again under the same name, and run the series on that from a new \
                 start: its `reduction` is measured from a result that is partly there"
                    .into()
            } else if let Some(twin) = self.refuge(series.model(), sites) {
                if self.check_room_on(twin, spec.method, sites).is_ok() {
                    if self.ledger.has_room() {
                        self.edit_series(*id).moved_to = Some(twin);
                    }
                    continue;
                }
                "give the other sites more workers or memory: they have no room for this batch's method".into()
            } else {
                "load the model again under the same name, and the batch goes on at the other sites".into()
            };
            let advice = format!("site {site} is out of reach, and has part of the model. Bring it back, or {remedy}");
            self.stranded_series.insert(*id, advice);
        }
    }

    /// Refuses a job that does not fit the place that it asks for.
    pub(super) fn check_membership(&self, spec: &JobSpec) -> Result<(), Refusal> {
        let follows = matches!(spec.guess, Guess::Predecessor);
        let Some(member) = spec.member else {
            return if follows {
                Err(Refusal::Invalid("only a member of a series has a predecessor".into()))
            } else {
                Ok(())
            };
        };
        let (series, layouts) = (&self.series(member.series)?.spec, &self.ledger.wanted.layouts);
        let is_link = series.is_chain && member.index > 0;
        if !self.is_vacant(member) {
            Err(Refusal::Conflict(format!("{} has no place for a member {}", series.name, member.index)))
        } else if follows != is_link || is_link && !spec.rhs.is_of_a_time_step() {
            Err(Refusal::Invalid(
                "the later members of a chain, and no others, are steps from their predecessors".into(),
            ))
        } else if series.is_chain && !layouts[&spec.model].is_cut_like(&layouts[&series.model]) {
            Err(Refusal::Invalid(format!("model {} is cut otherwise than {}", spec.model, series.name)))
        } else {
            Ok(())
        }
    }

    pub(super) fn is_vacant(&self, Membership { series, index }: Membership) -> bool {
        let series = self.series(series).ok().filter(|series| series.state == SeriesState::Running);
        series.is_some_and(|series| series.members.get(index as usize) == Some(&None))
    }

    /// Writes what has become of a job into its place, which must be vacant or its own.
    pub(super) fn note_member(&mut self, Membership { series, index }: Membership, member: Member) {
        self.edit_series(series).members[index as usize] = Some(member);
    }

    /// The series in which a job has its place, and what that says of it. A job of an earlier attempt may have lost its place.
    pub(super) fn place_of(&self, job: &JobRecord) -> Option<(&SeriesRecord, Member)> {
        let Membership { series, index } = job.member?;
        let series = self.series(series).ok()?;
        Some((series, series.member(index).filter(|member| member.job == job.id)?))
    }

    /// The job that has this place, unless it has been archived or deleted.
    pub(super) fn member_job(&self, Membership { series, index }: Membership) -> Option<&JobRecord> {
        self.ledger.wanted.jobs.get(&self.series(series).ok()?.member(index)?.job).map(|job| &**job)
    }

    /// The chain that has yet to go on from this job's result or to finish with it, if any. Such a job stays out of the archive.
    pub(super) fn chain_that_needs(&self, job: &JobRecord) -> Option<&SeriesRecord> {
        let (series, next) = (self.place_of(job)?.0, job.member?.index + 1);
        let has_gone_on =
            series.state == SeriesState::Finished || series.member(next).is_some_and(|next| next.is_certified());
        (series.spec.is_chain && job.result.is_some() && !has_gone_on).then_some(series)
    }

    /// Brings members and their series up to date with each other. Returns whether some time step can now run.
    pub(super) fn tend_series(&mut self) -> bool {
        let members = self.ledger.wanted.jobs.values().filter(|job| job.member.is_some());
        let mut has_linked = false;
        for id in Vec::from_iter(members.map(|job| job.id)) {
            self.cancel_if_unwanted(id);
            self.note_outcome(id);
            has_linked |= self.link(id).is_some();
        }
        has_linked
    }

    /// To be called before any job is deleted. One in the archive is not at hand to say where its place is, so all are searched.
    /// Returns whether it has one.
    pub(super) fn note_deletion(&mut self, id: JobId) -> bool {
        let place_in = |series: &Arc<SeriesRecord>| {
            let (index, member) =
                (0..).zip(&series.members).find_map(|(k, it)| Some((k, it.filter(|it| it.job == id)?)))?;
            Some((Membership { series: series.id, index }, member))
        };
        let Some((place, member)) = self.ledger.wanted.series.values().find_map(place_in) else { return false };
        let outcome = member.outcome.or(self.job(id).map(|job| job.state));
        // The same plan would then be solved again. A chain needs only the latest of its steps for that.
        let series = &self.ledger.wanted.series[&place.series];
        let is_superseded = series.spec.is_chain && series.member(place.index + 1).is_some_and(|it| it.is_certified());
        if !member.has_extract && !is_superseded {
            self.note_change(Change::SeriesUndone(&series.spec.clone()));
        }
        self.note_member(place, Member { job: id, outcome, is_deleted: true, ..member });
        true
    }

    fn cancel_if_unwanted(&mut self, id: JobId) {
        let job = &self.ledger.wanted.jobs[&id];
        let is_wanted = self.place_of(job).is_some_and(|(series, _)| series.state == SeriesState::Running);
        if !is_wanted && !job.state.has_ended() && self.ledger.has_room() {
            let why = "its series has ended".into();
            self.ledger.edit_job(id).expect("it was just there").end(JobState::Cancelled, Some(why));
        }
    }

    fn note_outcome(&mut self, id: JobId) -> Option<()> {
        let job = &self.ledger.wanted.jobs[&id];
        let (_, member) = self.place_of(job).filter(|(_, member)| job.state.has_ended() && member.outcome.is_none())?;
        self.note_member(job.member?, Member { outcome: Some(job.state), ..member });
        Some(())
    }

    /// Gives a time step its past, if that has just been certified.
    fn link(&mut self, id: JobId) -> Option<()> {
        let job = &self.ledger.wanted.jobs[&id];
        let member = job.member.filter(|_| job.awaits_predecessor() && !job.state.has_ended())?;
        let before = self.member_job(Membership { index: member.index - 1, ..member })?;
        let (from_job, past) = (before.id, before.result?);
        let job = self.ledger.edit_job(id)?;
        (job.from_job, job.guess) = (Some(from_job), Some(past));
        Some(())
    }

    pub(super) fn series(&self, id: SeriesId) -> Result<&SeriesRecord, Refusal> {
        let series = self.ledger.wanted.series.get(&id).map(|series| &**series);
        series.ok_or_else(|| Refusal::NotFound(format!("there is no series {id}")))
    }

    pub(super) fn edit_series(&mut self, id: SeriesId) -> &mut SeriesRecord {
        Arc::make_mut(self.ledger.edit().series.get_mut(&id).expect("it has been looked up"))
    }

    fn agreed_series(&self, id: SeriesId, is_ready: impl Fn(&SeriesRecord) -> bool) -> Option<Reply> {
        self.ledger.agreed.series.get(&id).filter(|series| is_ready(series)).cloned().map(Reply::Series)
    }
}

fn check_spec(spec: &SeriesSpec) -> Result<(), Refusal> {
    check_name("the name of a series", &spec.name)?;
    if !(1..=SeriesSpec::MOST_MEMBERS).contains(&spec.length) {
        Err(Refusal::Invalid(format!("a series must have from 1 to {} members", SeriesSpec::MOST_MEMBERS)))
    } else if spec.plan.len() > SeriesSpec::MOST_PLAN_BYTES {
        Err(Refusal::Invalid(format!("the plan of a series may have {} bytes at most", SeriesSpec::MOST_PLAN_BYTES)))
    } else {
        Ok(())
    }
}
