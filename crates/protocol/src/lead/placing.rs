//! Keeping each model's placement in step with the orders, the members and their pace.

use freewheel_iteration::{Method, UnitId};

use super::{
    Lead,
    arrears::{Arrears, Sighting, Yardstick},
    cast::Part,
    census::Census,
    members::Members,
    placement::{Candidate, Place, Placement},
};
use crate::{
    DatasetId, ModelId, Time, WorkerId,
    notice::{Orders, Profile},
    post::Post,
};

impl Lead {
    pub(super) fn place(&mut self, orders: &Orders, post: &Post) {
        self.placements.retain(|model, _| orders.models.contains_key(model));
        self.stage.take_if(|(model, _)| !orders.models.contains_key(model));
        for (&model, order) in &orders.models {
            let Some(layout) = post.library.layouts.get(&model) else { continue };
            let run = orders.work.run.filter(|run| run.model == model);
            let method = run.map_or_else(|| Method::ladder(layout)[0], |run| run.method);
            if self.placements.get(&model).is_none_or(|placement| placement.method != method) {
                // An edited model shares most of its blobs with the one that it came from, so it starts where that is.
                let is_cut_alike = |other| post.library.layouts.get(other).is_some_and(|it| it.is_cut_like(layout));
                let former = self.placements.get(&model).or_else(|| {
                    self.placements.iter().find_map(|(other, placement)| is_cut_alike(other).then_some(placement))
                });
                let placement = Placement::new(layout, &self.site, method, former);
                self.placements.insert(model, placement);
            }
            if let Some(run) = run.filter(|run| run.setup != self.cast.setup) {
                self.stage = Some((model, layout.clone()));
                self.arrears = Arrears::default();
                self.adopt(run);
            }
            if run.is_some() && orders.work.running && self.planned.as_ref().is_some_and(|it| !it.work.running) {
                self.put_off_moves(model);
            }
            self.settle(model, order.rows, orders, post.me());
        }
    }

    /// Moves that were free between jobs no longer are. Their rows would arrive one by one, and each would upset the job.
    fn put_off_moves(&mut self, model: ModelId) {
        let placement = self.placements.get_mut(&model).expect("it has just been placed");
        for (unit, place) in &mut placement.units {
            let host = self.cast.parts.get(unit).and_then(|part| part.host);
            place.home = host.filter(|&host| self.members.usable_profile(host).is_some()).or(place.home);
        }
    }

    fn settle(&mut self, model: ModelId, rows: DatasetId, orders: &Orders, me: WorkerId) {
        let (candidates, holders) = (candidates(&self.members, &self.arrears, me), holders(&self.census, rows));
        let placement = self.placements.get_mut(&model).expect("it has just been placed");
        placement.settle(&candidates, holders);
        if orders.work.run.is_none_or(|run| run.model != model) {
            return;
        }
        let former = self.planned.as_ref().and_then(|orders| orders.work.run);
        let starts_again =
            former.zip(orders.work.run).is_some_and(|(old, new)| old.job == new.job && old.run != new.run);
        let has_moved = if !orders.work.running {
            // Between jobs a move costs no sweeps. Those that have had none lately, such as newcomers, get their share.
            let (claimed, seen) = (self::candidates(&self.members, &Arrears::default(), me), &self.arrears);
            placement.employ(|worker| seen.speed(worker).is_none(), &claimed, holders)
        } else if starts_again {
            // Nor does one between a job's runs, which may be too short for anyone to be seen falling behind.
            placement.unburden_the_sluggish(&candidates, holders)
        } else if may_move(orders) && self.arrears.is_move_due() {
            self.arrears.settle(|laggards| {
                tracing::info!("these workers have fallen behind: {laggards:?}");
                placement.relieve(laggards, &candidates, holders)
            });
            true
        } else {
            false
        };
        if has_moved {
            placement.settle(&candidates, holders);
        }
    }

