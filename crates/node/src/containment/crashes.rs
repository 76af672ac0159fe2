//! Counting the times that a piece of work has crashed this worker.
//!
//! A process that aborts or touches bad memory gets a signal on the thread that did it, and the handler writes that
//! thread's [`Suspect`] to a file in the data folder. One that is killed from outside writes nothing, so faults do not count.
//!
//! But the kernel gives no signal to a process that it kills for its memory. So a request that allocates an array far larger
//! than any block's *pledges* a crash beforehand, and withdraws that once its computation has returned.

use std::{
    cell::Cell,
    ffi::{c_int, c_void},
    fs::{self, File},
    os::unix::fs::FileExt,
    path::Path,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::SystemTime,
};

use freewheel_protocol::{Culprit, MOST_DEATHS, name_bytes};

use super::{Defect, SUSPECT, Suspect};
use crate::credentials::random;

pub const FILE: &str = "crashes";
const MOST_KEPT: usize = 64;
/// Long enough for its job or series to have ended. The same request may work later, once its store has been mended.
const REMEMBERED_S: u64 = 600;
/// An array is worth a pledge if it takes one of so many parts of the memory.
const PARTS_OF_MEMORY: u64 = 16;
/// The kind of a record that names no suspect, and so is not kept at the next start.
const CRASHED: u64 = 3;
const SIGNALS: [(c_int, &str); 4] =
    [(libc::SIGABRT, "SIGABRT"), (libc::SIGSEGV, "SIGSEGV"), (libc::SIGILL, "SIGILL"), (libc::SIGFPE, "SIGFPE")];

/// Signals belong to a process, so this is the first worker's, should it have several.
static WATCH: OnceLock<Watch> = OnceLock::new();
static IS_DYING: AtomicBool = AtomicBool::new(false);
static FAILED_ALLOCATION_BYTES: AtomicU64 = AtomicU64::new(0);
/// A bit for each place in the file that holds a pledge.
static PLEDGES: AtomicU32 = AtomicU32::new(0);

thread_local! {
    static PLEDGE: Cell<Option<u32>> = const { Cell::new(None) };
}

struct Watch {
    /// It has the `earlier` crashes, and then the places of the pledges, and then that of the last words,
    /// and then a mark if it has [`CRASHED`].
    file: File,
    earlier: Vec<Crash>,
    life: u64,
    huge_bytes: u64,
    former_handlers: [libc::sigaction; SIGNALS.len()],
}

#[derive(Clone, Copy)]
struct Crash {
    suspect: Suspect,
    /// Tells one start of the worker from another. A death counts once, however many threads had the same suspect.
    life: u64,
    /// Since 1970.
    at_s: u64,
    signal: u64,
    /// What it had asked for in vain or had just been given, if memory was the cause. Or else 0.
    wanted_bytes: u64,
}

type Record = [[u8; 8]; 6];

impl Crash {
    fn record(&self) -> Record {
        let [kind, number] = match self.suspect {
            Suspect::Nobody => [0, 0],
            Suspect::Task(Culprit(number)) => [1, number],
            Suspect::Request(number) => [2, number],
        };
        [kind, number, self.life, self.at_s, self.signal, self.wanted_bytes].map(u64::to_le_bytes)
    }

    fn of(record: &Record) -> Option<Self> {
        let [kind, number, life, at_s, signal, wanted_bytes] = record.map(u64::from_le_bytes);
        let suspect = match kind {
            1 => Suspect::Task(Culprit(number)),
            2 => Suspect::Request(number),
            _ => return None,
        };
        Some(Self { suspect, life, at_s, signal, wanted_bytes })
    }

    fn is_recent(&self) -> bool {
        now_s().abs_diff(self.at_s) < REMEMBERED_S
    }

    fn reason(&self) -> String {
        let signal = SIGNALS.iter().find(|(signal, _)| *signal as u64 == self.signal).map_or("a signal", |it| it.1);
        let how = match self.wanted_bytes {
            0 => format!("by {signal}. That is a bug of Freewheel's; please report it, with the worker's log"),
            bytes => format!("since it does not fit in memory: it died of asking for {} more", name_bytes(bytes)),
        };
        format!("this work crashed a worker again and again, {how}")
    }
}

impl Watch {
    /// It neither allocates nor takes a lock. [`Suspect::Nobody`] empties the place.
    fn write(&self, place: u32, suspect: Suspect, signal: c_int, wanted_bytes: u64) {
        let crash = Crash { suspect, life: self.life, at_s: now_s(), signal: signal as u64, wanted_bytes };
        self.put(place, crash.record());
    }

    fn put(&self, place: u32, record: Record) {
        let offset = (self.earlier.len() + place as usize) * size_of::<Record>();
        self.file.write_all_at(record.as_flattened(), offset as u64).ok();
    }
}

fn now_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

pub fn note_failed_allocation(bytes: usize) {
    FAILED_ALLOCATION_BYTES.store(bytes as u64, Relaxed);
    // A backtrace may be printed before the abort, and take enough memory to have the process killed first.
    note_large_allocation(bytes);
}

/// To be called by the allocator, for anything large.
pub fn note_large_allocation(bytes: usize) {
    if is_huge_for_a_request(bytes as u64)
        && let (Some(watch), Some(suspect), None) = (WATCH.get(), SUSPECT.get(), PLEDGE.get())
        && let Ok(taken) = PLEDGES.fetch_update(Relaxed, Relaxed, |taken| Some(taken | taken.checked_add(1)?))
    {
        PLEDGE.set(Some(taken.trailing_ones()));
        watch.write(taken.trailing_ones(), suspect, libc::SIGKILL, bytes as u64);
    }
}

