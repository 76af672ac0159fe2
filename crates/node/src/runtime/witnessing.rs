//! Holding back what a client is told of the catalog, until a restored store could no longer take it back.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use freewheel_protocol::{Refusal, Request};
use tokio::time::sleep;

use super::{Handle, services::Store};

/// The other workers have this long to sync what was confirmed. After that, this worker's own disk will do: an answer
/// waits for no machine that has just been cut off, nor for the next coordinator.
const WITNESS_PATIENCE: Duration = Duration::from_secs(1);
/// If neither has it by then, the client had better ask another worker.
const LONGEST_WAIT: Duration = Duration::from_secs(2);

impl Handle {
    /// Returns once all that this worker has heard of the store's history is on disk.
    pub(super) async fn await_witnesses(&self) -> Result<(), Refusal> {
        let (shelf, witnessed) = (&self.0.services.shelf, &self.0.witnessed);
        let count = shelf.lineage().confirmations();
        if matches!(self.0.services.store, Store::Memory(_)) || witnessed.load(Relaxed) >= count {
            return Ok(());
        }
        let own_disk = async { tokio::join!(sleep(WITNESS_PATIENCE), shelf.has_synced(count)) };
        tokio::select! {
            answer = self.ask(Request::Witness(count), LONGEST_WAIT) => drop(answer?),
            _ = own_disk => {}
        }
        witnessed.fetch_max(count, Relaxed);
        Ok(())
    }
}
