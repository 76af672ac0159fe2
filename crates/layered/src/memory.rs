//! What reading or writing a store may take of this process's memory.
//!
//! A few bytes of description can claim any size, so each size that a store gives is checked here before it is allocated.

use std::{
    fmt::Display,
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use freewheel_model::Result;

use crate::invalid;

/// Even on the largest machine, or in a process that knows of no limit.
const MOST_BYTES: u64 = 64 << 30;

static LIMIT_BYTES: AtomicU64 = AtomicU64::new(MOST_BYTES);

/// Says how much memory this process has. Of several limits the least holds.
pub fn limit_memory(bytes: u64) {
    LIMIT_BYTES.fetch_min(bytes, Relaxed);
}

pub fn memory_limit() -> u64 {
    LIMIT_BYTES.load(Relaxed)
}

/// The most for one array, chunk or file. It is seldom alone: a chunk lies beside its file, and beside what is read from it.
pub(crate) fn most_for_one() -> u64 {
    LIMIT_BYTES.load(Relaxed) / 2
}

/// To be held while a chunk is unpacked. Several blocks are made at once, so those who need much memory take turns.
pub(crate) fn turn_for(bytes: u64) -> Option<MutexGuard<'static, ()>> {
    const MOST_AT_ONCE: u64 = 8;
    static TURN: Mutex<()> = Mutex::new(());
    (bytes > most_for_one() / MOST_AT_ONCE).then(|| TURN.lock().unwrap_or_else(PoisonError::into_inner))
}

pub(crate) fn check_one(what: impl Display, bytes: u64) -> Result<()> {
    check(what, bytes, most_for_one())
}

/// For all that one piece of work holds at once.
pub(crate) fn check_all(what: impl Display, bytes: u64) -> Result<()> {
    check(what, bytes, LIMIT_BYTES.load(Relaxed))
}

fn check(what: impl Display, bytes: u64, most: u64) -> Result<()> {
    if bytes <= most {
        return Ok(());
    }
    let [bytes, most] = [bytes, most].map(|bytes| bytes.div_ceil(1_000_000));
    Err(invalid!(
        "{what} would take {bytes} MB of memory, and this process can give that {most} MB; use smaller chunks or blocks, \
         or give it more memory"
    ))
}
