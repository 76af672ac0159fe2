//! Having the leads carry out [makings](crate::making), and running a job while its right-hand side is being made.
//!
//! Such a job is drafted at once, and each of its blocks begins with what has been made for it. It is not admitted until its
//! submission has pinned the hashes. The run begins again if some block is then pinned otherwise, and every tally is
//! held against the pinned hashes, so a making that fails its review costs only time.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use freewheel_model::Hash;

use super::{
    Coordinator,
    drafts::{Drafts, JobDraft, Load, OBSTACLE_PATIENCE},
    requests::Answer,
    sites::Sites,
};
use crate::{
    AwaitingJob, Culprit, Dataset, DatasetId, Guess, JobRecord, MakingId, MakingOutcome, MakingRequest, Product,
    Refusal, Reply, Rhs, Time,
    notice::{DatasetOrder, MakingOrder},
};

/// A watcher is told this often that the work goes on.
const REPORT_EVERY: Duration = Duration::from_secs(2);
/// A making whose asker falls silent is kept this long, and so is a job that it has begun.
const LIFETIME: Duration = Duration::from_secs(20);

pub(super) struct MakingDraft {
    id: MakingId,
    order: Arc<MakingOrder>,
    recipe: Bytes,
    outcome: Option<MakingOutcome>,
    asked_at: Time,
    answered_at: Time,
    /// When all of its sites were last in reach.
    reached_at: Time,
}

/// Marks a job that has yet to be submitted.
pub(super) struct Unsubmitted {
    making: Hash,
}

impl Coordinator {
    pub(super) fn begin_making(&mut self, now: Time, making: &MakingRequest, sites: &Sites) -> Answer {
        let MakingRequest { nonce, product, recipe, blocks, job } = making;
        if let Some(begun) = self.drafts.makings.get(nonce) {
            return Ok(Some(Reply::Making(begun.order.datasets.clone())));
        }
        let datasets = match product {
            Product::Model(model) => {
                if let Some(Load { layout, derivation, rows, rhs, .. }) = self.drafts.loads.get(model) {
                    let (layout, parent, datasets) =
                        (layout.clone(), derivation.as_ref().map(|it| it.parent), [*rows, *rhs]);
                    parent.into_iter().try_for_each(|parent| self.check_reach(now, parent, sites))?;
                    sites.check_presence(&layout).map(|()| datasets.into())?
                } else {
                    // Another client has just finished the same load.
                    let stored = self.ledger.wanted.models.get(model).ok_or(Refusal::UploadExpired)?;
                    vec![stored.rows.id, stored.rhs.id]
                }
            }
            Product::Rhs { key, model } | Product::Guess { key, model } => {
                let Some(Reply::Uploads { rhs, guess }) = self.begin_upload(now, key, *model, sites)? else {
                    return Ok(None);
                };
                vec![if matches!(product, Product::Rhs { .. }) { rhs } else { guess }]
            }
        };
        let order = MakingOrder { model: product.model(), datasets: datasets.clone(), blocks: blocks.clone() };
        let draft = MakingDraft {
            id: MakingId(self.ledger.take_number()),
            order: order.into(),
            recipe: recipe.clone(),
            outcome: None,
            asked_at: now,
            answered_at: now,
            reached_at: now,
        };
        self.drafts.makings.insert(*nonce, draft);
        let is_its_job =
            |it: &&AwaitingJob| *product == Product::Rhs { key: it.spec.key.clone(), model: it.spec.model };
        if let Some(job) = job.as_ref().filter(is_its_job) {
            self.draft_unsubmitted(now, *nonce, job, datasets[0], sites);
        }
        Ok(Some(Reply::Making(datasets)))
    }

    /// Other jobs would fill the wait anyway, and must not give way to one that may never be submitted. One that cannot be
    /// drafted is told why when it is submitted.
    fn draft_unsubmitted(
        &mut self,
        now: Time,
        making: Hash,
        AwaitingJob { spec, work }: &AwaitingJob,
        rhs: DatasetId,
        sites: &Sites,
    ) -> Option<()> {
        let is_plain = spec.rhs == Rhs::Model && matches!(spec.guess, Guess::Zero | Guess::Result { .. });
        let is_idle = self.jobs().all(|job| job.state.has_ended());
        if !(is_plain && is_idle && spec.member.is_none() && self.job_with_key(&spec.key).is_none()) {
            return None;
        }
        let id = self.draft_job(now, spec, sites).ok()?;
        let draft = self.drafts.jobs.get_mut(&id)?;
        draft.needs.retain(|&dataset| dataset != draft.record.rhs.id);
        draft.needs.push(rhs);
        draft.record.rhs = Dataset { id: rhs, hash: Hash::default() };
        draft.record.submission = Culprit::of_submission(spec, *work);
        draft.unsubmitted = Some(Unsubmitted { making });
        Some(())
    }

