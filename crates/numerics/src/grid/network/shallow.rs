//! A column of numbers for each of a level's columns, where only the top layers have any. A steady model's ground is mostly so.

use super::{Bundle, Column, Layers, along, fetch_bytes};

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
        let mut shallow = Self::zero(dense.len(), needed.max(depth));
        shallow.set_all(0, dense);
        shallow
    }

    /// With only the layers that it needs, which may be none.
    pub fn shallowest(&self) -> Self {
        let has_any = |&layer: &usize| self.values.iter().skip(layer).step_by(self.depth).any(|&it| it != 0.0);
        let depth = (0..self.depth).rfind(has_any).map_or(0, |deepest| deepest + 1);
        let columns =
            self.values[..self.values.len() - N].chunks(self.depth.max(1)).flat_map(|column| &column[..depth]);
        Self { depth, values: columns.copied().chain([0.0; N]).collect() }
    }

    /// Sets some columns from the `first` on.
    #[inline(always)]
    pub fn set_all(&mut self, first: usize, columns: &[Column<N>]) {
        let values = &mut self.values[first * self.depth..][..columns.len() * self.depth];
        match self.depth {
            0 => {}
            depth if depth == N => values.copy_from_slice(bytemuck::cast_slice(columns)),
            1 => values.iter_mut().zip(columns).for_each(|(value, column)| *value = column.0[0]),
            depth => {
                values.chunks_mut(depth).zip(columns).for_each(|(it, column)| it.copy_from_slice(&column.0[..depth]))
            }
        }
    }

    #[inline(always)]
    pub fn view(&self) -> Shallows<'_, N> {
        Shallows {
            depth: self.depth,
            values: &self.values,
            ones: Layers(u64::MAX.unbounded_shr(64 - self.depth as u32)).ones(),
        }
    }
}

impl<const N: usize> Shallows<'_, N> {
    #[inline(always)]
    pub fn get(&self, i: usize) -> Column<N> {
        let first = i * self.depth;
        Column(*self.values[first..first + N].as_array().expect("it has that length")) * self.ones
    }

    #[inline(always)]
    pub fn of<const W: usize>(&self, at: Bundle<N, W>) -> Column<N, W> {
        // It is read by rows, and two of those are about so long.
        fetch_bytes(self.values.as_ptr().wrapping_add((at.first() + 512) * self.depth), 1);
        match self.depth {
            _ if W == N => at.gather(|i| self.get(i)),
            0 => Column::ZERO,
            depth if depth == N => at.get(bytemuck::cast_slice(self.values)),
            _ => at.gather(|i| self.get(i)),
        }
    }

    /// Copies some columns from the `first` on.
    #[inline(always)]
    pub fn copy_to<const LANES: usize>(&self, first: usize, columns: &mut [Column<N>]) {
        along!(columns.len(), |at| at.set(columns, self.of(at.after(first))));
    }
}
