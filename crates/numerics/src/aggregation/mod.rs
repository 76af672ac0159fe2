//! Multigrid by pairwise aggregation (Notay, 2010 and 2012), smoothed downwind, for matrices that describe a flow.
//!
//! A coarse point is a few fine ones that follow each other along the flow, and a coarse row is the sum of their rows. So
//! every level is an upwind scheme again, on which Gauss-Seidel converges, and set-up is a few passes over the matrix
//! where [classical multigrid](crate::algebraic) needs triple products. Everything is deterministic, bit for bit.

mod cycle;
mod downwind;
mod network;
mod pairs;
mod smoother;

pub use cycle::Aggregation;
