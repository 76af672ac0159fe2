//! Holding back what a client is told of the catalog, until a restored store could no longer take it back.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use freewheel_protocol::{Refusal, Request};

use super::{Handle, services::Store};

/// Time to pass over a worker or a site that has just fallen silent, or to find the next coordinator.
const LONGEST_WAIT: Duration = Duration::from_secs(4);

impl Handle {
    /// Returns once all that this worker has heard of the store's history is on enough disks.
    pub(super) async fn await_witnesses(&self) -> Result<(), Refusal> {
        let (shelf, witnessed) = (&self.0.services.shelf, &self.0.witnessed);
        let count = shelf.lineage().confirmations();
        if matches!(self.0.services.store, Store::Memory(_)) || witnessed.load(Relaxed) >= count {
            return Ok(());
        }
        self.ask(Request::Witness(count), LONGEST_WAIT).await.map_err(|_| Refusal::Unwitnessed)?;
        witnessed.fetch_max(count, Relaxed);
        Ok(())
    }
}
