//! One level of a cycle: take the correction from the level below, and smooth it.
//!
//! All the smoothing comes after the coarse correction. That converges as well as smoothing on both sides, and the
//! level's matrix is then never used to form a residual, so it can be stored roughly.

use super::{Interpolation, Smoother, Transfer};
use crate::CsrView;

pub struct Level {
    pub transfer: Transfer,
    smoother: Smoother,
    sweeps: u32,
    /// What each row of the transfer is scaled by, once any [ground](Self::set_ground) has been added.
    scales: Vec<f32>,
    /// The residual, padded as the interpolation of the level above needs.
    pub residual: Vec<f64>,
    steps: Vec<f32>,
    /// The correction, in the units that [`Level::correct`] was given.
    correction: Vec<f32>,
}

impl Level {
    /// Columns of `a` past its last row are ignored.
    pub fn new(a: CsrView, transfer: Transfer, sweeps: u32) -> Self {
        let smoother = Smoother::new(a, transfer.interpolation.points(), transfer.restriction.is_none());
        let residual = vec![0.0; Interpolation::padded(smoother.height())];
        let (steps, mut correction) = (smoother.vector(), smoother.vector());
        correction.resize(correction.len().max(residual.len()), 0.0);
        Self { transfer, smoother, sweeps, scales: Vec::new(), residual, steps, correction }
    }

    pub fn height(&self) -> usize {
        self.smoother.height()
    }

    /// Adds `ground` to the diagonal that the finest of `levels` was built with, and returns what that adds to the matrix
    /// below them. It costs less than a cycle, where new weights and Galerkin products would cost dozens.
    ///
    /// A fine point that has ground follows its coarse points only as far as its links outweigh that, so its weights are scaled
    /// down. What the ground then draws from it is lumped onto those points. The links stay as they are.
    pub fn set_ground(levels: &mut [Level], ground: Vec<f64>) -> Vec<f64> {
        levels.iter_mut().fold(ground, |ground, level| {
            level.scales = level.smoother.set_ground(&ground);
            level.transfer.interpolation.points().iter().for_each(|&i| level.scales[i as usize] = 1.0);
            let mut below = vec![0.0; level.transfer.interpolation.padded_width()];
            level.restrict_scaled(&ground, &mut below);
            below.truncate(level.transfer.interpolation.width());
            below
        })
    }

    fn restrict_scaled(&self, fine: &[f64], below: &mut [f64]) {
        let (restriction, fine) = (self.transfer.restriction(), fine.iter().copied());
        if self.scales.is_empty() {
            restriction.restrict(fine.enumerate(), below);
        } else {
            restriction.restrict(fine.zip(&self.scales).map(|(r, &scale)| r * f64::from(scale)).enumerate(), below);
        }
    }

    /// Smooths the correction `coarse` up through `levels`, which hold their residuals, and adds the result to `x`.
    pub fn correct(levels: &mut [Level], coarse: &[f64], x: &mut [f64]) {
        let Some(finest) = levels.first() else {
            return x.iter_mut().zip(coarse).for_each(|(x, z)| *x += z);
        };
        // In units of the largest change in sight, single precision neither overflows nor underflows.
        let unit = coarse.iter().fold(finest.smoother.largest_step(&finest.residual), |unit, z| unit.max(z.abs()));
        let unit = unit.max(f64::MIN_POSITIVE);
        let mut coarse: Vec<f32> = coarse.iter().map(|z| (z / unit) as f32).collect();
        coarse.resize(Interpolation::padded(coarse.len()), 0.0);
        let mut below = &coarse[..];
        for level in levels.iter_mut().rev() {
            level.transfer.interpolation.prolong(below, &mut level.correction);
            level.correction.iter_mut().zip(&level.scales).for_each(|(z, scale)| *z *= scale);
            level.smoother.divide(&level.residual, 1.0 / unit, &mut level.steps);
            (0..level.sweeps).for_each(|_| level.smoother.sweep(&level.steps, &mut level.correction));
            below = &level.correction;
        }
        x.iter_mut().zip(below).for_each(|(x, &z)| *x += unit * f64::from(z));
    }

    /// Restricts the first `rows` of the finest level's residual to all the other levels, and on to `coarse`.
    pub fn restrict(mut levels: &mut [Level], mut rows: usize, coarse: &mut [f64]) {
        while let Some((level, rest)) = levels.split_first_mut() {
            let below = rest.first_mut().map_or(&mut *coarse, |below| &mut below.residual);
            below.fill(0.0);
            level.restrict_scaled(&level.residual[..rows], below);
            (rows, levels) = (level.transfer.interpolation.width(), rest);
        }
    }

    /// Adds some (row, value) pairs to the residual, and their restriction to `below`.
    pub fn add_and_restrict(&mut self, terms: impl Iterator<Item = (usize, f64)>, below: &mut [f64]) {
        self.transfer.restriction().restrict(terms.inspect(|&(i, term)| self.residual[i] += term), below);
    }
}
