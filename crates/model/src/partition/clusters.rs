//! Coarsening a graph in one step, by growing clusters around random seeds.
//!
//! All the seeds grow at once, breadth first, so a cluster is a cell of the graph's Voronoi diagram (Erwig 2000) and is
//! compact whatever the numbering. A row that several reach in the same round joins the lowest, so the threads' timing
//! does not matter.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use rayon::{ThreadPoolBuilder, prelude::*};

use super::groups::{atomics, plain};
use crate::{
    Result,
    error::invalid,
    hash::mix,
    matrix::Matrix,
    parallel::{self, CHUNK},
};

/// A row's mark is `FREE`, or `!cluster` once settled. While claimed in the present round it is that less the top bit,
/// so the greatest mark always wins.
const FREE: u32 = 0;
const SETTLED: u32 = 1 << 31;

/// Rows of the frontier in one piece of work.
const PIECE: usize = 1024;

/// Each row's cluster, and the number of clusters: at least `rows / size`, and none of them empty.
pub(super) fn grow(graph: &Matrix, size: usize, threads: usize) -> Result<(Vec<u32>, usize)> {
    let marks = atomics(vec![FREE; graph.rows()]);
    let seeds = graph.rows() / size;
    let seed = |cluster: usize| (cluster * size + mix(cluster as u64 + 1) as usize % size) as u32;
    let mut frontier: Vec<(u32, u32)> = (0..seeds).map(|cluster| (seed(cluster), cluster as u32)).collect();
    frontier.iter().for_each(|&(row, cluster)| marks[row as usize].store(!cluster, Relaxed));

    // Through a hub, or in a graph where everything is near, a lucky cluster would swallow the rest.
    let is_hub = |row: u32| graph.entries(row as usize).len() > size.max(64);
    let mut sizes = vec![1; seeds];
    // The rounds are many and short: starting threads for each took longer than the work.
    let pool = ThreadPoolBuilder::new().num_threads(threads.min(graph.rows() / CHUNK).max(1)).build();
    let pool = pool.map_err(|cause| invalid!("could not start {threads} threads ({cause}); use fewer workers"))?;
    while !frontier.is_empty() {
        let claim = |frontier: &[(u32, u32)]| {
            let mut claimed = Vec::new();
            let grows = |&(row, cluster): &(u32, u32)| sizes[cluster as usize] < 3 * size && !is_hub(row);
            for (row, cluster) in graph.fetching(frontier, |(row, _)| row).filter(grows) {
                let claim = !cluster - SETTLED;
                for (next, _) in graph.row(row) {
                    let mark = &marks[next as usize];
                    if mark.load(Relaxed) < claim && mark.fetch_max(claim, Relaxed) == FREE {
                        claimed.push(next);
                    }
                }
            }
            claimed
        };
        let claimed: Vec<_> = pool.install(|| frontier.par_chunks(PIECE).map(claim).collect());
        let settle = |row: u32| {
            let mark = marks[row as usize].load(Relaxed) | SETTLED;
            marks[row as usize].store(mark, Relaxed);
            (row, !mark)
        };
        frontier = pool
            .install(|| {
                claimed.into_par_iter().map(|rows| Vec::from_iter(rows.into_iter().map(settle))).collect::<Vec<_>>()
            })
            .concat();
        frontier.iter().for_each(|&(_, cluster)| sizes[cluster as usize] += 1);
    }

    let count = seeds + pack_the_rest(graph, &marks, seeds, size);
    let mut clusters = plain(marks);
    parallel::map(threads, clusters.chunks_mut(8 * CHUNK), |marks| marks.iter_mut().for_each(|mark| *mark = !*mark));
    Ok((clusters, count))
}

/// Packs the rows that no seed reached, such as inactive cells and islands, into further clusters. Returns how many.
fn pack_the_rest(graph: &Matrix, marks: &[AtomicU32], first: usize, size: usize) -> usize {
    let (mut packed, mut queue) = (0, std::collections::VecDeque::new());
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
