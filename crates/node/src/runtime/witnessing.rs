//! Holding back what a client is told of the catalog, until a restored store could no longer take it back.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use freewheel_protocol::{Refusal, Request};

use super::{Handle, services::Store};

/// Time to pass over a worker or a site that has just fallen silent, or to find the next coordinator.
const LONGEST_WAIT: Duration = Duration::from_secs(4);

impl Handle {
    /// Returns once this version is on enough disks, or without one all that this worker has heard of.
    pub(super) async fn await_witnesses(&self, version: Option<u64>) -> Result<(), Refusal> {
        let (shelf, witnessed) = (&self.0.services.shelf, &self.0.witnessed);
        let count = version.unwrap_or_else(|| shelf.lineage().confirmations());
        if matches!(self.0.services.store, Store::Memory(_)) || witnessed.load(Relaxed) >= count {
            return Ok(());
        }
        self.ask(Request::Witness(count), LONGEST_WAIT).await.map_err(|_| Refusal::Unwitnessed)?;
        witnessed.fetch_max(count, Relaxed);
        Ok(())
    }
}
