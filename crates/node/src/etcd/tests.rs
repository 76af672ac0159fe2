//! Against real etcd processes.

use std::{
    fs,
    net::TcpListener,
    process::{Child, Command, Stdio},
};

use bytes::Bytes;
use freewheel_protocol::MemoryStore;
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};

use tempfile::{TempDir, tempdir};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{sleep, timeout},
};

use super::*;
use crate::{Error, transport::tests::own_host};

const PATIENCE: Duration = Duration::from_secs(60);

struct Cluster {
    folder: TempDir,
    credentials: Credentials,
    members: Vec<Member>,
    processes: Vec<Option<Child>>,
}

impl Cluster {
    fn start(size: usize) -> Self {
        let host = own_host();
        let sockets: Vec<_> = (0..2 * size).map(|_| TcpListener::bind((host, 0)).unwrap()).collect();
        let addresses: Vec<_> = sockets.into_iter().map(|socket| socket.local_addr().unwrap()).collect();
        let member = |at| Member { name: format!("m{at}"), client: addresses[2 * at], peer: addresses[2 * at + 1] };

        let folder = tempdir().unwrap();
        let credentials = Credentials::create(&folder.path().join("credentials"), &[host]).unwrap();
        let (members, processes) = ((0..size).map(member).collect(), (0..size).map(|_| None).collect());
        let mut cluster = Self { folder, credentials, members, processes };
        let entrance = Entrance::of_a_new_etcd();
        (0..size).for_each(|at| cluster.run(at, entrance));
        cluster
    }

    fn run(&mut self, at: usize, entrance: Entrance) {
        let (member, credentials) = (&self.members[at], &self.credentials);
        let arguments = member.arguments(&self.members, &self.folder.path().join(&member.name), credentials, entrance);
        let process = Command::new("etcd").args(arguments).stdout(Stdio::null()).stderr(Stdio::null()).spawn();
        self.processes[at] = Some(process.expect("these tests need etcd: `make test` installs it"));
    }

    fn kill(&mut self, at: usize) {
        if let Some(mut process) = self.processes[at].take() {
            process.kill().and_then(|()| process.wait()).unwrap();
        }
    }

    fn wipe(&mut self, at: usize) {
        self.kill(at);
        fs::remove_dir_all(self.folder.path().join(&self.members[at].name)).unwrap();
    }

    async fn join(&self, order: &[usize], prefix: &str, expected: Option<Hash>) -> Result<Etcd> {
        let members: Vec<_> = order.iter().map(|&at| self.members[at].client).collect();
        timeout(PATIENCE, Etcd::join(&self.credentials, &members, prefix, expected)).await.unwrap()
    }

    /// Founds a cluster, unless there is one, and joins it.
    async fn found(&self, order: &[usize], prefix: &str) -> Etcd {
        let members = Vec::from_iter(self.members.iter().map(|member| member.client));
        let records = Records::new(&self.credentials, &members, prefix);
        records.found(&self.credentials, &members, &Default::default(), PATIENCE).await.unwrap();
        self.join(order, prefix, None).await.unwrap()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        (0..self.members.len()).for_each(|at| self.kill(at));
    }
}

fn put(key: &str, value: &'static str) -> Transaction {
    Transaction { writes: vec![(key.into(), Some(value.into()))], ..Transaction::default() }
}

fn get(prefix: &str) -> Transaction {
    Transaction { reads: vec![prefix.into()], ..Transaction::default() }
}

async fn insist(etcd: &Etcd, transaction: Transaction) -> Result<Outcome> {
    let answered = async {
        loop {
            match etcd.transact(&transaction).await? {
                Some(outcome) => return Ok(outcome),
                None => sleep(JOIN_GAP).await,
            }
        }
    };
    timeout(PATIENCE, answered).await.unwrap()
}

#[tokio::test]
async fn etcd_behaves_as_the_store_that_the_simulator_uses() {
    let cluster = Cluster::start(1);
    insist(&cluster.found(&[0], "a/neighbour").await, put("k/1", "not ours")).await.unwrap();
    let (etcd, mut twin) = (cluster.found(&[0], "ours").await, MemoryStore::default());
    let base = insist(&etcd, get("k/")).await.unwrap().revision;

    let large = Bytes::from(vec![0xff; 2 << 20]);
    let values = [Some(Bytes::new()), Some(Bytes::from_static(b"\0\xfe")), None];
    for step in 0..120_usize {
        let key = |salt: usize| format!("k/{}", step / salt % 4);
        let current = twin.read(&key(3)).first().map_or(0, |entry| entry.revision);
        let guard = [current, current, 0, current + 1][step % 4];
        let value = if step == 60 { Some(large.clone()) } else { values[step % 3].clone() };
        let transaction = |base| Transaction {
            as_of: None,
            listed: (step % 2 == 0).then_some("k/"),
            may_lag: false,
            page: None,
            guard: Some((key(3), if guard == 0 { 0 } else { guard + base })),
            writes: vec![(key(5), value.clone()), ("step".into(), Some(step.to_string().into()))],
            reads: vec!["step".into(), "k/".into()],
            otherwise: vec![key(3)],
        };
        let seen = |outcome: Outcome, base| {
            let entries: Vec<_> =
                outcome.entries.into_iter().map(|entry| (entry.key, entry.value, entry.revision - base)).collect();
            (outcome.held, outcome.revision - base, entries)
        };
        let real = etcd.transact(&transaction(base)).await.unwrap().unwrap();
        assert!(seen(real, base) == seen(twin.transact(transaction(0)), 0), "they differ at step {step}");
    }
}

