//! Keeping units ready on a second worker, so that a move costs a large job little (journal/standbys.md).
//!
//! A block whose host is well goes to a new home in mid-run only once a *hot* standby there has caught up with it. Any other
//! unit has a *warm* one where memory allows, which spares its successor the set-up. The workers say which they have, so a
//! new lead finds them.

use std::collections::BTreeMap;

use freewheel_iteration::{Method, UnitId};

use super::{Lead, cast::Cast, directing::blob_of, members::SLUGGISH, plan::Plan};
use crate::{
    BlobName, WorkerId,
    notice::{Aim, Duty, Orders, RunOrder, Standby},
    post::Post,
};

/// At one site. A smaller job's set-up is not worth a second copy, and its successors soon catch up.
const FEWEST_BLOCKS: usize = 128;
/// Warm standbys fill a worker's memory to this part at most, since what units need is only an estimate.
const FULLEST: f64 = 0.75;
/// A standby has caught up when its residual is within this factor of the host's.
const LAG: f32 = 2.0;
/// A hot standby must make all of a block's sweeps again. So one begins only while the block is this many times short of having
/// done its part, and is given up at the second.
const WORTH_BEGINNING: f64 = 300.0;
const WORTH_GOING_ON: f64 = 3.0;

impl Cast {
    /// A successor of these methods sets up by itself, and settles without upsetting the others.
    pub fn can_have_standbys(&self) -> bool {
        let RunOrder { method, aim, levelling, .. } = self.work.run;
        self.placement.blocks() >= FEWEST_BLOCKS
            && matches!(method, Method::GridTiers | Method::NonlinearTiers)
            && !method.linearises(&self.layout)
            && aim == Aim::Solution
            && levelling.is_none()
    }

    /// The set-up of a job's own matrix is seldom used again, and a time step cannot begin without its past.
    pub fn can_have_warm_standbys(&self) -> bool {
        let RunOrder { matrix, past, sent_past, .. } = self.work.run;
        self.can_have_standbys() && matrix.is_none() && past.or(sent_past).is_none()
    }

    /// Whether a block has enough sweeps left to pay for a hot standby. One that has yet to sweep has.
    pub fn is_worth_moving(&self, unit: UnitId, is_hot: bool, post: &Post) -> bool {
        let factor = if is_hot { WORTH_GOING_ON } else { WORTH_BEGINNING };
        let least = factor * (self.work.ample.residual_squared * self.placement.units[&unit].weight).sqrt();
        self.residual_of(unit, post).is_none_or(|residual| f64::from(residual) >= least)
    }

    /// At its host.
    fn residual_of(&self, unit: UnitId, post: &Post) -> Option<f32> {
        let pulse = post.heard(self.host_of(unit)?)?.pulse.as_ref()?.of(self.work.run.run)?;
        pulse.blocks.iter().find(|view| unit.block() == Some(view.block)).map(|view| view.residual)
    }

    /// Whether the hot standby at a block's home is ready to take it over. That would spoil a snapshot.
    pub fn has_caught_up(&self, unit: UnitId, home: WorkerId, post: &Post) -> bool {
        let pulse = post.heard(home).and_then(|heard| heard.pulse.as_ref()?.of(self.work.run.run));
        let settled = pulse.and_then(|pulse| pulse.settled.iter().find(|(its, _)| *its == unit));
        self.work.snapshot.is_none()
            && settled.is_some_and(|&(_, residual)| self.residual_of(unit, post).is_some_and(|it| residual <= LAG * it))
    }
}

impl Lead {
    pub(super) fn has_a_standby_caught_up(&self, post: &Post) -> bool {
        self.casts.values().any(|cast| cast.hot.iter().any(|(&unit, &home)| cast.has_caught_up(unit, home, post)))
    }

