//! What a middle block or a top computes once it is set up.
//!
//! Its children's shares sum to `b`, and it holds `u`. Its own share is `Qᵀ(b − A u) + Ã u[kept]`, where `Q` is the
//! [`Condensation`]'s interpolation and `Ã` its sketch of `QᵀA Q`. The children's shares go into that whole, including
//! what spills onto other units' rows, so water is conserved at any mix of versions. At a fixed point the terms in `Ã`
//! cancel against the parent's matrix, which is why a sketch need not be exact.

use freewheel_model::Slab;
use freewheel_numerics::{Csr, algebraic::thinned};

use super::{
    condensation::Condensation,
    dead_band::DeadBand,
    interior::Interior,
    parts::{Parts, Revised},
    picture::Picture,
    union::summed,
};
use crate::{
    Payload,
    hierarchy::Thirds,
    tiers::{revision::Revision, sketch::SketchedMatrix},
};

/// The levels are built again once they misfit this part of the points.
const MOST_MISFITS: f64 = 0.01;
/// With no more points than this, that takes less than a round of sweeps, and no misfit is worth bearing.
const FEW_POINTS: usize = 20_000;
/// A move raises the energy if this part of it lies beyond the least.
const OVERSHOOT: f64 = 0.5;
/// A band narrows slowly, because some blocks round in bursts...
const FADING: f64 = 0.997;
/// ...but within one site a spike soon passes, and a band that stays wide holds up the last digits.
const INNER_FADING: f64 = 0.95;

pub(super) struct Solver {
    pub children: Parts,
    pub condensation: Condensation,
    sketch: Picture,
    /// On the points of the children that have revised their links. The condensation must keep the coarse points that it chose with
    /// every cell wet. Where those have dried, its cycle hardly moves the water beside them.
    second_cycle: Option<Interior>,
    /// What a nonlinear system's switches add to the sketch, and whether that has changed since this was last cleared.
    ground: Vec<f64>,
    pub has_switched: bool,
    /// A value for each of the children's points.
    pub u: Vec<f64>,
    /// The squared residual that the last cycle began with, and whether that was more than the one before.
    residual_squared: f64,
    has_risen: bool,
    dead_band: Option<DeadBand>,
    /// A band on the children's shares, for a top that is alone. Its free points magnify their rounding too, and two blocks
    /// that share a lens of gravel seldom hold the same draw.
    inner_band: Option<DeadBand>,
}

impl Solver {
    /// The `diagonals` of the children's sum are given if the blocks' shares are rounded in proportion to their heads.
    pub fn new(
        children: Parts,
        mut condensation: Condensation,
        sketch: &Csr,
        is_top: bool,
        diagonals: Option<Vec<f64>>,
    ) -> Self {
        condensation.finish();
        Self {
            u: vec![0.0; children.union.points.len()],
            dead_band: diagonals.as_ref().map(|diagonals| DeadBand::new(condensation.gathered(diagonals), FADING)),
            inner_band: diagonals.filter(|_| condensation.is_whole()).map(|it| DeadBand::new(it, INNER_FADING)),
            sketch: Picture::new(sketch, None, &condensation, is_top),
            ground: vec![0.0; sketch.height()],
            children,
            condensation,
            second_cycle: None,
            has_switched: false,
            residual_squared: 0.0,
            has_risen: false,
        }
    }

    /// Follows the children's revisions, and returns this unit's own if those above need one.
    pub fn follow_links(&mut self) -> Option<Revision> {
        let tolerated = if self.u.len() > FEW_POINTS { MOST_MISFITS * self.u.len() as f64 } else { 0.0 };
        let Revised { matrix, links, urgency } = self.children.take_revisions(Some(tolerated as usize))?;
        if let Some(a) = matrix {
            let revised = self.children.revised_points();
            self.second_cycle = Some(Interior::new(&a, |i| !revised[i] || self.condensation.is_pinned(i), true));
            let sketch = SketchedMatrix::new(&thinned(self.condensation.revise(a).view()), true);
            let (a, is_top) =
                (summed(self.ground.len(), sketch.entries().iter().copied()), self.sketch.interior.is_none());
            self.sketch = Picture::new(&a, Some(Payload::encoded(&sketch)), &self.condensation, is_top);
        }
        self.second_cycle.iter_mut().for_each(|cycle| cycle.set_links(&links));
        self.sketch.set_links(self.condensation.set_links(links), urgency)
    }

