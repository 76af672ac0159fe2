//! Deciding when to claim a seat: a site's lead, or the coordinator.
//!
//! A claim is a compare-and-swap on the term of the holder that the claimant knows of. A rash one is therefore harmless:
//! it either deposes that holder, or fails and brings back the name of the real one. There is no lease, since nothing
//! that must be right depends on a holder being the only one.

use std::time::Duration;

use super::directory::Holder;
use crate::{Time, Transaction, TransactionId, WorkerId, keys};

/// Time for a holder that we have just heard of to learn that it has won, and to say so.
const GRACE: Duration = Duration::from_millis(1200);
const RETRY: Duration = Duration::from_millis(200);

#[derive(Debug)]
pub(super) struct Seat {
    key: String,
    holder: Option<Holder>,
    /// Ends early when the holder shows that it knows of its seat.
    grace_ends: Time,
    vacant_since: Option<Time>,
    claim: Option<TransactionId>,
    next_claim: Time,
}

/// How a seat's holder stands, as far as this worker can see.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Standing {
    InOffice,
    /// It has asked this worker to take its place.
    Abdicating,
    /// It is silent, or does not say that it holds the seat, or there is none.
    Absent,
}

impl Seat {
    pub fn new(key: String) -> Self {
        Self { key, holder: None, grace_ends: Time::ZERO, vacant_since: None, claim: None, next_claim: Time::ZERO }
    }

    /// Whether it is this worker's turn to claim. `delay` gives the better candidates their chance first.
    pub fn is_due(
        &mut self,
        now: Time,
        me: WorkerId,
        holder: Option<Holder>,
        standing: Standing,
        delay: Duration,
    ) -> bool {
        if holder != self.holder {
            (self.holder, self.grace_ends, self.vacant_since) = (holder, now + GRACE, None);
        }
        if standing != Standing::Absent {
            self.grace_ends = now;
        }
        if standing == Standing::InOffice {
            self.vacant_since = None;
            return false;
        }
        let vacant_since = *self.vacant_since.get_or_insert(now);
        // Nobody else is waiting for an empty seat, or for one that this worker has lost track of.
        let uncontested = holder.is_none_or(|holder| holder.worker == me);
        let due = uncontested || now >= vacant_since.max(self.grace_ends) + delay;
        due && self.claim.is_none() && now >= self.next_claim
    }

    pub fn is_vacant(&self) -> bool {
        self.vacant_since.is_some()
    }

    pub fn claim(&mut self, id: TransactionId, me: WorkerId) -> Transaction {
        self.claim = Some(id);
        let name = serde_json::to_vec(&me).expect("an address has a JSON form");
        Transaction {
            guard: Some((self.key.clone(), self.holder.map_or(0, |holder| holder.term.0))),
            writes: vec![(self.key.clone(), Some(name.into()))],
            reads: vec![keys::SEATS.into()],
            otherwise: vec![keys::SEATS.into()],
            may_lag: false,
        }
    }

    /// Whether this transaction was the claim.
    pub fn settle(&mut self, now: Time, id: TransactionId) -> bool {
        let settled = self.claim.take_if(|claim| *claim == id).is_some();
        if settled {
            self.next_claim = now + RETRY;
        }
        settled
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Term;

    #[test]
    fn a_new_holder_has_time_to_take_office_unless_it_is_abdicating() {
        let [me, worker] = [1, 2].map(|port| WorkerId(([127, 0, 0, 1], port).into()));
        let holder = Some(Holder { term: Term(1), worker });
        let is_due =
            |standing| Seat::new("lead".into()).is_due(Time::from_secs(1), me, holder, standing, Duration::ZERO);
        assert_eq!([Standing::InOffice, Standing::Absent, Standing::Abdicating].map(is_due), [false, false, true]);
    }
}
