//! A 2-norm that can be summed in parts and whose squares neither underflow nor overflow (Blue 1978).
//!
//! The square of a residual of 1e-170 is 0 in float64, and would pass any tolerance.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};

use crate::sums::{raise, reduce};

const fn power_of_two(exponent: i64) -> f64 {
    f64::from_bits(((1023 + exponent) as u64) << 52)
}

const SMALL: f64 = power_of_two(-480);
const LARGE: f64 = power_of_two(480);
const SCALE: f64 = power_of_two(600);

/// Squares in three ranges of size. The outer two are scaled towards 1.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SumOfSquares {
    small: f64,
    middling: f64,
    large: f64,
}

impl SumOfSquares {
    #[inline]
    pub fn include(&mut self, value: f64) {
        if value.abs() > LARGE {
            self.large += (value / SCALE).powi(2);
        } else if value.abs() < SMALL {
            self.small += (value * SCALE).powi(2);
        } else {
            self.middling += value * value; // NaN ends up here
        }
    }

    /// Returns the largest of their sizes.
    #[inline(always)]
    pub fn include_all(&mut self, values: &[f64]) -> f64 {
        let largest = reduce(values, 0.0, f64::abs, raise);
        // Beside a middling square, what another loses by underflow is far less than one rounding.
        if largest == 0.0 || (SMALL..=LARGE).contains(&largest) {
            self.middling += reduce(values, 0.0, |value| value * value, f64::add_assign);
        } else {
            values.iter().for_each(|&value| self.include(value));
        }
        largest
    }

    pub fn merge(&mut self, other: Self) {
        self.small += other.small;
        self.middling += other.middling;
        self.large += other.large;
    }

    pub fn root(self) -> f64 {
        (self.large.sqrt() * SCALE).hypot(self.middling.sqrt()).hypot(self.small.sqrt() / SCALE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn three_four_five_holds_at_every_scale() {
        for scale in [1e-300, 1e-170, 1e-145, 1.0, 1e144, 1e170, 1e300] {
            let mut sum = SumOfSquares::default();
            sum.include(3.0 * scale);
            sum.include(-4.0 * scale);
            assert!((sum.root() / scale - 5.0).abs() < 1e-14, "at {scale:e}");
            assert_eq!(sum.include_all(&[-4.0 * scale; 9]), 4.0 * scale);
            assert!((sum.root() / scale - 13.0).abs() < 1e-14, "at {scale:e}");
        }
    }
}
