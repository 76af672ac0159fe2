//! The store, in memory: for a solve in a single process, and for the simulator.

use std::collections::BTreeMap;

use crate::{Entry, Outcome, Page, Transaction};

#[derive(Clone, Debug, Default)]
pub struct MemoryStore {
    entries: BTreeMap<String, Entry>,
    revision: u64,
}

impl MemoryStore {
    pub fn transact(
        &mut self,
        Transaction { guard, writes, reads, page, listed, otherwise, .. }: Transaction,
    ) -> Outcome {
        let revision_of = |key| self.entries.get(&key).map_or(0, |entry| entry.revision);
        let held = guard.is_none_or(|(key, revision)| revision_of(key) == revision);
        if held && !writes.is_empty() {
            self.revision += 1;
            for (key, value) in writes {
                match value {
                    Some(value) => {
                        drop(self.entries.insert(key.clone(), Entry { key, value, revision: self.revision }))
                    }
                    None => delete(&mut self.entries, &key),
                }
            }
        }
        let mut entries = Vec::from_iter(if held { reads } else { otherwise }.iter().flat_map(|it| self.read(it)));
        if let Some(Page { prefix, from, limit }) = page.filter(|_| held) {
            let within = self.entries.range(from..).map(|(_, entry)| entry).take_while(|it| it.key.starts_with(prefix));
            entries.extend(within.take(limit as usize).cloned());
        }
        let listed = listed.filter(|_| held).into_iter().flat_map(|prefix| self.read(prefix));
        entries.extend(listed.map(|entry| Entry { value: Default::default(), ..entry }));
        Outcome { held, revision: self.revision, entries, space: None }
    }

    pub fn read(&self, prefix: &str) -> Vec<Entry> {
        let from_prefix = self.entries.range(prefix.to_owned()..).map(|(_, entry)| entry);
        from_prefix.take_while(|entry| entry.key.starts_with(prefix)).cloned().collect()
    }
}

/// As a deletion among [`Writes`](crate::Writes) does.
pub(crate) fn delete<V>(entries: &mut BTreeMap<String, V>, key: &str) {
    match key.ends_with('/') {
        true => entries.retain(|other, _| !other.starts_with(key)),
        false => drop(entries.remove(key)),
    }
}
