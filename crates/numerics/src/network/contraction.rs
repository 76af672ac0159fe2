//! The network of the aggregates.
//!
//! The Galerkin product would simply add up the links between two aggregates, as if water crossed the aggregates
//! themselves for free. On a grid that is twice too stiff, and each cycle would remove only half of a smooth error. So
//! each link is first put in series with the resistance from either of its ends to the rest of that end's aggregate.
//! That about halves a link on an even grid, and leaves alone a weak link between two good conductors, for which the
//! Galerkin product is already right. A constant factor (Braess, 1995) cannot serve both.

use super::{Aggregates, Network};
use crate::algebraic::Accumulator;

/// A link keeps at least this part of its conductance. With over a half, a correction may overshoot but cannot grow.
const LEAST_PART: f32 = 0.6;

impl Network {
    pub fn contracted(&self, aggregates: &Aggregates) -> Self {
        let (parents, count) = (&aggregates.parents, aggregates.count());
        let places: Vec<(u32, f32)> =
            (0..self.points()).map(|i| (parents[i], self.resistance(i, aggregates))).collect();
        let mut coarse = Self::with_capacity(count, self.starts[self.points()] as usize / 2, self.unit);
        let (format, mut sums, mut end) = (coarse.format, Accumulator::new(count + 1, 0), 0);
        for aggregate in 0..count {
            let (mut ground, mut tie, mut degree) = (0.0, 0.0, 0.0);
            for i in aggregates.members(aggregate) {
                let (mut batch, resistance) = (sums.batch(self.words(i).len()), places[i].1);
                for (j, conductance) in self.links(i) {
                    let (other, beyond) = places[j];
                    batch.add(other as usize, in_series(conductance, resistance + beyond).into());
                }
                ground += self.grounds[i];
                tie += self.ties[i];
            }
            if coarse.words.len() <= end + sums.len() {
                coarse.words.resize(2 * (end + sums.len()), 0);
            }
            for (other, conductance) in sums.drain() {
                let word = format.pack(other as u32, conductance as f32);
                let is_link = (other != aggregate) & (other < count) & (conductance > 0.0);
                coarse.words[end] = word;
                end += usize::from(is_link);
                degree += format.conductance(word) * f32::from(u8::from(is_link));
                // A link to a settled point is as good as one to ground.
                ground += if other == count { conductance } else { 0.0 };
            }
            coarse.end_point(end, degree, ground, tie);
        }
        coarse
    }

    /// What the flow through one of a point's outer links meets on its way into the aggregate. If the outer links are the
    /// stronger, much of that flow leaves by another of them instead.
    #[inline(always)]
    fn resistance(&self, point: usize, aggregates: &Aggregates) -> f32 {
        let is_inner = |j: usize| f32::from(u8::from(aggregates.parents[j] == aggregates.parents[point]));
        let inner = self.links(point).fold(0.0, |sum, (j, conductance)| sum + conductance * is_inner(j));
        let outer = self.degrees[point] + self.ties[point] - inner;
        let is_merged = inner > 0.0 && (aggregates.parents[point] as usize) < aggregates.count();
        if is_merged { inner.max(outer).recip() } else { 0.0 }
    }
}

#[inline(always)]
fn in_series(conductance: f32, resistance: f32) -> f32 {
    let part = (1.0 + conductance * resistance).recip();
    conductance * if part > LEAST_PART { part } else { LEAST_PART }
}
