//! Requests wait here until they can be answered truthfully.

use std::time::Duration;

use super::{Coordinator, sites::Sites};
use crate::{
    ClusterView, JobRecord, Refusal, Reply, Request, Time, User,
    notice::{Count, Roll},
    post::Errand,
};

/// A worker repeats a request for as long as its client waits, so one that is not repeated is given up.
const FORGET_AFTER: Duration = Duration::from_secs(4);
/// A copy of a request may come long after its answer. Were it carried out again, it could bring back a deleted job.
const REMEMBER_FOR: Duration = Duration::from_secs(60);
const MOST_WAITING: usize = 10_000;

/// `Ok(None)` means not yet.
pub(super) type Answer = Result<Option<Reply>, Refusal>;

pub(super) struct Waiting {
    errand: Errand,
    user: Option<User>,
    repeated_at: Time,
    /// How many writes had begun when it came.
    writes_before: u64,
    /// That which was called then, if the answer tells of the catalog.
    roll: Option<Roll>,
    reply: Option<Result<Reply, Refusal>>,
}

impl Coordinator {
    pub fn receive(&mut self, now: Time, mut errand: Errand, call_roll: impl FnOnce() -> Roll) {
        let mut user = None;
        if let Some(Request::By(asker, request)) = errand.request.take_if(|it| matches!(it, Request::By(..))) {
            (user, errand.request) = (Some(asker), Some(*request));
        }
        let (key, writes_before) = ((errand.asker, errand.incarnation, errand.id), self.ledger.writes_begun);
        if self.waiting.len() < MOST_WAITING {
            let reply = self.replies.get(&key).map(|(_, reply)| reply.clone());
            let begin = || {
                let roll = errand.request.as_ref().is_some_and(Request::is_of_the_catalog).then(call_roll);
                Waiting { errand, user, repeated_at: now, writes_before, roll, reply }
            };
            self.waiting.entry(key).or_insert_with(begin).repeated_at = now;
        }
    }

    pub(super) fn answer_requests(&mut self, now: Time, sites: &Sites, count: &Count) -> Vec<Errand> {
        let mut answered = Vec::new();
        if now >= self.replies_swept_at + FORGET_AFTER {
            self.replies.retain(|_, (when, _)| now < *when + REMEMBER_FOR);
            self.replies_swept_at = now;
        }
        // A refusal may end a draft. It is for all who wait for that draft, and not just one whose client has gone.
        let mut refused: Vec<(Request, Refusal)> = Vec::new();
        for (key, mut waiting) in std::mem::take(&mut self.waiting) {
            let request = waiting.errand.request.as_ref().expect("only requests wait");
            let is_current = self.ledger.writes_confirmed > waiting.writes_before;
            let needs_room = match request {
                Request::EndChore { outcome, .. } => outcome.leaves_an_extract(),
                _ => matches!(
                    request,
                    Request::BeginLoad { .. }
                        | Request::FinishLoad { .. }
                        | Request::Submit(_)
                        | Request::BeginSeries(_)
                ),
            };
            if let Some((_, refusal)) = refused.iter().find(|(refused, _)| refused == request) {
                waiting.reply.get_or_insert(Err(refusal.clone()));
            } else if needs_room && !is_current && self.ledger.check_room_in_store().is_err() {
                // Room may have been made since the store was last measured, and a write measures it again.
                if self.ledger.writes_begun == waiting.writes_before {
                    self.ledger.touch();
                }
            } else if waiting.reply.is_none() && self.ledger.has_room() {
                waiting.reply = self.evaluate_for(now, waiting.user.as_ref(), request, sites).transpose();
                if let Some(Err(refusal @ (Refusal::Storage(_) | Refusal::Defect(_)))) = &waiting.reply {
                    refused.push((request.clone(), refusal.clone()));
                }
            }
            if let Some(Ok(Reply::Job(job))) = &mut waiting.reply {
                self.bring_up_to_date(job);
            }
            // A deposed coordinator may not know it, and would tell of a catalog that has moved on. So it answers only
            // after a write that began later than the request, unless the answer cannot be out of date.
            let is_timeless = matches!(
                request,
                Request::Watch { .. }
                    | Request::WatchSeries { .. }
                    | Request::Collect { from: Some(_), .. }
                    | Request::EndChore { .. }
                    | Request::Cluster
                    | Request::Losses { .. }
                    | Request::Safety(_)
                    | Request::BeginUpload { .. }
                    | Request::Make(_)
                    | Request::WatchMaking(_)
                    | Request::KeepMaking(_)
                    | Request::EndMaking(_)
                    | Request::Reach(_)
                    | Request::MayStore(_)
            );
            // Nor does such a write prove it on a store that was put back. The voters are asked at the same time.
            let is_vouched_for = || waiting.roll.is_none_or(|roll| count.vouched(roll).is_some());
            match waiting.reply.take() {
                Some(reply) if (is_current && is_vouched_for()) || (is_timeless && reply.is_ok()) => {
                    if !is_timeless && self.replies.len() < MOST_WAITING {
                        self.replies.insert(key, (now, reply.clone()));
                    }
                    let lineage = request.is_of_the_catalog().then(|| self.ledger.agreed.lineage.clone());
                    answered.push(Errand { lineage, ..waiting.errand.answered(reply) })
                }
                reply if now < waiting.repeated_at + FORGET_AFTER => {
                    if reply.is_some() && self.ledger.writes_begun == waiting.writes_before {
                        self.ledger.touch();
                    }
                    self.waiting.insert(key, Waiting { reply, ..waiting });
                }
                _ => {}
            }
        }
        answered
    }

