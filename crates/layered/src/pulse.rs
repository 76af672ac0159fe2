//! Whether a piece of work is still advancing. No limit on the whole suits a store that is slow, so only standing still is
//! limited, and each piece is judged by itself.
//!
//! Like a span of `tracing`, a pulse is [entered](Pulse::enter) on whichever thread the work is on at the moment.

use std::{
    cell::RefCell,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

thread_local! {
    static ENTERED: RefCell<Option<Pulse>> = const { RefCell::new(None) };
}

#[derive(Clone)]
pub struct Pulse(Arc<Mutex<Signs>>);

struct Signs {
    beat_at: Instant,
    /// How many of each [`Occupation`] it has.
    occupations: [usize; 3],
}

#[derive(Clone, Copy)]
pub enum Occupation {
    /// Waiting for something that is itself given up once it stands still.
    Awaiting,
    /// Waiting for a turn that other work has. That excuses only work which has none, or two could wait on each other.
    Queueing,
    HoldingATurn,
}

/// An [`Occupation`], which lasts until this is dropped.
#[must_use]
pub struct Occupied(Pulse, Occupation);

impl Default for Pulse {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Signs { beat_at: Instant::now(), occupations: [0; 3] })))
    }
}

impl Pulse {
    /// Nobody watches the one that a thread gets if it has entered none.
    pub fn of_this_thread() -> Self {
        ENTERED.with_borrow(Clone::clone).unwrap_or_default()
    }

    pub fn enter<T>(&self, work: impl FnOnce() -> T) -> T {
        struct Restore(Option<Pulse>);
        impl Drop for Restore {
            fn drop(&mut self) {
                ENTERED.set(self.0.take());
            }
        }
        let _restore = Restore(ENTERED.replace(Some(self.clone())));
        work()
    }

    /// This thread's work has advanced.
    pub fn beat() {
        Self::of_this_thread().signs().beat_at = Instant::now();
    }

    pub fn occupy(occupation: Occupation) -> Occupied {
        let pulse = Self::of_this_thread();
        pulse.signs().occupations[occupation as usize] += 1;
        Occupied(pulse, occupation)
    }

    /// For how long the work has stood still with no excuse.
    pub fn stillness(&self) -> Duration {
        let Signs { beat_at, occupations: [awaiting, queueing, turns] } = *self.signs();
        if awaiting > 0 || queueing > 0 && turns == 0 { Duration::ZERO } else { beat_at.elapsed() }
    }

    fn signs(&self) -> MutexGuard<'_, Signs> {
        self.0.lock().expect("no holder panics")
    }
}

impl Drop for Occupied {
    fn drop(&mut self) {
        let mut signs = self.0.signs();
        signs.occupations[self.1 as usize] -= 1;
        signs.beat_at = Instant::now();
    }
}
