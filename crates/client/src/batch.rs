//! Starting a batch, and hearing how each of its members has ended.

use std::collections::BTreeMap;

use axum::http::Method;
use futures::{StreamExt, TryStreamExt, stream};

use super::{Call, Client, collecting::Bookmark, following::Follower, gaps::Gaps};
use crate::{
    Error, ErrorKind, Result,
    json::{Batch, BatchMember, BatchPlan, Extract, Job, JobState, Observation, SimulationState},
};

const MOST_READ_AT_ONCE: usize = 8;

/// A member that has ended, or is known never to.
pub struct Heard<'a> {
    pub name: String,
    /// If it is one step of a scenario on a model with times: the name of that, and the step.
    pub step: Option<(String, u32)>,
    pub extract: &'a Extract,
    /// Whether its job is still there.
    pub is_stored: bool,
    /// Whatever more is read of its result is read through this.
    pub gaps: &'a Gaps,
}

impl Client {
    /// Returns once the cluster has undertaken to solve it.
    pub async fn start_batch(&self, plan: &BatchPlan) -> Result<Batch> {
        // The worker would do it too, but many stores may take longer than one request is given.
        let mut plan = plan.clone();
        self.pin_stores(&plan.each.model, &plan.members, &mut plan.stores).await?;
        plan.make_room();
        self.ask(Call::post("/v1/batches", &plan).query(self.follows().await?)).await
    }

    pub async fn batches(&self) -> Result<Vec<Batch>> {
        self.ask(Call::get("/v1/batches")).await
    }

    pub async fn batch(&self, id: u64) -> Result<Batch> {
        self.ask(Call::get(format!("/v1/batches/{id}"))).await
    }

    pub async fn batch_plan(&self, id: u64) -> Result<BatchPlan> {
        self.ask(Call::get(format!("/v1/batches/{id}/plan"))).await
    }

    pub async fn cancel_batch(&self, id: u64) -> Result<Batch> {
        self.ask(Call::new(Method::POST, format!("/v1/batches/{id}/cancel")).query(self.follows().await?)).await
    }

    pub async fn delete_batch(&self, id: u64) -> Result<Batch> {
        let batch = self.batch(id).await?;
        self.delete(format!("/v1/batches/{id}")).await.map(|()| batch)
    }

