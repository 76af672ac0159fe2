//! Drives a method's units in simulated time: real numerics on modelled workers and links, with no protocol.
//!
//! It answers "how many sweeps, and what do delays and faults cost?" in a minute. Tallies, storage and the time to
//! notice a fault are not in the model.

#![allow(dead_code, unused_imports, reason = "the tests and the example each use a part")]

mod events;
mod links;
mod losses;
mod member;
mod outcome;
mod snapshots;
mod staging;
mod stores;
mod systems;

use std::{collections::BTreeMap, sync::Arc};

use events::Event;
use freewheel_iteration::{Channel, Method, Payload, Role, Start, Unit, UnitId, Update};
use freewheel_model::{Layout, Parts, Patch, Slab};
use links::{Edge, Links};
pub use losses::survives_any_losses;
pub use member::Member;
pub use outcome::Outcome;
pub use snapshots::{Snapshot, passing};
pub use staging::{Prices, Staging};
pub use stores::{Store, parts_of_store};
pub use systems::{basin, block, line, transport};

#[derive(Clone, Copy, Debug)]
pub struct Fleet {
    pub workers_a_site: usize,
    /// Every fourth worker is this many times slower, and is given less to do.
    pub slowdown: f64,
    /// One step in a hundred is held up for this long, as on an overloaded machine.
    pub stall_s: f64,
    /// One way, between sites.
    pub delay_s: f64,
    pub mbit_s: f64,
    /// What a step costs for each row of its unit's weight. `None` times each step, and so is not repeatable.
    pub row_s: Option<f64>,
    /// Times the upper units' steps even so. Their weights, which cover several cycles, overstate a step.
    pub times_upper: bool,
}

impl Default for Fleet {
    fn default() -> Self {
        Self {
            workers_a_site: 8,
            slowdown: 5.0,
            stall_s: 0.0,
            delay_s: 0.04,
            mbit_s: 200.0,
            row_s: Some(200e-9),
            times_upper: false,
        }
    }
}

#[derive(Default)]
struct Worker {
    slowdown: f64,
    units: Vec<UnitId>,
    steps: u64,
    is_busy: bool,
    /// Time spent on blocks less time spent on upper units, which go first only while this is not negative.
    credit_s: f64,
}

/// Gives each unit to the worker of its site that would finish first.
fn by_weight(roles: &[Role], sites: usize, fleet: Fleet) -> Vec<Worker> {
    let slowdown = |worker| if worker % fleet.workers_a_site % 4 == 3 { fleet.slowdown } else { 1.0 };
    let mut loads = vec![0.0; sites * fleet.workers_a_site];
    let mut workers = Vec::from_iter((0..loads.len()).map(|k| Worker { slowdown: slowdown(k), ..Worker::default() }));
    for role in roles.iter().rev() {
        let first = usize::from(role.site) * fleet.workers_a_site;
        let finish = |&worker: &usize| (loads[worker] + role.weight) * slowdown(worker);
        let worker = (first..first + fleet.workers_a_site).min_by(|a, b| finish(a).total_cmp(&finish(b))).unwrap();
        loads[worker] += role.weight;
        workers[worker].units.push(role.unit);
    }
    workers
}

pub struct Rehearsal {
    pub members: BTreeMap<UnitId, Member>,
    layout: Arc<Layout>,
    patches: Vec<Arc<Patch>>,
    rhs: Vec<Slab<f64>>,
    method: Method,
    fleet: Fleet,
    staging: Staging,
    workers: Vec<Worker>,
    /// The squared residual and disturbance under which a block sits out.
    ample: [f64; 2],
    links: Links,
    /// The newest value on each edge, for successors.
    newest: BTreeMap<Edge, Payload>,
    /// By nanosecond, and then in order of making.
    events: BTreeMap<(u64, u64), Event>,
    events_made: u64,
    now: f64,
    /// The units whose steps have been put off.
    owing: Vec<UnitId>,
}

impl Rehearsal {
    /// Places the units and begins a run from zero.
    pub fn new(parts: &Parts, method: Method, fleet: Fleet) -> Self {
        Self::staged(parts, method, fleet, Staging::default())
    }

