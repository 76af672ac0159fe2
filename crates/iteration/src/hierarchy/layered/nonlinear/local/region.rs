//! The columns that are solved locally, in parts that are solved one after another.

use freewheel_groundwater::tile::NO_COLUMN;

use super::System;

/// A solve needs some 400 bytes for each row, so no part has more than this many.
const MOST_ROWS: usize = 1 << 14;
/// Two pieces each reach so far across the cut between them.
const OVERLAP: u32 = 2;

#[derive(Default)]
pub(super) struct Region {
    /// For each of the tile's columns. Empty if the region is.
    is_chosen: Vec<bool>,
    pub parts: Vec<Part>,
}

pub(super) struct Part {
    /// In order.
    pub columns: Vec<u32>,
    /// How far a step may move a head. It follows how the steps fare.
    pub radius: f64,
    /// What its last solve began with, and what it left.
    pub imbalance: f64,
    pub left: f64,
}

impl Region {
    /// A part is a group of columns that touch, or a piece of a large one. The highest in `x` come first.
    pub fn new(system: &System, x: &[f64], is_chosen: Vec<bool>) -> Self {
        let (mut is_left, mut groups) = (is_chosen.clone(), Vec::new());
        let places = Vec::from_iter(system.tile.columns.places());
        for first in 0..is_left.len() {
            let mut columns = Vec::from_iter(std::mem::take(&mut is_left[first]).then_some(first as u32));
            let mut searched = 0;
            while let Some(&column) = columns.get(searched) {
                let beside = system.beside.of(column as usize).into_iter();
                columns.extend(beside.filter(|&it| it != NO_COLUMN && std::mem::take(&mut is_left[it as usize])));
                searched += 1;
            }
            columns.sort_unstable();
            cut(columns, &places, MOST_ROWS / system.tile.layers, &mut groups);
        }
        let level = |columns: &Vec<u32>| {
            let heads = columns.iter().map(|&column| x[system.slots(column as usize).start]);
            heads.sum::<f64>() / columns.len() as f64
        };
        let mut groups = Vec::from_iter(groups.into_iter().map(|columns| (level(&columns), columns)));
        groups.sort_by(|a, b| b.0.total_cmp(&a.0));
        let part = |(_, columns)| Part { columns, radius: f64::INFINITY, imbalance: 0.0, left: f64::INFINITY };
        Self { is_chosen, parts: groups.into_iter().map(part).collect() }
    }

    pub fn covers(&self, column: usize) -> bool {
        self.is_chosen.get(column) == Some(&true)
    }

    pub fn part_covered(&self) -> f64 {
        self.parts.iter().map(|part| part.columns.len()).sum::<usize>() as f64 / self.is_chosen.len().max(1) as f64
    }
}

/// Halves some columns the longer way, until no piece has more than the `most`.
fn cut(columns: Vec<u32>, places: &[[u32; 2]], most: usize, pieces: &mut Vec<Vec<u32>>) {
    let along = |axis: usize| columns.iter().map(move |&column| places[column as usize][axis]);
    let ends = |axis: usize| Some((along(axis).min()?, along(axis).max()?, axis));
    let Some((first, last, axis)) = (0..2).filter_map(ends).max_by_key(|(first, last, _)| last - first) else { return };
    if columns.len() <= most || last - first <= 4 * OVERLAP {
        return pieces.push(columns);
    }
    let middle = first.midpoint(last);
    for half in [first..=middle + OVERLAP, middle + 1 - OVERLAP..=last] {
        let within = columns.iter().zip(along(axis)).filter(|(_, at)| half.contains(at));
        cut(within.map(|(&column, _)| column).collect(), places, most, pieces);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pieces_of_a_large_group_are_small_and_in_order_and_leave_nothing_out() {
        let (places, mut pieces) = (Vec::from_iter((0..70 * 300).map(|it| [it / 300, it % 300])), Vec::new());
        let columns = Vec::from_iter((0..70 * 300).filter(|it| it % 7 != 0));
        cut(columns.clone(), &places, 1000, &mut pieces);
        assert!(pieces.iter().all(|piece| piece.len() <= 1000 && piece.is_sorted()));
        let mut all = pieces.concat();
        all.sort_unstable();
        all.dedup();
        assert_eq!(all, columns);
    }
}
