//! Judging a series: each member is solved once, its record says so, and a time step goes on from the one before.

use std::rc::Rc;

use freewheel_protocol::{JobRecord, SeriesRecord, SeriesState};

use super::{Auditor, Breach, require};
use crate::{Order, Source};

impl Auditor {
    /// What a job is to solve. A time step's equations are made here, from the heads that the auditor itself saw certified.
    pub(super) fn order_of(&self, job: &JobRecord) -> Rc<Order> {
        let order = &self.orders[&job.key].0;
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
            let rival = self.certified_members.insert((member.series, member.index), job.id);
            require!(EndsOnce, rival.is_none(), "jobs {rival:?} and {} are both results of {member:?}", job.id);
            self.count("members certified");
            if job.events.iter().any(|event| event.text.contains("moved on too soon")) {
                self.count("steps certified after their sequel was called off");
            }
        } else if job.awaits_predecessor() && job.version == 1 {
            self.count("steps acknowledged ahead of their past");
        }
        Ok(())
    }

    /// To be called after each write.
    pub(super) fn judge_series(&self, series: &SeriesRecord) -> Result<(), Breach> {
        for (index, member) in (0..).zip(&series.members) {
            let said = member.filter(|member| member.is_certified()).map(|member| member.job);
            let seen = self.certified_members.get(&(series.id, index)).copied();
            require!(Durable, said == seen, "member {index} was certified as {seen:?}, but its series says {said:?}");
            let Some(member) = member else { continue };
            let state = self.catalog.jobs.get(&member.job).map(|job| Some(job.state).filter(|state| state.has_ended()));
            let is_true = state.map_or(member.is_deleted, |state| state == member.outcome && !member.is_deleted);
            require!(TrueAnswers, is_true, "a job that is {state:?} is recorded as {member:?}");
        }
        Ok(())
    }

    pub(super) fn has_ended_series_of(&self, job: &JobRecord) -> bool {
        let series = job.member.and_then(|member| self.catalog.series.get(&member.series));
        series.is_some_and(|series| series.state != SeriesState::Running)
    }
}
