//! What a middle block or a top computes once it is set up.
//!
//! Its children's shares sum to `b`, and it holds `u`. Its own share is `Qᵀ(b − A u) + Ã u[kept]`, where `Q` is the
//! [`Condensation`]'s interpolation and `Ã` its sketch of `QᵀA Q`. The children's shares go into that whole, including
//! what spills onto other units' rows, so water is conserved at any mix of versions. At a fixed point the terms in `Ã`
//! cancel against the parent's matrix, which is why a sketch need not be exact.

use freewheel_model::Slab;
use freewheel_numerics::{Csr, algebraic::thinned};

use super::{balance::Balance, condensation::Condensation, dead_band::DeadBand, interior::Interior, parts::Parts};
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
            (self.ground, self.has_switched) = (self.condensation.set_ground(ground), true);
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
        let share = match &mut self.dead_band {
            _ if self.children.is_nonlinear() => Thirds::write(&residual, &kept, &self.ground).into(),
            Some(band) => band.pass(join(&self.sketch, &residual, &kept), &kept),
            None => join(&self.sketch, &residual, &kept),
        };
        (share, residual_squared)
    }

    /// Ends a middle block's cycle, given its share and its parent's latest answer.
    pub fn ascend_within(&mut self, share: &Slab<f64>, answer: &[f64]) {
        let thirds = self.children.is_nonlinear().then(|| Thirds::read(share, answer.len()));
        let share = thirds.map_or_else(|| share.clone(), |it| join(&self.sketch, it.residual, it.values));
        let interior = self.interior.as_mut().expect("a middle block has an interior");
        let solution = interior.improve(&self.sketch, &share, answer);
        self.ascend(&solution);
    }

    pub fn ascend(&mut self, solution: &[f64]) {
        self.condensation.ascend(solution, &mut self.u);
        if let Some(cycle) = &mut self.second_cycle {
            self.u = cycle.improve(&self.condensation.a, &self.b, &self.u);
        }
    }

    /// What `u` would be after a whole cycle on this answer from above. Any cycle that was half done must begin again.
    pub fn follow_aside(&mut self, shares: impl IntoIterator<Item = Slab<f64>>, solution: &[f64]) -> Vec<f64> {
        let (b, mut u) = (self.sum(shares), self.u.clone());
        let (residual, _) = self.condensation.descend(&b, &u);
        let share = join(&self.sketch, &residual, &self.condensation.at_kept(&u));
        let improved = self.interior.as_mut().map(|interior| interior.improve(&self.sketch, &share, solution));
        self.condensation.ascend(improved.as_deref().unwrap_or(solution), &mut u);
        self.second_cycle.as_mut().map(|cycle| cycle.improve(&self.condensation.a, &b, &u)).unwrap_or(u)
    }
}

fn sketch_and_interior(sketch: &Entries, condensation: &Condensation, is_top: bool) -> (Balance, Option<Interior>) {
    let kept = condensation.kept().len();
    let sketch = Csr::from_triplets(kept, kept, sketch.iter().copied());
    let interior = (!is_top).then(|| Interior::new(&sketch, condensation.pinned_among_kept()));
    (Balance::new(sketch), interior)
}

fn join(sketch: &Balance, residual: &[f64], kept: &[f64]) -> Slab<f64> {
    residual.iter().enumerate().map(|(i, r)| r + sketch.outflow(i, kept)).collect()
}