    /// For each unit, a fit worker other than its host that has it: as a standby, or from when it was the host.
    pub(super) fn standbys_of(&self, cast: &Cast) -> BTreeMap<UnitId, WorkerId> {
        let (run, mut standbys) = (cast.work.run, BTreeMap::new());
        for (worker, profile) in self.members.fit().filter(|_| cast.placement.blocks() >= FEWEST_BLOCKS) {
            let hosting = profile.tracks.get(&run.track).filter(|hosting| hosting.run.setup == run.setup);
            let units = hosting.iter().flat_map(|it| it.units.iter().map(|(unit, _)| unit).chain(&it.standbys));
            standbys.extend(units.filter(|&&unit| cast.host_of(unit) != Some(worker)).map(|&unit| (unit, worker)));
        }
        standbys
    }

    /// To be called once all else that takes memory is in the plan.
    pub(super) fn plan_warm_standbys(&self, orders: &Orders, post: &Post, plan: &mut Plan) {
        let mut casts = self.casts.values().filter(|cast| cast.placement.blocks() >= FEWEST_BLOCKS).peekable();
        if casts.peek().is_none() || self.members.has_guests() {
            return;
        }
        let scaled = |bytes: u64| (bytes as f64 / FULLEST) as u64;
        let mut free = self.free_memory(&orders.workloads().collect(), |_| false);
        for cast in self.casts.values() {
            let hot = cast.hot.iter().map(|(unit, &home)| (home, cast.placement.units[unit].bytes));
            cast.memory().chain(hot).for_each(|(worker, bytes)| free.charge(worker, scaled(bytes)));
        }
        let least_speed = SLUGGISH * self.members.brisk_speed();
        let able = self.members.fit().filter(|&(worker, profile)| {
            profile.speed >= least_speed && profile.room.lessons.is_empty() && plan.of(worker).warm.is_none()
        });
        let able = Vec::from_iter(able.map(|(worker, _)| worker));
        let is_idle = orders.works().all(|work| !work.running);

        for cast in casts {
            let (run, mut present) = (cast.work.run, self.standbys_of(cast));
            let may_set_up = is_idle && cast.can_have_warm_standbys();
            let own_rhs = orders.models.get(&run.model).map(|model| model.rhs).filter(|_| may_set_up);
            for (turn, (&unit, place)) in cast.placement.units.iter().enumerate() {
                let Some(host) = cast.host_of(unit).filter(|_| !cast.hot.contains_key(&unit)) else { continue };
                let blob = |dataset| blob_of(unit, dataset, orders, post);
                let (rows, rhs) = (blob(run.rows), own_rhs.and_then(blob));
                let holders = rows.into_iter().flat_map(|rows| self.census.holders(rows));
                let (before, after) = able.split_at(turn.checked_rem(able.len()).unwrap_or(0));
                let anybody = after.iter().chain(before).copied().filter(|&it| it != post.me() && unit.tier > 0);
                let next_host = place.home.filter(|_| may_set_up);
                let new = place.mirror.into_iter().chain(holders).chain(anybody).filter(|_| may_set_up);
                let Some(worker) = next_host.into_iter().chain(present.remove(&unit)).chain(new).find(|&worker| {
                    able.binary_search(&worker).is_ok()
                        && self.members.machine_of(worker) != self.members.machine_of(host)
                        && rows.map_or(unit.tier > 0, |rows| self.has(worker, rows))
                        && free.claim(worker, scaled(place.bytes))
                }) else {
                    continue;
                };
                rhs.filter(|&rhs| !self.has(worker, rhs)).inspect(|&rhs| self.provide(worker, rhs, false, plan));
                let [rows, rhs] = [rows, rhs].map(|name| name.map(|BlobName { hash, .. }| hash));
                let duty = Duty { late: true, rows, rhs, is_rhs_pinned: true, ..Duty::default() };
                plan.stand_by(cast.work, unit, host, (worker, Standby::Warm), duty);
                plan.assignment(worker, cast.work).standby_rhs = own_rhs;
            }
        }
    }
}
