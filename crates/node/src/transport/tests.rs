use std::{
    net::IpAddr,
    sync::{
        LazyLock,
        atomic::{AtomicU8, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use freewheel_protocol::{MAX_FRAME_BYTES, Refusal};
use rustls::{
    ClientConfig, RootCertStore,
    pki_types::{CertificateDer, pem::PemObject},
};
use tempfile::tempdir;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep, timeout},
};

use super::{blobs::Ask, *};
use crate::storage::tests::blob;

const CLUSTER: Hash = Hash([2; 32]);
const PATIENCE: Duration = Duration::from_secs(20);

/// The credentials, and the authority's certificate.
static OURS: LazyLock<(Credentials, CertificateDer)> = LazyLock::new(new_authority);

fn new_authority() -> (Credentials, CertificateDer<'static>) {
    let folder = tempdir().unwrap();
    let credentials = Credentials::create(folder.path(), &[]).unwrap();
    (credentials, CertificateDer::from_pem_file(folder.path().join("authority.pem")).unwrap())
}

/// An address that no other test has, so that none can take a port there between its choice and its use.
pub(crate) fn own_host() -> IpAddr {
    static GIVEN: AtomicU8 = AtomicU8::new(2);
    let [high, low] = (std::process::id() as u16).to_be_bytes();
    IpAddr::from([127, high, low, GIVEN.fetch_add(1, Ordering::Relaxed)])
}

pub(super) struct Peer {
    pub id: WorkerId,
    pub transport: Arc<Transport>,
    frames: mpsc::Receiver<Input>,
}

impl Peer {
    pub fn new() -> Self {
        Self::of(&OURS.0, CLUSTER, WorkerId::at(([127, 0, 0, 1], 0).into()))
    }

    fn of(credentials: &Credentials, cluster: Hash, address: WorkerId) -> Self {
        let (socket, (worker, frames)) = (bind(address.0).unwrap(), mpsc::channel(8));
        let named = if address.is_guest() { WorkerId::guest_at } else { WorkerId::at };
        let (id, shelf) = (named(socket.local_addr().unwrap()), Shelf::in_memory(mpsc::unbounded_channel().0));
        let transport =
            Transport::new(id, "north", cluster, credentials, shelf.into(), worker, super::Carriers::here());
        transport.listen(socket, credentials).unwrap();
        Self { id, transport, frames }
    }

    async fn next(&mut self) -> Input {
        timeout(PATIENCE, self.frames.recv()).await.unwrap().unwrap()
    }

    /// Also shows that nothing else was let through before.
    async fn still_hears_peers(&mut self) {
        Self::new().transport.send(self.id, "still there?".into());
        assert!(matches!(self.next().await, Input::Frame { frame, .. } if frame == "still there?"));
    }
}

async fn is_closed(mut stream: Outbound) {
    timeout(PATIENCE, stream.read_to_end(&mut Vec::new())).await.expect("the connection stays open").ok();
}

#[tokio::test]
async fn frames_of_every_size_arrive_whole_and_name_their_sender() {
    let (sender, mut receiver) = (Peer::new(), Peer::new());
    for length in [0, 1, 16 << 10, MAX_FRAME_BYTES] {
        let sent = blob(0, length).1;
        sender.transport.send(receiver.id, sent.clone());
        assert!(matches!(receiver.next().await, Input::Frame { from, frame } if from == sender.id && frame == sent));
    }
}

#[tokio::test]
async fn a_peer_that_dies_is_reported_without_another_send_and_heard_again_when_it_returns() {
    let (mut sender, (born, id), (kill, killed)) =
        (Peer::new(), tokio::sync::oneshot::channel(), std::sync::mpsc::channel());
    let process = std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            let mut peer = Peer::of(&OURS.0, CLUSTER, WorkerId::at((own_host(), 0).into()));
            born.send(peer.id).unwrap();
            peer.next().await;
        });
        killed.recv().unwrap()
    });
    let id = id.await.unwrap();
    sender.transport.send(id, "hello".into());
    kill.send(()).unwrap();
    assert!(matches!(sender.next().await, Input::Disconnected(peer) if peer == id));
    process.join().unwrap();
    // A process that another test is starting has a copy of the listening socket, until it has loaded its program.
    let freed = async {
        while bind(id.0).is_err() {
            sleep(Duration::from_millis(1)).await;
        }
    };
    timeout(PATIENCE, freed).await.expect("the dead peer keeps its port");

    let mut reborn = Peer::of(&OURS.0, CLUSTER, id);
    sender.transport.send(id, "again".into());
    assert!(matches!(reborn.next().await, Input::Frame { frame, .. } if frame == "again"));
}

