//! Running etcd's members: how to start one, and how to replace one that has lost its disk.

use std::{
    net::SocketAddr,
    path::Path,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize, de::IgnoredAny};
use serde_json::json;

use super::{
    gateway::{Failure, Gateway, Repeat},
    messages::MemberList,
    roll_call,
};
use crate::{Credentials, Error, Result, error::Context, gateways::inside};

/// etcd refuses to change its membership until the others have been connected for five seconds.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(30);
/// For a member that was started just after the others.
const TIME_TO_START: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub client: SocketAddr,
    pub peer: SocketAddr,
}

impl Member {
    /// etcd's command line. A member is `joining` if its folder is empty and the others are already running.
    pub fn arguments(
        &self,
        members: &[Member],
        folder: &Path,
        credentials: &Credentials,
        joining: bool,
    ) -> Vec<String> {
        let cluster: Vec<_> = members.iter().map(|member| format!("{}={}", member.name, url(member.peer))).collect();
        let mut arguments = vec![
            format!("--name={}", self.name),
            format!("--data-dir={}", folder.display()),
            format!("--listen-client-urls={}", url(inside(self.client))),
            format!("--advertise-client-urls={}", url(inside(self.client))),
            format!("--listen-peer-urls={}", url(inside(self.peer))),
            format!("--initial-advertise-peer-urls={}", url(self.peer)),
            format!("--initial-cluster={}", cluster.join(",")),
            format!("--initial-cluster-state={}", if joining { "existing" } else { "new" }),
            format!("--initial-cluster-token=freewheel-{:.16}", credentials.authority()),
        ];
        for side in ["", "peer-"] {
            let files = [("cert", "etcd.pem"), ("key", "etcd.key"), ("trusted-ca", "authority.pem")];
            let flag = |(kind, file)| format!("--{side}{kind}-file={}", credentials.folder().join(file).display());
            arguments.extend(files.map(flag));
            arguments.push(format!("--{side}client-cert-auth"));
        }
        let settings = [
            "--heartbeat-interval=100",
            "--election-timeout=1000",
            // A member that was cut off must not depose the leader when it returns.
            "--pre-vote",
            "--auto-compaction-mode=revision",
            // That is done only every five minutes, so the coordinator compacts too.
            "--auto-compaction-retention=100",
            // Its memory holds this many of the latest writes, and 5,000 more. The default is 100,000.
            "--snapshot-count=2000",
            "--max-txn-ops=4096",
            "--max-request-bytes=10485760",
            "--logger=zap",
            "--log-level=warn",
        ];
        arguments.extend(settings.map(String::from));
        arguments
    }
}

fn url(address: SocketAddr) -> String {
    format!("https://{address}")
}

/// Refuses to let an empty member start beside an etcd that is running without it, since it could found a second one.
pub async fn check_newcomer(credentials: &Credentials, members: &[Member], newcomer: &Member) -> Result<()> {
    let others = Vec::from_iter(members.iter().filter(|&member| member != newcomer).map(|member| member.client));
    let Some((other, _)) =
        roll_call::call(credentials, &others).await.into_iter().find(|(_, list)| !list.has(newcomer))
    else {
        return Ok(());
    };
    Err(Error::Invalid(format!(
        "the etcd at {other} is running, and has no member at {}, so this one could found a second cluster beside it; \
         take the `etcd` line of site {} out of the cluster file. Its workers will use the members that there are. If \
         `freewheel restore` has removed this member, start it once with --replace instead",
        newcomer.peer, newcomer.name
    )))
}

/// Refuses to let a member start on its old folder if the others no longer have it. etcd itself knows a removed member only
/// by its id, and one that was emptied has never heard the id of a member that had been replaced.
pub async fn check_returner(credentials: &Credentials, members: &[Member], returner: &Member) -> Result<()> {
    let others = Vec::from_iter(members.iter().filter(|&member| member != returner).map(|member| member.client));
    let answers = roll_call::call(credentials, &others).await;
    let knows_it = |list: &MemberList| list.has(returner) || list.members.iter().any(|it| it.name == returner.name);
    if answers.is_empty() || answers.values().any(knows_it) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "{} is no longer a member of etcd, as after a `freewheel restore` that it missed, and its old folder could undo \
         that; move the folder away, and start it once with --replace",
        returner.name
    )))
}

