//! A column of numbers for each of a level's columns, where only the top layers have any. A steady model's ground is mostly so.

use super::{Column, Layers, fetch_bytes};

#[derive(Clone)]
pub(crate) struct Shallow<const N: usize> {
    /// How many each column has. There are some more at the end, so that a whole column can be read anywhere.
    pub depth: usize,
    pub values: Vec<f32>,
}

/// The same as a kernel reads it.
#[derive(Clone, Copy)]
pub(crate) struct Shallows<'a, const N: usize> {
    depth: usize,
    values: &'a [f32],
    ones: Column<N>,
}

impl<const N: usize> Shallow<N> {
    /// There is one more, for the void.
    pub fn zero(columns: usize, depth: usize) -> Self {
        Self { depth, values: vec![0.0; columns * depth + N] }
    }

    /// As deep as it must be, but no less than a depth.
    pub fn of(dense: &[Column<N>], depth: usize) -> Self {
        let mut bits = [0; N];
        dense.iter().for_each(|column| (0..N).for_each(|layer| bits[layer] |= column.0[layer].to_bits()));
        let needed = bits.iter().rposition(|&bits| bits != 0).map_or(0, |deepest| deepest + 1);
        let mut shallow = Self::zero(dense.len(), needed.max(depth).max(1));
        dense.iter().enumerate().for_each(|(i, &column)| shallow.set(i, column));
        shallow
    }

    #[inline(always)]
    pub fn set(&mut self, i: usize, column: Column<N>) {
        match self.depth {
            1 => self.values[i] = column.0[0],
            depth if depth == N => self.values[i * N..][..N].copy_from_slice(&column.0),
            depth => self.values[i * depth..][..depth].copy_from_slice(&column.0[..depth]),
        }
    }

    #[inline(always)]
    pub fn view(&self) -> Shallows<'_, N> {
        Shallows { depth: self.depth, values: &self.values, ones: Layers(u64::MAX >> (64 - self.depth)).ones() }
    }
}

impl<const N: usize> Shallows<'_, N> {
    #[inline(always)]
    pub fn get(&self, i: usize) -> Column<N> {
        let first = i * self.depth;
        Column(*self.values[first..first + N].as_array().expect("it has that length")) * self.ones
    }

    /// Starts to fetch some columns.
    #[inline(always)]
    pub fn fetch(&self, first: usize, count: usize) {
        fetch_bytes(self.values.as_ptr().wrapping_add(first * self.depth), size_of::<f32>() * count * self.depth);
    }
}
