//! Keeping a worker within the limits on its memory, whatever its work was estimated to take.
//!
//! Its size is held against them as a unit's task [grows](freewheel_numerics::headroom), between tasks, as a long
//! letter arrives, and before a request takes a large array. Near a limit it first gives back what it has freed. If that is
//! too little, it sheds its work. An allocation that the system refuses all the same waits for that, and is tried again.
//!
//! When memory that it shares runs short, it does so only if it has far more than was planned for it. So the work that was
//! underestimated gives way, and none is dropped for what its neighbours took.
//!
//! The allocator calls on this, so once it has been set, nothing here allocates.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use freewheel_numerics::headroom::{self, Need};
use freewheel_protocol::{Input, Worker};
use rustix::process::{Resource, getrlimit};

use super::{commons::Commons, limits, memory};
use crate::containment::{self, Suspect};

const SMALL_LIMIT_BYTES: u64 = 1 << 30;
/// It turns thrifty once it is half full, unless it still has room for this much.
const AMPLE_BYTES: u64 = 6 << 30;
/// It is within its plan up to so many times the estimate of its work, and this much for the program.
const LEEWAY: f64 = 1.25;
const UNPLANNED_BYTES: u64 = 64 << 20;
/// Shared memory is not short while so many times its own size is left, however small a part of the whole that is.
const PLENTY: u64 = 4;
const LOOK_INTERVAL: Duration = Duration::from_millis(1);
/// A request that takes an array of one of so many parts of the limit may be what fills it, for so long afterwards.
const PARTS_IN_BULK: u64 = 128;
const BULK_LINGERS: Duration = Duration::from_secs(1);
/// Several idle beats, since only those wake an idle worker.
const LONGEST_WAIT: Duration = Duration::from_secs(5);
/// The protocol's own thread may be the one that waits so.
const LONGEST_RETRY: Duration = Duration::from_secs(2);

/// Memory belongs to a process, so this is the first worker's, should it have several.
static ALLOWANCE: OnceLock<Allowance> = OnceLock::new();
/// What its lead expects its work to take.
static LOAD_BYTES: AtomicU64 = AtomicU64::new(0);
/// What requests are waiting for.
static WANTED_BYTES: AtomicU64 = AtomicU64::new(0);
/// What the system has refused to threads that are trying again.
static DENIED_BYTES: AtomicU64 = AtomicU64::new(0);
/// Its sender would repeat it for ever, unless the work is shed.
static HAS_REFUSED_A_LETTER: AtomicBool = AtomicBool::new(false);
/// The size at which there last was no room. A task that is given up has freed its part before anybody is told.
static FULL_AT_BYTES: AtomicU64 = AtomicU64::new(0);
/// In milliseconds from the start.
static BULK_LINGERS_UNTIL: AtomicU64 = AtomicU64::new(0);
static HAS_SOMETHING_TO_SHED: AtomicBool = AtomicBool::new(false);

struct Allowance {
    started: Instant,
    statm: File,
    limits: Sizes,
    commons: Vec<Commons>,
}

/// Private memory that has been touched, writable memory, and all that is mapped. Each has a limit of its own.
type Sizes = [u64; 3];

/// `given` is a limit from the operator. Call it before the worker's threads are started.
pub fn keep_within(given: Option<u64>, threads: usize) {
    let [data, mapped] = [Resource::Data, Resource::As].map(|it| getrlimit(it).current.unwrap_or(u64::MAX));
    let limits = [limits::hard_limit(given), data, mapped];
    let is_small = most(limits[0], 0) < SMALL_LIMIT_BYTES;
    memory::keep_one_heap(threads > 1 && !is_small);
    // Within the heap an array is copied to grow, and stays resident once freed. A small limit has no room for either.
    if is_small {
        memory::be_thrifty();
    }
    if let Ok(statm) = File::open("/proc/self/statm") {
        _ = ALLOWANCE.set(Allowance { started: Instant::now(), statm, limits, commons: limits::commons() });
        _ = headroom::ADMISSION.set(admits_a_letter);
    }
}

pub fn plan_for(load_bytes: u64) {
    LOAD_BYTES.store(load_bytes, Relaxed);
}

