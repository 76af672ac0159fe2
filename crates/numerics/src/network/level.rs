//! One level of a cycle, laid out for over-relaxation sixteen points at a time.
//!
//! Each point has a *slot*. Sixteen consecutive slots make a *slice*, whose points have one colour, so that none is
//! linked to another, and about as many links each (Kreutzer et al., 2014). The level's vectors are in order of slots.
//!
//! The kernels are not compiled for AVX-512, whose gather instructions proved a quarter slower than single loads.

use multiversion::multiversion;

use super::{Network, links::Format};

const LANES: usize = 16;
/// Points are sorted within windows of this many, so that neighbours stay near each other in memory.
const WINDOW: usize = 4096;
const COLOURS: usize = 32;
/// Points with more links than this are not told apart when sorting.
const LENGTHS: usize = 32;
/// In place of a point, in a slot that only pads a slice.
const EMPTY: u32 = u32::MAX;

/// The most slots that so many points can need, with each colour of each window padded to whole slices.
pub(super) fn most_slots(points: usize) -> usize {
    points + points.div_ceil(WINDOW) * COLOURS * (LANES - 1)
}

pub(super) struct Level {
    format: Format,
    /// How many links the points of each slice have, at most, and those links. The padding has no conductance.
    lengths: Vec<u32>,
    words: Vec<[u32; LANES]>,
    /// The conductance to everything that is held still. The finest level has no use for it.
    grounds: Vec<f64>,
    inverse_diagonal: Vec<f64>,
    /// The same in single precision.
    scales: Vec<f32>,
    /// The slot of each slot's aggregate on the next level.
    pub parents: Vec<u32>,
    /// With one more for the spare slot.
    pub rhs: Vec<f64>,
    /// The right-hand side over the diagonal.
    steps: Vec<f32>,
    /// Long enough for any slot that a word could name. Past the level's slots it is 0.
    pub correction: Vec<f32>,
}

impl Level {
    /// Also returns each point's slot. The level has no parents yet.
    pub fn new(network: &Network) -> (Self, Vec<u32>) {
        let (points, slots) = arrange(network);
        let (format, mask) = (network.format, network.format.mask);
        let mut lengths = Vec::with_capacity(points.len() / LANES);
        let mut words = Vec::with_capacity(network.starts[network.points()] as usize / LANES * 9 / 8);
        for (slice, first) in points.as_chunks::<LANES>().0.iter().zip((0..).step_by(LANES)) {
            let rows = slice.map(|i| if i == EMPTY { &[] } else { network.words(i as usize) });
            let (start, length) = (words.len(), rows.iter().map(|row| row.len()).max().unwrap_or(0));
            words.resize(start + length, [first; LANES]);
            for (lane, row) in rows.into_iter().enumerate() {
                for (step, &word) in words[start..].iter_mut().zip(row) {
                    step[lane] = word & !mask | slots[format.point(word)];
                }
            }
            lengths.push(length as u32);
        }
        let finite = |value: f64| if value.is_finite() { value } else { 0.0 };
        let inverse = |&i: &u32| if i == EMPTY { 0.0 } else { finite(network.diagonal(i as usize).recip()) };
        let inverse_diagonal: Vec<f64> = points.iter().map(inverse).collect();
        let level = Self {
            format,
            lengths,
            words,
            grounds: Vec::new(),
            scales: inverse_diagonal.iter().map(|&inverse| (inverse as f32).min(f32::MAX)).collect(),
            inverse_diagonal,
            parents: Vec::new(),
            rhs: vec![0.0; points.len() + 1],
            steps: vec![0.0; points.len()],
            correction: vec![0.0; mask as usize + 1],
        };
        (level, slots)
    }

    /// The same, for a level that must form residuals.
    pub fn with_grounds(network: &Network) -> (Self, Vec<u32>) {
        let (level, slots) = Self::new(network);
        let mut grounds = vec![0.0; level.slots()];
        slots.iter().enumerate().for_each(|(i, &slot)| grounds[slot as usize] = network.held(i));
        (Self { grounds, ..level }, slots)
    }

    /// Takes each point's slot and aggregate, and each aggregate's slot. A point in no aggregate, or an empty slot, gets
    /// the `spare` slot of the next level, which is past its last.
    pub fn set_parents(&mut self, slots: &[u32], aggregates: &[u32], coarse_slots: &[u32], spare: usize) {
        self.parents = vec![spare as u32; self.slots()];
        for (&slot, &aggregate) in slots.iter().zip(aggregates) {
            self.parents[slot as usize] = coarse_slots.get(aggregate as usize).copied().unwrap_or(spare as u32);
        }
    }

    pub fn slots(&self) -> usize {
        self.steps.len()
    }

    /// The largest change that relaxing a point would make from zero.
    pub fn largest_step(&self) -> f64 {
        crate::algebraic::largest_product(&self.rhs, &self.inverse_diagonal)
    }

    /// Prepares to relax on the right-hand side times `scale`.
    pub fn divide(&mut self, scale: f64) {
        divide(&self.rhs, &self.inverse_diagonal, scale, &mut self.steps);
    }

