//! Drives a method's units in simulated time: real numerics on modelled workers and links, with no protocol.
//!
//! It answers "how many sweeps, and what do delays and faults cost?" in a minute. Snapshots, storage and the time to
//! notice a fault are not in the model.

#![allow(dead_code, unused_imports, reason = "the tests and the example each use a part")]

mod links;
mod member;
mod systems;

use std::{collections::BTreeMap, sync::Arc};

use freewheel_iteration::{Channel, Claim, Method, Payload, Readiness, Start, Unit, UnitId, Update, next_turn};
use freewheel_model::{Layout, Parts, Patch, Slab};
use links::{Edge, Links};
pub use member::Member;
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};
pub use systems::{basin, block, line};

/// How long a stale unit rests between its steps, as under the protocol.
const REST_S: f64 = 0.025;
/// How often the true residual is looked at, once the blocks' hints say that it is worth it.
const CHECK_S: f64 = 0.005;
const LARGE: u64 = 2_000_000;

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

#[derive(Clone, Copy, Debug, Default)]
pub struct Outcome {
    /// `‖b − A x‖₂ / ‖b‖₂`, recomputed from the blocks' values.
    pub residual: f64,
    pub seconds: f64,
    /// When the last block made its first sweep.
    pub set_up_s: f64,
    /// The mean over blocks.
    pub sweeps: f64,
    /// On the busiest link: all bytes, and those of set-up.
    pub bytes: usize,
    pub set_up_bytes: usize,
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

enum Event {
    Finished(UnitId),
    Wake(usize),
    Arrived(Edge, Payload),
    LinkFree(u16, u16),
}

pub struct Rehearsal {
    pub members: BTreeMap<UnitId, Member>,
    layout: Arc<Layout>,
    patches: Vec<Arc<Patch>>,
    rhs: Vec<Slab<f64>>,
    method: Method,
    fleet: Fleet,
    workers: Vec<Worker>,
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
        let slowdown = |worker| if worker % fleet.workers_a_site % 4 == 3 { fleet.slowdown } else { 1.0 };
        let workers = 0..parts.layout.sites.len() * fleet.workers_a_site;
        let mut this = Self {
            members: BTreeMap::new(),
            layout: Arc::new(parts.layout.clone()),
            patches: parts.patches.iter().cloned().map(Arc::new).collect(),
            rhs: Vec::new(),
            method,
            fleet,
            workers: workers.map(|worker| Worker { slowdown: slowdown(worker), ..Worker::default() }).collect(),
            links: Links::default(),
            newest: BTreeMap::new(),
            events: BTreeMap::new(),
            events_made: 0,
            now: 0.0,
            owing: Vec::new(),
        };
        let mut loads = vec![0.0; this.workers.len()];
        for role in method.roles(&parts.layout).into_iter().rev() {
            let first = usize::from(role.site) * fleet.workers_a_site;
            let finish = |&worker: &usize| (loads[worker] + role.weight) * slowdown(worker);
            let worker = (first..first + fleet.workers_a_site).min_by(|a, b| finish(a).total_cmp(&finish(b))).unwrap();
            loads[worker] += role.weight;
            this.workers[worker].units.push(role.unit);
            this.members.insert(role.unit, Member::new(role, this.unit(role.unit), worker));
        }
        this.begin(parts.rhs.clone(), |_| None);
        this
    }

    fn unit(&self, id: UnitId) -> Box<dyn Unit> {
        self.method.unit(Arc::clone(&self.layout), id, id.block().map(|block| Arc::clone(&self.patches[block.index()])))
    }

