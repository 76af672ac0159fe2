//! Giving out numbers, and accounting for each until it is in the catalog or [recorded as deleted](crate::Deletions).
//!
//! A backup knows nothing of the numbers that came after it. So a coordinator does not go on where the store left off,
//! but from the time of day, which no restore takes back. The numbers that it skips are nobody's in this history, so no
//! record ever has their data deleted.
//!
//! What the coordinator before it left open is [in doubt](Doubt), until the workers show that the store is no backup.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use freewheel_model::Hash;

use crate::{Catalog, DatasetId, Doubt, Numbers, SiteRecord};

const RESERVED_AT_ONCE: u64 = 100;
/// The start of 2026, in Unix time.
const EPOCH: Duration = Duration::from_secs(1_767_225_600);
/// More than a coordinator gives out. Numbers have 12 digits until 2029, and 13 until 2057.
const NUMBERS_PER_SECOND: f64 = 10_000.0;
/// JSON and JavaScript keep every whole number under this.
const EXACT_BELOW: u64 = 1 << 53;
/// Older ones are dropped, and their files stay until an operator has them deleted.
const MOST_DOUBTS: usize = 32;
/// How many ranges one write records as deleted.
const MOST_RECORDED: usize = 256;

pub(super) struct Numbering {
    /// Lower numbers are those of earlier coordinators, or of another history.
    pub first: u64,
    /// Reserved by a write that is committed, and not given out. `0..0` until the first.
    pub free: Range<u64>,
    /// As the next write is to have it.
    record: Numbers,
    /// It has something to record that should not wait for some other write.
    pub wants_a_write: bool,
}

impl Numbering {
    /// `revision` is that of the claim, and `token` is random.
    pub fn take_over(catalog: &Catalog, revision: u64, unix_time: Duration, token: u64) -> Self {
        let reserved = catalog.reserved_below(revision);
        let unrecorded = || Numbers { open: Vec::from_iter([0..reserved; 1]), ..Numbers::default() };
        let Numbers { open, workers, mut doubts, sites, .. } =
            catalog.numbers.as_deref().cloned().unwrap_or_else(unrecorded);
        doubts.extend((!catalog.is_new()).then(|| Doubt { version: catalog.version(), workers, numbers: open }));
        doubts.drain(..doubts.len().saturating_sub(MOST_DOUBTS));
        let first = if catalog.is_new() { reserved } else { first_number(reserved, unix_time, token) };
        let record = Numbers { reserved_below: first, open: Vec::new(), workers, doubts, sites };
        Self { first, free: 0..0, record, wants_a_write: false }
    }

    pub fn is_short(&self) -> bool {
        self.free.end - self.free.start < RESERVED_AT_ONCE / 3
    }

    pub fn is_open(&self, number: u64) -> bool {
        self.record.open.iter().any(|open| open.contains(&number))
    }

    pub fn doubts(&self) -> &[Doubt] {
        &self.record.doubts
    }

    /// Returns whether their number has changed.
    pub fn note_roster(&mut self, workers: u32) -> bool {
        self.record.doubts.iter_mut().for_each(|doubt| _ = doubt.workers.get_or_insert(workers));
        self.record.workers.replace(workers) != Some(workers)
    }

    /// Returns whether any site's number of machines has changed.
    pub fn note_sites(&mut self, sites: BTreeMap<String, SiteRecord>) -> bool {
        let before = std::mem::replace(&mut self.record.sites, sites);
        before.values().map(|site| site.machines).ne(self.record.sites.values().map(|site| site.machines))
    }

    /// Has the numbers of these doubts recorded as deleted.
    pub fn dispel(&mut self, is_dispelled: impl Fn(&Doubt) -> bool) {
        for doubt in self.record.doubts.extract_if(.., |doubt| is_dispelled(doubt)) {
            self.record.open.extend(doubt.numbers);
            self.wants_a_write = true;
        }
    }

    /// The same for every number before its own that the catalog does not have.
    pub fn write_off_the_past(&mut self) {
        self.record.doubts.clear();
        self.record.open.push(0..self.first);
        self.wants_a_write = true;
    }