    /// Makes so many sweeps, which over-relax by a factor.
    pub fn relax(&mut self, (sweeps, factor): (u32, f32)) {
        for _ in 0..sweeps {
            relax(self.format, &self.lengths, &self.words, [&self.steps, &self.scales], factor, &mut self.correction);
        }
    }

    /// Adds the right-hand side to the parents'.
    pub fn restrict(&self, coarse: &mut [f64]) {
        self.parents.iter().zip(&self.rhs).for_each(|(&parent, r)| coarse[parent as usize] += r);
    }

    /// Adds the residual of the correction to the parents' right-hand side.
    pub fn restrict_residual(&self, coarse: &mut [f64]) {
        restrict_residual(self, coarse);
    }

    /// Adds the parents' correction to this one, or replaces it.
    pub fn prolong(&mut self, coarse: &[f32], adds: bool) {
        prolong(&self.parents, coarse, adds, &mut self.correction);
    }
}

/// Each slot's point, and each point's slot.
fn arrange(network: &Network) -> (Vec<u32>, Vec<u32>) {
    let mut points = Vec::with_capacity(most_slots(network.points()));
    // Each point's colour as a bit, or 0 if it has none yet.
    let (mut colours, mut slots) = (vec![0_u32; network.points()], Vec::with_capacity(network.points()));
    for first in (0..network.points()).step_by(WINDOW) {
        let (window, mut starts) = (first..network.points().min(first + WINDOW), [0_u32; COLOURS * LENGTHS]);
        for i in window.clone() {
            let taken = network.links(i).fold(0, |taken, (j, _)| taken | colours[j]);
            let colour = taken.trailing_ones() as usize % COLOURS;
            let key = colour * LENGTHS + network.words(i).len().min(LENGTHS - 1);
            colours[i] = 1 << colour;
            starts[key] += 1;
            slots.push(key as u32);
        }
        let mut end = points.len() as u32;
        for colour in starts.chunks_exact_mut(LENGTHS) {
            colour.iter_mut().for_each(|start| end += std::mem::replace(start, end));
            end = end.next_multiple_of(LANES as u32);
        }
        points.resize(end as usize, EMPTY);
        for i in window {
            let next = &mut starts[slots[i] as usize];
            (slots[i], points[*next as usize]) = (*next, i as u32);
            *next += 1;
        }
    }
    (points, slots)
}

#[multiversion(targets("x86_64+avx2"))]
fn divide(rhs: &[f64], inverse_diagonal: &[f64], scale: f64, steps: &mut [f32]) {
    for ((step, r), inverse) in steps.iter_mut().zip(rhs).zip(inverse_diagonal) {
        *step = (r * inverse * scale) as f32;
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn relax(format: Format, lengths: &[u32], mut words: &[[u32; LANES]], rows: [&[f32]; 2], factor: f32, z: &mut [f32]) {
    // Cut to the mask, the vector needs no further checks of bounds.
    let z = &mut z[..=format.mask as usize];
    let [steps, scales] = rows.map(|row| row.as_chunks::<LANES>().0);
    for (slice, ((&length, steps), scales)) in lengths.iter().zip(steps).zip(scales).enumerate() {
        let mut sums = [0.0_f32; LANES];
        for step in words.split_off(..length as usize).expect("a slice has its words") {
            for lane in 0..LANES {
                sums[lane] += format.conductance(step[lane]) * z[format.point(step[lane])];
            }
        }
        let here = &mut z.as_chunks_mut::<LANES>().0[slice];
        *here = std::array::from_fn(|k| here[k] + factor * (steps[k] + scales[k] * sums[k] - here[k]));
    }
}

/// Both ends of a link compute the very same flow, and flows are summed in double precision. So rounding makes no water,
/// which a body of gravel in clay would magnify a millionfold.
#[multiversion(targets("x86_64+avx2"))]
fn restrict_residual(level: &Level, coarse: &mut [f64]) {
    let (format, mut words) = (level.format, &level.words[..]);
    let z = &level.correction[..=format.mask as usize];
    let [rhs, grounds] = [&level.rhs, &level.grounds].map(|row| row.as_chunks::<LANES>().0);
    let slices = level.lengths.iter().zip(z.as_chunks::<LANES>().0).zip(level.parents.as_chunks::<LANES>().0);
    for (((&length, here), parents), (rhs, grounds)) in slices.zip(rhs.iter().zip(grounds)) {
        let mut sums: [f64; LANES] = std::array::from_fn(|k| rhs[k] - grounds[k] * f64::from(here[k]));
        for step in words.split_off(..length as usize).expect("a slice has its words") {
            for lane in 0..LANES {
                sums[lane] += f64::from(format.conductance(step[lane]) * (z[format.point(step[lane])] - here[lane]));
            }
        }
        parents.iter().zip(sums).for_each(|(&parent, sum)| coarse[parent as usize] += sum);
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn prolong(parents: &[u32], coarse: &[f32], adds: bool, z: &mut [f32]) {
    let pairs = z.iter_mut().zip(parents);
    if adds {
        pairs.for_each(|(z, &parent)| *z += coarse[parent as usize]);
    } else {
        pairs.for_each(|(z, &parent)| *z = coarse[parent as usize]);
    }
}
