//! Holding back the tier above where its moves lead nowhere.
//!
//! On hard ground its matrix can be far too soft at a point. It then swings that point to and fro for ever, or keeps asking for a
//! move that the local solves undo. The block answers by reporting more ground there, which ties the point to the block's own
//! value and leaves the fixed point as it is. With enough of that everywhere, the tier above only passes values between
//! neighbours. What is left is Schwarz's method, which on monotone equations converges under any delays.

/// The moves are judged over so many sweeps...
const SPELL: u32 = 6;
/// ...and so many round trips to the neighbours. Until those have answered, the same move is asked again and again on any ground.
const ROUND_TRIPS: u32 = 2;
/// A neighbour that is at rest may be long in answering, so a spell ends after so many sweeps even so.
const LONGEST_SPELL: u32 = 120;
/// They lead nowhere if they are still this part of the last spell's, and the values have come only this part of the way.
const UNDIMINISHED: f64 = 0.7;
const FUTILE: f64 = 0.25;
/// A point is to blame if it was asked for this part of the most.
const BLAME: f64 = 0.2;
/// Inertia is measured against a point's links. It begins at the least, and rises and falls by this factor.
const LEAST_INERTIA: f64 = 0.1;
const MOST_INERTIA: f64 = 1e4;
const FACTOR: f64 = 8.0;
/// Moves that leap by this factor come from a fault elsewhere, and what was learnt before it no longer holds.
const UPSET: f64 = 100.0;

#[derive(Default)]
pub(super) struct Inertia {
    /// The sum of each coarse point's at set-up. A point that has since dried has none left, and needs inertia most.
    /// It is zero for the points of other blocks, since two that each tied a point to their own value would never agree.
    links: Vec<f64>,
    /// In this spell.
    sweeps: u32,
    round_trips: u32,
    /// For each coarse point: its inertia, its value when the spell began, and the sum of the sizes of the moves asked since.
    of_points: Vec<f64>,
    marks: Vec<f64>,
    asked: Vec<f64>,
    /// The most that was asked of any in the last spell.
    asked_before: Option<f64>,
}

impl Inertia {
    pub fn new(links: Vec<f64>) -> Self {
        Self { links, ..Self::default() }
    }

    pub fn begin(&mut self) {
        *self = Self::new(std::mem::take(&mut self.links));
    }

    /// A sweep is about to move the `present` coarse values to those that are `wanted`.
    pub fn note_sweep(&mut self, present: &[f64], wanted: &[f64]) {
        let length = if self.awaits_round_trip() { LONGEST_SPELL } else { SPELL };
        if self.sweeps == 0 || self.sweeps >= length {
            self.of_points.resize(present.len(), 0.0);
            // A spell that was drawn out counts as one of the usual length.
            self.asked.iter_mut().for_each(|asked| *asked *= f64::from(SPELL) / f64::from(self.sweeps));
            self.judge(present);
            (self.sweeps, self.round_trips) = (0, 0);
            (self.marks, self.asked) = (present.to_vec(), vec![0.0; present.len()]);
        }
        self.asked.iter_mut().zip(present).zip(wanted).for_each(|((asked, from), to)| *asked += (to - from).abs());
        self.sweeps += 1;
    }

    /// The first spell is not judged, so trouble that soon passes costs no messages.
    pub fn awaits_round_trip(&self) -> bool {
        self.asked_before.is_some() && self.round_trips < ROUND_TRIPS
    }

    pub fn note_round_trip(&mut self) {
        self.round_trips += 1;
    }

    fn judge(&mut self, present: &[f64]) {
        let most = self.asked.iter().copied().reduce(f64::max);
        let (Some(most), Some(before)) = (most, std::mem::replace(&mut self.asked_before, most)) else { return };
        let furthest = present.iter().zip(&self.marks).map(|(now, then)| (now - then).abs()).fold(0.0, f64::max);
        if most > UPSET * before {
            self.of_points.fill(0.0);
        } else if most > UNDIMINISHED * before && furthest < FUTILE * most {
            let of_own = self.asked.iter().zip(&self.links).filter(|&(_, &links)| links > 0.0);
            let most = of_own.fold(0.0, |most, (&asked, _)| asked.max(most));
            let blamed = self.of_points.iter_mut().zip(&self.asked).filter(|&(_, &asked)| asked > BLAME * most);
            blamed.for_each(|(inertia, _)| *inertia = (FACTOR * *inertia).clamp(LEAST_INERTIA, MOST_INERTIA));
        } else if most > UNDIMINISHED * before {
            // The values creep, and inertia may be why.
            self.of_points.iter_mut().for_each(|inertia| *inertia /= FACTOR);
        }
    }

    pub fn is_in_use(&self) -> bool {
        self.of_points.iter().any(|&inertia| inertia >= LEAST_INERTIA)
    }

    pub fn added_to(&self, ground: &[f64]) -> Vec<f64> {
        let mut sum = ground.to_vec();
        sum.iter_mut()
            .zip(&self.of_points)
            .zip(&self.links)
            .for_each(|((sum, inertia), links)| *sum += inertia * links);
        sum
    }
}
