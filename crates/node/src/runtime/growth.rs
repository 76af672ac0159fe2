//! Learning a limit on memory that nobody has told of, from being killed by it.
//!
//! A process cannot tell why it was killed. But one that is killed for its memory dies while it grows, and does so again
//! as soon as it is given the same work. So a worker leaves a note while it grows, for its next start to read.
//! Mistaking other deaths for these costs little: the worker takes less of that same work for a few minutes.
//!
//! What it learns is a [`Lesson`], about the work that it had at every one of those deaths. Deaths under other work are counted
//! apart, so they neither add to that lesson nor put it off.

use std::time::Duration;

use freewheel_protocol::{Lesson, Load, Teacher};
use serde::{Deserialize, Serialize};

/// It is growing for this long after each new peak, and its deaths are no longer in a row once it has had their work without one
/// for the second time.
const GROWING: Duration = Duration::from_secs(2);
const STEADY: Duration = Duration::from_secs(10);
/// A new peak is this much over the last, or a sixteenth of it if that is more.
const LEAST_STEP: u64 = 1 << 20;
/// Less growth than this is no evidence against its work.
const LEAST_GROWTH: u64 = 4 << 20;
/// A new process takes up to so much for its threads, its connections and its own code, whatever its work. That is evidence
/// only against work which could itself have taken the [`LEAST_GROWTH`].
const WARMING_UP: u64 = 48 << 20;
/// After so many deaths it keeps under the load that killed it last.
const DEATHS: u32 = 3;
/// A load is at most this many times the memory that it takes, as `tests/test_room.py` checks. So a worker that was
/// killed long before it had set up its load need not find its limit by many more deaths.
const MOST_OVERESTIMATE: u64 = 2;
const MOST_UNDERESTIMATE: u64 = 2;
const MOST_STREAKS: usize = 16;
const LIMIT_LASTS: Duration = Duration::from_secs(300);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Note {
    /// Of its deaths before this start, the latest last.
    streaks: Vec<Streak>,
    /// The death that it would be, while it is growing.
    growing: Option<Streak>,
}

/// Deaths while it grew, that had some work in common.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Streak {
    deaths: u32,
    /// That work, and the greatest load before the latest of them.
    load: Load,
    /// The most that it had grown by.
    growth_bytes: u64,
}

#[derive(Clone)]
pub struct Growth {
    inherited: Vec<Streak>,
    idle_bytes: u64,
    peak_bytes: u64,
    /// With the mix that it last had.
    greatest_load: Load,
    /// Times are from its start.
    grew_at: Option<Duration>,
    /// When it last grew, or was given other work.
    changed_at: Duration,
    /// Those of the `inherited` that it has not lived down.
    streaks: Vec<Streak>,
}

impl Note {
    /// The same, if its last death is not to count.
    pub fn excused(self) -> Self {
        Self { growing: None, ..self }
    }

    /// Adds its last death to the longest streak that could explain it.
    fn with_its_last_death(self) -> Vec<Streak> {
        let mut streaks = self.streaks;
        let Some(mut latest) = self.growing else {
            // Whoever stopped it at rest may have given it more memory, so it takes one more death to show otherwise.
            streaks.iter_mut().for_each(|streak| streak.deaths = streak.deaths.min(DEATHS - 1));
            return streaks;
        };
        if latest.load.mix.is_empty() {
            return streaks;
        }
        // Once a lesson has parted its suspects, each must earn one by itself.
        let explains = |Streak { deaths, load, .. }: &Streak| {
            if *deaths >= DEATHS {
                load.mix.is_subset(&latest.load.mix)
            } else {
                !load.mix.is_disjoint(&latest.load.mix)
            }
        };
        if let Some(at) = (0..streaks.len()).filter(|&at| explains(&streaks[at])).max_by_key(|&at| streaks[at].deaths) {
            let before = streaks.remove(at);
            latest.deaths = before.deaths.saturating_add(1);
            latest.load.mix = &before.load.mix & &latest.load.mix;
            latest.growth_bytes = latest.growth_bytes.max(before.growth_bytes);
        }
        streaks.drain(..streaks.len().saturating_sub(MOST_STREAKS - 1));
        streaks.push(latest);
        streaks
    }
}

impl Growth {
    pub fn new(left: Note, idle_bytes: u64) -> Self {
        let inherited = left.with_its_last_death();
        Self {
            streaks: inherited.clone(),
            inherited,
            idle_bytes,
            peak_bytes: idle_bytes,
            greatest_load: Load::default(),
            grew_at: None,
            changed_at: Duration::ZERO,
        }
    }

