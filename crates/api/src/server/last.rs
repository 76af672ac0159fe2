//! The route that says which job `last` means.

use std::collections::BTreeMap;

use axum::{
    Extension, Json,
    extract::{Path, Query, State},
};
use freewheel_protocol::{Among, Catalog, JobId, ModelId, keys};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::{Gateway, Routes, Worker};
use crate::{Client, Result, json::Job};

const READ_AT_ONCE: usize = 32;
/// A batch may be deleting its members all the time.
const MOST_TRIES: u32 = 4;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(last))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Sought {
    /// `all`, which is the default; `lasting`, to pass over the members of running series; or `pasts`, for time steps.
    #[param(value_type = Option<String>)]
    among: Option<Among>,
}

/// The number of the model's newest certified job that is the caller's own or a night, if there is one.
#[utoipa::path(get, path = "/v1/models/{model}/last", tag = "jobs", params(("model" = String, Path), Sought),
    responses((status = 200, content_type = "application/json", body = Option<u64>)))]
async fn last(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(model): Path<String>,
    Query(Sought { among }): Query<Sought>,
) -> Result<Json<Option<u64>>> {
    let (model, among) = (gateway.model(&model).await?.id, among.unwrap_or_default());
    let mut tries = 1..MOST_TRIES;
    loop {
        let (catalog, newest_deleted) = gateway.results_like(model).await?;
        let last = gateway.last_in(catalog, model, client.user_name(), among).await?;
        // What has replaced a deleted job may be too new for the listing.
        if last >= newest_deleted || tries.next().is_none() {
            return Ok(Json(last.map(|job| job.0)));
        }
    }
}

impl Gateway {
    /// A catalog that has only the certified jobs of this model's family, and the newest that was deleted as it was being read.
    async fn results_like(&self, model: ModelId) -> Result<(Catalog, Option<JobId>)> {
        let listing = self.listing(&[keys::MODELS, keys::ARCHIVE_INDEX, keys::SERIES, keys::TOKENS]).await?;
        let (mut wanted, family) = (listing.recent.clone(), |model| listing.catalog.family(model));
        let pass_over = |job: &Job| {
            if !job.certified || family(ModelId(job.model)) != family(model) {
                wanted.remove(&JobId(job.id));
            }
        };
        self.visit_recent_jobs(&listing, pass_over).await?;
        let (mut catalog, wanted) = (listing.catalog, Vec::from_iter(wanted.into_keys()));
        for some in wanted.chunks(READ_AT_ONCE) {
            let places = some.iter().flat_map(|&job| [keys::job(job), keys::archived_job(job)]);
            catalog.jobs.extend(self.read_together(places.collect()).await?.jobs);
        }
        let newest_deleted = wanted.into_iter().rfind(|job| !catalog.jobs.contains_key(job));
        Ok((catalog, newest_deleted))
    }

    async fn last_in(
        &self,
        mut catalog: Catalog,
        model: ModelId,
        asker: Option<&str>,
        among: Among,
    ) -> Result<Option<JobId>> {
        let mut recalled = BTreeMap::new();
        loop {
            match catalog.last_certified(model, asker, among, &recalled) {
                Ok(last) => return Ok(last),
                Err(job) => match self.read(keys::archived_job(job)).await?.jobs.remove(&job) {
                    Some(record) => _ = recalled.insert(job, record),
                    // It has just been deleted.
                    None => catalog.archive.remove(job),
                },
            }
        }
    }
}
