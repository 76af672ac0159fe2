//! Generalised conjugate residuals (Eisenstat, Elman and Schultz, 1983), around any preconditioner.
//!
//! The residual never grows, so a cycle that would diverge by itself on a few errors still serves.

use super::{add, dot};
use crate::CsrView;

/// Keeps its vectors from one use to the next.
#[derive(Default)]
pub struct ConjugateResiduals {
    /// Each direction `z`, and `A z`. The latter are orthonormal.
    directions: Vec<(Vec<f64>, Vec<f64>)>,
}

impl ConjugateResiduals {
    /// Improves `x` until its residual `r` has shrunk by `reduction`, or for `most_steps`. Keeps `r` up to date. Columns
    /// past the last row are held fixed. `correct(r, z)` adds to `z` a guess at `A⁻¹ r`.
    pub fn improve(
        &mut self,
        a: CsrView,
        (x, r): (&mut [f64], &mut [f64]),
        (reduction, most_steps): (f64, usize),
        mut correct: impl FnMut(&[f64], &mut [f64]),
    ) {
        let enough = reduction * reduction * dot(r, r);
        for earlier in 0..most_steps {
            if self.step(a, &[], (x, r), earlier, &mut correct).is_none() || dot(r, r) <= enough {
                return;
            }
        }
    }

    /// One step of [`Self::improve`], which follows so many `earlier` ones on this residual: 0 restarts the method.
    /// Returns the length and the direction of the step, or `None` if `correct` gave no new direction.
    /// If there are `weights`, the rows of `A` are multiplied by them, as those of `r` have been.
    pub fn step(
        &mut self,
        a: CsrView,
        weights: &[f64],
        (x, r): (&mut [f64], &mut [f64]),
        earlier: usize,
        correct: impl FnOnce(&[f64], &mut [f64]),
    ) -> Option<(f64, &[f64])> {
        if self.directions.len() == earlier {
            self.directions.push((vec![0.0; a.width], vec![0.0; a.height()]));
        }
        let ((z, image), earlier) = self.directions[..=earlier].split_last_mut().expect("there is room for this step");
        z.fill(0.0);
        correct(r, z);
        a.multiply(z, image);
        image.iter_mut().zip(weights).for_each(|(value, weight)| *value *= weight);
        for (earlier_z, earlier_image) in earlier {
            let overlap = dot(image, earlier_image);
            add(z, -overlap, earlier_z);
            add(image, -overlap, earlier_image);
        }
        let scale = dot(image, image).sqrt().recip();
        if !scale.is_normal() {
            return None;
        }
        z.iter_mut().chain(&mut *image).for_each(|value| *value *= scale);
        let length = dot(r, image);
        add(x, length, &z[..a.height()]);
        add(r, -length, image);
        Some((length, z))
    }
}
