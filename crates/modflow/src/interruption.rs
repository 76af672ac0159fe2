//! Ending the process while MODFLOW's thread is at work.
//!
//! An ordinary exit closes Fortran's files under that thread, which then crashes, or makes new ones named `fort.N`. And a
//! folder cannot be removed while files are being made in it. So the thread is stopped first.

use std::{
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

/// How long MODFLOW is given to reach its next solve or time step.
const PATIENCE: Duration = Duration::from_secs(1);

static IS_ASKED: AtomicBool = AtomicBool::new(false);
static HAS_STOPPED: AtomicBool = AtomicBool::new(false);
static WRITING: Mutex<()> = Mutex::new(());

/// Stops the thread that runs or imports a simulation, for good, and removes its temporary files. The process must then
/// exit. If that thread is not at a place where it can stop, the process ends here, with `status` and no clean-up.
pub fn interrupt(status: i32) {
    IS_ASKED.store(true, SeqCst);
    drop(WRITING.lock());
    let deadline = Instant::now() + PATIENCE;
    while !HAS_STOPPED.load(SeqCst) && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(1));
    }
    crate::import::remove_scratch();
    if !HAS_STOPPED.load(SeqCst) {
        // SAFETY: it only ends the process.
        unsafe { libc::_exit(status) }
    }
}

/// Marks a place at which MODFLOW has no record half written. It never returns once there has been an interrupt.
pub(crate) fn stop_if_asked() {
    while IS_ASKED.load(SeqCst) {
        HAS_STOPPED.store(true, SeqCst);
        thread::park();
    }
}

/// Makes an interrupt wait while temporary files are made. Long work should [`check`] as it goes, and tidy up if that fails.
pub(crate) fn defer() -> MutexGuard<'static, ()> {
    let writing = WRITING.lock().unwrap_or_else(PoisonError::into_inner);
    if IS_ASKED.load(SeqCst) {
        // This may be within Fortran's OPEN, whose locks an ordinary exit would wait for. So it does not count as a stop.
        drop(writing);
        loop {
            thread::park();
        }
    }
    writing
}

pub(crate) fn check() -> std::io::Result<()> {
    if IS_ASKED.load(SeqCst) { Err(std::io::Error::other("it was interrupted")) } else { Ok(()) }
}
