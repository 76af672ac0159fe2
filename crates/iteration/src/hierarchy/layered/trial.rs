//! Finding out in set-up, rather than after a hundred rounds, that a grid's geology defeats its coarse lines.
//!
//! A lens of gravel in clay, or an island among inactive cells, that lies between the coarse lines is an error that no
//! level can see. Only algebraic coarsening finds those. No simple rule tells them from a harmless outline or fault, so
//! a block with any doubt tries its frame on a problem whose answer is zero.

use freewheel_numerics::grid::Frame;

use super::cells::Cells;

const SWEEPS: u32 = 12;
/// A sweep that leaves this much of the error needs 175 for eight digits, which take as long as the algebraic tiers.
const SLOWEST_RATE: f64 = 0.9;
/// What is left of the error below this is rounding.
const NEGLIGIBLE: f64 = 1e-6;

pub(super) fn converges(frame: &mut Frame, cells: &Cells) -> bool {
    let zero = |_, _, line: &mut [f64]| line.fill(0.0);
    let noise = |row, column, line: &mut [f64]| {
        for (point, x) in cells.points(row, column).zip(line) {
            let hash = (point as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);
            *x = ((hash ^ hash >> 32).wrapping_mul(0xD6E8_FEB8_6659_FD93) >> 40) as f64 / f64::from(1 << 23) - 1.0;
        }
    };
    let u = vec![0.0; frame.shape().coarse_extent().cells()];
    frame.begin(zero);
    frame.start_from(noise, &u, cells.matrix(), zero);
    let mut error_after = |sweeps| {
        for _ in 0..sweeps {
            frame.sweep(&u, cells.matrix(), zero);
        }
        let values = frame.values(&u);
        let active = values.iter().enumerate().filter(|&(point, _)| !cells.is_inactive(point));
        active.map(|(_, x)| x * x).sum::<f64>().sqrt()
    };
    let (before, after) = (error_after(SWEEPS - 1), error_after(1));
    after <= NEGLIGIBLE || after <= SLOWEST_RATE * before
}
