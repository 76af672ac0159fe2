//! What a middle block or a top computes once it is set up.
//!
//! Its children's shares sum to `b`, and it holds `u`. Its own share is `Qᵀ(b − A u) + Ã u[kept]`, where `Q` is the
//! [`Condensation`]'s interpolation and `Ã` its sketch of `QᵀA Q`. The children's shares go into that whole, including
//! what spills onto other units' rows, so water is conserved at any mix of versions. At a fixed point the terms in `Ã`
//! cancel against the parent's matrix, which is why a sketch need not be exact.

use freewheel_model::Slab;
use freewheel_numerics::algebraic::{Balance, thinned};

use super::{condensation::Condensation, dead_band::DeadBand, interior::Interior, parts::Parts, union::summed};
use crate::{
    hierarchy::{Entries, Thirds},
    tiers::sketch::SketchedMatrix,
};

/// A band narrows slowly, because some blocks round in bursts...
const FADING: f64 = 0.997;
/// ...but within one site a spike soon passes, and a band that stays wide holds up the last digits.
const INNER_FADING: f64 = 0.95;

pub(super) struct Solver {
    pub children: Parts,
    pub condensation: Condensation,
    sketch: Balance,
    /// A middle block's. A top has its [`Summit`](super::summit::Summit).
    interior: Option<Interior>,
    /// On the points of the children that have revised their links. The condensation must keep the coarse points that it chose with
    /// every cell wet. Where those have dried, its cycle hardly moves the water beside them.
    second_cycle: Option<Interior>,
    /// The sum of the children's shares, for that cycle.
    b: Slab<f64>,
    /// What a nonlinear system's switches add to the sketch, and whether that has changed since this was last cleared.
    ground: Vec<f64>,
    pub has_switched: bool,
    /// A value for each of the children's points.
    pub u: Vec<f64>,
    dead_band: Option<DeadBand>,
    /// A band on the children's shares, for a top that is alone. Its free points magnify their rounding too, and two blocks
    /// that share a lens of gravel seldom hold the same draw.
    inner_band: Option<DeadBand>,
}

impl Solver {
    /// `is_noisy` says that the blocks' shares are rounded in proportion to their heads.
    pub fn new(
        children: Parts,
        mut condensation: Condensation,
        sketch: &Entries,
        is_top: bool,
        is_noisy: bool,
    ) -> Self {
        let (points, ground) = (children.union.points.len(), vec![0.0; condensation.kept().len()]);
        let (sketch, interior) = sketch_and_interior(sketch, &condensation, is_top);
        let dead_band = is_noisy.then(|| DeadBand::new(condensation.gathered_diagonals(points), FADING));
        let inner_band =
            (is_noisy && condensation.is_whole()).then(|| DeadBand::new(condensation.diagonals(points), INNER_FADING));
        Self {
            u: vec![0.0; points],
            dead_band,
            inner_band,
            children,
            condensation,
            sketch,
            interior,
            second_cycle: None,
            b: Vec::new().into(),
            ground,
            has_switched: false,
        }
    }

    /// Makes the levels again if the children have revised their links, and then returns the new sketch.
    pub fn follow_links(&mut self) -> Option<SketchedMatrix> {
        let coarse = self.condensation.revise(self.children.take_matrix()?);
        let revised = self.children.revised_points();
        self.second_cycle = Some(self.condensation.interior(|point| revised[point]));
        let sketch = SketchedMatrix::new(&thinned(coarse.view()), true);
        (self.sketch, self.interior) =
            sketch_and_interior(&sketch.entries(), &self.condensation, self.interior.is_none());
        Some(sketch)
    }

    /// The sum of the children's shares. The levels follow the ground that those were taken on.
    fn sum(&mut self, shares: impl IntoIterator<Item = Slab<f64>>) -> Vec<f64> {
        let b = self.children.sum(shares);
        if let Some(ground) = self.children.take_ground() {
            self.second_cycle.iter_mut().for_each(|cycle| cycle.set_ground(&ground));
            (self.ground, self.has_switched) = (self.condensation.set_ground(&ground), true);
            self.sketch.set_ground(&self.ground);
            self.interior.iter_mut().for_each(|interior| interior.set_ground(&self.ground));
        }
        b
    }

    pub fn begin(&mut self) {
        self.u.fill(0.0);
        self.dead_band.iter_mut().chain(&mut self.inner_band).for_each(DeadBand::begin);
    }

    /// Returns this unit's share, and the squared residual on its free points.
    pub fn descend(&mut self, shares: impl IntoIterator<Item = Slab<f64>>) -> (Slab<f64>, f64) {
        let mut b = Slab::from(self.sum(shares));
        if let Some(band) = &mut self.inner_band {
            b = band.pass(b, &self.u);
        }
        let (residual, residual_squared) = self.condensation.descend(&b, &self.u);
        self.b = b;
        let kept = self.condensation.at_kept(&self.u);
        let mut share = self.share(&residual, &kept);
        if let Some(band) = &mut self.dead_band {
            share = band.pass(share, &kept);
        }
        (share, residual_squared)
    }

    /// Ends a middle block's cycle, given its share and its parent's latest answer.
    pub fn ascend_within(&mut self, share: &Slab<f64>, answer: &[f64]) {
        let mut residual = vec![0.0; answer.len()];
        if self.children.is_nonlinear() {
            let thirds = Thirds::read(share, answer.len());
            self.sketch.residual(thirds.residual, &difference(answer, thirds.values), &mut residual);
        } else {
            self.sketch.residual(share, answer, &mut residual);
        }
        // The answer was to an older share. It stays as it is if it fits this one too.
        let mut solution = answer.to_vec();
        self.interior.as_mut().expect("a middle block has an interior").improve(&residual, &mut solution);
        self.ascend(&solution);
    }

    pub fn ascend(&mut self, solution: &[f64]) {
        self.condensation.ascend(solution, &mut self.u);
        if let Some(cycle) = &mut self.second_cycle {
            let mut residual = vec![0.0; self.u.len()];
            self.condensation.a.residual(&self.b, &self.u, &mut residual);
            cycle.improve(&residual, &mut self.u);
        }
    }

    /// What `u` would be after a whole cycle on this answer from above. Any cycle that was half done must begin again.
    pub fn follow_aside(&mut self, shares: impl IntoIterator<Item = Slab<f64>>, answer: &[f64]) -> Vec<f64> {
        let live = self.u.clone();
        self.b = self.sum(shares).into();
        let ((residual, _), kept) = (self.condensation.descend(&self.b, &live), self.condensation.at_kept(&live));
        match self.interior {
            Some(_) => self.ascend_within(&self.share(&residual, &kept), answer),
            None => self.ascend(answer),
        }
        std::mem::replace(&mut self.u, live)
    }

    fn share(&self, residual: &[f64], kept: &[f64]) -> Slab<f64> {
        if self.children.is_nonlinear() {
            return Thirds::write(residual, kept, &self.ground).into();
        }
        let mut share = vec![0.0; kept.len()];
        self.sketch.add_to(residual, kept, &mut share);
        share.into()
    }
}

fn sketch_and_interior(sketch: &Entries, condensation: &Condensation, is_top: bool) -> (Balance, Option<Interior>) {
    let kept = condensation.kept().len();
    let sketch = summed(kept, sketch.iter().copied());
    let interior =
        (!is_top).then(|| Interior::new(&sketch, condensation.pinned_among_kept(), condensation.is_symmetric));
    (Balance::new(sketch.view()), interior)
}

fn difference(a: &[f64], b: &[f64]) -> Vec<f64> {
    a.iter().zip(b).map(|(a, b)| a - b).collect()
}