    /// Begins another run at time zero, on the same units. `guess` is asked about each block's index.
    pub fn begin(&mut self, rhs: Vec<Slab<f64>>, guess: impl Fn(usize) -> Option<Slab<f64>>) {
        self.make_steps();
        (self.now, self.links, self.rhs) = (0.0, Links::default(), rhs);
        self.events.clear();
        self.newest.retain(|edge, _| matches!(edge.channel, Channel::Setup(_)));
        for (id, Member { role, mut unit, worker, .. }) in std::mem::take(&mut self.members) {
            let block = id.block().map(|block| block.index());
            let rhs = block.map(|block| self.rhs[block].clone());
            unit.begin(Start { rhs, guess: block.and_then(&guess), late: false });
            self.members.insert(id, Member::new(role, unit, worker));
        }
        for worker in 0..self.workers.len() {
            self.workers[worker].is_busy = false;
            self.at(0.0, Event::Wake(worker));
        }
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
            successor.unit.begin(Start { rhs, guess: None, late: true });
            self.members.insert(*id, successor);
            self.pause(*id, seconds);
        }
        for (edge, payload) in self.newest.clone().into_iter().filter(|(edge, _)| lost.contains(&edge.to)) {
            self.send(edge, payload);
        }
    }

    /// The units that share a worker with this one, itself included.
    pub fn hosted_with(&self, unit: UnitId) -> Vec<UnitId> {
        self.workers[self.members[&unit].worker].units.clone()
    }

    /// Runs until the relative residual is under `tolerance`, or the run is `limit_s` old.
    pub fn solve(&mut self, tolerance: f64, limit_s: f64) -> Outcome {
        let mut worth_a_look = 10.0 * tolerance * self.load();
        while self.now < limit_s {
            self.run_for(CHECK_S);
            let hint = self.hint();
            if hint <= worth_a_look {
                let excess = self.residual() / tolerance;
                if excess <= 1.0 {
                    break;
                }
                // A look at a large system costs as much as a sweep, so the next waits for half of the fall that is due.
                if self.layout.unknowns > LARGE {
                    worth_a_look = hint / excess.sqrt();
                }
            }
        }
        let sweeps: f64 = self.blocks().map(|block| f64::from(block.sweeps)).sum();
        let (bytes, set_up_bytes) = self.links.most_bytes();
        let set_up_s = self.blocks().filter_map(|block| block.first_sweep_s).fold(0.0, f64::max);
        let (seconds, sweeps) = (self.now, sweeps / self.patches.len() as f64);
        Outcome { residual: self.residual(), seconds, set_up_s, sweeps, bytes, set_up_bytes }
    }

    pub fn run_for(&mut self, seconds: f64) {
        let end = self.now + seconds;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 as f64 <= end * 1e9) {
            let ((nanoseconds, _), event) = next.remove_entry();
            self.now = self.now.max(nanoseconds as f64 / 1e9);
            self.handle(event);
        }
        self.now = end;
    }

    /// Runs on, and returns the largest residual seen on the way.
    pub fn worst_residual_over(&mut self, seconds: f64) -> f64 {
        let residuals = (0..50).map(|_| {
            self.run_for(seconds / 50.0);
            self.residual()
        });
        residuals.max_by(|a, b| a.abs().total_cmp(&b.abs())).unwrap()
    }

    pub fn values(&mut self) -> Vec<Slab<f64>> {
        let blocks = Vec::from_iter(self.members.values_mut().take(self.patches.len()));
        blocks.into_par_iter().map(|block| block.unit.values().into()).collect()
    }

    pub fn residual(&mut self) -> f64 {
        let (values, patches) = (self.values(), &self.patches);
        let squared = |((patch, own), b): ((&Arc<Patch>, &Slab<f64>), &Slab<f64>)| {
            let mut x = own.to_vec();
            x.resize(patch.within[1] as usize, 0.0);
            for neighbour in &patch.neighbours {
                let other = neighbour.block.index();
                let back = patches[other].neighbours.iter().find(|back| back.block == patch.block).unwrap();
                for (&here, &there) in neighbour.imports[0].iter().zip(back.exports[0].iter()) {
                    x[here as usize] = values[other][there as usize];
                }
            }
            let product = |(columns, entries): (&[u32], &[f64])| {
                columns.iter().zip(entries).map(|(&j, a)| a * x[j as usize]).sum::<f64>()
            };
            (0..own.len()).map(|i| (b[i] - product(patch.row(i))).powi(2)).sum()
        };
        let squares: Vec<f64> = patches.par_iter().zip(&values).zip(&self.rhs).map(squared).collect();
        squares.iter().sum::<f64>().sqrt() / self.load()
    }

    fn blocks(&self) -> impl Iterator<Item = &Member> {
        self.members.values().take(self.patches.len())
    }

    fn hint(&self) -> f64 {
        self.blocks().map(|block| block.hint).sum::<f64>().sqrt()
    }

    fn load(&self) -> f64 {
        let own = self.patches.iter().zip(&self.rhs).flat_map(|(patch, b)| &b[..patch.own_rows()]);
        own.map(|b| b * b).sum::<f64>().sqrt()
    }

    fn at(&mut self, seconds: f64, event: Event) {
        self.events_made += 1;
        self.events.insert((((seconds * 1e9) as u64).saturating_add(2), self.events_made), event);
    }

    fn handle(&mut self, event: Event) {
        match event {
            Event::Finished(from) => {
                if self.members[&from].owed_since.is_some() {
                    self.make_steps();
                }
                let member = self.members.get_mut(&from).unwrap();
                let worker = member.worker;
                for Update { peer, channel, payload } in std::mem::take(&mut member.pending) {
                    let edge = Edge { from, to: peer, channel };
                    self.newest.insert(edge, payload.clone());
                    self.send(edge, payload);
                }
                self.workers[worker].is_busy = false;
                self.work(worker);
            }
            Event::Wake(worker) => self.work(worker),
            Event::Arrived(Edge { from, to, channel }, payload) => {
                let member = self.members.get_mut(&to).unwrap();
                let update = Update { peer: from, channel, payload };
                if member.owed_since.is_some() {
                    member.unread.push(update)
                } else {
                    member.unit.receive(update)
                }
                let worker = member.worker;
                self.work(worker);
            }
            Event::LinkFree(from, to) => {
                if let Some((edge, payload, bytes)) = self.links.between(from, to).next() {
                    let sent = self.now + bytes as f64 * 8e-6 / self.fleet.mbit_s;
                    self.at(sent, Event::LinkFree(from, to));
                    self.at(sent + self.fleet.delay_s, Event::Arrived(edge, payload));
                }
            }
        }
    }

    fn send(&mut self, edge: Edge, payload: Payload) {
        let (from, to) = (self.members[&edge.from].role.site, self.members[&edge.to].role.site);
        if from == to {
            self.at(self.now + 0.0003, Event::Arrived(edge, payload));
        } else if self.links.between(from, to).offer(edge, payload) {
            self.at(self.now, Event::LinkFree(from, to));
        }
    }

    fn make_steps(&mut self) {
        let mut owing: Vec<Member> = self.owing.drain(..).filter_map(|id| self.members.remove(&id)).collect();
        owing.par_iter_mut().for_each(Member::make_step);
        self.members.extend(owing.into_iter().map(|member| (member.role.unit, member)));
    }

    /// Starts the step that does most good, if the worker is free.
    fn work(&mut self, index: usize) {
        let (worker, now) = (&mut self.workers[index], self.now);
        if worker.is_busy {
            return;
        }
        let readiness = |member: &Member| match member.unit.readiness() {
            _ if now < member.paused_until => Readiness::Blocked,
            Readiness::Urgent if worker.credit_s < 0.0 => Readiness::Fresh,
            Readiness::Stale if now < member.rests_until => Readiness::Blocked,
            readiness => readiness,
        };
        let members = || worker.units.iter().map(|id| &self.members[id]);
        let Some(best) = members().map(readiness).max().filter(|&best| best != Readiness::Blocked) else { return };
        let claim = |member: &Member| Claim {
            rounds_waited: (worker.steps + 1 - member.turn) as f64 / worker.units.len() as f64,
            residual_squared: member.claim_squared.filter(|_| best == Readiness::Fresh),
        };
        let claims =
            members().filter(|member| readiness(member) == best).map(|member| (member.role.unit, claim(member)));
        let id = next_turn(&Vec::from_iter(claims)).expect("some unit is ready");
        worker.steps += 1;
        let member = self.members.get_mut(&id).unwrap();
        (member.owed_since, member.turn) = (Some(now), worker.steps);
        let seconds = if let Some(row_s) = self.fleet.row_s.filter(|_| id.tier == 0 || !self.fleet.times_upper) {
            self.owing.push(id);
            row_s * member.role.weight
        } else {
            let started = processor_s();
            member.make_step();
            processor_s() - started
        };
        member.busy_s += seconds;
        worker.credit_s = (worker.credit_s + if id.tier == 0 { seconds } else { -seconds }).clamp(-0.05, 0.05);
        let is_stalled = (self.events_made.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32).is_multiple_of(100);
        let end = now + 20e-6 + seconds * worker.slowdown + if is_stalled { self.fleet.stall_s } else { 0.0 };
        (worker.is_busy, member.rests_until) = (true, end + REST_S);
        self.at(end, Event::Finished(id));
        self.at(end + REST_S, Event::Wake(index));
    }
}

/// This thread's own time, which a busy machine stretches far less than the clock's.
fn processor_s() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
