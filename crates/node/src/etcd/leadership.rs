//! Bringing etcd's leader to the coordinator's site.
//!
//! A commit takes one round trip between sites when the nearest member leads, and two when it does not. Only the
//! coordinator writes the catalog, and its writes are fenced, so two sites never pull for long.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use serde::de::IgnoredAny;
use serde_json::json;

use super::{
    gateway::{Failure, Gateway},
    messages::Status,
};

const CHECK_GAP: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Leadership {
    checked: Mutex<Option<Instant>>,
}

impl Leadership {
    /// In the background, and only now and then.
    pub fn attract(&self, gateway: &Arc<Gateway>) {
        let mut checked = self.checked.lock().unwrap();

        if gateway.endpoints.len() > 1 && checked.is_none_or(|at| at.elapsed() > CHECK_GAP) {
            *checked = Some(Instant::now());
            tokio::spawn(transfer(gateway.clone()));
        }
    }
}

async fn transfer(gateway: Arc<Gateway>) -> Result<(), Failure> {
    // A member answers this only if it is in touch with a majority. Handing over to any other would stall the leader.
    gateway.endpoints[0].call::<IgnoredAny>("kv/range", &json!({ "key": "AA==" })).await?;
    let nearest: Status = gateway.endpoints[0].call("maintenance/status", &json!({})).await?;
    if nearest.leader == nearest.header.member_id {
        return Ok(());
    }
    // Only the leader can hand over.
    for endpoint in &gateway.endpoints[1..] {
        let status = endpoint.call::<Status>("maintenance/status", &json!({})).await;
        if status.is_ok_and(|status| status.header.member_id == nearest.leader) {
            let target = json!({ "targetID": nearest.header.member_id.to_string() });
            endpoint.call::<IgnoredAny>("maintenance/transfer-leadership", &target).await?;
            tracing::info!("moved etcd's leadership to this site");
            break;
        }
    }
    Ok(())
}
