//! Counting the times that a piece of work has crashed this worker.
//!
//! A process that aborts or touches bad memory gets a signal on the thread that did it, and the handler appends that
//! thread's [`Suspect`] to a file in the data folder. One that is killed from outside writes nothing. So the count holds
//! no faults, however many there are.

use std::{
    ffi::{c_int, c_void},
    fs::{self, File},
    io::Write,
    path::Path,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::SystemTime,
};

use freewheel_protocol::{Culprit, MOST_DEATHS, name_bytes};

use super::{Defect, SUSPECT, Suspect};

const FILE: &str = "crashes";
const MOST_KEPT: usize = 64;
/// Long enough for its job or series to have ended. The same request may work later, once its store has been mended.
const REMEMBERED_S: u64 = 600;
const SIGNALS: [(c_int, &str); 4] =
    [(libc::SIGABRT, "SIGABRT"), (libc::SIGSEGV, "SIGSEGV"), (libc::SIGILL, "SIGILL"), (libc::SIGFPE, "SIGFPE")];

/// Signals belong to a process, so this is the first worker's, should it have several.
static WATCH: OnceLock<Watch> = OnceLock::new();
static IS_DYING: AtomicBool = AtomicBool::new(false);
static FAILED_ALLOCATION_BYTES: AtomicU64 = AtomicU64::new(0);

struct Watch {
    file: File,
    earlier: Vec<Crash>,
    former_handlers: [libc::sigaction; SIGNALS.len()],
}

#[derive(Clone, Copy)]
struct Crash {
    suspect: Suspect,
    /// Since 1970.
    at_s: u64,
    signal: u64,
    /// What it had asked for in vain, or 0.
    wanted_bytes: u64,
}

type Record = [[u8; 8]; 5];

impl Crash {
    fn record(&self) -> Record {
        let [kind, number] = match self.suspect {
            Suspect::Nobody => [0, 0],
            Suspect::Task(Culprit(number)) => [1, number],
            Suspect::Request(number) => [2, number],
        };
        [kind, number, self.at_s, self.signal, self.wanted_bytes].map(u64::to_le_bytes)
    }

    fn of(record: &Record) -> Option<Self> {
        let [kind, number, at_s, signal, wanted_bytes] = record.map(u64::from_le_bytes);
        let suspect = match kind {
            1 => Suspect::Task(Culprit(number)),
            2 => Suspect::Request(number),
            _ => return None,
        };
        Some(Self { suspect, at_s, signal, wanted_bytes })
    }

    fn is_recent(&self) -> bool {
        now_s().abs_diff(self.at_s) < REMEMBERED_S
    }

    fn reason(&self) -> String {
        let signal = SIGNALS.iter().find(|(signal, _)| *signal as u64 == self.signal).map_or("a signal", |it| it.1);
        let how = match self.wanted_bytes {
            0 => format!("by {signal}. That is a bug of Freewheel's; please report it, with the worker's log"),
            bytes => format!("since it does not fit in memory: it asked in vain for {} more", name_bytes(bytes)),
        };
        format!("this work crashed a worker again and again, {how}")
    }
}

fn now_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

pub fn note_failed_allocation(bytes: usize) {
    FAILED_ALLOCATION_BYTES.store(bytes as u64, Relaxed);
}

/// Refuses work that has lately crashed this worker too often.
pub(super) fn check(suspect: Suspect) -> Result<(), Defect> {
    let earlier = WATCH.get().into_iter().flat_map(|watch| &watch.earlier);
    let mut crashes = earlier.filter(|crash| crash.suspect == suspect && crash.is_recent());
    crashes.nth(MOST_DEATHS as usize - 1).map_or(Ok(()), |crash| Err(Defect(crash.reason())))
}

/// Begins to note crashes in this folder, and returns the recent ones of the protocol's tasks.
///
/// A task that asked for less than `memory_bytes` may have been starved by another job's. Those crashes teach the worker
/// to take less work instead.
pub fn recall_crashes(folder: &Path, memory_bytes: u64) -> Vec<(Culprit, String)> {
    let (path, stored) = (folder.join(FILE), fs::read(folder.join(FILE)).unwrap_or_default());
    let records = stored.as_chunks::<8>().0.as_chunks().0;
    let earlier = records.iter().rev().filter_map(Crash::of).filter(Crash::is_recent).take(MOST_KEPT);
    let earlier = Vec::from_iter(earlier.collect::<Vec<_>>().into_iter().rev());
    let of_task = |crash: &Crash| match crash.suspect {
        Suspect::Task(culprit) if !(1..memory_bytes).contains(&crash.wanted_bytes) => Some((culprit, crash.reason())),
        _ => None,
    };
    let of_tasks = earlier.iter().filter_map(of_task).collect();
    // Never synced: it has only to outlive the process.
    let rewritten = File::create(&path).and_then(|mut file| {
        earlier.iter().try_for_each(|crash| file.write_all(crash.record().as_flattened())).map(|()| file)
    });
    match rewritten {
        Ok(file) => _ = WATCH.get_or_init(|| Watch { file, earlier, former_handlers: SIGNALS.map(|it| handle(it.0)) }),
        Err(error) => {
            tracing::warn!("crashes will not be counted, since {} cannot be written: {error}", path.display())
        }
    }
    of_tasks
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
            let wanted_bytes = FAILED_ALLOCATION_BYTES.load(Relaxed);
            let crash = Crash { suspect, at_s: now_s(), signal: signal as u64, wanted_bytes };
            (&watch.file).write_all(crash.record().as_flattened()).ok();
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
