//! The one state machine of every [series](crate::SeriesRecord): batches, time steps given as edits, and simulations.
//!
//! - [`beginning`] finds a series again by what it is, and decides what a new attempt keeps.
//! - [`origin`] fixes the job that it starts from.
//! - [`conducting`] has each member made and read when its turn is near, and ends the series.
//! - [`places`] keeps jobs and their places in step, and hands a time step the result before it.
//! - [`stepping`] makes the steps of a simulation that repeat a forcing.
//! - [`release`] says when a member that is no longer wanted may go.
//! - [`retention`] deletes a member together with what was made for it.
//!
//! All that matters is in the record, so a new coordinator carries on from there.

mod beginning;
mod conducting;
mod origin;
mod places;
mod release;
mod retention;
mod stepping;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use conducting::Attempt;

use super::{Coordinator, requests::Answer};
use crate::{Change, JobId, Membership, Refusal, Reply, SeriesId, SeriesRecord, SeriesState, Time};

/// For the uploads of a user whose key only looks like a member's.
const GRACE: Duration = Duration::from_secs(20);

/// What one coordinator knows of the series, beyond their records.
#[derive(Default)]
pub(super) struct Conductor {
    attempts: BTreeMap<SeriesId, Attempt>,
    chores_given: u64,
    /// Those that wait for an absent site, each with advice.
    stranded: BTreeMap<SeriesId, String>,
    /// No batch has lost a job or ended since those with nothing left were last looked for.
    has_forgotten_all: bool,
    /// For each reader of each series, the first member that it has yet to read, and when it last said so.
    readers: BTreeMap<(SeriesId, u64), (u32, Time)>,
    /// When the released members are next looked at.
    next_look: Time,
    /// The released steps that are safer than any later one.
    pub outstaying: BTreeSet<JobId>,
}

impl Coordinator {
    /// Only an attempt that is running is changed. The answer is the series as it then is.
    pub(super) fn cancel_series(&mut self, id: SeriesId, attempt: u32) -> Answer {
        let series = self.series(id)?;
        if (series.spec.attempt, series.state) == (attempt, SeriesState::Running) {
            self.end_series(id, SeriesState::Cancelled, None);
        }
        Ok(self.agreed_series(id, |series| series.spec.attempt != attempt || series.is_over()))
    }

    pub(super) fn watch_series(&self, id: SeriesId, attempt: u32, from: u32) -> Answer {
        self.series(id)?;
        let series = self.ledger.agreed.series.get(&id).filter(|series| series.spec.attempt >= attempt);
        let news = series.map(|series| series.news(from));
        Ok(news.filter(|it| it.state != SeriesState::Running || !it.members.is_empty()).map(Reply::SeriesNews))
    }

    /// Drops what was being made for a series that has ended. Nobody will come back for it.
    fn drop_abandoned_drafts(&mut self, now: Time) {
        let (series, drafts) = (&self.ledger.wanted.series, &mut self.drafts);
        let has_ended = |id: SeriesId| series.get(&id).is_none_or(|it| it.state != SeriesState::Running);
        drafts.loads.retain(|_, load| !load.derivation.as_ref().and_then(|it| it.series()).is_some_and(has_ended));
        drafts.uploads.retain(|key, uploads| {
            now < uploads.asked_at + GRACE || !Membership::of_key(key).is_some_and(|(place, _)| has_ended(place.series))
        });
    }

    /// Its unfinished members are then cancelled, and no more models are made for it.
    fn end_series(&mut self, id: SeriesId, state: SeriesState, note: Option<String>) {
        let series = self.edit_series(id);
        (series.state, series.note) = (state, note);
        if state == SeriesState::Cancelled {
            let spec = series.spec.clone();
            self.note_change(Change::SeriesUndone(&spec));
        }
        self.conductor.has_forgotten_all = false;
    }

    pub(super) fn series(&self, id: SeriesId) -> Result<&SeriesRecord, Refusal> {
        let series = self.ledger.wanted.series.get(&id).map(|series| &**series);
        series.ok_or_else(|| Refusal::NotFound(format!("there is no series {id}")))
    }

    pub(super) fn edit_series(&mut self, id: SeriesId) -> &mut SeriesRecord {
        Arc::make_mut(self.ledger.edit().series.get_mut(&id).expect("it has been looked up"))
    }

    fn agreed_series(&self, id: SeriesId, is_ready: impl Fn(&SeriesRecord) -> bool) -> Option<Reply> {
        self.ledger.agreed.series.get(&id).filter(|series| is_ready(series)).cloned().map(Reply::Series)
    }
}
