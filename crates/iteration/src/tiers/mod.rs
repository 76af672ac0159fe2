//! The tiers: a coarse level that does not bring the barrier back.
//!
//! Blocks own the *detail* of `x = d + P u` (see [`crate::hierarchy`]) and the tier above owns `u`, so that no error is
//! corrected twice, however stale a value is. Units form a [`Tree`] at each site, with a *top* at its root and *middle
//! blocks* below that if the site has many blocks. Every message is a state:
//!
//! | Channel | From, to | Content |
//! | --- | --- | --- |
//! | ring | block, its neighbours | its detail on their rings |
//! | share | unit, its parent; top, the other tops | its part of the coarser right-hand side |
//! | coarse | unit, its children | `u` at their points |
//! | revision | as a share, if the system is nonlinear | its part of the coarser matrix, for its present links |
//!
//! A share depends on nobody else's values, so the sum of the latest shares is exact for some vector, whatever the mix
//! of versions. Nobody waits for a round. There is no proof of convergence: a [brake] stops a runaway, and snapshots
//! supervise.

mod block;
mod brake;
mod circle;
mod revision;
mod sketch;
mod tree;
mod upper;

pub(crate) use block::TieredBlock;
pub use tree::Fan;
pub(crate) use tree::Tree;
pub(crate) use upper::UpperUnit;

use crate::Channel;

/// Going up or across: a unit's part of the coarser matrix. Lower numbers are left to the blocks' own exchanges.
pub const PART: Channel = Channel::Setup(u16::MAX);
/// Going up or across: the points of others that a unit uses. Going down: the points of the child that others use.
const CLAIMS: Channel = Channel::Setup(u16::MAX - 1);
