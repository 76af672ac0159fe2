//! A closed aquifer's heads are known only up to a constant, and a coarse level would amplify its rounding without end.

use crate::matrix::Matrix;

/// A row whose sum is this part of its size leaks nothing but rounding.
const ROUNDING: f64 = 4.0 * f64::EPSILON;

#[derive(Default)]
pub(super) struct Pins {
    /// The firmest row of each connected part whose rows all sum to zero, in order.
    pub rows: Vec<u32>,
    /// Whether every part is such a one.
    pub is_all_closed: bool,
}

/// The pattern must be symmetric.
pub(super) fn of(matrix: &Matrix) -> Pins {
    let is_closed = |row| {
        let (sum, size) = matrix.row(row).fold((0.0, 0.0), |(sum, size), (_, value)| (sum + value, size + value.abs()));
        f64::abs(sum) <= ROUNDING * size
    };
    let rows = 0..matrix.rows() as u32;
    if !rows.clone().any(is_closed) {
        return Pins::default();
    }
    let mut is_all_closed = true;
    let (mut is_seen, mut pins, mut stack) = (vec![false; matrix.rows()], Vec::new(), Vec::new());
    for first in rows {
        if std::mem::replace(&mut is_seen[first as usize], true) {
            continue;
        }
        let (mut firmest, mut is_part_closed) = ((0.0, first), true);
        stack.push(first);
        while let Some(row) = stack.pop() {
            is_part_closed = is_part_closed && is_closed(row);
            for (column, value) in matrix.row(row) {
                if column == row && value.abs() > firmest.0 {
                    firmest = (value.abs(), row);
                }
                if !std::mem::replace(&mut is_seen[column as usize], true) {
                    stack.push(column);
                }
            }
        }
        pins.extend(is_part_closed.then_some(firmest.1));
        is_all_closed &= is_part_closed;
    }
    pins.sort_unstable();
    Pins { rows: pins, is_all_closed }
}
