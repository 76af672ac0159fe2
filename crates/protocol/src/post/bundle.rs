//! Letters between workers that share memory. They are handed over as they are, so nothing is copied and none is lost.

use std::collections::BTreeMap;

use super::{Letter, Slot};

/// The newest letter of each of some slots.
#[derive(Default)]
pub struct Bundle(BTreeMap<Slot, Letter>);

impl Bundle {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// However much is added, a bundle holds one letter a slot.
    pub fn merge(&mut self, other: Self) {
        other.into_letters().for_each(|letter| self.put(letter));
    }

    pub(super) fn put(&mut self, letter: Letter) {
        if self.0.get(&letter.slot()).is_none_or(|kept| kept.stamp < letter.stamp) {
            self.0.insert(letter.slot(), letter);
        }
    }

    pub(crate) fn into_letters(self) -> impl Iterator<Item = Letter> {
        self.0.into_values()
    }
}

#[cfg(test)]
mod tests {
    use freewheel_iteration::{Channel, Payload};
    use freewheel_model::BlockId;

    use super::*;
    use crate::post::{Lane, Stamp};

    fn bundle_of(lane: Lane, sequence: u64) -> Bundle {
        let stamp = Stamp { setup: Default::default(), occasion: 1, tenure: Default::default(), sequence, rounds: 0 };
        let (to, from, payload) = (BlockId(0).into(), BlockId(1).into(), Payload::Values(vec![].into()));
        let mut bundle = Bundle::default();
        bundle.put(Letter { track: Default::default(), to, from, lane, stamp, payload });
        bundle
    }

    #[test]
    fn only_the_newest_letter_of_each_slot_waits() {
        let (ring, mut waiting) = (Lane::Update(Channel::Ring), Bundle::default());
        for (lane, sequence) in [(ring, 1), (Lane::Border, 2), (ring, 4), (ring, 3)] {
            waiting.merge(bundle_of(lane, sequence));
        }
        let letters = Vec::from_iter(waiting.into_letters().map(|letter| (letter.lane, letter.stamp.sequence)));
        assert_eq!(letters, [(ring, 4), (Lane::Border, 2)]);
    }
}
