//! Touching the memory of a model's first job while its load waits for slower machines.
//!
//! Where a virtual machine must get each new page from its host, first touch is up to half of a set-up (journal/around-the-sweeps.md).
//! The memory is freed at once and stays in the heap, so the [`Sweeper`](memory::Sweeper) gives it back if no job comes.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
};

use super::{allowance, memory, scheduling};

/// A job's frames and vectors take about so many times the bytes of its rows.
const JOB_OVER_ROWS: f64 = 1.75;
/// A smaller job finds most of its memory among what the load has freed.
const LEAST_BYTES: u64 = 1 << 30;
/// With a heap for each thread, a job cannot use what the load has freed.
const LEAST_GIVEN_BACK: u64 = 32 << 20;
const PIECE_BYTES: u64 = 1 << 20;

static BYTES_TO_TOUCH: AtomicU64 = AtomicU64::new(0);

pub fn prime_for(rows_bytes: u64, threads: usize) {
    let bytes = (JOB_OVER_ROWS * rows_bytes as f64) as u64;
    if !memory::has_one_heap() && bytes >= LEAST_GIVEN_BACK {
        memory::give_back_small_blocks();
    } else if bytes >= LEAST_BYTES && memory::has_one_heap() && BYTES_TO_TOUCH.swap(bytes, Relaxed) == 0 {
        let may_go_on = || allowance::has_room_to_spare(PIECE_BYTES);
        let prime = move || {
            scheduling::give_way();
            touch(&BYTES_TO_TOUCH, threads, may_go_on);
        };
        thread::Builder::new().name("priming".into()).spawn(prime).inspect_err(|_| call_off()).ok();
    }
}

/// A job has begun, and needs the processors and whatever has been touched so far.
pub fn call_off() {
    if BYTES_TO_TOUCH.load(Relaxed) > 0 {
        BYTES_TO_TOUCH.store(0, Relaxed);
    }
}

/// Returns how many bytes it held at the end. No thread frees its pieces sooner, or the others would take those again.
fn touch(wanted: &AtomicU64, threads: usize, may_go_on: impl Fn() -> bool + Sync) -> usize {
    let claim = || may_go_on() && wanted.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(PIECE_BYTES)).is_ok();
    let take = || Vec::from_iter(std::iter::from_fn(|| claim().then(|| vec![1_u8; PIECE_BYTES as usize])));
    let pieces = thread::scope(|scope| {
        let others = Vec::from_iter((1..threads).flat_map(|_| thread::Builder::new().spawn_scoped(scope, take)));
        Vec::from_iter(take().into_iter().chain(others.into_iter().flat_map(|it| it.join()).flatten()))
    });
    wanted.store(0, Relaxed);
    tracing::debug!(target: "timeline", megabytes = pieces.len(), "primed the heap");
    std::hint::black_box(pieces).iter().map(Vec::len).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_touches_what_is_wanted_unless_it_lacks_room_or_is_called_off() {
        let touched = |may_go_on: &(dyn Fn(&AtomicU64) -> bool + Sync), threads| {
            let wanted = AtomicU64::new(20 * PIECE_BYTES);
            let bytes = touch(&wanted, threads, || may_go_on(&wanted));
            assert_eq!(wanted.into_inner(), 0, "the next load may prime again");
            bytes as u64 / PIECE_BYTES
        };
        assert_eq!(touched(&|_| true, 3), 20);
        assert_eq!(touched(&|wanted| wanted.load(Relaxed) > 15 * PIECE_BYTES, 1), 5);
        assert_eq!(touched(&|wanted| wanted.compare_exchange(12 * PIECE_BYTES, 0, Relaxed, Relaxed) != Err(0), 1), 8);
    }
}
