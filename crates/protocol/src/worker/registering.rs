//! A worker's start. It says nothing to its peers until the store has given it an incarnation.

use super::{Outputs, Replica, beat::IDLE_BEAT};
use crate::{
    Config, Outcome, Output, Refusal, Request, RequestId, Time, Transaction, TransactionId, host::Host, keys,
    post::Visit,
};

const VISITS_PER_WARNING: usize = 75;

pub(super) struct Registering {
    pub config: Config,
    pub host: Host,
    pub replica: Replica,
    pub out: Outputs,
    step: Step,
    attempt: Option<TransactionId>,
    /// How often it has [asked to join](super::visits), if it is a guest.
    visits: usize,
    pub next_attempt: Time,
    /// Clients' requests that came too early, each with its deadline.
    pub asked: Vec<(RequestId, Time, Request)>,
}

#[derive(Clone, Copy)]
enum Step {
    Reading,
    /// If its entry still has this revision. It may have been forgotten meanwhile, and then it joins anew.
    Writing {
        revision: u64,
    },
}

impl Registering {
    pub fn new(config: Config, host: Host) -> Self {
        Self {
            config,
            host,
            replica: Replica::default(),
            out: Outputs::default(),
            step: Step::Reading,
            attempt: None,
            visits: 0,
            next_attempt: Time::ZERO,
            asked: Vec::new(),
        }
    }

    /// The store gave no answer.
    pub fn handle_failure(&mut self, now: Time) {
        (self.attempt, self.next_attempt) = (None, now + IDLE_BEAT);
    }

    /// Returns whether it is registered.
    pub fn handle_outcome(&mut self, now: Time, outcome: &Outcome) -> bool {
        self.step = match self.step {
            Step::Writing { .. } if outcome.held && self.is_ahead_of(outcome) => {
                self.out.push(Output::StoreRolledBack);
                return false;
            }
            Step::Writing { .. } if outcome.held => return true,
            Step::Reading | Step::Writing { .. } => {
                let entry = outcome.entries.iter().find(|entry| entry.key == keys::worker(self.config.id));
                Step::Writing { revision: entry.map_or(0, |it| it.revision) }
            }
        };
        (self.attempt, self.next_attempt) = (None, now);
        false
    }

    /// Whether its disk knows of something that the store does not.
    fn is_ahead_of(&self, store: &Outcome) -> bool {
        self.host.lineage().is_ahead_of(store, self.host.newest_dataset())
    }

    pub fn poll(&mut self, now: Time) -> Vec<Output> {
        for (id, ..) in self.asked.extract_if(.., |(_, deadline, _)| now >= *deadline) {
            self.out.push(Output::Reply(id, Err(Refusal::Unavailable)));
        }
        if now >= self.next_attempt {
            self.next_attempt = now + IDLE_BEAT;
            if self.config.is_guest() {
                let arrival = Visit::Arrival { site: self.config.site.clone(), nonce: self.config.nonce };
                self.out.list.extend(self.config.workers_to_ask(self.visits).map(|worker| arrival.clone().to(worker)));
                self.visits += 1;
                if self.visits % VISITS_PER_WARNING == VISITS_PER_WARNING / 4 {
                    tracing::warn!(
                        "waiting to join: the workers must be able to call this guest at {}, and etcd needs a majority",
                        self.config.id
                    );
                }
            } else {
                let transaction = self.transaction();
                self.attempt.get_or_insert_with(|| self.out.transact(|_| transaction));
            }
        }
        std::mem::take(&mut self.out.list)
    }

    fn transaction(&self) -> Transaction {
        match self.step {
            Step::Reading => Transaction { reads: vec![keys::worker(self.config.id)], ..Transaction::default() },
            Step::Writing { revision } => self.config.enrolment(revision),
        }
    }
}
