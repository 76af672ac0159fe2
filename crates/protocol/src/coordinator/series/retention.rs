//! What a series keeps. It owns its members' jobs, their extracts and the models that were made for them.
//!
//! One write deletes a member's job with the models that only it needed, and stores any extract that takes its place.

use std::collections::BTreeSet;

use freewheel_model::Hash;

use crate::{
    Catalog, Change, JobId, JobState, Member, MemberInput, Membership, ModelId, Reference, Refusal, Reply, SeriesId,
    SeriesRecord, SeriesSpec, SeriesState, Target,
    coordinator::{Coordinator, requests::Answer},
    keys,
};

/// So many batches whose readers have discarded every member can still be told again.
const MOST_SPENT: usize = 16;

impl Coordinator {
    /// Releases a member that its reader is done with. A chain keeps its latest step.
    pub(in crate::coordinator) fn discard_member(
        &mut self,
        place: Membership,
        job: JobId,
        extract: Option<&str>,
    ) -> Answer {
        let stored = |catalog: &Catalog| {
            let series = catalog.series.get(&place.series).filter(|it| !it.is_latest_step(place.index))?;
            series
                .member(place.index)
                .filter(|it| it.job == job && it.outcome.is_some() && !it.is_deleted && !it.is_released)
        };
        if let Some(member) = stored(&self.ledger.wanted) {
            let has_room = self.series(place.series)?.spec.is_batch() && self.ledger.check_room_in_store().is_ok();
            let extract = extract.filter(|it| has_room && it.len() <= SeriesSpec::MOST_EXTRACT_BYTES);
            if let Some(extract) = extract.filter(|_| member.is_certified() && !member.has_extract) {
                self.keep_extract(place, member, extract);
            } else if !member.has_extract && self.series(place.series)?.spec.keeps_extracts() {
                // Nothing else has what was to be kept of it.
                return Ok(Some(Reply::Done));
            }
            self.release(place);
        }
        Ok(stored(&self.ledger.agreed).is_none().then_some(Reply::Done))
    }

    /// Notes that an attempt has been read to its end. If its reader `discards`, what earlier attempts left goes too.
    pub(in crate::coordinator) fn note_collection(&mut self, id: SeriesId, attempt: u32, discards: bool) -> Answer {
        let Some(series) = self.series(id).ok().filter(|series| series.spec.attempt == attempt) else {
            return Ok(Some(Reply::Done));
        };
        let discards = discards && series.is_over();
        if series.is_awaited {
            self.edit_series(id).is_awaited = false;
        }
        if discards && !(self.discard_strays(id) && self.delete_idle_models(id)) {
            return Ok(None);
        }
        let (agreed, wanted) = (&self.ledger.agreed, &self.ledger.wanted);
        let is_tidy = || Self::strays(agreed, id).is_empty() && agreed.models_of(id).eq(wanted.models_of(id));
        let is_noted = agreed.series.get(&id).is_none_or(|series| !series.is_awaited);
        Ok((is_noted && (!discards || is_tidy())).then_some(Reply::Done))
    }

    /// Deletes a batch that is over, with all that it owns. Its record goes last, so that this can be taken up again.
    pub(in crate::coordinator) fn delete_batch(&mut self, id: SeriesId) -> Answer {
        if let Some(batch) = self.ledger.wanted.series.get(&id).cloned() {
            if !batch.spec.is_batch() || !batch.is_over() {
                return Err(Refusal::Conflict(format!("{id} is not a batch that has ended; cancel it first")));
            }
            let kept = Vec::from_iter(batch.members.iter().flatten().filter(|it| !it.is_deleted).map(|it| it.job));
            let needed = |it: &Reference| matches!(it.target(), Target::Job(job) if kept.contains(&job));
            if let Some(reference) = self.ledger.wanted.references().find(needed) {
                return Err(reference.into());
            }
            self.note_change(Change::SeriesUndone(&batch.spec));
            let is_bare = self.discard_jobs(id, kept)
                && self.discard_strays(id)
                && self.delete_idle_models(id)
                && self.drop_extracts(id, |_| true);
            if is_bare {
                self.ledger.delete_series(id);
            }
        }
        Ok((!self.ledger.agreed.series.contains_key(&id)).then_some(Reply::Done))
    }

