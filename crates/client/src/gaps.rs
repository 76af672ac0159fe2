//! Going past a member of a batch whose result cannot be read.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use super::Client;
use crate::{Error, ErrorKind, Result, json::BatchPlan};

/// Reads the results of a batch's members, so that one which is lost or out of reach hides no other.
pub struct Gaps {
    client: Client,
    /// Steps that are being discarded cannot go past one that is unread.
    are_allowed: bool,
    has_any: AtomicBool,
    /// Whether the member that is being heard of has left one.
    has_new: AtomicBool,
}

impl Gaps {
    /// A site that is away has been waited for once, and may have thousands of members.
    const PATIENCE_AFTER_ONE: Duration = Duration::from_secs(3);

    pub(super) fn new(client: &Client, plan: &BatchPlan) -> Self {
        let are_allowed = !(plan.discards && (plan.has_steps() || plan.steps_per_member() > 1));
        Self { client: client.clone(), are_allowed, has_any: false.into(), has_new: false.into() }
    }

    /// The inner error is the member's own. Its job is then not discarded.
    pub async fn read<T>(&self, job: u64, read: impl AsyncFnOnce(&Client) -> Result<T>) -> Result<Result<T>> {
        Ok(self.read_ahead(job, read).await?.inspect_err(|_| self.has_new.store(true, Relaxed)))
    }

    /// The same for a member that has yet to be heard of.
    pub(super) async fn read_ahead<T>(
        &self,
        job: u64,
        read: impl AsyncFnOnce(&Client) -> Result<T>,
    ) -> Result<Result<T>> {
        let most = if self.has_any.load(Relaxed) { Self::PATIENCE_AFTER_ONE } else { Duration::MAX };
        let client = self.client.clone().with_patience(self.client.patience.min(most));
        let is_its_own = |it: &Error| it.is_of_a_loss() || it.is_passing() || it.kind == ErrorKind::Defect;
        match read(&client).await {
            Err(error) if self.are_allowed && is_its_own(&error) && client.status(job).await.is_ok() => {
                self.has_any.store(true, Relaxed);
                let advice = "If it is lost, delete that job and run the batch again";
                Ok(Err(Error::new(error.kind, format!("the result of job {job} was not collected: {error}. {advice}"))))
            }
            outcome => outcome.map(Ok),
        }
    }

    pub(super) fn has_any(&self) -> bool {
        self.has_any.load(Relaxed)
    }

    pub(super) fn take_new(&self) -> bool {
        self.has_new.swap(false, Relaxed)
    }
}
