//! A certified solver for sparse linear systems, in the caller's own process.
//!
//! Set it up once, solve often, and give it new values on the same pattern. It starts no thread, opens no file, and leaves
//! the allocator alone. Its [`Certificate`] is the one that a cluster gives.
//!
//! ```
//! use freewheel_solver::{Csr, Solver, Tolerance};
//!
//! let a = Csr::from_triplets(2, 2, [(0, 0, 2.0), (0, 1, -1.0), (1, 0, -1.0), (1, 1, 2.0)]);
//! let (mut solver, mut x) = (Solver::new(a)?, [0.0; 2]);
//! let solved = solver.solve(&[1.0, 1.0], &mut x, Tolerance::relative(1e-10))?;
//! assert!(solved.certificate.residual.relative() <= 1e-10 && (x[0] - 1.0).abs() < 1e-9);
//!
//! solver.set_values(&[3.0, -1.0, -1.0, 3.0])?;
//! solver.solve(&[1.0, 1.0], &mut x, Tolerance::relative(1e-10))?;
//! assert!((x[0] - 0.5).abs() < 1e-9);
//! # Ok::<(), freewheel_solver::Error>(())
//! ```
//!
//! Every solve is a `search` by conjugate residuals, around a `preconditioner` that is either a sparse factorisation or
//! algebraic multigrid. `routes` chooses between those two, by their `prices`. What is `closed` keeps the level of its guess.
//! A few rows that do not suit multigrid are set apart as a `border`.

mod aim;
mod border;
mod checks;
mod closed;
mod outcome;
mod preconditioner;
mod prices;
mod room;
mod routes;
mod search;
mod solver;

pub use aim::{Aim, Progress, Route};
pub use closed::Unbalanced;
pub use freewheel_certificate::{Certificate, Criterion, Norm, Residual, Tolerance};
pub use freewheel_numerics::{Csr, CsrView};
pub use outcome::{Error, Reason, Shortfall, Solved};
pub use room::check_room_for_a_copy;
pub use solver::{Correct, Solver};
