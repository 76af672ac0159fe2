//! Making up for slopes that are too stiff.
//!
//! As a water table is drawn down it conducts less, and must fall further. Symmetric slopes cannot say that, so the whole aquifer
//! creeps, by as little as a tenth of the way a sweep. So a block whose coarse values drift steadily adds a part of its last move to each
//! sweep: the heavy ball of Polyak (1964).

/// The drift is measured over so many sweeps.
const SPELL: usize = 3;
/// It is steady if the next spell's has this cosine with it, and is at least this part as long.
const ALIGNED: f64 = 0.9;
const CREEPING: f64 = 0.2;
/// It has ended once either is under these.
const TURNED: f64 = 0.5;
const DIED_AWAY: f64 = 0.15;
/// Each steady spell adds this part of the last move, up to the most.
const PUSH: f64 = 0.1;
const MOST_PUSH: f64 = 0.3;

#[derive(Default)]
pub(super) struct Momentum {
    sweeps: usize,
    /// The coarse values after the last spell, and how far they moved in it.
    mark: Vec<f64>,
    drift: Vec<f64>,
    steady_spells: u32,
    /// The heads before the last sweep, while the drift is steady.
    former: Vec<f64>,
}

impl Momentum {
    pub fn note_sweep(&mut self, values: &[f64]) {
        if self.sweeps == 0 {
            self.mark = values.to_vec();
        }
        if self.sweeps.is_multiple_of(SPELL) {
            let dot = |a: &[f64], b: &[f64]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f64>();
            let drift = Vec::from_iter(values.iter().zip(&self.mark).map(|(value, mark)| value - mark));
            let [length, former_length] = [&drift, &self.drift].map(|it| dot(it, it).sqrt());
            let cosine = dot(&drift, &self.drift) / (length * former_length);
            let is_steady = cosine > ALIGNED && length > CREEPING * former_length;
            let goes_on = cosine > TURNED && length > DIED_AWAY * former_length;
            self.steady_spells = if goes_on { self.steady_spells + u32::from(is_steady) } else { 0 };
            (self.drift, self.mark) = (drift, values.to_vec());
        }
        self.sweeps += 1;
    }

    /// Adds to what a cycle has made of the heads `before` it.
    pub fn push(&self, x: &mut [f64], before: &[f64]) {
        let part = MOST_PUSH.min(PUSH * f64::from(self.steady_spells));
        x.iter_mut().zip(before).zip(&self.former).for_each(|((x, before), former)| *x += part * (before - former));
    }

    /// Takes the heads that this sweep began with.
    pub fn keep(&mut self, before: Vec<f64>) {
        self.former = if self.steady_spells > 0 { before } else { Vec::new() };
    }
}
