//! Going on without a site when no operator is there to load the models again.
//!
//! Once a site has been away for [long enough](super::move_time), each model that some work waits for
//! is given a [twin](super::relocation) at the other sites. A job that cannot follow by itself then has its submission
//! repeated, or its own vectors copied. Both take the stores, so they are [chores](Chore). Nothing here is recorded: a new coordinator finds the same
//! work waiting, and counts the time afresh.
//!
//! When the site has been well again for a while, the model is given another twin, with a share there. Its earlier twin
//! shows that it had one.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use super::{
    Coordinator,
    move_time::time_to_move,
    sites::{ADVICE, Site, Sites},
    survival::Reckoning,
};
use crate::{
    Chore, ChoreFailure, ChoreId, ChoreOutcome, ChoreWork, Gravity, JobId, ModelId, ModelRecord, Refusal, SeriesState,
    Time,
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
/// A site that has just come back may well go again, and no work waits for a model to return. So the site must first be well
/// for this many times the wait before a move.
const WAITS_BEFORE_A_RETURN: u32 = 12;
/// Each move reads the store several times, and thousands at once would cost the coordinator its seat.
const MOVES_AT_ONCE: usize = 48;
/// So that a twin which is slow to take its jobs keeps no others out.
const MOVES_TO_ONE_TWIN: usize = 16;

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
    /// The model is to get back its share at a site that it has left.
    Return(ModelId),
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
        match self.needs_a_twin(model, sites).zip(self.effort_for(model, sites).map(|effort| &effort.failure)) {
            Some((_, Some(failure))) => format!(". The cluster could not move the model by itself: {}", failure.note),
            Some((heir, None)) => format!(
                ". The cluster moves the model by itself once the site has been away for {} s",
                self.wait_before_moving(heir, sites).as_secs()
            ),
            None => String::new(),
        }
    }

    fn wait_before_moving(&self, model: ModelId, sites: &Sites) -> Duration {
        let catalog = &self.ledger.wanted;
        self.relocate_after.unwrap_or_else(|| time_to_move(&catalog.models[&model], &catalog.layouts[&model], sites))
    }

    fn effort_for(&self, model: ModelId, sites: &Sites) -> Option<&Effort> {
        self.rescues.efforts.get(&Rescued::Model(self.needs_a_twin(model, sites)?))
    }

    pub(super) fn rescue(&mut self, now: Time, sites: &Sites) {
        let mut former = std::mem::take(&mut self.rescues.efforts);
        let mut in_need = self.left_behind(sites);
        if sites.0.values().any(|site| site.is_away) {
            in_need.append(&mut self.in_need(sites));
        } else {
            self.rescues.asked_for.clear();
            in_need.append(&mut self.able_to_return(sites));
        }
        let mut due = Vec::new();
        for rescued in in_need {
            let mut effort = former.remove(&rescued).unwrap_or_default();
            if !self.is_due_for_rescue(now, rescued, sites) {
                effort.chore = None;
            } else if effort.chore.is_none() && now >= effort.next_try {
                match rescued {
                    // It was left as it is, as a model is that is too small for more sites.
                    Rescued::Return(_) if effort.tries > 0 && effort.failure.is_none() => {}
                    Rescued::Model(model) | Rescued::Return(model) => {
                        effort.chore = Some(self.rescue_chore(model, ChoreWork::Relocate))
                    }
                    Rescued::Job(job, twin) => due.push((job, twin)),
                }
            }
            self.rescues.efforts.insert(rescued, effort);
        }
        self.begin_moves(due, sites);
    }

    /// Moves as many of these jobs to their twins as there are turns for.
    fn begin_moves(&mut self, mut due: Vec<(JobId, ModelId)>, sites: &Sites) {
        let moves = self.rescues.chores().filter(|chore| !matches!(chore.work, ChoreWork::Relocate));
        let mut busy = Vec::from_iter(moves.map(|chore| chore.model));
        let has_a_turn = |busy: &[ModelId], twin| {
            busy.len() < MOVES_AT_ONCE && busy.iter().filter(|&&it| it == twin).count() < MOVES_TO_ONE_TWIN
        };
        due.retain(|&(_, twin)| has_a_turn(&busy, twin));
        if due.is_empty() {
            return;
        }
        let mut reckoning = Reckoning::new(self, sites);
        due.sort_by_cached_key(|&(id, twin)| {
            let job = &self.ledger.wanted.jobs[&id];
            // One whose vectors are out of reach would keep its turn for as long as its patience lasts.
            let vectors = job.guess.filter(|_| job.must_carry_its_guess()).into_iter().chain([job.rhs]);
            let vectors = Vec::from_iter(vectors.map(|it| it.id));
            let may_stall = job.original.is_none() && reckoning.are_whole(job.model, &vectors) != Some(true);
            (may_stall, self.rescues.efforts[&Rescued::Job(id, twin)].tries, Reverse(job.options.priority), id)
        });
        for (job, twin) in due {
            if has_a_turn(&busy, twin) {
                busy.push(twin);
                let original = self.ledger.wanted.jobs[&job].original.clone();
                let work = original.map_or(ChoreWork::Carry { job }, |submission| ChoreWork::Resubmit { submission });
                let chore = self.rescue_chore(twin, work);
                self.rescues.efforts.entry(Rescued::Job(job, twin)).or_default().chore = Some(chore);
            }
        }
    }

    fn rescue_chore(&mut self, model: ModelId, work: ChoreWork) -> Chore {
        tracing::info!(%model, "moving work between sites");
        Chore { id: self.next_chore(), series: Chore::NO_SERIES, attempt: 0, model, work }
    }

    /// The jobs with vectors of their own whose model has lost blocks, and has a twin that is whole.
    fn left_behind(&self, sites: &Sites) -> BTreeSet<Rescued> {
        let catalog = &self.ledger.wanted;
        let jobs = catalog.jobs.values().filter_map(|job| {
            let (twin, model) = (self.whole_twin(job, sites)?, &catalog.models[&job.model]);
            let is_repeated = job.original.is_some() && model.derivation.is_none() && self.has_own_vectors(job);
            let is_carried = job.must_carry_its_rhs(model) || job.must_carry_its_guess();
            (self.may_move(job) && (is_repeated || is_carried)).then_some(Rescued::Job(job.id, twin))
        });
        jobs.collect()
    }

    /// Called once a loaded model has been deleted.
    pub(super) fn forgo_return(&mut self, deleted: &ModelRecord) {
        let heir = self.newest_model_called(&deleted.name).map(|it| it.id).filter(|&heir| heir < deleted.id);
        if let Some(heir) = heir.and_then(|heir| self.ledger.edit().models.get_mut(&heir)) {
            Arc::make_mut(heir).stays = true;
        }
    }

    fn able_to_return(&self, sites: &Sites) -> BTreeSet<Rescued> {
        let (mut newest_called, mut returns) = (BTreeMap::new(), BTreeSet::new());
        for model in self.ledger.wanted.models.values().rev().filter(|model| model.derivation.is_none()) {
            let newest = *newest_called.entry(&model.name).or_insert(model.id);
            let is_back = |site: &Site| site.well_for / WAITS_BEFORE_A_RETURN >= self.wait_before_moving(newest, sites);
            let may_return = newest != model.id && !self.ledger.wanted.models[&newest].stays;
            if may_return && self.sites_left(model.id, newest, sites).any(is_back) {
                returns.insert(Rescued::Return(newest));
            }
        }
        returns
    }

    fn in_need(&self, sites: &Sites) -> BTreeSet<Rescued> {
        let catalog = &self.ledger.wanted;
        let is_stranded = |model| catalog.layouts.get(&model).is_some_and(|layout| sites.away(layout).is_some());
        let jobs = || catalog.jobs.values().filter(|job| is_stranded(job.model) && self.may_move(job));
        let series = catalog.series.values().filter(|series| {
            let is_free = !series.spec.is_chain && series.spec.start.is_none_or(|it| !it.is_needed);
            series.state == SeriesState::Running
                && is_stranded(series.model())
                && (is_free || self.can_leave(series, sites))
        });
        let wanted = jobs().map(|job| job.model).chain(series.map(|it| it.model()));
        let wanted = BTreeSet::from_iter(wanted.chain(self.rescues.asked_for.keys().copied()));
        let models = wanted.into_iter().filter(|&it| is_stranded(it)).filter_map(|it| self.needs_a_twin(it, sites));
        let repeats = jobs().filter(|job| job.original.is_some()).filter_map(|job| {
            self.heir_of(job.model).filter(|&heir| !is_stranded(heir)).map(|heir| Rescued::Job(job.id, heir))
        });
        let carriers =
            jobs().filter(|job| job.must_carry_its_rhs(&catalog.models[&job.model]) || job.must_carry_its_guess());
        let carriers = carriers.filter_map(|job| Some(Rescued::Job(job.id, self.refuge(job.model, sites)?)));
        models.map(Rescued::Model).chain(repeats).chain(carriers).collect()
    }

    fn is_due_for_rescue(&self, now: Time, rescued: Rescued, sites: &Sites) -> bool {
        let catalog = &self.ledger.wanted;
        match rescued {
            Rescued::Model(model) => {
                // Two loads of one name would each take the other's place.
                let mut by_hand = self.drafts.loads.values().filter(|load| load.twin_of.is_none());
                let name = &catalog.models[&model].name;
                let is_in_hand = by_hand.any(|load| {
                    load.name == *name && sites.away(&load.layout).is_none() && now < load.wait.asked_at + LOAD_SILENCE
                });
                sites.time_away(&catalog.layouts[&model]) >= self.wait_before_moving(model, sites) && !is_in_hand
            }
            // Its own jobs come first.
            Rescued::Return(model) => catalog.jobs.values().all(|job| job.state.has_ended() || job.model != model),
            Rescued::Job(_, twin) => self.ledger.agreed.models.contains_key(&twin),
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