    /// The other requests are dropped, and will be repeated.
    pub(super) fn answer_monitors(&mut self, now: Time, sites: &Sites) -> Vec<Errand> {
        let errands = std::mem::take(&mut self.waiting).into_values().map(|waiting| waiting.errand);
        let answer = |errand: Errand| {
            let request = errand
                .request
                .as_ref()
                .filter(|it| matches!(it, Request::Cluster | Request::Losses { .. } | Request::Safety(_)))?;
            let reply = self.evaluate(now, None, request, sites).transpose()?;
            Some(errand.answered(reply))
        };
        errands.filter_map(answer).collect()
    }

    /// A write that was in flight when the reply was decided may have been seen by the client before it asked.
    /// The reply follows it at once, since the next write may take the job to the archive, or delete it.
    fn bring_up_to_date(&self, job: &mut JobRecord) {
        if let Some(Reply::Job(newer)) = self.agreed_job(job.id, |agreed| agreed.version > job.version) {
            *job = *newer;
        }
    }

    pub(super) fn evaluate(&mut self, now: Time, asker: Option<&str>, request: &Request, sites: &Sites) -> Answer {
        match request {
            Request::BeginLoad { name, layout, gallery, derivation, units, follows, twin_of } => {
                self.check_load_not_late(name, gallery, *follows)?;
                self.begin_load(now, name, layout, gallery, (derivation, units, *twin_of), sites)
            }
            Request::FinishLoad { model, uploaded } => self.finish_load(now, *model, uploaded, sites),
            Request::Reach(model) => self.check_reach(now, *model, sites).map(|()| Some(Reply::Done)),
            Request::DeleteModel(model) => self.delete_model(*model),
            Request::HoldName { request, number } => self.hold_name(*request, *number),
            Request::BeginUpload { key, model } => self.begin_upload(now, key, *model, sites),
            Request::Make(making) => self.begin_making(now, making, sites),
            Request::WatchMaking(nonce) => self.watch_making(now, *nonce),
            Request::KeepMaking(nonce) => self.keep_making(now, *nonce),
            Request::EndMaking(nonce) => {
                self.drafts.makings.remove(nonce);
                Ok(Some(Reply::Done))
            }
            Request::Submit(spec) => self.submit(now, spec, sites),
            Request::Watch { job, after_version } => self.watch(*job, *after_version),
            Request::Cancel(job) => self.cancel(*job),
            Request::DeleteUnclaimed { follows } => self.delete_unclaimed(*follows),
            Request::DeleteJob(job) => self.delete_job(*job),
            Request::BeginSeries(request) => self.begin_series(request, asker),
            Request::WatchSeries { series, attempt, from } => self.watch_series(*series, *attempt, *from),
            Request::EndChore { series, chore, outcome } => self.hear_of_chore(now, *series, *chore, outcome),
            Request::Collect { series, reader, from } => self.collect(now, *series, *reader, *from),
            Request::HungUp { series, reader } => self.see_off(now, *series, *reader),
            Request::DiscardMember { member, job, extract, reader } => {
                reader.iter().for_each(|&reader| self.note_progress(now, *member, reader));
                self.discard_member(*member, *job, extract.as_deref())
            }
            Request::Collected { series, attempt, discards } => self.note_collection(*series, *attempt, *discards),
            Request::CancelSeries { series, attempt } => self.cancel_series(*series, *attempt),
            Request::DeleteBatch(series) => self.delete_batch(*series),
            Request::Cluster => {
                // The first is the one whose blocks the leads tell of.
                let mut running = self.running_by_claim(sites);
                running.sort_by_key(|(claim, id)| std::cmp::Reverse((*claim, self.runs[id].layout.active())));
                let activities = running.iter().map(|(_, id)| self.runs[id].activity(now)).collect();
                Ok(Some(Reply::Cluster(ClusterView {
                    coordinator: self.me,
                    sites: self.site_views(sites),
                    activities,
                    voters: self.election.attendance.clone(),
                })))
            }
            Request::Losses { enrolled_sites } => {
                Ok(Some(Reply::Losses(self.losses(sites, enrolled_sites.as_deref()))))
            }
            Request::Safety(job) => Ok(Some(Reply::Safety(self.safety(sites, *job)))),
            Request::SetToken { name, token, replaces, follows } => self.set_token(name, *token, *replaces, *follows),
            Request::MayStore(_) => Ok(Some(Reply::Done)),
            Request::By(..) => Err(invalid("a request has only one user")),
            Request::Workers { .. }
            | Request::Guests { .. }
            | Request::Locate { .. }
            | Request::Copies { .. }
            | Request::Witness(_)
            | Request::Vouch => {
                unreachable!("leads answer these")
            }
        }
    }
}

pub(super) fn invalid(error: impl ToString) -> Refusal {
    Refusal::Invalid(error.to_string())
}

pub(super) fn check_name(what: &str, name: &str) -> Result<(), Refusal> {
    let fits = (1..=200).contains(&name.len()) && !name.chars().any(char::is_control);
    fits.then_some(()).ok_or_else(|| Refusal::Invalid(format!("{what} must have 1 to 200 printable characters")))
}