    pub(super) fn watch_making(&mut self, now: Time, nonce: Hash) -> Answer {
        let making = self.drafts.makings.get_mut(&nonce).ok_or(Refusal::UploadExpired)?;
        making.asked_at = now;
        if making.outcome.is_none() && now < making.answered_at + REPORT_EVERY {
            return Ok(None);
        }
        making.answered_at = now;
        Ok(Some(Reply::Made(making.outcome.clone())))
    }

    pub(super) fn keep_making(&mut self, now: Time, nonce: Hash) -> Answer {
        self.drafts.makings.entry(nonce).and_modify(|making| making.asked_at = now);
        Ok(Some(Reply::Done))
    }

    /// Ends the makings that every site has finished, or that one cannot.
    pub(super) fn tend_makings(&mut self, now: Time, sites: &Sites) {
        let Drafts { makings, loads, .. } = &mut self.drafts;
        makings.retain(|_, it| now < it.asked_at + LIFETIME);
        for making in makings.values_mut().filter(|making| making.outcome.is_none()) {
            let model = making.order.model;
            let layout = self.ledger.wanted.layouts.get(&model).or(loads.get(&model).map(|load| &load.layout));
            let Some(layout) = layout else { continue };
            making.outcome = sites.made(layout, making.id);
            match sites.unreachable(layout) {
                None => making.reached_at = now,
                Some(site) if now >= making.reached_at + OBSTACLE_PATIENCE => {
                    making.outcome.get_or_insert(Err(Refusal::OutOfReach(format!("site {site} does not answer"))));
                }
                Some(_) => {}
            }
        }
    }
}

impl Drafts {
    /// Fails the makings whose datasets are not among those that are still `needed`.
    pub fn expire_makings(&mut self, needed: &BTreeMap<DatasetId, DatasetOrder>) {
        for making in self.makings.values_mut() {
            if !making.order.datasets.iter().all(|dataset| needed.contains_key(dataset)) {
                making.outcome.get_or_insert(Err(Refusal::UploadExpired));
            }
        }
    }

    /// Each with its recipe.
    pub fn makings_under_way(&self) -> impl Iterator<Item = (MakingId, &Arc<MakingOrder>, &Bytes)> {
        self.makings.values().filter(|it| it.outcome.is_none()).map(|it| (it.id, &it.order, &it.recipe))
    }

    pub fn take_unsubmitted(&mut self, key: &str) -> Option<JobDraft> {
        let is_it = |draft: &JobDraft| draft.unsubmitted.is_some() && draft.record.key == key;
        self.jobs.extract_if(.., |_, draft| is_it(draft)).next().map(|(_, draft)| draft)
    }

    /// The key's datasets stay reserved, since its review may only be slow.
    pub fn give_up_unsubmitted(&mut self, now: Time) {
        self.jobs.retain(|_, JobDraft { record, unsubmitted, wait, .. }| {
            let Some(Unsubmitted { making }) = unsubmitted else { return true };
            let is_reserved = self.uploads.get(&record.key).is_some_and(|uploads| uploads.rhs == record.rhs.id);
            let may_come = self.makings.get(making).is_some_and(|it| !matches!(it.outcome, Some(Err(_))));
            if !(is_reserved && may_come) {
                tracing::debug!(target: "timeline", is_reserved, "gave up a run whose job was not submitted");
            }
            wait.asked_at = now;
            is_reserved && may_come
        });
    }
}

impl JobRecord {
    /// Takes the number of the job that was drafted for it, and so its run, if that is just the run that it would be given.
    pub(super) fn succeed(&mut self, unsubmitted: &Self) {
        let inputs = |job: &Self| (job.model, job.rhs.id, job.guess, job.options, job.member, job.is_time_step());
        if inputs(self) == inputs(unsubmitted) && self.own_matrix.is_none() {
            tracing::debug!(target: "timeline", "submitted, and kept the run that it had begun");
            (self.id, self.submission) = (unsubmitted.id, unsubmitted.submission);
            self.owner.clone_from(&unsubmitted.owner);
        } else {
            tracing::debug!(target: "timeline", "submitted otherwise than it had begun");
        }
    }
}
