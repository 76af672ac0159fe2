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

use std::collections::BTreeMap;

pub(crate) use block::LockstepBlock;
use freewheel_model::Slab;
pub(crate) use upper::LockstepUpper;

use crate::{Channel, Payload, UnitId, Update};

/// A share going up or across, or coarse values going down.
const TIERS: Channel = Channel::Start(16);
const BORDER: Channel = Channel::Start(17);
const OVERLAP: Channel = Channel::Start(18);
const PRODUCTS: Channel = Channel::Start(19);

/// Values that end in the number of their iteration. Nobody can get so far ahead as to replace one that is unread.
#[derive(Default)]
struct Rounds {
    iteration: u32,
    heard: BTreeMap<(UnitId, Channel), Slab<f64>>,
}

impl Rounds {
    fn receive(&mut self, update: Update) {
        if let Payload::Values(values) = update.payload {
            self.heard.insert((update.peer, update.channel), values);
        }
    }

    fn say(&self, peer: UnitId, channel: Channel, values: impl IntoIterator<Item = f64>) -> Update {
        Update::values(peer, channel, Vec::from_iter(values.into_iter().chain([self.iteration.into()])))
    }

    fn get(&self, peer: UnitId, channel: Channel) -> Option<&[f64]> {
        let (&iteration, values) = self.heard.get(&(peer, channel))?.split_last()?;
        (iteration == f64::from(self.iteration)).then_some(values)
    }

    fn has_all(&self, peers: impl IntoIterator<Item = UnitId>, channel: Channel) -> bool {
        peers.into_iter().all(|peer| self.get(peer, channel).is_some())
    }
}

fn is_set_up(update: &Update) -> bool {
    matches!(update.channel, Channel::Setup(_))
}
