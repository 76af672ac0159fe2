//! Removing the members that have had no part in a restore.
//!
//! Members that were put back from copies of their folders keep their ids, and give out terms and indexes a second time.
//! One that was not put back takes its own entries for theirs, and etcd never notices that the two differ.

use std::time::{Duration, Instant};

use serde::de::IgnoredAny;
use serde_json::json;

use super::{
    gateway::{Failure, Gateway, Repeat},
    messages::{MemberList, Operation, Txn, TxnResponse},
};

/// For a member that was started just after the others.
const TIME_TO_CATCH_UP: Duration = Duration::from_secs(10);

/// Removes each member that has started in this etcd, and lacks this key as most have it. It must have been written lately.
pub async fn remove(gateway: &Gateway, prefix: &str, key: &str) {
    let started = Instant::now();
    let attempt = async || {
        let is_due = started.elapsed() >= TIME_TO_CATCH_UP;
        let list: MemberList = gateway.call("cluster/member/list", &json!({}), Repeat::Harmless).await?;
        let alike = most_that_are_alike(gateway, prefix, key).await;
        let stray = list.members.iter().find(|it| !it.client_urls.is_empty() && !alike.contains(&it.id));
        let Some(stray) = stray.filter(|_| is_due && 2 * alike.len() > list.members.len()) else {
            return Ok(is_due || stray.is_none());
        };
        let removal = json!({ "ID": stray.id.to_string() });
        gateway.call::<IgnoredAny>("cluster/member/remove", &removal, Repeat::Never).await?;
        Ok::<_, Failure>(false)
    };
    while !attempt().await.inspect_err(|error| tracing::warn!("no answer from etcd: {error}")).unwrap_or(false) {
        tokio::time::sleep(super::JOIN_GAP).await;
    }
}

/// Their ids. Each answers from its own disk.
async fn most_that_are_alike(gateway: &Gateway, prefix: &str, key: &str) -> Vec<u64> {
    let read = Txn { success: vec![Operation::get_prefix(&format!("{prefix}{key}"), true, 1)], ..Txn::default() };
    let mut answers = Vec::new();
    for endpoint in &gateway.endpoints {
        if let Ok(answer) = endpoint.call::<TxnResponse>("kv/txn", &read).await {
            let id = answer.header.member_id;
            answers.extend(answer.entries(prefix).next().map(|entry| ((entry.revision, entry.value), id)));
        }
    }
    answers.sort();
    let most = answers.chunk_by(|one, other| one.0 == other.0).max_by_key(|alike| alike.len());
    most.into_iter().flatten().map(|&(_, id)| id).collect()
}
