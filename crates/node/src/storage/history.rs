//! The longest [`Lineage`] that a worker has heard of, and getting it onto its disk.

use std::{sync::Arc, time::Duration};

use freewheel_protocol::{Input, Lineage};
use tokio::{sync::watch, time::timeout};

use super::Shelf;
use crate::{Error, Result};

const RETRY: Duration = Duration::from_secs(1);

pub(super) struct History {
    heard: watch::Sender<Arc<Lineage>>,
    /// How many of its confirmations were on the disk when the worker started.
    at_start: u64,
}

impl History {
    pub fn new(on_disk: Lineage) -> Self {
        Self { at_start: on_disk.confirmations(), heard: watch::Sender::new(Arc::new(on_disk)) }
    }
}

impl Shelf {
    pub fn lineage(&self) -> Arc<Lineage> {
        self.history.heard.borrow().clone()
    }

    /// Takes note of a lineage if it goes beyond what is known. One of another history is an error.
    pub fn remember(&self, lineage: Arc<Lineage>) -> Result<()> {
        let mut has_forked = false;
        self.history.heard.send_if_modified(|known| {
            has_forked = lineage.has_forked_from(known);
            let is_news = !has_forked && lineage.confirmations() > known.confirmations();
            if is_news {
                *known = lineage;
            }
            is_news
        });
        if has_forked { Err(Error::StoreRolledBack) } else { Ok(()) }
    }

    /// Writes whichever lineage is the latest, for as long as the worker runs.
    pub async fn keep_history(self: Arc<Self>) {
        let (Some(disk), mut heard, mut is_failing) = (&self.disk, self.history.heard.subscribe(), false) else {
            return;
        };
        let mut written = self.history.at_start;
        while heard.wait_for(|heard| heard.confirmations() > written).await.is_ok() {
            let lineage = self.lineage();
            let (confirmations, again) = (lineage.confirmations(), lineage.clone());
            let Err(error) = disk.clone().run(move |disk| disk.folder.remember(&lineage)).await else {
                (written, is_failing) = (confirmations, false);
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
