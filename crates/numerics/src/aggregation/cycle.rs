//! The levels, and a V-cycle through them.
//!
//! All the smoothing comes after the coarse correction, so that no level needs a residual of its own.

use super::{
    network::{Merger, Network},
    pairs::Class,
    smoother::Smoother,
};
use crate::CsrView;

/// A level this small is only relaxed, so many times.
const FEWEST_POINTS: usize = 30;
const LAST_PASSES: u32 = 10;
const FINEST_PASSES: u32 = 2;
/// A level that keeps more than this part of its points is not worth having.
const SLOWEST_COARSENING: f64 = 0.9;
/// Far under anything that matters. Without it, corrections fade upstream into subnormal numbers, which are slow.
const TRICKLE: f32 = 1e-18;

pub struct Aggregation {
    /// The factor by which the levels' matrices are scaled.
    scale: f64,
    /// Each row's place on the finest level.
    places: Vec<u32>,
    levels: Vec<Level>,
}

struct Level {
    smoother: Smoother,
    passes: u32,
    /// Each point's aggregate on the next level, if there is one.
    aggregates: Vec<u32>,
    residual: Vec<f32>,
    correction: Vec<f32>,
}

impl Aggregation {
    /// Columns past the last row are ignored. No aggregate mixes the first `own` rows with the rest. `None` unless `a` is
    /// near an M-matrix.
    pub fn new(a: CsrView, own: usize) -> Option<Self> {
        let (given, scale) = Network::of(a)?;
        let (mut network, places) = given.reordered(&given.downwind());
        let mut classes = places.carry(&Vec::from_iter((0..a.height()).map(|i| given.class(i, i < own))));
        drop(given);
        let mut levels = Vec::new();
        while let Some((coarse, merger)) = coarsened(&network, &classes) {
            classes = merger.carry(&classes);
            levels.push(Level::new(&network, if levels.is_empty() { FINEST_PASSES } else { 1 }, merger.targets)?);
            network = coarse;
        }
        let passes = if network.points() <= FEWEST_POINTS { LAST_PASSES } else { FINEST_PASSES };
        levels.push(Level::new(&network, passes, Vec::new())?);
        Some(Self { scale, places: places.targets, levels })
    }

    /// For each row, the one furthest upstream in its aggregate so many levels down, or on the last level. Each level has
    /// about a quarter of the points of the one above.
    pub fn roots(&self, depth: usize) -> Vec<u32> {
        let (levels, height) = (&self.levels[..depth.min(self.levels.len() - 1)], self.places.len());
        let (mut downwind, mut roots, mut root_of_aggregate) = (vec![0; height], vec![0; height], vec![None; height]);
        self.places.iter().zip(0..).for_each(|(&place, row)| downwind[place as usize] = row);
        for (place, row) in downwind.into_iter().enumerate() {
            let aggregate = levels.iter().fold(place, |point, level| level.aggregates[point] as usize);
            roots[row as usize] = *root_of_aggregate[aggregate].get_or_insert(row);
        }
        roots
    }

    /// One cycle on `A z = r`, from zero: adds `damping · z` to `x`.
    pub fn correct(&mut self, r: &[f64], damping: f64, x: &mut [f64]) {
        // In units of the largest residual, single precision neither overflows nor underflows.
        let unit = r.iter().fold(f64::MIN_POSITIVE, |unit, r| if r.abs() > unit { r.abs() } else { unit });
        let (residual, to_unit) = (&mut self.levels[0].residual, unit.recip());
        self.places.iter().zip(r).for_each(|(&place, r)| residual[place as usize] = (r * to_unit) as f32 + TRICKLE);
        cycle(&mut self.levels);
        let (correction, unit) = (&self.levels[0].correction, damping * unit * self.scale);
        self.places.iter().zip(x).for_each(|(&place, x)| *x += unit * f64::from(correction[place as usize]));
    }
}

/// Pairs of pairs, in downwind order.
fn coarsened(network: &Network, classes: &[Class]) -> Option<(Network, Merger)> {
    (network.points() > FEWEST_POINTS).then_some(())?;
    let first = network.pairs(classes);
    let halved = network.merged(&first);
    let second = halved.pairs(&first.carry(classes));
    (second.count as f64 <= SLOWEST_COARSENING * network.points() as f64).then_some(())?;
    let quartered = halved.merged(&second);
    let (coarse, places) = quartered.reordered(&quartered.downwind());
    Some((coarse, first.then(&second.then(&places))))
}

impl Level {
    fn new(network: &Network, passes: u32, aggregates: Vec<u32>) -> Option<Self> {
        let smoother = Smoother::new(network)?;
        Some(Self {
            residual: vec![0.0; network.points()],
            correction: smoother.vector(),
            smoother,
            passes,
            aggregates,
        })
    }
}

/// Finds the first level's correction from its residual.
fn cycle(levels: &mut [Level]) {
    let (level, below) = levels.split_first_mut().expect("there is a level");
    if below.is_empty() {
        level.correction[..level.residual.len()].fill(0.0);
    } else {
        let coarse = &mut below[0].residual;
        coarse.fill(0.0);
        level.aggregates.iter().zip(&level.residual).for_each(|(&aggregate, r)| coarse[aggregate as usize] += r);
        cycle(below);
        let coarse = &below[0].correction;
        level.aggregates.iter().zip(&mut level.correction).for_each(|(&aggregate, z)| *z = coarse[aggregate as usize]);
    }
    level.smoother.relax(&level.residual, &mut level.correction, level.passes);
}
