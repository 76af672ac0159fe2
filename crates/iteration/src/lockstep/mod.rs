//! The tiers' own parts in lockstep, under flexible conjugate gradients (Notay, 2000): the yardstick for what asynchrony
//! itself buys.
//!
//! The preconditioner is one sweep of each block from zero and one cycle of the upper tiers, made by the very units that
//! the tiers use. An iteration crosses the slow link three times: for the shares, for the direction's border, and for the
//! inner products, beside which the direction's image travels to the overlap.
//!
//! It is for symmetric systems, starts from zero, and waits for everybody. A lost unit ends it.

mod block;
mod upper;

pub(crate) use block::LockstepBlock;
pub(crate) use upper::LockstepUpper;

use crate::{Channel, Update, rounds::Topic};

/// A share going up or across, or coarse values going down.
const TIERS: Topic = Topic(0);
const BORDER: Topic = Topic(1);
const OVERLAP: Topic = Topic(2);
const PRODUCTS: Topic = Topic(3);

fn is_set_up(update: &Update) -> bool {
    matches!(update.channel, Channel::Setup(_))
}
