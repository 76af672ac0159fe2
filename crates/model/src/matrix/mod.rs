//! A whole square matrix as compressed sparse rows, kept in files when it is large.

mod assemble;
mod survey;
mod writer;

use std::{hint::black_box, ops::Range};

pub(crate) use survey::Survey;

use crate::{
    Result,
    error::{ensure, invalid},
    parallel::{self, CHUNK},
    storage::Array,
};

/// A row, a column and a value.
pub(crate) type Entry = (u32, u32, f64);

/// Each row's columns are in range, ascending and distinct.
#[derive(Clone)]
pub(crate) struct Matrix {
    pub starts: Array<u64>,
    pub columns: Array<u32>,
    pub values: Array<f64>,
}

impl Matrix {
    pub const MAX_ROWS: u64 = i32::MAX as u64;

    /// Checks a declared shape before anything is allocated for it, and returns the number of rows.
    pub fn check_shape(rows: u64, columns: u64, entries: usize) -> Result<usize> {
        ensure!(rows == columns, "the matrix has {rows} rows and {columns} columns, but it must be square");
        ensure!(rows > 0, "the matrix is empty, so there is nothing to solve");
        ensure!(rows <= Self::MAX_ROWS, "the matrix has {rows} rows, but one file may hold {} at most", Self::MAX_ROWS);
        // With a smaller shortfall we go on, to name a row that lacks its diagonal.
        ensure!(
            rows <= 2 * entries as u64 + 4096,
            "the matrix has {rows} rows but only {entries} entries; every row needs a nonzero diagonal entry"
        );
        Ok(rows as usize)
    }

    /// Uses the arrays in place if their rows are in order. Otherwise sorts them, and sums repeated entries.
    pub fn compressed(starts: Array<u64>, columns: Array<u32>, values: Array<f64>, threads: usize) -> Result<Self> {
        let (rows, entries) = (starts.len().saturating_sub(1), columns.len());
        Self::check_shape(rows as u64, rows as u64, entries)?;
        ensure!(values.len() == entries, "the matrix has {entries} column indices but {} values", values.len());
        let (first, last) = (starts.get(0), starts.get(rows));
        ensure!(
            first == 0 && last <= entries as u64,
            "the rows run from entry {first} to {last}, of {entries} entries"
        );

        let matrix = Self { starts, columns, values };
        let in_order = parallel::try_map(threads, parallel::pieces(rows, CHUNK), |piece| {
            let mut in_order = true;
            for row in piece {
                let entries = matrix.entries(row);
                ensure!(entries.start <= entries.end && entries.end as u64 <= last, "row {row}'s pointers are wrong");
                let mut least = 0;
                for column in matrix.columns.range(entries).map(|column| column as usize) {
                    if column >= rows {
                        return Err(invalid!("row {row} has a column index outside 0..{rows}; indices count from 0"));
                    }
                    in_order &= column >= least;
                    least = column + 1;
                }
            }
            Ok(in_order)
        })?;
        if in_order.contains(&false) { matrix.sorted(threads) } else { Ok(matrix) }
    }

    pub fn rows(&self) -> usize {
        self.starts.len() - 1
    }

    /// Whether this is a clone of the other.
    pub fn is(&self, other: &Self) -> bool {
        self.columns.bytes().as_ptr() == other.columns.bytes().as_ptr()
    }

    /// Where a row lies in `columns` and `values`.
    #[inline]
    pub fn entries(&self, row: usize) -> Range<usize> {
        self.starts.get(row) as usize..self.starts.get(row + 1) as usize
    }

    /// A row's columns and values. A stored zero couples nothing, and is left out.
    #[inline]
    pub fn row(&self, row: u32) -> impl Iterator<Item = (u32, f64)> + Clone {
        let entries = self.entries(row as usize);
        self.columns.range(entries.clone()).zip(self.values.range(entries)).filter(|&(_, value)| value != 0.0)
    }

    /// Passes some items through, having first fetched their rows into the cache, a batch at a time.
    ///
    /// Work on one row waits for its pointers and then for its entries. Here the misses of many rows overlap.
    pub fn fetching<T: Copy>(&self, items: &[T], row_of: impl Fn(T) -> u32) -> impl Iterator<Item = T> {
        items.chunks(32).flat_map(move |batch| {
            let ends = |&item: &T| {
                let Range { start, end } = self.entries(row_of(item) as usize);
                let touch = |entry| u64::from(self.columns.get(entry)) ^ self.values.get(entry).to_bits();
                if start < end { touch(start) ^ touch(end - 1) } else { 0 }
            };
            black_box(batch.iter().fold(0, |all, &item| all ^ self.starts.get(row_of(item) as usize)));
            black_box(batch.iter().map(ends).fold(0, |all, bits| all ^ bits));
            batch.iter().copied()
        })
    }

    pub fn get(&self, row: u32, column: u32) -> f64 {
        let Range { mut start, mut end } = self.entries(row as usize);
        while start < end {
            let middle = start.midpoint(end);
            match self.columns.get(middle).cmp(&column) {
                std::cmp::Ordering::Less => start = middle + 1,
                std::cmp::Ordering::Equal => return self.values.get(middle),
                std::cmp::Ordering::Greater => end = middle,
            }
        }
        0.0
    }

    pub fn all_entries(&self) -> impl Iterator<Item = Entry> + Clone {
        (0..self.rows() as u32).flat_map(move |row| self.row(row).map(move |(column, value)| (row, column, value)))
    }
}
