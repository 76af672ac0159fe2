//! Arithmetic that keeps a bound on its own rounding: running error analysis (Wilkinson 1971; Higham 2002, §3.3).
//!
//! Each operation is charged ε, which is twice what it can lose. The second half covers the rounding of the bound
//! itself, and that of whoever checks the same formula in float64.

use std::{
    iter::Sum,
    ops::{Add, Div, Mul, Neg, Sub},
};

/// A computed number, and how far from it the exact one may be. An overflow leaves one of the two not finite.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Rounded {
    value: f64,
    error: f64,
}

impl Rounded {
    /// A number that was given, not computed.
    #[inline(always)]
    pub fn exact(value: f64) -> Self {
        Self { value, error: 0.0 }
    }

    /// The result of a function that is not offered here, with a bound of the caller's own.
    #[inline(always)]
    pub fn within(value: f64, error: f64) -> Self {
        Self { value, error: error.abs() }
    }

    #[inline(always)]
    pub fn value(self) -> f64 {
        self.value
    }

    #[inline(always)]
    pub fn error(self) -> f64 {
        self.error
    }

    /// The exact number is at least this far from 0.
    #[inline(always)]
    pub fn least_size(self) -> f64 {
        (self.value.abs() - self.error).max(0.0)
    }

    /// The exact number is at least this.
    #[inline(always)]
    pub fn least(self) -> f64 {
        self.value - self.error
    }

    #[inline(always)]
    pub fn max(self, other: impl Into<Self>) -> Self {
        let other = other.into();
        let (larger, smaller) = if self.value > other.value { (self, other) } else { (other, self) };
        let error = self.error + other.error;
        // What is clearly the smaller has no say, however large its own error.
        if larger.value - smaller.value > error { larger } else { Self { error: error + nan_of(smaller), ..larger } }
    }

    #[inline(always)]
    pub fn min(self, other: impl Into<Self>) -> Self {
        self.negated().max(other.into().negated()).negated()
    }

    #[inline(always)]
    fn negated(self) -> Self {
        Self { value: -self.value, ..self }
    }

    #[inline(always)]
    fn is_exactly_zero(self) -> bool {
        (self.value == 0.0) & (self.error == 0.0)
    }

    /// Charges for a product or a quotient, which may also underflow unless a factor is exactly 0.
    #[inline(always)]
    fn scaled(value: f64, inherited: f64, factors: [Self; 2]) -> Self {
        let underflow =
            if factors[0].is_exactly_zero() | factors[1].is_exactly_zero() { 0.0 } else { f64::MIN_POSITIVE };
        Self { value, error: inherited + f64::EPSILON * value.abs() + underflow }
    }
}

#[inline(always)]
fn nan_of(number: Rounded) -> f64 {
    if number.value.is_nan() { f64::NAN } else { 0.0 }
}

impl From<f64> for Rounded {
    #[inline(always)]
    fn from(value: f64) -> Self {
        Self::exact(value)
    }
}

/// Charged by the terms and not by their sum, since no float64 unknown can make a difference smaller than that.
impl<T: Into<Self>> Add<T> for Rounded {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: T) -> Self {
        let other = other.into();
        let error = self.error + other.error + f64::EPSILON * (self.value.abs() + other.value.abs());
        Self { value: self.value + other.value, error }
    }
}

impl<T: Into<Self>> Sub<T> for Rounded {
    type Output = Self;

    #[inline(always)]
    fn sub(self, other: T) -> Self {
        self.add(other.into().negated())
    }
}

impl<T: Into<Self>> Mul<T> for Rounded {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: T) -> Self {
        let other = other.into();
        let inherited = self.value.abs() * other.error + self.error * (other.value.abs() + other.error);
        Self::scaled(self.value * other.value, inherited, [self, other])
    }
}

impl<T: Into<Self>> Div<T> for Rounded {
    type Output = Self;

    #[inline(always)]
    fn div(self, other: T) -> Self {
        let other = other.into();
        let (value, least) = (self.value / other.value, other.value.abs() - other.error);
        // Each part is divided first, so that neither underflows on its way.
        let inherited =
            if least > 0.0 { self.error / least + value.abs() * (other.error / least) } else { f64::INFINITY };
        Self::scaled(value, inherited, [self, other])
    }
}

/// A sum in the making. Its bound holds for the terms in any order.
#[derive(Clone, Copy, Default)]
pub struct Summing {
    sum: Rounded,
    magnitude: f64,
    count: f64,
}

impl Neg for Rounded {
    type Output = Self;

    #[inline(always)]
    fn neg(self) -> Self {
        Self { value: -self.value, ..self }
    }
}

/// Its parts, for keeping many sums in arrays.
impl From<[f64; 4]> for Summing {
    #[inline(always)]
    fn from([value, error, magnitude, count]: [f64; 4]) -> Self {
        Self { sum: Rounded { value, error }, magnitude, count }
    }
}

impl From<Summing> for [f64; 4] {
    #[inline(always)]
    fn from(Summing { sum, magnitude, count }: Summing) -> Self {
        [sum.value, sum.error, magnitude, count]
    }
}

impl Summing {
    #[inline(always)]
    pub fn include(&mut self, Rounded { value, error }: Rounded) {
        self.sum = Rounded { value: self.sum.value + value, error: self.sum.error + error };
        (self.magnitude, self.count) = (self.magnitude + value.abs(), self.count + 1.0);
    }

    /// Without a branch, so that a loop over many sums runs in vector instructions.
    #[inline(always)]
    pub fn include_if(&mut self, is_present: bool, term: Rounded) {
        let or_zero = |value| if is_present { value } else { 0.0 };
        let (value, error) = (or_zero(term.value), or_zero(term.error));
        self.sum = Rounded { value: self.sum.value + value, error: self.sum.error + error };
        (self.magnitude, self.count) = (self.magnitude + value.abs(), self.count + or_zero(1.0));
    }

    #[inline(always)]
    pub fn is_of_zeros(self) -> bool {
        self.magnitude == 0.0
    }

    #[inline(always)]
    pub fn total(self) -> Rounded {
        Rounded { error: self.sum.error + self.count * f64::EPSILON * self.magnitude, ..self.sum }
    }
}

/// The bound holds for the terms in any order.
impl Sum for Rounded {
    fn sum<I: Iterator<Item = Self>>(terms: I) -> Self {
        let mut sum = Summing::default();
        terms.for_each(|term| sum.include(term));
        sum.total()
    }
}
