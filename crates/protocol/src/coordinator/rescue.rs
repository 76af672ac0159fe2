//! Going on without a site when no operator is there to load the models again.
//!
//! Once a site has been away for [the stated time](crate::Config::relocate_after), each model that some work waits for
//! is given a [twin](super::relocation) at the other sites. A job that cannot follow by itself then has its submission
//! repeated, or its right-hand side copied. Both take the stores, so they are [chores](Chore). Nothing here is recorded: a new coordinator finds the same
//! work waiting, and counts the time afresh.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{
    Coordinator,
    sites::{ADVICE, Sites},
};
use crate::{
    Chore, ChoreFailure, ChoreId, ChoreOutcome, ChoreWork, Gravity, JobId, ModelId, Refusal, SeriesState, Time,
};

/// Before a chore is given again. It doubles each time.
const FIRST_PAUSE: Duration = Duration::from_secs(5);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// Clients are asked to wait through so many tries that meet a passing fault.
const PROMISED_TRIES: u32 = 3;
/// For a request that read a name just before it passed to the twin, to be told to ask again.
const AFTERMATH: Duration = Duration::from_secs(15);
/// A user's own load that has been silent for longer is not waited for.
const LOAD_SILENCE: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Rescues {
    /// The models on which a submission has been refused, and when that last was for want of a twin.
    asked_for: BTreeMap<ModelId, Time>,
    efforts: BTreeMap<Rescued, Effort>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Rescued {
    Model(ModelId),
    Job(JobId, ModelId),
}

#[derive(Default)]
struct Effort {
    /// While it is under way.
    chore: Option<Chore>,
    tries: u32,
    next_try: Time,
    failure: Option<ChoreFailure>,
}

impl Rescues {
    pub fn chores(&self) -> impl Iterator<Item = &Chore> + Clone {
        self.efforts.values().filter_map(|effort| effort.chore.as_ref())
    }

    pub fn end_chore(&mut self, now: Time, id: ChoreId, outcome: &ChoreOutcome) {
        for effort in self.efforts.values_mut().filter(|it| it.chore.as_ref().is_some_and(|chore| chore.id == id)) {
            effort.failure = if let ChoreOutcome::Failed(failure) = outcome { Some(failure.clone()) } else { None };
            effort.failure.iter().for_each(|it| tracing::warn!("work could not move to the other sites: {}", it.note));
            effort.next_try = now + LONGEST_PAUSE.min(FIRST_PAUSE * (1 << effort.tries.min(16)));
            (effort.chore, effort.tries) = (None, effort.tries + 1);
        }
    }
}

impl Coordinator {
    /// Refuses new work on a model that has blocks at a site which is away, and says what will become of that.
    pub(super) fn check_reach(&mut self, now: Time, model: ModelId, sites: &Sites) -> Result<(), Refusal> {
        let Some(why) = self.ledger.wanted.layouts.get(&model).and_then(|layout| sites.why_away(layout)) else {
            return Ok(());
        };
        if self.needs_a_twin(model, sites).is_some() {
            self.rescues.asked_for.insert(model, now);
        }
        let is_hopeless = |effort: &Effort| {
            effort.failure.as_ref().is_some_and(|it| it.gravity != Gravity::Passing || effort.tries >= PROMISED_TRIES)
        };
        let is_asked_for = self.rescues.asked_for.get(&model).is_some_and(|&at| now < at + AFTERMATH);
        Err(Refusal::OutOfReach(match is_asked_for && !self.effort_for(model, sites).is_some_and(is_hopeless) {
            true => format!("{why}. {}", Refusal::WILL_MOVE),
            false => format!("{why}. {ADVICE}{}", self.outlook(model, sites)),
        }))
    }

    /// What is being done about a model that has blocks at a site which is away, to follow a sentence.
    pub(super) fn outlook(&self, model: ModelId, sites: &Sites) -> String {
        match self.effort_for(model, sites).map(|effort| &effort.failure) {
            Some(Some(failure)) => format!(". The cluster could not move the model by itself: {}", failure.note),
            Some(None) => format!(
                ". The cluster moves the model by itself once the site has been away for {} s",
                self.relocate_after.as_secs()
            ),
            None => String::new(),
        }
    }

    fn effort_for(&self, model: ModelId, sites: &Sites) -> Option<&Effort> {
        self.rescues.efforts.get(&Rescued::Model(self.needs_a_twin(model, sites)?))
    }

    pub(super) fn rescue(&mut self, now: Time, sites: &Sites) {
        let mut former = std::mem::take(&mut self.rescues.efforts);
        if !sites.0.values().any(|site| site.is_away) {
            return self.rescues.asked_for.clear();
        }
        for rescued in self.in_need(sites) {
            let mut effort = former.remove(&rescued).unwrap_or_default();
            match self.work_for(now, rescued, sites) {
                None => effort.chore = None,
                Some((model, work)) if effort.chore.is_none() && now >= effort.next_try => {
                    tracing::info!(%model, "moving work away from a site");
                    effort.chore =
                        Some(Chore { id: self.next_chore(), series: Chore::NO_SERIES, attempt: 0, model, work });
                }
                Some(_) => {}
            }
            self.rescues.efforts.insert(rescued, effort);
        }
    }

    fn in_need(&self, sites: &Sites) -> BTreeSet<Rescued> {
        let catalog = &self.ledger.wanted;
        let is_stranded = |model| catalog.layouts.get(&model).is_some_and(|layout| sites.away(layout).is_some());
        let jobs = || catalog.jobs.values().filter(|job| is_stranded(job.model) && self.may_move(job));
        let batches = catalog.series.values().filter(|series| {
            series.state == SeriesState::Running
                && !series.spec.is_chain
                && series.spec.start.is_none_or(|it| !it.is_needed)
        });
        let wanted = jobs().map(|job| job.model).chain(batches.map(|it| it.model()));
        let wanted = BTreeSet::from_iter(wanted.chain(self.rescues.asked_for.keys().copied()));
        let models = wanted.into_iter().filter(|&it| is_stranded(it)).filter_map(|it| self.needs_a_twin(it, sites));
        let repeats = jobs().filter(|job| job.original.is_some()).filter_map(|job| {
            self.heir_of(job.model).filter(|&heir| !is_stranded(heir)).map(|heir| Rescued::Job(job.id, heir))
        });
        let carriers =
            jobs().filter(|job| job.must_carry_its_rhs(&catalog.models[&job.model]) && !job.needs_its_guess());
        let carriers = carriers.filter_map(|job| Some(Rescued::Job(job.id, self.refuge(job.model, sites)?)));
        models.map(Rescued::Model).chain(repeats).chain(carriers).collect()
    }

    /// `None` if it is not due.
    fn work_for(&self, now: Time, rescued: Rescued, sites: &Sites) -> Option<(ModelId, ChoreWork)> {
        let catalog = &self.ledger.wanted;
        match rescued {
            Rescued::Model(model) => {
                // Two loads of one name would each take the other's place.
                let mut by_hand = self.drafts.loads.values().filter(|load| load.twin_of.is_none());
                let name = &catalog.models[&model].name;
                let is_in_hand = by_hand.any(|load| {
                    load.name == *name && sites.away(&load.layout).is_none() && now < load.wait.asked_at + LOAD_SILENCE
                });
                let is_due = sites.time_away(&catalog.layouts[&model]) >= self.relocate_after;
                (is_due && !is_in_hand).then_some((model, ChoreWork::Relocate))
            }
            Rescued::Job(job, twin) => {
                let original = catalog.jobs[&job].original.clone();
                let work = original.map_or(ChoreWork::Carry { job }, |submission| ChoreWork::Resubmit { submission });
                self.ledger.agreed.models.contains_key(&twin).then_some((twin, work))
            }
        }
    }

    /// What the name of this model means now, or the name of the one that it was derived from.
    fn heir_of(&self, model: ModelId) -> Option<ModelId> {
        let model = self.ledger.wanted.models.get(&model)?;
        Some(self.newest_model_called(model.derivation.as_ref().map_or(&model.name, |it| &it.source))?.id)
    }

    /// The model that must get a twin before work on this one can go on, if there is a site to put that at.
    fn needs_a_twin(&self, model: ModelId, sites: &Sites) -> Option<ModelId> {
        let heir = self.heir_of(model).filter(|_| sites.has_one_that_is_well())?;
        sites.away(&self.ledger.wanted.layouts[&heir]).map(|_| heir)
    }
}
