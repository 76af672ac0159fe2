//! Marks on a block's cells. Each is the least value that can travel to the cell from any other, which a [flood](super::flood) finds.

use std::{cmp::Reverse, collections::BinaryHeap, ops::Range};

use freewheel_model::{Patch, Slab};

pub(super) const UNMARKED: f64 = f64::INFINITY;

/// `N` marks, of which each flood carries a range.
pub(super) struct Marks<const N: usize> {
    /// For the own points, and for those beside them what this block offers.
    pub values: Vec<[f64; N]>,
    own_rows: usize,
    /// For each mark, the own points that have yet to pass it on, the least first (Barnes, Lehman and Mulla 2014).
    queues: [BinaryHeap<Reverse<(i64, u32)>>; N],
}

impl<const N: usize> Marks<N> {
    pub fn new(patch: &Patch) -> Self {
        let values = vec![[UNMARKED; N]; patch.within[1] as usize];
        Self { values, own_rows: patch.own_rows(), queues: std::array::from_fn(|_| BinaryHeap::new()) }
    }

    pub fn lower(&mut self, mark: usize, point: u32, value: f64) {
        let known = &mut self.values[point as usize][mark];
        if value < *known {
            *known = value;
            if (point as usize) < self.own_rows {
                self.queues[mark].push(Reverse((order(value), point)));
            }
        }
    }

    /// Takes a neighbour's [offer](Self::offer).
    pub fn take(&mut self, marks: Range<usize>, points: &[u32], offer: &[f64]) {
        for (&point, values) in points.iter().zip(offer.chunks(marks.len())) {
            marks.clone().zip(values).for_each(|(mark, &value)| self.lower(mark, point, value));
        }
    }

    pub fn offer(&self, marks: Range<usize>, points: &[u32]) -> Slab<f64> {
        points.iter().flat_map(|&point| &self.values[point as usize][marks.clone()]).copied().collect()
    }

    /// The own point that has the least value of a mark still to pass on, with that value.
    pub fn next(&mut self, mark: usize) -> Option<(usize, f64)> {
        let values = &self.values;
        std::iter::from_fn(|| self.queues[mark].pop())
            .map(|Reverse((key, point))| (key, point as usize, values[point as usize][mark]))
            .find_map(|(key, point, value)| (key == order(value)).then_some((point, value)))
    }

    /// Carries a mark as far as it goes within the block. `pass` adds what a point with some value offers to its neighbours.
    pub fn spread(&mut self, mark: usize, mut pass: impl FnMut(&[[f64; N]], usize, f64, &mut Vec<(u32, f64)>)) {
        // Most cells get the very value that is passed on, and need not queue for their turn.
        let (mut level, mut offers) = (Vec::new(), Vec::new());
        while let Some((point, value)) = level.pop().or_else(|| self.next(mark)) {
            pass(&self.values, point, value, &mut offers);
            for (other, offered) in offers.drain(..) {
                let known = &mut self.values[other as usize][mark];
                if offered == value && offered < *known && (other as usize) < self.own_rows {
                    *known = offered;
                    level.push((other as usize, offered));
                } else {
                    self.lower(mark, other, offered);
                }
            }
        }
    }
}

/// An integer that sorts as the number does.
fn order(value: f64) -> i64 {
    let bits = value.to_bits() as i64;
    if bits < 0 { bits ^ i64::MAX } else { bits }
}
