//! How a guest joins its site and keeps in touch with it, and what any other worker does for one.
//!
//! A guest cannot reach the store. So a worker of its site writes there in its stead, and the revision of that write is
//! the guest's incarnation. The write begins after the guest has started, so it is later than any that its address has had.

use std::{collections::BTreeMap, time::Duration};

use super::Running;
use crate::{Config, Incarnation, Outcome, Time, Transaction, TransactionId, WorkerId, keys, post::Visit};

const ENQUIRY_GAP: Duration = Duration::from_millis(500);
const RETELLING_GAP: Duration = Duration::from_secs(5);
/// So many workers are asked at a time, since some may be down.
const ASKED_AT_ONCE: usize = 2;

/// The nonces of some guests.
type Party = BTreeMap<WorkerId, u64>;

#[derive(Default)]
pub(super) struct Visits {
    waiting: Party,
    /// One write serves all that had come before it.
    admitting: Option<(TransactionId, Party)>,
    /// The rest is a guest's own.
    enquiries: usize,
    next_enquiry: Time,
    next_retelling: Time,
}

impl Config {
    /// Those that a guest asks at its so-manyth attempt.
    pub(super) fn workers_to_ask(&self, attempt: usize) -> impl Iterator<Item = WorkerId> {
        let first = (self.nonce as u16 as usize + ASKED_AT_ONCE * attempt) % self.guest_of.len();
        self.guest_of.iter().copied().cycle().skip(first).take(ASKED_AT_ONCE.min(self.guest_of.len()))
    }
}

impl Running {
    pub(super) fn handle_visits(&mut self) {
        for (from, visit) in std::mem::take(&mut self.post.visits) {
            match (visit, self.config.is_guest()) {
                (Visit::Arrival { site, nonce }, false) if site == self.config.site => {
                    self.visits.waiting.insert(from, nonce);
                    self.admit_guests();
                }
                (Visit::WhoLeads, false) => {
                    let site = self.config.site.clone();
                    self.out.list.extend(self.directory.lead(&site).map(|lead| Visit::Lead { site, lead }.to(from)));
                }
                (Visit::Lead { site, lead }, true)
                    if !from.is_guest() && site == self.config.site && self.directory.lead(&site) < Some(lead) =>
                {
                    self.directory.learn_lead(&site, lead);
                    self.note_new_directory();
                    self.stirred = true;
                }
                _ => {}
            }
        }
    }

    fn admit_guests(&mut self) {
        if self.visits.admitting.is_none() && !self.visits.waiting.is_empty() {
            let writes = vec![(keys::VISIT.into(), Some(Default::default()))];
            let id = self.out.transact(|_| Transaction { writes, ..Transaction::default() });
            self.visits.admitting = Some((id, std::mem::take(&mut self.visits.waiting)));
        }
    }

    /// Returns whether the transaction was for guests.
    pub(super) fn welcome_guests(&mut self, id: TransactionId, outcome: Option<&Outcome>) -> bool {
        let Some((_, party)) = self.visits.admitting.take_if(|(admitting, _)| *admitting == id) else { return false };
        if let Some(outcome) = outcome {
            let (incarnation, lead) = (Incarnation(outcome.revision), self.directory.lead(&self.config.site));
            self.out
                .list
                .extend(party.into_iter().map(|(guest, nonce)| Visit::Welcome { nonce, incarnation, lead }.to(guest)));
        }
        self.admit_guests();
        true
    }

    /// What a guest does where another worker would think of claiming the lead's seat.
    pub(super) fn keep_in_touch(&mut self, now: Time, has_a_lead: bool) {
        let visits = &mut self.visits;
        if has_a_lead {
            visits.next_enquiry = now + ENQUIRY_GAP;
        } else if now >= visits.next_enquiry {
            (visits.next_enquiry, visits.enquiries) = (now + ENQUIRY_GAP, visits.enquiries + 1);
            // Those that it joined through may all have retired since.
            let heirs = self.bulletin.iter().flat_map(|it| it.heirs.iter().copied().cycle().nth(visits.enquiries % 6));
            let asked = self.config.workers_to_ask(visits.enquiries).chain(heirs);
            self.out.list.extend(asked.map(|worker| Visit::WhoLeads.to(worker)));
        }
        if let Some(lead) = self.directory.lead(&self.config.site).filter(|_| now >= visits.next_retelling) {
            visits.next_retelling = now + RETELLING_GAP;
            self.post.retell(lead.worker);
        }
    }
}
