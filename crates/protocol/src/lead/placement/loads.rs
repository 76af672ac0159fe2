//! What each worker has to do, and how long that takes it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
    ops::{Deref, DerefMut},
};

use freewheel_iteration::UnitId;

use super::Place;
use crate::{WorkerId, lead::members::SLUGGISH};

/// A sluggish worker's messages and snapshots are slow too, so it counts as this much slower again.
const WARINESS: f64 = 0.7;
/// The share of a site's speed that it can do without.
pub(super) const DISPENSABLE: f64 = 0.1;
/// Of workers that all have threads to spare, the one with the most counts as quicker by up to this part.
const ELBOW_ROOM: f64 = 0.01;

/// A worker that may be given units.
#[derive(Clone, Copy)]
pub struct Candidate<'a> {
    pub id: WorkerId,
    pub machine: &'a str,
    pub rack: &'a str,
    /// Of all its threads together.
    pub speed: f64,
    pub threads: f64,
    /// Its disk has given no trouble.
    pub can_store: bool,
    pub is_lead: bool,
}

/// In order of rack and machine, so that neighbouring runs of blocks tend to share them.
pub(super) struct Loads {
    loads: Vec<Load>,
    index: BTreeMap<WorkerId, usize>,
}

pub(super) struct Load {
    pub id: WorkerId,
    /// Equal for the workers of one machine, and of one rack.
    pub machine: usize,
    pub rack: usize,
    pub speed: f64,
    pub threads: f64,
    pub is_brisk: bool,
    pub can_store: bool,
    pub is_lead: bool,
    pub units: Vec<UnitId>,
    weight: f64,
    /// The weight of a usual block.
    grain: f64,
}

pub(super) struct Shares {
    /// How many more blocks each worker takes.
    pub counts: Vec<usize>,
    /// The longest sweep among those that take any.
    pub sweep: f64,
}

impl Load {
    /// How long it would take over a sweep with this much more to do. Threads share the blocks, but not one block.
    pub fn sweep_with(&self, weight: f64) -> f64 {
        let all = self.weight + weight;
        all.max(ELBOW_ROOM * all + (1.0 - ELBOW_ROOM) * all.min(self.grain) * self.threads) / self.speed
    }

    /// How much more it could do in a sweep of this length.
    pub fn room(&self, sweep: f64) -> f64 {
        let all = sweep * self.speed;
        (if all >= self.grain * self.threads { all } else { all / self.threads } - self.weight).max(0.0)
    }

    pub fn add(&mut self, unit: UnitId, weight: f64) {
        self.weight += weight;
        self.units.push(unit);
    }

    pub fn remove(&mut self, unit: UnitId, weight: f64) {
        self.weight -= weight;
        self.units.retain(|&other| other != unit);
    }
}

impl Loads {
    pub fn new(candidates: &[Candidate], grain: f64) -> Self {
        let mut sorted = candidates.to_vec();
        sorted.sort_by(|a, b| (a.speed / a.threads).total_cmp(&(b.speed / b.threads)));
        let brisk_speed = sorted.get(sorted.len() * 3 / 4).map_or(0.0, |it| it.speed / it.threads);
        sorted.sort_by_key(|candidate| (candidate.rack, candidate.machine, candidate.id));
        let mut loads = Vec::new();
        // Two workers of one machine may disagree about its rack.
        let mut machines = BTreeMap::new();
        for (rack, mates) in sorted.chunk_by(|a, b| a.rack == b.rack).enumerate() {
            loads.extend(mates.iter().map(|&Candidate { id, machine, speed, threads, can_store, is_lead, .. }| {
                let next = machines.len();
                let machine = *machines.entry(machine).or_insert(next);
                let is_brisk = speed / threads >= SLUGGISH * brisk_speed;
                let speed = if is_brisk { speed } else { WARINESS * speed };
                Load {
                    id,
                    machine,
                    rack,
                    speed,
                    threads,
                    is_brisk,
                    can_store,
                    is_lead,
                    units: Vec::new(),
                    weight: 0.0,
                    grain,
                }
            }));
        }
        Self { index: loads.iter().enumerate().map(|(index, load)| (load.id, index)).collect(), loads }
    }

    pub fn bearing<'a>(mut self, places: impl Iterator<Item = (&'a UnitId, &'a Place)>) -> Self {
        for (&unit, place) in places {
            if let Some(home) = place.home.and_then(|home| self.find(home)) {
                self[home].add(unit, place.weight);
            }
        }
        self
    }

    /// The block that converges slowest sets the job's time, and may be any. So if the sluggish workers together would add
    /// little, they become the very last resort.
    pub fn spare_the_sluggish(&mut self) {
        let speed = |brisk| self.iter().filter(|load| load.is_brisk == brisk).map(|load| load.speed).sum::<f64>();
        if speed(false) / WARINESS < DISPENSABLE * speed(true) {
            self.iter_mut().filter(|load| !load.is_brisk).for_each(|load| load.speed *= 1e-6);
        }
    }

    pub fn find(&self, id: WorkerId) -> Option<usize> {
        self.index.get(&id).copied()
    }

    /// The one that would finish a sweep soonest with this much more to do.
    pub fn soonest(&self, among: impl Iterator<Item = usize>, weight: f64) -> Option<usize> {
        least(among, |index| self[index].sweep_with(weight))
    }

    /// Counts out so many blocks of this total weight, each to the worker that would then finish soonest.
    pub fn share_out(&self, blocks: usize, weight: f64) -> Shares {
        let mut shares = Shares { counts: vec![0; self.len()], sweep: 0.0 };
        // Positive numbers are ordered as their bits are.
        let offer = |index: usize, count: usize| {
            Reverse((self[index].sweep_with(weight * count as f64 / blocks as f64).to_bits(), index))
        };
        let mut offers: BinaryHeap<_> = (0..self.len()).map(|index| offer(index, 1)).collect();
        for _ in 0..blocks {
            let Some(Reverse((sweep, index))) = offers.pop() else { break };
            shares.sweep = f64::from_bits(sweep);
            shares.counts[index] += 1;
            offers.push(offer(index, shares.counts[index] + 1));
        }
        shares
    }
}

pub(super) fn least<T: Copy>(among: impl Iterator<Item = T>, cost: impl Fn(T) -> f64) -> Option<T> {
    among.map(|each| (each, cost(each))).min_by(|a, b| a.1.total_cmp(&b.1)).map(|(each, _)| each)
}

/// Those whose cost is too near the least for measured speeds to tell them apart.
pub(super) fn about_least(among: impl Iterator<Item = usize>, cost: impl Fn(usize) -> f64) -> Vec<usize> {
    let costs: Vec<_> = among.map(|each| (each, cost(each))).collect();
    let least = costs.iter().map(|&(_, cost)| cost).fold(f64::INFINITY, f64::min);
    costs.into_iter().filter(|&(_, cost)| cost <= 1.2 * least).map(|(each, _)| each).collect()
}

impl Deref for Loads {
    type Target = [Load];

    fn deref(&self) -> &[Load] {
        &self.loads
    }
}

impl DerefMut for Loads {
    fn deref_mut(&mut self) -> &mut [Load] {
        &mut self.loads
    }
}
