//! Deciding when to claim a seat: a site's lead, or the coordinator.
//!
//! A claim is a compare-and-swap on the term of the holder that the claimant knows of. A rash one is therefore harmless:
//! it either deposes that holder, or fails and brings back the name of the real one. There is no lease, since nothing
//! that must be right depends on a holder being the only one.
//!
//! Claims that the store does not answer would pile up in it, and keep it from recovering. So a
//! candidate for a site's lead then only *probes* it with reads, backing off, until it answers again.

use std::time::Duration;

use super::directory::Holder;
use crate::{Time, Transaction, TransactionId, WorkerId, keys};

/// Time for a holder that we have just heard of to learn that it has won, and to say so.
const GRACE: Duration = Duration::from_millis(1200);
const RETRY: Duration = Duration::from_millis(200);
const LONGEST_BACKOFF: Duration = Duration::from_secs(60);

#[derive(Debug)]
pub(super) struct Seat {
    key: String,
    holder: Option<Holder>,
    /// Ends early when the holder shows that it knows of its seat.
    grace_ends: Time,
    vacant_since: Option<Time>,
    claim: Option<TransactionId>,
    /// The probe that is under way, and the pause that follows if it gets no answer.
    probe: Option<(TransactionId, Duration)>,
    /// How many claims and probes in a row have had no answer.
    unanswered: u32,
    next_claim: Time,
}

/// How a seat's holder stands, as far as this worker can see.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Standing {
    InOffice,
    /// It has asked this worker to take its place.
    Abdicating,
    /// It is in office, but a slow link parts it from most voters, which are at this worker's site.
    Misplaced,
    /// It is silent, or does not say that it holds the seat, or there is none.
    Absent,
}

impl Seat {
    pub fn new(key: String) -> Self {
        Self {
            key,
            holder: None,
            grace_ends: Time::ZERO,
            vacant_since: None,
            claim: None,
            probe: None,
            unanswered: 0,
            next_claim: Time::ZERO,
        }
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
            (self.vacant_since, self.unanswered) = (None, 0);
            self.next_claim = self.next_claim.min(now + RETRY);
            return false;
        }
        let vacant_since = *self.vacant_since.get_or_insert(now);
        // Nobody else is waiting for an empty seat, or for one that this worker has lost track of.
        let uncontested = holder.is_none_or(|holder| holder.worker == me);
        let due = uncontested || now >= vacant_since.max(self.grace_ends) + delay;
        due && self.claim.is_none() && self.probe.is_none() && now >= self.next_claim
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
            ..Transaction::default()
        }
    }

    pub fn doubts_the_store(&self) -> bool {
        self.unanswered > 0
    }

    /// The pause after each that fails doubles, up to `longest`, and is scaled by this worker's `jitter`.
    pub fn probe(&mut self, id: TransactionId, longest: Duration, jitter: f64) -> Transaction {
        let pause = RETRY * 2_u32.pow(self.unanswered.min(16));
        self.probe = Some((id, pause.min(longest).min(LONGEST_BACKOFF).mul_f64(jitter)));
        Transaction { reads: vec![keys::SEATS.into()], ..Transaction::default() }
    }

    /// Whether this transaction was the claim.
    pub fn settle(&mut self, now: Time, id: TransactionId, was_answered: bool) -> bool {
        let was_the_claim = self.claim.take_if(|claim| *claim == id).is_some();
        let pause = match self.probe.take_if(|(probe, _)| *probe == id) {
            Some((_, pause)) => pause * u32::from(!was_answered),
            None if was_the_claim => RETRY,
            None => return false,
        };
        self.unanswered = if was_answered { 0 } else { self.unanswered + 1 };
        self.next_claim = now + pause;
        was_the_claim
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Term;

    #[test]
    fn a_new_holder_has_time_to_take_office_unless_it_is_abdicating() {
        let [me, worker] = [1, 2].map(|port| WorkerId::at(([127, 0, 0, 1], port).into()));
        let holder = Some(Holder { term: Term(1), worker });
        let is_due =
            |standing| Seat::new("lead".into()).is_due(Time::from_secs(1), me, holder, standing, Duration::ZERO);
        assert_eq!([Standing::InOffice, Standing::Absent, Standing::Abdicating].map(is_due), [false, false, true]);
    }
}
