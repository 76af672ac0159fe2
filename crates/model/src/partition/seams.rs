//! Where to end a small world's runs of rows: near where their costs are equal, but between communities.
//!
//! Within a block an error dies in a few passes through the cache. A closed community that lies in two blocks needs a
//! letter each way for each such pass, and the whole job waits for it.

use std::ops::Range;

use crate::{matrix::Matrix, parallel};

/// What a row costs beyond its entries.
const ROW_COST: usize = 4;
/// A seam may move by this part of the smaller block beside it, and is judged by couplings no longer than half that.
const PLAY: usize = 5;
/// It moves by so many rows to spare one coupling.
const ROWS_A_COUPLING: i64 = 100;

/// Each block's first row, and then the number of rows. No block is empty, so there must be rows enough.
pub(crate) fn seams(matrix: &Matrix, blocks: usize, threads: usize) -> Vec<u32> {
    let even = of_equal_cost(matrix, blocks);
    let moved = parallel::map(threads, even.windows(3), |near| {
        least_crossed(matrix, near[1], (near[1] - near[0]).min(near[2] - near[1]) / PLAY)
    });
    [0].into_iter().chain(moved).chain([matrix.rows()]).map(|row| row as u32).collect()
}

fn of_equal_cost(matrix: &Matrix, blocks: usize) -> Vec<usize> {
    let rows = matrix.rows();
    let cost_before = |row: usize| matrix.starts.get(row) as usize + ROW_COST * row;
    let mut firsts = vec![0];
    for block in 1..blocks {
        let aim = (cost_before(rows) as u128 * block as u128 / blocks as u128) as usize;
        let (mut low, mut high) = (firsts[block - 1] + 1, rows - (blocks - block));
        while low < high {
            let middle = low.midpoint(high);
            if cost_before(middle) < aim { low = middle + 1 } else { high = middle }
        }
        firsts.push(low);
    }
    firsts.push(rows);
    firsts
}

fn least_crossed(matrix: &Matrix, even: usize, play: usize) -> usize {
    let reach = play / 2;
    let rows = even - play - reach..even + play + reach;
    let crossings = rows.clone().zip(crossings(matrix, rows, reach)).skip(reach).take(2 * play);
    crossings.min_by_key(|&(row, count)| count * ROWS_A_COUPLING + row.abs_diff(even) as i64).map_or(even, |it| it.0)
}

/// For each of some rows, how many of the couplings among them that are within reach would cross a seam just before it.
fn crossings(matrix: &Matrix, rows: Range<usize>, reach: usize) -> impl Iterator<Item = i64> {
    // A coupling begins to cross after its lower end, and ceases after its higher.
    let mut changes = vec![0i32; rows.len()];
    for (i, row) in rows.clone().enumerate() {
        let mut own_change = 0;
        for j in matrix.columns.range(matrix.entries(row)).map(|column| (column as usize).wrapping_sub(rows.start)) {
            let change = i32::from((j < rows.len()) & (i.abs_diff(j) <= reach)) * j.cmp(&i) as i32;
            changes[j.min(rows.len() - 1)] -= change;
            own_change += change;
        }
        changes[i] += own_change;
    }
    changes.into_iter().scan(0, |count, change| Some(std::mem::replace(count, *count + i64::from(change))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn seams_fall_between_communities() {
        const SIZE: u32 = 37;
        let row = |i: u32| [0, 1, 5].map(|step| (i, i / SIZE * SIZE + (i + step) % SIZE, 1.0));
        let matrix = Matrix::from_entries(100 * SIZE as usize, (0..100 * SIZE).flat_map(row), 1).unwrap();
        assert!(of_equal_cost(&matrix, 7).iter().any(|&row| row % SIZE as usize != 0));
        assert!(seams(&matrix, 7, 1).iter().all(|row| row % SIZE == 0));
    }

    #[test]
    fn no_block_is_left_empty() {
        let matrix = Matrix::from_entries(60, (0..60).flat_map(|i| [(i, i, 1.0), (i / 9, i, 1.0)]), 1).unwrap();
        assert!((1..=60).all(|blocks| seams(&matrix, blocks, 1).is_sorted_by(|a, b| a < b)));
    }
}
