//! A frame's coarse points: the cells of its coarsest level that the tier above knows.

use crate::grid::network::Survey;

pub(super) struct Points {
    /// For each point, its slot on the finest level.
    pub cells: Vec<u32>,
    /// For each slot of the coarsest level, its point.
    of_slots: Vec<Option<u32>>,
}

impl Points {
    /// `origins` gives each of the coarsest columns' number on the finest level. The `private` ones get no points.
    pub fn new<const N: usize>(finest: &Survey<N>, origins: &[u32], private: &[usize]) -> Self {
        let (mut cells, mut of_slots) = (Vec::new(), Vec::new());
        for (k, i) in origins.iter().map(|&i| i as usize).enumerate() {
            let (is_shared, mut point) = (private.binary_search(&k).is_err(), None);
            for layer in 0..N {
                // A cell that only passes water through counts as a part of the one above it.
                if finest.unknowns[i].has(layer) && is_shared {
                    point = Some(cells.len() as u32);
                    cells.push((i * N + layer) as u32);
                }
                of_slots.push(point);
                point = point.filter(|_| finest.a.below[i].0[layer] > 0.0);
            }
        }
        Self { cells, of_slots }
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
