//! Cutting a line of blocks into one run for each worker, so that the slowest finishes soonest.
//!
//! This is chains-on-chains partitioning, by bisection on the length of the sweep (Pınar, Tabak and Aykanat, 2008). Of
//! the many cuts that reach that length it takes an even one, since nobody waits and so every quicker sweep counts too.

use std::ops::Range;

use super::loads::Loads;

/// Empty if there are no blocks or no workers.
pub(super) fn cut(weights: &[f64], loads: &Loads) -> Vec<Range<usize>> {
    let Some(first) = loads.first().filter(|_| !weights.is_empty()) else { return Vec::new() };
    let mut before = vec![0.0];
    weights.iter().for_each(|weight| before.push(before[before.len() - 1] + weight));
    let all = before[weights.len()];
    let room = |worker: usize, sweep: f64| loads[worker].room(sweep);
    // For each worker, the earliest block from which it and those after it could take all the rest.
    let earliest_starts = |sweep: f64| {
        let mut starts = vec![weights.len(); loads.len() + 1];
        for worker in (0..loads.len()).rev() {
            let least = before[starts[worker + 1]] - room(worker, sweep);
            starts[worker] = before.partition_point(|&weight| weight < least);
        }
        starts
    };
    let (mut too_short, mut enough) = (0.0, 2.0 * first.sweep_with(all));
    while enough > 1.001 * too_short {
        let sweep = (too_short + enough) / 2.0;
        *if earliest_starts(sweep)[0] == 0 { &mut enough } else { &mut too_short } = sweep;
    }

    let (starts, even_counts) = (earliest_starts(enough), loads.share_out(weights.len(), all).counts);
    let (mut start, mut even_end) = (0, 0);
    let run = |worker: usize| {
        even_end += even_counts[worker];
        let furthest = before.partition_point(|&weight| weight <= before[start] + room(worker, enough)) - 1;
        let end = even_end.min(furthest).max(starts[worker + 1]).max(start);
        std::mem::replace(&mut start, end)..end
    };
    (0..loads.len()).map(run).collect()
}
