//! Holding back what a client is told of the catalog, until most of the [voters](freewheel_protocol::Voters) stand behind it.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use freewheel_protocol::{Refusal, Reply, Request};

use super::{Handle, driver::Life, services::Store};

/// Time to pass over a worker or a site that has just fallen silent, or to find the next lead.
const LONGEST_WAIT: Duration = Duration::from_secs(4);

impl Handle {
    /// Returns once most voters have synced this version, or without one all that this worker has heard of.
    pub(super) async fn await_witnesses(&self, version: Option<u64>) -> Result<(), Refusal> {
        let (shelf, witnessed) = (&self.0.services.shelf, &self.0.witnessed);
        let count = version.unwrap_or_else(|| shelf.lineage().confirmations());
        if witnessed.load(Relaxed) < count {
            self.ask_voters(Request::Witness(count)).await?;
            witnessed.fetch_max(count, Relaxed);
        }
        Ok(())
    }

    /// A version beyond which no client had been told of any when this was called. This worker's lineage then includes it.
    pub(super) async fn vouched_version(&self) -> Result<u64, Refusal> {
        Ok(if let Reply::Version(version) = self.ask_voters(Request::Vouch).await? { version } else { 0 })
    }

    async fn ask_voters(&self, request: Request) -> Result<Reply, Refusal> {
        if matches!(self.0.services.store, Store::Memory(_)) {
            return Ok(Reply::Done);
        }
        let reply = self.ask(request, LONGEST_WAIT).await.map_err(|_| Refusal::Unwitnessed)?;
        // The reply's lineage ends this worker if it is of another history than the one that was read.
        if matches!(*self.0.life.borrow(), Life::Failed(_)) { Err(Refusal::Unavailable) } else { Ok(reply) }
    }
}
