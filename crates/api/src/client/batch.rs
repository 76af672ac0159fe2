//! Starting a batch, and hearing how each of its members has ended.

use std::{collections::BTreeMap, time::Duration};

use axum::http::Method;
use freewheel_protocol::SeriesId;
use futures::future::try_join_all;
use tokio::time::sleep;

use super::{Afterwards, Call, Client};
use crate::{
    Error, ErrorKind, Result,
    json::{Batch, BatchMember, BatchPlan, Extract, Job, JobState, MemberKey, SimulationState, owner_named},
};

const POLL_INTERVAL: Duration = Duration::from_millis(30);
const MOST_READ_AT_ONCE: usize = 32;

/// The latest that was noted of each member, by its place.
#[derive(Default)]
struct Notes(BTreeMap<u32, Extract>);

impl Notes {
    fn of(&self, index: usize, member: Option<BatchMember>) -> Option<&Extract> {
        let note = self.0.get(&(index as u32))?;
        match member? {
            BatchMember { job: Some(job), .. } => note.job.as_ref().is_some_and(|noted| noted.id == job),
            // It was spared.
            BatchMember { outcome, .. } => outcome == Some(JobState::Converged),
        }
        .then_some(note)
    }
}

impl Client {
    /// Returns once the cluster has undertaken to solve it.
    pub async fn start_batch(&self, plan: &BatchPlan) -> Result<Batch> {
        // The worker would do it too, but many stores may take longer than one request is given.
        let mut plan = plan.clone();
        self.pin_stores(&plan.each.model, &plan.members, &mut plan.stores).await?;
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

    /// Starts a batch and follows it. `notes` are what earlier runs heard before they deleted it, which is not solved again.
    pub(super) async fn run_batch<E: From<Error>>(
        &self,
        plan: &BatchPlan,
        afterwards: Afterwards,
        notes: Vec<Extract>,
        mut hear: impl AsyncFnMut(&str, &Extract) -> Result<(), E>,
    ) -> Result<(), E> {
        let notes =
            Notes(notes.into_iter().filter_map(|it| Some((MemberKey::of(it.job.as_ref()?)?.index, it))).collect());
        let earlier = if notes.0.is_empty() { None } else { self.batch_with_plan(plan).await? };
        let has_answer = |(index, member): (usize, &Option<BatchMember>)| {
            let is_stored =
                |it: BatchMember| it.outcome == Some(JobState::Converged) && (it.has_extract || !it.is_deleted);
            member.is_some_and(is_stored) || notes.of(index, *member).is_some()
        };
        let batch = match earlier {
            Some(batch) if batch.members.iter().enumerate().all(has_answer) => batch,
            // A batch goes with the last of its jobs.
            None if notes.0.len() == plan.members.len() => {
                for ((index, member), note) in plan.members.iter().enumerate().zip(notes.0.values()) {
                    hear(&member.name(index), note).await?;
                }
                let keys = notes.0.values().filter_map(|note| MemberKey::of(note.job.as_ref()?));
                let (batch, attempt) = keys.map(|key| (key.series, key.attempt)).max().expect("a batch has members");
                return Ok(self.discard_remains(batch, attempt).await?);
            }
            _ => {
                let spared = notes.0.keys().copied().filter(|_| plan.keep_only.is_empty()).collect();
                self.start_batch(&BatchPlan { spared, ..plan.clone() }).await?
            }
        };
        self.follow_with_notes(batch, plan, afterwards, &notes, hear).await
    }

    async fn batch_with_plan(&self, plan: &BatchPlan) -> Result<Option<Batch>> {
        for batch in self.batches().await?.into_iter().rev().filter(|batch| batch.members.len() == plan.members.len()) {
            match self.batch_plan(batch.id).await {
                Ok(its) if its.series_name() == plan.series_name() => return Ok(Some(batch)),
                Ok(_) | Err(Error { kind: ErrorKind::NotFound, .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    /// Tells `hear` of every member, in order, as each has ended or is known never to.
    pub async fn follow_batch<E: From<Error>>(
        &self,
        batch: Batch,
        plan: &BatchPlan,
        hear: impl AsyncFnMut(&str, &Extract) -> Result<(), E>,
    ) -> Result<(), E> {
        self.follow_with_notes(batch, plan, Afterwards::Keep, &Notes::default(), hear).await
    }

    async fn follow_with_notes<E: From<Error>>(
        &self,
        mut batch: Batch,
        plan: &BatchPlan,
        afterwards: Afterwards,
        notes: &Notes,
        mut hear: impl AsyncFnMut(&str, &Extract) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut heard = 0;
        loop {
            let is_settled = |member: &&Option<BatchMember>| {
                let is_final = |it: BatchMember| it.outcome.is_some() && (plan.keep_only.is_empty() || it.has_extract);
                batch.state != SimulationState::Running || member.is_some_and(is_final)
            };
            let settled = batch.members[heard..].iter().take_while(is_settled).take(MOST_READ_AT_ONCE);
            let reads =
                Vec::from_iter((heard..).zip(settled).map(|(index, &it)| self.extract(batch.id, index, it, notes)));
            let is_waiting = reads.is_empty();
            for extract in try_join_all(reads).await? {
                let (member, later) = (&plan.members[heard], &plan.members[heard + 1..]);
                hear(&member.name(heard), &extract).await?;
                // A spared member has no job here. Its note may be from another cluster, whose numbers mean other jobs.
                let has_job = batch.members[heard].is_some_and(|it| it.job.is_some());
                if let Some(job) = extract.job.filter(|_| has_job && afterwards == Afterwards::Discard) {
                    let is_needed = |difference| later.iter().any(|other| member.shares_model_with(other, difference));
                    self.discard(&job, &owner_named(SeriesId(batch.id)), is_needed).await?;
                }
                heard += 1;
            }
            if heard == batch.members.len() {
                self.wait_for_end(&batch).await;
                if afterwards == Afterwards::Discard {
                    self.discard_remains(batch.id, batch.attempt).await?;
                }
                return Ok(());
            } else if is_waiting {
                sleep(POLL_INTERVAL).await;
                batch = self.batch(batch.id).await?;
            }
        }
    }

    /// A batch ends a moment after its last member. Until then it cannot be deleted or run again, nor can its start be deleted.
    ///
    /// Every member has been heard, so nothing is amiss if the batch has gone, or cannot be asked for.
    async fn wait_for_end(&self, batch: &Batch) {
        let is_running = |latest: &Batch| (latest.attempt, latest.state) == (batch.attempt, SimulationState::Running);
        while is_running(batch) && self.batch(batch.id).await.is_ok_and(|latest| is_running(&latest)) {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Deletes what a batch leaves besides its members: the jobs of the attempts before this one, and models that no job uses.
    pub(crate) async fn discard_remains(&self, batch: u64, attempt: u32) -> Result<()> {
        if attempt > 0 {
            // A certified one still has its place, and goes only once it has been read.
            let earlier = |job: Job| {
                let is_earlier = MemberKey::of(&job).is_some_and(|it| it.series == batch && it.attempt < attempt);
                (is_earlier && job.state.has_ended() && !job.certified).then_some(job.id)
            };
            for job in self.pick_jobs_after(batch, earlier).await? {
                self.discard_job(job).await?;
            }
        }
        self.discard_models_of(&owner_named(SeriesId(batch))).await
    }

    async fn extract(&self, batch: u64, index: usize, member: Option<BatchMember>, notes: &Notes) -> Result<Extract> {
        let lacking = |why: &str| Ok(Extract { refusal: Some(Error::not_found(why)), ..Extract::default() });
        match member {
            _ if let Some(note) = notes.of(index, member) => Ok(note.clone()),
            Some(BatchMember { has_extract: true, .. }) => {
                self.ask(Call::get(format!("/v1/batches/{batch}/extracts/{index}"))).await
            }
            Some(BatchMember { job: Some(job), is_deleted: false, .. }) => {
                Ok(Extract { job: Some(self.status(job).await?), ..Extract::default() })
            }
            Some(_) => lacking("its job has been deleted; run the batch again once it has ended"),
            None => lacking("the batch was ended before its turn"),
        }
    }
}
