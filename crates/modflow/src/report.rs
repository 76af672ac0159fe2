//! What a run did, and what of it is certified.

use std::path::PathBuf;

use freewheel_solver::Norm;
use serde::Serialize;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// MODFLOW met its own closure in every time step, and the last linear solve of each is certified.
    pub certified: bool,
    pub library: PathBuf,
    pub time_steps: u64,
    /// Those in which MODFLOW's outer iteration did not converge. Without `CONTINUE`, the first ends the run.
    pub unconverged_steps: u64,
    /// MODFLOW ran to the end of its last period.
    pub finished: bool,
    pub solutions: Vec<Solves>,
}

/// The linear solves of one of MODFLOW's solutions: the system that one IMS file governs.
#[derive(Clone, Debug, Serialize)]
pub struct Solves {
    pub name: String,
    pub unknowns: usize,
    pub closure: Closure,
    pub solves: u64,
    /// Those whose residual is proved to meet the closure.
    pub certified: u64,
    /// Those whose closure is finer than float64 can prove, and whose residual is proved to be at that floor.
    pub at_rounding: u64,
    /// Those that Freewheel could not finish, and gave to MODFLOW's own solver. They are certified only if they pass too.
    pub by_modflow: u64,
    /// Those with no solution, in which islands that could only gain water were raised. They are not certified.
    pub flooded: u64,
    /// The time steps whose last solve is neither certified nor at the floor.
    pub uncertified_steps: u64,
    /// A proved bound, in the closure's norm, on the residual of every solve that is one or the other.
    pub largest_residual: f64,
    /// Freewheel's inner iterations, and the time that its solves took.
    pub iterations: u64,
    pub solve_s: f64,
}

/// What the IMS file asks of each linear solve.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Closure {
    /// The limit on the residual, in `norm`.
    pub inner_rclose: f64,
    pub norm: Norm,
    /// Whether that limit is a part of the residual that the solve starts with.
    pub is_relative: bool,
    /// A solve also goes on until its steps are this small, which proves nothing.
    pub inner_dvclose: f64,
}

impl Solves {
    pub(crate) fn new(name: &str, unknowns: usize, closure: Closure) -> Self {
        Self {
            name: name.into(),
            unknowns,
            closure,
            solves: 0,
            certified: 0,
            at_rounding: 0,
            by_modflow: 0,
            flooded: 0,
            uncertified_steps: 0,
            largest_residual: 0.0,
            iterations: 0,
            solve_s: 0.0,
        }
    }
}
