//! The clock by which methods are judged: a unit's *rounds*, which count how often news has gone to and fro.
//!
//! Each letter says how many rounds its writer had made. A unit makes its next round by stepping on letters, from all its
//! sources, whose writers had come as far as it has (Awerbuch's synchroniser α, 1985, except that nobody waits). So a round
//! is at least one step of the synchronous method, and nothing can hurry it: not a slow or lossy link, a starved processor,
//! another job, or a block that sweeps again and again on old values.

use std::collections::BTreeMap;

use freewheel_iteration::{Channel, UnitId};

#[derive(Default)]
pub(super) struct Rounds {
    made: u64,
    /// How many each live source had made when it wrote its latest letter.
    sources: BTreeMap<(UnitId, Channel), u64>,
}

impl Rounds {
    pub fn made(&self) -> u64 {
        self.made
    }

    pub fn handle_letter(&mut self, from: UnitId, channel: Channel, rounds: u64) {
        if channel.is_live() && channel != Channel::Interim {
            self.sources.insert((from, channel), rounds);
            // No source gets two ahead, unless this unit succeeds a lost one.
            self.made = self.made.max(rounds.saturating_sub(1));
        }
    }

    /// A neighbour that is sent rings will send them too, and is a source before the first has come.
    pub fn handle_update(&mut self, to: UnitId, channel: Channel) {
        if channel == Channel::Ring {
            self.sources.entry((to, channel)).or_default();
        }
    }

    /// Returns whether the step made a round. A method that moves in step has no live sources, and makes one with each sweep.
    pub fn handle_step(&mut self, is_sweep: bool) -> bool {
        let least = self.sources.values().min();
        let is_round = least.map_or(is_sweep, |&least| least >= self.made);
        self.made = self.made.saturating_add(is_round.into());
        is_round
    }
}

#[cfg(test)]
mod tests {
    use freewheel_model::BlockId;

    use super::*;

    /// Two blocks that sweep and write at every tick, and whose letters take `delay` ticks.
    fn rounds_after(ticks: usize, delay: usize) -> u64 {
        let (peer, mut blocks, mut written) = (BlockId(0).into(), <[Rounds; 2]>::default(), Vec::<[u64; 2]>::new());
        for tick in 0..ticks {
            for (at, block) in blocks.iter_mut().enumerate() {
                if let Some(then) = tick.checked_sub(delay) {
                    block.handle_letter(peer, Channel::Ring, written[then][1 - at]);
                }
                block.handle_update(peer, Channel::Ring);
                block.handle_step(true);
            }
            written.push(blocks.each_ref().map(Rounds::made));
        }
        blocks[0].made()
    }

    #[test]
    fn a_round_takes_a_crossing_however_many_letters_are_on_their_way() {
        assert_eq!([1, 10, 100].map(|delay| rounds_after(1000, delay)), [1000, 100, 10]);
    }

    #[test]
    fn a_successor_holds_nobody_back() {
        let mut successor = Rounds::default();
        successor.handle_letter(BlockId(0).into(), Channel::Ring, 500);
        assert!(successor.handle_step(true) && successor.made() == 500);
    }
}