/// Removes a member that has lost its disk and adds it anew. Then start it with an empty folder, as `joining` the
/// members that are returned.
///
/// It must not simply be restarted: it has forgotten what it voted for and acknowledged, and Raft relies on both.
/// Safe to repeat. A majority of the members must be running. etcd adds nobody while another member is down, so those
/// that are `also_lost` are removed first, and must be replaced in their turn.
pub async fn replace_member(
    credentials: &Credentials,
    members: &[Member],
    lost: &Member,
    also_lost: &[&Member],
) -> Result<Vec<Member>> {
    let others = Vec::from_iter(members.iter().filter(|&member| member != lost));
    if others.len() < 2 {
        let advice = "with fewer than three members, etcd cannot outlive the loss of one; restore it from a snapshot";
        return Err(Error::Invalid(advice.into()));
    }
    // A member that is added but cannot start still counts, and may cost etcd its majority for good. A few may be
    // missing because they are being replaced too.
    let is_as_described = |list: &MemberList| others.iter().filter(|it| list.has(it)).count() > members.len() / 2;
    let addresses = Vec::from_iter(others.iter().map(|member| member.client));
    let answers = roll_call::call(credentials, &addresses).await;
    if let Some((other, _)) = answers.iter().find(|(_, list)| !is_as_described(list)) {
        return Err(Error::Invalid(format!(
            "the etcd at {other} lacks other members that the cluster file names, so none can be replaced; \
             take the `etcd` lines that were added out of the file"
        )));
    }
    let (gateway, started) = (Gateway::new(credentials, &addresses), Instant::now());
    let failure = loop {
        match remove_and_add(&gateway, lost, also_lost).await {
            Ok(list) => return Ok(members.iter().filter(|member| list.has(member)).cloned().collect()),
            Err(failure) if started.elapsed() >= REPLACEMENT_TIMEOUT => break failure,
            Err(_) => tokio::time::sleep(Duration::from_millis(250)).await,
        }
    };
    let is_silent = |it: &&&Member| !answers.contains_key(&it.client) && answers.values().any(|list| list.has(it));
    let advice = others.iter().find(is_silent).map_or(String::new(), |Member { name, .. }| {
        format!(" while {name} is down (start that one, or replace it if it has lost its disk too, and then try again)")
    });
    Err(failure).trying_to(format_args!("replace etcd's member {}{advice}", lost.name))
}

/// Removes those that have never started in this etcd. One that was emptied has the ids of the etcd before it, so such a
/// member could return with its old folder and its higher term, win an election, and put the old records back.
pub(super) async fn remove_unstarted(gateway: &Gateway) {
    let started = Instant::now();
    let attempt = async || {
        let list: MemberList = gateway.call("cluster/member/list", &json!({}), Repeat::Harmless).await?;
        let Some(absent) = list.members.iter().find(|member| member.client_urls.is_empty()) else { return Ok(true) };
        if started.elapsed() >= TIME_TO_START {
            let removal = json!({ "ID": absent.id.to_string() });
            gateway.call::<IgnoredAny>("cluster/member/remove", &removal, Repeat::Never).await?;
        }
        Ok::<_, Failure>(false)
    };
    while !attempt().await.inspect_err(|error| tracing::warn!("no answer from etcd: {error}")).unwrap_or(false) {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

impl super::Records {
    /// The names of those that etcd is known to lack.
    pub async fn missing_among<'a>(&self, members: &'a [Member]) -> Vec<&'a str> {
        let list = self.gateway.call::<MemberList>("cluster/member/list", &json!({}), Repeat::Harmless).await;
        let is_missing = |member: &&Member| list.as_ref().is_ok_and(|list| !list.has(member));
        members.iter().filter(is_missing).map(|member| member.name.as_str()).collect()
    }
}

/// Gives the members that there are afterwards.
async fn remove_and_add(gateway: &Gateway, lost: &Member, also_lost: &[&Member]) -> Result<MemberList, Failure> {
    let list: MemberList = gateway.call("cluster/member/list", &json!({}), Repeat::Harmless).await?;
    for peer in [lost].iter().chain(also_lost).map(|member| url(member.peer)) {
        if let Some(old) = list.members.iter().find(|member| member.peer_urls.contains(&peer)) {
            let removal = json!({ "ID": old.id.to_string() });
            gateway.call::<IgnoredAny>("cluster/member/remove", &removal, Repeat::Never).await?;
        }
    }
    gateway.call("cluster/member/add", &json!({ "peerURLs": [url(lost.peer)] }), Repeat::Never).await
}

impl MemberList {
    fn has(&self, member: &Member) -> bool {
        self.members.iter().any(|it| it.peer_urls.contains(&url(member.peer)))
    }
}
