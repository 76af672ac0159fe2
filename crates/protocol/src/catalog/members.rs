//! How a series is stored: a *head*, and its members in pages beneath that key.
//!
//! The store keeps every version of an entry until it is compacted. With pages, a member costs the same few kilobytes
//! however long its series is. A page on which every place is vacant is not stored.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;

use super::{Catalog, Member, SeriesRecord, json, keys};
use crate::SeriesId;

const MEMBERS_PER_PAGE: usize = 256;

impl Catalog {
    /// `name` is the key beyond [`keys::SERIES`]. A head must come before its pages, as it does in the store.
    pub(super) fn include_series(&mut self, name: &str, value: &[u8]) -> Option<()> {
        let Some((id, page)) = name.split_once('/') else {
            let (id, mut series) = (SeriesId(name.parse().ok()?), serde_json::from_slice::<SeriesRecord>(value).ok()?);
            self.unpaged.extend((!series.members.is_empty()).then_some(id));
            series.members.resize(series.spec.length.min(crate::SeriesSpec::MOST_MEMBERS) as usize, None);
            self.series.insert(id, Arc::new(series));
            return Some(());
        };
        let page = page.parse::<usize>().ok()?;
        let members: Vec<Option<Member>> = serde_json::from_slice(value).ok()?;
        if let Some(series) = self.series.get_mut(&SeriesId(id.parse().ok()?)) {
            let places = Arc::make_mut(series).members.chunks_mut(MEMBERS_PER_PAGE).nth(page);
            places.filter(|places| places.len() == members.len())?.copy_from_slice(&members);
        }
        Some(())
    }

    /// The writes that turn the series of `before` into these.
    pub(super) fn series_changes_since(&self, before: &Self) -> Vec<(String, Option<Bytes>)> {
        let mut writes = Vec::new();
        for &id in BTreeSet::from_iter(before.series.keys().chain(self.series.keys())) {
            let [old, new] = [before, self].map(|catalog| catalog.series.get(&id));
            if old.zip(new).is_some_and(|(old, new)| Arc::ptr_eq(old, new)) {
                continue;
            }
            writes.extend(old.filter(|old| old.spec.is_batch() && new.is_none()).map(|_| (keys::plan(id), None)));
            let old = old.filter(|_| !before.unpaged.contains(&id));
            let [old_head, new_head] = [old, new]
                .map(|series| series.map(|it| (&it.spec, it.state, &it.note, it.moved_to, it.is_awaited, &it.readers)));
            if new.is_none() || old_head != new_head {
                let head = new.map(|series| json(&SeriesRecord { members: Vec::new(), ..SeriesRecord::clone(series) }));
                writes.push((keys::series(id), head));
            }
            let length = old.iter().chain(&new).map(|series| series.members.len()).max().unwrap_or(0);
            for number in 0..length.div_ceil(MEMBERS_PER_PAGE) {
                let [old, new] = [old, new].map(|series| series?.page(number));
                writes.extend((old != new).then(|| (keys::series_page(id, number), new.map(|page| json(&page)))));
            }
        }
        writes
    }

    /// To be called when its changes since `before` are written, which puts each series that has changed into pages.
    pub(crate) fn note_paging(&mut self, before: &Self) {
        self.unpaged.retain(|id| self.series.get(id).is_some_and(|series| Arc::ptr_eq(series, &before.series[id])));
    }
}

impl SeriesRecord {
    fn page(&self, number: usize) -> Option<&[Option<Member>]> {
        self.members.chunks(MEMBERS_PER_PAGE).nth(number).filter(|page| page.iter().any(Option::is_some))
    }

    /// The most that storing all of it takes.
    pub(crate) fn most_stored_bytes(&self) -> usize {
        const MOST_ROW_BYTES: usize = 54;
        2 * self.spec.plan.len() + self.spec.inputs.len() + MOST_ROW_BYTES * self.members.iter().flatten().count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{JobId, JobState, MemoryStore, ModelId, SeriesSpec, SeriesState, Transaction};

    const ID: SeriesId = SeriesId(7);

    fn chain(certified: usize) -> SeriesRecord {
        let (length, outcome) = (SeriesSpec::MOST_MEMBERS, Some(JobState::Converged));
        let spec = SeriesSpec {
            name: "days".into(),
            attempt: 0,
            model: ModelId(1),
            plan: "{}".into(),
            length,
            is_chain: true,
            start: None,
            method: None,
            conduct: None,
            inputs: String::new(),
        };
        let member = |at| Member {
            job: JobId(at as u64 + 1),
            outcome,
            is_deleted: false,
            has_extract: false,
            is_released: false,
        };
        let members = (0..length as usize).map(|at| (at < certified).then(|| member(at))).collect();
        SeriesRecord {
            id: ID,
            owner: None,
            spec,
            state: SeriesState::Running,
            note: None,
            members,
            moved_to: None,
            is_awaited: false,
            readers: BTreeSet::new(),
        }
    }

    /// Writes as a coordinator does, checks what is read back, and returns how many bytes were written.
    fn store(store: &mut MemoryStore, catalog: &mut Catalog, series: Option<SeriesRecord>) -> usize {
        let before = catalog.clone();
        catalog.series = series.map(|series| (ID, Arc::new(series))).into_iter().collect();
        let writes = catalog.changes_since(&before);
        catalog.note_paging(&before);
        let bytes = writes.iter().flat_map(|(_, value)| value).map(Bytes::len).sum();
        store.transact(Transaction { writes, ..Transaction::default() });
        assert!(Catalog::decode(&store.read(keys::SERIES)).unwrap().series == catalog.series);
        bytes
    }

    #[test]
    fn a_step_of_the_longest_series_writes_one_page_and_nothing_outlasts_the_series() {
        let (mut memory, mut catalog) = (MemoryStore::default(), Catalog::default());
        store(&mut memory, &mut catalog, Some(chain(19_000)));
        assert!(store(&mut memory, &mut catalog, Some(chain(19_001))) < 10_000);
        store(&mut memory, &mut catalog, Some(chain(3)));
        store(&mut memory, &mut catalog, None);
        assert!(memory.read("").is_empty());
    }

    #[test]
    fn a_series_that_was_stored_whole_is_read_and_goes_into_pages_at_its_first_change() {
        let (mut memory, writes) = (MemoryStore::default(), vec![(keys::series(ID), Some(json(&chain(1000))))]);
        memory.transact(Transaction { writes, ..Transaction::default() });
        let mut catalog = Catalog::decode(&memory.read(keys::SERIES)).unwrap();
        assert!(*catalog.series[&ID] == chain(1000));
        store(&mut memory, &mut catalog, Some(chain(1001)));
        assert!(store(&mut memory, &mut catalog, Some(chain(1002))) < 10_000);
    }
}