/// The size at which it has no more room. The reserve of a small limit is more than a lead sets aside, so it gives way to
/// what the lead has planned. Work that keeps to its estimate would otherwise be dropped.
fn most(limit: u64, load_bytes: u64) -> u64 {
    load_bytes.saturating_add(limits::PROGRAM_BYTES).clamp(limit - reserve(limit), limit - least_reserve(limit))
}

/// For what is taken between two looks, which has come to nine megabytes even with small blocks.
fn reserve(limit: u64) -> u64 {
    least_reserve(limit).max((limit / 5).min(16 << 20))
}

fn least_reserve(limit: u64) -> u64 {
    (limit / 20).max((limit / 10).min(32 << 20)).max((limit / 4).min(8 << 20))
}

impl Allowance {
    fn sizes(&self) -> Option<Sizes> {
        let mut text = [0; 128];
        let length = self.statm.read_at(&mut text, 0).ok()?;
        let mut words = str::from_utf8(&text[..length]).ok()?.split(' ');
        let [mapped, resident, shared, _, _, data] = std::array::from_fn(|_| words.next()?.parse::<u64>().ok());
        Some([resident?.saturating_sub(shared?), data?, mapped?].map(|pages| pages * rustix::param::page_size() as u64))
    }

    /// The greatest share of any limit that it would have with so much more.
    fn fullness(&self, need: Need) -> f64 {
        let (more_bytes, mapped_bytes) = match need {
            Need::Filled(bytes) => (bytes, bytes),
            Need::Reserved(bytes) => (0, bytes),
        };
        let [resident, data, mapped] = self.sizes().unwrap_or_default();
        let mapped_bytes = mapped_bytes.saturating_add(DENIED_BYTES.load(Relaxed));
        let sizes = [(resident, more_bytes), (data, mapped_bytes), (mapped, mapped_bytes)];
        let sizes = sizes.map(|(size, more)| size.saturating_add(more));
        let is_short = |it: &Commons| {
            let needed = reserve(it.limit_bytes).min(sizes[0].saturating_mul(PLENTY));
            it.left_bytes().is_some_and(|left| left.saturating_sub(more_bytes) < needed)
        };
        let load_bytes = LOAD_BYTES.load(Relaxed);
        let planned_bytes = ((LEEWAY * load_bytes as f64) as u64).saturating_add(UNPLANNED_BYTES);
        if sizes[0] > planned_bytes && self.commons.iter().any(is_short) {
            return f64::INFINITY;
        }
        let share = |(size, limit)| size as f64 / most(limit, load_bytes) as f64;
        sizes.into_iter().zip(self.limits).map(share).fold(0.0, f64::max)
    }
}

/// The least that is left of any memory which this worker may share with others.
pub fn shared_memory_left() -> Option<u64> {
    ALLOWANCE.get()?.commons.iter().filter_map(Commons::left_bytes).min()
}

/// Whether the process may take so much more.
pub fn has_room(bytes: u64) -> bool {
    can_meet(Need::Filled(bytes))
}

pub fn can_meet(need @ (Need::Filled(bytes) | Need::Reserved(bytes)): Need) -> bool {
    let Some(allowance) = ALLOWANCE.get() else { return true };
    let fullness = allowance.fullness(need);
    if fullness > 0.5 && allowance.fullness(Need::Filled(bytes.saturating_add(AMPLE_BYTES))) > 1.0 {
        memory::be_thrifty();
    }
    fullness <= 1.0 || {
        memory::give_back();
        allowance.sizes().into_iter().for_each(|[resident, ..]| FULL_AT_BYTES.store(resident, Relaxed));
        allowance.fullness(need) <= 1.0
    }
}

/// With nothing to shed, no refusal would ever make room, so the reserve must do.
fn admits_a_letter(need: Need) -> bool {
    let is_admitted = can_meet(need) || !HAS_SOMETHING_TO_SHED.load(Relaxed);
    HAS_REFUSED_A_LETTER.fetch_or(!is_admitted, Relaxed);
    is_admitted
}

