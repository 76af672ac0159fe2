//! Coarsening a graph in one step, by growing clusters around random seeds.
//!
//! All the seeds grow at once, breadth first, so a cluster is a cell of the graph's Voronoi diagram (Erwig 2000) and is
//! compact whatever the numbering. A row that several reach in the same round joins the lowest, so the threads' timing
//! does not matter.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use super::groups::{atomics, plain};
use crate::{
    hash::mix,
    matrix::Matrix,
    parallel::{self, CHUNK},
};

/// A row's mark is `FREE`, or `!cluster` once settled. While claimed in the present round it is that less the top bit,
/// so the greatest mark always wins.
const FREE: u32 = 0;
const SETTLED: u32 = 1 << 31;

/// A coupling below this share of its row's largest is crossed so many rounds late.
const WEAK: f64 = 0.02;
const WEAK_DELAY: usize = 3;

/// Each row's cluster, and the number of clusters: at least `rows / size`, and none of them empty.
pub(super) fn grow(graph: &Matrix, size: usize, threads: usize) -> (Vec<u32>, usize) {
    let marks = atomics(vec![FREE; graph.rows()]);
    let seeds = graph.rows() / size;
    let seed = |cluster: usize| (cluster * size + mix(cluster as u64 + 1) as usize % size) as u32;
    let mut frontier: Vec<(u32, u32)> = (0..seeds).map(|cluster| (seed(cluster), cluster as u32)).collect();
    frontier.iter().for_each(|&(row, cluster)| marks[row as usize].store(!cluster, Relaxed));

    // Through a hub, or in a graph where everything is near, a lucky cluster would swallow the rest.
    let is_hub = |row: u32| graph.entries(row as usize).len() > size.max(64);
    let mut sizes = vec![1; seeds];
    // The rows that will cross their weak couplings in each of the coming rounds.
    let mut waiting = VecDeque::from(vec![Vec::new(); WEAK_DELAY]);
    while !frontier.is_empty() || waiting.iter().any(|rows| !rows.is_empty()) {
        let overdue = waiting.pop_front().unwrap_or_default();
        let fresh = frontier.chunks(CHUNK / 16).map(|rows| (rows, WEAK));
        let tasks = fresh.chain(overdue.chunks(CHUNK / 16).map(|rows| (rows, 0.0)));
        let (claimed, delayed): (Vec<_>, Vec<_>) = parallel::map(threads, tasks, |(rows, weak)| {
            let (mut claimed, mut delayed) = (Vec::new(), Vec::new());
            for &(row, cluster) in
                rows.iter().filter(|&&(row, cluster)| sizes[cluster as usize] < 3 * size && !is_hub(row))
            {
                let couplings = graph.row(row).filter(|&(next, _)| next != row);
                let least = weak * couplings.clone().map(|(_, value)| value.abs()).fold(0.0, f64::max);
                let (claim, mut has_weak) = (!cluster - SETTLED, false);
                for (next, value) in couplings {
                    let mark = &marks[next as usize];
                    if value.abs() < least {
                        has_weak |= mark.load(Relaxed) < SETTLED;
                    } else if mark.load(Relaxed) < claim && mark.fetch_max(claim, Relaxed) == FREE {
                        claimed.push(next);
                    }
                }
                delayed.extend(has_weak.then_some((row, cluster)));
            }
            (claimed, delayed)
        })
        .into_iter()
        .unzip();
        waiting.push_back(delayed.concat());
        let settle = |row: u32| {
            let mark = marks[row as usize].load(Relaxed) | SETTLED;
            marks[row as usize].store(mark, Relaxed);
            (row, !mark)
        };
        frontier = parallel::map(threads, claimed, |rows| Vec::from_iter(rows.into_iter().map(settle))).concat();
        frontier.iter().for_each(|&(_, cluster)| sizes[cluster as usize] += 1);
    }

    let count = seeds + pack_the_rest(graph, &marks, seeds, size);
    let mut clusters = plain(marks);
    parallel::map(threads, clusters.chunks_mut(8 * CHUNK), |marks| marks.iter_mut().for_each(|mark| *mark = !*mark));
    (clusters, count)
}

/// Packs the rows that no seed reached, such as inactive cells and islands, into further clusters. Returns how many.
fn pack_the_rest(graph: &Matrix, marks: &[AtomicU32], first: usize, size: usize) -> usize {
    let (mut packed, mut queue) = (0, VecDeque::new());
    let is_free = |row: u32| marks[row as usize].load(Relaxed) == FREE;
    for start in (0..marks.len() as u32).filter(|&row| is_free(row)) {
        queue.push_back(start);
        while let Some(row) = queue.pop_front() {
            if is_free(row) {
                marks[row as usize].store(!((first + packed / size) as u32), Relaxed);
                packed += 1;
                queue.extend(graph.row(row).map(|(next, _)| next).filter(|&next| is_free(next)));
                if packed.is_multiple_of(size) {
                    queue.clear();
                }
            }
        }
    }
    packed.div_ceil(size)
}
