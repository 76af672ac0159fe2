//! When a member that is no longer wanted may go.
//!
//! Its plan or one of its readers *releases* it, and the record says so from then on. It is deleted once nothing
//! [refers](crate::Catalog::references) to it, every reader has got past it and, if it is a step of a chain, a later step
//! is [as safe](crate::coordinator::replacement). That may be long after the series has ended.

use std::{collections::BTreeSet, time::Duration};

use crate::{
    JobId, Member, Membership, Reply, SeriesId, SeriesRecord, Time,
    coordinator::{Coordinator, expiry::PAUSE, requests::Answer, sites::Sites},
};

/// A reader that is silent for this long has been killed, and not just paused or cut off.
const LONGEST_SILENCE: Duration = Duration::from_secs(600);
/// The same once its connection has been closed. Something in between may have done that, and then it speaks again.
const SILENCE_AFTER_HANGING_UP: Duration = Duration::from_secs(5);
/// Of one series. Beyond that, the one that has been silent for longest is dropped.
const MOST_READERS: usize = 64;

impl Coordinator {
    pub(super) fn release(&mut self, place: Membership) {
        let member = self.series(place.series).ok().and_then(|series| series.member(place.index));
        if let Some(member) = member.filter(|it| !it.is_deleted) {
            self.note_member(place, Member { is_released: true, ..member });
            self.conductor.next_look = Time::default();
        }
    }

    pub(in crate::coordinator) fn collect(
        &mut self,
        now: Time,
        id: SeriesId,
        reader: u64,
        from: Option<u32>,
    ) -> Answer {
        let Ok(mut readers) = self.series(id).map(|it| it.readers.clone()) else { return Ok(Some(Reply::Done)) };
        readers.remove(&reader);
        if let Some(from) = from {
            readers.retain(|&forerunner| forerunner as u32 != reader as u32);
            let heard_at = |other: &u64| self.conductor.readers.get(&(id, *other)).map(|&(_, heard_at)| heard_at);
            if let Some(silent) = readers.iter().copied().min_by_key(heard_at).filter(|_| readers.len() >= MOST_READERS)
            {
                readers.remove(&silent);
            }
            readers.insert(reader);
            self.conductor.readers.insert((id, reader), (from, now));
        }
        self.set_readers(id, readers);
        let agreed = self.ledger.agreed.series.get(&id);
        Ok(agreed.is_some_and(|it| it.readers.contains(&reader) == from.is_some()).then_some(Reply::Done))
    }

    pub(in crate::coordinator) fn see_off(&mut self, now: Time, id: SeriesId, reader: u64) -> Answer {
        let heard_at = self.conductor.readers.get(&(id, reader)).map_or(now, |&(_, heard_at)| heard_at);
        let is_reading = self.series(id).is_ok_and(|it| it.readers.contains(&reader));
        if is_reading && now < heard_at + SILENCE_AFTER_HANGING_UP {
            return Ok(None);
        }
        self.collect(now, id, reader, None)
    }

    pub(in crate::coordinator) fn note_progress(&mut self, now: Time, read: Membership, reader: u64) {
        let next = read.index.saturating_add(1);
        self.conductor.readers.entry((read.series, reader)).and_modify(|it| *it = (next.max(it.0), now));
    }

    fn set_readers(&mut self, id: SeriesId, readers: BTreeSet<u64>) {
        if self.ledger.wanted.series[&id].readers != readers {
            self.edit_series(id).readers = readers;
            (self.conductor.next_look, self.conductor.has_forgotten_all) = (Time::default(), false);
        }
    }

    /// One that an earlier coordinator admitted is taken to need every member, until it says otherwise.
    fn drop_silent_readers(&mut self, now: Time) {
        let heard = std::mem::take(&mut self.conductor.readers);
        for series in Vec::from_iter(self.ledger.wanted.series.values().filter(|it| !it.readers.is_empty()).cloned()) {
            let mut readers = series.readers.clone();
            readers.retain(|&reader| {
                let (from, heard_at) = heard.get(&(series.id, reader)).copied().unwrap_or((0, now));
                self.conductor.readers.insert((series.id, reader), (from, heard_at));
                now < heard_at + LONGEST_SILENCE
            });
            if self.ledger.has_room() {
                self.set_readers(series.id, readers);
            }
        }
    }

    pub(in crate::coordinator) fn delete_released_members(&mut self, now: Time, sites: &Sites) {
        if now < self.conductor.next_look {
            return;
        }
        self.drop_silent_readers(now);
        self.conductor.next_look = now + PAUSE;
        let (mut due, mut outstaying) = (Vec::new(), BTreeSet::new());
        for series in self.ledger.wanted.series.values().filter(|it| it.released().next().is_some()) {
            let readers = self.conductor.readers.range((series.id, 0)..=(series.id, u64::MAX));
            let unread = readers.map(|(_, &(from, _))| from).min().unwrap_or(u32::MAX);
            outstaying.extend(self.irreplaceable_steps(series, sites));
            let read = series.released().filter(|&(index, _)| index < unread || !series.spec.keeps(index));
            due.extend(read.filter(|(_, it)| !outstaying.contains(&it.job)).map(|(_, it)| (series.id, it.job)));
        }
        self.conductor.outstaying = outstaying;
        for (series, job) in due {
            if !self.ledger.has_room() {
                self.conductor.next_look = now;
                break;
            }
            self.discard_job(series, job);
        }
    }

    /// The released steps of a chain that are safer than every later step which stays.
    fn irreplaceable_steps(&self, series: &SeriesRecord, sites: &Sites) -> Vec<JobId> {
        let stored = series.members.iter().flatten().filter(|it| it.is_certified() && !it.is_deleted);
        let steps = Vec::from_iter(stored.take_while(|_| series.spec.is_chain).skip_while(|it| !it.is_released));
        let standings = self.standings(sites, &steps.iter().map(|step| step.job).collect());
        let mut staying = Vec::<&Member>::new();
        for step in steps.into_iter().rev() {
            if !step.is_released || !staying.iter().rev().any(|later| standings.is_as_safe(later.job, step.job)) {
                staying.push(step);
            }
        }
        staying.into_iter().filter(|step| step.is_released).map(|step| step.job).collect()
    }
}
