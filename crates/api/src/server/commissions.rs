//! Carries out this worker's [commissions](Commission): the blocks that its lead wants made from a recipe.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use axum::{Json, extract::State};
use freewheel_node::containment::{Suspect, contain_future};
use freewheel_protocol::{self as protocol, Commission, Owner};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use tokio::task::{AbortHandle, JoinSet};
use utoipa_axum::routes;

use super::{Gateway, Routes, Worker, recipes, rights::within};
use crate::{
    Client, Error, Result,
    advancing::while_advancing,
    client::fresh_key,
    json::{Made, Recipe},
};

/// Longer findings would hold up the orders on the links between leads, so their reviewer fetches them.
const MOST_SENT_BYTES: usize = 8 << 10;
const MOST_SENT_BYTES_PER_BLOCK: usize = 256;
/// They are fetched once the slowest worker of all has finished, and perhaps again by a detour.
const KEPT_UNTIL_FETCHED: Duration = Duration::from_secs(3600);
const KEPT_AFTERWARDS: Duration = Duration::from_secs(30);

/// What the protocol carries as a recipe.
#[derive(Serialize, Deserialize)]
pub(super) struct Instructions {
    pub recipe: Recipe,
    /// See [`Making::asker`](crate::json::Making::asker).
    pub asker: u64,
    /// It opens only the stores that this user may.
    pub stores_of: Owner,
}

/// And what it carries back.
#[derive(Serialize, Deserialize)]
pub(super) enum Findings {
    Sent(Box<Made>),
    Kept { api: String, name: String },
}

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(kept_findings))
}

/// What this worker has found while it made some blocks. It is private to a release of Freewheel.
#[utoipa::path(post, path = "/v1/makings/findings", tag = "transfer",
    request_body(content = String, content_type = "application/json"), responses((status = 200, body = Object)))]
async fn kept_findings(State(gateway): Worker, Json(name): Json<String>) -> Result<Json<Box<RawValue>>> {
    let kept = gateway.findings.lock().expect("no holder panics").get(&name).cloned();
    forget_findings(&gateway, name, KEPT_AFTERWARDS);
    kept.map(Json).ok_or_else(|| Error::unavailable("a worker has forgotten what it found in the blocks that it made"))
}

/// Never returns. Dropping it stops whatever is under way.
pub(super) async fn do_commissions(gateway: Arc<Gateway>, client: Client) {
    let (mut wanted, mut tasks, mut begun) = (gateway.handle.commissions(), JoinSet::new(), BTreeMap::new());
    wanted.mark_changed();
    while wanted.changed().await.is_ok() {
        let (commissions, mut former) = (wanted.borrow_and_update().clone(), std::mem::take(&mut begun));
        for commission in commissions.iter() {
            let begin = || tasks.spawn(see_to(gateway.clone(), client.clone(), commission.clone()));
            begun.insert(commission.id, former.remove(&commission.id).unwrap_or_else(begin));
        }
        former.values().for_each(AbortHandle::abort);
        while tasks.try_join_next().is_some() {}
    }
    tasks.abort_all();
    std::future::pending().await
}

async fn see_to(gateway: Arc<Gateway>, client: Client, commission: Commission) {
    let (id, most_sent) = (commission.id, MOST_SENT_BYTES + MOST_SENT_BYTES_PER_BLOCK * commission.blocks.len());
    let outcome = carry_out(&gateway, client, commission).await.map(|mut made| {
        let hashes = std::mem::take(&mut made.hashes);
        let found = to_raw_value(&made).expect("it has a JSON form");
        let findings = match found.get().len() > most_sent && gateway.is_served() {
            true => keep(&gateway, found),
            false => Findings::Sent(made.into()),
        };
        protocol::Made { hashes, findings: serde_json::to_vec(&findings).expect("it has a JSON form").into() }
    });
    gateway.handle.end_commission(id, outcome.map_err(Into::into));
}

async fn carry_out(gateway: &Arc<Gateway>, client: Client, commission: Commission) -> Result<Made> {
    // Another try has other datasets and perhaps other blocks, so its crashes are counted by its instructions.
    let suspect = Suspect::request(&[&commission.recipe]);
    let work = async {
        let Instructions { recipe, stores_of, .. } =
            serde_json::from_slice(&commission.recipe).map_err(Error::invalid)?;
        let client = client.with_stores_of(stores_of);
        within(gateway.rights_of(&client), recipes::follow(gateway, client, recipe, &commission)).await
    };
    while_advancing(contain_future(suspect, Box::pin(work))).await??
}

fn keep(gateway: &Arc<Gateway>, found: Box<RawValue>) -> Findings {
    let name = fresh_key();
    gateway.findings.lock().expect("no holder panics").insert(name.clone(), found);
    forget_findings(gateway, name.clone(), KEPT_UNTIL_FETCHED);
    Findings::Kept { api: gateway.handle.config().api.clone(), name }
}

fn forget_findings(gateway: &Arc<Gateway>, name: String, after: Duration) {
    let gateway = Arc::downgrade(gateway);
    tokio::spawn(async move {
        tokio::time::sleep(after).await;
        gateway.upgrade().map(|gateway| gateway.findings.lock().expect("no holder panics").remove(&name))
    });
}
