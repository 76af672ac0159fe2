//! The jobs of a series that the client runs, and that deletes them as it goes or must find its start again.
//!
//! Their keys are of the whole series and their places in it. So no other series is ever given one of these jobs, and
//! when the series is run again the latest is found although those before it are gone.

use std::collections::BTreeMap;

use freewheel_model::Hash;
use serde_json::Value;

use super::{Client, Vectors};
use crate::{
    Error, Result,
    json::{EDITION, Job, JobState, Submission},
};

pub(super) struct Trail {
    /// The series, as the models that are made for it call it.
    pub owner: String,
    /// Rises whenever the series must begin again, because what it had deleted is wanted.
    attempt: u32,
    /// The certified jobs that an earlier run has left, by their places.
    pub left: BTreeMap<usize, Job>,
}

/// What the cluster's jobs say of the latest run of a series.
pub(super) struct EarlierRun {
    pub trail: Trail,
    pub origin: u64,
    /// Whether it got to its last member, or to one that could not be certified.
    pub has_ended: bool,
}

impl Trail {
    /// `identity` is all that the series' answers depend on, and which of them it keeps.
    pub fn new(identity: &Value) -> Self {
        Self::named(format!("series-{:.32}", Hash::of(identity.to_string().as_bytes())))
    }

    /// That of one run of this series, whose keys record the job that it starts from. Its heads tell it from another cluster's.
    pub fn starting_at(&self, origin: &Job) -> Self {
        let heads = origin.report.map(|report| report.residual.vector_hash).unwrap_or_default();
        Self::named(format!("{}.{}.{heads:.16}", self.owner, origin.id))
    }

    /// The run of this series that a job belongs to, and the job from which that started.
    fn run_of(&self, job: &Job) -> Option<(Self, u64)> {
        let (run, _) = job.key.strip_prefix(&self.owner)?.strip_prefix('.')?.split_once('-')?;
        Some((Self::named(format!("{}.{run}", self.owner)), run.split_once('.')?.0.parse().ok()?))
    }

    fn named(owner: String) -> Self {
        Self { owner, attempt: 0, left: BTreeMap::new() }
    }

    pub fn key(&self, index: usize) -> String {
        format!("{}-{}-{index}", self.owner, self.attempt)
    }

    /// The attempt and the index of one of its keys.
    fn place_of(&self, key: &str) -> Option<(u32, usize)> {
        let (attempt, index) = key.strip_prefix(&self.owner)?.strip_prefix('-')?.split_once('-')?;
        attempt.parse().ok().zip(index.parse().ok())
    }

    /// Has a submission be the series' own, in this place.
    pub fn claim(&self, index: usize, submission: Submission) -> Submission {
        Submission { key: Some(self.key(index)), owner: Some(self.owner.clone()), ..submission }
    }
}

/// Whether [`Client::run_once`] gave this key to a job that is no time step, as the start of a series is.
pub(super) fn is_key_of_a_start(key: &str) -> bool {
    let hash = key.strip_prefix("series-").and_then(|rest| rest.split('.').next());
    hash.is_some_and(|hash| hash.len() == 32 && hash.bytes().all(|digit| digit.is_ascii_hexdigit()))
}

impl Client {
    /// `series` has so many members, and its jobs are newer than the job or model `after`.
    pub(super) async fn earlier_run(&self, series: &Trail, members: usize, after: u64) -> Result<Option<EarlierRun>> {
        let run_of = |job: Job| {
            let (trail, origin) = series.run_of(&job)?;
            let is_last = trail.place_of(&job.key)?.1 + 1 == members;
            let has_ended = job.certified && is_last || job.state == JobState::NotCertified;
            Some((job.id, EarlierRun { trail, origin, has_ended }))
        };
        Ok(self.pick_jobs_after(after, run_of).await?.into_iter().max_by_key(|&(job, _)| job).map(|(_, run)| run))
    }

    /// Finds what the latest attempt has left, all of which is newer than the job or model `after`. A job of it that
    /// failed is deleted, to be tried again.
    pub(super) async fn take_up(&self, trail: &mut Trail, after: u64) -> Result<()> {
        let found = self.pick_jobs_after(after, |job| Some((trail.place_of(&job.key)?, job))).await?;
        let mut found = BTreeMap::from_iter(found);
        trail.attempt = found.keys().last().map_or(0, |&(attempt, _)| attempt);
        for ((_, index), job) in found.split_off(&(trail.attempt, 0)) {
            if job.certified {
                trail.left.insert(index, job);
            } else if job.state.has_ended() {
                self.discard_job(job.id).await?;
            }
        }
        Ok(())
    }

    /// Gives up the latest attempt. Its jobs are deleted, but for those that it would have kept.
    pub(super) async fn begin_anew(&self, trail: &mut Trail, is_kept: impl Fn(usize) -> bool) -> Result<()> {
        let next = trail.left.keys().last().map_or(0, |index| index + 1);
        if let Some(job) = self.job_with_key(&trail.key(next)).await? {
            self.cancel(job.id).await?;
            self.discard_job(job.id).await?;
        }
        for (_, job) in std::mem::take(&mut trail.left).into_iter().filter(|&(index, _)| !is_kept(index)) {
            self.discard_job(job.id).await?;
        }
        trail.attempt += 1;
        Ok(())
    }

    /// Runs a submission that a trail has claimed. Any other gets a key that follows from its name and itself, and so
    /// shares its job with every series that asks the same, none of which deletes it.
    pub(super) async fn run_once(&self, name: &str, submission: Submission) -> Result<Job> {
        let key = Some(self.key_for(name, &submission).await?);
        self.run(Submission { key, ..submission }, &Vectors::default(), false, |_| {}).await
    }

    /// The same for one whose start has been deleted, so that only an earlier run can have submitted it.
    pub(super) async fn await_earlier(&self, name: &str, submission: Submission) -> Result<Job> {
        match self.job_with_key(&self.key_for(name, &submission).await?).await? {
            Some(job) => self.watch(job.id, false, |_| {}).await,
            None => Err(Error::not_found(format!("there is no job {}", submission.from_job.unwrap_or_default()))),
        }
    }

    async fn key_for(&self, name: &str, submission: &Submission) -> Result<String> {
        if let Some(key) = &submission.key {
            return Ok(key.clone());
        }
        let hash = Hash::of(serde_json::json!([name, submission]).to_string().as_bytes());
        // A user cannot choose another key, so none must be taken by a step whose edits meant something else.
        let edition = if submission.step.is_some() { format!("{EDITION}-") } else { String::new() };
        self.unspoilt_key(format!("series-{edition}{hash:.32}")).await
    }

    /// A shared job that was cancelled or has failed is nobody's to delete, so the next try has the next key. If a user
    /// has tidied it away, that next key still holds.
    async fn unspoilt_key(&self, first: String) -> Result<String> {
        let (mut key, mut tries) = (first.clone(), 0);
        loop {
            tries += 1;
            let next = format!("{first}.{tries}");
            let (job, later) = tokio::try_join!(self.job_with_key(&key), self.job_with_key(&next))?;
            if !job.map_or(later.is_some(), |job| job.state.has_ended() && !job.certified) {
                return Ok(key);
            }
            key = next;
        }
    }
}
