//! A worker's start. It says nothing to its peers until the store has given it an incarnation.

use super::{Outputs, beat::IDLE_BEAT};
use crate::{Config, Outcome, Output, Refusal, Request, RequestId, Time, Transaction, TransactionId, host::Host, keys};

pub(super) struct Registering {
    pub config: Config,
    pub host: Host,
    pub out: Outputs,
    attempt: Option<TransactionId>,
    pub next_attempt: Time,
    /// Clients' requests that came too early, each with its deadline.
    pub asked: Vec<(RequestId, Time, Request)>,
}

impl Registering {
    pub fn new(config: Config, host: Host) -> Self {
        Self { config, host, out: Outputs::default(), attempt: None, next_attempt: Time::ZERO, asked: Vec::new() }
    }

    /// The store gave no answer.
    pub fn handle_failure(&mut self, now: Time) {
        (self.attempt, self.next_attempt) = (None, now + IDLE_BEAT);
    }

    /// Whether its disk knows of something that the store does not.
    pub fn is_ahead_of(&self, store: &Outcome) -> bool {
        self.host.lineage().is_ahead_of(store, self.host.newest_dataset())
    }

    pub fn poll(&mut self, now: Time) -> Vec<Output> {
        for (id, ..) in self.asked.extract_if(.., |(_, deadline, _)| now >= *deadline) {
            self.out.push(Output::Reply(id, Err(Refusal::Unavailable)));
        }
        if now >= self.next_attempt {
            self.next_attempt = now + IDLE_BEAT;
            let writes = vec![(keys::worker(self.config.id), Some(self.config.registration()))];
            let reads = vec![keys::SEATS.into(), keys::LINEAGE.into()];
            let register = || self.out.transact(|_| Transaction { writes, reads, ..Transaction::default() });
            self.attempt.get_or_insert_with(register);
        }
        std::mem::take(&mut self.out.list)
    }
}
