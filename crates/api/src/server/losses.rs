//! What only the roster tells of a loss: that a whole site is gone, or that a disk may only be unmounted.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use freewheel_protocol::{BlobName, DatasetId, JobId, Location, Loss, Refusal, Registration, Reply, Request};
use tokio::time::{sleep, timeout};

use super::{
    Gateway,
    gateway::{PATIENCE, ask},
};
use crate::{Error, ErrorKind, Result, json::Survival};

pub(super) const ROSTER_PATIENCE: Duration = Duration::from_millis(500);
/// The roster is not read for a site that answers sooner.
const SILENCE: Duration = Duration::from_secs(1);

impl Gateway {
    pub(super) async fn losses(&self) -> Result<Vec<Loss>> {
        let enrolled_sites = self.enrolled_sites().await;
        ask!(self, Request::Losses { enrolled_sites }, Reply::Losses(losses) => losses)
    }

    pub(super) async fn survival(&self, job: Option<JobId>) -> Result<Survival> {
        ask!(self, Request::Safety(job), Reply::Safety(safety) => safety.into())
    }

    pub(super) async fn roster(&self) -> Result<Vec<Registration>> {
        Ok(timeout(PATIENCE, self.handle.roster()).await.unwrap_or(Err(Refusal::Unavailable))?)
    }

    /// Whether some worker has started without a folder that could have blobs of this dataset.
    pub(super) async fn may_be_unmounted(&self, dataset: DatasetId) -> Result<bool> {
        Ok(self.roster().await?.iter().any(|worker| worker.folder.may_have_left(dataset)))
    }

    /// What to tell the reader of a blob that every worker lacks.
    pub(super) async fn lack_of(&self, name: BlobName) -> Error {
        self.may_be_unmounted(name.dataset).await.map_or_else(|error| error, |may_be| Error::lost(name, may_be))
    }

    pub(super) async fn enrolled_sites(&self) -> Option<Vec<String>> {
        let roster = timeout(ROSTER_PATIENCE, self.handle.roster_nearby()).await.ok()?.ok()?;
        Some(Vec::from_iter(BTreeSet::from_iter(roster.into_iter().map(|it| it.site))))
    }

    pub(super) async fn locations(
        &self,
        site: &str,
        dataset: DatasetId,
        blocks: Option<Range<u32>>,
    ) -> Result<Vec<Location>> {
        let locate = Request::Locate { site: site.into(), dataset, blocks };
        let is_forgotten = async {
            sleep(SILENCE).await;
            self.handle.roster().await.is_ok_and(|roster| roster.iter().all(|worker| worker.site != site))
        };
        tokio::select! {
            located = async { ask!(self, locate, Reply::Locations(locations) => locations) } => located,
            true = is_forgotten => Err(Error::new(ErrorKind::Storage, format!(
                "what site {site} had of dataset {dataset} is lost: all its workers have been forgotten. Start any \
                 that still has its disk. Otherwise, if it is a result, solve that job again; if it is a model, load \
                 that again under the same name"
            ))),
        }
    }
}
