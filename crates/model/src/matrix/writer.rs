//! Writing a matrix's rows in place, by many threads, once their lengths are known.

use std::ops::Range;

use super::Matrix;
use crate::{
    Result,
    parallel::{self, CHUNK},
    storage::Scratch,
};

/// Takes one piece's rows in turn, and each row's entries in order of column.
pub(crate) struct RowWriter<'a> {
    ends: std::slice::IterMut<'a, u64>,
    columns: &'a mut [u32],
    values: &'a mut [f64],
    first: usize,
    written: usize,
}

impl RowWriter<'_> {
    #[inline]
    pub fn push(&mut self, column: u32, value: f64) {
        (self.columns[self.written], self.values[self.written]) = (column, value);
        self.written += 1;
    }

    #[inline]
    pub fn end_row(&mut self) {
        *self.ends.next().expect("the piece has another row") = (self.first + self.written) as u64;
    }
}

impl Matrix {
    /// `lengths` counts the entries in each piece of [`CHUNK`] rows. `write` is given a piece's number and its rows.
    pub fn written(
        rows: usize,
        lengths: &[usize],
        threads: usize,
        write: impl Fn(usize, Range<usize>, &mut RowWriter) + Sync,
    ) -> Result<Self> {
        let total = lengths.iter().sum();
        let (mut starts, mut columns, mut values) =
            (Scratch::new(rows + 1)?, Scratch::new(total)?, Scratch::new(total)?);
        let firsts = lengths.iter().scan(0, |first, length| Some(std::mem::replace(first, *first + length)));
        let entries = parallel::split(&mut columns, lengths.iter().copied())
            .into_iter()
            .zip(parallel::split(&mut values, lengths.iter().copied()));
        let writers =
            starts[1..].chunks_mut(CHUNK).zip(entries).zip(firsts).map(|((ends, (columns, values)), first)| {
                RowWriter { ends: ends.iter_mut(), columns, values, first, written: 0 }
            });
        parallel::map(
            threads,
            parallel::pieces(rows, CHUNK).zip(writers).enumerate(),
            |(piece, (rows, mut writer))| {
                write(piece, rows, &mut writer);
                assert!(writer.ends.len() == 0 && writer.written == writer.columns.len(), "a piece was miscounted");
            },
        );
        Ok(Self { starts: starts.freeze(), columns: columns.freeze(), values: values.freeze() })
    }
}
