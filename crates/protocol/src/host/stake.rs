//! How long it is worth waiting for a worker that is late, before its work is done again elsewhere.
//!
//! Waiting for as long as a takeover would cost is never worse than twice the best choice. A host judges that cost by
//! its own work, which is much like its peers'.

use std::time::Duration;

use super::Host;
use crate::Time;

/// A successor takes about this many sweeps to settle...
const SWEEPS: u32 = 6;
/// ...and must first repeat the set-up, of which the longest task is a part.
const LONGEST_TASKS: u32 = 2;
/// A long job can afford to wait this part of its age, and will meet longer hesitations than a short one.
const PART_OF_THE_AGE: f64 = 0.1;
const MOST_BEYOND_SWEEPS: Duration = Duration::from_millis(1500);
/// With no job, nothing is lost by waiting but the start of the next.
const WHILE_IDLE: Duration = Duration::from_millis(800);

impl Host {
    pub fn stake(&self, now: Time) -> Duration {
        let Some(run) = self.briefing.work.run.filter(|_| self.is_busy()) else { return WHILE_IDLE };
        let task = self.computing.as_ref().map_or(Duration::ZERO, |task| now.saturating_sub(task.since));
        let by_age = Duration::try_from_secs_f64(PART_OF_THE_AGE * (run.began_s + self.effort.age_s));
        let beyond_sweeps = (LONGEST_TASKS * task.max(self.longest_task)).max(by_age.unwrap_or_default());
        (SWEEPS * self.sweep()).max(beyond_sweeps.min(MOST_BEYOND_SWEEPS))
    }
}
