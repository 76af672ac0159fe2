//! Running etcd's members: how to start one, and how to replace one that has lost its disk.

use std::{
    fs::{self, File},
    io::Read,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use freewheel_model::Hash;
use serde::{Deserialize, Serialize, de::IgnoredAny};
use serde_json::json;

use super::{
    gateway::{Failure, Gateway, Repeat},
    messages::{Listed, MemberList},
    roll_call,
};
use crate::{Credentials, Error, Result, error::Context, gateways::inside};

/// etcd refuses to change its membership until the others have been connected for five seconds.
const REPLACEMENT_TIMEOUT: Duration = Duration::from_secs(30);
/// Where in its folder a member keeps all that it has.
pub(super) const STATE: &str = "member";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub client: SocketAddr,
    pub peer: SocketAddr,
}

/// How a member comes to be part of its etcd.
#[derive(Clone, Copy)]
pub enum Entrance {
    /// With this token, which all the founders share, and which no earlier etcd has had.
    Founding(Hash),
    /// It has run before, or the others are running and expect it.
    Joining,
}

impl Entrance {
    pub fn of_a_new_etcd() -> Self {
        Self::Founding(crate::credentials::random())
    }
}

impl Member {
    /// etcd's command line.
    pub fn arguments(
        &self,
        members: &[Member],
        folder: &Path,
        credentials: &Credentials,
        entrance: Entrance,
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
            match entrance {
                Entrance::Founding(token) => format!("--initial-cluster-token=freewheel-{token:.16}"),
                Entrance::Joining => "--initial-cluster-state=existing".into(),
            },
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

/// Whether a member has run in this folder.
pub fn has_run_in(folder: &Path) -> bool {
    files_in(folder, "wal").next().is_some()
}

pub(super) fn files_in(folder: &Path, kind: &'static str) -> impl Iterator<Item = PathBuf> {
    let files = fs::read_dir(folder.join(STATE).join(kind)).into_iter().flatten().flatten().map(|file| file.path());
    files.filter(move |file| file.extension().is_some_and(|it| it == kind))
}

/// Refuses to let a member start on its old folder if the others do not have it, by the ids in that folder. They would
/// turn it away, but etcd would then run on alone for ever.
pub async fn check_returner(
    credentials: &Credentials,
    members: &[Member],
    returner: &Member,
    folder: &Path,
) -> Result<()> {
    const HEAD_BYTES: u64 = 16 << 10;
    let mut heads = Vec::new();
    for path in files_in(folder, "wal").chain(files_in(folder, "snap")) {
        let read = File::open(&path).and_then(|file| file.take(HEAD_BYTES).read_to_end(&mut heads));
        read.trying_to(format_args!("read {}", path.display()))?;
    }
    let has = |sought: &[u8]| heads.windows(sought.len()).any(|bytes| bytes == sought);
    // Each file of etcd's log begins with a Protobuf message of the member's id and the cluster's.
    let is_of = |member: u64, cluster: u64| {
        has(&postcard::to_stdvec(&(0x08_u8, member, 0x10_u8, cluster)).expect("numbers have a binary form"))
    };
    let knows_it = |list: &MemberList| list.members.iter().any(|it| is_of(it.id, list.header.cluster_id));
    // Its first entries name its peers, as each snapshot does. Any others were added to the file, and have no say.
    let peers = members.iter().filter(|&member| member != returner && has(url(member.peer).as_bytes()));
    let others = Vec::from_iter(peers.map(|member| member.client));
    let answers = roll_call::call(credentials, &others).await;
    // Fewer may be the ones that were left behind.
    if answers.len() <= members.len() / 2 || answers.values().any(knows_it) {
        return Ok(());
    }
    Err(Error::Invalid(format!(
        "{} is not of the etcd that the other members have, as after a loss of etcd that it missed; move that folder \
         away, and start this member once with --replace. If it is the others whose disks \
         are not mounted, mend that instead",
        folder.display()
    )))
}

/// Removes a member that has lost its disk and adds it anew. Then start it with an empty folder, as joining the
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
        let advice = "with fewer than three members, etcd cannot outlive the loss of one; stop them, move their folders \
                      away, start them empty, and run `freewheel restore`";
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
            Ok(list) => return Ok(list.described_by(members)),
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

impl super::Records {
    /// The names of those that etcd is known to lack, or that have never started in it.
    pub async fn missing_among<'a>(&self, members: &'a [Member]) -> Vec<&'a str> {
        let list = self.gateway.call::<MemberList>("cluster/member/list", &json!({}), Repeat::Harmless).await;
        let is_missing = |member: &&Member| list.as_ref().is_ok_and(|list| !list.has_started(member));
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
    pub(super) fn has(&self, member: &Member) -> bool {
        self.members.iter().any(|it| it.is(member))
    }

    pub(super) fn has_started(&self, member: &Member) -> bool {
        self.members.iter().any(|it| it.is(member) && !it.client_urls.is_empty())
    }

    /// One that joins must name them all, even those that were taken out of the cluster file.
    pub(super) fn described_by(&self, members: &[Member]) -> Vec<Member> {
        let undescribed = |listed: &Listed| {
            let peer = listed.peer_urls.first()?.strip_prefix("https://")?.parse().ok()?;
            Some(Member { name: listed.id.to_string(), client: peer, peer })
        };
        let describe =
            |listed: &Listed| members.iter().find(|it| listed.is(it)).cloned().or_else(|| undescribed(listed));
        self.members.iter().filter_map(describe).collect()
    }
}

impl Listed {
    fn is(&self, member: &Member) -> bool {
        self.peer_urls.contains(&url(member.peer))
    }
}
