//! A frame's coarse points: the cells of its coarsest level that the tier above knows.

use super::Shape;
use crate::grid::{Cell, network::Plan};

pub(super) struct Points {
    /// For each point, its slot on the finest level.
    pub cells: Vec<u32>,
    /// For each slot of the coarsest level, its point.
    of_slots: Vec<Option<u32>>,
    /// The coarsest columns that have no points. They lie inside a square of the overlap, where the square's owner may
    /// have kept others.
    pub private: Vec<usize>,
}

impl Points {
    /// `origins` gives each of the coarsest columns' number on the finest level, and `read` the cells there.
    pub fn new(shape: &Shape, coarsest: &Plan, origins: &[u32], on_lines: &[bool], mut read: impl FnMut(usize) -> Vec<Cell>) -> Self {
        let (mut cells, mut of_slots, mut private) = (Vec::new(), Vec::new(), Vec::new());
        for (i, (&place, &origin)) in coarsest.places.iter().zip(origins).enumerate() {
            let (column, mut above) = (read(origin as usize), None);
            let is_shared = on_lines[origin as usize] || shape.touches(place);
            private.extend((!is_shared).then_some(i));
            for (slot, cell) in (origin * column.len() as u32..).zip(&column) {
                // A cell that only passes water through counts as a part of the one above it.
                if cell.is_unknown && is_shared {
                    above = Some(cells.len() as u32);
                    cells.push(slot);
                }
                of_slots.push(above);
                above = above.filter(|_| cell.below > 0.0);
            }
        }
        Self { cells, of_slots, private }
    }

    /// The point of a slot on the coarsest level.
    pub fn of(&self, slot: usize) -> Option<u32> {
        self.of_slots[slot]
    }

    pub fn values(&self, x: &[f64]) -> Vec<f64> {
        self.cells.iter().map(|&slot| x[slot as usize]).collect()
    }

    /// A vector on the coarsest level, from a value for each point.
    pub fn scatter(&self, value: impl Fn(usize) -> f32) -> Vec<f32> {
        self.of_slots.iter().map(|point| point.map_or(0.0, |point| value(point as usize))).collect()
    }

    /// The transpose of [`scatter`](Self::scatter).
    pub fn gather(&self, coarsest: &[f64]) -> Vec<f64> {
        let mut sums = vec![0.0; self.cells.len()];
        for (point, value) in self.of_slots.iter().zip(coarsest) {
            point.inspect(|&point| sums[point as usize] += value);
        }
        sums
    }
}
