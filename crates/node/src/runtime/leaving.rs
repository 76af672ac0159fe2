//! Putting off a drain while the site cannot do without the worker.
//!
//! A leaver takes no data and its copies do not count. So with too few other machines, its site could store nothing.

use std::{collections::BTreeSet, time::Duration};

use freewheel_protocol::{Reply, Request, WorkerView};
use tokio::time::{Instant, sleep};

use super::{Handle, driver::Command};

const BETWEEN_LOOKS: Duration = Duration::from_secs(1);
/// A machine may be back in a moment, and to turn back moves units and data.
const GRACE: Duration = Duration::from_secs(10);

impl Handle {
    /// Never returns.
    pub(super) async fn drain_whenever_it_can_be_spared(&self) {
        let mut is_needed = self.is_needed_beside(|_| true).await == Some(true);
        loop {
            if is_needed {
                tracing::warn!("the drain is put off, until the site has two other machines that can store its data");
            }
            while is_needed {
                sleep(BETWEEN_LOOKS).await;
                is_needed = self.is_needed_beside(|other| !other.draining).await != Some(false);
            }
            self.0.commands.send(Command::Drain).ok();
            let mut spared_at = Instant::now();
            while !is_needed {
                sleep(BETWEEN_LOOKS).await;
                // Of machines that drain at once, those with the last names turn back.
                match self.is_needed_beside(|other| !other.draining || other.machine > self.config().machine).await {
                    Some(true) => is_needed = spared_at.elapsed() >= GRACE,
                    Some(false) => spared_at = Instant::now(),
                    None => {}
                }
            }
            self.0.commands.send(Command::Stay).ok();
        }
    }

    /// Whether the workers that can take its data, and are to stay, are on too few machines, if its lead answers.
    async fn is_needed_beside(&self, stays: impl Fn(&WorkerView) -> bool) -> Option<bool> {
        let own = self.config();
        let reply = self.ask(Request::Workers { site: own.site.clone() }, BETWEEN_LOOKS).await;
        let Ok(Reply::Workers(workers, _)) = reply else { return None };
        let others = workers.iter().filter(|it| it.alive && it.can_store && it.machine != own.machine && stays(it));
        Some(BTreeSet::from_iter(others.map(|it| &it.machine)).len() < own.copies && self.has_any_blob())
    }
}