#[tokio::test]
async fn a_read_of_many_pages_gives_every_entry_as_it_was_at_one_revision() {
    let cluster = Cluster::start(1);
    let etcd = cluster.found(&[0], "").await;
    let all_at = |version: usize| {
        let entry = |at: usize| (format!("k/{at:04}"), Some(vec![version as u8; 1 + at / 995 * (700 << 10)].into()));
        Transaction { writes: (0..1000).map(entry).collect(), ..Transaction::default() }
    };
    insist(&etcd, all_at(0)).await.unwrap();
    for version in 1..5 {
        let (read, _) = tokio::join!(insist(&etcd, get("k/")), insist(&etcd, all_at(version)));
        let entries = read.unwrap().entries;
        assert!(entries.iter().map(|entry| entry.key.clone()).eq((0..1000).map(|at| format!("k/{at:04}"))));
        assert!(entries.iter().all(|entry| entry.value[0] == entries[0].value[0]));
    }
}

#[tokio::test]
async fn etcd_serves_only_callers_with_a_certificate_from_the_authority() {
    let cluster = Cluster::start(1);
    cluster.found(&[0], "").await;
    let (ours, mut roots) = (cluster.credentials.client(), RootCertStore::empty());
    roots.add(CertificateDer::from_pem_file(cluster.credentials.folder().join("authority.pem")).unwrap()).unwrap();
    let builder = ClientConfig::builder_with_provider(ours.crypto_provider().clone());
    let anonymous =
        builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots).with_no_client_auth();
    let (mut foreign, other) = (anonymous.clone(), Credentials::create(&cluster.folder.path().join("other"), &[]));
    foreign.client_auth_cert_resolver = other.unwrap().client().client_auth_cert_resolver.clone();

    let is_served = async |config: Arc<ClientConfig>, address| {
        let mut stream = crate::transport::dial(&config.into(), address, Credentials::etcd_name()).await.ok()?;
        stream.write_all(b"GET /version HTTP/1.0\r\n\r\n").await.ok()?;
        stream.read_u8().await.ok()
    };
    for address in [cluster.members[0].client, cluster.members[0].peer] {
        assert!(is_served(ours.clone(), address).await.is_some());
        assert!(is_served(anonymous.clone().into(), address).await.is_none());
        assert!(is_served(foreign.clone().into(), address).await.is_none());
    }
}

#[tokio::test]
async fn an_emptied_etcd_is_refused_by_running_and_by_restarted_workers() {
    let mut cluster = Cluster::start(1);
    let etcd = cluster.found(&[0], "").await;
    assert_eq!(cluster.found(&[0], "").await.identity(), etcd.identity());
    cluster.wipe(0);
    cluster.run(0, Entrance::of_a_new_etcd());

    assert!(matches!(cluster.join(&[0], "", Some(etcd.identity())).await, Err(Error::StoreReplaced)));
    assert!(matches!(insist(&etcd, get("catalog/")).await, Err(Error::StoreReplaced)));
    assert!(matches!(cluster.join(&[0], "", None).await, Err(Error::StoreReplaced)));
    // Nor does it help that a new cluster has been founded there.
    let newcomer = cluster.found(&[0], "").await;
    assert!(matches!(insist(&etcd, put("seat", "mine")).await, Err(Error::StoreReplaced)));
    assert!(insist(&newcomer, get("seat")).await.unwrap().entries.is_empty());
}

#[tokio::test]
async fn a_member_that_lost_its_disk_is_replaced_and_counts_again() {
    let mut cluster = Cluster::start(3);
    let etcd = cluster.found(&[0, 1, 2], "").await;
    insist(&etcd, put("k/before", "")).await.unwrap();
    cluster.wipe(0);
    insist(&etcd, put("k/during", "")).await.unwrap();

    replace_member(&cluster.credentials, &cluster.members, &cluster.members[0], &[]).await.unwrap();
    cluster.run(0, Entrance::Joining);
    let through_new_member = cluster.join(&[0], "", Some(etcd.identity())).await.unwrap();
    cluster.kill(1);
    insist(&etcd, put("k/after", "")).await.unwrap();
    assert_eq!(insist(&through_new_member, get("k/")).await.unwrap().entries.len(), 3);
}

