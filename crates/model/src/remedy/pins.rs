//! A closed aquifer's heads are known only up to a constant, and a coarse level would amplify its rounding without end.

use std::collections::BTreeMap;

use super::{ClosedPart, Drift, drift::busiest_by_aggregation};
use crate::{inspection::Forest, matrix::Matrix, mix};

/// A row or a column whose sum is this part of its size, for every eight terms, leaks nothing but rounding.
const ROUNDING: f64 = 4.0 * f64::EPSILON;

#[derive(Default)]
pub(super) struct Pins {
    /// The connected parts whose rows or whose columns all sum to zero, each under its firmest row, or its busiest if only one of those holds.
    pub parts: BTreeMap<u32, ClosedPart>,
    /// Whether all rows do.
    pub is_all_closed: bool,
}

struct Part {
    /// The size of its largest diagonal, and that row.
    firmest: (f64, u32),
    /// Each link's hash is added one way and taken away the other, so this is 0 if every link acts both ways.
    one_way: u64,
    closed: ClosedPart,
}

/// A part with a link that acts only one way may have several levels, and is not pinned.
pub(super) fn of(matrix: &Matrix) -> Pins {
    let rows = 0..matrix.rows() as u32;
    let leaks = |[sum, size, terms]: [f64; 3]| !(sum.abs() <= ROUNDING * size * (terms / 8.0).max(1.0));
    let add = |[sum, size, terms]: [f64; 3], value: f64| [sum + value, size + value.abs(), terms + 1.0];
    let mut columns = vec![[0.0; 3]; matrix.rows()];
    for (column, value) in rows.clone().flat_map(|row| matrix.row(row)) {
        columns[column as usize] = add(columns[column as usize], value);
    }
    let own_leaks =
        |row| [matrix.row(row).map(|(_, value)| value).fold([0.0; 3], add), columns[row as usize]].map(leaks);
    if rows.clone().all(|row| own_leaks(row) == [true; 2]) {
        return Pins::default();
    }
    // By a part's root: whether any of its rows leaks, and whether any of its columns does.
    let (mut forest, mut is_open) = (Forest::new(matrix.rows()), vec![[false; 2]; matrix.rows()]);
    for row in rows.clone() {
        let root = forest.root(row as usize);
        matrix.row(row).fold(root, |root, (column, _)| forest.join_root(root, column as usize));
    }
    for row in rows.clone() {
        let ([by_row, by_column], part) = (own_leaks(row), &mut is_open[forest.root(row as usize)]);
        *part = [part[0] || by_row, part[1] || by_column];
    }
    let mut parts = BTreeMap::<_, Part>::new();
    for row in rows {
        let root = forest.root(row as usize);
        if is_open[root] == [true; 2] {
            continue;
        }
        let closed = ClosedPart { rows_sum_to_zero: !is_open[root][0], runs: Vec::new() };
        let part = parts.entry(root).or_insert(Part { firmest: (0.0, row), one_way: 0, closed });
        part.closed.include(row.into());
        for (column, value) in matrix.row(row) {
            if column == row && value.abs() > part.firmest.0 {
                part.firmest = (value.abs(), row);
            }
            let sign = (i64::from(column) - i64::from(row)).signum() as u64;
            let link = mix(u64::from(row.min(column)) << 32 | u64::from(row.max(column)));
            part.one_way = part.one_way.wrapping_add(sign.wrapping_mul(link));
        }
    }
    parts.values_mut().for_each(|part| part.closed.abridge());
    let (mut drift, entries) = (Drift::default(), |row| matrix.row(row as u32).map(|(j, value)| (j as usize, value)));
    let pinned = parts.into_iter().filter(|(_, part)| part.one_way == 0).filter_map(|(root, part)| {
        let (firmest, floats) = (part.firmest.1, part.closed.rows_sum_to_zero);
        let pin = if is_open[root] == [false; 2] {
            firmest
        } else {
            match drift.busiest_row(matrix.rows(), entries, firmest as usize, floats) {
                Some(pin) => pin as u32,
                None => busiest_by_aggregation(matrix, firmest, floats).or(floats.then_some(firmest))?,
            }
        };
        Some((pin, part.closed))
    });
    Pins { parts: pinned.collect(), is_all_closed: !is_open.iter().any(|&[by_row, _]| by_row) }
}
