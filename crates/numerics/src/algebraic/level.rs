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
        Self { transfer, smoother, sweeps, residual, steps, correction }
    }

    pub fn height(&self) -> usize {
        self.smoother.height()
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
            level.transfer.restriction().restrict(level.residual[..rows].iter().copied().enumerate(), below);
            (rows, levels) = (level.transfer.interpolation.width(), rest);
        }
    }

    /// Adds some (row, value) pairs to the residual, and their restriction to `below`.
    pub fn add_and_restrict(&mut self, terms: impl Iterator<Item = (usize, f64)>, below: &mut [f64]) {
        self.transfer.restriction().restrict(terms.inspect(|&(i, term)| self.residual[i] += term), below);
    }
}
