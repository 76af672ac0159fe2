//! Whether a job may start from the result of a job on another model.
//!
//! A block of a vector holds values and no row numbers, so the two models' blocks must own the very same unknowns.
//! The coordinator sees only that they are as large, and they may be that with an inactive cell in another place.

use std::sync::Arc;

use freewheel_layered::{check_map_origins, check_same_length};
use freewheel_protocol::{JobId, ModelId, ModelRecord, keys};

use super::Gateway;
use crate::{Client, Error, ErrorKind, Result};

impl Gateway {
    /// Whatever else is wrong with that job is for the coordinator to say, which also knows a repeat and a spare guess.
    pub(super) async fn check_start(
        &self,
        client: &Client,
        job: Option<u64>,
        model: &ModelRecord,
        is_past: bool,
    ) -> Result<()> {
        let Some(job) = job else { return Ok(()) };
        let Some(other) = self.model_of_job(job).await?.filter(|other| other.id != model.id) else {
            return Ok(());
        };
        let sources = (self.source_of(&other).await?, self.source_of(model).await?);
        if is_past {
            self.check_projection(job, model).await?;
        }
        if sources.0 == sources.1 || self.numbered_alike.contains_key(&sources) {
            return Ok(());
        }
        let (theirs, own) = tokio::try_join!(self.layout(other.id), self.layout(model.id))?;
        // For a time step it is no mere guess, but the state before.
        if own.origin.as_ref().is_some_and(|it| it.step.is_some()) && theirs.coordinates() != own.coordinates() {
            return Err(Error::other_coordinates(job));
        } else if other.rows.hash == model.rows.hash || !theirs.has_blocks_like(&own) {
            return Ok(());
        }
        let rows = tokio::try_join!(self.pinned(other.rows, other.id), self.pinned(model.rows, model.id))?;
        if let Some(block) = client.block_with_other_unknowns([(&theirs, rows.0), (&own, rows.1)]).await? {
            return Err(Error::invalid(format!(
                "job {job} is of the model {}, whose block {block} has other unknowns than that of {}; fetch its \
                 result, and give that as x0",
                other.name, model.name
            )));
        }
        self.numbered_alike.insert(sources, ());
        Ok(())
    }

    /// The same numbers mean other places in another zone, and other heads in another unit.
    /// That would do for a guess, but not for the state before a step.
    pub(super) async fn check_projection(&self, job: u64, model: &ModelRecord) -> Result<()> {
        let Some(other) = self.model_of_job(job).await? else { return Ok(()) };
        let (theirs, own) = (self.source_of(&other).await?, self.source_of(model).await?);
        if theirs != own
            && let Some(theirs) = unless_deleted(self.units_of(theirs).await)?.flatten()
            && let Some(own) = unless_deleted(self.units_of(own).await)?.flatten()
        {
            let name = format!("the result of job {job}");
            check_map_origins(&name, &theirs.map_origins, &own.map_origins)?;
            check_same_length(&name, &theirs, &own)?;
        }
        Ok(())
    }

    /// A job that has a result never moves, so for such a one the nearest member of etcd will do.
    async fn model_of_job(&self, job: u64) -> Result<Option<Arc<ModelRecord>>> {
        let (id, keys) = (JobId(job), vec![keys::job(JobId(job)), keys::archived_job(JobId(job))]);
        let nearby = self.read_nearby(keys).await.and_then(|mut read| read.jobs.remove(&id));
        let find = async {
            let record = match nearby.filter(|record| record.result.is_some()) {
                Some(record) => record,
                None => self.job(job).await?,
            };
            self.numbered_model(record.model).await
        };
        unless_deleted(find.await)
    }

    /// The model from which it stems, or the last on the way there that is known. Deriving keeps each block's unknowns.
    async fn source_of(&self, model: &ModelRecord) -> Result<ModelId> {
        let (mut source, mut derivation) = (model.id, model.derivation.clone());
        while let Some(step) = derivation {
            source = step.parent;
            derivation = unless_deleted(self.numbered_model(source).await)?.and_then(|it| it.derivation.clone());
        }
        Ok(source)
    }
}

fn unless_deleted<T>(found: Result<T>) -> Result<Option<T>> {
    match found {
        Err(Error { kind: ErrorKind::NotFound, .. }) => Ok(None),
        found => found.map(Some),
    }
}
