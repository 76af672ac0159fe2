//! Judging a series: each member is solved once, its record says so, and a time step goes on from the one before.

use std::rc::Rc;

use freewheel_protocol::{
    Catalog, JobId, JobRecord, JobState, Keep, Membership, SeriesId, SeriesRecord, SeriesState, keys,
};

use super::{Auditor, Breach, require};
use crate::{Order, Source, world::World};

impl Auditor {
    /// What a job is to solve. A time step's equations are made here, from the heads that the auditor itself saw certified.
    pub(super) fn order_of(&self, job: &JobRecord) -> Rc<Order> {
        self.with_its_past(&self.orders[&job.key].0)
    }

    pub(super) fn with_its_past(&self, order: &Rc<Order>) -> Rc<Order> {
        let before = order.member.filter(|_| matches!(order.guess, Source::Predecessor));
        let past = before.and_then(|member| self.certified_members.get(&(member.series, member.index - 1)));
        let (Some(past), Source::File(forcing)) = (past.map(|job| &self.results[job]), &order.rhs) else {
            return order.clone();
        };
        let rhs = forcing.iter().zip(past).map(|(b, x)| b + order.problem.capacity * x).collect();
        Rc::new(Order {
            rhs: Source::File(rhs),
            guess: Source::File(past.clone()),
            member: None,
            ..Order::clone(order)
        })
    }

    /// To be called with each record of a job.
    pub(super) fn judge_member(&mut self, job: &JobRecord) -> Result<(), Breach> {
        let Some(member) = job.member else { return Ok(()) };
        let is_early = job.report.is_some() && matches!(self.order_of(job).guess, Source::Predecessor);
        require!(Certified, !is_early, "job {} has a report, but the step before it is not certified", job.id);
        if job.result.is_some() {
            let spec = &self.catalog.series[&member.series].spec;
            let input = match member.index.is_multiple_of(spec.steps()) {
                true => spec.start.map(|start| start.job),
                false => self.certified_members.get(&(member.series, member.index - 1)).copied(),
            };
            require!(Certified, job.from_job == input, "job {} began from {:?}, not {input:?}", job.id, job.from_job);
            let rival = self.certified_members.insert((member.series, member.index), job.id);
            require!(EndsOnce, rival.is_none(), "jobs {rival:?} and {} are both results of {member:?}", job.id);
            self.count("members certified");
            if job.events.iter().any(|event| event.text.contains("moved on too soon")) {
                self.count("steps certified after workers were recalled from a march");
            }
        } else if job.awaits_predecessor() && job.version == 1 {
            self.count("steps acknowledged ahead of their past");
        }
        Ok(())
    }

    /// Notes what the series may do unasked in this write, which has all their records.
    pub(super) fn allow_for_series(&mut self, written: &Catalog, removed: &[String], world: &World) {
        self.deleted
            .extend(self.catalog.models.values().filter(|model| model.series().is_some()).map(|model| model.id.0));
        for (id, old) in &self.catalog.series {
            let new = written.series.get(id).unwrap_or(old);
            // A user who deletes an answer may have it solved again, and with it all the steps of its chain.
            let answers =
                Vec::from_iter(self.certified_members.range((*id, 0)..=(*id, u32::MAX)).map(|(at, job)| (at.1, *job)));
            for &(index, _) in
                answers.iter().filter(|it| new.spec.attempt > old.spec.attempt && new.member(it.0).is_none())
            {
                let mut chain =
                    answers.iter().filter(|(other, _)| other / old.spec.steps() == index / old.spec.steps());
                // Asking is not enough, since that may have been refused.
                let is_deleted = |job: JobId| {
                    self.deleted.contains(&job.0)
                        && (!self.catalog.jobs.contains_key(&job)
                            || [keys::job(job), keys::archived_job(job)].iter().any(|key| removed.contains(key)))
                };
                let is_gone = |at: u32, job: JobId| is_deleted(job) && old.member(at).is_none_or(|it| !it.has_extract);
                let latest = chain.clone().next_back().filter(|_| old.spec.is_chain);
                let has_lost_latest = latest.is_some_and(|&(_, job)| is_deleted(job));
                let is_unfinished = !old.spec.is_chain && chain.clone().count() < old.spec.steps() as usize;
                if has_lost_latest || is_unfinished || old.spec.is_batch() && chain.any(|&(at, job)| is_gone(at, job)) {
                    self.certified_members.remove(&(*id, index));
                }
            }
            for job in self.catalog.jobs.values() {
                let Some(place) = job.member.filter(|place| place.series == *id) else { continue };
                let has_a_next = self.certified_members.contains_key(&(*id, place.index + 1))
                    || !job.state.has_ended() && new.member(place.index + 1).is_some_and(|it| it.is_certified());
                let is_unwanted = match new.spec.conduct.as_ref().map(|conduct| &conduct.keep) {
                    Some(Keep::Steps(kept)) => has_a_next && !kept.contains(&place.index),
                    Some(Keep::Extracts) => has_extract(place, job.id, world),
                    _ => false,
                };
                let is_stray =
                    job.state != JobState::Converged && old.member(place.index).is_none_or(|it| it.job != job.id);
                self.deleted.extend((is_unwanted || is_stray || self.deleted.contains(&id.0)).then_some(job.id.0));
            }
        }
    }