    /// Follows a batch that has just been started. A member that an earlier run has discarded is told from its extract, if the
    /// caller `has_saved` all else that it wants of it. Returns the last member's job, if that is certified.
    pub(super) async fn collect_batch<E: From<Error>>(
        &self,
        (id, bookmark): (u64, Bookmark),
        plan: &BatchPlan,
        observe: &[Observation],
        has_saved: impl Fn(&str, &Job) -> bool,
        kept: impl Fn(u64) -> Option<Extract>,
        hear: impl AsyncFnMut(Heard<'_>) -> Result<(), E>,
    ) -> Result<Option<u64>, E> {
        // What has not been deleted by now stays.
        let mut batch = self.batch(id).await?;
        let is_discarded =
            |it: &BatchMember| it.is_deleted && it.outcome == Some(JobState::Converged) && plan.keep_only.is_empty();
        let discarded = (0..).zip(&batch.members).filter_map(|(index, it)| Some((index, it.filter(is_discarded)?)));
        let recall = async |(index, member): (u32, BatchMember)| {
            let extract = if member.has_extract && plan.discards { self.extract(batch.id, index).await? } else { None };
            // Another cluster's job may have the same number.
            let key = format!("series-{}-", batch.id);
            let is_its = |it: &Extract| it.job.as_ref().is_some_and(|job| job.key.starts_with(&key));
            let extract = extract.or_else(|| kept(member.job?).filter(is_its));
            let is_whole = |it: &Extract| it.job.as_ref().is_some_and(|job| has_saved(&plan.name_of(index), job));
            Ok::<_, Error>((member.job, extract.filter(is_whole)))
        };
        let recalled: BTreeMap<_, _> =
            stream::iter(discarded).map(recall).buffered(4 * MOST_READ_AT_ONCE).try_collect().await?;
        let again = Vec::from_iter(recalled.iter().filter_map(|(job, extract)| job.filter(|_| extract.is_none())));
        if !again.is_empty() {
            batch = self.start_batch(&BatchPlan { again, ..plan.clone() }).await?;
        }
        let (mut follower, gaps) = (self.follower(batch.id, batch.attempt, bookmark), &Gaps::new(self, plan));
        let read = async |index, member: Option<BatchMember>| match member.and_then(|it| recalled.get(&it.job)?.clone())
        {
            Some(extract) => Ok((extract, false)),
            None => self.read_member(batch.id, index, member, observe, gaps).await,
        };
        let last = self.hear_members(&mut follower, plan, gaps, read, hear).await?;
        if (plan.discards || plan.is_awaited) && !gaps.has_any() {
            follower.say_collected(plan.discards).await?;
        }
        Ok(last)
    }

    /// Tells `hear` of every member, in order. Time steps that are to be discarded wait for the command that does that.
    pub async fn follow_batch<E: From<Error>>(
        &self,
        batch: Batch,
        plan: &BatchPlan,
        hear: impl AsyncFnMut(Heard<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let keeping = BatchPlan { discards: false, ..plan.clone() };
        let gaps = &Gaps::new(self, &keeping);
        let observe = plan.observed().unwrap_or_default();
        let read = async |index, member| self.read_member(batch.id, index, member, observe, gaps).await;
        let collect = async |bookmark| {
            self.hear_members(&mut self.follower(batch.id, batch.attempt, bookmark), &keeping, gaps, read, hear).await
        };
        self.collecting(batch.id, false, collect).await.map(drop)
    }

    /// Time steps stop at one that is not certified.
    async fn hear_members<E: From<Error>>(
        &self,
        follower: &mut Follower<'_>,
        plan: &BatchPlan,
        gaps: &Gaps,
        read: impl AsyncFn(u32, Option<BatchMember>) -> Result<(Extract, bool)>,
        mut hear: impl AsyncFnMut(Heard<'_>) -> Result<(), E>,
    ) -> Result<Option<u64>, E> {
        let stops_at_bad_input = plan.has_steps() || self.is_embedded() && plan.keep_only.is_empty();
        let (mut last, mut read_steps) = (None, Vec::new());
        'members: while follower.index < plan.length() {
            let mut members = vec![(follower.index, follower.next().await?)];
            while !follower.ready.is_empty() && follower.index < plan.length() {
                members.push((follower.index, follower.next().await?));
            }
            let mut extracts = stream::iter(&members).map(|&(index, it)| read(index, it)).buffered(MOST_READ_AT_ONCE);
            for &(index, member) in &members {
                let (extract, is_stored) = extracts.next().await.expect("each member has one")?;
                let failure = follower.obstacle.clone().filter(|_| follower.state == SimulationState::Failed);
                match (member, &extract.refusal) {
                    (None, _) if let Some(failure) = failure.filter(|_| stops_at_bad_input) => {
                        return Err(failure.into());
                    }
                    (Some(BatchMember { job: None, .. }), Some(why)) if stops_at_bad_input => {
                        return Err(why.clone().into());
                    }
                    _ => {
                        hear(Heard {
                            name: plan.name_of(index),
                            step: plan.step_of(index),
                            extract: &extract,
                            is_stored,
                            gaps,
                        })
                        .await?
                    }
                }
                follower.bookmark.move_to(index + 1);
                last = extract.job.as_ref().filter(|job| job.certified).map(|job| job.id);
                // One that is certified and stored, but cannot be read, is the past of the next all the same.
                last = last.or(member.and_then(|it| it.job).filter(|_| is_stored && extract.job.is_none()));
                if last.is_none() && plan.has_steps() {
                    break 'members;
                }
                // A step is needed until the next has been solved.
                let is_needed = plan.has_steps() || !(index + 1).is_multiple_of(plan.steps_per_member());
                let is_read = !gaps.take_new();
                // The cluster passes over a member whose site is away, and does not come back to it.
                let is_left_over = !plan.keep_only.is_empty()
                    && member.is_some_and(|it| !it.has_extract)
                    && follower.bookmark.reader_past(index).is_some();
                let is_to_go = (plan.discards || is_left_over) && is_stored && is_read;
                let job = extract.job.as_ref().map(|job| job.id).filter(|_| is_to_go);
                let own = job.map(|job| (index, job, extract));
                let mut done = std::mem::take(&mut read_steps);
                if is_needed { &mut read_steps } else { &mut done }.extend(own);
                for (index, job, extract) in done {
                    follower.discard(index, job, Some(extract)).await?;
                }
            }
        }
        follower.await_end().await?;
        Ok(last)
    }

    /// Also returns whether its job is stored.
    async fn read_member(
        &self,
        batch: u64,
        index: u32,
        member: Option<BatchMember>,
        observe: &[Observation],
        gaps: &Gaps,
    ) -> Result<(Extract, bool)> {
        let lacking = |why: &str| Extract { refusal: Some(Error::not_found(why)), ..Extract::default() };
        let extract = match member {
            None => Some(lacking("the batch was ended before its turn")),
            Some(BatchMember { has_extract: true, is_deleted, .. }) => match self.extract(batch, index).await? {
                Some(extract) => return Ok((extract, !is_deleted)),
                None => None,
            },
            Some(BatchMember { job: Some(job), is_deleted: false, .. }) => {
                let read = async |client: &Self| client.observe(self.status(job).await?, observe).await;
                let gap = |why| Extract { refusal: Some(why), ..Extract::default() };
                match gaps.read_ahead(job, read).await {
                    // Another reader has just discarded it.
                    Err(Error { kind: ErrorKind::NotFound, .. }) => self.extract(batch, index).await?,
                    extract => return Ok((extract?.unwrap_or_else(gap), true)),
                }
            }
            Some(BatchMember { job: None, outcome: Some(JobState::NotCertified), .. }) => {
                Some(lacking("the step before it has failed"))
            }
            Some(_) => None,
        };
        Ok((
            extract.unwrap_or_else(|| lacking("its job has been deleted; run the batch again once it has ended")),
            false,
        ))
    }

    /// What is told of a member's job that has ended.
    pub async fn observe(&self, job: Job, observations: &[Observation]) -> Result<Extract> {
        let values =
            async { if job.certified { self.observed(job.id, observations).await.map(Some) } else { Ok(None) } };
        let (values, shortfall) = tokio::try_join!(values, self.shortfall_of(&job))?;
        Ok(Extract { job: Some(job), values, shortfall, refusal: None })
    }

    async fn extract(&self, batch: u64, index: u32) -> Result<Option<Extract>> {
        match self.ask(Call::get(format!("/v1/batches/{batch}/extracts/{index}"))).await {
            Err(Error { kind: ErrorKind::NotFound, .. }) => Ok(None),
            extract => extract.map(Some),
        }
    }
}
