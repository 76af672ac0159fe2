//! The W-cycle on a network's aggregates.
//!
//! A [contracted](super::contraction) network may overshoot by a factor of nearly two, and over several levels those
//! factors would multiply. But two cycles in a row square the error, and so do not overshoot. Hence each level is visited
//! twice for each visit to the one above. With four points to an aggregate, the work still halves from level to level.

use super::{Aggregates, Network, level::Level};
use crate::{CsrView, algebraic::Multigrid};

/// How many sweeps a level gets after each coarse correction, and by what factor they over-relax: on the finest level,
/// on the second, and on all the others.
const SMOOTHING: [(u32, f32); 3] = [(3, 1.45), (2, 1.25), (1, 1.1)];
/// A cycle overshoots some errors about as much as it falls short of others. That is the case for which Richardson's
/// second-order method is made: each correction is stretched by the first factor, and gets the second times the last one.
const MOMENTUM: (f32, f32) = (1.1, 0.06);
/// Classical multigrid takes over from a level this small...
const FEW_POINTS: usize = 400;
/// ...or from one that would keep more than this part of its points, as around hubs.
const SLOWEST_COARSENING: f64 = 0.4;

pub struct Cycle {
    finest: Level,
    /// The level of the first aggregates, and those below it.
    lower: Vec<Level>,
    bottom: Bottom,
    /// Each point's slot on the finest level, and each of their aggregates' on the next.
    slots: Vec<u32>,
    aggregate_slots: Vec<u32>,
    /// The unit of conductance.
    unit: f64,
    /// The last correction, in order of slots, and in multiples of `last_size`.
    last: Vec<f32>,
    last_size: f64,
}

struct Bottom {
    multigrid: Multigrid,
    rhs: Vec<f64>,
    correction: Vec<f32>,
}

impl Cycle {
    /// Takes a network, the aggregate of each of its points, and the network of those.
    pub fn new(fine: Network, parents: &[u32], mut network: Network) -> Self {
        let (mut finest, slots) = Level::new(&{ fine });
        let (second, aggregate_slots) = Level::with_grounds(&network);
        finest.set_parents(&slots, parents, &aggregate_slots, second.slots());

        let (unit, mut lower, mut above_slots) = (network.unit, vec![second], aggregate_slots.clone());
        let mut aggregates = Aggregates::careful(&network, 0);
        let bottom = loop {
            network = network.contracted(&aggregates);
            let (points, above) = (network.points(), lower.last_mut().expect("it began with a level"));
            let next = (points > FEW_POINTS).then(|| Aggregates::bold(&network));
            let Some(next) = next.filter(|next| next.count() as f64 <= SLOWEST_COARSENING * points as f64) else {
                above.set_parents(&above_slots, &aggregates.parents, &Vec::from_iter(0..points as u32), points);
                let multigrid = Multigrid::knowing(network.matrix().view(), true);
                break Bottom { multigrid, rhs: vec![0.0; points + 1], correction: vec![0.0; points + 1] };
            };
            let (level, slots) = Level::with_grounds(&network);
            above.set_parents(&above_slots, &aggregates.parents, &slots, level.slots());
            lower.push(level);
            (above_slots, aggregates) = (slots, next);
        };
        Self { last: vec![0.0; finest.slots()], last_size: 0.0, finest, lower, bottom, slots, aggregate_slots, unit }
    }

    /// Makes the next correction independent of the last.
    pub fn forget(&mut self) {
        self.last.fill(0.0);
        self.last_size = 0.0;
    }

    /// Takes `b − A x` as the residual, and returns its squared norm on the first `own` rows.
    pub fn set_residual(&mut self, a: CsrView, b: &[f64], x: &[f64], own: usize) -> f64 {
        let mut squared = 0.0;
        for (i, (&slot, b)) in self.slots.iter().zip(b).enumerate() {
            let r = b - a.outflow(i, x);
            self.finest.rhs[slot as usize] = r;
            squared += if i < own { r * r } else { 0.0 };
        }
        self.lower[0].rhs.fill(0.0);
        self.finest.restrict(&mut self.lower[0].rhs);
        squared
    }

