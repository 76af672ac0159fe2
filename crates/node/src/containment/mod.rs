//! Keeping a failure of the program to the job or the request that caused it.
//!
//! A panic within [`contain`] becomes an error. That is sound only for work which owns what it changes: a task of the
//! protocol, or a request's handler. Any other panic ends the process, since a crash only delays a certificate, whereas
//! carrying on with half-changed state could forge one.
//!
//! An abort cannot be caught, so the process leaves a note of whose work it crashed in.

mod crashes;

use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    panic::{self, AssertUnwindSafe},
    pin::pin,
    sync::LazyLock,
    task::Poll,
    thread,
};

pub(crate) use crashes::{
    FILE as CRASHES, Recalled, has_pledges, is_huge_for_a_request, note_failed_allocation, note_large_allocation,
    recall_crashes,
};
use freewheel_model::Hash;
use freewheel_protocol::Culprit;
pub use freewheel_protocol::Defect;

use crate::credentials::random;

/// Whose work a thread is doing.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Suspect {
    Task(Culprit),
    Request(u64),
    /// Its crashes are counted against nobody.
    Nobody,
}

thread_local! {
    /// It has no destructor, so a signal's handler may read it.
    static SUSPECT: Cell<Option<Suspect>> = const { Cell::new(None) };
    /// Only the hook is told where a panic was raised.
    static PLACE: RefCell<String> = const { RefCell::new(String::new()) };
}

impl Suspect {
    /// Repeats of a request must have the same `description`.
    pub fn request(description: &[&[u8]]) -> Self {
        let hashes = Vec::from_iter(description.iter().map(|part| Hash::of(part)));
        Self::Request(u64::from_le_bytes(Hash::of_list(&hashes).0.as_chunks().0[0]))
    }

    /// Names whoever this thread is working for, in what it asks of other workers. It stays the same over the repeats of a
    /// request or of a member's submission, wherever they are served. Any other process is one client.
    pub fn asker() -> u64 {
        static THIS_PROCESS: LazyLock<u64> = LazyLock::new(|| u64::from_le_bytes(random().0.as_chunks().0[0]));
        if let Self::Request(number) = Self::of_this_thread() { number } else { *THIS_PROCESS }
    }

    /// For passing on to another thread.
    pub fn of_this_thread() -> Self {
        SUSPECT.get().unwrap_or(Self::Nobody)
    }
}

pub fn contain<T>(suspect: Suspect, work: impl FnOnce() -> T) -> Result<T, Defect> {
    let outer = SUSPECT.replace(Some(suspect));
    let outcome = panic::catch_unwind(AssertUnwindSafe(work));
    SUSPECT.set(outer);
    crashes::withdraw_pledge();
    outcome.map_err(|panic| {
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        let (place, text) = (PLACE.take(), text.unwrap_or("it gave no reason"));
        Defect(format!("Freewheel met a bug of its own; please report it. It panicked{place}: {text}"))
    })
}

/// The same for a future. It is not even begun if its suspect has lately crashed this worker too often.
pub async fn contain_future<T>(suspect: Suspect, work: impl Future<Output = T>) -> Result<T, Defect> {
    crashes::check(suspect)?;
    let mut work = pin!(work);
    poll_fn(|context| match contain(suspect, || work.as_mut().poll(context)) {
        Ok(polled) => polled.map(Ok),
        Err(defect) => Poll::Ready(Err(defect)),
    })
    .await
}

/// Call it first in `main`.
pub fn abort_on_uncontained_panic() {
    let report = panic::take_hook();
    panic::set_hook(Box::new(move |panic| {
        report(panic);
        // A thread with no name helps another with one piece of work, and that one panics in turn when it joins it.
        if SUSPECT.get().is_none() && thread::current().name().is_some() {
            std::process::abort()
        }
        let place = |at: &panic::Location| {
            // The folders above a crate's are those of whoever built it.
            let in_crate = at.file().rfind("/src/").and_then(|end| at.file()[..end].rfind('/')).map_or(0, |it| it + 1);
            format!(" at {}:{}", &at.file()[in_crate..], at.line())
        };
        PLACE.set(panic.location().map(place).unwrap_or_default());
    }));
}
