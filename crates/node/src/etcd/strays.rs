//! Removing the members that have had no part in a restore.
//!
//! Members that were put back from copies of their folders keep their ids, and give out terms and indexes a second time.
//! One that was not put back takes its own entries for theirs, and etcd never notices that the two differ.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use bytes::Bytes;
use freewheel_protocol::{Obstacle, Strays, keys};
use serde::de::IgnoredAny;
use serde_json::json;

use super::{
    gateway::{Failure, Gateway, Repeat},
    messages::{MemberList, Operation, Txn, TxnResponse},
};

/// For a member that was started just after the others.
const TIME_TO_CATCH_UP: Duration = Duration::from_secs(10);

/// The revision and the value of each key that is compared, by the id of the member that has answered.
type Answers = BTreeMap<u64, Vec<(u64, Bytes)>>;

/// Removes those that have started in this etcd. The plan must have been written lately. Returns whether there were any.
pub async fn remove(gateway: &Gateway, prefix: &str, strays: Strays) -> Result<bool, Obstacle> {
    let (started, mut has_found_one, mut is_split) = (Instant::now(), false, false);
    let mut attempt = async || {
        let is_due = started.elapsed() >= TIME_TO_CATCH_UP;
        let list: MemberList = gateway.call("cluster/member/list", &json!({}), Repeat::Harmless).await?;
        let answers = ask_each(gateway, prefix).await;
        let is_usual = |answer| 2 * answers.values().filter(|&other| other == answer).count() > list.members.len();
        let is_a_stray = |id| answers.get(id).map_or(strays == Strays::DifferingOrSilent, |answer| !is_usual(answer));
        let Some(stray) = list.members.iter().find(|it| !it.client_urls.is_empty() && is_a_stray(&it.id)) else {
            return Ok(true);
        };
        // Another run may have written its plan between two of the answers.
        let is_proved = (is_due || answers.contains_key(&stray.id)) && answers == ask_each(gateway, prefix).await;
        if !is_proved || !answers.values().any(is_usual) {
            is_split = is_due && is_proved && answers.values().min() != answers.values().max();
            return Ok(is_due && is_proved);
        }
        has_found_one = true;
        let removal = json!({ "ID": stray.id.to_string() });
        gateway.call::<IgnoredAny>("cluster/member/remove", &removal, Repeat::Never).await?;
        Ok::<_, Failure>(false)
    };
    while !attempt().await.inspect_err(|error| tracing::warn!("no answer from etcd: {error}")).unwrap_or(false) {
        tokio::time::sleep(super::JOIN_GAP).await;
    }
    if is_split { Err(Obstacle::Split) } else { Ok(has_found_one) }
}

/// Each answers from its own disk, but only once it has caught up.
async fn ask_each(gateway: &Gateway, prefix: &str) -> Answers {
    let get = |key| Operation::get_prefix(&format!("{prefix}{key}"), false, 1);
    let read = Txn { success: [keys::RESTORE_PLAN, keys::LINEAGE].map(get).into(), ..Txn::default() };
    let mut answers = Answers::new();
    for endpoint in &gateway.endpoints {
        if let Ok(answer) = endpoint.call::<TxnResponse>("kv/txn", &read).await {
            let id = answer.header.member_id;
            answers.insert(id, answer.entries(prefix).map(|entry| (entry.revision, entry.value)).collect());
        }
    }
    answers
}
