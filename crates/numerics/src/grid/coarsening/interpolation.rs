//! Moving between a level and the next coarser one. A cell interpolates from a few coarse columns, in its own layer.

use crate::grid::{
    network::{Column, fetch, fetch_bytes},
    unrolled, vectorised,
};

pub(crate) struct Interpolation<const N: usize> {
    /// For each fine column, where its parents and their weights start, and how many they are.
    spans: Vec<[u32; 2]>,
    parents: Vec<u32>,
    weights: Vec<Column<N>>,
    /// Every parent's number is less than this.
    width: usize,
}

/// An interpolation as its kernels read it. They then need not look for its arrays again after each store.
#[derive(Clone, Copy)]
pub(crate) struct Rows<'a, const N: usize> {
    spans: &'a [[u32; 2]],
    parents: &'a [u32],
    weights: &'a [Column<N>],
    width: usize,
}

impl<const N: usize> Interpolation<N> {
    /// With no rows set.
    pub fn for_columns(columns: usize) -> Self {
        // Of four columns in even ground, one has one parent, two have two, and one has four.
        let entries = columns * 19 / 8;
        let (parents, weights) = (Vec::with_capacity(entries), Vec::with_capacity(entries));
        Self { spans: vec![[0; 2]; columns], parents, weights, width: usize::MAX }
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

    /// Gives each parent its new number.
    pub(super) fn renumber(&mut self, numbers: &[u32]) {
        self.parents.iter_mut().for_each(|parent| *parent = numbers[*parent as usize]);
        self.width = self.parents.iter().max().map_or(0, |&last| last as usize + 1);
    }

    #[inline(always)]
    pub fn rows(&self) -> Rows<'_, N> {
        Rows { spans: &self.spans, parents: &self.parents, weights: &self.weights, width: self.width }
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

    /// One column of `P coarse`.
    #[inline(always)]
    pub fn prolong(&self, i: usize, coarse: &[Column<N>]) -> Column<N> {
        assert!(coarse.len() >= self.width);
        let ((parents, weights), mut sum) = (self.entries(i), Column([-0.0; N]));
        unrolled!(parents.len(), [1, 2, 4], |k| {
            // SAFETY: every parent is less than the width.
            sum += weights[k] * unsafe { *coarse.get_unchecked(parents[k] as usize) }
        });
        sum
    }

    /// Adds one column's part of `Pᵀ fine`.
    #[inline(always)]
    pub fn restrict(&self, i: usize, fine: Column<N>, coarse: &mut [Column<N>]) {
        assert!(coarse.len() >= self.width);
        let (parents, weights) = self.entries(i);
        unrolled!(parents.len(), [1, 2, 4], |k| {
            // SAFETY: every parent is less than the width.
            *unsafe { coarse.get_unchecked_mut(parents[k] as usize) } += weights[k] * fine
        });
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
        let p = p.rows();
        for (i, fine) in fine[..p.spans.len()].iter_mut().enumerate() {
            *fine = p.prolong(i, coarse);
        }
    }

    fn restrict_all<const N: usize>(p: &Interpolation<N>, coarse: &mut [Column<N>], fine: &[Column<N>]) {
        coarse.fill(Column::ZERO);
        let p = p.rows();
        for (i, &value) in fine.iter().enumerate() {
            p.fetch(i & !63, 256 + (i & 63));
            fetch(fine, i + 256);
            p.restrict(i, value, coarse);
        }
    }
}
