//! How a level follows the next coarser one, as set-up finds and reads it. A cell interpolates from a few coarse columns, in its own layer.

use crate::grid::network::{Column, fetch_bytes};

pub(crate) struct Interpolation<const N: usize> {
    /// For each fine column, where its parents and their weights start, and how many they are.
    spans: Vec<[u32; 2]>,
    parents: Vec<u32>,
    weights: Vec<Column<N>>,
}

impl<const N: usize> Interpolation<N> {
    /// With no rows set.
    pub fn for_columns(columns: usize) -> Self {
        // Of four columns in even ground, one has one parent, two have two, and one has four.
        let entries = columns * 19 / 8;
        Self {
            spans: vec![[0; 2]; columns],
            parents: Vec::with_capacity(entries),
            weights: Vec::with_capacity(entries),
        }
    }

    #[inline(always)]
    pub(super) fn set_row(&mut self, i: usize, row: impl Iterator<Item = (usize, Column<N>)>) {
        let start = self.parents.len() as u32;
        for (parent, weight) in row {
            self.parents.push(parent as u32);
            self.weights.push(weight);
        }
        self.spans[i] = [start, self.parents.len() as u32 - start];
    }

    /// Gives each parent its new number, once all rows have been set.
    pub(super) fn renumber(&mut self, numbers: &[u32]) {
        self.parents.iter_mut().for_each(|parent| *parent = numbers[*parent as usize]);
    }

    /// The coarse columns that a fine one interpolates from, and their weights.
    #[inline(always)]
    pub fn entries(&self, i: usize) -> (&[u32], &[Column<N>]) {
        let [start, count] = self.spans[i];
        let span = start as usize..start as usize + count as usize;
        // SAFETY: a span is only ever set to entries that have just been pushed onto both arrays.
        unsafe { (self.parents.get_unchecked(span.clone()), self.weights.get_unchecked(span)) }
    }

    /// The same in pairs.
    #[inline(always)]
    pub fn row(&self, i: usize) -> impl Iterator<Item = (usize, Column<N>)> {
        let (parents, weights) = self.entries(i);
        parents.iter().zip(weights).map(|(&parent, &weight)| (parent as usize, weight))
    }

    /// Starts to fetch about the row that lies so far after a `known` one. Weights come nearly in the order of their columns.
    #[inline(always)]
    pub fn fetch(&self, known: usize, ahead: usize) {
        let entry = self.spans[known][0] as usize + 9 * ahead / 4;
        fetch_bytes(self.weights.as_ptr().wrapping_add(entry), 9 * size_of::<Column<N>>() / 4);
    }

    #[inline(always)]
    pub fn parents_of(&self, i: usize) -> usize {
        self.spans[i][1] as usize
    }
}
