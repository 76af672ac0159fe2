//! Tying the coarse points whose moves a block keeps undoing.
//!
//! A neighbour's ring follows the values of the tier above, since it takes for granted that their owner does. Where local solves undo the
//! move, the ring is wrong by the difference, which in a film can be a tenth of the flow. That feeds the neighbour's copy of the hollow below. The
//! two copies then differ, and their difference makes the tier above ask for the same move again: a false fixed point, at which no block has any residual.
//!
//! So the owner reports more ground at such a point. The tier above then passes on the owner's own value, and the true fixed point stays as it is.
//!
//! Only a block on hard ground ties any. Elsewhere a point that falls short is mostly waiting for a neighbour's news, and a tie
//! slows it further (journal/where-the-time-goes.md).

/// A move is refused if the point has gone no more than this part of what it falls short by...
const REFUSED: f64 = 0.1;
/// ...and it is tied after so many refusals running. Ties that came by chance would pin the smooth errors everywhere.
const REFUSALS: u8 = 2;
/// A tie is so many times a point's links. Each other sweep halves it, until it is under the least.
const TIE: f32 = 10.0;
const LEAST_TIE: f32 = 1e-3;

#[derive(Default)]
pub(super) struct Refusals {
    /// For each coarse point: its refusals running, and its tie. Empty until the first sweep.
    of_points: Vec<(u8, f32)>,
}

impl Refusals {
    /// A sweep was asked to take the coarse values from the first of these to the second, and has left them at the third.
    pub fn note_sweep(&mut self, [before, wanted, after]: [&[f64]; 3], may_refuse: bool) {
        self.of_points.resize(before.len(), (0, 0.0));
        for (point, (refusals, tie)) in self.of_points.iter_mut().enumerate() {
            let (moved, short) = (after[point] - before[point], wanted[point] - after[point]);
            let is_refused = may_refuse && moved.abs() < REFUSED * short.abs();
            *refusals = if is_refused { refusals.saturating_add(1) } else { 0 };
            *tie = if *refusals >= REFUSALS { TIE } else { f32::from(*tie > LEAST_TIE) * *tie / 2.0 };
        }
    }

    /// `links` are those of each coarse point, or 0 if it is another block's.
    pub fn add_to(&self, ground: &mut [f64], links: &[f64]) {
        for ((ground, &(_, tie)), links) in ground.iter_mut().zip(&self.of_points).zip(links) {
            *ground += f64::from(tie) * links;
        }
    }
}
