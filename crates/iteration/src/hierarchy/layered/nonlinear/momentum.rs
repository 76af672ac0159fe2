//! Making up for a coarse matrix that is too stiff.
//!
//! An aquifer that is drawn down under dry layers is fed by water that falls into it, whatever its own head. The coarse matrix
//! cannot say that, and ties it to the water above. The tier above then holds it near the values that the blocks report, and it
//! creeps. So a block whose coarse values drift steadily reports them a little ahead: the heavy ball of Polyak (1964).

/// The drift is measured over so many sweeps.
const SPELL: usize = 3;
/// It is steady if the next spell's has this cosine with it, and is at least this part as long.
const ALIGNED: f64 = 0.9;
const CREEPING: f64 = 0.5;
/// It has ended once either is under these.
const TURNED: f64 = 0.5;
const DIED_AWAY: f64 = 0.15;
/// For each steady spell the values are reported this part of a sweep's move ahead, up to the most.
const LEAD: f64 = 0.25;
const MOST_LEAD: f64 = 0.75;
/// A sweep keeps this part of the velocity, since not every sweep has news.
const SMOOTHING: f64 = 0.3;

#[derive(Default)]
pub(super) struct Momentum {
    sweeps: usize,
    /// The coarse values after the last sweep, and after the last spell.
    latest: Vec<f64>,
    mark: Vec<f64>,
    /// How far they have lately moved in a sweep, and how far in that spell.
    velocity: Vec<f64>,
    drift: Vec<f64>,
    steady_spells: u32,
}

impl Momentum {
    pub fn note_sweep(&mut self, values: &[f64]) {
        if self.sweeps == 0 {
            (self.latest, self.mark, self.velocity) = (values.to_vec(), values.to_vec(), vec![0.0; values.len()]);
        }
        for ((velocity, latest), &value) in self.velocity.iter_mut().zip(&mut self.latest).zip(values) {
            *velocity = SMOOTHING * *velocity + (1.0 - SMOOTHING) * (value - std::mem::replace(latest, value));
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

    /// The values to report.
    pub fn ahead_of(&self, values: &[f64]) -> Vec<f64> {
        let lead = MOST_LEAD.min(LEAD * f64::from(self.steady_spells));
        let moves = self.velocity.iter().chain(std::iter::repeat(&0.0));
        values.iter().zip(moves).map(|(value, velocity)| value + lead * velocity).collect()
    }
}
