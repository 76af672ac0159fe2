//! A worker's first dealings with etcd: whether it is the right one, and whether this build can read it.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use freewheel_model::Hash;
use freewheel_protocol::{Catalog, Entry, keys};

use super::{
    Etcd,
    gateway::{Gateway, Repeat},
    identity::{self, Identity},
    leadership::Leadership,
    messages::{Operation, Txn, TxnResponse},
    roll_call,
};
use crate::{Credentials, Error, Result, format};

pub const JOIN_GAP: Duration = Duration::from_millis(200);
/// A layout may have megabytes, so an answer holds only this many records.
const PAGE: u32 = 32;

impl Etcd {
    /// Waits until etcd answers. It must have an identity, and the `expected` one if there is any.
    pub async fn join(
        credentials: &Credentials,
        members: &[SocketAddr],
        prefix: &str,
        expected: Option<Hash>,
    ) -> Result<Self> {
        let gateway = Arc::new(Gateway::new(credentials, members));
        let prefix = super::with_slash(prefix);
        let key = format!("{prefix}{}", identity::KEY);
        let txn = Txn { success: vec![Operation::get(&key)], ..Txn::default() };
        let (identity, revision) = match identity_after(&gateway, &prefix, &txn, expected).await {
            Err(Error::StoreReplaced) => return Err(why_replaced(credentials, members).await),
            found => found?,
        };
        let (credentials, members) = (credentials.clone(), members.to_vec());
        super::fitness::check_running_version(&gateway).await?;
        Ok(Self {
            credentials,
            members,
            clients: super::Clients::beside(&gateway),
            gateway,
            prefix,
            identity,
            revision: revision.into(),
            leadership: Leadership::default(),
            upkeep: Arc::default(),
        })
    }
}

/// Some member has answered without this worker's identity.
pub(super) async fn why_replaced(credentials: &Credentials, members: &[SocketAddr]) -> Error {
    roll_call::absentees(credentials, members).await.err().unwrap_or(Error::StoreReplaced)
}

/// The identity that a transaction reads, if this worker can serve it, and the store's revision.
async fn identity_after(gateway: &Gateway, prefix: &str, txn: &Txn, expected: Option<Hash>) -> Result<(Identity, u64)> {
    let response = insist(gateway, txn).await;
    let revision = response.header.revision;
    let found = identity::unless_restoring(response.entries(prefix).next())?;
    let found = found.filter(|found| expected.is_none_or(|expected| expected == found.cluster));
    let found = found.ok_or(Error::StoreReplaced)?;
    format::check(found.format, "etcd").map(|()| (found, revision))
}

/// Several builds wrote the oldest format, each in its own way, so its number alone does not show that it can be read.
pub(super) async fn check_records(gateway: &Gateway, prefix: &str) -> Result<()> {
    for kind in keys::RECORDS.map(|kind| format!("{prefix}{kind}")) {
        let mut from = kind.clone();
        loop {
            let txn = Txn { success: vec![Operation::get_page(&kind, &from, false, PAGE)], ..Txn::default() };
            let page: Vec<Entry> = insist(gateway, &txn).await.entries(prefix).collect();
            Catalog::decode(&page).map_err(Error::StoreUnreadable)?;
            let Some(last) = page.get(PAGE as usize - 1) else { break };
            from = format!("{prefix}{}\0", last.key);
        }
    }
    Ok(())
}

async fn insist(gateway: &Gateway, txn: &Txn) -> TxnResponse {
    let mut failures = 0_u64;
    loop {
        match gateway.call("kv/txn", txn, Repeat::Harmless).await {
            Ok(response) => return response,
            Err(error) if failures % 50 == 5 => tracing::warn!("waiting for etcd: {error}"),
            Err(_) => {}
        }
        failures += 1;
        tokio::time::sleep(JOIN_GAP).await;
    }
}
