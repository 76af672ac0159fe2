//! Rounding away the bits of an iterate that are far below its error, so that it packs well.
//!
//! A vector is trimmed *before* it is frozen. What is certified and stored is the trimmed one, so nothing here is trusted.
//!
//! Rounding `xⱼ` to a multiple of `q` changes it by `q / √12` on average, and the residual by that times the norm of
//! column `j`. Each group of values gets the coarsest power of two that keeps this within its share of the noise allowed.

use super::GROUP;
use crate::Patch;

/// Every value keeps at least so many significant bits, however little the residual depends on it.
const LEAST_BITS: i32 = 32;

/// For one block of a symmetric matrix, whose rows show how large its columns are. A nonlinear system's matrix is like
/// its slopes, and serves as well.
pub struct Trimmer {
    /// The root mean square of each group's column norms.
    stiffness: Vec<f64>,
}

impl Trimmer {
    /// Reads the whole block, which takes several times as long as trimming does.
    pub fn new(patch: &Patch) -> Self {
        Self { stiffness: patch.mean_squares(GROUP).into_iter().map(f64::sqrt).collect() }
    }

    /// Rounds the block's own values, so that the residual gains `noise` a row at most, as a root mean square.
    pub fn trim(&self, values: &mut [f64], noise: f64) {
        for (group, stiffness) in values.chunks_mut(GROUP).zip(&self.stiffness) {
            let sizes = group.iter().map(|&value| if value == 0.0 { f64::INFINITY } else { value.abs() });
            let least = sizes.fold(f64::INFINITY, |least, size| if size < least { size } else { least });
            let (affordable, coarsest) = (12_f64.sqrt() * noise / stiffness, least * 0.5_f64.powi(LEAST_BITS));
            // Beside a number whose last bit is worth the quantum, a value loses all that is finer.
            let large = 1.5 / f64::EPSILON * power_of_two_below(affordable.min(coarsest));
            if affordable.is_normal() && large.is_normal() {
                group.iter_mut().for_each(|value| *value = (*value + large) - large);
            }
        }
    }
}

fn power_of_two_below(number: f64) -> f64 {
    f64::from_bits(number.to_bits() & f64::INFINITY.to_bits())
}
