//! Whether the members that a worker or a new member was told of are all of one etcd.
//!
//! Empty members found a new etcd as soon as they are a majority of their list. Two that are added to one therefore make
//! a second, which answers at the same cluster file's addresses and knows nothing of the first.

use std::{collections::BTreeMap, net::SocketAddr, time::Duration};

use serde_json::json;
use tokio::{task::JoinSet, time::timeout};

use super::{
    gateway::{Gateway, Repeat},
    messages::MemberList,
};
use crate::{Credentials, Error, Result};

const PATIENCE: Duration = Duration::from_millis(1500);

/// What each of these members says of its etcd, if it answers. It needs no majority for that.
pub async fn call(credentials: &Credentials, members: &[SocketAddr]) -> BTreeMap<SocketAddr, MemberList> {
    let ask = |&member| {
        let gateway = Gateway::new(credentials, &[member]);
        async move {
            let list = timeout(PATIENCE, gateway.call("cluster/member/list", &json!({}), Repeat::Harmless)).await;
            Some((member, list.ok()?.ok()?))
        }
    };
    JoinSet::from_iter(members.iter().map(ask)).join_all().await.into_iter().flatten().collect()
}

/// Those that do not answer, unless two that do are of different etcds.
pub async fn absentees(credentials: &Credentials, members: &[SocketAddr]) -> Result<Vec<SocketAddr>> {
    let lists = call(credentials, members).await;
    check_are_one(&lists)?;
    Ok(members.iter().copied().filter(|member| !lists.contains_key(member)).collect())
}

pub fn check_are_one(lists: &BTreeMap<SocketAddr, MemberList>) -> Result<()> {
    let answers = Vec::from_iter(lists.iter().map(|(&member, list)| (member, list.header.cluster_id)));
    let strangers = answers.windows(2).find(|pair| pair[0].1 != pair[1].1);
    strangers.map_or(Ok(()), |pair| Err(Error::TwoStores(pair[0].0, pair[1].0)))
}
