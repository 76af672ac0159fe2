//! A block's own numbers for the coarse points that it comes across.

use std::collections::BTreeMap;

use super::CoarsePoint;

/// Numbers coarse points in the order that they are met.
#[derive(Default)]
pub(super) struct Numbering {
    pub points: Vec<CoarsePoint>,
    numbers: BTreeMap<u64, u32>,
}

impl Numbering {
    /// Begins with some distinct points.
    pub fn starting_with(points: Vec<CoarsePoint>) -> Self {
        Self { numbers: points.iter().map(|point| point.id).zip(0..).collect(), points }
    }

    pub fn of(&mut self, point: CoarsePoint) -> u32 {
        *self.numbers.entry(point.id).or_insert_with(|| {
            self.points.push(point);
            self.points.len() as u32 - 1
        })
    }
}