/// To be called by the allocator when the system has refused so many bytes. Several threads may each have seen room for
/// theirs, so the tasks are given up and the work is shed while this one tries again.
#[cold]
pub fn retry(bytes: usize, allocate: impl Fn() -> *mut u8) -> *mut u8 {
    let (bytes, mut block) = (bytes as u64, std::ptr::null_mut::<u8>());
    if ALLOWANCE.get().is_some_and(|it| it.limits.iter().all(|&limit| bytes < most(limit, 0))) {
        let deadline = Instant::now() + LONGEST_RETRY;
        DENIED_BYTES.fetch_add(bytes, Relaxed);
        while block.is_null() && Instant::now() < deadline {
            thread::sleep(5 * LOOK_INTERVAL);
            memory::give_back();
            block = allocate();
        }
        DENIED_BYTES.fetch_sub(bytes, Relaxed);
    }
    block
}

/// Whether it could take so much more, and still be far from its own limits and from any that it shares.
pub fn has_room_to_spare(bytes: u64) -> bool {
    let is_ample = |it: &Commons| it.left_bytes().is_some_and(|left| left.saturating_sub(bytes) > AMPLE_BYTES);
    ALLOWANCE
        .get()
        .is_some_and(|it| it.fullness(Need::Filled(bytes + AMPLE_BYTES)) <= 1.0 && it.commons.iter().all(is_ample))
}

/// To be called by the allocator before anything large. A request cannot be given up halfway, so the jobs make way for it.
pub fn make_room_for(bytes: usize) {
    let bytes = bytes as u64;
    if let (Some(allowance), Suspect::Request(_)) = (ALLOWANCE.get(), Suspect::of_this_thread())
        && bytes >= most(allowance.limits[0], 0) / PARTS_IN_BULK
    {
        BULK_LINGERS_UNTIL.store((allowance.started.elapsed() + BULK_LINGERS).as_millis() as u64, Relaxed);
    }
    if has_room(bytes) || !containment::is_huge_for_a_request(bytes) {
        return;
    }
    let deadline = Instant::now() + LONGEST_WAIT;
    WANTED_BYTES.fetch_add(bytes, Relaxed);
    while HAS_SOMETHING_TO_SHED.load(Relaxed) && Instant::now() < deadline && !has_room(bytes) {
        thread::sleep(5 * LOOK_INTERVAL);
    }
    WANTED_BYTES.fetch_sub(bytes, Relaxed);
}

/// What to tell a worker that has no room.
pub fn outgrown() -> Input {
    let at_bytes = FULL_AT_BYTES.load(Relaxed);
    let until = Duration::from_millis(BULK_LINGERS_UNTIL.load(Relaxed));
    let has_bulk = ALLOWANCE.get().is_some_and(|allowance| allowance.started.elapsed() < until);
    let is_for_a_request = has_bulk || WANTED_BYTES.load(Relaxed) > 0 || containment::has_pledges();
    Input::Outgrown { at_bytes, is_for_a_request }
}

/// Watches what grows outside the tasks, such as letters and blobs, and what the tasks leave behind them.
pub struct Lookout {
    looked_at: Instant,
}

impl Lookout {
    pub fn new() -> Self {
        Self { looked_at: Instant::now() }
    }

    pub fn poll(&mut self, worker: &Worker) -> Option<Input> {
        if self.looked_at.elapsed() < LOOK_INTERVAL {
            return None;
        }
        self.looked_at = Instant::now();
        let can_help = worker.has_something_to_shed();
        HAS_SOMETHING_TO_SHED.store(can_help, Relaxed);
        let has_refused = HAS_REFUSED_A_LETTER.swap(false, Relaxed);
        (can_help && (has_refused || !has_room(WANTED_BYTES.load(Relaxed)))).then(outgrown)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MB: u64 = 1_000_000;

    #[test]
    fn all_that_a_lead_may_plan_is_within_the_allowance_and_only_what_is_over_its_plan_meets_the_whole_reserve() {
        for limit in (20..400).map(|mb| mb * MB) {
            let load = limits::memory_limit(Some(limit));
            assert!((load..limit).contains(&most(limit, load)), "{limit}");
        }
        assert_eq!(most(80 * MB, 20 * MB), 64 * MB);
    }
}
