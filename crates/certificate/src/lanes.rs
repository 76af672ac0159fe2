//! Reductions of short lists, in several lanes so that the compiler can vectorise them. Their order is fixed.

const LANES: usize = 8;

/// So many rows are evaluated before they are reduced. Their figures then stay in the nearest cache.
pub(crate) const BATCH: usize = 256;

#[inline(always)]
fn reduce(values: &[f64], first: f64, term: impl Fn(f64) -> f64, join: impl Fn(f64, f64) -> f64) -> f64 {
    let (chunks, rest) = values.as_chunks::<LANES>();
    let step = |lanes: [f64; LANES], chunk: &[f64; LANES]| std::array::from_fn(|at| join(lanes[at], term(chunk[at])));
    chunks.iter().fold([first; LANES], step).into_iter().chain(rest.iter().map(|&value| term(value))).fold(first, &join)
}

#[inline(always)]
pub(crate) fn sum(values: &[f64], term: impl Fn(f64) -> f64) -> f64 {
    reduce(values, 0.0, term, |sum, term| sum + term)
}

/// Passes over NaN, and is −∞ if there is nothing else.
#[inline(always)]
pub(crate) fn greatest(values: &[f64], term: impl Fn(f64) -> f64) -> f64 {
    reduce(values, f64::NEG_INFINITY, term, |most, term| if term > most { term } else { most })
}
