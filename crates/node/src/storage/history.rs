//! The longest [`Lineage`] that a worker has heard of, and getting it onto its disk.

use std::{sync::Arc, time::Duration};

use freewheel_protocol::{Input, Lineage};
use tokio::{sync::watch, time::timeout};

use super::{Shelf, disk::Disk, off_thread};
use crate::{Error, Result};

const RETRY: Duration = Duration::from_secs(1);
/// A version that the disk has not taken in this time goes to the [annex](super::annex).
const OVERDUE: Duration = Duration::from_secs(1);

pub(super) struct History {
    heard: watch::Sender<Arc<Lineage>>,
    /// What was on the disk when the worker started.
    at_start: Arc<Lineage>,
    /// How many confirmations it has now.
    on_disk: watch::Sender<u64>,
}

impl History {
    pub fn new(heard: Lineage, at_start: Lineage) -> Self {
        let on_disk = watch::Sender::new(at_start.confirmations());
        Self { heard: watch::Sender::new(heard.into()), at_start: at_start.into(), on_disk }
    }
}

impl Shelf {
    pub fn lineage(&self) -> Arc<Lineage> {
        self.history.heard.borrow().clone()
    }

    pub fn remembers_since(&self) -> Option<u64> {
        self.disk.as_ref()?.folder.remembers_since()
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
                self.note_on_disk(confirmations);
                continue;
            };
            if !std::mem::replace(&mut is_failing, true) {
                tracing::error!("{error}");
            }
            self.tell(Input::SaveFailed { reason: error.to_string() });
            if disk.clone().run(move |disk| disk.folder.remember_in_place(&again)).await {
                self.note_on_disk(confirmations);
            }
            timeout(RETRY, heard.wait_for(|heard| heard.confirmations() > confirmations)).await.ok();
        }
    }

    fn note_on_disk(&self, confirmations: u64) {
        self.history.on_disk.send_replace(confirmations);
        self.tell(Input::Remembered(confirmations));
    }

    /// Stands in for the disk whenever that is behind, for as long as the worker runs.
    pub async fn keep_the_annex(self: Arc<Self>) {
        let Some(disk) = &self.disk else { return };
        let (mut heard, mut on_disk) = (self.history.heard.subscribe(), self.history.on_disk.subscribe());
        // An earlier run may have left one.
        let (mut annexed, mut has_warned) = (Some(heard.borrow().confirmations()), false);
        loop {
            let (latest, synced) = (heard.borrow_and_update().clone(), *on_disk.borrow_and_update());
            let (count, disk) = (latest.confirmations(), disk.clone());
            if annexed.take_if(|annexed| synced >= *annexed).is_some() {
                off_thread(move || disk.folder.remove_the_annex()).await;
            } else if synced == 0 || count <= annexed.unwrap_or(synced) {
                tokio::select! {
                    _ = heard.changed() => {}
                    _ = on_disk.changed() => {}
                }
            } else if annexed.is_some() || timeout(OVERDUE, on_disk.wait_for(|&it| it >= count)).await.is_err() {
                match off_thread(move || disk.folder.remember_in_the_annex(&latest)).await {
                    Ok(()) => self.tell(Input::RememberedElsewhere(*annexed.insert(count))),
                    Err(error) => {
                        if !std::mem::replace(&mut has_warned, true) {
                            tracing::warn!("the disk is slow, and the folder of credentials cannot stand in: {error}");
                        }
                        tokio::time::sleep(RETRY).await;
                    }
                }
            }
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
