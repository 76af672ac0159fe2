//! The residual of one frozen vector, with a bound on rounding.
//!
//! Markers carry the data (Savari and Bertsekas 1996; Magoulès and Gbikpi-Benissan 2018):
//!
//! 1. Each block freezes any values it likes as a [`Frozen`], and sends their borders to its neighbours.
//! 2. From the stored rows and its neighbours' borders, each block computes a [`Tally`].
//! 3. Tallies are merged in any order and any grouping. A block cannot be counted twice.
//! 4. A tally of every block becomes a [`Residual`], if it used the pinned input, if each row has one owner and each
//!    halo is its neighbours' rows, and if every border used is one that was sent. Otherwise it is [`Void`].
//! 5. A residual that meets a [`Criterion`], rounding included, becomes a [`Certificate`].
//!
//! Step 4 rests on hashes alone. It does not matter how the values were found, how many processes believed that they
//! held a block, or what was lost on the way.
//!
//! A [`WholeMatrix`], which one process holds, needs no snapshot and goes straight to step 5.
//!
//! A certificate is about the equations *as they were stored*. From outside this crate it needs the checks that
//! [`Patch::decode`](freewheel_model::Patch::decode) makes of each block by itself, and for a nonlinear row its kind's
//! [`value`](freewheel_model::kind::Kind::value). It cannot know whether those are the equations that the user meant:
//! `docs/architecture.md` lists the code that lies between the user and it, on the way in and on the way out.
//!
//! In a time step the right-hand side is [made from the heads before it](Equations::after), whose hashes are then part of
//! the pinned input.
//!
//! A bound on the error needs an [`Amplification`] too, which is proved once for a matrix by a snapshot of the same kind.
//! An [`Enclosure`] bounds the error of one vector only: by two fences where the system is nonlinear, and by a witness that
//! is tailored to it where it is not.

mod amplification;
mod checksum;
mod dominance;
mod enclosure;
mod equilibrated;
mod flows;
mod frozen;
mod islands;
mod levels;
mod long_row;
mod norm;
mod ownership;
mod parts;
mod residual;
mod rows;
mod sums;
mod tailoring;
mod tally;
mod tiles;
mod time_step;
mod tolerance;
mod verdict;
mod whole;

pub use amplification::{Amplification, Proof};
pub use dominance::{Dominance, Weighed};
pub use enclosure::{Clearance, Enclosure, Fence, Side};
pub use equilibrated::{Equilibrated, Sizes};
pub use flows::OuterFlows;
pub use frozen::{BadBorder, Equations, Frozen};
pub use levels::Levels;
pub use ownership::{Miscut, Territory};
pub use parts::Lopsided;
pub use residual::Residual;
pub use sums::Size;
pub use tally::{CountedTwice, Tally, Void};
pub use tolerance::{Norm, Tolerance};
pub use verdict::{Certificate, Criterion, Demand, Quantity};
pub use whole::WholeMatrix;
