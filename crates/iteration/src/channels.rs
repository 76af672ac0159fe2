//! The numbers of [`Channel::Start`], all in one place: methods wrap each other, so no two may use the same.

use crate::Channel;

/// A block's guess on a neighbour's overlap and ring, or nothing if it has none.
pub(crate) const GUESS: Channel = Channel::Start(0);
/// A successor asks for its neighbours' present values, which serve it better than their first guesses.
pub(crate) const QUESTION: Channel = Channel::Start(1);
pub(crate) const ANSWER: Channel = Channel::Start(2);

/// In the tiers: `[0]` while a unit waits, or `[-1]` if it is a block at a cold start, and `[1]` once it is under way.
pub(crate) const STANDING: Channel = Channel::Start(3);
/// To a successor: the mean square of the last change in its predecessor's values.
pub(crate) const LAST_CHANGE: Channel = Channel::Start(4);
/// An occasion, and then a top's offer or a parent's coarse values for it.
pub(crate) const ACCORD: Channel = Channel::Start(5);
/// A unit's part of the coarser matrix, for the present slopes of a nonlinear system.
pub(crate) const REVISION: Channel = Channel::Start(6);
/// Between neighbouring blocks, once for each round trip while either needs to know how long that takes.
pub(crate) const ECHO: Channel = Channel::Start(7);
/// In [a survey of levels](crate::levels): the heads on a neighbour's patch; the three messages of each flood; and the anchors there.
pub(crate) const SURVEYED: Channel = Channel::Start(9);
pub(crate) const FLOODS: [[Channel; 3]; 3] = [
    [Channel::Start(10), Channel::Start(11), Channel::Start(12)],
    [Channel::Start(16), Channel::Start(17), Channel::Start(18)],
    [Channel::Start(19), Channel::Start(20), Channel::Start(21)],
];
pub(crate) const ANCHORS: Channel = Channel::Start(13);

/// A time step's right-hand side, on a neighbour's overlap.
pub(crate) const RHS: Channel = Channel::Start(14);
/// A stored vector that is being [spread](crate::spread) before the run proper.
pub(crate) const SPREAD: Channel = Channel::Start(15);

/// This number and all above it belong to [`rounds`](crate::rounds).
pub(crate) const FIRST_OF_ROUNDS: u8 = 22;
