//! The calls that a worker makes for its clients. However many clients there are, etcd gets only a few calls at a time,
//! on warm connections that are not the protocol's. A flood of them then delays no write of the coordinator's.
//!
//! Reads that wait for a turn go together in the next call. That begins after each of them came, so each is as fresh as it
//! would be alone, and none waits for longer than one call takes.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::{Arc, Mutex},
};

use freewheel_protocol::{Outcome, Transaction};
use tokio::{
    runtime,
    sync::{Semaphore, oneshot},
};

use super::{
    Etcd,
    gateway::{CLIENT_CALLS_AT_ONCE, Gateway},
};
use crate::Result;

/// In one call. Each may bring a page of large records.
const MOST_PREFIXES: usize = 128;

pub(super) struct Clients {
    gateway: Gateway,
    /// Those that may lag are apart, since they must be answered while all the others wait for a majority.
    pub lanes: [Lane; 2],
}

pub(super) struct Lane {
    pub turns: Semaphore,
    waiting: Mutex<VecDeque<Call>>,
}

type Call = (Transaction, oneshot::Sender<Result<Option<Outcome>>>);

impl Clients {
    pub fn beside(protocols: &Gateway) -> Self {
        let lane = |()| Lane { turns: Semaphore::new(CLIENT_CALLS_AT_ONCE), waiting: Mutex::default() };
        Self { gateway: protocols.with_other_connections(), lanes: [(); 2].map(lane) }
    }
}

impl Lane {
    /// One transaction for the call that has waited longest and for all that can go with it.
    fn take_next(&self) -> Option<(Transaction, Vec<Call>)> {
        let mut waiting = self.waiting.lock().expect("no holder of the lock panics");
        waiting.retain(|(_, answer)| !answer.is_closed());
        let first = waiting.pop_front()?;
        let (mut joint, mut calls) = (first.0.clone(), vec![first]);
        let mut prefixes = BTreeSet::from_iter(joint.reads.iter().cloned());
        for call in std::mem::take(&mut *waiting) {
            if go_together(&joint, &call.0) && prefixes.len() + call.0.reads.len() <= MOST_PREFIXES {
                joint.reads.extend(call.0.reads.iter().filter(|&it| prefixes.insert(it.clone())).cloned());
                calls.push(call);
            } else {
                waiting.push_back(call);
            }
        }
        Some((joint, calls))
    }
}

/// A listed entry has no value, so it could not be told from an empty one that another has read.
fn go_together(one: &Transaction, other: &Transaction) -> bool {
    let only_reads = |it: &Transaction| it.guard.is_none() && it.writes.is_empty() && it.page.is_none();
    only_reads(one)
        && only_reads(other)
        && (one.as_of, one.listed) == (other.as_of, other.listed)
        && (one.listed.is_none() || one.reads == other.reads)
}

/// Gives each call what it would have read alone.
fn hand_out(joint: &Transaction, outcome: &Result<Option<Outcome>>, calls: Vec<Call>) {
    let found = outcome.iter().flatten().flat_map(|it| &it.entries);
    let by_key = BTreeMap::from_iter(found.map(|it| (it.key.as_str(), it)));
    let with = |prefix: &String| {
        let from = by_key.range(prefix.as_str()..).map(|(_, &entry)| entry);
        Vec::from_iter(from.take_while(|it| it.key.starts_with(prefix)).cloned())
    };
    for (own, answer) in calls {
        _ = answer.send(match outcome {
            &Ok(Some(Outcome { held, revision, space, .. })) if own.reads != joint.reads => {
                Ok(Some(Outcome { held, revision, space, entries: own.reads.iter().flat_map(with).collect() }))
            }
            whole => whole.clone(),
        });
    }
}

impl Etcd {
    /// The call is made on `runtime`. A client that gives up before its turn leaves none behind.
    pub async fn transact_for_a_client(
        self: Arc<Self>,
        runtime: &runtime::Handle,
        transaction: Transaction,
    ) -> Result<Option<Outcome>> {
        let (lane, (answer, answered)) = (usize::from(transaction.may_lag), oneshot::channel());
        self.clients.lanes[lane].waiting.lock().expect("no holder of the lock panics").push_back((transaction, answer));
        runtime.spawn(async move {
            let lane = &self.clients.lanes[lane];
            let _turn = lane.turns.acquire().await;
            if let Some((joint, calls)) = lane.take_next() {
                hand_out(&joint, &self.transact_through(&self.clients.gateway, &joint).await, calls);
            }
        });
        answered.await.unwrap_or(Ok(None))
    }
}