#[tokio::test]
async fn a_caller_without_a_certificate_from_the_authority_is_refused() {
    let mut peer = Peer::new();
    let mut roots = RootCertStore::empty();
    roots.add(OURS.1.clone()).unwrap();
    let builder = ClientConfig::builder_with_provider(OURS.0.client().crypto_provider().clone());
    let anonymous =
        builder.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots).with_no_client_auth();
    let mut foreign = anonymous.clone();
    foreign.client_auth_cert_resolver = new_authority().0.client().client_auth_cert_resolver.clone();

    for config in [anonymous, foreign] {
        let mut stream = dial(&Arc::new(config).into(), peer.id.0, Credentials::server_name()).await.unwrap();
        Hello { cluster: CLUSTER, from: peer.id, purpose: Purpose::Frames }.write(&mut stream).await.ok();
        wire::write_message(&mut stream, &"let me in").await.ok();
        assert!(wire::read_welcome(&mut stream).await.is_err());
    }
    peer.still_hears_peers().await;
}

#[tokio::test]
async fn another_version_or_another_store_is_told_why_it_is_refused() {
    let mut peer = Peer::new();
    let mut stream = dial(&OURS.0.client().into(), peer.id.0, Credentials::server_name()).await.unwrap();
    stream.write_all(b"\x0b\0\0\0FREEWHEEL\xe7\x03").await.unwrap();
    assert!(wire::read_welcome(&mut stream).await.unwrap_err().to_string().contains("version 999"));

    let outsider = Peer::of(&OURS.0, Hash([3; 32]), WorkerId::at(([127, 0, 0, 1], 0).into()));
    let mut stream = outsider.transport.connect(peer.id, Purpose::Frames).await.unwrap();
    wire::write_message(&mut stream, &"let me in").await.unwrap();
    assert!(wire::read_welcome(&mut stream).await.unwrap_err().to_string().contains("different etcd"));
    peer.still_hears_peers().await;
}

#[tokio::test]
async fn silent_and_babbling_strangers_do_not_keep_peers_out() {
    let mut peer = Peer::new();
    let mut strangers = Vec::new();
    for number in 0..200 {
        let mut stranger = TcpStream::connect(peer.id.0).await.unwrap();
        stranger.write_all(&blob(number, number as usize % 50).1).await.unwrap();
        strangers.push(stranger);
    }
    peer.still_hears_peers().await;
}

#[tokio::test]
async fn a_length_over_the_limit_ends_the_connection() {
    let (hostile, mut peer) = (Peer::new(), Peer::new());
    let mut frames = hostile.transport.connect(peer.id, Purpose::Frames).await.unwrap();
    frames.write_u32_le(MAX_FRAME_BYTES as u32 + 1).await.unwrap();
    is_closed(frames).await;

    let mut blobs = hostile.transport.connect(peer.id, Purpose::Blobs).await.unwrap();
    wire::write_message(&mut blobs, &Ask::Offer(blob(0, 1).0, "north".into())).await.unwrap();
    blobs.write_u32_le(u32::MAX).await.unwrap();
    is_closed(blobs).await;
    peer.still_hears_peers().await;
}

