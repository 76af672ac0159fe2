//! Chaotic relaxation (Chazan and Miranker, 1969) on overlapping blocks: each block improves its patch against its
//! neighbours' latest values on the ring around it.
//!
//! With [`Sweep::GaussSeidel`] this converges for every H-matrix, whatever the delays. The blocks' copies of their
//! patches form one larger vector, and each update contracts it in the weighted maximum norm that the comparison matrix
//! provides (Frommer, Schwandt and Szyld, 1997). A multigrid cycle is far quicker, and has no such proof.
//!
//! Gauss-Seidel also relaxes nonlinear rows as they are, and converges for any contraction in that norm (Baudet, 1978).

mod cycle;
mod scale;
mod small_world;

use std::{
    mem::{replace, take},
    sync::Arc,
};

use cycle::Cycle;
use freewheel_model::{Layout, Patch, Slab};
use scale::Scale;
use small_world::SmallWorld;

use crate::{
    Channel, Payload, Readiness, Start, Step, Unit, Update,
    channels::{ANSWER, GUESS, QUESTION},
    guess::{guess_for, is_guess, take_guess},
    nonlinear::{self, Continuation, frozen_slopes},
    patches::{neighbour_index, rows_of},
};

/// How many sweeps are worth making on the same ring.
const SWEEPS_ON_ONE_RING: u32 = 2;
/// How many sweeps a successor makes before its neighbours hear from it...
const SWEEPS_TO_SETTLE: u32 = 16;
/// ...and where sweeps are cheap and each gains little, it goes on while each leaves less than this of the squared
/// residual, or it would set them all back.
const CATCHING_UP: f64 = 0.8;
/// But for no more than this many, or the job would be taken for stuck.
const SWEEPS_TO_CATCH_UP: u32 = 24;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sweep {
    Multigrid,
    GaussSeidel,
    /// Gauss-Seidel on a nonlinear system, with many cheap sweeps on [`frozen_slopes`] between.
    FrozenSlopes,
    /// For a nonlinear system on which single rows would take for ever: the whole patch is solved, by [`Continuation`].
    Continuation,
}

pub(crate) struct PlainBlock {
    patch: Arc<Patch>,
    sweep: Sweep,
    cycle: Option<Cycle>,
    /// In the place of a cycle.
    small_world: Option<SmallWorld>,
    /// `x` and the rings are this many times what they stand for. Guesses are not.
    scale: Option<Scale>,
    run: Run,
}

#[derive(Default)]
struct Run {
    start: Start,
    /// A value for each point of the patch, from the first step on. In a small world, only for its own.
    x: Vec<f64>,
    peers: Vec<Peer>,
    has_scaled: bool,
    has_published: bool,
    sweeps_on_this_ring: u32,
    sweeps_to_settle: u32,
    /// The squared residual that the last of those met.
    last_squared: f64,
    continuation: Continuation,
}

/// What a neighbour has said.
#[derive(Clone, Default)]
struct Peer {
    guess: Option<Slab<f64>>,
    ring: Option<Slab<f64>>,
    has_guessed: bool,
    has_asked: bool,
}

impl PlainBlock {
    pub(crate) fn new(patch: Arc<Patch>, sweep: Sweep) -> Self {
        Self { patch, sweep, cycle: None, small_world: None, scale: None, run: Run::default() }
    }

    /// A block of [`Method::Plain`](crate::Method::Plain) on a linear system.
    pub(crate) fn linear(patch: Arc<Patch>, layout: &Layout) -> Self {
        Self { scale: Scale::new(layout, patch.block), ..Self::new(patch, Sweep::Multigrid) }
    }

    fn first_values(&self) -> Vec<f64> {
        match self.sweep {
            Sweep::Continuation => nonlinear::flooded_values(&self.patch, &self.run.start),
            _ => nonlinear::first_values(&self.patch, &self.run.start),
        }
    }

    fn open(&mut self) {
        self.run.x = self.first_values();
        let Self { patch, run, small_world, scale, .. } = self;
        if self.sweep == Sweep::Multigrid && self.cycle.is_none() && small_world.is_none() {
            *small_world = SmallWorld::new(patch);
            scale.take_if(|_| small_world.is_none());
        }
        scale.iter_mut().zip(&run.start.rhs).for_each(|(scale, b)| scale.open(patch, b));
        run.x.resize(if small_world.is_some() { patch.own_rows() } else { patch.ids.len() }, 0.0);
    }

    /// Whether it starts from something better than zeros even with no guess. Zeros around a full aquifer would drain it.
    fn has_a_start(&self) -> bool {
        self.sweep == Sweep::Continuation
    }

    /// Tells the neighbours where it starts.
    fn start(&mut self, publish: &mut Vec<Update>) {
        let (has_a_start, Self { patch, run, .. }) = (self.has_a_start(), self);
        let guess = if has_a_start { Some(&run.x[..]) } else { run.start.guess.as_deref() };
        for (i, neighbour) in patch.neighbours.iter().enumerate() {
            publish.push(Update::values(neighbour.block.into(), GUESS, guess_for(patch, i, guess)));
            if run.start.late {
                publish.push(Update::values(neighbour.block.into(), QUESTION, vec![]));
            }
        }
    }

