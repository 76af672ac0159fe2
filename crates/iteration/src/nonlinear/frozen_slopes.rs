//! Cheap sweeps between dear ones: modified policy iteration (Puterman and Shin 1978), for any kind that contracts.
//!
//! A nonlinear sweep weighs every action of every state, though after a while it seldom changes its mind. So a block
//! takes its slopes, drops those that are zero, and sweeps on what is left, which is a fifth of the data.

use freewheel_model::Patch;
use freewheel_numerics::{CsrView, Relaxation};

use super::linearise;

/// The sweeps end when the squared residual has shrunk this much, since the ring and the slopes are by then out of date...
const REDUCTION: f64 = 1e-2;
/// ...or when they have cost about as much as taking the slopes anew.
const MOST_SWEEPS: usize = 32;

/// Only room to work in.
#[derive(Default)]
pub(crate) struct FrozenSlopes {
    starts: Vec<u32>,
    columns: Vec<u32>,
    slopes: Vec<f64>,
    correction: Vec<f64>,
}

impl FrozenSlopes {
    pub fn improve(&mut self, patch: &Patch, b: &[f64], x: &mut [f64]) {
        let Self { starts, columns, slopes, correction } = self;
        let (all_slopes, residual) = linearise(patch, b, x);
        let (rows, all_columns) = (residual.len(), &*patch.columns);
        (starts.clear(), columns.clear(), slopes.clear(), correction.clear());
        starts.push(0);
        for ends in patch.starts.windows(2) {
            for entry in ends[0] as usize..ends[1] as usize {
                if all_slopes[entry] != 0.0 && (all_columns[entry] as usize) < rows {
                    columns.push(all_columns[entry]);
                    slopes.push(all_slopes[entry]);
                }
            }
            starts.push(columns.len() as u32);
        }
        let a = CsrView { width: rows, starts, columns, values: slopes };
        let Some(mut relaxation) = Relaxation::new(a) else { return };
        correction.resize(rows, 0.0);
        let first = relaxation.sweep(a, &residual, correction, rows);
        let most = std::env::var("NL_K").map_or(MOST_SWEEPS, |k| k.parse().unwrap());
        for _ in 1..most {
            if !(relaxation.sweep(a, &residual, correction, rows) > REDUCTION * first) {
                break;
            }
        }
        x.iter_mut().zip(correction).for_each(|(x, correction)| *x += *correction);
    }
}
