//! The longest [`Lineage`] that a worker has heard of, and getting it onto its disk.

use std::{sync::Arc, time::Duration};

use freewheel_protocol::{Input, Lineage, VoterId};
use tokio::{sync::watch, time::timeout};

use super::{Shelf, disk::Disk};
use crate::{Error, Result};

const RETRY: Duration = Duration::from_secs(1);

pub(super) struct History {
    heard: watch::Sender<Arc<Lineage>>,
    /// What was on the disk when the worker started.
    at_start: Arc<Lineage>,
}

impl History {
    pub fn new(at_start: Lineage) -> Self {
        let at_start = Arc::new(at_start);
        Self { heard: watch::Sender::new(at_start.clone()), at_start }
    }
}

impl Shelf {
    pub fn lineage(&self) -> Arc<Lineage> {
        self.history.heard.borrow().clone()
    }

    pub fn remembers_since(&self) -> Option<u64> {
        self.disk.as_ref()?.folder.remembers_since()
    }

    pub fn voter_ids(&self) -> Vec<VoterId> {
        self.disk.as_ref().map(|disk| disk.folder.voter_ids()).unwrap_or_default()
    }

    /// Takes note of a lineage if it goes beyond what is known. One of another history is an error.
    pub fn remember(&self, lineage: Arc<Lineage>) -> Result<()> {
        let mut has_forked = false;
        self.history.heard.send_modify(|known| {
            has_forked = lineage.has_forked_from(known);
            if !has_forked && lineage.confirmations() > known.confirmations() {
                *known = lineage;
            }
        });
        if has_forked { Err(Error::StoreRolledBack) } else { Ok(()) }
    }

    /// Writes whichever lineage is the latest, for as long as the worker runs.
    pub async fn keep_history(self: Arc<Self>) {
        let (Some(disk), mut heard, mut is_failing) = (&self.disk, self.history.heard.subscribe(), false) else {
            return;
        };
        let mut written = self.history.at_start.clone();
        while let Ok(record) = heard.wait_for(|heard| *heard != written).await.map(|heard| heard.clone()) {
            let (confirmations, again, copy) = (record.confirmations(), record.clone(), record.clone());
            let Err(error) = disk.clone().run(move |disk| disk.remember(&copy)).await else {
                (written, is_failing) = (record, false);
                self.tell(Input::Remembered(confirmations));
                continue;
            };
            if !std::mem::replace(&mut is_failing, true) {
                tracing::error!("{error}");
            }
            self.tell(Input::SaveFailed { reason: error.to_string() });
            if disk.clone().run(move |disk| disk.folder.remember_in_place(&again)).await {
                self.tell(Input::Remembered(confirmations));
            }
            timeout(RETRY, heard.wait_for(|heard| heard.confirmations() > confirmations)).await.ok();
        }
    }
}

impl Disk {
    /// The record must be where the blobs are. In a folder that has taken their place it would guard nothing.
    fn remember(&self, lineage: &Lineage) -> Result<()> {
        if self.is_in_place() != Some(true) {
            return Err(Error::Invalid(format!(
                "{} is no longer where it was; mount that disk again, or restart the worker if it has been replaced",
                self.blobs.display()
            )));
        }
        self.folder.remember(lineage)
    }
}
