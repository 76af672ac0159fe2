//! What is to happen, in order of time and then of asking.

use std::{cmp::Reverse, collections::BinaryHeap, time::Duration};

/// Events are large, so they stay where they are put and only their keys are sorted.
pub(super) struct Agenda<T> {
    keys: BinaryHeap<Reverse<(u64, u32, u32)>>,
    events: Vec<Option<T>>,
    vacant: Vec<u32>,
    added: u32,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Self { keys: BinaryHeap::new(), events: Vec::new(), vacant: Vec::new(), added: 0 }
    }
}

impl<T> Agenda<T> {
    pub fn add(&mut self, when: Duration, event: T) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() as u32 - 1
        });
        self.events[place as usize] = Some(event);
        self.added += 1;
        self.keys.push(Reverse((when.as_nanos() as u64, self.added, place)));
    }

    pub fn next(&mut self) -> Option<(Duration, T)> {
        let Reverse((when, _, place)) = self.keys.pop()?;
        self.vacant.push(place);
        Some((Duration::from_nanos(when), self.events[place as usize].take()?))
    }
}
