//! Rows sorted into groups, such as blocks.

use std::{
    ops::Range,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use crate::parallel;

/// The rows in order of group, and within a group in order of number.
pub(crate) struct Groups {
    starts: Vec<u32>,
    rows: Vec<u32>,
    /// Where each row comes in `rows`.
    positions: Vec<u32>,
}

impl Groups {
    /// A parallel counting sort of each row's group, which must be below `count`.
    pub fn new(mut groups: Vec<u32>, count: usize, threads: usize) -> Self {
        let shares: Vec<_> = parallel::shares(groups.len(), threads).collect();
        let mut cursors = parallel::map(threads, shares.clone(), |share| {
            let mut sizes = vec![0; count];
            groups[share].iter().for_each(|&group| sizes[group as usize] += 1);
            sizes
        });
        let mut starts = vec![0];
        for group in 0..count {
            let advance = |start, cursors: &mut Vec<u32>| start + std::mem::replace(&mut cursors[group], start);
            starts.push(cursors.iter_mut().fold(starts[group], advance));
        }
        let rows = atomics(vec![0; groups.len()]);
        let parts = parallel::split(&mut groups, shares.iter().map(Range::len));
        parallel::map(threads, shares.into_iter().zip(parts).zip(cursors), |((share, groups), mut cursors)| {
            for (row, group_then_position) in share.zip(groups) {
                let cursor = &mut cursors[*group_then_position as usize];
                rows[*cursor as usize].store(row as u32, Relaxed);
                *group_then_position = *cursor;
                *cursor += 1;
            }
        });
        Self { starts, rows: plain(rows), positions: groups }
    }

    pub fn count(&self) -> usize {
        self.starts.len() - 1
    }

    pub fn rows(&self, group: usize) -> &[u32] {
        &self.rows[self.starts[group] as usize..self.starts[group + 1] as usize]
    }

    pub fn group_of(&self, row: u32) -> usize {
        self.starts.partition_point(|&start| start <= self.positions[row as usize]) - 1
    }

    /// Where a row comes among a group's [`rows`](Self::rows), if it is one of them.
    #[inline]
    pub fn index_in(&self, group: usize, row: u32) -> Option<u32> {
        let (start, position) = (self.starts[group], self.positions[row as usize]);
        (start..self.starts[group + 1]).contains(&position).then(|| position - start)
    }
}

// Both reuse the allocation and compile to nothing, so fresh zeros are first touched by the threads that fill them.
pub(super) fn atomics(numbers: Vec<u32>) -> Vec<AtomicU32> {
    numbers.into_iter().map(AtomicU32::new).collect()
}

pub(super) fn plain(numbers: Vec<AtomicU32>) -> Vec<u32> {
    numbers.into_iter().map(AtomicU32::into_inner).collect()
}
