//! A way in for the fuzzer, to what a gateway makes of a caller's request. No connection is made.

use std::{
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::{Arc, LazyLock},
};

use freewheel_model::Hash;
use tokio::runtime::{Builder, Runtime};

use super::{Forwarder, Wish};
use crate::gateways::{GatewayMap, Routes};

pub struct Gateway {
    pub pass: String,
    forwarder: Arc<Forwarder>,
    _runtime: Runtime,
}

impl Gateway {
    pub const MEMBER: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7700);

    pub fn shared() -> &'static Self {
        static SHARED: LazyLock<Gateway> = LazyLock::new(|| {
            let runtime = Builder::new_current_thread().enable_io().build().expect("a runtime can start");
            let (routes, member) = (Routes::new(&GatewayMap::default(), Hash::default()), Gateway::MEMBER);
            let pass = routes.pass.header();
            let bound =
                runtime.block_on(async { Forwarder::bind((member.ip(), 0).into(), routes, [(member, member)].into()) });
            Gateway { pass, forwarder: bound.expect("a port is free"), _runtime: runtime }
        });
        &SHARED
    }

    pub fn sound_head(&self) -> String {
        format!("CONNECT {} HTTP/1.1\r\n{}: {}\r\n\r\n", Self::MEMBER, super::AUTHORIZATION, self.pass)
    }

    pub fn opens_a_tunnel(&self, head: &[u8]) -> bool {
        matches!(self.forwarder.wish(head), Ok(Wish::Tunnel(..)))
    }
}

#[test]
fn the_fuzzers_request_is_granted() {
    assert!(Gateway::shared().opens_a_tunnel(Gateway::shared().sound_head().as_bytes()));
}
