//! Ending as a job does: blocks that have done their part sit out, and what counts is a vector frozen on the accord.

use super::Rehearsal;

/// How often the estimate, or the accord, is looked at.
const TICK_S: f64 = 0.002;
const ACCORD_PATIENCE_S: f64 = 2.0;
/// Snapshots are called from this factor above the tolerance, so that one fails shortly before one passes.
const EARLY: f64 = 8.0;
/// As under the protocol, a block sits out once its news is this many times smaller than its part of the tolerance...
const AMPLE: f64 = 3.75;
/// ...and its residual this many times smaller again.
const SCATTER: f64 = 1.5;

#[derive(Clone, Copy, Debug)]
pub struct Snapshot {
    pub seconds: f64,
    /// The mean over blocks.
    pub sweeps: f64,
    /// The frozen vector's true residual, and the live estimate of it. Both are relative to [`Rehearsal::scale`].
    pub residual: f64,
    pub estimate: f64,
}

impl Rehearsal {
    /// Takes snapshots, which cost nothing, until one passes or the run is `limit_s` old.
    pub fn certify(&mut self, tolerance: f64, limit_s: f64) -> Vec<Snapshot> {
        // A nonlinear model's scale is known only once its heads roughly are.
        self.run_until(tolerance.sqrt() * self.load(), limit_s);
        let (scale, mut worth_a_look, mut snapshots) = (self.scale(), EARLY * tolerance, Vec::new());
        let ample = (tolerance * scale / AMPLE).powi(2) / self.patches.len() as f64;
        self.ample = [ample / (SCATTER * SCATTER), ample];
        loop {
            self.run_until(worth_a_look * scale, limit_s);
            self.reach_accord(snapshots.len() as u64 + 1);
            let (residual, estimate) = (self.residual() * self.load() / scale, self.estimate() / scale);
            snapshots.push(Snapshot { seconds: self.now, sweeps: self.sweeps(), residual, estimate });
            if residual <= tolerance || self.now >= limit_s {
                return snapshots;
            }
            worth_a_look = EARLY * tolerance * estimate / residual;
        }
    }

    fn estimate(&self) -> f64 {
        self.members.values().take(self.patches.len()).map(|block| block.estimate_squared).sum::<f64>().sqrt()
    }

    fn run_until(&mut self, estimate: f64, limit_s: f64) {
        while !(self.estimate() <= estimate) && self.now < limit_s {
            self.run_for(TICK_S);
        }
    }

    /// Every unit hears the call at once. The iteration goes on until every block has the accord.
    fn reach_accord(&mut self, occasion: u64) {
        self.make_steps();
        self.members.values_mut().for_each(|member| _ = member.unit.seek_accord(occasion));
        self.wake_all();
        let until = self.now + ACCORD_PATIENCE_S;
        while self.now < until {
            self.run_for(TICK_S);
            if self.members.values_mut().take(self.patches.len()).all(|block| block.unit.seek_accord(occasion)) {
                break;
            }
        }
        self.make_steps();
    }
}

/// The seconds and the sweeps at which a snapshot would just have passed, between the last two. `None` if none did.
pub fn passing(snapshots: &[Snapshot], tolerance: f64) -> Option<(f64, f64)> {
    let (last, earlier) = snapshots.split_last().filter(|(last, _)| last.residual <= tolerance)?;
    let before = earlier.last().unwrap_or(&Snapshot { seconds: 0.0, sweeps: 0.0, residual: 1.0, estimate: 1.0 });
    let part = (before.residual / tolerance).ln() / (before.residual / last.residual).ln();
    let between = |from: f64, to: f64| from + part * (to - from);
    Some((between(before.seconds, last.seconds), between(before.sweeps, last.sweeps)))
}
