//! What each running job is waiting for at this site, and from whom. This is for people, and nothing is decided by it.

use std::{collections::BTreeMap, time::Duration};

use super::{Lead, cast::Cast, members::Member};
use crate::{JobId, Time, WorkerId, notice::Heard, post::Post};

/// Shorter waits are the ordinary course of a job.
const WORTH_TELLING: Duration = Duration::from_secs(1);

impl Lead {
    pub(super) fn note_what_is_awaited(&mut self, now: Time, post: &Post) {
        let waits = Vec::from_iter(self.casts.values().map(|cast| self.what_is_awaited(cast, post)));
        for (cast, what) in self.casts.values_mut().zip(waits) {
            if what.as_ref() != cast.awaited.as_ref().map(|(what, _)| what) {
                cast.awaited = what.map(|what| (what, now));
            }
        }
    }

    pub(super) fn lasting_waits(&self, now: Time) -> BTreeMap<JobId, String> {
        let lasting = |cast: &Cast| cast.awaited.clone().filter(|(_, since)| now >= *since + WORTH_TELLING);
        self.casts.values().filter_map(|cast| Some((cast.work.run.job, lasting(cast)?.0))).collect()
    }

    fn what_is_awaited(&self, cast: &Cast, post: &Post) -> Option<String> {
        let (orders, run) = (self.planned.as_ref().filter(|_| cast.work.running)?, cast.work.run);
        let name = |worker| format!("worker {worker} on machine {}", self.members.machine_of(worker).unwrap_or("?"));
        // Its neighbours wait for a worker that is stuck, and so are behind too. It is the likelier one if it is sick.
        let behind = |is_done: &dyn Fn(&Heard, usize) -> bool| {
            let is_behind = |(worker, host): &(&WorkerId, &Member)| {
                let units = host.profile.units(run.track);
                let blocks = units.filter(|unit| unit.block().is_some()).count();
                blocks > 0 && !post.heard(**worker).is_some_and(|heard| is_done(heard, blocks))
            };
            let workers = self.members.hosts().filter(is_behind).map(|(&worker, _)| worker);
            workers.min_by_key(|worker| !self.lateness.stragglers.contains(worker)).map(name)
        };

        let has_swept = |heard: &Heard, blocks| {
            heard.pulse.as_ref().and_then(|it| it.of(run.run)).is_some_and(|it| it.progress.blocks as usize >= blocks)
        };
        let copy = || {
            let is_awaited =
                |dataset| orders.datasets.get(dataset).is_some_and(|order| order.awaited && order.model == run.model);
            let (blob, takers) = self.requests.keys().find(|(blob, _)| is_awaited(&blob.dataset))?;
            Some(format!("{} to store a copy of block {}", name(takers[0]), blob.block))
        };
        let tally = || {
            let snapshot = cast.work.snapshot.filter(|_| cast.tallied.is_empty())?.number;
            let has_tallied =
                |heard: &Heard, _| heard.tallied.iter().flat_map(|all| all.iter()).any(|it| it.snapshot == snapshot);
            Some(format!("{} to do its part of snapshot {snapshot}", behind(&has_tallied)?))
        };
        copy().or_else(|| Some(format!("{} to set up its blocks", behind(&has_swept)?))).or_else(tally)
    }
}
