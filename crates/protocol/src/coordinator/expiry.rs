//! Deleting the results that later ones have replaced. Only jobs that were submitted with `keep_last` are ever deleted unasked.
//!
//! The rule counts results and not days, so a model whose jobs have stopped coming keeps its last heads for good. It
//! counts like with like: the jobs of one owner and one kind, on a model and all its twins. A result that it has replaced stays
//! until as many newer ones as it keeps are [as safe](super::replacement). Where disks are short they never will be, so
//! one is enough then.
//!
//! A job that is *overtaken* ends after a later one whose rule would have replaced it, or an older result because of it.
//! That rule is applied again once its user has had time to fetch it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use super::{Coordinator, sites::Sites, survival::Reckoning};
use crate::{JobId, JobKind, JobLine, JobState, ModelId, Owner, Time};

const TIME_TO_FETCH: Duration = Duration::from_secs(600);
/// The columns of one command replace each other, and it must first hear how each has ended.
const TIME_TO_HEAR: Duration = Duration::from_secs(5);
/// Between two looks at what could not be deleted yet.
pub(super) const PAUSE: Duration = Duration::from_millis(100);

/// What the jobs have in common that are counted together.
type Likeness<'a> = (Option<&'a str>, &'a Owner, JobKind);

#[derive(Default)]
pub(super) struct Expiry {
    /// Jobs that have been certified, and whose rule is yet to be applied.
    pub certified: BTreeSet<JobId>,
    /// Each with the job whose rule is to be applied again, and when.
    overtaken: BTreeMap<JobId, (JobId, Time)>,
    has_taken_over: bool,
    /// The jobs that are to go, each with how many newer results must be there, and the earliest time.
    replaced: BTreeMap<JobId, (usize, Time)>,
    next_look: Time,
    /// Those of them that are safer than the newer results.
    pub outstaying: BTreeSet<JobId>,
}

/// One of unknown kind may be a what-if among the nights.
fn can_replace(job: &JobLine) -> bool {
    job.state == JobState::Converged && job.kind.is_some()
}

impl Coordinator {
    pub(super) fn expire_results(&mut self, now: Time, sites: &Sites) {
        if !std::mem::replace(&mut self.expiry.has_taken_over, true) {
            self.take_over_rules(now);
        }
        for id in self.expiry.certified.clone() {
            if self.end_is_committed(id) && self.apply_rule(now, id, &BTreeSet::new()) {
                self.expiry.certified.remove(&id);
                self.note_overtaken(now, id);
            }
        }
        for id in Vec::from_iter(self.expiry.overtaken.keys().copied().filter(|&id| !self.end_is_committed(id))) {
            self.expiry.overtaken.entry(id).and_modify(|(_, due)| *due = now + TIME_TO_FETCH);
        }
        // One at a time, since each goes through the whole archive.
        if let Some((&id, &(newer, _))) = self.expiry.overtaken.iter().find(|(_, (_, due))| now >= *due) {
            let spared = self.expiry.overtaken.iter().filter(|(_, (_, due))| now < *due).map(|(&id, _)| id).collect();
            if self.apply_rule(now, newer, &spared) {
                self.expiry.overtaken.remove(&id);
            }
        }
        if !self.expiry.replaced.is_empty() && now >= self.expiry.next_look {
            self.expiry.next_look = now + PAUSE;
            self.delete_replaced(now, sites);
        }
    }

    /// A short job may end before even its first record is committed.
    fn end_is_committed(&self, id: JobId) -> bool {
        self.ledger.agreed.jobs.get(&id).map_or(!self.ledger.wanted.jobs.contains_key(&id), |job| job.state.has_ended())
    }

    /// The coordinator before it may have been waiting to apply the latest rule of any model.
    fn take_over_rules(&mut self, now: Time) {
        let mut overtaken = BTreeMap::new();
        for jobs in self.expendable_jobs().into_values() {
            let mut jobs = jobs.into_iter().skip_while(|job| job.state != JobState::Converged);
            let Some(JobLine { id: newer, .. }) = jobs.next() else { continue };
            let awaited = jobs.map(|job| if job.state.has_ended() { newer } else { job.id });
            overtaken.extend(awaited.map(|job| (job, (newer, now + TIME_TO_FETCH))));
        }
        self.expiry.overtaken = overtaken;
    }

    fn note_overtaken(&mut self, now: Time, newer: JobId) {
        let unended = self.like_jobs_up_to(newer).into_iter().filter(|job| !job.state.has_ended());
        for job in Vec::from_iter(unended.map(|job| job.id)) {
            let (latest, _) = self.expiry.overtaken.entry(job).or_insert((newer, now + TIME_TO_FETCH));
            *latest = newer.max(*latest);
        }
    }