    fn answer(&mut self, publish: &mut Vec<Update>) {
        for i in 0..self.run.peers.len() {
            if take(&mut self.run.peers[i].has_asked) {
                let answer = self.unscaled(guess_for(&self.patch, i, Some(&self.run.x)));
                publish.push(Update::values(self.patch.neighbours[i].block.into(), ANSWER, answer));
            }
        }
    }

    fn take_rings(&mut self) {
        let Self { patch, run, .. } = self;
        for (i, (neighbour, peer)) in patch.neighbours.iter().zip(&mut run.peers).enumerate() {
            if let Some(guess) = peer.guess.take() {
                take_guess(patch, i, &guess, &mut run.x);
            }
            if let Some(ring) = peer.ring.take() {
                let points = neighbour.imports[patch.overlap()].iter();
                points.zip(ring.iter()).for_each(|(&point, &value)| run.x[point as usize] = value);
            }
        }
    }

    /// Whether a neighbour's values are missing, where zeros in their place would spoil what is already known.
    fn lacks_a_guess(&self) -> bool {
        let Run { start, peers, .. } = &self.run;
        (start.guess.is_some() || start.late || self.has_a_start()) && peers.iter().any(|peer| !peer.has_guessed)
    }

    /// In a small world some neighbour always has news, and a sweep costs as much for one as for all. They cannot all be
    /// waiting: whoever published longest ago has heard from all the others since.
    fn awaits_more_news(&self) -> bool {
        let Run { peers, has_published, .. } = &self.run;
        let news = peers.iter().filter(|peer| peer.ring.is_some() || peer.guess.is_some()).count();
        self.small_world.is_some() && *has_published && 2 * news < peers.len() && !peers.iter().any(|it| it.has_asked)
    }

    /// Returns the squared norm of the residual that it met on the own rows.
    fn relax(&mut self) -> f64 {
        let b = self.run.start.rhs.clone().expect("a block begins with a right-hand side");
        if self.small_world.is_none() {
            self.take_rings();
        } else if !self.lacks_a_guess() {
            return self.relax_small_world(&b);
        }
        let (own, stored) = (self.patch.own_rows(), self.patch.stored_rows());
        if self.lacks_a_guess() {
            let mut rows = self.patch.cursor();
            let interior = (0..own).filter(|&i| rows.row(i).0.iter().all(|&j| (j as usize) < own));
            return gauss_seidel(&self.patch, &b, &mut self.run.x, interior);
        }
        let x = &mut self.run.x;
        if self.sweep == Sweep::Continuation {
            return self.run.continuation.sweep(&self.patch, &b, x);
        } else if self.sweep == Sweep::FrozenSlopes {
            frozen_slopes::improve(&self.patch, &b, x);
        }
        if self.sweep != Sweep::Multigrid {
            gauss_seidel(&self.patch, &b, x, (0..stored).rev());
            let residual_squared = gauss_seidel(&self.patch, &b, x, 0..own);
            gauss_seidel(&self.patch, &b, x, own..stored);
            return residual_squared;
        }
        let a = rows_of(&self.patch);
        self.cycle.get_or_insert_with(|| Cycle::new(a, self.patch.overlap())).improve(a, &b, x, own)
    }

    fn relax_small_world(&mut self, b: &[f64]) -> f64 {
        self.scale.iter_mut().for_each(Scale::update);
        let (scale, run) = (self.scale.as_ref().map_or(1.0, Scale::value), &mut self.run);
        let small_world = self.small_world.as_mut().expect("the block is of a small world");
        if !replace(&mut run.has_scaled, true) {
            run.x.iter_mut().for_each(|x| *x *= scale);
        }
        for (i, peer) in run.peers.iter_mut().enumerate() {
            peer.ring.take().into_iter().for_each(|ring| small_world.take_ring(i, ring));
            peer.guess.take().into_iter().for_each(|guess| small_world.take_guess(i, &guess, scale));
        }
        small_world.sweep(b, scale, &mut run.x)
    }

    fn unscaled(&self, mut values: Vec<f64>) -> Vec<f64> {
        if let Some(scale) = &self.scale {
            values.iter_mut().for_each(|value| *value /= scale.value());
        }
        values
    }

    fn publish(&mut self, publish: &mut Vec<Update>) {
        let (patch, x) = (&self.patch, &self.run.x[..]);
        let exports = patch.neighbours.iter().map(|neighbour| (neighbour.block, &*neighbour.exports[patch.overlap()]));
        // The rings share one allocation, since there may be hundreds.
        let mut rings = Vec::with_capacity(exports.clone().map(|(_, points)| points.len()).sum());
        exports.clone().for_each(|(_, points)| rings.extend(points.iter().map(|&point| x[point as usize])));
        let mut rings = Slab::from(rings);
        publish
            .extend(exports.map(|(to, points)| Update::values(to.into(), Channel::Ring, rings.split_to(points.len()))));
        self.scale.iter_mut().for_each(|scale| scale.publish(x, publish));
    }
}

