//! Holding answers, within a budget, until their clients have read them.
//!
//! An answer that finds room in one half of the budget stays there however slowly it is read, so slow clients make
//! progress. Any other goes in the second half, where it displaces the oldest, so quick clients get past slow ones.
//!
//! Several workers may have their budgets in the same memory, so each shrinks with what is left of that.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard, Weak},
};

use bytes::Bytes;

use crate::{Error, Result};

/// What is handed to the connection at a time. It is a copy, so that the rest can be dropped.
const CHUNK_BYTES: usize = 32 << 10;
/// For each half. Those that stay cannot give way later, so they must leave most of it.
const PARTS_OF_WHAT_IS_LEFT: u64 = 16;

/// What is left to send. It is `None` once it has been displaced.
type Rest = Mutex<Option<Bytes>>;

pub(in crate::server) struct Answers {
    half_bytes: usize,
    /// Those that stay, and those that can be displaced.
    halves: Mutex<[Half; 2]>,
}

/// Answers with their lengths, the oldest first.
#[derive(Default)]
struct Half(VecDeque<(usize, Weak<Rest>)>);

impl Half {
    fn held_bytes(&mut self) -> usize {
        self.0.retain(|(_, rest)| rest.strong_count() > 0);
        self.0.iter().map(|(length, _)| length).sum()
    }
}

impl Answers {
    pub(super) fn new(budget_bytes: usize) -> Self {
        Self { half_bytes: budget_bytes / 2, halves: Mutex::default() }
    }

    fn half_bytes(&self) -> usize {
        let share = freewheel_node::shared_memory_left().map(|left| (left / PARTS_OF_WHAT_IS_LEFT) as usize);
        self.half_bytes.min(share.unwrap_or(usize::MAX))
    }

    /// The size of an answer that displaces few others.
    pub fn most_bytes(&self) -> usize {
        self.half_bytes() / 8
    }

    /// The size of the largest answer that could not be displaced.
    pub fn safe_bytes(&self) -> usize {
        self.half_bytes().saturating_sub(lock(&self.halves)[0].held_bytes())
    }

    /// The answer's chunks. If it is displaced, an error comes in place of the rest.
    pub fn hold(&self, answer: Bytes) -> impl Iterator<Item = Result<Bytes>> + use<> {
        let (length, rest) = (answer.len(), Arc::new(Mutex::new(Some(answer))));
        let half_bytes = self.half_bytes();
        let [safe, passing] = &mut *lock(&self.halves);
        let has_room = |held_bytes| held_bytes == 0 || held_bytes + length <= half_bytes;
        if has_room(safe.held_bytes()) {
            safe.0.push_back((length, Arc::downgrade(&rest)));
        } else {
            let mut held_bytes = passing.held_bytes();
            while !has_room(held_bytes)
                && let Some((freed, oldest)) = passing.0.pop_front()
            {
                oldest.upgrade().inspect(|oldest| *lock(oldest) = None);
                held_bytes -= freed;
            }
            passing.0.push_back((length, Arc::downgrade(&rest)));
        }
        std::iter::from_fn(move || match &mut *lock(&rest) {
            Some(rest) if rest.is_empty() => None,
            Some(rest) => Some(Ok(Bytes::copy_from_slice(&rest.split_to(rest.len().min(CHUNK_BYTES))))),
            None => Some(Err(Error::unavailable("the answer was read too slowly for so busy a worker"))),
        })
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_answers_stay_and_the_latest_displace_those_between() {
        let answers = Answers::new(400);
        let held = Vec::from_iter((0..6).map(|_| answers.hold(vec![7; 100].into())));
        let are_whole = Vec::from_iter(held.into_iter().map(|it| it.collect::<Result<Vec<_>>>().is_ok()));
        assert_eq!(are_whole, [true, true, false, false, true, true]);
        assert_eq!(answers.safe_bytes(), 200);
    }
}
