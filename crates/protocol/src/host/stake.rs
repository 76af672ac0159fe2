//! How long it is worth waiting for a worker that is late, before its work is done again elsewhere.
//!
//! Waiting for as long as a takeover would cost is never worse than twice the best choice. A host judges that cost by
//! its own work, which is much like its peers'.

use std::time::Duration;

use super::Host;
use crate::Time;

/// A successor takes about this many sweeps to settle, or half as many where there are standbys...
const SWEEPS: u32 = 6;
/// ...and may first have to repeat the set-up, of which the longest task is a part.
const LONGEST_TASKS: u32 = 2;
/// A long job can afford to wait this part of its age, and will meet longer hesitations than a short one.
const PART_OF_THE_AGE: f64 = 0.1;
const MOST_BEYOND_SWEEPS: Duration = Duration::from_millis(1500);
/// With no job, nothing is lost by waiting but the start of the next.
const WHILE_IDLE: Duration = Duration::from_millis(800);

impl Host {
    pub fn stake(&self, now: Time) -> Duration {
        if !self.is_busy() {
            return WHILE_IDLE;
        }
        let (mut sweep, mut age_s) = (Duration::ZERO, 0.0_f64);
        let mut task = self.computing.iter().map(|task| now.saturating_sub(task.since)).max().unwrap_or_default();
        for troupe in self.running() {
            let has_standbys = 2 * troupe.standbys.len() > troupe.residents.len();
            (sweep, task) = (sweep + troupe.sweep() / if has_standbys { 2 } else { 1 }, task.max(troupe.longest_task));
            age_s = age_s.max(troupe.work.run.began_s + troupe.effort.age_s);
        }
        let by_age = Duration::try_from_secs_f64(PART_OF_THE_AGE * age_s).unwrap_or_default();
        (SWEEPS * sweep).max((LONGEST_TASKS * task).max(by_age).min(MOST_BEYOND_SWEEPS))
    }
}
