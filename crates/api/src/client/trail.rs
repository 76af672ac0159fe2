//! The jobs of a series that the client runs, and that deletes them as it goes.
//!
//! Their keys are of the whole series and their places in it. So no other series is ever given one of these jobs, and
//! when the series is run again the latest is found although those before it are gone.

use std::collections::BTreeMap;

use freewheel_model::Hash;
use serde_json::Value;

use super::{Client, Vectors};
use crate::{
    Result,
    json::{EDITION, Job, Submission},
};

pub(super) struct Trail {
    /// The series, as the models that are made for it call it.
    pub owner: String,
    /// Rises whenever the series must begin again, because what it had deleted is wanted.
    attempt: u32,
    /// The certified jobs that an earlier run has left, by their places.
    pub left: BTreeMap<usize, Job>,
}

impl Trail {
    /// `identity` is all that the series' answers depend on, and which of them it keeps.
    pub fn new(identity: &Value) -> Self {
        let owner = format!("series-{:.32}", Hash::of(identity.to_string().as_bytes()));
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

impl Client {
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
    pub(super) async fn run_once(&self, name: &str, mut submission: Submission) -> Result<Job> {
        let hash = Hash::of(serde_json::json!([name, submission]).to_string().as_bytes());
        // A user cannot choose another key, so none must be taken by a step whose edits meant something else.
        let edition = if submission.step.is_some() { format!("{EDITION}-") } else { String::new() };
        if submission.key.is_none() {
            submission.key = Some(self.unspoilt_key(format!("series-{edition}{hash:.32}")).await?);
        }
        self.run(submission, &Vectors::default(), false, |_| {}).await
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
