//! What a caller may ask of one solve.

use std::ops::ControlFlow;

use freewheel_certificate::Tolerance;

/// How a system is preconditioned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// A sparse Cholesky or LU factorisation, for any nonsingular matrix whose factors fit in memory.
    Direct,
    /// Algebraic multigrid, for matrices that are near to diagonal dominance.
    Multigrid,
}

impl Route {
    pub fn name(self) -> &'static str {
        match self {
            Self::Direct => "direct",
            Self::Multigrid => "multigrid",
        }
    }
}

/// A [`Tolerance`] converts into an aim that asks for nothing more.
pub struct Aim<'a> {
    /// What is certified.
    pub tolerance: Tolerance,
    /// Also go on until a step changes no unknown by more than this, or float64 allows no better. That is the usual closure
    /// of a simulator's inner iteration. It estimates the error and, unlike [`Tolerance::max_error`], proves nothing.
    // It gains a solve that goes on although its guess meets a loose tolerance already, which MODFLOW would take for
    // convergence (journal/under-modflow.md, "When to stop"). It is off by default because it adds steps and proves
    // nothing. Turn it on inside a simulator's outer iteration. No gain was measured.
    pub max_change: Option<f64>,
    /// Use this route and no other.
    // Off by default, because the solver factorises by itself once that would have paid, and a named route has no other
    // to fall back on. Name `Direct` if many solves of a flat grid will follow: on 2-D Poisson it took 470 ns an entry
    // for the first and 45 to 85 for each later one, where multigrid took 310 and 105. On a cube it gained nothing
    // (journal/library.md).
    pub route: Option<Route>,
    /// Called after every step, those for a witness too, and may end the solve. This is the place for a time limit or a progress bar.
    pub monitor: Option<&'a mut dyn FnMut(Progress) -> ControlFlow<()>>,
}

impl From<Tolerance> for Aim<'_> {
    fn from(tolerance: Tolerance) -> Self {
        Self { tolerance, max_change: None, route: None, monitor: None }
    }
}

/// An estimate from a solve that is under way. Nothing is promised of it.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub steps: u32,
    /// `‖b − A x‖₂`.
    pub residual: f64,
}
