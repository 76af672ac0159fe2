//! What a change by name follows, so that one which was held up on its way [is refused](freewheel_protocol::Tombstone).

use axum::{
    Extension, Json,
    extract::{Query, State},
};
use freewheel_protocol::{Change, KeyDigest, ModelRecord, Refusal, Reply, Request, SeriesRecord, SeriesState, keys};
use utoipa_axum::routes;

use super::{
    Gateway, Routes, Worker,
    gateway::{ask, number_in},
};
use crate::{
    Client, Error, ErrorKind, Result,
    json::{CatalogVersion, Follows},
};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(catalog)).routes(routes!(delete_unclaimed))
}

/// The version of the catalog of models, jobs, batches and simulations, read linearizably.
#[utoipa::path(get, path = "/v1/catalog", tag = "models", responses((status = 200, body = CatalogVersion)))]
async fn catalog(State(gateway): Worker) -> Result<Json<CatalogVersion>> {
    Ok(Json(CatalogVersion { version: gateway.read_together(Vec::new()).await?.version() }))
}

/// Deletes the files that workers keep in case etcd is a backup which lacks them. It must say what it follows.
#[utoipa::path(delete, path = "/v1/unclaimed", tag = "models", params(Follows),
    responses((status = 200, description = "Recorded as deleted")))]
async fn delete_unclaimed(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Query(Follows { follows }): Query<Follows>,
) -> Result<Json<()>> {
    let unsaid = || Error::new(ErrorKind::Stale, "give `?follows=` with the `version` from /v1/catalog");
    ask!(gateway for client, Request::DeleteUnclaimed { follows: follows.ok_or_else(unsaid)? }, Reply::Done => Json(()))
}

// Each check comes after the read that found what the request is to act on, and that is then changed by its number.
impl Gateway {
    async fn check_follows(&self, change: Change<'_>, follows: Option<u64>) -> Result<()> {
        let tombstones = [change, Change::Forgotten].map(|change| keys::tombstone(change.digest()));
        Ok(self.read_together(tombstones.into()).await?.check_follows(change, follows)?)
    }

    /// Refuses a start that says it is from before its model's name passed on. One that does not say is only new work.
    pub(super) async fn check_same_model(&self, name: &str, model: &ModelRecord, follows: Option<u64>) -> Result<()> {
        match follows.is_some() && name == model.name {
            true => self.check_follows(Change::ModelDeleted(name), follows).await,
            false => Ok(()),
        }
    }

    /// Refuses a cancel that may have been meant for an earlier attempt.
    pub(super) async fn check_same_attempt(&self, series: &SeriesRecord, follows: Option<u64>) -> Result<()> {
        match series.state == SeriesState::Running && (follows.is_some() || series.spec.attempt > 0) {
            true => self.check_follows(Change::SeriesBegun(&series.spec), follows).await,
            false => Ok(()),
        }
    }

    /// Lets a request that has only a model's name act on what it `found`, if no try of it can have meant anything else.
    /// That it found nothing is remembered too, since its user may next make what another try would find.
    pub(super) async fn unless_name_has_passed_on<T>(
        &self,
        client: &Client,
        verb: &str,
        name: &str,
        found: Result<T>,
        number: impl Fn(&T) -> u64,
    ) -> Result<T> {
        if number_in(name).is_some() || found.as_ref().is_err_and(|error| error.kind != ErrorKind::NotFound) {
            return found;
        }
        let (request, number) = (KeyDigest::of(&format!("asked to {verb}\n{name}")), found.as_ref().map_or(0, number));
        let has_had_another =
            !self.read(keys::tombstone(Change::ModelDeleted(name).digest())).await?.tombstones.is_empty();
        match ask!(self for client, Request::HoldName { request, number }, Reply::Done => ()) {
            Err(error) if error.kind != ErrorKind::Stale || found.is_ok() => Err(error),
            _ if has_had_another && found.is_ok() => Err(Refusal::name_has_passed_on().into()),
            _ => found,
        }
    }
}
