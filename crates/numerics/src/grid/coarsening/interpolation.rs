//! Moving between a level and the next coarser one. A cell interpolates from a few coarse columns, in its own layer.

use std::ops::Range;

use crate::grid::{
    knowing,
    network::{Column, fetch_bytes},
    vectorised,
};

/// About how many entries a band has.
const AHEAD: usize = 512;

pub(crate) struct Interpolation<const N: usize> {
    /// For each fine column, where its parents and their weights start, and how many they are.
    spans: Vec<[u32; 2]>,
    parents: Vec<u32>,
    weights: Vec<Column<N>>,
    /// For each fine column, how many in a row have as many parents, with no gap between their entries.
    runs: Vec<u8>,
    /// Every parent's number is less than this.
    width: usize,
}

/// An interpolation as its kernels read it. They then need not look for its arrays again after each store.
#[derive(Clone, Copy)]
pub(crate) struct Rows<'a, const N: usize> {
    spans: &'a [[u32; 2]],
    parents: &'a [u32],
    weights: &'a [Column<N>],
    runs: &'a [u8],
    width: usize,
}

impl<const N: usize> Interpolation<N> {
    /// With no rows set.
    pub fn for_columns(columns: usize) -> Self {
        // Of four columns in even ground, one has one parent, two have two, and one has four.
        let entries = columns * 19 / 8;
        let (parents, weights) = (Vec::with_capacity(entries), Vec::with_capacity(entries));
        Self { spans: vec![[0; 2]; columns], parents, weights, runs: Vec::new(), width: usize::MAX }
    }

    #[inline(always)]
    pub(super) fn set_row(&mut self, i: usize, row: impl ExactSizeIterator<Item = (usize, Column<N>)>) {
        let start = self.parents.len() as u32;
        for (parent, weight) in row {
            self.parents.push(parent as u32);
            self.weights.push(weight);
        }
        (self.spans[i], self.width) = ([start, self.parents.len() as u32 - start], usize::MAX);
    }

    /// Gives each parent its new number, once all rows have been set.
    pub(super) fn renumber(&mut self, numbers: &[u32]) {
        self.parents.iter_mut().for_each(|parent| *parent = numbers[*parent as usize]);
        self.width = self.parents.iter().max().map_or(0, |&last| last as usize + 1);
        self.runs = vec![1; self.spans.len()];
        for (i, &[[start, count], next]) in self.spans.array_windows().enumerate().rev() {
            self.runs[i] = if next == [start + count, count] { self.runs[i + 1].saturating_add(1) } else { 1 };
        }
    }

    #[inline(always)]
    pub fn rows(&self) -> Rows<'_, N> {
        Rows { spans: &self.spans, parents: &self.parents, weights: &self.weights, runs: &self.runs, width: self.width }
    }

    /// The coarse columns that a fine one interpolates from, and their weights.
    #[inline(always)]
    pub fn row(&self, i: usize) -> impl Iterator<Item = (usize, Column<N>)> {
        let (parents, weights) = self.rows().entries(i);
        parents.iter().zip(weights).map(|(&parent, &weight)| (parent as usize, weight))
    }

    /// Multiplies one fine column's weights.
    #[inline(always)]
    pub fn scale(&mut self, i: usize, factors: Column<N>) {
        let [start, count] = self.spans[i];
        for weight in &mut self.weights[start as usize..][..count as usize] {
            *weight = *weight * factors;
        }
    }

    /// `fine = P coarse`.
    pub fn prolong_all(&self, fine: &mut [Column<N>], coarse: &[Column<N>]) {
        prolong_all(self, fine, coarse);
    }

    /// `coarse = Pᵀ fine`.
    pub fn restrict_all(&self, coarse: &mut [Column<N>], fine: &[Column<N>]) {
        restrict_all(self, coarse, fine);
    }
}

impl<'a, const N: usize> Rows<'a, N> {
    /// A fine column's parents, and their weights.
    #[inline(always)]
    pub fn entries(&self, i: usize) -> (&'a [u32], &'a [Column<N>]) {
        let [start, count] = self.spans[i];
        let span = start as usize..start as usize + count as usize;
        // SAFETY: a span is only ever set to entries that have just been pushed onto both arrays.
        unsafe { (self.parents.get_unchecked(span.clone()), self.weights.get_unchecked(span)) }
    }

