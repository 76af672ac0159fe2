//! What a *batch* needs beyond any [series](super::series): its members stand alone, so each may fail by itself, and may
//! leave an extract in place of its result.

use super::{Coordinator, requests::Answer};
use crate::{
    Change, JobId, Member, Membership, Refusal, Reply, SeriesId, SeriesRecord, SeriesSpec, SeriesState, Start, keys,
};

impl Coordinator {
    /// The first extract of a member stands. One that comes for another job than the member's is dropped.
    pub(super) fn note_extract(
        &mut self,
        place: Membership,
        attempt: u32,
        job: Option<JobId>,
        extract: &str,
    ) -> Answer {
        let SeriesRecord { spec, .. } = self.series(place.series)?;
        if spec.is_chain || extract.len() > SeriesSpec::MOST_EXTRACT_BYTES {
            let most = SeriesSpec::MOST_EXTRACT_BYTES;
            return Err(Refusal::Invalid(format!("only a batch has extracts, of {most} bytes at most")));
        }
        let member = match (job, self.series(place.series)?.member(place.index)) {
            (None, None) if self.is_vacant(place) => Some(Member::REFUSED),
            (Some(job), Some(member)) if member.job == job && member.outcome.is_some() && !member.has_extract => {
                Some(Member { has_extract: true, ..member })
            }
            _ => None,
        };
        if let Some(member) = member.filter(|_| spec.attempt == attempt) {
            self.note_member(place, member);
            self.ledger.attach(keys::extract(place), Some(extract.to_owned().into()));
        }
        // The caller will delete the job next, so the answer must wait for the very write that has the extract.
        let [wanted, agreed] = [&self.ledger.wanted, &self.ledger.agreed].map(|catalog| {
            let member = catalog.series.get(&place.series).and_then(|series| series.member(place.index));
            member.is_some_and(|member| member.has_extract)
        });
        match (wanted, agreed) {
            (false, _) => Err(Refusal::Conflict(format!("member {} has another job by now", place.index))),
            (true, agreed) => Ok(agreed.then_some(Reply::Done)),
        }
    }

    /// A running batch whose tolerance is measured from this job's result. Any other can do without its start.
    pub(super) fn batch_that_needs(&self, job: JobId) -> Option<&SeriesRecord> {
        let mut series = self.ledger.wanted.series.values().map(|series| &**series);
        series.find(|it| it.state == SeriesState::Running && it.spec.start == Some(Start { job, is_needed: true }))
    }

    pub(super) fn delete_batch(&mut self, id: SeriesId) -> Answer {
        if let Ok(batch) = self.series(id) {
            if batch.spec.is_chain || !batch.is_over() {
                return Err(Refusal::Conflict(format!("{id} is not a batch that has ended; cancel it first")));
            }
            self.note_change(Change::SeriesUndone(&batch.spec.clone()));
            if self.drop_extracts(id, |_| true) {
                self.ledger.delete_series(id);
            }
        }
        Ok((!self.ledger.agreed.series.contains_key(&id)).then_some(Reply::Done))
    }

    /// Deletes as many of these members' extracts as one write has room for. Returns whether none is left.
    pub(super) fn drop_extracts(&mut self, series: SeriesId, is_needless: impl Fn(&Member) -> bool) -> bool {
        let members = self.series(series).map(|series| series.members.clone()).unwrap_or_default();
        let members = (0..).zip(members).filter_map(|(index, member)| Some((Membership { series, index }, member?)));
        for (place, member) in members.filter(|(_, member)| member.has_extract && is_needless(member)) {
            if !self.ledger.has_room() {
                return false;
            }
            self.note_member(place, Member { has_extract: false, ..member });
            self.ledger.attach(keys::extract(place), None);
        }
        true
    }

    /// A finished batch goes with the last of its jobs, unless it has extracts.
    pub(super) fn forget_empty_batches(&mut self) {
        let is_gone = |member: &Member| member.is_deleted && !member.has_extract;
        let is_empty = |batch: &SeriesRecord| {
            !batch.spec.is_chain && batch.state == SeriesState::Finished && batch.members.iter().flatten().all(is_gone)
        };
        let empty = self.ledger.agreed.series.values().find(|batch| is_empty(batch)).map(|batch| batch.id);
        if let Some(id) = empty.filter(|&id| self.series(id).is_ok_and(is_empty) && self.ledger.has_room()) {
            self.ledger.delete_series(id);
        }
    }
}
