//! A trust region for the coarse values.
//!
//! With every drain off the coarse problem is all but singular, and would send the heads up by miles. One rough cycle on the way
//! back would undershoot every drain, and it would all begin again.

/// A value that is within this part of the span below its start counts as having reached it.
const NEARLY: f64 = 0.01;

/// A value moves by no more than the span of the block's present values and of the `starts` that its kind names, which may double
/// at each sweep. One that rises also stops at its start, where its switches are on, so that the next move takes them into account.
pub(super) fn trusted(wanted: &[f64], present: &[f64], starts: &[f64]) -> Vec<f64> {
    let most = span(present.iter().chain(starts)).unwrap_or(f64::INFINITY);
    let trusted = |((&wanted, &present), &start): ((&f64, &f64), &f64)| {
        let ceiling = if present < start - NEARLY * most { start } else { present + most };
        wanted.min(ceiling).max(present - most)
    };
    wanted.iter().zip(present).zip(starts).map(trusted).collect()
}

/// The greatest value less the least, unless they are all the same.
pub(super) fn span<'a>(values: impl Iterator<Item = &'a f64> + Clone) -> Option<f64> {
    let span = values.clone().copied().reduce(f64::max)? - values.copied().reduce(f64::min)?;
    (span > 0.0).then_some(span)
}