    /// Notes which jobs have ended, and are older than the results that this one wants kept. Returns whether that is done.
    fn apply_rule(&mut self, now: Time, id: JobId, spared: &BTreeSet<JobId>) -> bool {
        // A record that cannot be read has no rule to apply.
        if !self.ledger.has_at_hand(id).unwrap_or(true) {
            return false;
        }
        let Some((job, kept)) = self.job(id).and_then(|job| Some((job, job.options.keep_last?.get() as usize))) else {
            return true;
        };
        // The other columns of its command may have yet to start from the same job.
        let (start, due) = match self.ledger.agreed.kind_of(job) {
            JobKind::Member => (job.from_job, now + TIME_TO_HEAR),
            _ => (None, now),
        };
        let mut jobs = self.like_jobs_up_to(id).into_iter();
        jobs.by_ref().filter(can_replace).nth(kept - 1);
        let replaced = jobs.filter(|job| job.state.has_ended() && !spared.contains(&job.id) && Some(job.id) != start);
        for job in Vec::from_iter(replaced.map(|job| job.id)) {
            self.expiry.replaced.entry(job).or_insert((kept, due)).0 = kept;
        }
        true
    }

    fn delete_replaced(&mut self, now: Time, sites: &Sites) {
        let (groups, replaced) = (self.expendable_jobs(), &self.expiry.replaced);
        let groups =
            Vec::from_iter(groups.into_values().filter(|jobs| jobs.iter().any(|it| replaced.contains_key(&it.id))));
        let standings = self.standings(sites, &groups.iter().flatten().map(|job| job.id).collect());
        let (mut left, mut outstaying, mut due) = (BTreeMap::new(), BTreeSet::new(), Vec::new());
        // A newer result that is being deleted by hand replaces nothing.
        let staying = BTreeSet::from_iter(self.ledger.wanted.job_lines().map(|job| job.id));
        let is_short = sites.are_short_of_disk();
        for jobs in groups {
            let mut newer = Vec::new();
            for job in jobs.into_iter().filter(|job| staying.contains(&job.id)) {
                let has_result = job.state == JobState::Converged;
                if let Some(&(kept, when)) = replaced.get(&job.id).filter(|(kept, _)| *kept <= newer.len()) {
                    left.insert(job.id, (kept, when));
                    let mut as_safe = newer.iter().filter(|&&newer| standings.is_as_safe(newer, job.id));
                    if has_result && as_safe.nth(if is_short { 0 } else { kept - 1 }).is_none() {
                        outstaying.insert(job.id);
                    } else if now >= when {
                        due.push((job.id, job.model));
                        continue;
                    }
                }
                newer.extend(can_replace(&job).then_some(job.id));
            }
        }
        (self.expiry.replaced, self.expiry.outstaying) = (left, outstaying);
        let mut families = BTreeSet::new();
        for (job, model) in due {
            if self.ledger.has_room() && self.delete_job(job).is_ok() {
                families.extend(self.ledger.wanted.family(model).map(String::from));
                if self.was_made_for_a_night(model) {
                    // It stays while it has other jobs.
                    _ = self.delete_model(model);
                }
            }
        }
        for model in Vec::from_iter(families.iter().flat_map(|name| self.superseded_twins(name, sites))) {
            if self.ledger.has_room() {
                _ = self.delete_model(model);
            }
        }
    }

    /// The earlier twins of this name that are of no use but to their own jobs, if they still have any.
    ///
    /// One that has blocks at a site where the newest has none stays, as the record of where the model is to return.
    fn superseded_twins(&self, name: &str, sites: &Sites) -> Vec<ModelId> {
        let catalog = &self.ledger.wanted;
        let Some(newest) = self.newest_model_called(name) else { return Vec::new() };
        let is_superseded = |&former: &ModelId| {
            let mut parents = catalog.models.values().filter_map(|it| Some(it.derivation.as_ref()?.parent));
            let mut series = catalog.series.values().flat_map(|it| it.moved_to.into_iter().chain([it.spec.model]));
            self.sites_left(former, newest.id, sites).next().is_none()
                && !parents.any(|it| it == former)
                && !series.any(|it| it == former)
                && Reckoning::new(self, sites).are_whole(newest.id, &[newest.rows.id, newest.rhs.id]) == Some(true)
        };
        self.former_twins(newest).filter(is_superseded).collect()
    }

    fn was_made_for_a_night(&self, model: ModelId) -> bool {
        self.model(model).is_ok_and(|it| it.derivation.as_ref().is_some_and(|it| it.stands_in_for().is_some()))
    }

    /// The newest first.
    fn expendable_jobs(&self) -> BTreeMap<Likeness<'_>, Vec<JobLine<'_>>> {
        let (catalog, mut groups) = (&self.ledger.agreed, BTreeMap::<_, Vec<_>>::new());
        for job in catalog.job_lines().filter(|job| job.is_expendable) {
            let kind = job.kind.unwrap_or_else(|| catalog.kind_on(job.model));
            groups.entry((catalog.family(job.model), job.owner, kind)).or_default().push(job);
        }
        groups.values_mut().for_each(|jobs| jobs.sort_by_key(|job| Reverse(job.id)));
        groups
    }

    /// This job, and then the older ones that are counted with it.
    fn like_jobs_up_to(&self, id: JobId) -> Vec<JobLine<'_>> {
        let from_it = |jobs: Vec<_>| jobs.into_iter().skip_while(move |job: &JobLine| job.id != id);
        self.expendable_jobs().into_values().flat_map(from_it).collect()
    }
}