    /// The note that should be found if it is killed now, with this much memory and under this load.
    pub fn observe(&mut self, now: Duration, bytes: u64, load: Load) -> Note {
        if bytes >= (self.peak_bytes + LEAST_STEP.max(self.peak_bytes / 16)).max(self.idle_bytes + LEAST_GROWTH) {
            (self.peak_bytes, self.grew_at, self.changed_at) = (bytes, Some(now), now);
        }
        let has_work = load.bytes > 0;
        if has_work && (load.mix != self.greatest_load.mix || load.bytes > self.greatest_load.bytes) {
            (self.greatest_load, self.changed_at) = (load, now);
        }
        let is_steady = now >= self.changed_at + STEADY;
        self.streaks.retain(|streak| {
            if streak.load.mix.is_disjoint(&self.greatest_load.mix) {
                // Living without that work shows nothing, and one that dies often is given none for a while.
                now < LIMIT_LASTS && !(is_steady && streak.deaths >= DEATHS)
            } else {
                // If it has outlived its work, whoever stops it now may well be giving it more memory.
                has_work && !is_steady
            }
        });
        let death = || Streak {
            deaths: 1,
            load: if has_work { self.greatest_load.clone() } else { Load::default() },
            growth_bytes: self.peak_bytes - self.idle_bytes,
        };
        let is_its_works = self.peak_bytes - self.idle_bytes > WARMING_UP
            || self.greatest_load.bytes.saturating_mul(MOST_UNDERESTIMATE) >= LEAST_GROWTH;
        let is_growing = is_its_works && self.grew_at.is_some_and(|grew_at| now < grew_at + GROWING);
        Note { streaks: self.streaks.clone(), growing: is_growing.then(death) }
    }

    pub fn lessons(&self, now: Duration) -> Vec<Lesson> {
        let lesson = |Streak { load, growth_bytes, .. }: &Streak| {
            let bytes = load.bytes.min(growth_bytes.saturating_mul(MOST_OVERESTIMATE));
            Lesson::new(Load { bytes, ..load.clone() }, Teacher::Kills, self.idle_bytes.saturating_add(*growth_bytes))
        };
        self.inherited.iter().filter(|streak| streak.deaths >= DEATHS && now < LIMIT_LASTS).map(lesson).collect()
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

    /// The latest lesson of lives that each grew by 100 MB in their first second. Each is given by its load in each second.
    fn lesson_of(lives: impl Iterator<Item = Vec<Load>>) -> Option<Load> {
        let live = |left, loads: Vec<Load>| {
            let mut growth = Growth::new(left, 5 * MB);
            let notes =
                (1..).zip(loads).map(|(second, load)| growth.observe(Duration::from_secs(second), 105 * MB, load));
            notes.last().unwrap()
        };
        Growth::new(lives.fold(Note::default(), live), 5 * MB).lessons(Duration::ZERO).pop().map(|lesson| lesson.most)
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
        assert_eq!(lesson(&[&[1], &[1], &[1], &[2]]), Some(load(&[1], 80)));
        assert_eq!(lesson(&[&[1, 2], &[1, 2], &[1, 2], &[2]]), Some(load(&[1, 2], 80)));
        assert_eq!(lesson(&[&[1], &[2], &[2], &[1, 2], &[1, 2]]), Some(load(&[2], 80)));
    }

    #[test]
    fn deaths_under_other_work_do_not_put_off_a_lesson() {
        let lives = [vec![load(&[1], 100)], vec![load(&[2], 100)], vec![load(&[3], 100), load(&[], 0)]];
        assert_eq!(lesson_of(lives.into_iter().cycle().take(7)), Some(load(&[1], 80)));
    }

    #[test]
    fn a_while_without_work_does_not_put_off_a_lesson() {
        assert_eq!(limit_after(&[&[100], &[100], &[0; 30], &[100]]), Some(80));
    }

    #[test]
    fn a_restart_at_rest_puts_a_lesson_to_the_test_again() {
        let (brief, idle): (&[u64], &[u64]) = (&[100], &[0; 5]);
        assert_eq!(limit_after(&[brief, brief, brief, idle]), None);
        assert_eq!(limit_after(&[brief, brief, brief, idle, brief]), Some(80));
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

    #[test] // N768
    fn warming_up_is_not_held_against_work_that_is_far_too_small_for_it() {
        let lessons = |grown_mb: u64| {
            let tiny = Load { bytes: 300_000, ..load(&[1], 0) };
            let live = |left, _| Growth::new(left, 5 * MB).observe(Duration::ZERO, (5 + grown_mb) * MB, tiny.clone());
            Growth::new((0..9).fold(Note::default(), live), 5 * MB).lessons(Duration::ZERO).len()
        };
        assert_eq!([10, 100].map(lessons), [0, 1]);
    }

    #[test]
    fn a_restart_after_its_work_has_ended_forgets_the_limit() {
        assert_eq!(limit_after(&[&[100], &[100], &[100], &[80, 0]]), None);
    }
}
