//! One number for each layer under a place, with arithmetic that the compiler turns into vector instructions.

use std::{
    array,
    ops::{Add, AddAssign, Div, Mul, Sub, SubAssign},
};

use bytemuck::{Pod, Zeroable};

/// Stands in for a sum of conductances that is zero, so that dividing by it is harmless.
pub(crate) const TINY: f32 = 1e-30;

/// `N` is at most 64, and layers beyond the model's are absent cells.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Column<const N: usize>(pub [f32; N]);

impl<const N: usize> Column<N> {
    pub const ZERO: Self = Self([0.0; N]);
    pub const ONE: Self = Self([1.0; N]);

    #[inline(always)]
    pub fn by_layer(value: impl FnMut(usize) -> f32) -> Self {
        Self(array::from_fn(value))
    }

    /// Each layer takes the value of the one `steps` below it. The top layers wrap round to the bottom, where they
    /// always meet the conductance out of the last layer, which is zero.
    #[inline(always)]
    pub fn raised(self, steps: usize) -> Self {
        Self::by_layer(|layer| self.0[(layer + steps) % N])
    }

    /// The reverse of [`raised`](Self::raised).
    #[inline(always)]
    pub fn lowered(self, steps: usize) -> Self {
        self.raised(N - steps % N)
    }

    #[inline(always)]
    pub fn max(self, other: Self) -> Self {
        Self::by_layer(|layer| if self.0[layer] > other.0[layer] { self.0[layer] } else { other.0[layer] })
    }

    /// Safe to divide by.
    #[inline(always)]
    pub fn nonzero(self) -> Self {
        self.max(Self([TINY; N]))
    }

    /// Two conductances one after the other.
    #[inline(always)]
    pub fn in_series(self, other: Self) -> Self {
        self * (other / (self + other).nonzero())
    }

    /// 1 in the layers where this is less than the other, and 0 elsewhere.
    #[inline(always)]
    pub fn less_than(self, other: Self) -> Self {
        Self::by_layer(|layer| if self.0[layer] < other.0[layer] { 1.0 } else { 0.0 })
    }

    /// Whether it is less than the other in any layer.
    #[inline(always)]
    pub fn falls_below(self, other: Self) -> bool {
        (0..N).fold(false, |any, layer| any | (self.0[layer] < other.0[layer]))
    }

    /// Adds the products to sums in double precision, where they neither overflow nor underflow.
    #[inline(always)]
    pub fn add_products(self, other: Self, sums: &mut [f64; N]) {
        *sums = array::from_fn(|layer| sums[layer] + f64::from(self.0[layer]) * f64::from(other.0[layer]));
    }
}

macro_rules! layer_by_layer {
    ($($operator:ident $method:ident),+) => {$(
        impl<const N: usize> $operator for Column<N> {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self::by_layer(|layer| self.0[layer].$method(other.0[layer]))
            }
        }
    )+};
}
layer_by_layer!(Add add, Sub sub, Mul mul, Div div);

impl<const N: usize> Mul<f32> for Column<N> {
    type Output = Self;

    #[inline(always)]
    fn mul(self, factor: f32) -> Self {
        self * Self([factor; N])
    }
}

impl<const N: usize> AddAssign for Column<N> {
    #[inline(always)]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl<const N: usize> SubAssign for Column<N> {
    #[inline(always)]
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}
