//! Telling a *small world* (Watts and Strogatz, 1998), such as the web, from a mesh.
//!
//! In a mesh the rows at some distance from a given one grow in number as a power of that distance, and in a small world
//! exponentially. No cut of a small world is short and no overlap is affordable, so looking for either is wasted.

use rustc_hash::FxHashSet;

use crate::{default_blocks, hash::mix, matrix::Matrix, parallel};

const SEEDS: u64 = 32;
/// From this distance on, a shell of a mesh in three dimensions is less than twice the one before...
const NEAREST: usize = 3;
const FARTHEST: usize = 12;
/// ...and in a small world some shell is this many times, and this large.
const GROWTH: usize = 3;
const LARGE_SHELL: usize = 1000;
const MOST_ROWS: usize = 30_000;

pub(crate) fn is_small_world(matrix: &Matrix, threads: usize) -> bool {
    let seeds = (0..SEEDS).map(|k| (mix(k + 1) % matrix.rows() as u64) as u32);
    let verdicts = parallel::map(threads.min(matrix.rows() / parallel::CHUNK), seeds, |seed| explodes(matrix, seed));
    // In a directed graph many rows lead nowhere.
    verdicts.into_iter().filter(|&explodes| explodes).count() as u64 >= SEEDS / 4
}

/// More than for a mesh: a block reads its values at random, so they should fit in a core's own cache.
pub(crate) fn small_world_blocks(unknowns: u64, workers: usize) -> u32 {
    /// Every block writes to every other, so the letters grow as the square of this.
    const MOST_FOR_THE_CACHE: u32 = 128;
    default_blocks(unknowns, workers).max(default_blocks(3 * unknowns, workers).min(MOST_FOR_THE_CACHE))
}

fn explodes(matrix: &Matrix, seed: u32) -> bool {
    // A mesh may have a few rows that involve everything, such as a constraint on a sum.
    let is_dense = |row: u32| 4 * matrix.entries(row as usize).len() >= matrix.rows();
    let (mut seen, mut shell) = (FxHashSet::from_iter([seed]), vec![seed]);
    for distance in 0..FARTHEST {
        let next = shell.iter().filter(|&&row| !is_dense(row)).flat_map(|&row| matrix.row(row));
        let next: Vec<u32> = next.map(|(row, _)| row).filter(|&row| seen.insert(row)).take(MOST_ROWS).collect();
        if next.len() == MOST_ROWS || distance >= NEAREST && next.len() >= LARGE_SHELL.max(GROWTH * shell.len()) {
            return true;
        }
        if seen.len() > MOST_ROWS {
            break;
        }
        shell = next;
    }
    false
}
