//! How a solve ends.

use std::fmt;

use freewheel_certificate::{Certificate, Residual};

use crate::Route;

#[derive(Clone, Copy, Debug)]
pub struct Solved {
    pub certificate: Certificate,
    /// The route that was last taken, or `None` if the guess needed none or the caller gave its own.
    pub route: Option<Route>,
    pub steps: u32,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// The matrix, a vector or the tolerance is wrong. Nothing has been changed.
    #[error("{0}")]
    BadInput(String),
    /// `x` holds the best vector that was found.
    #[error("not certified: {0}")]
    NotCertified(Box<Shortfall>),
}

#[derive(Clone, Copy, Debug)]
pub struct Shortfall {
    pub reason: Reason,
    /// That of the vector which was left in `x`.
    pub residual: Residual,
    pub route: Option<Route>,
    pub steps: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// The residual is no more than its own rounding, and the tolerance asks for more.
    Rounding,
    /// No route that could be taken made any more progress.
    Stalled,
    /// The [monitor](crate::Aim::monitor) ended the solve.
    Stopped,
    /// A bound on the error was asked for, and none can be proved of this matrix.
    NoErrorBound,
    /// The process could not get the memory to go on.
    NoMemory,
}

impl fmt::Display for Shortfall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { reason, residual, steps, .. } = self;
        let reached = residual.relative().max(residual.equilibrated.unwrap_or_default().relative().computed);
        match reason {
            Reason::Rounding => write!(
                f,
                "the tolerance is finer than float64 can prove: rounding alone may leave a residual of {:.1e}, \
                 where ‖b‖ is {:.1e}; ask for less",
                residual.rounding_bound, residual.rhs_norm
            ),
            Reason::Stalled => write!(
                f,
                "the relative residual stopped falling at {reached:.1e}, after {steps} steps; the matrix may be \
                 singular, or both too large to factorise and too far from diagonal dominance for multigrid"
            ),
            Reason::Stopped => write!(f, "it was stopped after {steps} steps, at a relative residual of {reached:.1e}"),
            Reason::NoMemory => write!(f, "this process has too little memory left to go on, after {steps} steps"),
            Reason::NoErrorBound => {
                write!(f, "the matrix was not found to be an H-matrix, so no bound on the error can be proved")
            }
        }
    }
}