    /// A finished batch goes with the last of its jobs. If it has its readers' extracts, it stays for a while.
    pub(in crate::coordinator) fn forget_spent_batches(&mut self) {
        if self.conductor.has_forgotten_all || !self.ledger.has_room() {
            return;
        }
        let mut places = if self.ledger.check_room_in_store().is_ok() { MOST_SPENT } else { 0 };
        let mut spent = self.ledger.wanted.series.values().rev().filter(|it| it.is_spent() && it.readers.is_empty());
        let needless = spent.find(|batch| {
            let stays = places > 0 && batch.members.iter().flatten().any(|member| member.has_extract);
            places -= usize::from(stays);
            !stays
        });
        match needless.map(|batch| batch.id) {
            // Its readers must be able to see it end.
            Some(id) if !self.ledger.agreed.series.get(&id).is_some_and(|agreed| agreed.is_spent()) => {}
            Some(id) => {
                if self.discard_strays(id) && self.drop_extracts(id, |_| true) {
                    self.ledger.delete_series(id);
                }
            }
            None => self.conductor.has_forgotten_all = true,
        }
    }

    /// To be called before any job is deleted. Returns whether it has a place.
    pub(in crate::coordinator) fn note_deletion(&mut self, id: JobId) -> bool {
        let Some((place, member)) = self.place_with(id) else { return false };
        let outcome = member.outcome.or(self.job(id).map(|job| job.state));
        let series = &self.ledger.wanted.series[&place.series];
        // The same plan would then be solved again. A simulation needs only the latest of its steps for that.
        let is_missed = match series.spec.is_batch() {
            true => !(member.has_extract && series.spec.keeps_extracts()),
            false => series.is_latest_step(place.index),
        };
        if series.awaits_step_after(place.index) {
            self.end_series(place.series, SeriesState::Cancelled, None);
        } else if is_missed {
            self.note_change(Change::SeriesUndone(&series.spec.clone()));
        }
        self.note_member(place, Member { job: id, outcome, is_deleted: true, is_released: false, ..member });
        self.conductor.has_forgotten_all &= self.ledger.wanted.series[&place.series].state == SeriesState::Running;
        true
    }

    /// Deletes a member's job, and the series' models that it ran on, down to one that is still needed.
    pub(super) fn discard_job(&mut self, series: SeriesId, job: JobId) {
        let archived = || self.ledger.wanted.archive.get(job).map(|job| job.model);
        let mut model = self.job(job).map(|job| job.model).or_else(archived);
        let is_awaited =
            |(place, _): (Membership, _)| self.series(series).is_ok_and(|it| it.awaits_step_after(place.index));
        if self.place_with(job).is_some_and(is_awaited) || self.delete_job(job).is_err() {
            return;
        }
        while let Some(record) = model.and_then(|id| self.model(id).ok()).filter(|it| it.series() == Some(series)) {
            if self.is_needed_later(series, record.id) || self.delete_model(record.id).is_err() {
                break;
            }
            model = record.derivation.as_ref().map(|it| it.parent);
        }
    }

    fn is_needed_later(&self, series: SeriesId, model: ModelId) -> bool {
        let last = self.conductor.attempts.get(&series).and_then(|attempt| attempt.needed_until.get(&model));
        let Some((series, &last)) = self.series(series).ok().zip(last) else { return false };
        series.members.iter().take(last as usize + 1).rev().any(Option::is_none)
    }

    /// Deletes the series' models that no job uses, as far as one write has room. Returns whether none is left.
    pub(super) fn delete_idle_models(&mut self, series: SeriesId) -> bool {
        let mut idle = BTreeSet::from_iter(self.ledger.wanted.models_of(series));
        if !idle.is_empty() {
            let archived = self.ledger.wanted.archive.jobs().map(|job| job.model);
            self.jobs().map(|job| job.model).chain(archived).for_each(|model| _ = idle.remove(&model));
        }
        idle.into_iter().all(|model| {
            self.ledger.has_room() && {
                _ = self.delete_model(model);
                true
            }
        })
    }

