//! A directed graph as a list of its links, read in place.

use std::path::Path;

use bytes::Bytes;

use crate::{
    Error, Result,
    error::ensure,
    formats::{self, Numbers},
    matrix::Matrix,
    parallel::{self, CHUNK},
    storage::{Array, read_file},
};

/// Pairs (from, to) of pages, which count from 0. Cloning it is cheap.
#[derive(Clone)]
pub struct Links {
    ends: Array<u32>,
    /// How far apart two links are stored, and how far a link's two ends.
    strides: [usize; 2],
    pages: usize,
}

impl Links {
    /// Opens a NumPy array of integers with two columns, or text with a pair on each line, which may be gzipped.
    /// `has_heading` says whether the first line that is no comment names the columns. It is needed only if that line is ambiguous.
    pub fn open(path: impl AsRef<Path>, has_heading: Option<bool>, threads: usize) -> Result<Self> {
        let path = path.as_ref();
        Self::from_bytes(read_file(path)?, has_heading, threads).map_err(|error| error.within(path.display()))
    }

    pub fn from_bytes(bytes: Bytes, has_heading: Option<bool>, threads: usize) -> Result<Self> {
        let (ends, by_columns) = formats::read_links(bytes, has_heading, threads)?;
        Self::new(ends, by_columns, threads)
    }

    pub(crate) fn new(ends: Numbers, by_columns: bool, threads: usize) -> Result<Self> {
        /// Each number up to the highest gets a row, so a few huge ones must not claim all memory.
        const PAGES_A_LINK: u64 = 16;
        let links = ends.len() / 2;
        ensure!(links > 0, "there are no links, so there is nothing to rank");
        let (given, ends) = (&ends, ends.to_indices(threads)?);
        let highest = |piece| ends.range(piece).fold(0, u32::max);
        let highest = parallel::map(threads, parallel::pieces(ends.len(), 8 * CHUNK), highest).into_iter().max();
        let highest = highest.unwrap_or_default();
        ensure!(
            u64::from(highest) < Matrix::MAX_ROWS.min(PAGES_A_LINK * links as u64 + (1 << 20)),
            "one of the {links} links names page {}; number the pages 0, 1, 2 and so on, \
             as numpy.unique(links, return_inverse=True) does",
            (0..given.len()).map(|at| given.integer(at)).max().unwrap_or_default() as i64
        );
        Ok(Self { ends, strides: if by_columns { [1, links] } else { [2, 1] }, pages: highest as usize + 1 })
    }

    /// One more than the highest page that a link names.
    pub fn pages(&self) -> usize {
        self.pages
    }

    pub fn count(&self) -> usize {
        self.ends.len() / 2
    }

    #[inline]
    pub fn get(&self, link: usize) -> (u32, u32) {
        let at = link * self.strides[0];
        (self.ends.get(at), self.ends.get(at + self.strides[1]))
    }

    /// Writes a NumPy array with two columns, in a folder that is made if need be.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<()> {
        let path = path.as_ref();
        path.parent().map_or(Ok(()), |folder| crate::create_folder(folder, 0o777)).map_err(Error::io(path))?;
        let links = (0..self.count()).map(|link| self.get(link));
        crate::Draft::check_unprotected(path)?;
        crate::Draft::filled(path, |file| formats::write_links(links, file))?.finish()
    }
}
