//! The calls that a worker makes for its clients. However many clients there are, etcd gets only a few calls at a time,
//! on warm connections that are not the protocol's. A flood of them then delays no write of the coordinator's.

use std::sync::Arc;

use freewheel_protocol::{Outcome, Transaction};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{
    Etcd,
    gateway::{CLIENT_CALLS_AT_ONCE, Gateway},
};
use crate::Result;

pub(super) struct Clients {
    gateway: Gateway,
    turns: Arc<Semaphore>,
    /// Apart, since these must be answered while all the others wait for a majority.
    turns_to_lag: Arc<Semaphore>,
}

impl Clients {
    pub fn beside(protocols: &Gateway) -> Self {
        let [turns, turns_to_lag] = [(); 2].map(|()| Arc::new(Semaphore::new(CLIENT_CALLS_AT_ONCE)));
        Self { gateway: protocols.with_other_connections(), turns, turns_to_lag }
    }
}

impl Etcd {
    /// A client that gives up while it waits here leaves no call behind.
    pub async fn await_turn(&self, transaction: &Transaction) -> OwnedSemaphorePermit {
        let turns = if transaction.may_lag { &self.clients.turns_to_lag } else { &self.clients.turns };
        turns.clone().acquire_owned().await.expect("it is never closed")
    }

    pub async fn transact_in_turn(
        &self,
        _turn: OwnedSemaphorePermit,
        transaction: &Transaction,
    ) -> Result<Option<Outcome>> {
        self.transact_through(&self.clients.gateway, transaction).await
    }
}