    /// It goes when it is asked to, or with its model, or with the last of its jobs.
    pub(super) fn judge_removal_of_series(&mut self, id: SeriesId) -> Result<(), Breach> {
        let Some(series) = self.catalog.series.remove(&id) else { return Ok(()) };
        let is_empty = series.members.iter().flatten().all(|it| it.is_deleted || self.deleted.contains(&it.job.0));
        let is_asked = [id.0, series.spec.model.0].iter().any(|number| self.deleted.contains(number));
        let keeps_extracts = series.spec.conduct.as_ref().is_some_and(|conduct| conduct.keep == Keep::Extracts);
        let has_answers = keeps_extracts && series.members.iter().flatten().any(|it| it.has_extract);
        require!(Durable, is_asked || is_empty && !has_answers, "series {id} was removed unasked");
        Ok(())
    }

    /// A batch that has been deleted leaves only certified jobs that had lost their places, and the models of those.
    pub(crate) fn judge_remains(&mut self, id: SeriesId) -> Result<(), Breach> {
        let mut jobs = self.catalog.jobs.values().filter(|job| job.member.is_some_and(|place| place.series == id));
        let job = jobs
            .find(|job| job.state != JobState::Converged || self.certified_members.values().any(|it| *it == job.id));
        require!(Tidy, job.is_none(), "batch {id} has left job {:?}", job.map(|job| job.id));
        let mut models = self.catalog.models.values().filter(|model| model.series() == Some(id));
        let model = models.find(|model| self.catalog.jobs.values().all(|job| job.model != model.id));
        require!(Tidy, model.is_none(), "batch {id} has left model {:?}", model.map(|model| model.id));
        self.count("batches deleted");
        Ok(())
    }

    /// Whether a running series has a vacant place for the job with this key.
    pub(crate) fn awaits_member(&self, key: &str) -> bool {
        let mut running = self.catalog.series.values().filter(|series| series.state == SeriesState::Running);
        running.any(|it| (0..it.spec.length).any(|index| it.member(index).is_none() && it.key_of(index) == key))
    }

    pub(crate) fn order_with_key(&self, key: &str) -> Option<Rc<Order>> {
        self.orders.get(key).map(|(order, _)| order.clone())
    }

    /// To be called after each write.
    pub(super) fn judge_series(&self, series: &SeriesRecord, world: &World) -> Result<(), Breach> {
        for (index, member) in (0..).zip(&series.members) {
            let said = member.filter(|member| member.is_certified()).map(|member| member.job);
            let seen = self.certified_members.get(&(series.id, index)).copied();
            require!(Durable, said == seen, "member {index} was certified as {seen:?}, but its series says {said:?}");
            let Some(member) = member else { continue };
            let is_readable =
                !member.has_extract || has_extract(Membership { series: series.id, index }, member.job, world);
            require!(Durable, is_readable, "the extract of {member:?} is missing, or is another job's");
            let state = self.catalog.jobs.get(&member.job).map(|job| Some(job.state).filter(|state| state.has_ended()));
            let is_true = state.map_or(member.is_deleted, |state| state == member.outcome && !member.is_deleted);
            require!(TrueAnswers, is_true, "a job that is {state:?} is recorded as {member:?}");
        }
        Ok(())
    }

    pub(super) fn has_ended_series_of(&self, job: &JobRecord) -> bool {
        let series = job.member.and_then(|member| self.catalog.series.get(&member.series));
        let is_unreached = |it: &SeriesRecord, index: u32| {
            let before =
                index.checked_sub(1).filter(|_| !index.is_multiple_of(it.spec.steps())).and_then(|at| it.member(at));
            before.is_some_and(|before| before.outcome.is_some() && !before.is_certified())
        };
        series
            .zip(job.member)
            .is_some_and(|(it, place)| it.state != SeriesState::Running || is_unreached(it, place.index))
    }
}

/// Here an extract is only its job's number.
fn has_extract(place: Membership, job: JobId, world: &World) -> bool {
    let text = if job.0 == 0 { "refused".into() } else { job.to_string() };
    world.store.contents.read(&keys::extract(place)).iter().any(|entry| entry.value == text)
}
