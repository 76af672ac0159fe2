//! Bringing etcd's leader to the coordinator's site.
//!
//! A commit takes one round trip between sites when the nearest member leads, and two when it does not. But while etcd
//! hands over it drops writes without a word, and a coordinator whose write goes unanswered must resign. So the
//! handover waits for a lull in everyone's writes, and holds back this worker's own until it is done.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use serde::de::IgnoredAny;
use serde_json::json;
use tokio::{
    sync::{RwLock, RwLockReadGuard},
    time::sleep,
};

use super::{
    gateway::{Endpoint, Failure, Gateway},
    messages::{Status, TxnResponse},
};

const CHECK_GAP: Duration = Duration::from_secs(30);
const LULL: Duration = Duration::from_millis(150);

#[derive(Default)]
pub struct Leadership {
    checked: Mutex<Option<Instant>>,
    handover: Arc<RwLock<()>>,
}

impl Leadership {
    /// Brings etcd's leadership to our nearest member: in the background, and only now and then.
    pub fn attract(&self, gateway: &Arc<Gateway>) {
        let mut checked = self.checked.lock().unwrap();
        if gateway.endpoints.len() > 1 && checked.is_none_or(|at| at.elapsed() > CHECK_GAP) {
            *checked = Some(Instant::now());
            tokio::spawn(transfer(gateway.clone(), self.handover.clone()));
        }
    }

    /// No handover begins while this is held.
    pub async fn steady(&self) -> RwLockReadGuard<'_, ()> {
        self.handover.read().await
    }
}

async fn transfer(gateway: Arc<Gateway>, handover: Arc<RwLock<()>>) -> Result<(), Failure> {
    let (nearest, started) = (&gateway.endpoints[0], Instant::now());
    let ours = status(nearest).await?;
    if ours.leader == ours.header.member_id {
        return Ok(());
    }
    let Some(leader) = find(&gateway.endpoints[1..], ours.leader).await else { return Ok(()) };

    // A member answers this only if it is in touch with a majority. Handing over to any other would stall the leader.
    let mut revision = nearest.call::<TxnResponse>("kv/range", &json!({ "key": "AA==" })).await?.header.revision;
    while started.elapsed() < CHECK_GAP / 2 {
        sleep(LULL).await;
        let earlier = std::mem::replace(&mut revision, status(nearest).await?.header.revision);
        if let Some(_handover) = handover.try_write().ok().filter(|_| revision == earlier) {
            let target = json!({ "targetID": ours.header.member_id.to_string() });
            leader.call::<IgnoredAny>("maintenance/transfer-leadership", &target).await?;
            tracing::info!("moved etcd's leadership to this site");
            break;
        }
    }
    Ok(())
}

async fn find(endpoints: &[Endpoint], member: u64) -> Option<&Endpoint> {
    for endpoint in endpoints {
        if status(endpoint).await.is_ok_and(|status| status.header.member_id == member) {
            return Some(endpoint);
        }
    }
    None
}

pub async fn status(endpoint: &Endpoint) -> Result<Status, Failure> {
    endpoint.call("maintenance/status", &json!({})).await
}
