//! The columns that are solved locally, in parts that are solved one after another.

use freewheel_groundwater::tile::NO_COLUMN;

use super::System;

#[derive(Default)]
pub(super) struct Region {
    /// For each of the tile's columns. Empty if the region is.
    is_chosen: Vec<bool>,
    pub parts: Vec<Part>,
}

pub(super) struct Part {
    /// They touch, and are in order.
    pub columns: Vec<u32>,
    /// How far a step may move a head.
    pub radius: f64,
}

impl Region {
    pub fn new(system: &System, is_chosen: Vec<bool>) -> Self {
        let (mut is_left, mut parts) = (is_chosen.clone(), Vec::new());
        for first in 0..is_left.len() {
            let (mut columns, mut searched) =
                (Vec::from_iter(std::mem::take(&mut is_left[first]).then_some(first as u32)), 0);
            while let Some(&column) = columns.get(searched) {
                let beside = system.beside[column as usize].into_iter();
                columns.extend(beside.filter(|&it| it != NO_COLUMN && std::mem::take(&mut is_left[it as usize])));
                searched += 1;
            }
            columns.sort_unstable();
            parts.extend((searched > 0).then_some(Part { columns, radius: f64::INFINITY }));
        }
        Self { is_chosen, parts }
    }

    pub fn covers(&self, column: usize) -> bool {
        self.is_chosen.get(column) == Some(&true)
    }

    pub fn part_covered(&self) -> f64 {
        self.parts.iter().map(|part| part.columns.len()).sum::<usize>() as f64 / self.is_chosen.len().max(1) as f64
    }
}
