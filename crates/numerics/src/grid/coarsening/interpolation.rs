//! Moving between a level and the next coarser one. A cell interpolates from the one, two or four coarse places around
//! it, in its own layer.

use std::array;

use crate::grid::{
    kernels::{self, Number, vectorised},
    storage::{Extent, Field, LANES, Offset, Prefetch},
};

/// Weights are whole multiples of one over this. They take half the room of single precision, and yet those of a cell
/// can sum to exactly 1, which matters far more than their accuracy: any other sum acts as a leak on the coarser
/// levels.
pub(crate) const ONE: i16 = 1 << 14;
const UNIT: f32 = 1.0 / ONE as f32;

/// Which of the coarse places around a cell: 0 for north or west, or the cell's own line, and 1 for south or east.
pub(crate) fn corner(south: usize, east: usize) -> usize {
    2 * south + east
}

pub(crate) struct Interpolation {
    /// A plane for each [`corner`]. Cells on coarse lines leave some of them unused.
    pub weights: Field<i16>,
}

impl Interpolation {
    pub fn zeros(fine: Extent) -> Self {
        Self { weights: Field::zeros(fine, 4) }
    }

    /// The weights towards one corner of the cells in the run `at`.
    pub fn widen(&self, out: &mut [f64], corner: usize, at: Offset) {
        widen(out, self.weights.run(corner, at));
    }

    /// Calls `visit` with each coarse place that a cell interpolates from, and its weight.
    #[inline]
    pub fn for_each_parent(&self, [row, column, layer]: [usize; 3], mut visit: impl FnMut(usize, usize, f32)) {
        for south in 0..=row % 2 {
            for east in 0..=column % 2 {
                let weight = self.weights.get(corner(south, east), row, column, layer);
                visit(row / 2 + south, column / 2 + east, self::weight(weight));
            }
        }
    }

    /// Scratch for [`prolong`](Self::prolong) and [`restrict`](Self::restrict).
    pub fn scratch(&self) -> Vec<f32> {
        vec![0.0; self.weights.extent.run() + 1]
    }

    /// `fine += P coarse` on one fine row.
    pub fn prolong<F: Number>(&self, fine: &mut [F], row: usize, coarse: &Field<f32>, merged: &mut [f32]) {
        for south in 0..=row % 2 {
            let coarse_row = coarse.row(0, row / 2 + south);
            kernels::interleave(merged, self.weights.extent.stride(), coarse_row, coarse.extent.stride());
            prolong(fine, self.weights.row(corner(south, 0), row), self.eastern(south, row), merged);
        }
    }

    /// `coarse += Pᵀ fine` for one fine row.
    pub fn restrict(&self, coarse: &mut Field<f32>, row: usize, fine: &[f32], merged: &mut [f32]) {
        for south in 0..=row % 2 {
            restrict(merged, self.weights.row(corner(south, 0), row), self.eastern(south, row), fine);
            let stride = coarse.extent.stride();
            kernels::add_deinterleaved(
                coarse.row_mut(0, row / 2 + south),
                stride,
                merged,
                self.weights.extent.stride(),
            );
        }
    }

    /// `coarse = Pᵀ fine`.
    pub fn restrict_all(&self, coarse: &mut Field<f32>, fine: &Field<f32>) {
        let mut merged = self.scratch();
        coarse.clear();
        (0..fine.extent.rows).for_each(|row| self.restrict(coarse, row, fine.row(0, row), &mut merged));
    }

    /// `fine = P coarse`.
    pub fn prolong_all(&self, fine: &mut Field<f32>, coarse: &Field<f32>) {
        let mut merged = self.scratch();
        fine.clear();
        (0..fine.extent.rows).for_each(|row| self.prolong(fine.row_mut(0, row), row, coarse, &mut merged));
    }

    pub fn prefetch(&self, ahead: &mut Prefetch, row: usize) {
        for south in 0..=row % 2 {
            ahead.add(self.weights.row(corner(south, 0), row));
            ahead.add(self.eastern(south, row));
        }
    }

    fn eastern(&self, south: usize, row: usize) -> &[i16] {
        self.weights.run(corner(south, 1), [row as isize, 1, 0])
    }
}

#[inline(always)]
fn weight(weight: i16) -> f32 {
    f32::from(weight) * UNIT
}

vectorised! {
    fn widen(out: &mut [f64], weights: &[i16]) {
        out.iter_mut().zip(weights).for_each(|(out, &w)| *out = weight(w).into());
    }

    /// Adds what a fine row gets from one coarse row.
    fn prolong<F: Number>(fine: &mut [F], western: &[i16], eastern: &[i16], coarse: &[f32]) {
        let n = eastern.len();
        let ((even, odd), (on_even, on_odd)) = (fine.split_at_mut(n), western.split_at(n));
        let (odd, on_odd, west, east) = (&mut odd[..n], &on_odd[..n], &coarse[..n], &coarse[1..=n]);
        for i in 0..n {
            even[i] += (weight(on_even[i]) * west[i]).cast();
            odd[i] += (weight(on_odd[i]) * west[i] + weight(eastern[i]) * east[i]).cast();
        }
    }

    /// Sets what one coarse row gets from a fine row.
    fn restrict(coarse: &mut [f32], western: &[i16], eastern: &[i16], fine: &[f32]) {
        let n = eastern.len();
        let ((even, odd), (on_even, on_odd)) = (fine.split_at(n), western.split_at(n));
        let (coarse, odd, on_odd) = (&mut coarse[..n], &odd[..n], &on_odd[..n]);
        let own = |i: usize| weight(on_even[i]) * even[i] + weight(on_odd[i]) * odd[i];
        let whole = |i: usize| own(i) + weight(eastern[i - 1]) * odd[i - 1];
        let first: [f32; LANES] = array::from_fn(|i| if i == 0 { own(0) } else { whole(i) });
        coarse[..LANES].copy_from_slice(&first);
        let (before, odd_before) = (&eastern[LANES - 1..n - 1], &odd[LANES - 1..n - 1]);
        let (coarse, on_even, even) = (&mut coarse[LANES..], &on_even[LANES..], &even[LANES..]);
        let (on_odd, odd) = (&on_odd[LANES..], &odd[LANES..]);
        for i in 0..n - LANES {
            coarse[i] = weight(on_even[i]) * even[i] + weight(on_odd[i]) * odd[i] + weight(before[i]) * odd_before[i];
        }
    }
}
