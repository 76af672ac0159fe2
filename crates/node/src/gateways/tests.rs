use std::{
    io::ErrorKind,
    net::{Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use freewheel_model::Hash;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    runtime::Runtime,
    sync::oneshot,
    time::{sleep, timeout},
};

use super::{heads::Pass, *};
use crate::transport;

const AUTHORITY: Hash = Hash([1; 32]);
const PATIENCE: Duration = Duration::from_secs(20);
const ANY_PORT: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 0);

fn at(site: &str, address: SocketAddr) -> SocketAddr {
    (alias(site, Ipv4Addr::LOCALHOST), address.port()).into()
}

async fn echo() -> SocketAddr {
    let listener = TcpListener::bind(ANY_PORT).await.unwrap();
    let address = listener.local_addr().unwrap();
    tokio::spawn(async move {
        loop {
            let (mut from, mut to) = listener.accept().await.unwrap().0.into_split();
            tokio::spawn(async move { tokio::io::copy(&mut from, &mut to).await });
        }
    });
    at("north", address)
}

fn forwarder(members: &[SocketAddr], seats: u64) -> Arc<Forwarder> {
    let (routes, targets) =
        (Routes::new(&GatewayMap::default(), AUTHORITY), members.iter().map(|&it| (it, inside(it))));
    Forwarder::with_seats(ANY_PORT, routes, targets.collect(), seats).unwrap()
}

fn gateway(members: &[SocketAddr], seats: u64) -> SocketAddr {
    let forwarder = forwarder(members, seats);
    tokio::spawn(forwarder.clone().serve());
    forwarder.address()
}

fn through(gateways: &[SocketAddr], authority: Hash) -> Routes {
    let sites = ["north", "south"].map(|site| (site.into(), gateways.iter().map(ToString::to_string).collect()));
    Routes::new(&GatewayMap { home: None, sites: sites.into() }, authority)
}

async fn echoes(wire: &mut Wire, length: usize) {
    let (sent, mut heard) = (Vec::from_iter((0..length).map(|at| (at % 251) as u8)), vec![0; length]);
    let (mut reader, mut writer) = tokio::io::split(wire);
    tokio::try_join!(writer.write_all(&sent), reader.read_exact(&mut heard)).unwrap();
    assert!(sent == heard);
}

async fn refusal(routes: &Routes, target: SocketAddr) -> std::io::Error {
    routes.connect(target).await.err().expect("it was let through")
}

#[test]
fn an_alias_never_changes() {
    let known = SocketAddr::new(alias("north", Ipv4Addr::new(10, 0, 0, 11)), 7700);
    assert_eq!(known.to_string(), "[fd66:7765:6bc1:8ff1::a00:b]:7700");
    assert_eq!(inside(known).to_string(), "10.0.0.11:7700");
    assert!(!is_alias("[fd66:7765:1:2:0:3:a00:b]:7700".parse().unwrap()));
}

#[tokio::test]
async fn only_the_clusters_callers_get_through_and_only_to_the_sites_members() {
    let (member, bystander) = (echo().await, echo().await);
    let gateways = [gateway(&[member], 100)];
    let ours = through(&gateways, AUTHORITY);
    echoes(&mut ours.connect(member).await.unwrap(), 5 << 20).await;
    for target in [bystander, at("south", member)] {
        assert!(refusal(&ours, target).await.to_string().contains("does not have that machine"));
    }
    assert!(refusal(&through(&gateways, Hash([2; 32])), member).await.to_string().contains("another authority"));
    assert!(refusal(&Routes::default(), member).await.to_string().contains("--cluster"));
}

#[tokio::test]
async fn a_dead_gateway_is_passed_over_and_is_not_taken_for_a_dead_worker() {
    let socket = transport::bind(ANY_PORT).unwrap();
    let (dead, member) = (socket.local_addr().unwrap(), echo().await);
    let live = gateway(&[member, at("north", dead)], 100);
    for _ in 0..20 {
        echoes(&mut through(&[dead, live], AUTHORITY).connect(member).await.unwrap(), 10).await;
    }
    let refused = async |gateway, target| refusal(&through(&[gateway], AUTHORITY), target).await.kind();
    assert_eq!(refused(live, at("north", dead)).await, ErrorKind::ConnectionRefused);
    assert_ne!(refused(dead, member).await, ErrorKind::ConnectionRefused);
}

#[tokio::test]
async fn the_tunnels_of_a_gateway_that_hangs_are_given_up_and_no_others() {
    let (member, (tell, told), (hang, hung)) = (echo().await, oneshot::channel(), oneshot::channel::<()>());
    // A runtime that nobody drives keeps its sockets open.
    let thread = std::thread::spawn(move || -> Runtime {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        runtime.block_on(async {
            tell.send(gateway(&[member], 100)).unwrap();
            hung.await.ok();
        });
        runtime
    });
    // The spare has no targets at first, so the tunnel is not its.
    let spare = forwarder(&[], 100);
    tokio::spawn(spare.clone().serve());
    let routes = through(&[told.await.unwrap(), spare.address()], AUTHORITY);
    let mut wire = routes.connect(member).await.unwrap();
    echoes(&mut wire, 10).await;
    spare.set_targets([(member, inside(member))].into());
    drop(hang);
    let runtime = thread.join().unwrap();
    assert_eq!(timeout(PATIENCE, wire.read_u8()).await.unwrap().unwrap_err().kind(), ErrorKind::TimedOut);
    let mut wire = routes.connect(member).await.unwrap();
    assert!(timeout(Duration::from_millis(2500), wire.read_u8()).await.is_err());
    echoes(&mut wire, 10).await;
    runtime.shutdown_background();
}

#[tokio::test]
async fn one_address_gets_at_most_half_of_the_seats_and_gives_them_back() {
    let member = echo().await;
    let gateway = gateway(&[member], 8);
    let (routes, mut held) = (through(&[gateway], AUTHORITY), Vec::new());
    for _ in 0..4 {
        held.push(routes.connect(member).await.unwrap());
    }
    assert!(refusal(&routes, member).await.to_string().contains("too many"));

    let mut other = transport::bind(([127, 0, 0, 2], 0).into()).unwrap().connect(gateway).await.unwrap();
    let request =
        format!("CONNECT {member} HTTP/1.1\r\nProxy-Authorization: {}\r\n\r\n!", Pass::of(AUTHORITY).header());
    other.write_all(request.as_bytes()).await.unwrap();
    assert!(heads::read(&mut other).await.unwrap().starts_with(b"HTTP/1.1 200"));
    assert_eq!(other.read_u8().await.unwrap(), b'!');

    drop(held);
    let admitted = async {
        while routes.connect(member).await.is_err() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    timeout(PATIENCE, admitted).await.unwrap();
}

#[tokio::test]
async fn nonsense_ends_its_own_connection() {
    let member = echo().await;
    let gateway = gateway(&[member], 100);
    for nonsense in [&b"\x16\x03\x01\r\n\r\n"[..], b"\r\n\r\n", b"GET / HTTP/1.1\r\n\r\n", &[b'a'; 5000]] {
        let mut stream = TcpStream::connect(gateway).await.unwrap();
        stream.write_all(nonsense).await.unwrap();
        let mut answer = Vec::new();
        timeout(PATIENCE, stream.read_to_end(&mut answer)).await.unwrap().ok();
        assert!(answer.is_empty() || answer.starts_with(b"HTTP/1.1 4"));
    }
    echoes(&mut through(&[gateway], AUTHORITY).connect(member).await.unwrap(), 10).await;
}