    fn discard_jobs(&mut self, series: SeriesId, jobs: Vec<JobId>) -> bool {
        jobs.into_iter().all(|job| {
            self.ledger.has_room() && {
                self.discard_job(series, job);
                true
            }
        })
    }

    fn discard_strays(&mut self, series: SeriesId) -> bool {
        self.discard_jobs(series, Self::strays(&self.ledger.wanted, series))
    }

    /// The jobs of earlier attempts that have lost their places, and hold nothing that a user has asked to keep.
    fn strays(catalog: &Catalog, id: SeriesId) -> Vec<JobId> {
        let Some(series) = catalog.series.get(&id).filter(|series| series.spec.attempt > 0) else { return Vec::new() };
        let placed = BTreeSet::from_iter(series.members.iter().flatten().map(|member| member.job));
        let is_stray = |job: JobId, state: JobState| {
            state.has_ended() && state != JobState::Converged && job.0 > id.0 && !placed.contains(&job)
        };
        let recent = catalog.jobs.values().filter(|job| job.member.is_some_and(|member| member.series == id));
        let mut strays = Vec::from_iter(recent.filter(|job| is_stray(job.id, job.state)).map(|job| job.id));
        // The archive's index knows only the hash of a key.
        let archived = Vec::from_iter(catalog.archive.jobs().filter(|job| is_stray(job.id, job.state)));
        if !archived.is_empty() {
            let places = (0..series.spec.length).map(|index| Membership { series: id, index });
            let keys = places.flat_map(|place| (0..series.spec.attempt).map(move |attempt| place.key(attempt)));
            let keys = BTreeSet::from_iter(keys.map(|key| Hash::of(key.as_bytes())));
            strays.extend(archived.iter().filter(|job| keys.contains(&job.key)).map(|job| job.id));
        }
        strays
    }

    pub(super) fn keep_extract(&mut self, place: Membership, member: Member, extract: &str) {
        self.note_member(place, Member { has_extract: true, ..member });
        self.ledger.attach(keys::extract(place), Some(extract.to_owned().into()));
    }

    /// Deletes as many of these members' extracts as one write has room for. Returns whether none is left.
    pub(in crate::coordinator) fn drop_extracts(
        &mut self,
        series: SeriesId,
        is_needless: impl Fn(u32) -> bool,
    ) -> bool {
        let members = self.series(series).map(|series| series.members.clone()).unwrap_or_default();
        let members = (0..).zip(members).filter_map(|(index, member)| Some((Membership { series, index }, member?)));
        for (place, member) in members.filter(|(place, member)| member.has_extract && is_needless(place.index)) {
            if !self.ledger.has_room() {
                return false;
            }
            self.note_member(place, Member { has_extract: false, ..member });
            self.ledger.attach(keys::extract(place), None);
        }
        true
    }
}

impl SeriesRecord {
    /// Whether it is a chain in which no step after this one has been certified.
    fn is_latest_step(&self, index: u32) -> bool {
        self.spec.is_chain && !self.member(index.saturating_add(1)).is_some_and(|next| next.is_certified())
    }

    pub(crate) fn awaits_step_after(&self, index: u32) -> bool {
        let is_unmade = !(index + 1).is_multiple_of(self.spec.steps()) && self.member(index + 1).is_none();
        let may_be_certified = self.member(index).is_some_and(|it| it.is_certified() || it.outcome.is_none());
        self.state == SeriesState::Running && (self.is_latest_step(index) || is_unmade) && may_be_certified
    }

    pub(super) fn follows_a_failure(&self, index: u32) -> bool {
        let MemberInput::Member(before) = self.input_of(index) else { return false };
        self.member(before).is_some_and(|it| it.outcome.is_some() && !it.is_certified())
    }
}
