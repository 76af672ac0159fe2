//! Asking one worker after another until one answers.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use serde::de::DeserializeOwned;

use super::{Call, Client, Shared, transport};
use crate::{Result, hedge};

/// How many workers are asked the same thing at once, when the first are slow to answer.
pub(super) const MOST_ASKED: usize = 3;

#[derive(Clone, Copy)]
pub(super) struct Endpoint<'a> {
    pub api: &'a str,
    pub turn: usize,
    failovers: &'a AtomicUsize,
}

impl Endpoint<'_> {
    /// Many requests that fail together move on by one endpoint.
    pub fn give_up(&self) {
        self.failovers.fetch_max(self.turn + 1, Relaxed);
    }
}

impl Client {
    pub(super) async fn ask<T: DeserializeOwned>(&self, call: Call) -> Result<T> {
        let mut patience = self.patience();
        loop {
            match self.ask_once(&call).await {
                Err(error) => patience.endure(error).await?,
                answer => return answer,
            }
        }
    }

    /// Asks the endpoint in use, and turns to the next if it is of no help. A read that is slow is hedged.
    pub(super) async fn ask_once<T: DeserializeOwned>(&self, call: &Call) -> Result<T> {
        let call = &call.clone().direct();
        let (first, hedged) = (self.endpoint().turn, MOST_ASKED.min(self.endpoints().len()));
        let attempt = |turn| async move {
            let endpoint = self.endpoint_at(turn);
            match self.bytes_from(endpoint.api, call).await {
                Err(error) if error.is_passing() => {
                    endpoint.give_up();
                    Err(error)
                }
                answer => Ok((turn, answer)),
            }
        };
        let turns = first..first + if call.is_read() { hedged } else { 1 };
        let (turn, answer) = hedge::first_success(turns.map(attempt).collect()).await?;
        self.shared.failovers.fetch_max(turn, Relaxed);
        transport::parse(&answer?)
    }

    pub(super) fn endpoint(&self) -> Endpoint<'_> {
        self.endpoint_at(self.shared.failovers.load(Relaxed))
    }

    fn endpoint_at(&self, turn: usize) -> Endpoint<'_> {
        let Shared { endpoints, failovers, .. } = &*self.shared;
        Endpoint { api: &endpoints[turn % endpoints.len()], turn, failovers }
    }
}
