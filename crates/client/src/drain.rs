//! Retiring a machine.
//!
//! Its workers are taken from the roster, and not only from those that are seen alive: one that is down or still starting may
//! have the last copy of something.

use std::time::Duration;

use axum::http::Method;
use futures::future::join_all;
use tokio::time::timeout;

use super::{Call, Client};
use crate::{
    Error, Result,
    json::{Enrolled, Leaver, Worker},
};

/// A drain must not wait for a coordinator.
const SURVEY_PATIENCE: Duration = Duration::from_secs(5);

impl Client {
    /// Waits until every worker that has this machine's name, id or API has handed over its work and data. Gives their ids.
    pub async fn drain(&self, name: &str) -> Result<Vec<String>> {
        let (roster, seen) = tokio::join!(self.ask::<Vec<Enrolled>>(roster_call()), self.workers_at_work());
        let (mut roster, mut drained) = (roster?, Vec::new());
        let is_meant = |worker: &Enrolled| [&worker.machine, &worker.id, &worker.api].iter().any(|it| *it == name);
        // Nobody will answer under a former id, and the present one hands over the same folder.
        let is_vacated = |it: &mut Enrolled| it.moved && it.machine == name && seen.iter().all(|seen| seen.id != it.id);
        for worker in Vec::from_iter(roster.extract_if(.., is_vacated)) {
            self.forget(&worker.id).await?;
        }
        roster.extend(Vec::from_iter(seen.into_iter().filter(|worker| roster.iter().all(|it| it.id != worker.id))));
        loop {
            roster.retain(|worker| !drained.contains(&worker.id));
            let (leavers, others): (Vec<_>, Vec<_>) = roster.into_iter().partition(is_meant);
            match (leavers.is_empty(), drained.is_empty()) {
                (true, true) => return Err(Error::invalid(format!("no worker is {name}; see `freewheel workers`"))),
                (true, false) => return Ok(drained),
                (false, _) => self.drain_all(name, &leavers).await?,
            }
            drained.extend(leavers.into_iter().map(|worker| worker.id));
            // Another may have started there meanwhile.
            roster = self.roster_from(&others).await?;
        }
    }

    /// One that has returned after it was forgotten is given data a few seconds before it is back on the roster.
    async fn workers_at_work(&self) -> Vec<Enrolled> {
        let Ok(Ok(cluster)) = timeout(SURVEY_PATIENCE, self.cluster()).await else { return Vec::new() };
        let at_work = cluster.workers.into_iter().filter(|worker| worker.alive && !worker.draining);
        at_work.map(|Worker { id, site, machine, api, .. }| Enrolled { id, site, machine, api, moved: false }).collect()
    }

    async fn drain_all(&self, name: &str, leavers: &[Enrolled]) -> Result<()> {
        let outcomes = join_all(leavers.iter().map(|worker| self.drain_worker(worker))).await;
        let failures = leavers.iter().zip(outcomes).filter_map(|(worker, it)| Some((worker.id.as_str(), it.err()?)));
        let (left, errors): (Vec<_>, Vec<_>) = failures.unzip();
        let Some(error) = errors.first() else { return Ok(()) };
        if error.kind == crate::ErrorKind::Forbidden {
            return Err(error.clone());
        }
        Err(Error::unavailable(format!(
            "{name} is not drained, so keep its disks. Still to hand over: {} ({error}). Start any worker that is down \
             and drain again, or give up what it holds with `freewheel forget`",
            left.join(", ")
        )))
    }

    async fn drain_worker(&self, Enrolled { id, api, .. }: &Enrolled) -> Result<()> {
        let call = Call::new(Method::POST, "/v1/drain").query(Leaver { worker: Some(id.clone()) });
        let mut patience = self.patience();
        loop {
            match self.json_from(api, &call).await {
                Err(error) => patience.endure(error).await?,
                drained => return drained,
            }
        }
    }

    /// The workers that this client was told of may be the very ones that have left.
    async fn roster_from(&self, workers: &[Enrolled]) -> Result<Vec<Enrolled>> {
        let (call, mut patience) = (roster_call(), self.patience());
        for worker in workers.iter().cycle() {
            match self.json_from(&worker.api, &call).await {
                Err(error) => patience.endure(error).await?,
                roster => return roster,
            }
        }
        Ok(Vec::new())
    }
}

pub(super) fn roster_call() -> Call {
    Call::get("/v1/workers")
}