#[tokio::test]
async fn leadership_follows_the_coordinator_and_loses_none_of_its_writes() {
    let cluster = Cluster::start(3);
    for order in [[0, 1, 2], [1, 2, 0]] {
        let etcd = cluster.found(&order, "").await;
        let commit = put(keys::RESERVATION, "");
        insist(&etcd, commit.clone()).await.unwrap();
        let leads = async {
            let status = async || leadership::status(&etcd.gateway.endpoints[0]).await;
            let mut pauses = [0, 10, 150, 300, 450].into_iter().map(Duration::from_millis).cycle();
            while !status().await.is_ok_and(|status| status.leader == status.header.member_id) {
                assert!(etcd.transact(&commit).await.unwrap().is_some());
                sleep(pauses.next().unwrap()).await;
            }
        };
        timeout(PATIENCE, leads).await.unwrap();
    }
}

#[tokio::test] // T1203
async fn a_crowd_of_clients_opens_few_connections_and_the_protocol_waits_for_none_of_them() {
    let cluster = Cluster::start(1);
    cluster.found(&[0], "ours").await;
    let (member, relay) = (cluster.members[0].client, tokio::net::TcpListener::bind((own_host(), 0)).await.unwrap());
    let (address, opened) = (relay.local_addr().unwrap(), Arc::new(AtomicU64::new(0)));
    let count = opened.clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = relay.accept().await {
            count.fetch_add(1, Relaxed);
            let Ok(mut far) = tokio::net::TcpStream::connect(member).await else { continue };
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    let etcd = timeout(PATIENCE, Etcd::join(&cluster.credentials, &[address], "ours", None)).await.unwrap().unwrap();
    let (etcd, mut calls, before) = (Arc::new(etcd), tokio::task::JoinSet::new(), opened.load(Relaxed));
    for _ in 0..300 {
        let etcd = etcd.clone();
        calls.spawn(async move { for_a_client(&etcd, put("j/1", "a client's")).await });
    }
    // A call that times out on a starved machine takes the idle connections with it.
    let failures = calls.join_all().await.iter().filter(|it| !matches!(it, Ok(Some(_)))).count();
    assert!((opened.load(Relaxed) - before) as usize <= gateway::CLIENT_CALLS_AT_ONCE * (2 + failures));

    let _all_turns = take_all_turns(&etcd).await;
    assert!(timeout(JOIN_GAP, for_a_client(&etcd, get("k/"))).await.is_err());
    assert!(insist(&etcd, put("k/1", "the coordinator's")).await.unwrap().held);
    timeout(PATIENCE, for_a_client(&etcd, Transaction { may_lag: true, ..get("k/") })).await.unwrap().unwrap();
}

async fn for_a_client(etcd: &Arc<Etcd>, transaction: Transaction) -> Result<Option<Outcome>> {
    etcd.clone().transact_for_a_client(&tokio::runtime::Handle::current(), transaction).await
}

async fn take_all_turns(etcd: &Etcd) -> tokio::sync::SemaphorePermit<'_> {
    etcd.clients.lanes[0].turns.acquire_many(gateway::CLIENT_CALLS_AT_ONCE as u32).await.unwrap()
}

#[tokio::test]
async fn reads_that_wait_together_each_get_what_they_would_alone_and_see_what_was_written_meanwhile() {
    let cluster = Cluster::start(1);
    let etcd = Arc::new(cluster.found(&[0], "ours").await);
    let reads = |prefixes: &[&str]| Transaction { reads: prefixes.iter().map(|&it| it.into()).collect(), ..get("") };
    let listing = |prefix| Transaction { listed: Some("k/"), ..get(prefix) };
    let all = [get("k/1"), reads(&["l/", "k/"]), listing("l/"), get("none"), listing("m/"), listing("l/"), get("k/10")];
    let seen = |it: Outcome| Vec::from_iter(it.entries.into_iter().map(|it| (it.key, it.value, it.revision)));

    let (all_turns, mut calls) = (take_all_turns(&etcd).await, Vec::new());
    for read in all.clone() {
        let etcd = etcd.clone();
        calls.push(tokio::spawn(async move { for_a_client(&etcd, read).await }));
    }
    for key in ["k/1", "k/10", "k/2", "l/1", "m/1"] {
        insist(&etcd, put(key, key)).await.unwrap();
    }
    drop(all_turns);
    for (read, call) in all.into_iter().zip(calls) {
        let together = call.await.unwrap().unwrap().expect("etcd is up");
        assert_eq!(seen(together), seen(insist(&etcd, read).await.unwrap()));
    }
}
