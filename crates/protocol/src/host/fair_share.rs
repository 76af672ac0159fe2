//! Sharing a worker among the jobs that run at the same time, by start-time fair queueing (Goyal, Vin and Cheng, 1996).
//!
//! Each job has a virtual clock, which its tasks advance by their length divided by the job's weight. The job whose clock
//! is furthest behind goes next. One that has had nothing to do, say while it waited for the slow link, saves up no claim.

use std::time::Duration;

use crate::{Priority, Time};

/// A job gets this many times the time of one that is a level of priority below it.
const WEIGHT_PER_LEVEL: f64 = 32.0;
/// A job's debt is forgiven once it has gone without a task for this long, so none stands still. That also covers a task
/// which only seemed long, because its worker was paused.
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// A task that other workers wait for may go out of turn, until its job is this far ahead of its share.
const MOST_BORROWED_S: f64 = 0.05;
/// A job's part of the processor is averaged over about this long.
const MEMORY_S: f64 = 0.5;

#[derive(Default)]
pub(super) struct Share {
    clock: f64,
    served_at: Time,
    /// The time that its own tasks have taken lately, and that all tasks have.
    own_s: f64,
    all_s: f64,
}

impl Share {
    pub fn forgive_if_starved(&mut self, now: Time) {
        if now >= self.served_at + LONGEST_WAIT {
            self.clock = 0.0;
        }
    }

    /// Its place in the queue, given the clock of the job that last went in its turn.
    pub fn clock(&self, level: f64) -> f64 {
        self.clock.max(level)
    }

    pub fn may_go_out_of_turn(&self, level: f64, priority: Priority) -> bool {
        (self.clock - level) * weight(priority) <= MOST_BORROWED_S
    }

    pub fn handle_own_task(&mut self, now: Time, seconds: f64, level: f64, priority: Priority) {
        self.served_at = now;
        self.handle_other_task(seconds);
        self.own_s += seconds;
        self.clock = self.clock(level) + seconds / weight(priority);
    }

    pub fn handle_other_task(&mut self, seconds: f64) {
        let fading = (-seconds / MEMORY_S).exp();
        (self.own_s, self.all_s) = (fading * self.own_s, fading * self.all_s + seconds);
    }

    /// How many times longer its work takes than it would alone.
    pub fn stretch(&self) -> f64 {
        if self.own_s > 0.0 { (self.all_s / self.own_s).clamp(1.0, WEIGHT_PER_LEVEL) } else { 1.0 }
    }
}

fn weight(priority: Priority) -> f64 {
    WEIGHT_PER_LEVEL.powi(priority as i32)
}
