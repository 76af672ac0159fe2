//! Extended interpolation (De Sterck, Falgout, Nolting and Yang, 2008), in the "extended+e" form of Li, Sjögreen and Yang
//! (2021), cut to four entries.
//!
//! A fine point follows the neighbours that pull on it. The pull of a *fine* neighbour is passed on to that neighbour's
//! own coarse points, less an average part for what pulls straight back.

use super::{
    Interpolation, Strength,
    accumulator::Accumulator,
    interpolation::{Row, SOURCES, SPARE_COLUMNS},
};
use crate::CsrView;

/// How far a point may lie from the nearest one that the formula reaches. Only at borders between blocks are there any.
const MOST_PASSES: usize = 32;
/// Rows with a negative sum get weights that add up to more than 1, but to no more than this.
const MOST_WEIGHT: f32 = 1.5;

impl Interpolation {
    /// Only for points that `strength` leads nowhere is `a` read, and it need not hold their whole rows.
    pub fn new(a: CsrView, strength: &Strength, is_coarse: &[bool]) -> Self {
        if !is_coarse.contains(&true) {
            return Self::injection(is_coarse);
        }
        let (direct, mut unfinished) = Self::direct(strength, is_coarse);
        let (mut p, mut sums) = (direct.clone(), Accumulator::new(direct.width(), SPARE_COLUMNS));
        unfinished.retain(|&i| {
            let row = direct.follow(i as usize, strength.pulls.entries(i as usize), strength, &mut sums);
            row.map(|row| p.set_row(i as usize, row)).is_none()
        });
        p.reach(a, strength, unfinished, &mut sums);
        p
    }

    /// What each point passes on to its coarse neighbours, and the points for which that is not the final row.
    fn direct(strength: &Strength, is_coarse: &[bool]) -> (Self, Vec<u32>) {
        let mut direct = Self::injection(is_coarse);
        let mut numbers = vec![u32::MAX; is_coarse.len()];
        direct.points().iter().zip(0..).for_each(|(&point, number)| numbers[point as usize] = number);
        let mut unfinished = Vec::new();
        for i in (0..is_coarse.len()).filter(|&i| !is_coarse[i] && !strength.is_settled(i)) {
            let (mut strongest, mut total, mut fine_neighbours) = (Strongest::default(), 0.0, 0);
            for (j, pull) in strength.pulls.entries(i) {
                strongest.offer(numbers[j], pull * f32::from(u8::from(is_coarse[j])));
                (total, fine_neighbours) = (total + pull, fine_neighbours + u32::from(!is_coarse[j]));
            }
            let mut loss = strength.leaks[i];
            if fine_neighbours > 0 {
                loss = (total - strongest.total) / fine_neighbours as f32;
                unfinished.push(i as u32);
            }
            strongest.weights(loss).into_iter().for_each(|row| direct.set_row(i, row));
        }
        (direct, unfinished)
    }

    /// The row with which point `i` would follow some neighbours, if any of them has a row here.
    #[inline(always)]
    fn follow<N: Iterator<Item = (usize, f32)>>(
        &self,
        i: usize,
        neighbours: N,
        strength: &Strength,
        sums: &mut Accumulator,
    ) -> Option<Row> {
        let mut leak = strength.leaks[i];
        let mut batch = sums.batch(SOURCES * neighbours.size_hint().1.expect("a row has an end"));
        for (k, pull) in neighbours {
            leak += if strength.is_settled(k) && self.words(k)[0].1 == 0.0 { pull } else { 0.0 };
            batch.add_row(self, k, pull.into());
        }
        drop(batch);
        let mut strongest = Strongest::default();
        sums.drain().for_each(|(column, pull)| strongest.offer(column as u32, pull.abs() as f32));
        strongest.weights(leak)
    }

    /// Multipass interpolation (Stüben, 2001): a point left out follows those of its neighbours that have a row.
    ///
    /// Where the strong ones have none, as when a patch's edge parts a cluster from its coarse point, the weak ones must
    /// do: an empty row would look like a fixed head to the next level.
    fn reach(&mut self, a: CsrView, strength: &Strength, mut unreached: Vec<u32>, sums: &mut Accumulator) {
        let mut is_stuck = false;
        for _ in 0..MOST_PASSES {
            let before = unreached.len();
            unreached.retain(|&i| {
                let i = i as usize;
                let size = || a.row(i).1.iter().map(|value| value.abs()).sum::<f64>() / 2.0;
                let weak = |scale: f64| {
                    let inward = a.entries(i).filter(move |&(k, value)| k < a.height() && value < 0.0);
                    inward.map(move |(k, value)| (k, (value * scale) as f32))
                };
                let mut row = self.follow(i, strength.pulls.entries(i), strength, sums);
                if row.is_none() && is_stuck {
                    row = self.follow(i, weak(-1.0 / size()), strength, sums);
                }
                row.map(|row| self.set_row(i, row)).is_none()
            });
            if is_stuck && unreached.len() == before {
                break;
            }
            is_stuck = unreached.len() == before;
            unreached.reverse();
        }
    }
}

/// Keeps the strongest few of the pulls that it is offered, and their total.
#[derive(Default)]
struct Strongest {
    /// Positive floats order as their bits do, so a pull and its column sort as one number.
    keys: [u64; SOURCES],
    total: f32,
}

impl Strongest {
    #[inline(always)]
    fn offer(&mut self, column: u32, pull: f32) {
        self.total += pull;
        let mut key = u64::from(pull.to_bits()) << 32 | u64::from(column);
        for place in &mut self.keys {
            (*place, key) = (key.max(*place), key.min(*place));
        }
    }

    /// Scales the strongest up to stand for them all, beside a pull of `loss` toward zero. `None` if there are none.
    #[inline(always)]
    fn weights(&self, loss: f32) -> Option<Row> {
        let best = self.keys.map(|key| (key as u32, f32::from_bits((key >> 32) as u32)));
        let kept: f32 = best.iter().map(|&(_, pull)| pull).sum();
        let scale = self.total / (self.total + loss).max(self.total / MOST_WEIGHT) / kept;
        scale.is_finite().then(|| best.map(|(column, pull)| (column, pull * scale)))
    }
}