impl Unit for PlainBlock {
    fn begin(&mut self, start: Start) {
        let sweeps_to_settle = if start.late { SWEEPS_TO_SETTLE + SWEEPS_TO_CATCH_UP } else { 0 };
        self.cycle.iter_mut().for_each(Cycle::begin);
        self.small_world.iter_mut().for_each(SmallWorld::begin);
        self.scale.iter_mut().for_each(Scale::begin);
        let peers = vec![Peer::default(); self.patch.neighbours.len()];
        self.run = Run { start, peers, sweeps_to_settle, ..Run::default() };
    }

    fn receive(&mut self, update: Update) {
        let Self { patch, run, .. } = self;
        let Payload::Values(values) = update.payload else { return };
        if let (Some(scale), Channel::Share, Some(from)) = (&mut self.scale, update.channel, update.peer.block()) {
            run.sweeps_on_this_ring = 0;
            return scale.hear(from, &values);
        }
        let Some(i) = neighbour_index(patch, update.peer) else { return };
        let Some(peer) = run.peers.get_mut(i) else { return };
        let guess_channel = if run.start.late { ANSWER } else { GUESS };
        match update.channel {
            Channel::Ring if values.len() == patch.neighbours[i].imports[patch.overlap()].len() => {
                peer.ring = Some(values);
            }
            QUESTION => peer.has_asked = true,
            channel if channel == guess_channel && !peer.has_guessed && is_guess(patch, i, &values) => {
                (peer.guess, peer.has_guessed) = (Some(values), true);
            }
            _ => return,
        }
        run.sweeps_on_this_ring = 0;
    }

    fn readiness(&self) -> Readiness {
        let run = &self.run;
        let settling = run.sweeps_to_settle > 0 && !self.lacks_a_guess();
        if run.start.rhs.is_none() {
            Readiness::Blocked
        } else if settling && self.sweep == Sweep::FrozenSlopes {
            // Such a job is some tens of long sweeps, so a successor that took turns would all but repeat it.
            Readiness::Urgent
        } else if !run.has_published && !self.lacks_a_guess() {
            // A successor is settling, or has just done so, and its neighbours may be waiting for its rings.
            Readiness::Fresh
        } else if self.awaits_more_news() {
            Readiness::Stale
        } else if run.sweeps_on_this_ring < SWEEPS_ON_ONE_RING || run.peers.is_empty() {
            Readiness::Fresh
        } else {
            Readiness::Stale
        }
    }

    fn step(&mut self, publish: &mut Vec<Update>) -> Step {
        if self.run.x.is_empty() {
            self.open();
            self.start(publish);
        }
        self.answer(publish);
        let residual_squared = self.relax();
        self.run.sweeps_on_this_ring = self.run.sweeps_on_this_ring.saturating_add(1);
        if self.run.sweeps_to_settle > 0 {
            let is_catching_up = residual_squared < CATCHING_UP * replace(&mut self.run.last_squared, residual_squared);
            self.run.sweeps_to_settle -= u32::from(!self.lacks_a_guess());
            let relaxes = self.small_world.is_some() || matches!(self.cycle, Some(Cycle::Relaxation(_)));
            if self.run.sweeps_to_settle <= SWEEPS_TO_CATCH_UP && !(is_catching_up && relaxes) {
                self.run.sweeps_to_settle = 0;
            }
            return Step::Preparing;
        }
        self.publish(publish);
        self.run.has_published = true;
        // Rounds wait only for neighbours that have spoken, so these sweeps would count against the method.
        if self.run.peers.iter().all(|peer| peer.has_guessed) {
            Step::Swept { residual_squared }
        } else {
            Step::Preparing
        }
    }

    fn values(&mut self) -> Vec<f64> {
        let known = self.run.x.get(..self.patch.own_rows());
        let values = known.map_or_else(|| self.first_values(), <[f64]>::to_vec);
        self.unscaled(values)
    }
}

/// Relaxes some rows in turn, and returns the sum of the squared residuals that it met.
fn gauss_seidel(patch: &Patch, b: &[f64], x: &mut [f64], rows: impl Iterator<Item = usize>) -> f64 {
    if patch.terms.is_some() {
        return nonlinear::relax(patch, b, x, rows);
    }
    let (mut a, mut residual_squared) = (patch.cursor(), 0.0);
    for i in rows {
        let ((columns, values), mut residual, mut diagonal) = (a.row(i), b[i], 0.0);
        for (&j, &value) in columns.iter().zip(values) {
            residual -= value * x[j as usize];
            diagonal = if j as usize == i { value } else { diagonal };
        }
        x[i] += residual / diagonal;
        residual_squared += residual * residual;
    }
    residual_squared
}
