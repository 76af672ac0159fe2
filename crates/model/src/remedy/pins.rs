//! A closed aquifer's heads are known only up to a constant, and a coarse level would amplify its rounding without end.

use crate::matrix::Matrix;

/// A row whose sum is this part of its size leaks nothing but rounding.
const ROUNDING: f64 = 4.0 * f64::EPSILON;

/// If every row sums to zero, the firmest row of each connected part, in order. The pattern must be symmetric.
pub(super) fn of(matrix: &Matrix) -> Vec<u32> {
    let is_closed = |row| {
        let (sum, size) = matrix.row(row).fold((0.0, 0.0), |(sum, size), (_, value)| (sum + value, size + value.abs()));
        f64::abs(sum) <= ROUNDING * size
    };
    let rows = 0..matrix.rows() as u32;
    if !rows.clone().all(is_closed) {
        return Vec::new();
    }
    let (mut is_seen, mut pins, mut stack) = (vec![false; matrix.rows()], Vec::new(), Vec::new());
    for first in rows {
        if std::mem::replace(&mut is_seen[first as usize], true) {
            continue;
        }
        let mut firmest = (0.0, first);
        stack.push(first);
        while let Some(row) = stack.pop() {
            for (column, value) in matrix.row(row) {
                if column == row && value.abs() > firmest.0 {
                    firmest = (value.abs(), row);
                }
                if !std::mem::replace(&mut is_seen[column as usize], true) {
                    stack.push(column);
                }
            }
        }
        pins.push(firmest.1);
    }
    pins.sort_unstable();
    pins
}
