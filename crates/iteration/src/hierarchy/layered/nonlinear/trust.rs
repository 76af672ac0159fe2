//! A trust region for the coarse values.
//!
//! With every drain off the coarse problem is all but singular, and would send the heads up by miles. One rough cycle on the way
//! back would undershoot every drain, and it would all begin again.

/// A value that is within this part of the span below its start counts as having reached it.
const NEARLY: f64 = 0.01;

/// A value moves by no more than the span of the block's present values and of the `starts` that its kind names, which may double
/// at each sweep. One that rises also stops at its start, where its switches are on, so that the next move takes them into account.
pub(super) fn trusted(wanted: &[f64], present: &[f64], starts: &[f64]) -> Vec<f64> {
    let all = || present.iter().chain(starts).copied();
    let span = all().fold(f64::NEG_INFINITY, f64::max) - all().fold(f64::INFINITY, f64::min);
    let most = if span > 0.0 { span } else { f64::INFINITY };
    let trusted = |((&wanted, &present), &start): ((&f64, &f64), &f64)| {
        let ceiling = if present < start - NEARLY * most { start } else { present + most };
        wanted.min(ceiling).max(present - most)
    };
    wanted.iter().zip(present).zip(starts).map(trusted).collect()
}
