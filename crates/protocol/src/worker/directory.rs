//! Who holds which seat, as far as this worker knows. Later terms replace earlier ones, so anyone may pass it on.

use std::{collections::BTreeMap, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Entry, Term, WorkerId, keys, notice::Orders, post::Post};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Directory {
    pub coordinator: Option<Holder>,
    pub leads: BTreeMap<String, Holder>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Holder {
    pub term: Term,
    pub worker: WorkerId,
}

impl Directory {
    /// The present coordinator's. One that coordinates again may not have been heard from since its last term.
    pub fn orders<'a>(&self, post: &'a Post) -> Option<&'a Arc<Orders>> {
        let holder = self.coordinator?;
        post.heard(holder.worker)?.orders.as_ref().filter(|orders| orders.term >= holder.term)
    }

    pub fn of_site(site: &str, lead: Holder) -> Self {
        Self { coordinator: None, leads: [(site.to_owned(), lead)].into() }
    }

    pub fn lead(&self, site: &str) -> Option<Holder> {
        self.leads.get(site).copied()
    }

    pub fn learn_lead(&mut self, site: &str, holder: Holder) {
        if self.lead(site) < Some(holder) {
            self.leads.insert(site.to_owned(), holder);
        }
    }

    pub fn learn_from_peer(&mut self, other: &Self) {
        self.coordinator = self.coordinator.max(other.coordinator);
        other.leads.iter().for_each(|(site, &holder)| self.learn_lead(site, holder));
    }

    pub fn learn_from_store(&mut self, entries: &[Entry]) {
        for entry in entries.iter().filter(|entry| entry.key.starts_with(keys::SEATS)) {
            let Ok(worker) = serde_json::from_slice(&entry.value) else { continue };
            let holder = Holder { term: Term(entry.revision), worker };
            match entry.key.strip_prefix(keys::LEAD_SEATS) {
                Some(site) => self.learn_lead(site, holder),
                None => self.coordinator = self.coordinator.max(Some(holder)),
            }
        }
    }
}
