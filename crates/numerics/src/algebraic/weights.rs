//! Extended+i interpolation (De Sterck, Falgout, Nolting and Yang, 2008), in the cheaper form of Li, Sjögreen and Yang
//! (2021), cut to four entries.
//!
//! A fine point follows its strong coarse neighbours. The pull of a strong *fine* neighbour is passed on to that
//! neighbour's own coarse points, less the part that pulls straight back.

use super::{Interpolation, Strength, accumulator::Accumulator, interpolation::SOURCES};
use crate::{Csr, CsrView};

/// How far a point may lie from the nearest one that the formula reaches. Only at borders between blocks are there any.
const MOST_PASSES: usize = 32;
/// Rows with a negative sum get weights that add up to more than 1, but to no more than this.
const MOST_WEIGHT: f32 = 1.5;

impl Interpolation {
    pub fn new(a: CsrView, strength: &Strength, is_coarse: &[bool]) -> Self {
        let mut p = Self::injection(is_coarse);
        let (direct, indirect) = split(strength, is_coarse);
        let mut pulls = Accumulator::new(p.width());
        let mut unreached = Vec::new();
        for i in (0..is_coarse.len()).filter(|&i| !is_coarse[i]) {
            let mut leak = strength.leaks[i];
            pulls.add(direct.row(i).0.len(), direct.entries(i).map(|(j, pull)| (j, pull.into())));
            for (k, pull) in indirect.entries(i) {
                let onward: f32 = direct.row(k).1.iter().sum();
                if onward > 0.0 {
                    let back: f32 = indirect.entries(k).map(|(j, pull)| if j == i { pull } else { 0.0 }).sum();
                    let part = pull / (onward + back);
                    pulls.add(direct.row(k).0.len(), direct.entries(k).map(|(j, pull)| (j, (part * pull).into())));
                } else if strength.sources(k).is_empty() {
                    leak += pull;
                }
            }
            if pulls.len() > 0 {
                p.keep_strongest(i, &mut pulls, leak);
            } else if !strength.sources(i).is_empty() {
                unreached.push(i);
            }
        }
        p.reach(a, strength, unreached, &mut pulls);
        p
    }

    /// Multipass interpolation (Stüben, 2001): a point left out follows those of its neighbours that have a row.
    ///
    /// Where the strong ones have none, as when a patch's edge parts a cluster from its coarse point, the weak ones must
    /// do: an empty row would look like a fixed head to the next level.
    fn reach(&mut self, a: CsrView, strength: &Strength, mut unreached: Vec<usize>, pulls: &mut Accumulator) {
        let mut is_stuck = false;
        for _ in 0..MOST_PASSES {
            let before = unreached.len();
            unreached.retain(|&i| {
                let strong = strength.pulls.entries(i).map(|(k, pull)| (k, f64::from(pull)));
                let diagonal = || a.entries(i).find(|&(j, _)| j == i).map_or(1.0, |(_, value)| value);
                let weak = a.entries(i).filter(|&(k, value)| k < a.height() && value < 0.0);
                let weak = weak.map(|(k, value)| (k, -value / diagonal()));
                !(self.follow(i, strong, strength, pulls) || is_stuck && self.follow(i, weak, strength, pulls))
            });
            if is_stuck && unreached.len() == before {
                break;
            }
            is_stuck = unreached.len() == before;
            unreached.reverse();
        }
    }

    fn follow(
        &mut self,
        i: usize,
        neighbours: impl Iterator<Item = (usize, f64)>,
        strength: &Strength,
        pulls: &mut Accumulator,
    ) -> bool {
        let mut leak = strength.leaks[i];
        for (k, pull) in neighbours {
            pulls.add(SOURCES, self.entries(k).map(|(j, weight)| (j, pull * weight)));
            leak += if strength.sources(k).is_empty() { pull as f32 } else { 0.0 };
        }
        let is_reached = pulls.len() > 0;
        self.keep_strongest(i, pulls, leak);
        is_reached
    }

    /// Sets a row from the strongest pulls, scaled up to stand for them all.
    #[inline(always)]
    fn keep_strongest(&mut self, i: usize, pulls: &mut Accumulator, leak: f32) {
        // Positive floats order as their bits do, so a pull and its column sort as one number.
        let (mut best, mut total) = ([0u64; SOURCES], 0.0);
        for (column, pull) in pulls.drain() {
            total += pull as f32;
            let mut key = u64::from((pull.abs() as f32).to_bits()) << 32 | column as u64;
            for place in &mut best {
                (*place, key) = (key.max(*place), key.min(*place));
            }
        }
        let best = best.map(|key| (key as u32, f32::from_bits((key >> 32) as u32)));
        let kept: f32 = best.iter().map(|&(_, pull)| pull).sum();
        let scale = total / (total + leak).max(total / MOST_WEIGHT) / kept;
        if scale.is_finite() {
            self.set_row(i, best.into_iter().map(|(column, pull)| (column, pull * scale)));
        }
    }
}

/// The fine rows' pulls: toward coarse points, in the coarse numbering, and toward fine points.
fn split(strength: &Strength, is_coarse: &[bool]) -> (Csr<f32>, Csr<f32>) {
    let mut count = 0;
    let number = |&is_coarse: &bool| {
        count += u32::from(is_coarse);
        if is_coarse { count - 1 } else { u32::MAX }
    };
    let numbers: Vec<u32> = is_coarse.iter().map(number).collect();
    let room = strength.pulls.columns.len() + 1;
    let empty = |width| {
        let starts = vec![0; is_coarse.len() + 1];
        Csr { width, starts, columns: vec![0; room], values: vec![0.0; room] }
    };
    let (mut direct, mut indirect) = (empty(count as usize), empty(is_coarse.len()));
    let (mut direct_end, mut indirect_end) = (0, 0);
    for (i, &is_coarse) in is_coarse.iter().enumerate() {
        if !is_coarse {
            for (j, pull) in strength.pulls.entries(i) {
                (direct.columns[direct_end], direct.values[direct_end]) = (numbers[j], pull);
                (indirect.columns[indirect_end], indirect.values[indirect_end]) = (j as u32, pull);
                direct_end += usize::from(numbers[j] != u32::MAX);
                indirect_end += usize::from(numbers[j] == u32::MAX);
            }
        }
        (direct.starts[i + 1], indirect.starts[i + 1]) = (direct_end as u32, indirect_end as u32);
    }
    (direct, indirect)
}
