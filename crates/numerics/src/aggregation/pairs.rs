//! Pairing each point with the one that pulls on it most (Notay, 2010). Twice over, that makes a level.

use super::network::{Merger, Network};

/// A partner must pull at least this part of the strongest pull.
const STRONG: f32 = 0.25;
/// A point that finds no partner joins its strongest neighbour's pair, up to this many points in all.
const LARGEST: u8 = 3;
/// A point is settled if its leak is this many times its pulls.
const SETTLED: f32 = 4.0;
const SINGLE: u32 = u32::MAX;

/// Only points of one class are merged.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Class {
    is_own: bool,
    /// Its own row all but decides its value, as at a fixed head or an inactive cell. It would pin any neighbour.
    is_settled: bool,
}

impl Network {
    pub fn class(&self, point: usize, is_own: bool) -> Class {
        Class { is_own, is_settled: self.leaks[point] > SETTLED * self.pulls.row(point).1.iter().sum::<f32>() }
    }

    /// The points should be in downwind order. The pairs keep that order.
    pub fn pairs(&self, classes: &[Class]) -> Merger {
        let (mut targets, mut sizes) = (vec![SINGLE; self.points()], Vec::<u8>::with_capacity(self.points() / 2));
        // For each class, a point that nothing pulls on. Any two of them may pair, or they would fill the coarse levels.
        let mut loners = [[None; 2]; 2];
        // Going upstream, a point's sources are still single.
        for point in (0..self.points()).rev() {
            if targets[point] != SINGLE {
                continue;
            }
            let (class, mut strongest, mut partner) = (classes[point], 0, 0);
            for (source, pull) in self.pulls.entries(point) {
                // Positive floats order as their bits do, so a pull and its source compare as one number.
                let is_candidate = (pull > 0.0) & (classes[source] == class);
                let key = (u64::from(pull.to_bits()) << 32 | source as u64) * u64::from(is_candidate);
                strongest = strongest.max(key);
                partner = partner.max(key * u64::from(targets[source] == SINGLE));
            }
            let [strongest, partner] = [strongest, partner].map(|key| (key as u32, f32::from_bits((key >> 32) as u32)));
            targets[point] = sizes.len() as u32;
            if partner.1 > STRONG * strongest.1 {
                targets[partner.0 as usize] = targets[point];
                sizes.push(2);
                continue;
            }
            let loner = &mut loners[usize::from(class.is_own)][usize::from(class.is_settled)];
            let is_loner = strongest.1 == 0.0;
            let host = if is_loner { loner.take() } else { Some(targets[strongest.0 as usize]) };
            if let Some(host) = host.filter(|&host| sizes[host as usize] < LARGEST) {
                targets[point] = host;
                sizes[host as usize] += 1;
            } else {
                *loner = if is_loner { Some(targets[point]) } else { *loner };
                sizes.push(1);
            }
        }
        targets.iter_mut().for_each(|target| *target = sizes.len() as u32 - 1 - *target);
        Merger { targets, count: sizes.len() }
    }
}
