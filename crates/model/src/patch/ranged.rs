//! Patches of a small world: runs of consecutive rows, with no overlap.
//!
//! Whatever locality such a graph has is usually in its numbering already, as when a crawl is sorted by address. Its
//! rings are as large as its blocks, so a patch's ring holds only the points that its rows use, and not also those whose
//! rows use it. That halves what a directed graph sends.

use std::ops::Range;

use crate::{
    BlockId, Entries, Neighbour, Patch, Result, Slab, error::ensure, matrix::Matrix, parallel, partition::seams,
};

pub(crate) struct Ranges {
    /// Each block's first row, and then the number of rows.
    firsts: Vec<u32>,
    /// For each block, the other blocks' rows that it uses, in order.
    rings: Vec<Vec<u32>>,
}

impl Ranges {
    /// Blocks of about equal cost, none of them empty. There must be rows enough.
    pub fn new(matrix: &Matrix, blocks: usize, threads: usize) -> Self {
        let firsts = seams(matrix, blocks, threads);
        let rings = parallel::map(threads, firsts.windows(2), |ends| ring_of(matrix, ends[0]..ends[1]));
        Self { firsts, rings }
    }

    pub fn rows(&self, block: usize) -> Range<u32> {
        self.firsts[block]..self.firsts[block + 1]
    }

    pub fn patch(&self, matrix: &Matrix, block: BlockId) -> Result<Patch> {
        let (own, ring) = (self.rows(block.index()), &self.rings[block.index()]);
        let entries = entries_of(matrix, &own).len();
        ensure!(entries <= u32::MAX as usize, "block {block} would hold {entries} entries; use more blocks");
        let ids: Vec<u32> = own.clone().chain(ring.iter().copied()).collect();
        let ranks = Ranks::of(&ids, matrix.rows());
        let (before, size) = (ring.partition_point(|&row| row < own.start) as u32, own.len() as u32);
        // The ring follows the own rows. Which of the three a column falls in is too random to branch on.
        let shifts = [size, before.wrapping_neg(), 0];
        let point =
            |row| ranks.get(row).wrapping_add(shifts[usize::from(row >= own.start) + usize::from(row >= own.end)]);

        let (starts, mut columns, values) = copy_rows(matrix, &own);
        columns.iter_mut().for_each(|column| *column = point(*column));
        Ok(Patch {
            block,
            within: vec![size, ids.len() as u32],
            ids: ids.into_iter().map(u64::from).collect(),
            entries: Entries::sparse(starts, columns, values),
            neighbours: (0..self.rings.len()).filter_map(|other| self.neighbour(block.index(), other)).collect(),
            cells: None,
            remedy: None,
            terms: None,
        })
    }

    fn neighbour(&self, block: usize, other: usize) -> Option<Neighbour> {
        let (own, imports, exports) = (self.rows(block), self.used(block, other), self.used(other, block));
        (!imports.is_empty() || !exports.is_empty()).then(|| Neighbour {
            block: BlockId(other as u32),
            imports: vec![imports.map(|place| (own.len() + place) as u32).collect()],
            exports: vec![self.rings[other][exports].iter().map(|row| row - own.start).collect()],
        })
    }

    /// Where an owner's rows lie in a user's ring.
    fn used(&self, user: usize, owner: usize) -> Range<usize> {
        let place = |first: u32| self.rings[user].partition_point(|&row| row < first);
        place(self.firsts[owner])..place(self.firsts[owner + 1])
    }
}

fn entries_of(matrix: &Matrix, rows: &Range<u32>) -> Range<usize> {
    matrix.starts.get(rows.start as usize) as usize..matrix.starts.get(rows.end as usize) as usize
}

/// Starts, columns and values. The last are used in place, unless stored zeros must be left out.
fn copy_rows(matrix: &Matrix, rows: &Range<u32>) -> (Vec<u32>, Vec<u32>, Slab<f64>) {
    let entries = entries_of(matrix, rows);
    if matrix.values.range(entries.clone()).fold(false, |any, value| any | (value == 0.0)) {
        let ends = rows.clone().scan(0, |end, row| {
            *end += matrix.row(row).count() as u32;
            Some(*end)
        });
        let (columns, values): (_, Vec<_>) = rows.clone().flat_map(|row| matrix.row(row)).unzip();
        return ([0].into_iter().chain(ends).collect(), columns, values.into());
    }
    let starts = matrix.starts.range(rows.start as usize..rows.end as usize + 1);
    let starts = starts.map(|start| (start as usize - entries.start) as u32).collect();
    let values = matrix.values.bytes().slice(entries.start * size_of::<f64>()..entries.end * size_of::<f64>());
    (starts, matrix.columns.range(entries).collect(), Slab::from_bytes(values).expect("whole numbers"))
}

fn ring_of(matrix: &Matrix, own: Range<u32>) -> Vec<u32> {
    let mut words = vec![0u64; matrix.rows().div_ceil(64)];
    matrix.columns.range(entries_of(matrix, &own)).for_each(|row| words[row as usize / 64] |= 1 << (row % 64));
    own.for_each(|row| words[row as usize / 64] &= !(1 << (row % 64)));
    let mut ring = Vec::with_capacity(words.iter().map(|word| word.count_ones() as usize).sum());
    for (first, mut word) in (0..).step_by(64).zip(words) {
        while word != 0 {
            ring.push(first + word.trailing_zeros());
            word &= word - 1;
        }
    }
    ring
}

/// How many rows of a set come before each: a bit for every row, and a running count for every 32.
struct Ranks(Vec<(u32, u32)>);

impl Ranks {
    fn of(set: &[u32], rows: usize) -> Self {
        let mut words = vec![(0u32, 0); rows.div_ceil(32)];
        set.iter().for_each(|row| words[*row as usize / 32].0 |= 1 << (row % 32));
        let mut count = 0;
        for (bits, before) in &mut words {
            (*before, count) = (count, count + bits.count_ones());
        }
        Self(words)
    }

    #[inline]
    fn get(&self, row: u32) -> u32 {
        let (bits, before) = self.0[row as usize / 32];
        before + (bits & !(u32::MAX << (row % 32))).count_ones()
    }
}
