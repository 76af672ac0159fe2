//! The store, in memory: for a solve in a single process, and for the simulator.

use std::collections::BTreeMap;

use crate::{Entry, Outcome, Transaction};

#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    entries: BTreeMap<String, Entry>,
    revision: u64,
}

impl MemoryStore {
    pub fn transact(&mut self, Transaction { guard, writes, reads, otherwise, .. }: Transaction) -> Outcome {
        let revision_of = |key| self.entries.get(&key).map_or(0, |entry| entry.revision);
        let held = guard.is_none_or(|(key, revision)| revision_of(key) == revision);
        if held && !writes.is_empty() {
            self.revision += 1;
            for (key, value) in writes {
                match value {
                    Some(value) => self.entries.insert(key.clone(), Entry { key, value, revision: self.revision }),
                    None => self.entries.remove(&key),
                };
            }
        }
        let entries = if held { reads } else { otherwise }.iter().flat_map(|prefix| self.read(prefix)).collect();
        Outcome { held, revision: self.revision, entries, space: None }
    }

    pub fn read(&self, prefix: &str) -> Vec<Entry> {
        let from_prefix = self.entries.range(prefix.to_owned()..).map(|(_, entry)| entry);
        from_prefix.take_while(|entry| entry.key.starts_with(prefix)).cloned().collect()
    }
}
