//! Putting entries that come in any order into rows.

use std::ops::Range;

use super::{Entry, Matrix};
use crate::{
    Result,
    parallel::{self, CHUNK},
    storage::Scratch,
};

impl Matrix {
    /// A counting sort, in which each thread goes through all the entries and keeps those of its own rows. Repeated
    /// entries are therefore summed in the order given. Every entry's row must be in range.
    pub fn from_entries(
        rows: usize,
        entries: impl Iterator<Item = Entry> + Clone + Sync,
        threads: usize,
    ) -> Result<Self> {
        let shares: Vec<_> = parallel::shares(rows, threads).collect();
        let own = |share: &Range<usize>| {
            let (first, length) = (share.start as u32, share.len() as u32);
            let shifted = entries.clone().map(move |(row, column, value)| (row.wrapping_sub(first), column, value));
            shifted.filter(move |&(row, _, value)| row < length && value != 0.0)
        };

        // `starts[row + 1]` is first the row's length, then where its next entry goes, and in the end where it ends.
        let mut starts = Scratch::<u64>::new(rows + 1)?;
        let mut cursors = parallel::split(&mut starts[1..], shares.iter().map(Range::len));
        let totals = parallel::map(threads, shares.iter().zip(&mut cursors), |(share, cursors)| {
            own(share).for_each(|(row, ..)| cursors[row as usize] += 1);
            cursors.iter_mut().fold(0, |start, cursor| start + std::mem::replace(cursor, start)) as usize
        });

        let total = totals.iter().sum();
        let (mut columns, mut values) = (Scratch::new(total)?, Scratch::new(total)?);
        let firsts = totals.iter().scan(0, |first, &total| Some(std::mem::replace(first, *first + total as u64)));
        let outputs =
            parallel::split(&mut columns, totals.clone()).into_iter().zip(parallel::split(&mut values, totals.clone()));
        let tasks = shares.iter().zip(cursors).zip(firsts).zip(outputs);
        parallel::map(threads, tasks, |(((share, cursors), first), (columns, values))| {
            own(share).for_each(|(row, column, value)| {
                let cursor = &mut cursors[row as usize];
                (columns[*cursor as usize], values[*cursor as usize]) = (column, value);
                *cursor += 1;
            });
            cursors.iter_mut().for_each(|end| *end += first);
        });
        Self::compressed(starts.freeze(), columns.freeze(), values.freeze(), threads)
    }

    pub fn transposed(&self, threads: usize) -> Result<Self> {
        Self::from_entries(self.rows(), self.all_entries().map(|(row, column, value)| (column, row, value)), threads)
    }

    /// (|A| + |A|ᵀ) / 2: the graph of a matrix whose own pattern is not symmetric.
    pub fn symmetrised(&self, threads: usize) -> Result<Self> {
        let both_ways = |(row, column, value): Entry| {
            let half = (value.abs() / 2.0).max(f64::MIN_POSITIVE);
            [(row, column, half), (column, row, half)]
        };
        Self::from_entries(self.rows(), self.all_entries().flat_map(both_ways), threads)
    }

    /// Sorts each row and sums its repeated entries. A row keeps its place, so nothing has to be counted first; the
    /// places that repeats free are then closed up.
    pub(super) fn sorted(&self, threads: usize) -> Result<Self> {
        let pieces: Vec<_> = parallel::pieces(self.rows(), CHUNK).collect();
        let room = |piece: &Range<usize>| self.entries(piece.start).start..self.entries(piece.end - 1).end;
        let mut starts = Scratch::<u64>::new(self.rows() + 1)?;
        let (mut columns, mut values) = (Scratch::new(self.columns.len())?, Scratch::new(self.columns.len())?);
        let lengths = pieces.iter().map(|piece| room(piece).len());
        let outputs =
            parallel::split(&mut columns, lengths.clone()).into_iter().zip(parallel::split(&mut values, lengths));
        let tasks = pieces.iter().zip(starts[1..].chunks_mut(CHUNK)).zip(outputs);
        let kept = parallel::map(threads, tasks, |((piece, ends), (columns, values))| {
            let (mut entries, mut kept) = (Vec::new(), 0);
            for (row, end) in piece.clone().zip(ends) {
                entries.clear();
                entries.extend(self.row(row as u32));
                entries.sort_by_key(|&(column, _)| column);
                for repeats in entries.chunk_by(|a, b| a.0 == b.0) {
                    (columns[kept], values[kept]) = (repeats[0].0, repeats.iter().map(|&(_, value)| value).sum());
                    kept += 1;
                }
                *end = kept as u64;
            }
            kept
        });

        let mut total = 0;
        for ((piece, ends), kept) in pieces.iter().zip(starts[1..].chunks_mut(CHUNK)).zip(kept) {
            let first = room(piece).start;
            if first != total {
                columns.copy_within(first..first + kept, total);
                values.copy_within(first..first + kept, total);
            }
            ends.iter_mut().for_each(|end| *end += total as u64);
            total += kept;
        }
        Ok(Self { starts: starts.freeze(), columns: columns.freeze(), values: values.freeze() })
    }
}
