//! Pairing each point with the one that pulls on it most (Notay, 2010). Twice over, that makes a level.

use super::network::{Merger, Network};

/// A partner must pull at least this part of the strongest pull.
const STRONG: f32 = 0.25;
/// A point that finds no partner joins its strongest neighbour's pair, up to this many points in all.
const LARGEST: u8 = 3;
const SINGLE: u32 = u32::MAX;

impl Network {
    /// The points should be in downwind order. Only those on the same side are merged, and the pairs keep their order.
    pub fn pairs(&self, sides: &[bool]) -> Merger {
        let (mut targets, mut sizes) = (vec![SINGLE; self.points()], Vec::<u8>::with_capacity(self.points() / 2));
        // Going upstream, a point's sources are still single.
        for point in (0..self.points()).rev() {
            if targets[point] != SINGLE {
                continue;
            }
            let (mut strongest, mut partner) = (0, 0);
            for (source, pull) in self.pulls.entries(point) {
                // Positive floats order as their bits do, so a pull and its source compare as one number.
                let is_candidate = (pull > 0.0) & (sides[source] == sides[point]);
                let key = (u64::from(pull.to_bits()) << 32 | source as u64) * u64::from(is_candidate);
                strongest = strongest.max(key);
                partner = partner.max(key * u64::from(targets[source] == SINGLE));
            }
            let [strongest, partner] = [strongest, partner].map(|key| (key as u32, f32::from_bits((key >> 32) as u32)));
            targets[point] = sizes.len() as u32;
            if partner.1 > STRONG * strongest.1 {
                targets[partner.0 as usize] = targets[point];
                sizes.push(2);
            } else if strongest.1 > 0.0 && sizes[targets[strongest.0 as usize] as usize] < LARGEST {
                targets[point] = targets[strongest.0 as usize];
                sizes[targets[point] as usize] += 1;
            } else {
                sizes.push(1);
            }
        }
        targets.iter_mut().for_each(|target| *target = sizes.len() as u32 - 1 - *target);
        Merger { targets, count: sizes.len() }
    }
}
