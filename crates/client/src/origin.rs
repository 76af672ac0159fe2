//! Solving a model as it is, once for all who ask: as the origin of a series, or as the steady state of a simulation.

use freewheel_model::Hash;
use freewheel_protocol::Start;

use super::{Client, Vectors};
use crate::{
    Result,
    json::{Job, JobRequest},
};

impl Client {
    /// Its key follows from the submission, so it shares its job with every series of its user that asks the same. None of them deletes it.
    pub(super) async fn run_once(&self, submission: JobRequest) -> Result<Job> {
        let key = Start::key_of_an_origin(Hash::of(serde_json::json!(["", submission]).to_string().as_bytes()));
        let key = Some(self.unspoilt_key(self.own(key)).await?);
        self.run(JobRequest { key, ..submission }, &Vectors::default(), false, |_| {}).await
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
