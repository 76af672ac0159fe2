//! Learning a limit on memory that nobody has told of, from being killed by it.
//!
//! A process cannot tell why it was killed. But one that is killed for its memory dies while it grows, and does so again
//! as soon as it is given the same work. So a worker leaves a note while it grows, for its next start to read.
//! Mistaking other deaths for these costs little: the worker takes less of that same work for a few minutes.
//!
//! What it learns is a [`Lesson`], about the work that it had at every one of those deaths.

use std::{collections::BTreeSet, time::Duration};

use freewheel_protocol::{Lesson, Load, Teacher, Workload};
use serde::{Deserialize, Serialize};

/// It is growing for this long after each new peak, and its deaths are no longer in a row once it has lived without one
/// for the second time.
const GROWING: Duration = Duration::from_secs(2);
const STEADY: Duration = Duration::from_secs(10);
/// A new peak is this much over the last, or a sixteenth of it if that is more. Small jobs never grow by the second figure.
const LEAST_STEP: u64 = 1 << 20;
const LEAST_GROWTH: u64 = 4 << 20;
/// After so many deaths it keeps under the load that killed it last.
const DEATHS: u32 = 3;
/// A load is at most this many times the memory that it takes, as `tests/test_room.py` checks. So a worker that was
/// killed long before it had set up its load need not find its limit by many more deaths.
const MOST_OVERESTIMATE: u64 = 2;
const LIMIT_LASTS: Duration = Duration::from_secs(300);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Note {
    /// How many times in a row it was killed while it grew, before this start, and the work that it had each time.
    deaths: u32,
    suspects: BTreeSet<Workload>,
    /// The most that it has grown by, in this start and those.
    growth_bytes: u64,
    /// The greatest load of the latest start in which it grew.
    load: Load,
    is_growing: bool,
}

#[derive(Clone)]
pub struct Growth {
    inherited: Note,
    idle_bytes: u64,
    peak_bytes: u64,
    /// With the mix that it last had.
    greatest_load: Load,
    /// Times are from its start.
    grew_at: Option<Duration>,
    streak_has_ended: bool,
}

impl Note {
    /// The same, if its last death is not to count.
    pub fn excused(self) -> Self {
        Self { is_growing: false, ..self }
    }

    fn with_its_last_death(self) -> Self {
        if !self.is_growing {
            return if self.deaths > 0 { self } else { Self::default() };
        }
        let common = &self.suspects & &self.load.mix;
        // Once a lesson has parted its suspects, each must earn one by itself.
        let is_new_streak = common.is_empty() || self.deaths >= DEATHS && common != self.suspects;
        let (deaths, suspects) =
            if is_new_streak { (1, self.load.mix.clone()) } else { (self.deaths.saturating_add(1), common) };
        Self { deaths, suspects, is_growing: false, ..self }
    }
}

impl Growth {
    pub fn new(left: Note, idle_bytes: u64) -> Self {
        Self {
            inherited: left.with_its_last_death(),
            idle_bytes,
            peak_bytes: idle_bytes,
            greatest_load: Load::default(),
            grew_at: None,
            streak_has_ended: false,
        }
    }

    /// The note that should be found if it is killed now, with this much memory and under this load.
    pub fn observe(&mut self, now: Duration, bytes: u64, load: Load) -> Note {
        if bytes >= (self.peak_bytes + LEAST_STEP.max(self.peak_bytes / 16)).max(self.idle_bytes + LEAST_GROWTH) {
            (self.peak_bytes, self.grew_at) = (bytes, Some(now));
        }
        let has_work = load.bytes > 0;
        if has_work && (load.mix != self.greatest_load.mix || load.bytes > self.greatest_load.bytes) {
            self.greatest_load = load;
        }
        self.streak_has_ended |= now >= self.grew_at.unwrap_or_default() + STEADY;
        let before = if self.streak_has_ended { Note::default() } else { self.inherited.clone() };
        if !has_work && self.greatest_load.bytes > 0 {
            // It has outlived its work. Whoever stops it now may well be giving it more memory.
            Note::default()
        } else if has_work && self.grew_at.is_some_and(|grew_at| now < grew_at + GROWING) {
            let growth_bytes = before.growth_bytes.max(self.peak_bytes - self.idle_bytes);
            Note { growth_bytes, load: self.greatest_load.clone(), is_growing: true, ..before }
        } else {
            before
        }
    }