    #[inline]
    pub fn add_to_residual(&mut self, point: usize, term: f64) {
        let slot = self.slots[point] as usize;
        self.finest.rhs[slot] += term;
        self.lower[0].rhs[self.finest.parents[slot] as usize] += term;
    }

    /// The sum of the residual over each aggregate, in order.
    pub fn restricted_residual(&self) -> impl Iterator<Item = f64> {
        self.aggregate_slots.iter().map(|&slot| self.lower[0].rhs[slot as usize])
    }

    /// Adds a value for each aggregate to those of its points that `x` has.
    pub fn add_to_members(&self, values: &[f64], x: &mut [f64]) {
        let mut by_slot = vec![0.0; self.lower[0].rhs.len()];
        self.aggregate_slots.iter().zip(values).for_each(|(&slot, &value)| by_slot[slot as usize] = value);
        x.iter_mut().zip(&self.slots).for_each(|(x, &slot)| *x += by_slot[self.finest.parents[slot as usize] as usize]);
    }

    /// Adds one cycle's correction to `x`, and uses the residual up. The cycle starts from a `guess` for each aggregate.
    pub fn correct(&mut self, guess: &[f64], x: &mut [f64]) {
        // In units of the largest change in sight, single precision neither overflows nor underflows.
        // The unit must fall more slowly than the momentum does, which is all that is left once the residual is exactly 0.
        let least =
            (self.finest.largest_step() / self.unit).max(2.0 * f64::from(MOMENTUM.1) * self.last_size).max(1e-150);
        let size = guess.iter().fold(least, |size, z| if z.abs() > size { z.abs() } else { size });
        let (scale, second) = (1.0 / size / self.unit, &mut self.lower[0]);
        second.rhs.iter_mut().for_each(|r| *r *= scale);
        self.aggregate_slots
            .iter()
            .zip(guess)
            .for_each(|(&slot, z)| second.correction[slot as usize] = (z / size) as f32);
        cycle_twice(&mut self.lower, &mut self.bottom, true);

        self.finest.divide(scale);
        self.finest.prolong(&self.lower[0].correction, false);
        self.finest.relax(SMOOTHING[0]);
        let carried = MOMENTUM.1 * (std::mem::replace(&mut self.last_size, size) / size) as f32;
        self.last
            .iter_mut()
            .zip(&self.finest.correction)
            .for_each(|(last, z)| *last = MOMENTUM.0 * z + carried * *last);
        x.iter_mut().zip(&self.slots).for_each(|(x, &slot)| *x += size * f64::from(self.last[slot as usize]));
    }
}

/// Works on the first of some levels. The second of the whole cycle starts from a guess, and the others from zero.
fn cycle_twice(levels: &mut [Level], bottom: &mut Bottom, is_second: bool) {
    let Some((level, lower)) = levels.split_first_mut() else {
        // A classical cycle does not overshoot, so one is enough.
        let mut correction = vec![0.0; bottom.rhs.len()];
        bottom.multigrid.correct(&bottom.rhs, &mut correction);
        return bottom.correction.iter_mut().zip(correction).for_each(|(rounded, z)| *rounded = z as f32);
    };
    level.divide(1.0);
    for has_guess in [is_second, true] {
        let rhs = lower.first_mut().map_or(&mut bottom.rhs, |next| &mut next.rhs);
        rhs.fill(0.0);
        if has_guess {
            level.restrict_residual(rhs)
        } else {
            level.restrict(rhs)
        }
        cycle_twice(lower, bottom, false);
        level.prolong(lower.first().map_or(&bottom.correction, |next| &next.correction), has_guess);
        level.relax(SMOOTHING[if is_second { 1 } else { 2 }]);
    }
}
