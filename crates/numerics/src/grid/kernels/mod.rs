//! The loops that take the time, compiled for several instruction sets and chosen at run time.
//!
//! None of them fuses a product with a sum or changes an order of summation, so all machines get the same bits.

pub mod lines;

use std::{
    array,
    ops::{Add, AddAssign, Mul, Sub},
};

use bytemuck::Pod;

use crate::grid::storage::LANES;

/// Compiles functions once for each width of vector.
macro_rules! vectorised {
    ($($function:item)*) => {$(
        #[multiversion::multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
        $function
    )*};
}
pub(crate) use vectorised;

/// Single or double precision.
pub(crate) trait Number:
    Pod + Default + Into<f64> + Add<Output = Self> + Sub<Output = Self> + Mul<Output = Self> + AddAssign
{
    fn rounded(value: f64) -> Self;

    #[inline(always)]
    fn cast<U: Number>(self) -> U {
        U::rounded(self.into())
    }
}

impl Number for f32 {
    #[inline(always)]
    fn rounded(value: f64) -> Self {
        value as f32
    }
}

impl Number for f64 {
    #[inline(always)]
    fn rounded(value: f64) -> Self {
        value
    }
}

#[inline(always)]
pub(crate) fn at_least_zero(value: f64) -> f64 {
    if value > 0.0 { value } else { 0.0 }
}

/// Two runs to be multiplied cell by cell.
pub(crate) type Term<'a, T> = (&'a [T], &'a [T]);

/// The `N` sums from `start` on, held in registers while the terms go by.
#[inline(always)]
fn products_at<T: Number, const N: usize>(terms: &[Term<T>], start: usize) -> [T; N] {
    let mut sums = [T::default(); N];
    for (a, b) in terms {
        let (a, b) = (&a[start..start + N], &b[start..start + N]);
        for i in 0..N {
            sums[i] += a[i] * b[i];
        }
    }
    sums
}

/// `out = Σ a b`, or `from` less that.
#[inline(always)]
fn with_products<T: Number>(out: &mut [T], terms: &[Term<T>], from: Option<&[T]>) {
    #[inline(always)]
    fn chunks<T: Number, const N: usize>(out: &mut [T], terms: &[Term<T>], from: Option<&[T]>, start: &mut usize) {
        while let Some(out) = out[*start..].first_chunk_mut::<N>() {
            let sums = products_at::<T, N>(terms, *start);
            *out = match from.map(|from| &from[*start..*start + N]) {
                Some(from) => array::from_fn(|i| from[i] - sums[i]),
                None => sums,
            };
            *start += N;
        }
    }
    let mut start = 0;
    chunks::<T, { 8 * LANES }>(out, terms, from, &mut start);
    chunks::<T, { 4 * LANES }>(out, terms, from, &mut start);
    chunks::<T, LANES>(out, terms, from, &mut start);
}

#[inline(always)]
fn lanes<T>(run: &[T]) -> &[[T; LANES]] {
    run.as_chunks().0
}

#[inline(always)]
fn lanes_mut<T>(run: &mut [T]) -> &mut [[T; LANES]] {
    run.as_chunks_mut().0
}

vectorised! {
    /// `out = Σ a b`.
    pub(crate) fn sum_products<T: Number>(out: &mut [T], terms: &[Term<T>]) {
        with_products(out, terms, None);
    }

    /// `out = from − Σ a b`.
    pub(crate) fn subtract_products<T: Number>(out: &mut [T], from: &[T], terms: &[Term<T>]) {
        with_products(out, terms, Some(from));
    }

    /// Merges a row's two runs into the order of columns, as one run of the next finer level.
    pub(crate) fn interleave(merged: &mut [f32], merged_stride: usize, row: &[f32], stride: usize) {
        let (even, odd) = row.split_at(row.len() / 2);
        for (layer, merged) in merged.chunks_exact_mut(merged_stride).enumerate() {
            let [even, odd] = [even, odd].map(|run| run[layer * stride..][..stride].as_chunks::<4>().0);
            for ((merged, &e), &o) in lanes_mut(merged).iter_mut().zip(even).zip(odd) {
                *merged = [e[0], o[0], e[1], o[1], e[2], o[2], e[3], o[3]];
            }
        }
    }

    /// Adds one run of the next finer level to a row's two runs.
    pub(crate) fn add_deinterleaved<T: Number>(row: &mut [T], stride: usize, merged: &[T], merged_stride: usize) {
        let (even, odd) = row.split_at_mut(row.len() / 2);
        for (layer, merged) in merged.chunks_exact(merged_stride).enumerate() {
            let even = even[layer * stride..][..stride].as_chunks_mut::<4>().0;
            let odd = odd[layer * stride..][..stride].as_chunks_mut::<4>().0;
            for ((&merged, even), odd) in lanes(merged).iter().zip(even).zip(odd) {
                let (e, o) = (*even, *odd);
                *even = array::from_fn(|k| e[k] + merged[2 * k]);
                *odd = array::from_fn(|k| o[k] + merged[2 * k + 1]);
            }
        }
    }

    pub(crate) fn convert<T: Number, U: Number>(out: &mut [U], numbers: &[T]) {
        out.iter_mut().zip(numbers).for_each(|(out, number)| *out = number.cast());
    }

    /// `out = numbers × mask`. Returns the sum of the squares.
    pub(crate) fn mask(out: &mut [f32], numbers: &[f32], mask: &[f32]) -> f64 {
        let mut squares = [0.0; LANES];
        for ((out, &numbers), &mask) in lanes_mut(out).iter_mut().zip(lanes(numbers)).zip(lanes(mask)) {
            let kept: [f32; LANES] = array::from_fn(|k| numbers[k] * mask[k]);
            (*out, squares) = (kept, array::from_fn(|k| squares[k] + f64::from(kept[k]) * f64::from(kept[k])));
        }
        squares.iter().sum()
    }

    pub(crate) fn dot(a: &[f32], b: &[f32]) -> f64 {
        let mut sums = [0.0; 2 * LANES];
        for (a, b) in a.as_chunks::<{ 2 * LANES }>().0.iter().zip(b.as_chunks::<{ 2 * LANES }>().0) {
            sums = array::from_fn(|k| sums[k] + f64::from(a[k]) * f64::from(b[k]));
        }
        sums.iter().sum()
    }

    /// `y += a x`.
    pub(crate) fn add_multiple<T: Number>(y: &mut [T], a: f64, x: &[T]) {
        let a = T::rounded(a);
        y.iter_mut().zip(x).for_each(|(y, &x)| *y += a * x);
    }

    pub(crate) fn scale<T: Number>(y: &mut [T], a: f64) {
        let a = T::rounded(a);
        y.iter_mut().for_each(|y| *y = *y * a);
    }
}
