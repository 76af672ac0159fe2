//! Getting back on the roster after being forgotten.
//!
//! A worker that hung or was cut off may be written off, and then return without a restart. Drains, losses and the guard
//! against backups all go by the roster, so they would overlook what it holds. Nobody can tell it when it is forgotten,
//! since it is out of reach then. So it looks for itself, at the nearest member of etcd.

use std::time::Duration;

use freewheel_protocol::{Refusal, Reply, Request, Transaction, keys};

use super::{
    Handle,
    driver::{Command, Life},
};

const BETWEEN_LOOKS: Duration = Duration::from_secs(5);
/// A larger site's workers look less often, unless they have been absent. So etcd's load does not grow with the fleet.
const LOOKERS: u32 = 50;
const PATIENCE: Duration = Duration::from_secs(4);

impl Handle {
    /// Never returns.
    pub async fn stay_on_the_roster(&self) {
        let mut harmless_absences = 0;
        for round in self.config().nonce >> 32.. {
            tokio::time::sleep(BETWEEN_LOOKS).await;
            let (reply, attendance) = tokio::sync::oneshot::channel();
            self.0.commands.send(Command::Attendance(reply)).ok();
            let (site_size, absences) = attendance.await.unwrap_or_default();
            let is_due = absences != harmless_absences || round % u64::from(1 + site_size / LOOKERS) == 0;
            if is_due && self.enrol_if_forgotten().await == Ok(true) {
                harmless_absences = absences;
            }
        }
    }

    /// Returns whether it was on the roster.
    async fn enrol_if_forgotten(&self) -> Result<bool, Refusal> {
        let key = keys::worker(self.config().id);
        let read = Transaction { reads: vec![key.clone()], may_lag: true, ..Transaction::default() };
        let is_enrolled = self.transact(read).await?.entries.iter().any(|entry| entry.key == key);
        // One that is drained has left the roster itself.
        if is_enrolled || !self.is_seen_alive().await? || !matches!(*self.0.life.borrow(), Life::Working) {
            return Ok(is_enrolled);
        }
        if self.transact(self.config().enrolment(0)).await?.held {
            tracing::warn!("this worker had been forgotten, and is back on the roster");
        }
        Ok(false)
    }

    /// One that reaches only etcd must stay forgotten, or the others would go on waiting for it.
    async fn is_seen_alive(&self) -> Result<bool, Refusal> {
        let site = self.config().site.clone();
        let Reply::Cluster(view) = self.ask(Request::Cluster, PATIENCE).await? else { return Ok(false) };
        let is_in_reach = view.sites.iter().any(|it| it.name == site && it.reachable);
        let Reply::Workers(workers, _) = self.ask(Request::Workers { site }, PATIENCE).await? else { return Ok(false) };
        Ok(is_in_reach && workers.iter().any(|it| it.id == self.config().id && it.alive))
    }
}
