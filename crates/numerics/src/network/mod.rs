//! Multigrid by aggregation for *networks*: symmetric matrices whose rows are conductances to other points and to ground.
//!
//! Points are merged in fours along their strongest links, which follows any geology and costs a few passes over the
//! matrix. The merged points form a network again, as sparse as the first. Everything here only ever produces a
//! correction to an exact residual, so a link is kept roughly, in four bytes. All of it is deterministic, bit for bit.

mod aggregates;
mod contraction;
mod cycle;
mod level;
mod links;

pub use aggregates::Aggregates;
pub use cycle::Cycle;
pub use links::Network;
