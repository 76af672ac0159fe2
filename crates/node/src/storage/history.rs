//! The longest [`Lineage`] that a worker has heard of, and getting it onto its disk.

use std::{sync::Arc, time::Duration};

use freewheel_protocol::{Input, Lineage};
use tokio::{sync::watch, time::sleep};

use super::Shelf;
use crate::{Error, Result};

const RETRY: Duration = Duration::from_secs(1);

pub(super) struct History {
    heard: watch::Sender<Arc<Lineage>>,
    /// How many of its confirmations are on the disk.
    synced: watch::Sender<u64>,
}

impl History {
    pub fn new(on_disk: Lineage) -> Self {
        Self { synced: watch::Sender::new(on_disk.confirmations()), heard: watch::Sender::new(Arc::new(on_disk)) }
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

    pub async fn has_synced(&self, confirmations: u64) {
        self.history.synced.subscribe().wait_for(|&synced| synced >= confirmations).await.ok();
    }

    /// Writes whichever lineage is the latest, for as long as the worker runs.
    pub async fn keep_history(self: Arc<Self>) {
        let (Some(disk), mut heard, mut is_failing) = (&self.disk, self.history.heard.subscribe(), false) else {
            return;
        };
        while heard.wait_for(|heard| heard.confirmations() > *self.history.synced.borrow()).await.is_ok() {
            let lineage = Lineage::clone(&self.lineage());
            let confirmations = lineage.confirmations();
            match disk.clone().run(move |disk| disk.folder.remember(lineage)).await {
                Ok(()) => {
                    is_failing = false;
                    self.history.synced.send_replace(confirmations);
                    self.tell(Input::Remembered(confirmations));
                }
                Err(error) => {
                    if !std::mem::replace(&mut is_failing, true) {
                        tracing::error!("{error}");
                    }
                    self.tell(Input::SaveFailed { reason: error.to_string() });
                    sleep(RETRY).await;
                }
            }
        }
    }
}