/// Whether this thread is serving a request, and an array of this size is worth a pledge.
pub fn is_huge_for_a_request(bytes: u64) -> bool {
    WATCH.get().is_some_and(|watch| bytes >= watch.huge_bytes) && matches!(SUSPECT.get(), Some(Suspect::Request(_)))
}

/// Whether some request holds such an array.
pub fn has_pledges() -> bool {
    PLEDGES.load(Relaxed) != 0
}

pub(super) fn withdraw_pledge() {
    if let Some((place, watch)) = PLEDGE.take().zip(WATCH.get()) {
        watch.write(place, Suspect::Nobody, 0, 0);
        PLEDGES.fetch_and(!(1 << place), Relaxed);
    }
}

/// Refuses work that has lately crashed this worker too often.
pub(super) fn check(suspect: Suspect) -> Result<(), Defect> {
    let Some(watch) = WATCH.get() else { return Ok(()) };
    let crashes = watch.earlier.iter().filter(|crash| crash.suspect == suspect && crash.is_recent());
    // Whoever is refused a little memory may only have come after the work that took the rest, and a kill may be a fault.
    let is_doubtful =
        |it: &Crash| (1..watch.huge_bytes).contains(&it.wanted_bytes) || it.signal == libc::SIGKILL as u64;
    let blame = |crash: &Crash| if is_doubtful(crash) { 0.5 } else { 1.0 };
    let is_guilty = crashes.clone().map(blame).sum::<f64>() >= f64::from(MOST_DEATHS);
    crashes.clone().next_back().filter(|_| is_guilty).map_or(Ok(()), |crash| Err(Defect(crash.reason())))
}

pub struct Recalled {
    /// The recent crashes of the protocol's tasks.
    pub of_tasks: Vec<(Culprit, String)>,
    /// Its last start ended by a signal that it could handle, and not for want of memory.
    pub has_just_crashed: bool,
}

/// Begins to note crashes in this folder.
///
/// A task that asked for less than `memory_bytes` may have been starved by another job's. Those crashes teach the worker
/// to take less work instead.
pub fn recall_crashes(folder: &Path, memory_bytes: u64) -> Recalled {
    let (path, stored) = (folder.join(FILE), fs::read(folder.join(FILE)).unwrap_or_default());
    let records = stored.as_chunks::<8>().0.as_chunks().0;
    let has_just_crashed = records.last().is_some_and(|record| record[0] == CRASHED.to_le_bytes());
    let mut earlier = Vec::<Crash>::new();
    for crash in records.iter().filter_map(Crash::of).filter(Crash::is_recent) {
        earlier.retain(|it| (it.suspect, it.life) != (crash.suspect, crash.life));
        earlier.push(crash);
    }
    earlier.drain(..earlier.len().saturating_sub(MOST_KEPT));
    let of_task = |crash: &Crash| match crash.suspect {
        Suspect::Task(culprit) if !(1..memory_bytes).contains(&crash.wanted_bytes) => Some((culprit, crash.reason())),
        _ => None,
    };
    let of_tasks = earlier.iter().filter_map(of_task).collect();
    // Never synced: it has only to outlive the process.
    let kept = Vec::from_iter(earlier.iter().flat_map(Crash::record));
    let rewritten = File::create(&path).and_then(|file| file.write_all_at(kept.as_flattened(), 0).map(|()| file));
    let (life, huge_bytes) = (u64::from_le_bytes(random().0.as_chunks().0[0]), memory_bytes / PARTS_OF_MEMORY);
    match rewritten {
        Ok(file) => {
            _ = WATCH.get_or_init(|| Watch {
                file,
                earlier,
                life,
                huge_bytes,
                former_handlers: SIGNALS.map(|it| handle(it.0)),
            })
        }
        Err(error) => {
            tracing::warn!("crashes will not be counted, since {} cannot be written: {error}", path.display())
        }
    }
    Recalled { of_tasks, has_just_crashed }
}

/// Returns the former handler, which for `SIGSEGV` is the one that tells of a stack's overflow.
fn handle(signal: c_int) -> libc::sigaction {
    // SAFETY: zeros are a valid `sigaction`, and the handler has the signature that `SA_SIGINFO` calls for.
    unsafe {
        let [mut action, mut former]: [libc::sigaction; 2] = std::mem::zeroed();
        action.sa_sigaction = last_words as *const () as libc::sighandler_t;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESETHAND;
        libc::sigaction(signal, &action, &mut former);
        former
    }
}

/// It must not allocate or take a lock.
extern "C" fn last_words(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `info`. It names a sender unless the kernel itself raised the signal.
    let sender = unsafe { ((*info).si_code <= 0).then(|| (*info).si_pid()) };
    let is_own_doing = sender.is_none_or(|sender| sender as u32 == std::process::id());
    if let Some(watch) = WATCH.get() {
        if let Some(suspect) = SUSPECT.get().filter(|_| is_own_doing && !IS_DYING.swap(true, Relaxed)) {
            watch.write(u32::BITS, suspect, signal, FAILED_ALLOCATION_BYTES.load(Relaxed));
        }
        if FAILED_ALLOCATION_BYTES.load(Relaxed) == 0 {
            watch.put(u32::BITS + 1, [CRASHED, 0, 0, 0, 0, 0].map(u64::to_le_bytes));
        }
        for (_, former) in SIGNALS.iter().zip(&watch.former_handlers).filter(|(it, _)| it.0 == signal) {
            // SAFETY: it is the action that this signal had before.
            unsafe { libc::sigaction(signal, former, std::ptr::null_mut()) };
        }
    }
    // A bad access is made again once this returns, but a signal that was sent would be lost.
    if sender.is_some() {
        // SAFETY: it takes any signal.
        unsafe { libc::raise(signal) };
    }
}
