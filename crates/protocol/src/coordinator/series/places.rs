//! Keeping each series and its members' jobs in step.
//!
//! A member is submitted like any job. It is given its place, its outcome is noted, and a time step is handed the result of
//! the one before. All of that goes into the same write as the change to the job that called for it.

use crate::{
    Guess, JobId, JobRecord, JobSpec, JobState, Member, MemberInput, Membership, ModelId, Refusal, SeriesRecord,
    SeriesSpec, SeriesState,
    coordinator::{Coordinator, sites::Sites, survival::Reckoning},
};

impl Coordinator {
    /// Moves each series whose model has a twin in reach, and notes what every other series at an absent site waits for.
    pub(in crate::coordinator) fn relocate_series(&mut self, sites: &Sites) {
        self.conductor.stranded.clear();
        let running = self.ledger.wanted.series.values().filter(|series| series.state == SeriesState::Running);
        let is_free =
            |spec: &SeriesSpec| !(spec.is_chain || spec.steps() > 1 || spec.start.is_some_and(|it| it.is_needed));
        let whole_twins = running.clone().filter(|series| is_free(&series.spec)).filter_map(|series| {
            let twin = self.whole_twin_of(series.model(), sites)?;
            self.check_room_on(twin, series.spec.method, sites).ok().map(|()| (series.id, twin))
        });
        let whole_twins = Vec::from_iter(whole_twins);
        let absent = |series: &SeriesRecord| sites.away(self.ledger.wanted.layouts.get(&series.model())?);
        for (series, site) in Vec::from_iter(running.filter_map(|it| Some((it.clone(), absent(it)?.to_owned())))) {
            let SeriesRecord { id, spec, .. } = &*series;
            let can_leave = self.can_leave(&series, sites);
            if let Some(twin) = self.refuge(series.model(), sites).filter(|_| can_leave) {
                if self.ledger.has_room() {
                    self.move_simulation(&series, twin);
                }
                continue;
            }
            let remedy = if can_leave {
                format!(
                    "run `freewheel rebalance` on it, and the simulation goes on at the other sites{}",
                    self.outlook(series.model(), sites)
                )
            } else if (spec.is_chain || spec.steps() > 1) && spec.is_batch() {
                "cancel this batch, load the model again under the same name, and run the steps on that from a new start".into()
            } else if spec.is_chain {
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
            self.conductor.stranded.insert(*id, advice);
        }
        for (series, twin) in whole_twins {
            if self.ledger.has_room() {
                self.edit_series(series).moved_to = Some(twin);
            }
        }
    }

    /// Whether it is a simulation whose last heads are all in reach. No step that has been reported is ever taken back.
    pub(in crate::coordinator) fn can_leave(&self, series: &SeriesRecord, sites: &Sites) -> bool {
        let is_whole = |id: JobId| {
            let archived = || self.ledger.wanted.archive.get(id).map(|job| (job.model, job.result));
            let (model, result) = self.job(id).map(|job| (job.model, job.result.map(|it| it.id))).or_else(archived)?;
            Reckoning::new(self, sites).are_whole(model, &[result?])
        };
        let last = || series.certified().last().map(|step| step.job);
        let has_sums = |id: JobId| self.job(id).is_some_and(|job| job.statistics.is_some());
        series.spec.is_chain
            && !series.spec.is_batch()
            && !series.spec.needs_its_client()
            && series.members.iter().flatten().all(|step| step.is_certified() || step.outcome.is_none())
            && !last().is_some_and(has_sums)
            && last().or(series.spec.start.map(|it| it.job)).is_none_or(|job| is_whole(job) == Some(true))
    }

    /// Its unfinished steps are made again on the twin, and the first of them copies the last heads.
    fn move_simulation(&mut self, series: &SeriesRecord, twin: ModelId) {
        self.drafts.give_up(|draft| draft.record.member.is_some_and(|member| member.series == series.id));
        let record = self.edit_series(series.id);
        record.moved_to = Some(twin);
        let unfinished = record.members.iter_mut().filter_map(|place| place.take_if(|step| step.outcome.is_none()));
        Vec::from_iter(unfinished).into_iter().for_each(|step| self.ledger.delete_job(step.job));
    }

    /// Refuses a job that does not fit the place that it asks for.
    pub(in crate::coordinator) fn check_membership(&self, spec: &JobSpec) -> Result<(), Refusal> {
        let follows = matches!(spec.guess, Guess::Predecessor);
        let Some(member) = spec.member else {
            return if follows {
                Err(Refusal::Invalid("only a member of a series has a predecessor".into()))
            } else {
                Ok(())
            };
        };
        let (record, layouts) = (self.series(member.series)?, &self.ledger.wanted.layouts);
        let series = &record.spec;
        let from_job = spec.guess.job();
        let interval = spec.departure.as_ref().and_then(|it| it.weight).map(|weight| weight.interval);
        let has_its_input = match record.input_of(member.index) {
            MemberInput::Origin(origin) => !follows && (from_job == origin || !series.is_chain),
            MemberInput::Member(_) if follows => spec.rhs.is_of_a_time_step(),
            MemberInput::Member(before) => record.member(before).is_some_and(|before| Some(before.job) == from_job),
        };
        if !self.is_vacant(member) || spec.key != record.key_of(member.index) {
            Err(Refusal::Conflict(format!("{} has no place for a member {}", record.title(), member.index)))
        } else if from_job
            .filter(|_| member.index > 0)
            .and_then(|it| self.job(it)?.statistics.as_ref())
            .is_some_and(|it| Some(it.weight.interval) == interval)
        {
            Err(Refusal::Invalid(
                "statistics cannot move to other sites within an interval; begin the simulation anew".into(),
            ))
        } else if !has_its_input {
            Err(Refusal::Invalid("each step of a chain, and no other member, starts from the result before it".into()))
        } else if self.model(spec.model)?.source() != self.model(record.model())?.source() {
            Err(Refusal::Invalid(format!("model {} does not stem from that of {}", spec.model, record.title())))
        } else if series.is_chain && !layouts[&spec.model].is_cut_like(&layouts[&record.model()]) {
            Err(Refusal::Invalid(format!("model {} is cut otherwise than {}", spec.model, series.name)))
        } else {
            Ok(())
        }
    }

    pub(in crate::coordinator) fn is_vacant(&self, Membership { series, index }: Membership) -> bool {
        let series = self.series(series).ok().filter(|series| series.state == SeriesState::Running);
        series.is_some_and(|series| series.members.get(index as usize) == Some(&None))
    }

    /// Writes what has become of a job into its place, which must be vacant or its own.
    pub(in crate::coordinator) fn note_member(&mut self, Membership { series, index }: Membership, member: Member) {
        self.edit_series(series).members[index as usize] = Some(member);
    }

    /// The series in which a job has its place, and what that says of it. A job of an earlier attempt may have lost its place.
    pub(in crate::coordinator) fn place_of(&self, job: &JobRecord) -> Option<(&SeriesRecord, Member)> {
        let Membership { series, index } = job.member?;
        let series = self.series(series).ok()?;
        Some((series, series.member(index).filter(|member| member.job == job.id)?))
    }

    /// The job that has this place, unless it has been archived or deleted.
    pub(in crate::coordinator) fn member_job(&self, Membership { series, index }: Membership) -> Option<&JobRecord> {
        self.ledger.wanted.jobs.get(&self.series(series).ok()?.member(index)?.job).map(|job| &**job)
    }

    /// The chain that has yet to go on from this job's result or to finish with it, if any. Such a job stays out of the archive.
    pub(in crate::coordinator) fn chain_that_needs(&self, job: &JobRecord) -> Option<&SeriesRecord> {
        let (series, next) = (self.place_of(job)?.0, job.member?.index + 1);
        // A simulation may grow, and only a job outside the archive can hand its sums on.
        let has_gone_on = series.state == SeriesState::Finished && job.statistics.is_none()
            || series.member(next).is_some_and(|next| next.is_certified());
        let has_a_next = series.spec.is_chain || series.awaits_step_after(next - 1);
        (has_a_next && job.result.is_some() && !has_gone_on).then_some(series)
    }

    /// Brings members and their series up to date with each other. Returns whether some time step can now run.
    pub(in crate::coordinator) fn tend_series(&mut self) -> bool {
        let members = self.ledger.wanted.jobs.values().filter(|job| job.member.is_some());
        let mut has_linked = false;
        for id in Vec::from_iter(members.map(|job| job.id)) {
            self.cancel_if_unwanted(id);
            self.note_outcome(id);
            let waiting = self.queue_repeat(id).unwrap_or(id);
            has_linked |= self.link(waiting).is_some();
        }
        has_linked
    }

    /// A job in the archive may not be at hand to say where its place is, and all are then searched.
    pub(super) fn place_with(&self, id: JobId) -> Option<(Membership, Member)> {
        if let Some(job) = self.job(id) {
            return Some((job.member?, self.place_of(job)?.1));
        }
        self.ledger.wanted.series.values().find_map(|series| {
            let index = series.members.iter().position(|member| member.is_some_and(|it| it.job == id))? as u32;
            Some((Membership { series: series.id, index }, series.member(index)?))
        })
    }

    fn cancel_if_unwanted(&mut self, id: JobId) {
        let job = &self.ledger.wanted.jobs[&id];
        let is_wanted = self.place_of(job).is_some_and(|(series, _)| series.state == SeriesState::Running);
        let is_unreached =
            self.place_of(job).zip(job.member).is_some_and(|(it, place)| it.0.follows_a_failure(place.index));
        if (!is_wanted || is_unreached) && !job.state.has_ended() && self.ledger.has_room() {
            let why = if is_wanted { "the step before it has failed" } else { "its series has ended" }.into();
            self.ledger.edit_job(id).expect("it was just there").end(JobState::Cancelled, Some(why));
        }
    }

    pub(in crate::coordinator) fn note_outcome(&mut self, id: JobId) -> Option<()> {
        let job = &self.ledger.wanted.jobs[&id];
        let (_, member) = self.place_of(job).filter(|(_, member)| job.state.has_ended() && member.outcome.is_none())?;
        self.note_member(job.member?, Member { outcome: Some(job.state), ..member });
        Some(())
    }

    /// Gives a time step its past, if that has just been certified.
    pub(in crate::coordinator) fn link(&mut self, id: JobId) -> Option<()> {
        let job = &self.ledger.wanted.jobs[&id];
        let member = job.member.filter(|_| job.awaits_predecessor() && !job.state.has_ended())?;
        let before = self.member_job(Membership { index: member.index - 1, ..member })?;
        let before = self.ledger.wanted.jobs.get(&before.id).filter(|before| before.result.is_some())?.clone();
        self.ledger.edit_job(id)?.go_on_from(&before);
        Some(())
    }
}