    pub fn lesson(&self, now: Duration) -> Option<Lesson> {
        let Note { deaths, suspects, growth_bytes, load, .. } = &self.inherited;
        let too_much =
            Load { mix: suspects.clone(), bytes: load.bytes.min(growth_bytes.saturating_mul(MOST_OVERESTIMATE)) };
        let lesson = Lesson::new(too_much, Teacher::Kills, self.idle_bytes.saturating_add(*growth_bytes));
        (*deaths >= DEATHS && now < LIMIT_LASTS).then_some(lesson)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1 << 20;

    fn load(models: &[u64], mb: u64) -> Load {
        let workload =
            |model| serde_json::from_value(serde_json::json!({ "model": model, "method": "tiers" })).unwrap();
        Load { mix: models.iter().map(workload).collect(), bytes: mb * MB }
    }

    /// The lesson of lives that each grew by 100 MB in their first second. Each is given by its load in each second.
    fn lesson_of(lives: impl Iterator<Item = Vec<Load>>) -> Option<Load> {
        let live = |left, loads: Vec<Load>| {
            let mut growth = Growth::new(left, 5 * MB);
            let notes =
                (1..).zip(loads).map(|(second, load)| growth.observe(Duration::from_secs(second), 105 * MB, load));
            notes.last().unwrap()
        };
        Growth::new(lives.fold(Note::default(), live), 5 * MB).lesson(Duration::ZERO).map(|lesson| lesson.most)
    }

    fn limit_after(lives: &[&[u64]]) -> Option<u64> {
        lesson_of(lives.iter().map(|loads| loads.iter().map(|&mb| load(&[1], mb)).collect()))
            .map(|most| most.bytes / MB)
    }

    #[test]
    fn a_lesson_is_only_of_the_work_that_it_had_at_every_death() {
        let lesson = |lives: &[&[u64]]| lesson_of(lives.iter().map(|models| vec![load(models, 100)]));
        assert_eq!(lesson(&[&[1, 2], &[1, 3], &[1, 4]]), Some(load(&[1], 80)));
        assert_eq!(lesson(&[&[1, 2], &[1, 2], &[1, 2]]), Some(load(&[1, 2], 80)));
        assert_eq!(lesson(&[&[1], &[1], &[1], &[2]]), None);
        assert_eq!(lesson(&[&[1, 2], &[1, 2], &[1, 2], &[2]]), None);
    }

    #[test]
    fn only_deaths_in_a_row_while_it_grows_teach_a_limit() {
        let (brief, longer, steady): (&[u64], &[u64], &[u64]) = (&[100], &[100; 5], &[100; 20]);
        assert_eq!([limit_after(&[brief; 3]), limit_after(&[brief, longer, brief, brief])], [Some(80); 2]);
        assert_eq!([limit_after(&[brief; 2]), limit_after(&[longer; 9])], [None; 2]);
        assert_eq!(limit_after(&[brief, brief, steady, brief, brief]), None);
    }

    #[test]
    fn the_limit_is_under_the_load_that_killed_it_whether_the_estimates_are_high_or_low() {
        assert_eq!(limit_after(&[&[120], &[180], &[180]]), Some(144));
        assert_eq!(limit_after(&[&[50], &[50], &[50], &[40]]), Some(32));
        assert_eq!(limit_after(&[&[9000], &[9000], &[9000]]), Some(160));
    }

    #[test]
    fn a_restart_after_its_work_has_ended_forgets_the_limit() {
        assert_eq!(limit_after(&[&[100], &[100], &[100], &[80, 0]]), None);
    }
}
