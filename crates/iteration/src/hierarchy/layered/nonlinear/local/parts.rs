//! The columns that are solved locally, in parts that are solved one after another.

use super::System;

/// Two pieces each reach so far across the cut between them.
const OVERLAP: u32 = 2;
/// The level of a piece is taken from one column in so many.
const SAMPLED: usize = 7;

pub(super) struct Part {
    /// In order.
    pub columns: Vec<u32>,
    /// How far a step may move a head. It follows how the steps fare.
    pub radius: f64,
    /// What its last solve began with, and what it left.
    pub imbalance: f64,
    pub left: f64,
}

/// Cuts some `groups` of columns into pieces of at most so many rows. The highest in `x` come first.
pub(super) fn in_order(system: &System, x: &[f64], groups: Vec<Vec<u32>>, most_rows: usize) -> Vec<Vec<u32>> {
    let (mut pieces, mut places, most) = (Vec::new(), Vec::new(), most_rows / system.tile.layers);
    if groups.iter().any(|columns| columns.len() > most) {
        let columns = &system.tile.columns;
        columns.rows().for_each(|row| places.extend(columns.x[columns.of_row(row)].iter().map(|&x| [row, x])));
    }
    groups.into_iter().for_each(|columns| cut(columns, &places, most, &mut pieces));
    let level = |columns: &Vec<u32>| {
        let heads = columns.iter().step_by(SAMPLED).map(|&column| x[system.slots(column as usize).start]);
        heads.sum::<f64>() / columns.len().div_ceil(SAMPLED) as f64
    };
    let mut pieces = Vec::from_iter(pieces.into_iter().map(|columns| (level(&columns), columns)));
    pieces.sort_by(|a, b| b.0.total_cmp(&a.0));
    pieces.into_iter().map(|it| it.1).collect()
}

/// Halves some columns the longer way, until no piece has more than the `most`.
fn cut(columns: Vec<u32>, places: &[[u32; 2]], most: usize, pieces: &mut Vec<Vec<u32>>) {
    if columns.len() <= most {
        return pieces.push(columns);
    }
    let along = |axis: usize| columns.iter().map(move |&column| places[column as usize][axis]);
    let ends = |axis: usize| Some((along(axis).min()?, along(axis).max()?, axis));
    let Some((first, last, axis)) = (0..2).filter_map(ends).max_by_key(|(first, last, _)| last - first) else { return };
    if last - first <= 4 * OVERLAP {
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
