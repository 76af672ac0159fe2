//! What a middle block or a top computes once it is set up.
//!
//! Its children's shares sum to `b`, and it holds `u`. Its own share is `Qᵀ(b − A u) + Ã u[kept]`, where `Q` is the
//! [`Condensation`]'s interpolation and `Ã` its sketch of `QᵀA Q`. The children's shares go into that whole, including
//! what spills onto other units' rows, so water is conserved at any mix of versions. At a fixed point the terms in `Ã`
//! cancel against the parent's matrix, which is why a sketch need not be exact.

use freewheel_model::Slab;
use freewheel_numerics::{Csr, algebraic::Multigrid};

use super::{condensation::Condensation, union::Union};
use crate::hierarchy::CoarsePart;

pub(super) struct Solver {
    pub children: Union,
    pub condensation: Condensation,
    sketch: Csr,
    /// A value for each of the children's points.
    pub u: Vec<f64>,
}

impl Solver {
    pub fn new(children: Union, condensation: Condensation, sketch: &CoarsePart) -> Self {
        let sketch = std::slice::from_ref(sketch);
        let sketch = Union::of(sketch).matrix(sketch, |_| false);
        Self { u: vec![0.0; children.points.len()], children, condensation, sketch }
    }

    /// Returns this unit's share, and the squared residual on its free points.
    pub fn descend(&mut self, shares: impl IntoIterator<Item = Slab<f64>>) -> (Slab<f64>, f64) {
        let (mut share, residual_squared) = self.condensation.descend(&self.children.sum(shares), &self.u);
        let kept = self.condensation.at_kept(&self.u);
        share.iter_mut().enumerate().for_each(|(i, share)| *share += self.sketch.view().dot(i, &kept));
        (share.into(), residual_squared)
    }

    pub fn ascend(&mut self, solution: &[f64]) {
        self.condensation.ascend(solution, &mut self.u);
    }
}

/// The sum of all the tops' sketches. Each top solves it for itself, so that a block never waits for the slow link.
pub(super) struct Summit {
    /// This top's own sketch comes first.
    pub tops: Union,
    a: Csr,
    multigrid: Multigrid,
    pub u: Vec<f64>,
}

impl Summit {
    pub fn new(sketches: &[CoarsePart]) -> Self {
        let tops = Union::of(sketches);
        let a = tops.matrix(sketches, |_| false);
        Self { multigrid: Multigrid::new(a.view()), u: vec![0.0; a.height()], tops, a }
    }

    /// Improves the solution. Returns it at this top's points, and the squared residual that it started from.
    pub fn solve(&mut self, shares: impl IntoIterator<Item = Slab<f64>>) -> (Vec<f64>, f64) {
        let mut residual = vec![0.0; self.u.len()];
        self.a.view().residual(&self.tops.sum(shares), &self.u, &mut residual);
        self.multigrid.correct(&residual, &mut self.u);
        (self.tops.select(0, &self.u), residual.iter().map(|r| r * r).sum())
    }
}
