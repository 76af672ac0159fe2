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

/// In a joint solve, from the owner: the squares whose columns it wants, the places whose heads it wants, and its heads for the others.
pub(crate) const SQUARES_WANTED: Channel = Channel::Start(8);
pub(crate) const RIM_WANTED: Channel = Channel::Start(9);
pub(crate) const CORE: Channel = Channel::Start(10);
/// The answers to the first two.
pub(crate) const COLUMNS: Channel = Channel::Start(11);
pub(crate) const RIM: Channel = Channel::Start(12);

pub(crate) fn is_of_a_joint_solve(channel: Channel) -> bool {
    (SQUARES_WANTED..=RIM).contains(&channel)
}

/// A time step's right-hand side, on a neighbour's overlap.
pub(crate) const RHS: Channel = Channel::Start(14);
/// A stored vector that is being [spread](crate::spread) before the run proper.
pub(crate) const SPREAD: Channel = Channel::Start(15);

/// In [a survey of levels](crate::levels): the heads on a neighbour's patch, the same once they are moved, and the anchors there.
pub(crate) const SURVEYED: Channel = Channel::Start(16);
pub(crate) const MOVED: Channel = Channel::Start(17);
pub(crate) const ANCHORS: Channel = Channel::Start(18);
/// The way up and the way down of its two gatherings.
pub(crate) const EXCERPTS: [Channel; 2] = [Channel::Start(19), Channel::Start(20)];
pub(crate) const VERDICT: [Channel; 2] = [Channel::Start(21), Channel::Start(22)];
/// The three messages of each of its floods.
pub(crate) const FLOODS: [[Channel; 3]; 6] = [flood(23), flood(26), flood(29), flood(32), flood(35), flood(38)];

const fn flood(first: u8) -> [Channel; 3] {
    [Channel::Start(first), Channel::Start(first + 1), Channel::Start(first + 2)]
}

pub(crate) fn is_of_a_survey(channel: Channel) -> bool {
    (SURVEYED..Channel::Start(FIRST_OF_ROUNDS)).contains(&channel)
}

/// This number and all above it belong to [`rounds`](crate::rounds).
pub(crate) const FIRST_OF_ROUNDS: u8 = 41;
