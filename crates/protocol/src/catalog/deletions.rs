//! The record of every number under which no data is wanted any more.
//!
//! A store that was restored from a backup lacks some entries, and cannot be told from one that never had them. So that
//! the catalog does not name a dataset is no reason to delete it. Its number must be here, and it comes here in the
//! very write that takes it out of the catalog.
//!
//! Numbers are kept as ranges, which only a dataset that is kept or a change of coordinator divides. So the record does
//! not grow with the jobs that have come and gone. It is kept in pages, of which a change rewrites one or two.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use serde::{Deserialize, Serialize};

const RANGES_PER_PAGE: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletions {
    /// A page has the ranges that start from its name up to the next page's. They are in order, and no two touch.
    pub(super) pages: BTreeMap<u64, Arc<Vec<Range<u64>>>>,
}

impl Deletions {
    pub fn contains(&self, number: u64) -> bool {
        self.covers(&(number..number.saturating_add(1)))
    }

    pub(crate) fn covers(&self, numbers: &Range<u64>) -> bool {
        self.within(numbers.clone()).next().as_ref() == Some(numbers)
    }

    /// Its ranges, as far as they lie in this window.
    pub(crate) fn within(&self, Range { start, end }: Range<u64>) -> impl Iterator<Item = Range<u64>> {
        // The last range of a page may reach into the next.
        let first = self.pages.range(..=start).nth_back(1).map_or(0, |(&name, _)| name);
        let ranges = self.pages.range(first..).flat_map(|(_, page)| page.iter()).take_while(move |it| it.start < end);
        ranges.map(move |it| it.start.max(start)..it.end.min(end)).filter(|it| !it.is_empty())
    }

    /// Those of its ranges under `end` that an earlier record does not cover. Only the pages that differ are looked at.
    pub(crate) fn beyond(&self, earlier: &Self, end: u64) -> impl Iterator<Item = Range<u64>> {
        let changed = self.pages.range(..end).filter(|(name, page)| earlier.pages.get(name) != Some(page));
        let ranges = changed.flat_map(|(_, page)| page.iter()).map(move |it| it.start..it.end.min(end));
        ranges.filter(|it| !it.is_empty() && !earlier.covers(it))
    }

    pub(crate) fn insert(&mut self, mut new: Range<u64>) {
        let touches = |one: &Range<u64>, other: &Range<u64>| one.start <= other.end && other.start <= one.end;
        for (_, page) in self.pages.range_mut(..=new.end).rev() {
            while let Some(at) = page.iter().position(|old| touches(old, &new)) {
                let old = Arc::make_mut(page).remove(at);
                new = new.start.min(old.start)..new.end.max(old.end);
            }
            if page.first().is_some_and(|first| first.start < new.start) {
                break;
            }
        }
        let name = self.pages.range(..=new.start).next_back().map_or(0, |(&name, _)| name);
        let page = Arc::make_mut(self.pages.entry(name).or_default());
        page.insert(page.partition_point(|old| old.start < new.start), new);
        if page.len() > RANGES_PER_PAGE {
            let upper = page.split_off(page.len() / 2);
            self.pages.insert(upper[0].start, Arc::new(upper));
        }
        self.pages.retain(|_, page| !page.is_empty());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_just_the_numbers_that_were_put_in_whatever_their_order() {
        let (mut record, mut truth) = (Deletions::default(), vec![false; 11_000]);
        for step in 0..3000 {
            let (earlier, start) = (record.clone(), step * 7919 % 10_007);
            let new = start..start + if step % 400 == 399 { 900 } else { 1 + step % 3 };
            let is_news = new.clone().any(|number| !truth[number as usize]);
            truth[new.start as usize..new.end as usize].fill(true);
            record.insert(new);
            assert_eq!(record.beyond(&earlier, u64::MAX).count(), usize::from(is_news));
            assert!(step % 100 != 99 || (0..).zip(&truth).all(|(number, &is_in)| record.contains(number) == is_in));
        }
    }

    #[test]
    fn it_grows_with_the_results_that_are_kept_and_not_with_those_that_have_gone() {
        let bytes = |record: &Deletions| record.pages.values().map(|it| crate::post::encode(it).len()).sum::<usize>();
        let (mut record, result_of) = (Deletions::default(), |job: u64| 400_000_000_000 + 10 * job);
        for job in 0..300_000 {
            record.insert(result_of(job) + 1..result_of(job + 1));
            if let Some(old) = job.checked_sub(1000) {
                record.insert(result_of(old)..result_of(old) + 1);
            }
        }
        assert!(bytes(&record) < 13_000 && record.pages.len() < 35);
        (299_000..300_000).for_each(|job| record.insert(result_of(job)..result_of(job) + 1));
        assert_eq!(bytes(&record), 13);
    }
}