#[tokio::test]
async fn a_blob_is_kept_only_if_it_matches_its_name() {
    let (sender, receiver, (name, bytes)) = (Peer::new(), Peer::new(), blob(0, 3_000_000));
    sender.transport.offer(receiver.id, name, Some(blob(1, 3_000_000).1.into())).await;
    assert!(!receiver.transport.shelf.holds(&name));
    assert!(matches!(sender.transport.fetch(receiver.id, name).await, Err(Refusal::NotFound(_))));

    sender.transport.offer(receiver.id, name, Some(bytes.clone().into())).await;
    assert_eq!(sender.transport.fetch(receiver.id, name).await.unwrap(), bytes);

    let (forged, _) = blob(2, 10);
    receiver.transport.shelf.save(forged, Bytes::from_static(b"forged")).await.unwrap();
    assert_eq!(sender.transport.fetch(receiver.id, forged).await, Err(Refusal::Unavailable));
}

#[tokio::test]
async fn a_copy_for_an_address_that_has_passed_to_another_site_is_declined() {
    let (receiver, (name, bytes)) = (Peer::new(), blob(0, 1000));
    for (site, is_kept) in [("south", false), ("north", true)] {
        let (id, shelf) = (WorkerId::at(([127, 0, 0, 1], 1).into()), Shelf::in_memory(mpsc::unbounded_channel().0));
        let sender =
            Transport::new(id, site, CLUSTER, &OURS.0, shelf.into(), mpsc::channel(1).0, super::Carriers::here());
        sender.offer(receiver.id, name, Some(bytes.clone().into())).await;
        assert_eq!(receiver.transport.shelf.holds(&name), is_kept);
    }
}

#[tokio::test]
async fn a_blob_too_large_to_make_room_for_at_once_arrives_whole() {
    let (sender, receiver, (name, bytes)) = (Peer::new(), Peer::new(), blob(0, blobs::TRUSTED_BYTES + 12_345));
    sender.transport.offer(receiver.id, name, Some(bytes.into())).await;
    assert!(receiver.transport.shelf.holds(&name));
}

#[tokio::test]
async fn a_peer_that_has_stalled_holds_up_only_its_own_blobs() {
    let (sender, receiver) = (Peer::new(), Peer::new());
    let stalled = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (mut to_stalled, mut to_receiver) = (tokio::task::JoinSet::new(), tokio::task::JoinSet::new());
    for (name, bytes) in (0..40).map(|block| blob(block, 10_000)) {
        sender.transport.shelf.save(name, bytes).await.unwrap();
        for (offers, to) in
            [(&mut to_stalled, WorkerId::at(stalled.local_addr().unwrap())), (&mut to_receiver, receiver.id)]
        {
            let transport = sender.transport.clone();
            offers.spawn(async move { transport.offer(to, name, None).await });
        }
    }
    to_receiver.join_all().await;
    assert_eq!(receiver.transport.shelf.holdings().len(), 40);
    assert!(to_stalled.try_join_next().is_none());
}

fn worker_and_guest() -> (Credentials, Credentials) {
    let folder = tempdir().unwrap();
    let worker = Credentials::create(folder.path(), &[]).unwrap();
    Credentials::create_for_guests(folder.path()).unwrap();
    (worker.among_peers().unwrap(), Credentials::load_as_guest(folder.path()).unwrap())
}

#[tokio::test]
async fn the_guests_key_answers_for_no_worker_and_fetches_nothing() {
    let ((workers, guests), any) = (worker_and_guest(), ([127, 0, 0, 1], 0).into());
    let mut worker = Peer::of(&workers, CLUSTER, WorkerId::at(any));
    let (name, bytes) = blob(0, 100);
    let impostor = Peer::of(&guests, CLUSTER, WorkerId::at(any));
    worker.transport.send(impostor.id, "for a worker".into());
    assert!(matches!(worker.next().await, Input::Disconnected(peer) if peer == impostor.id));

    let guest = Peer::of(&guests, CLUSTER, WorkerId::guest_at(any));
    guest.transport.offer(worker.id, name, Some(bytes.clone().into())).await;
    assert_eq!(guest.transport.fetch(worker.id, name).await, Err(Refusal::Unavailable));
    assert_eq!(Peer::of(&workers, CLUSTER, WorkerId::at(any)).transport.fetch(worker.id, name).await, Ok(bytes));
}
