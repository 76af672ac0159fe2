//! Runs a simulation in the user's own MODFLOW 6, with Freewheel as its linear solver.
//!
//! MODFLOW reads its input, assembles its equations, iterates on what is nonlinear and writes its files, all as it would
//! alone. Only the inner iteration is replaced. So each *linear* solve is certified, and the nonlinear closure is MODFLOW's.
//!
//! | Module | Holds |
//! | --- | --- |
//! | `library` | finding and loading libmf6, and reading its variables |
//! | `steps` | leading it through a simulation |
//! | `redirect` | sending MODFLOW's calls of one of its own routines to ours |
//! | `stand_in` | that routine of ours |
//! | `solution` | one of its systems of equations, and one solve of it |
//! | `simulation` | the run as a whole |
//! | `interruption` | ending the process while MODFLOW is at work |
//! | `import` | another use of the library: reading a model, for our own equations |
//!
//! MODFLOW keeps its state in globals, works in the current folder, and ends the process on bad input. So a process can run
//! only one simulation, and should do nothing else.

mod floods;
mod import;
mod interruption;
mod library;
mod redirect;
mod report;
mod roots;
mod screen;
mod simulation;
mod solution;
mod stand_in;
mod steps;

pub use freewheel_solver::CsrView;
pub use import::{Imported, import};
pub use interruption::interrupt;
pub use library::Library;
pub use report::{Closure, Report, Solves};
pub use screen::Diversion;
pub use simulation::run;
pub use stand_in::Elsewhere;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The folder or the library is missing, or is not one that we can use.
    #[error("{0}")]
    BadInput(String),
    #[error("{0}")]
    Failed(String),
}

pub type Result<T> = std::result::Result<T, Error>;
