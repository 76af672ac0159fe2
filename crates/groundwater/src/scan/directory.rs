//! Finding a cell's records in a long list, with no search through memory that is not in the cache.

use freewheel_numerics::prefetch;

/// About so many records lie between two entries. Their cells fill one line of the cache.
const RECORDS: usize = 16;

/// Where a list's cells come to each multiple of a power of two. It only gives a guess, so it does no harm with another list, and
/// a short list needs none.
#[derive(Default)]
pub struct Directory {
    shift: u32,
    starts: Vec<u32>,
}

impl Directory {
    pub fn new(listed: &[u32]) -> Self {
        let Some(&last) = listed.last() else { return Self::default() };
        let shift = (RECORDS * last as usize / listed.len()).clamp(1, 1 << 31).ilog2();
        let mut starts = Vec::with_capacity((last >> shift) as usize + 1);
        for (at, cell) in (0..).zip(listed) {
            starts.resize((cell >> shift) as usize + 1, at);
        }
        Self { shift, starts }
    }

    /// Starts to fetch what [`first`](Self::first) will read.
    #[inline(always)]
    pub fn prefetch(&self, listed: &[u32], cell: usize) {
        prefetch(listed.as_ptr().wrapping_add(self.guess(listed, cell)));
    }

    /// The place of the first record that is not of an earlier cell, which is known to be the `least` or later.
    #[inline(always)]
    pub fn first(&self, listed: &[u32], least: usize, cell: usize) -> usize {
        let guess = self.guess(listed, cell).max(least);
        let is_under = |other: &&u32| (**other as usize) < cell;
        // Counting takes no branch that could be foretold wrongly, and as a rule leaves nothing to search.
        let near = listed[guess..].first_chunk::<RECORDS>().map_or(0, |near| near.iter().filter(is_under).count());
        gallop(listed, guess + near, cell)
    }

    /// About the place of the first record that is not of an earlier cell.
    #[inline(always)]
    fn guess(&self, listed: &[u32], cell: usize) -> usize {
        self.starts.get(cell >> self.shift).map_or(0, |&start| listed.len().min(start as usize))
    }
}

/// The place of the first in a list that is not under a cell. It takes the longer the further that is from a guess.
#[inline(always)]
pub(super) fn gallop(listed: &[u32], guess: usize, cell: usize) -> usize {
    let is_under = |other: &u32| (*other as usize) < cell;
    let (mut low, mut high, mut stride) = (guess, guess, 1);
    while listed.get(high).is_some_and(is_under) {
        (low, high, stride) = (high + 1, (high + stride).min(listed.len()), 2 * stride);
    }
    while low > 0 && !is_under(&listed[low - 1]) {
        (high, low, stride) = (low - 1, low.saturating_sub(stride), 2 * stride);
    }
    low + listed[low..high].partition_point(is_under)
}
