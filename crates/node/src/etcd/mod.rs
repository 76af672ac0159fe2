//! etcd as the cluster's store, through its JSON gateway.
//!
//! Only transactions are used: no leases and no watches, which are where etcd 3.4 has its known faults. Each one also
//! checks the store's *identity*, a random number that `freewheel init` wrote, so that an etcd which has been emptied is
//! never taken for a cluster with nothing in it.

mod clients;
mod copied;
mod fitness;
mod founding;
mod gateway;
mod identity;
mod joining;
mod leadership;
mod member;
pub(crate) mod messages;
mod newcomer;
mod paging;
mod restoring;
mod roll_call;
mod space;
mod strays;
#[cfg(test)]
mod tests;
mod translation;
mod upgrading;
mod waiting;

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use clients::Clients;
pub use copied::{SpentAnchors, is_a_copy, is_set_aside};
pub use fitness::{check_version, holds_a_cluster, skip_san_flag};
pub use founding::Founding;
pub(crate) use founding::await_founding;
use freewheel_model::Hash;
use freewheel_protocol::{Outcome, Transaction, keys};
use gateway::{Gateway, Repeat};
use identity::Identity;
pub(crate) use joining::JOIN_GAP;
use leadership::Leadership;
pub use member::{Entrance, Member, check_returner, has_run_in, replace_member};
use messages::{Operation, Txn, TxnResponse};
pub use newcomer::{admit_newcomer, hold_back_a_copy};
pub use restoring::{Contents, Records, RestoreOptions, read_backup};
use space::Upkeep;
pub(crate) use space::is_half_full;
pub use space::make_room;
pub use upgrading::Upgrade;
pub use waiting::why_waiting;

use crate::{Credentials, Error, NodeOptions, Result, format};

/// A linearizable read through one member, on a new connection. It must find this cluster's identity.
pub(crate) async fn time_a_read(options: NodeOptions, cluster: Hash, member: SocketAddr) -> Result<Duration, String> {
    let (gateway, started) = (Gateway::new(&options.credentials, &[member]), std::time::Instant::now());
    let prefix = with_slash(&options.prefix);
    let txn = Txn { success: vec![Operation::get(&format!("{prefix}{}", identity::KEY))], ..Txn::default() };
    let found = match gateway.call::<TxnResponse>("kv/txn", &txn, Repeat::Harmless).await {
        Ok(response) => response.entries(&prefix).next().and_then(|entry| Identity::parse(&entry.value)),
        Err(gateway::Failure::Unsent(_, why) | gateway::Failure::Unknown(_, why)) => return Err(why),
    };
    match found {
        Some(found) if found.cluster == cluster => Ok(started.elapsed()),
        _ => Err("it is of another etcd, without this cluster's records; if it was added later, stop it".into()),
    }
}

/// Whether this member says that etcd has run out of space.
pub(crate) async fn is_full(credentials: Credentials, member: SocketAddr) -> bool {
    let status = leadership::status(Gateway::new(&credentials, &[member]).best()).await;
    status.is_ok_and(|status| status.errors.iter().any(|error| error.contains(space::ALARM)))
}

fn with_slash(prefix: &str) -> String {
    format!("{}/", prefix.trim_end_matches('/'))
}

pub(crate) struct Etcd {
    credentials: Credentials,
    members: Vec<SocketAddr>,
    /// For the protocol, and so for the coordinator.
    gateway: Arc<Gateway>,
    clients: Clients,
    prefix: String,
    identity: Identity,
    /// The latest that an answer has shown.
    revision: AtomicU64,
    leadership: Leadership,
    upkeep: Arc<Upkeep>,
}

impl Etcd {
    pub fn identity(&self) -> Hash {
        self.identity.cluster
    }

    /// Nothing may then be stored, until an [upgrade](Upgrade).
    pub fn has_earlier_format(&self) -> bool {
        self.identity.format < format::FORMAT
    }

    /// As the nearest member has it now.
    pub async fn measure_space(&self) -> Option<freewheel_protocol::StoreSpace> {
        space::measure(&self.gateway).await.ok()
    }

    /// What a worker shows its peers. It changes with a restore, after which terms and incarnations begin again.
    pub fn epoch(&self) -> Hash {
        self.identity.epoch.unwrap_or(self.identity.cluster)
    }

    /// At this worker's last measurement, which only a coordinator makes.
    pub fn was_short_of_space(&self) -> bool {
        self.upkeep.space().is_some_and(|space| space.is_short())
    }

    /// `None` if the outcome is unknown.
    pub async fn transact(&self, transaction: &Transaction) -> Result<Option<Outcome>> {
        self.transact_through(&self.gateway, transaction).await
    }

    async fn transact_through(&self, gateway: &Gateway, transaction: &Transaction) -> Result<Option<Outcome>> {
        match self.attempt(gateway, transaction).await {
            // A member of an earlier etcd may have been left running. It answers only what needs no majority.
            Err(_) if transaction.may_lag => {
                self.attempt(gateway, &Transaction { may_lag: false, ..transaction.clone() }).await
            }
            outcome => outcome,
        }
    }

    async fn attempt(&self, gateway: &Gateway, transaction: &Transaction) -> Result<Option<Outcome>> {
        let known = self.revision.load(Relaxed);
        let writes = !transaction.writes.is_empty();
        let (repeat, _steady) =
            if writes { (Repeat::Never, Some(self.leadership.steady().await)) } else { (Repeat::Harmless, None) };
        let txn = translation::translate(&self.prefix, Some(self.identity), transaction);
        let response = match gateway.transact_in_pages(&txn, repeat).await {
            Ok(response) => response,
            Err(error) => {
                tracing::warn!("no answer from etcd: {error}");
                return Ok(None);
            }
        };
        let (held, revision) = (response.succeeded, response.header.revision);
        let mut entries = response.entries(&self.prefix);
        if !held {
            let found = entries.next().filter(|entry| entry.key == identity::KEY);
            let found = identity::unless_restoring(found)?;
            if let Some(found) = found.filter(|found| found.cluster == self.identity.cluster) {
                format::check(found.format, "etcd")?;
                if found.epoch != self.identity.epoch {
                    return Err(Error::StoreRestored);
                }
            }
            if found != Some(self.identity) {
                return Err(joining::why_replaced(&self.credentials, &self.members).await);
            }
        }
        if revision < known {
            // A member that was paused can do this for a moment. One restored from a backup does it for long.
            tracing::warn!("etcd has gone back from revision {known} to {revision}, so its answer is ignored");
            return Ok(None);
        }
        self.revision.fetch_max(revision, Relaxed);
        // Only the coordinator makes this write, so two sites never pull for long.
        if held && transaction.writes.iter().any(|(key, _)| key == keys::RESERVATION) {
            self.leadership.attract(&self.gateway);
            self.upkeep.note_write(&self.gateway, revision, &transaction.writes);
            if let Err(error) = self.upkeep.keep_up(&self.gateway, revision).await {
                tracing::debug!("etcd was not tended: {error}");
            }
        }
        Ok(Some(Outcome { held, revision, entries: entries.collect(), space: self.upkeep.space() }))
    }
}