    /// Takes the children's shares. The levels follow the ground that those were taken on.
    fn hear(&mut self, shares: impl IntoIterator<Item = Slab<f64>>) {
        if let Some(ground) = self.children.hear(shares) {
            self.second_cycle.iter_mut().for_each(|cycle| cycle.set_ground(&ground));
            (self.ground, self.has_switched) = (self.condensation.set_ground(&ground), true);
            self.sketch.set_ground(&self.ground);
        }
    }

    pub fn begin(&mut self) {
        self.u.fill(0.0);
        self.dead_band.iter_mut().chain(&mut self.inner_band).for_each(DeadBand::begin);
    }

    /// Returns this unit's share, and the squared residual on its free points.
    pub fn descend(&mut self, shares: impl IntoIterator<Item = Slab<f64>>) -> (Slab<f64>, f64) {
        self.hear(shares);
        if let Some(band) = &mut self.inner_band {
            self.children.b = band.pass(self.children.b.clone(), &self.u);
        }
        let (residual, residual_squared) = self.condensation.descend(|it| self.children.residual(&self.u, it));
        self.has_risen = residual_squared > std::mem::replace(&mut self.residual_squared, residual_squared);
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
            self.sketch.balance.residual(thirds.residual, &difference(answer, thirds.values), &mut residual);
        } else {
            self.sketch.balance.residual(share, answer, &mut residual);
        }
        // The answer was to an older share. It stays as it is if it fits this one too.
        let mut solution = answer.to_vec();
        self.sketch.interior.as_mut().expect("a middle block has an interior").improve(&residual, &mut solution);
        self.ascend(&solution);
    }

    pub fn ascend(&mut self, solution: &[f64]) {
        let is_in_doubt = self.has_risen && self.children.is_nonlinear() && self.condensation.is_symmetric;
        let before = is_in_doubt.then(|| self.u.clone());
        self.condensation.ascend(solution, &mut self.u);
        if let Some(cycle) = &mut self.second_cycle {
            let mut residual = vec![0.0; self.u.len()];
            self.children.residual(&self.u, &mut residual);
            cycle.improve(&residual, &mut self.u);
        }
        before.into_iter().for_each(|before| self.keep_downhill(&before));
    }

    /// Where a few links have grown manyfold since the levels were built, the cycles may diverge. So if the free points' move from
    /// where they were `before` has raised the energy, they go to the least energy along it, and the levels are built again.
    fn keep_downhill(&mut self, before: &[f64]) {
        let (mut moves, mut residual) = (difference(&self.u, before), vec![0.0; before.len()]);
        self.condensation.pinned().iter().for_each(|&point| moves[point as usize] = 0.0);
        self.children.residual(&self.u, &mut residual);
        let (slope, curvature) =
            (moves.iter().zip(&residual).map(|(a, b)| a * b).sum::<f64>(), self.children.energy(&moves));
        if curvature > 0.0 && -slope > OVERSHOOT * curvature {
            self.u.iter_mut().zip(moves).for_each(|(u, moved)| *u += slope / curvature * moved);
            self.children.refute_levels();
        }
    }

    /// What `u` would be after a whole cycle on this answer from above. Any cycle that was half done must begin again.
    pub fn follow_aside(&mut self, shares: impl IntoIterator<Item = Slab<f64>>, answer: &[f64]) -> Vec<f64> {
        let live = self.u.clone();
        self.hear(shares);
        let ((residual, _), kept) =
            (self.condensation.descend(|it| self.children.residual(&live, it)), self.condensation.at_kept(&live));
        match self.sketch.interior {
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
        self.sketch.balance.add_to(residual, kept, &mut share);
        share.into()
    }
}

fn difference(a: &[f64], b: &[f64]) -> Vec<f64> {
    a.iter().zip(b).map(|(a, b)| a - b).collect()
}