    #[inline(always)]
    pub fn parents_of(&self, i: usize) -> usize {
        self.spans[i][1] as usize
    }

    /// The first columns of some that are a run, and all their entries.
    #[inline(always)]
    fn run(&self, columns: &Range<usize>) -> (usize, usize, &'a [u32], &'a [Column<N>]) {
        let ([start, count], length) =
            (self.spans[columns.start], usize::from(self.runs[columns.start]).min(columns.len()));
        let span = start as usize..start as usize + length * count as usize;
        (length, count as usize, &self.parents[span.clone()], &self.weights[span])
    }

    /// Hands over some columns of `P coarse`.
    #[inline(always)]
    pub fn prolong(&self, mut columns: Range<usize>, coarse: &[Column<N>], mut put: impl FnMut(usize, Column<N>)) {
        assert!(coarse.len() >= self.width);
        while !columns.is_empty() {
            let (length, count, parents, weights) = self.run(&columns);
            knowing!(
                count,
                [1, 2, 4],
                for k in 0..length {
                    let mut sum = Column([-0.0; N]);
                    fetch_bytes(weights.as_ptr().wrapping_add(k * count + AHEAD), count * size_of::<Column<N>>());
                    for entry in k * count..(k + 1) * count {
                        // SAFETY: the run has so many entries, and every parent is less than the width.
                        sum += unsafe {
                            *weights.get_unchecked(entry)
                                * *coarse.get_unchecked(*parents.get_unchecked(entry) as usize)
                        };
                    }
                    put(columns.start + k, sum);
                }
            );
            columns.start += length;
        }
    }

    /// Adds some columns' part of `Pᵀ fine`, given theirs of `fine` from the `first` on.
    #[inline(always)]
    pub fn restrict_from(&self, first: usize, fine: &[Column<N>], coarse: &mut [Column<N>], meanwhile: impl Fn(usize)) {
        assert!(coarse.len() >= self.width);
        let mut columns = first..first + fine.len();
        while !columns.is_empty() {
            let (length, count, parents, weights) = self.run(&columns);
            knowing!(
                count,
                [1, 2, 4],
                for (k, &fine) in fine[columns.start - first..][..length].iter().enumerate() {
                    meanwhile(columns.start + k);
                    for entry in k * count..(k + 1) * count {
                        // SAFETY: as above.
                        unsafe {
                            *coarse.get_unchecked_mut(*parents.get_unchecked(entry) as usize) +=
                                *weights.get_unchecked(entry) * fine
                        };
                    }
                }
            );
            columns.start += length;
        }
    }

    /// The same for one column.
    #[inline(always)]
    pub fn restrict(&self, i: usize, fine: Column<N>, coarse: &mut [Column<N>]) {
        let (parents, weights) = self.entries(i);
        for (&parent, &weight) in parents.iter().zip(weights) {
            coarse[parent as usize] += weight * fine;
        }
    }

    /// Starts to fetch about the row that lies so far after a `known` one. Weights come nearly in the order of their columns.
    #[inline(always)]
    pub fn fetch(&self, known: usize, ahead: usize) {
        let entry = self.spans[known][0] as usize + 9 * ahead / 4;
        fetch_bytes(self.weights.as_ptr().wrapping_add(entry), 9 * size_of::<Column<N>>() / 4);
    }
}

vectorised! {
    fn prolong_all<const N: usize>(p: &Interpolation<N>, fine: &mut [Column<N>], coarse: &[Column<N>]) {
        p.rows().prolong(0..p.spans.len(), coarse, #[inline(always)] |i, value| fine[i] = value);
    }

    fn restrict_all<const N: usize>(p: &Interpolation<N>, coarse: &mut [Column<N>], fine: &[Column<N>]) {
        coarse.fill(Column::ZERO);
        let p = p.rows();
        p.restrict_from(0, fine, coarse, #[inline(always)] |i| p.fetch(i, AHEAD / 2));
    }
}
