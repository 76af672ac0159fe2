//! Cheap sweeps between dear ones: modified policy iteration (Puterman and Shin 1978), for any kind that contracts.
//!
//! A nonlinear sweep weighs every action of every state, though after a while it seldom changes its mind. So a block
//! takes its slopes, of which few are not zero, and sweeps on those alone.

use freewheel_model::Patch;
use freewheel_numerics::Csr;

use super::linearise;

/// The sweeps end when their squared change has shrunk this much, since the ring and the slopes are by then out of date...
const REDUCTION: f64 = 1e-3;
/// ...or after this many pairs of them.
const MOST_PAIRS: usize = 64;

pub(crate) fn improve(patch: &Patch, b: &[f64], x: &mut [f64]) {
    let (slopes, mut steps) = linearise(patch, b, x);
    let (rows, slopes) = (steps.len(), slopes.view());
    // Each row's correction is its step and these parts of the others'. Their rounding only slows it a little.
    let mut parts = Csr::<f32>::with_capacity(rows, rows, slopes.nonzeros() - rows);
    for (i, step) in steps.iter_mut().enumerate() {
        let (columns, values) = slopes.row(i);
        let entries = || columns.iter().zip(values);
        let diagonal: f64 = entries().map(|(&j, &slope)| if j as usize == i { slope } else { 0.0 }).sum();
        let is_wanted = |j: u32| (j as usize != i) & ((j as usize) < rows);
        parts.push_wanted(columns.len(), entries().map(|(&j, &slope)| (j, (-slope / diagonal) as f32, is_wanted(j))));
        parts.end_row();
        *step /= diagonal;
    }

    let mut correction = vec![0.0; rows];
    let mut sweep_both_ways = || {
        let mut relax = |i: usize| {
            let (columns, parts) = parts.view().row(i);
            let others = columns.iter().zip(parts).map(|(&j, &part)| f64::from(part) * correction[j as usize]);
            let new = others.fold(steps[i], |sum, term| sum + term);
            (new - std::mem::replace(&mut correction[i], new)).powi(2)
        };
        (0..rows).rev().map(&mut relax).sum::<f64>() + (0..rows).map(&mut relax).sum::<f64>()
    };
    let enough = REDUCTION * sweep_both_ways();
    (1..MOST_PAIRS).take_while(|_| sweep_both_ways() > enough).for_each(drop);
    x.iter_mut().zip(correction).for_each(|(x, correction)| *x += correction);
}
