//! A closed aquifer's heads are known only up to a constant, and a coarse level would amplify its rounding without end.

use std::collections::BTreeMap;

use crate::{inspection::Forest, matrix::Matrix, mix};

/// A row whose sum is this part of its size leaks nothing but rounding.
const ROUNDING: f64 = 4.0 * f64::EPSILON;

#[derive(Default)]
pub(super) struct Pins {
    /// The firmest row of each connected part whose rows all sum to zero, in order.
    pub rows: Vec<u32>,
    /// Whether every part is such a one.
    pub is_all_closed: bool,
}

struct Part {
    /// The size of its largest diagonal, and that row.
    firmest: (f64, u32),
    /// Each link's hash is added one way and taken away the other, so this is 0 if every link acts both ways.
    one_way: u64,
}

/// A part with a link that acts only one way may have several levels, and is not pinned.
pub(super) fn of(matrix: &Matrix) -> Pins {
    let is_closed = |row| {
        let (sum, size) = matrix.row(row).fold((0.0, 0.0), |(sum, size), (_, value)| (sum + value, size + value.abs()));
        f64::abs(sum) <= ROUNDING * size
    };
    let rows = 0..matrix.rows() as u32;
    if !rows.clone().any(is_closed) {
        return Pins::default();
    }
    let (mut forest, mut is_open) = (Forest::new(matrix.rows()), vec![false; matrix.rows()]);
    for row in rows.clone() {
        let root = forest.root(row as usize);
        matrix.row(row).fold(root, |root, (column, _)| forest.join_root(root, column as usize));
    }
    for row in rows.clone() {
        let root = forest.root(row as usize);
        is_open[root] = is_open[root] || !is_closed(row);
    }
    let mut parts = BTreeMap::<_, Part>::new();
    for row in rows {
        let root = forest.root(row as usize);
        if is_open[root] {
            continue;
        }
        let part = parts.entry(root).or_insert(Part { firmest: (0.0, row), one_way: 0 });
        for (column, value) in matrix.row(row) {
            if column == row && value.abs() > part.firmest.0 {
                part.firmest = (value.abs(), row);
            }
            let sign = (i64::from(column) - i64::from(row)).signum() as u64;
            let link = mix(u64::from(row.min(column)) << 32 | u64::from(row.max(column)));
            part.one_way = part.one_way.wrapping_add(sign.wrapping_mul(link));
        }
    }
    let mut pins = Vec::from_iter(parts.values().filter(|part| part.one_way == 0).map(|part| part.firmest.1));
    pins.sort_unstable();
    Pins { rows: pins, is_all_closed: !is_open.contains(&true) }
}
