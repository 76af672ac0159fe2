//! Asking one worker after another until one answers.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesOrdered};
use serde::de::DeserializeOwned;

use super::{Call, Client, Shared, detours::Way, transport};
use crate::{Result, hedge};

/// How many workers are asked the same thing at once, when the first are slow to answer.
pub(super) const MOST_ASKED: usize = 3;
/// So many endpoints are simply tried in turn. A longer list is searched for one that has a worker.
const FEW_ENDPOINTS: usize = 16;
/// Well within the usual limit on open files.
const MOST_PROBED: usize = 256;
const PROBE_LIMIT: Duration = Duration::from_secs(1);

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
        self.persist(|| self.ask_once(&call)).await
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
        let outcome = hedge::first_success(turns.map(attempt).collect()).await;
        if outcome.is_err() {
            self.pass_over_absent_endpoints().await;
        }
        let (turn, answer) = outcome?;
        self.shared.failovers.fetch_max(turn, Relaxed);
        transport::parse(&answer?)
    }

    /// Moves on to the first endpoint at which a process answers. A cluster file may list a scheduler's every node.
    ///
    /// They are probed in growing groups, so a worker that is there but refuses costs only one probe.
    pub(super) async fn pass_over_absent_endpoints(&self) {
        let (mut next, count) = (self.endpoint().turn, self.endpoints().len());
        let Some(_searching) = self.shared.endpoint_search.try_lock().ok().filter(|_| count > FEW_ENDPOINTS) else {
            return;
        };
        let (end, mut width) = (next + count, 1);
        while next < end {
            let probe = |turn| async move {
                let answer = self.probe(&Way::direct(self.endpoint_at(turn).api), PROBE_LIMIT).await;
                answer.err().is_none_or(|error| !error.is_passing()).then_some(turn)
            };
            let mut probes: FuturesOrdered<_> = (next..end.min(next + width)).map(probe).collect();
            while let Some(answered) = probes.next().await {
                if let Some(turn) = answered {
                    self.shared.failovers.fetch_max(turn, Relaxed);
                    return;
                }
            }
            (next, width) = (next + width, (4 * width).min(MOST_PROBED));
        }
    }

    pub(super) fn endpoint(&self) -> Endpoint<'_> {
        self.endpoint_at(self.shared.failovers.load(Relaxed))
    }

    fn endpoint_at(&self, turn: usize) -> Endpoint<'_> {
        let Shared { endpoints, failovers, .. } = &*self.shared;
        Endpoint { api: &endpoints[turn % endpoints.len()], turn, failovers }
    }
}
