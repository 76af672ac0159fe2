//! One level of a cycle: take the correction from the level below, and smooth it.
//!
//! All the smoothing comes after the coarse correction. That converges as well as smoothing on both sides, and the
//! level's matrix is then never used to form a residual, so it can be stored roughly.

use super::{
    Interpolation, Smoother, Transfer,
    stiffening::{self, Link},
};
use crate::CsrView;

pub struct Level {
    pub transfer: Transfer,
    smoother: Smoother,
    sweeps: u32,
    /// The points that are not coarse. The others are only copied from level to level.
    fine: Vec<u32>,
    /// What each row of the transfer is scaled by, once any [ground](Self::set_ground) has been added.
    scales: Vec<f32>,
    /// What any [added links](Self::set_links) add to each diagonal.
    added: Vec<f64>,
    /// The residual, padded as the interpolation of the level above needs.
    pub residual: Vec<f64>,
    /// The correction, in the units that [`Level::correct`] was given.
    correction: Vec<f32>,
}

impl Level {
    /// Columns of `a` past its last row are ignored.
    pub fn new(a: CsrView, transfer: Transfer, sweeps: u32) -> Self {
        Self::holding(a, transfer, sweeps, |_| false)
    }

    /// Coarse points that are held keep the correction that the level below gives them.
    pub fn holding(a: CsrView, transfer: Transfer, sweeps: u32, is_held: impl Fn(usize) -> bool) -> Self {
        let points = transfer.interpolation.points();
        let smoother = Smoother::new(a, points, is_held, transfer.restriction.is_none());
        let mut coarse = points.iter().peekable();
        let fine = (0..a.height() as u32).filter(|i| coarse.next_if_eq(&i).is_none()).collect();
        let (residual, mut correction) = (vec![0.0; Interpolation::padded(a.height())], smoother.vector());
        correction.resize(correction.len().max(residual.len()), 0.0);
        Self { transfer, smoother, sweeps, fine, scales: Vec::new(), added: Vec::new(), residual, correction }
    }

    pub fn height(&self) -> usize {
        self.smoother.height()
    }

    /// Adds `links` to the matrix that the finest of `levels` was built with, and returns what that adds to the matrix below
    /// them. The smoothers take all the links of a row to have grown alike, from when the [ground](Self::set_ground) is next set.
    pub fn set_links(levels: &mut [Level], links: Vec<Link>) -> Vec<Link> {
        levels.iter_mut().fold(links, |links, level| {
            level.added = stiffening::diagonals(&links, if links.is_empty() { 0 } else { level.residual.len() });
            stiffening::coarsened(&links, &level.transfer.interpolation)
        })
    }

    /// Adds `ground` to the diagonal that the finest of `levels` was built with, and returns what that adds to the matrix
    /// below them. It costs less than a cycle, where new weights and Galerkin products would cost dozens.
    ///
    /// A fine point that has ground follows its coarse points only as far as its links outweigh that, so its weights are scaled
    /// down. What the ground then draws from it is lumped onto those points. The links stay as they are.
    ///
    /// It uses the levels' residuals as scratch, so a cycle that was half done must begin again.
    pub fn set_ground(levels: &mut [Level], ground: &[f64]) -> Vec<f64> {
        let (Some(last), Some(finest)) =
            (levels.last().map(|it| it.transfer.interpolation.width()), levels.first_mut())
        else {
            return ground.to_vec();
        };
        finest.residual[..ground.len()].copy_from_slice(ground);
        let mut coarse = vec![0.0; Interpolation::padded(last)];
        Self::descend(levels, &mut coarse, |level| {
            level.scales.resize(level.residual.len(), 1.0);
            level.smoother.set_ground(&level.residual, &level.added, &mut level.scales);
        });
        coarse.truncate(last);
        coarse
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
            let Level { transfer: Transfer { interpolation, .. }, fine, scales, correction, .. } = level;
            interpolation.points().iter().zip(below).for_each(|(&i, &z)| correction[i as usize] = z);
            for i in fine.iter().map(|&i| i as usize) {
                interpolation.look_ahead(i);
                correction[i] = interpolation.prolonged(i, below) * scales.get(i).unwrap_or(&1.0);
            }
            level.smoother.smooth(&level.residual, 1.0 / unit, level.sweeps, correction);
            below = &level.correction;
        }
        x.iter_mut().zip(below).for_each(|(x, &z)| *x += unit * f64::from(z));
    }

    /// Restricts the finest level's residual to all the other levels, and on to `coarse`.
    pub fn restrict(levels: &mut [Level], coarse: &mut [f64]) {
        Self::descend(levels, coarse, |_| {});
    }

    fn descend(mut levels: &mut [Level], coarse: &mut [f64], prepare: impl Fn(&mut Level)) {
        while let Some((level, rest)) = levels.split_first_mut() {
            prepare(level);
            let below = rest.first_mut().map_or(&mut *coarse, |below| &mut below.residual);
            let Level { transfer, fine, scales, residual, .. } = &*level;
            let (points, scale) = (transfer.interpolation.points(), |i| f64::from(*scales.get(i).unwrap_or(&1.0_f32)));
            below.iter_mut().zip(points).for_each(|(below, &i)| *below = residual[i as usize]);
            let restriction = transfer.restriction();
            for i in fine.iter().map(|&i| i as usize) {
                restriction.look_ahead(i);
                let value = residual[i] * scale(i);
                for (j, weight) in restriction.words(i) {
                    below[j] += weight * value;
                }
            }
            // What is not finite would otherwise stay there for good.
            below[points.len()..].fill(0.0);
            levels = rest;
        }
    }

    /// Adds some (row, value) pairs to the residual, and their restriction to `below`.
    pub fn add_and_restrict(&mut self, terms: impl Iterator<Item = (usize, f64)>, below: &mut [f64]) {
        self.transfer.restriction().restrict(terms.inspect(|&(i, term)| self.residual[i] += term), below);
    }
}