    /// Brings `wanted`'s records of numbers up to date, for the write that is to turn `agreed` into it. `kept` has
    /// its [datasets](Catalog::datasets), and `in_use` those of drafts and snapshots.
    pub fn prepare(
        &mut self,
        agreed: &Catalog,
        wanted: &mut Catalog,
        mut kept: BTreeSet<u64>,
        in_use: &BTreeSet<DatasetId>,
    ) {
        let unarchived = agreed.archive.beyond(&wanted.archive).flat_map(|job| job.datasets.iter().copied());
        let dropped = agreed.datasets_beyond(wanted).chain(unarchived).filter(|it| !kept.contains(&it.0));
        let next = self.free.start.max(self.first);
        let given_out = self.record.open.drain(..).map(|open| open.start..open.end.min(next));
        let open = merged(given_out.chain(dropped.map(|it| it.0..it.0 + 1)));

        let is_open =
            |number: &u64| open.get(open.partition_point(|it| it.end <= *number)).is_some_and(|it| it.contains(number));
        kept.extend(wanted.archive.jobs().flat_map(|job| &job.datasets).map(|it| it.0).filter(is_open));
        let busy = Vec::from_iter(in_use.iter().map(|it| it.0).filter(|it| is_open(it) && !kept.contains(it)));
        kept.extend(&busy);
        let unwanted = open.iter().flat_map(|open| without(open, &kept)).filter(|it| !wanted.deletions.covers(it));
        let mut unwanted = Vec::from_iter(unwanted.take(MOST_RECORDED + 1));
        let put_off_from = unwanted.get(MOST_RECORDED).map_or(u64::MAX, |it| it.start);
        unwanted.truncate(MOST_RECORDED);
        unwanted.into_iter().for_each(|numbers| Arc::make_mut(&mut wanted.deletions).insert(numbers));

        if self.is_short() {
            self.record.reserved_below = next + RESERVED_AT_ONCE;
        }
        let put_off = open.iter().map(|it| it.start.max(put_off_from)..it.end);
        let free = std::iter::once(next..self.record.reserved_below);
        self.record.open = merged(busy.iter().map(|&it| it..it + 1).chain(put_off).chain(free));
        self.wants_a_write = put_off_from < u64::MAX;
        wanted.numbers = Some(Arc::new(self.record.clone()));
    }

    /// The write that was last prepared is committed.
    pub fn handle_commit(&mut self) {
        self.free = self.free.start.max(self.first)..self.record.reserved_below;
    }
}

/// A clock that is behind the store, or absurd, is of no use. A random leap then keeps two histories apart, but for a
/// chance of one in four million for each thousand numbers that they use. Leaps shrink as the room does, so it never ends.
fn first_number(reserved: u64, unix_time: Duration, token: u64) -> u64 {
    let by_the_clock = (unix_time.saturating_sub(EPOCH).as_secs_f64() * NUMBERS_PER_SECOND) as u64;
    if (reserved..EXACT_BELOW / 2).contains(&by_the_clock) {
        return by_the_clock;
    }
    let random = u64::from_le_bytes(Hash::of(&token.to_le_bytes()).0.as_chunks().0[0]);
    reserved + random % (EXACT_BELOW.saturating_sub(reserved) >> 21).max(1)
}

/// The same numbers, in order and in the fewest ranges.
fn merged(ranges: impl Iterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    let mut ranges = Vec::from_iter(ranges.filter(|it| !it.is_empty()));
    ranges.sort_by_key(|it| it.start);
    ranges.dedup_by(|later, earlier| {
        let touches = later.start <= earlier.end;
        earlier.end = if touches { earlier.end.max(later.end) } else { earlier.end };
        touches
    });
    ranges
}

fn without(range: &Range<u64>, numbers: &BTreeSet<u64>) -> impl Iterator<Item = Range<u64>> {
    let cuts = numbers.range(range.clone()).copied();
    let starts = [range.start].into_iter().chain(cuts.clone().map(|cut| cut + 1));
    starts.zip(cuts.chain([range.end])).map(|(start, end)| start..end).filter(|it| !it.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_rise_and_stay_exact_in_json_whatever_the_clocks_say() {
        let mut reserved = 1000;
        for token in 0..3_000_000 {
            let clock = [Duration::ZERO, EPOCH * 2, Duration::MAX][token as usize % 3];
            let first = first_number(reserved, clock, token);
            assert!((reserved..EXACT_BELOW).contains(&first));
            reserved = first + RESERVED_AT_ONCE;
        }
    }
}
