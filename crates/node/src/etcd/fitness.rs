//! What must be known of an etcd before anything starts on it.

use std::net::SocketAddr;

use serde::Deserialize;
use serde_json::json;

use super::{
    gateway::{Gateway, Repeat},
    identity,
    messages::{Operation, Txn, TxnResponse},
};
use crate::{Credentials, Error, Result};

/// Earlier ones give no answer over 4 MiB through their JSON gateway, and a single record may be larger.
const LEAST_VERSION: [u32; 3] = [3, 4, 17];

/// `version` is as etcd gives it, such as `3.4.23` or `3.6.0-rc.1`.
pub fn check_version(version: &str) -> Result<()> {
    let numbers = numbers_of(version);
    if numbers.is_empty() || numbers[..] >= LEAST_VERSION[..] {
        return Ok(());
    }
    let least = LEAST_VERSION.map(|it| it.to_string()).join(".");
    Err(Error::Invalid(format!("etcd {version} cannot serve a large catalog; install {least} or later")))
}

/// The flag with which a member takes a peer's certificate from any address. etcd 3.6 renamed it, and 3.7 dropped the old name.
pub fn skip_san_flag(version: &str) -> &'static str {
    match numbers_of(version)[..] >= [3, 6][..] {
        true => "--peer-skip-client-san-verification",
        false => "--experimental-peer-skip-client-san-verification",
    }
}

fn numbers_of(version: &str) -> Vec<u32> {
    version.split(['.', '-', '+']).map_while(|part| part.parse().ok()).collect()
}

/// For an etcd that was not started by Freewheel. One that does not say its version is let be.
pub(super) async fn check_running_version(gateway: &Gateway) -> Result<()> {
    #[derive(Deserialize)]
    struct Status {
        version: String,
    }
    let status = gateway.best().call::<Status>("maintenance/status", &json!({})).await;
    status.map_or(Ok(()), |status| check_version(&status.version))
}

/// Whether these members say now that they hold a cluster.
pub async fn holds_a_cluster(credentials: &Credentials, members: &[SocketAddr], prefix: &str) -> bool {
    let prefix = super::with_slash(prefix);
    let read = Txn { success: vec![Operation::get(&format!("{prefix}{}", identity::KEY))], ..Txn::default() };
    let answer = Gateway::new(credentials, members).call::<TxnResponse>("kv/txn", &read, Repeat::Harmless).await;
    answer.is_ok_and(|answer| answer.entries(&prefix).next().is_some())
}