    /// Takes note of the workers' latest sweeps. Returns whether something may have to move.
    pub(super) fn watch_pace(&mut self, now: Time, post: &Post) -> bool {
        let has_forgotten = self.arrears.forget(now, |worker| Some(self.members.usable_profile(worker)?.speed));
        let Some(orders) = self.planned.as_ref().filter(|orders| orders.work.running) else { return has_forgotten };
        let Some((run, placement)) = orders.work.run.and_then(|run| Some((run, self.placements.get(&run.model)?)))
        else {
            return false;
        };
        let mut sweeping = 0;
        let sight = |(worker, profile): (WorkerId, &Profile)| {
            let pulse = post.heard(worker)?.pulse.as_ref().filter(|pulse| pulse.progress.run == run.run)?;
            let block_weights = weights(profile, placement).filter(|(unit, _)| unit.block().is_some());
            let block_weights = Vec::from_iter(block_weights.map(|(_, weight)| weight));
            if pulse.progress.blocks as usize != block_weights.len() || block_weights.is_empty() {
                return None;
            }
            sweeping += block_weights.len();
            let block_weight = block_weights.iter().sum::<f64>() / block_weights.len() as f64;
            let block_sweep_s = pulse.block_sweep_s.filter(|seconds| (1e-9..1e9).contains(seconds))?;
            let weight = weights(profile, placement).map(|(_, weight)| weight).sum();
            Some(Sighting {
                worker,
                claimed_speed: profile.speed,
                weight,
                sweep_s: block_sweep_s * weight / block_weight,
                busy_s: pulse.progress.busy_s,
                residual_squared: pulse.progress.residual_squared,
                ample_squared: orders.work.ample.residual_squared * block_weight * block_weights.len() as f64,
            })
        };
        let sightings: Vec<_> = self.members.usable().filter_map(sight).collect();
        let is_at_home = |(place, part): (&Place, &Part)| place.home == part.host;
        let is_steady =
            sweeping >= placement.blocks() && placement.units.values().zip(self.cast.parts.values()).all(is_at_home);
        self.arrears.reckon(now, run.job, &sightings, |seen| {
            is_steady.then(|| yardstick(placement, &candidates(&self.members, seen, post.me()), &sightings))
        });
        may_move(orders) && self.arrears.is_move_due()
    }
}

/// Of the units that a worker says it has.
fn weights(profile: &Profile, placement: &Placement) -> impl Iterator<Item = (UnitId, f64)> {
    profile.units.iter().filter_map(|&(unit, _)| Some((unit, placement.units.get(&unit)?.weight)))
}

fn yardstick(placement: &Placement, candidates: &[Candidate], sightings: &[Sighting]) -> Yardstick {
    let is_idle = |candidate: &&Candidate| sightings.iter().all(|sighting| sighting.worker != candidate.id);
    let idle_speed: f64 = candidates.iter().filter(is_idle).map(|candidate| candidate.speed).sum();
    let speed: f64 = candidates.iter().map(|candidate| candidate.speed).sum();
    Yardstick { even_sweep: placement.even_sweep(candidates), idle_share: idle_speed / speed }
}

/// Not while a snapshot is being stored, which is likely to be the job's last.
pub(super) fn may_move(orders: &Orders) -> bool {
    orders.work.snapshot.is_none_or(|snapshot| !snapshot.keep)
}

fn holders(census: &Census, rows: DatasetId) -> impl Fn(UnitId) -> Vec<WorkerId> + Copy {
    move |unit| {
        let copies = unit.block().map(|block| census.versions(rows, block));
        copies.into_iter().flatten().map(|&(_, holder)| holder).collect()
    }
}

fn candidates<'a>(members: &'a Members, seen: &Arrears, lead: WorkerId) -> Vec<Candidate<'a>> {
    // How much of its time the lead has for units and copies: with a few workers most, and with hundreds none.
    let spare = 0.8 / (1.0 + (members.alive.len() as f64 / 50.0).powi(2));
    let candidate = |(id, profile): (WorkerId, &'a Profile)| {
        let claimed = if id == lead { spare * profile.speed } else { profile.speed };
        let speed = seen.speed(id).unwrap_or(claimed);
        Candidate { id, machine: &profile.machine, speed, can_store: profile.trouble.is_none() }
    };
    members.usable().map(candidate).collect()
}