    pub fn staged(parts: &Parts, method: Method, fleet: Fleet, staging: Staging) -> Self {
        let roles = method.roles_under(staging.fan, &parts.layout);
        let workers = match staging.prices {
            Some(_) => staging::in_stretches(&roles, fleet.workers_a_site),
            None => by_weight(&roles, parts.layout.sites.len(), fleet),
        };
        let mut this = Self {
            members: BTreeMap::new(),
            layout: Arc::new(parts.layout.clone()),
            patches: parts.patches.iter().cloned().map(Arc::new).collect(),
            rhs: Vec::new(),
            method,
            fleet,
            staging,
            workers,
            ample: [0.0; 2],
            links: Links::default(),
            newest: BTreeMap::new(),
            events: BTreeMap::new(),
            events_made: 0,
            now: 0.0,
            owing: Vec::new(),
        };
        for role in roles {
            let worker = this.workers.iter().position(|worker| worker.units.contains(&role.unit)).unwrap();
            this.members.insert(role.unit, Member::new(role, this.unit(role.unit), worker));
        }
        this.begin(parts.rhs.clone(), |_| None);
        this
    }

    fn unit(&self, id: UnitId) -> Box<dyn Unit> {
        let patch = id.block().map(|block| Arc::clone(&self.patches[block.index()]));
        self.method.unit_under(self.staging.fan, Arc::clone(&self.layout), id, patch)
    }

    /// Begins another run at time zero, on the same units. `guess` is asked about each block's index.
    pub fn begin(&mut self, rhs: Vec<Slab<f64>>, guess: impl Fn(usize) -> Option<Slab<f64>>) {
        self.begin_resuming(rhs, guess, |_| false);
    }

    /// The same, and some blocks are told that the guess is what they last froze.
    pub fn begin_resuming(
        &mut self,
        rhs: Vec<Slab<f64>>,
        guess: impl Fn(usize) -> Option<Slab<f64>>,
        resumes: impl Fn(usize) -> bool,
    ) {
        self.make_steps();
        (self.now, self.links, self.rhs, self.ample) = (0.0, Links::default(), rhs, [0.0; 2]);
        self.events.clear();
        self.newest.retain(|edge, _| matches!(edge.channel, Channel::Setup(_)));
        for (id, Member { role, mut unit, worker, .. }) in std::mem::take(&mut self.members) {
            let block = id.block().map(|block| block.index());
            let rhs = block.map(|block| self.rhs[block].clone());
            unit.begin(Start {
                rhs,
                guess: block.and_then(&guess),
                resumes: block.is_some_and(&resumes),
                ..Start::default()
            });
            self.members.insert(id, Member::new(role, unit, worker));
        }
        self.workers.iter_mut().for_each(|worker| worker.is_busy = false);
        self.wake_all();
    }

    fn wake_all(&mut self) {
        (0..self.workers.len()).for_each(|worker| self.at(self.now, Event::Wake(worker)));
    }

    pub fn pause(&mut self, unit: UnitId, seconds: f64) {
        let member = self.members.get_mut(&unit).unwrap();
        member.paused_until = self.now + seconds;
        let worker = member.worker;
        self.at(self.now + seconds, Event::Wake(worker));
    }

    /// Loses some units together, with all that they had said. Their successors start after `seconds`.
    pub fn lose(&mut self, lost: &[UnitId], seconds: f64) {
        self.newest.retain(|edge, _| !lost.contains(&edge.from));
        for id in lost {
            let old = &self.members[id];
            let mut successor = Member { sweeps: old.sweeps, ..Member::new(old.role, self.unit(*id), old.worker) };
            let rhs = id.block().map(|block| self.rhs[block.index()].clone());
            successor.unit.begin(Start { rhs, late: true, ..Start::default() });
            self.members.insert(*id, successor);
            self.pause(*id, seconds);
        }
        for (edge, payload) in self.newest.clone().into_iter().filter(|(edge, _)| lost.contains(&edge.to)) {
            self.send(edge, payload);
        }
    }

    /// How many of their neighbours blocks have sent something to on this channel, in this run.
    pub fn edges_between_blocks(&self, channel: Channel) -> usize {
        self.newest.keys().filter(|edge| edge.channel == channel && edge.from.tier == 0 && edge.to.tier == 0).count()
    }

    /// The latest that one such neighbour was sent, and which it is.
    pub fn newest_between_blocks(&self, channel: Channel) -> Option<(UnitId, Update)> {
        let (edge, payload) = self.newest.iter().find(|(edge, _)| edge.channel == channel && edge.to.tier == 0)?;
        Some((edge.to, Update { peer: edge.from, channel, payload: payload.clone() }))
    }

    /// The units that share a worker with this one, itself included.
    pub fn hosted_with(&self, unit: UnitId) -> Vec<UnitId> {
        self.workers[self.members[&unit].worker].units.clone()
    }
}
