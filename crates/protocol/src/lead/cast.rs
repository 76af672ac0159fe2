//! Who runs each unit of the current set-up right now, and with which blobs.
//!
//! Any choice of one version of each block is a valid vector, so a unit is given to a successor on mere suspicion. If
//! its former host lives on, the successor's later tenure makes its letters the ones that count.

use std::collections::BTreeMap;

use freewheel_iteration::UnitId;

use super::{
    Lead,
    plan::{Plan, URGENT_COPY},
};
use crate::{
    BlobName, DatasetId, RunId, SetupId, WorkerId,
    notice::{Duty, Guessing, Orders, Routes, RunOrder, Tenure},
    post::Post,
};

#[derive(Default)]
pub(super) struct Cast {
    pub setup: SetupId,
    pub parts: BTreeMap<UnitId, Part>,
    tenures: u64,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Part {
    pub host: Option<WorkerId>,
    tenure: Tenure,
    /// The latest run in which it had a host, and the one that its present host joined late.
    hosted_in: RunId,
    late_in: Option<RunId>,
}

impl Cast {
    pub fn lose(&mut self, worker: WorkerId) {
        for part in self.parts.values_mut() {
            part.host.take_if(|host| *host == worker);
        }
    }

    pub fn routes(&self) -> Routes {
        let hosts = self.parts.iter().filter_map(|(&unit, part)| Some((unit, part.host?))).collect();
        Routes { setup: self.setup, hosts }
    }

    fn assign(&mut self, term: crate::Term, unit: UnitId, host: WorkerId, run: RunId, late: bool) {
        self.tenures += 1;
        let tenure = Tenure { term, count: self.tenures };
        self.parts.insert(unit, Part { host: Some(host), tenure, hosted_in: run, late_in: late.then_some(run) });
    }
}

impl Lead {
    /// Starts on a new set-up. Units that are running already, under an earlier lead, stay where they are.
    pub(super) fn adopt(&mut self, run: RunOrder) {
        (self.cast.setup, self.cast.parts) = (run.setup, BTreeMap::new());
        let placement = self.placements.get_mut(&run.model).expect("the run's model is placed");
        let mut claims = Vec::new();
        for (&worker, member) in self.members.alive.iter().filter(|(id, _)| !self.members.is_unfit_to_host(**id)) {
            if member.profile.run.is_some_and(|theirs| theirs.setup == run.setup) {
                claims.extend(member.profile.units.iter().map(|&(unit, tenure)| (tenure, unit, worker)));
            }
        }
        claims.sort();
        for (_, unit, worker) in claims {
            if let Some(place) = placement.units.get_mut(&unit) {
                place.home = Some(worker);
                self.cast.assign(self.term, unit, worker, run.run, false);
            }
        }
    }

    /// A worker that was wrongly suspected still has its units. It gets back those whose successors have yet to sweep.
    pub(super) fn reinstate(&mut self, worker: WorkerId, post: &Post) -> Option<()> {
        let (run, profile) = (self.planned.as_ref()?.work.run?, self.members.usable_profile(worker)?);
        let placement = self
            .placements
            .get_mut(&run.model)
            .filter(|_| profile.run == Some(run) && !self.members.is_unfit_to_host(worker))?;
        let swept_by = |host| {
            let pulse = post.heard(host).and_then(|heard| heard.pulse.as_ref());
            let blocks = pulse.iter().flat_map(|pulse| &pulse.blocks).map(|view| UnitId::from(view.block));
            blocks.chain(pulse.iter().flat_map(|pulse| pulse.upper_units.iter().copied())).collect::<Vec<_>>()
        };
        let mut reinstated = 0;
        for unit in swept_by(worker) {
            let successor = self.cast.parts.get(&unit).and_then(|part| part.host).filter(|&host| host != worker);
            let is_behind = |host| !swept_by(host).contains(&unit);
            if let Some(place) = placement.units.get_mut(&unit).filter(|_| successor.is_some_and(is_behind)) {
                place.home = Some(worker);
                self.cast.assign(self.term, unit, worker, run.run, true);
                reinstated += 1;
            }
        }
        (reinstated > 0).then(|| self.upset(format!("gave {reinstated} units back to worker {worker}")))
    }

    /// The one rule for when a worker's units may leave it: when it would cost less than waiting for that worker.
    ///
    /// Between runs a move costs no sweeps. Within one, the worker must be leaving, or be late by the price of a move, or be
    /// [stranded](Self::is_stranded). So a sick disk does not spoil a snapshot that others can store.
    fn may_move_from(&self, host: WorkerId, orders: &Orders, post: &Post) -> bool {
        let run_of = |orders: &Orders| orders.work.run.filter(|_| orders.work.running).map(|run| run.run);
        let is_free = !orders.work.running || self.planned.as_ref().is_some_and(|it| run_of(it) != run_of(orders));
        let is_leaving = self.members.usable_profile(host).is_none();
        is_free || is_leaving || self.lateness.stragglers.contains(&host) || self.is_stranded(host, post)
    }

