//! Moving between a level and the next coarser one. A cell interpolates from a few coarse columns, in its own layer.

use std::ops::Range;

use crate::grid::{
    network::{Column, streamed},
    unrolled, vectorised,
};

pub(crate) struct Interpolation<const N: usize> {
    /// For each fine column, where its parents and their weights are.
    spans: Vec<Range<u32>>,
    parents: Vec<u32>,
    weights: Vec<Column<N>>,
}

impl<const N: usize> Interpolation<N> {
    /// With no rows set.
    pub fn for_columns(columns: usize) -> Self {
        // Of four columns in even ground, one has one parent, two have two, and one has four.
        let entries = columns * 19 / 8;
        Self { spans: vec![0..0; columns], parents: Vec::with_capacity(entries), weights: Vec::with_capacity(entries) }
    }

    #[inline(always)]
    pub(super) fn set_row(&mut self, i: usize, row: impl Iterator<Item = (usize, Column<N>)>) {
        let start = self.parents.len() as u32;
        for (parent, weight) in row {
            self.parents.push(parent as u32);
            self.weights.push(weight);
        }
        self.spans[i] = start..self.parents.len() as u32;
    }

    /// Gives each parent its new number.
    pub(super) fn renumber(&mut self, numbers: &[u32]) {
        self.parents.iter_mut().for_each(|parent| *parent = numbers[*parent as usize]);
    }

    /// The coarse columns that a fine one interpolates from, and their weights.
    #[inline(always)]
    pub fn row(&self, i: usize) -> impl Iterator<Item = (usize, Column<N>)> {
        let (parents, weights) = self.entries(i);
        parents.iter().zip(weights).map(|(&parent, weight)| (parent as usize, *streamed(weight)))
    }

    /// The same as two slices.
    #[inline(always)]
    pub fn entries(&self, i: usize) -> (&[u32], &[Column<N>]) {
        let span = self.spans[i].start as usize..self.spans[i].end as usize;
        (&self.parents[span.clone()], &self.weights[span])
    }

    /// Visits a [row](Self::row), with no loop if it has one of the usual lengths.
    #[inline(always)]
    pub fn visit_row(&self, i: usize, mut visit: impl FnMut(usize, Column<N>)) {
        let (parents, weights) = self.entries(i);
        unrolled!(parents.len(), [1, 2, 4], |k| visit(parents[k] as usize, *streamed(&weights[k])));
    }

    #[inline(always)]
    pub fn parents_of(&self, i: usize) -> usize {
        self.spans[i].len()
    }

    /// Multiplies one fine column's weights.
    #[inline(always)]
    pub fn scale(&mut self, i: usize, factors: Column<N>) {
        for weight in &mut self.weights[self.spans[i].start as usize..self.spans[i].end as usize] {
            *weight = *weight * factors;
        }
    }

    /// One column of `P coarse`.
    #[inline(always)]
    pub fn prolong(&self, i: usize, coarse: &[Column<N>]) -> Column<N> {
        let mut sum = Column::ZERO;
        self.visit_row(
            i,
            #[inline(always)]
            |parent, weight| sum += weight * coarse[parent],
        );
        sum
    }

    /// Adds one column's part of `Pᵀ fine`.
    #[inline(always)]
    pub fn restrict(&self, i: usize, fine: Column<N>, coarse: &mut [Column<N>]) {
        self.visit_row(
            i,
            #[inline(always)]
            |parent, weight| coarse[parent] += weight * fine,
        );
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

vectorised! {
    fn prolong_all<const N: usize>(p: &Interpolation<N>, fine: &mut [Column<N>], coarse: &[Column<N>]) {
        for (i, fine) in fine.iter_mut().enumerate() {
            *fine = p.prolong(i, coarse);
        }
    }

    fn restrict_all<const N: usize>(p: &Interpolation<N>, coarse: &mut [Column<N>], fine: &[Column<N>]) {
        coarse.fill(Column::ZERO);
        for (i, &fine) in fine.iter().enumerate() {
            p.restrict(i, fine, coarse);
        }
    }
}
