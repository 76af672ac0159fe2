//! The levels, and the K-cycle (Notay and Vassilevski, 2008) through them.
//!
//! A correction that is flat on each aggregate falls short, the more so with every level. So a coarse problem gets two
//! cycles, and the combination of them that leaves the least residual. All the smoothing comes after the coarse
//! correction, so that the finest level needs no residual of its own.

use super::{
    network::{Merger, Network},
    smoother::Smoother,
};
use crate::CsrView;

/// A level this small is only relaxed, so many times.
const FEWEST_POINTS: usize = 30;
const LAST_PASSES: u32 = 10;
const FINEST_PASSES: u32 = 2;
/// A level that keeps more than this part of its points is not worth having.
const SLOWEST_COARSENING: f64 = 0.9;
/// A level gets its second cycle only if it then takes no more than this part of the work allowed to the one above.
const WORK_RATIO: f64 = 0.75;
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
    /// Present if the level is cycled on twice.
    first: Option<FirstCycle>,
}

struct FirstCycle {
    correction: Vec<f32>,
    images: [Vec<f32>; 2],
}

impl Aggregation {
    /// Columns past the last row are ignored. No aggregate mixes the first `own` rows with the rest. `None` unless `a` is
    /// near an M-matrix, or its negative.
    pub fn new(a: CsrView, own: usize) -> Option<Self> {
        let (given, scale) = Network::of(a)?;
        let (mut network, places) = given.reordered(&given.downwind());
        drop(given);
        let mut sides = places.carry(&Vec::from_iter((0..a.height()).map(|i| i < own)));
        let (mut levels, mut visits, mut allowed) = (Vec::new(), 1.0, 0.0);
        loop {
            let smoother = Smoother::new(&network)?;
            let (entries, is_finest) = (smoother.entries() as f64, levels.is_empty());
            allowed = if is_finest { entries } else { WORK_RATIO * allowed };
            let is_cycled_twice = 2.0 * visits * entries <= allowed;
            visits *= if is_cycled_twice { 2.0 } else { 1.0 };
            let Some((coarse, merger)) = coarsened(&network, &sides) else {
                let passes = if network.points() <= FEWEST_POINTS { LAST_PASSES } else { FINEST_PASSES };
                levels.push(Level::new(smoother, passes, Vec::new(), is_cycled_twice));
                return Some(Self { scale, places: places.targets, levels });
            };
            (network, sides) = (coarse, merger.carry(&sides));
            let passes = if is_finest { FINEST_PASSES } else { 1 };
            levels.push(Level::new(smoother, passes, merger.targets, is_cycled_twice));
        }
    }

    /// For each row, its aggregate so many levels down, or on the last level. Each is about a quarter of the one above.
    pub fn aggregates(&self, depth: usize) -> Vec<u32> {
        let levels = &self.levels[..depth.min(self.levels.len() - 1)];
        let descend = |&place: &u32| levels.iter().fold(place, |point, level| level.aggregates[point as usize]);
        self.places.iter().map(descend).collect()
    }

    /// One cycle on `A z = r`, from zero: adds `z` to `x`. It is not linear in `r`.
    pub fn correct(&mut self, r: &[f64], x: &mut [f64]) {
        // In units of the largest residual, single precision neither overflows nor underflows.
        let unit = r.iter().fold(f64::MIN_POSITIVE, |unit, r| if r.abs() > unit { r.abs() } else { unit });
        let (residual, to_unit) = (&mut self.levels[0].residual, unit.recip());
        self.places.iter().zip(r).for_each(|(&place, r)| residual[place as usize] = (r * to_unit) as f32 + TRICKLE);
        cycle(&mut self.levels);
        let (correction, unit) = (&self.levels[0].correction, unit * self.scale);
        self.places.iter().zip(x).for_each(|(&place, x)| *x += unit * f64::from(correction[place as usize]));
    }
}

/// Pairs of pairs, in downwind order.
fn coarsened(network: &Network, sides: &[bool]) -> Option<(Network, Merger)> {
    (network.points() > FEWEST_POINTS).then_some(())?;
    let first = network.pairs(sides);
    let halved = network.merged(&first);
    let second = halved.pairs(&first.carry(sides));
    (second.count as f64 <= SLOWEST_COARSENING * network.points() as f64).then_some(())?;
    let quartered = halved.merged(&second);
    let (coarse, places) = quartered.reordered(&quartered.downwind());
    Some((coarse, first.then(&second.then(&places))))
}

impl Level {
    fn new(smoother: Smoother, passes: u32, aggregates: Vec<u32>, is_cycled_twice: bool) -> Self {
        let (residual, correction) = (vec![0.0; smoother.height()], smoother.vector());
        let first = || FirstCycle { correction: correction.clone(), images: [residual.clone(), residual.clone()] };
        Self { first: is_cycled_twice.then(first), smoother, passes, aggregates, residual, correction }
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
        if below[0].first.is_some() {
            cycle_twice(below)
        } else {
            cycle(below)
        }
        let coarse = &below[0].correction;
        level.aggregates.iter().zip(&mut level.correction).for_each(|(&aggregate, z)| *z = coarse[aggregate as usize]);
    }
    level.smoother.relax(&level.residual, &mut level.correction, level.passes);
}

/// Two steps of conjugate residuals.
fn cycle_twice(levels: &mut [Level]) {
    cycle(levels);
    let Level { smoother, residual, correction, first: Some(first), .. } = &mut levels[0] else { return };
    std::mem::swap(correction, &mut first.correction);
    let image = &mut first.images[0];
    smoother.multiply(&first.correction, image);
    let size = dot(image, image);
    let length = quotient(dot(residual, image), size);
    residual.iter_mut().zip(image).for_each(|(r, image)| *r -= length * *image);

    cycle(levels);
    let Level { smoother, residual, correction, first: Some(first), .. } = &mut levels[0] else { return };
    let [first_image, image] = &mut first.images;
    smoother.multiply(correction, image);
    let overlap = quotient(dot(image, first_image), size);
    image.iter_mut().zip(first_image).for_each(|(image, first)| *image -= overlap * *first);
    let second_length = quotient(dot(residual, image), dot(image, image));
    let length = length - overlap * second_length;
    let both = correction[..residual.len()].iter_mut().zip(&first.correction);
    both.for_each(|(second, first)| *second = length * first + second_length * *second);
}

/// 0 where an image has vanished.
fn quotient(product: f32, size: f32) -> f32 {
    if size.is_normal() { product / size } else { 0.0 }
}

fn dot(a: &[f32], b: &[f32]) -> f32 {
    let ((a, a_rest), (b, b_rest), mut sums) = (a.as_chunks::<16>(), b.as_chunks::<16>(), [0.0; 16]);
    a.iter().zip(b).for_each(|(a, b)| (0..16).for_each(|k| sums[k] += a[k] * b[k]));
    sums.into_iter().chain(a_rest.iter().zip(b_rest).map(|(a, b)| a * b)).sum()
}
