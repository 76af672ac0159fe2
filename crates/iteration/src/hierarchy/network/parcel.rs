//! The rows of `P` that a block sends to one neighbour: for its points next to that neighbour, and on its ring.
//!
//! Both blocks use the rows as they travel, in single precision. They only carry terms that vanish at the solution,
//! so they need not be exact, but they must be the same at both ends.

use freewheel_numerics::Csr;
use serde::{Deserialize, Serialize};

use crate::hierarchy::{CoarsePoint, descent::Descent, numbering::Numbering};

#[derive(Serialize, Deserialize)]
pub(super) struct Parcel {
    coarse_points: Vec<CoarsePoint>,
    /// One for each aggregate, as (place among the coarse points, weight) pairs.
    rows: Vec<Vec<(u32, f32)>>,
    /// The row of each point.
    choices: Vec<u32>,
}

impl Parcel {
    /// For points that lie in these `aggregates`. The descent has ended at the `coarse_points`.
    pub fn new(descent: &Descent, coarse_points: &[CoarsePoint], aggregates: Vec<u32>) -> Self {
        let mut distinct = aggregates.clone();
        distinct.sort_unstable();
        distinct.dedup();
        let choices = aggregates.iter().map(|aggregate| distinct.partition_point(|other| other < aggregate) as u32);

        let (p, mut used, mut places) = (descent.interpolation(&distinct), Vec::new(), vec![None; coarse_points.len()]);
        let mut place = |j: usize| {
            *places[j].get_or_insert_with(|| {
                used.push(coarse_points[j]);
                used.len() as u32 - 1
            })
        };
        let row = |i: usize| p.entries(i).map(|(j, weight)| (place(j), weight as f32)).collect();
        Self { rows: (0..p.height()).map(row).collect(), choices: choices.collect(), coarse_points: used }
    }

    /// Appends the rows to `table`, and returns where each point's is. `None` unless the parcel is sound, and for so many
    /// `points`.
    pub fn unpack(&self, points: usize, numbering: &mut Numbering, table: &mut Csr<f32>) -> Option<Vec<u32>> {
        let is_sound = self.choices.len() == points && self.choices.iter().all(|&k| (k as usize) < self.rows.len());
        is_sound.then_some(())?;
        let numbers: Vec<u32> = self.coarse_points.iter().map(|&point| numbering.of(point)).collect();
        let first = table.height() as u32;
        for row in &self.rows {
            row.iter().try_for_each(|&(j, weight)| numbers.get(j as usize).map(|&j| table.push(j, weight)))?;
            table.end_row();
        }
        table.width = numbering.points.len();
        Some(self.choices.iter().map(|row| first + row).collect())
    }
}
