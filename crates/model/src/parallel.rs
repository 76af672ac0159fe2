//! Spreading work over a given number of threads. Results never depend on that number.

use std::{ops::Range, sync::Mutex, thread};

/// Rows or entries in one piece of work: enough to be worth starting a thread for.
pub(crate) const CHUNK: usize = 1 << 15;

pub(crate) fn all_cores() -> usize {
    thread::available_parallelism().map_or(1, usize::from)
}

/// `0..length` in pieces of `size`.
pub(crate) fn pieces(length: usize, size: usize) -> impl Iterator<Item = Range<usize>> {
    (0..length).step_by(size.max(1)).map(move |start| start..length.min(start + size.max(1)))
}

/// `0..length` in at most one piece for each thread.
pub(crate) fn shares(length: usize, threads: usize) -> impl Iterator<Item = Range<usize>> {
    pieces(length, length.div_ceil(threads.max(1)).max(CHUNK))
}

/// Applies `work` to every item, and returns the results in order.
pub(crate) fn map<I: Send, R: Send>(
    threads: usize,
    items: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> R + Sync,
) -> Vec<R> {
    let items = Vec::from_iter(items);
    let helpers = threads.min(items.len()).saturating_sub(1);
    let mut results: Vec<Option<R>> = items.iter().map(|_| None).collect();
    let queue = Mutex::new(items.into_iter().zip(&mut results));
    let next = || queue.lock().expect("no thread panics while it takes an item").next();
    let drain = || std::iter::from_fn(next).for_each(|(item, result)| *result = Some(work(item)));
    thread::scope(|scope| {
        for _ in 0..helpers {
            // A thread that cannot start leaves its items to the others.
            let _ = thread::Builder::new().spawn_scoped(scope, drain);
        }
        drain();
    });
    results.into_iter().flatten().collect()
}

/// Like [`map`], but fails with the error of the first item that has one.
pub(crate) fn try_map<I: Send, R: Send>(
    threads: usize,
    items: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> crate::Result<R> + Sync,
) -> crate::Result<Vec<R>> {
    map(threads, items, work).into_iter().collect()
}

/// Splits a slice into consecutive parts of these lengths.
pub(crate) fn split<T>(mut slice: &mut [T], lengths: impl IntoIterator<Item = usize>) -> Vec<&mut [T]> {
    lengths.into_iter().map(|length| slice.split_off_mut(..length).expect("the lengths fit the slice")).collect()
}