    /// Moves each unit to its home once it may and that has its rows, and writes out every host's duties.
    pub(super) fn direct(&mut self, orders: &Orders, run: RunOrder, post: &Post, plan: &mut Plan) {
        let joined_underway = orders.underway || self.inherited.is_some_and(|inherited| inherited == run.run);
        let (mut moved, mut left) = (0, None);
        for (&unit, place) in &self.placements[&run.model].units {
            let present_host = self.cast.parts.get(&unit).and_then(|part| part.host);
            let Some(home) = (if place.is_cramped { present_host } else { place.home }) else { continue };
            let blob = |dataset: DatasetId| {
                let block = unit.block().filter(|_| orders.datasets.contains_key(&dataset))?;
                Some(BlobName { dataset, block, hash: *post.library.manifests.get(&dataset)?.get(block.index())? })
            };
            let (rows, rhs) = (blob(run.rows), blob(run.rhs));
            let lacks = |worker, name: &BlobName| !self.census.holders(*name).any(|holder| holder == worker);
            // Rows with no copy left will never get there. Between jobs they must not keep a worker from draining.
            let is_hopeless = |rows: &BlobName| !orders.work.running && self.census.holders(*rows).next().is_none();
            let home_is_ready = !rows.iter().any(|rows| lacks(home, rows) && !is_hopeless(rows));
            let may_leave = |host| rows.iter().any(|rows| lacks(host, rows)) || self.may_move_from(host, orders, post);
            let must_leave = |host| host != home && home_is_ready && may_leave(host);

            let part = self.cast.parts.get(&unit).copied();
            if part.and_then(|part| part.host).is_none_or(must_leave) {
                let late = part.is_some_and(|part| part.hosted_in == run.run) || joined_underway;
                self.cast.assign(self.term, unit, home, run.run, late);
                moved += usize::from(late);
                left = left.or(part.and_then(|part| part.host).filter(|_| late));
            }
            let part = self.cast.parts.get_mut(&unit).expect("it has a host now");
            part.hosted_in = run.run;
            let (host, tenure, late) =
                (part.host.expect("it has a host now"), part.tenure, part.late_in == Some(run.run));

            let guess = match &orders.guessing {
                Guessing::Loose { checkpoint } => {
                    let mut guesses = [checkpoint.filter(|_| late), run.guess].into_iter().flatten().filter_map(blob);
                    guesses.find(|&name| self.census.holders(name).next().is_some())
                }
                Guessing::Strict { gaps } => run.guess.and_then(blob).filter(|name| !gaps.contains(&name.block)),
            };
            // Until it is pinned, the right-hand side is whichever has been made.
            let made = |block| Some(BlobName { dataset: run.rhs, block, hash: self.census.any_hash(run.rhs, block)? });
            let rhs = rhs.or_else(|| made(unit.block()?));
            let (centre, past) = (run.centre().and_then(blob), run.past.and_then(blob));
            let vectors = [past, guess, centre].map(|vector| (host, vector.filter(|_| orders.work.running)));
            for (worker, name) in [(home, rows), (host, rows), (host, rhs)].into_iter().chain(vectors) {
                if let Some(name) = name.filter(|name| lacks(worker, name)) {
                    plan.copy(name, &self.sources(name), &[worker], URGENT_COPY);
                }
            }
            let (rows, rhs) = (rows.map(|name| name.hash), rhs.map(|name| name.hash));
            let mirror = if host == home { place.mirror } else { Some(home) };
            plan.of(host).duties.insert(unit, Duty { tenure, late, rows, rhs, past, guess, centre, mirror });
        }
        if moved > 0 && orders.work.running {
            if left.is_some_and(|host| self.lateness.stragglers.contains(&host)) {
                self.lateness.handle_move();
            }
            let sick = left.and_then(|host| self.members.aside.get_key_value(&host));
            let news = match (self.lately_lost.take(), sick) {
                (Some(lost), _) => format!("moved {moved} of site {}'s units after losing worker {lost}", self.site),
                // These go one by one as their rows arrive. Said in the same words each time, they make one event.
                (None, Some((sick, ailment))) => format!("moved the units of worker {sick}, since {ailment}"),
                (None, None) => format!("moved some of site {}'s units to even out the load", self.site),
            };
            self.upset(news);
        }
    }
}
