//! A night's head start: its blocks are made and begin to sweep while it is still being checked and submitted.
//!
//! The recipe goes out with the coordinator's orders, on links that are open. The submission then takes its usual course,
//! and each home answers it with what it has made already. Every try has a head start of its own name, so none is
//! answered with what was read before it began.

use std::{
    future::pending,
    sync::{Arc, Mutex},
};

use freewheel_layered::{Occupation, Pulse};
use freewheel_model::Hash;
use freewheel_node::containment::Suspect;
use freewheel_protocol::{Commission, JobSpec, MOST_RECIPE_BYTES, Request};
use serde_json::{Value, json};
use tokio::{sync::oneshot, task::JoinHandle};

use super::{Gateway, makings, rights::within};
use crate::{
    Client, Error, Result,
    advancing::while_advancing,
    json::{Made, Making, Recipe},
};

/// This worker's latest commission, until the submission that caused it asks for the same.
#[derive(Default)]
pub(super) struct HeadStart(Mutex<Option<(Value, JoinHandle<Result<Made>>)>>);

impl HeadStart {
    /// It is given out once, since a client that asks again has found some block lost.
    pub async fn take(&self, making: &Making) -> Option<Result<Made>> {
        let (_, task) = self.0.lock().expect("no holder panics").take_if(|(it, _)| *it == likeness(making))?;
        tracing::debug!(target: "timeline", "answered from its head start");
        // The task gives itself up if it stands still.
        let _awaiting = Pulse::occupy(Occupation::Awaiting);
        Some(task.await.unwrap_or_else(|error| Err(Error::unavailable(error))))
    }
}

/// The lead finds another mirror by itself, if it has changed its mind.
fn likeness(Making { recipe, datasets, blocks, head_start, .. }: &Making) -> Value {
    json!([recipe, datasets, Vec::from_iter(blocks.iter().map(|(block, _)| block)), head_start])
}

/// Has a job anticipated, until the answer is dropped.
pub(super) fn anticipate(
    gateway: &Arc<Gateway>,
    client: &Client,
    spec: JobSpec,
    recipe: &Recipe,
    name: &str,
) -> oneshot::Sender<()> {
    let (gateway, client, (guard, dropped)) = (gateway.clone(), client.clone(), oneshot::channel());
    let work = Hash::of(json!([recipe, Suspect::asker()]).to_string().as_bytes());
    let recipe = json!([recipe, Suspect::asker(), name, client.user_of_stores().map(|user| user.name)]).to_string();
    if recipe.len() <= MOST_RECIPE_BYTES {
        tokio::spawn(async move {
            let key = spec.key.clone();
            gateway.change(&client, Request::Anticipate { spec: spec.into(), recipe: recipe.into(), work }).await.ok();
            dropped.await.ok();
            gateway.change(&client, Request::Withdraw(key)).await.ok();
        });
    }
    guard
}

pub(super) async fn take_commissions(gateway: Arc<Gateway>, client: Client) {
    while let Some(Commission { recipe, dataset, blocks }) = gateway.handle.next_commission().await {
        let Ok((recipe, asker, name, owner)) = serde_json::from_slice(&recipe) else { continue };
        let client = client.clone().with_stores_of(owner);
        let making = Making { recipe, datasets: vec![dataset.0], blocks, asker, head_start: Some(name) };
        let (likeness, work) = (likeness(&making), makings::carry_out(gateway.clone(), client.clone(), making));
        let task = tokio::spawn(within(gateway.rights_of(&client), async { while_advancing(work).await? }));
        *gateway.head_start.0.lock().expect("no holder panics") = Some((likeness, task));
    }
    pending().await
}
