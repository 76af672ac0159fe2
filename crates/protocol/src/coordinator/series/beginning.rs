//! Beginning a series, or another attempt at it.

use std::{collections::BTreeSet, sync::Arc};

use super::origin::Search;
use crate::{
    Change, Keep, Making, Member, Priority, Refusal, SeriesId, SeriesRecord, SeriesRequest, SeriesSpec, SeriesState,
    coordinator::{
        Coordinator,
        requests::{Answer, check_name},
    },
    keys,
};

impl Coordinator {
    /// The same work again goes on from the answers that it has. Other work takes the name of a series that has ended.
    pub(in crate::coordinator) fn begin_series(&mut self, request: &SeriesRequest, asker: Option<&str>) -> Answer {
        self.check_spec(&request.spec)?;
        let (mut spec, all) = (request.spec.as_recorded(), &self.ledger.wanted.series);
        let named = all.values().find(|series| series.spec.name == spec.name);
        let former = named.or(request.extends.and_then(|(id, _)| all.get(&id))).cloned();
        let is_extended = |it: &SeriesRecord| {
            request.extends == Some((it.id, it.spec.length))
                && (it.spec.model, it.spec.is_chain, it.spec.is_batch()) == (spec.model, true, spec.is_batch())
                // A simulation may also go on at another pace.
                && (it.spec.length < spec.length || it.spec.length == spec.length && !spec.is_batch())
        };
        let same = former.as_deref().filter(|it| it.spec.is_same_work(&spec) || is_extended(it));
        let Search::Found(is_outdated) = self.has_outlived_its_origin(request, asker, same)? else { return Ok(None) };
        let same = same.filter(|_| !is_outdated);

        let mut members = same.map_or_else(Vec::new, |same| worth_keeping(same, request));
        if let Some(same) = same.filter(|same| same.spec.length == spec.length) {
            let wants_again = same.members.iter().flatten().any(|member| request.again.contains(&member.job));
            let has_all = members == same.members;
            match same.state {
                // It is about to end, and can then be tried again.
                SeriesState::Running if same.has_all_outcomes() && !has_all => return Ok(None),
                SeriesState::Running if !wants_again => return Ok(self.join(same, request)),
                SeriesState::Finished if has_all => return Ok(self.join(same, request)),
                _ => {}
            }
        }
        let is_running = former.as_ref().is_some_and(|it| it.state == SeriesState::Running);
        // One whose steps are sent may have been abandoned, so it gives way, but only once the new one has been admitted.
        if is_running && same.is_none() && former.as_ref().is_some_and(|it| it.spec.making() != Making::Sent) {
            return Err(Refusal::Conflict(format!("{} is running with other options; cancel that first", spec.name)));
        }
        self.ledger.wanted.check_follows(Change::SeriesUndone(&spec), request.follows)?;
        if !is_running && former.as_ref().is_some_and(|it| !it.is_over()) {
            return Ok(None);
        }
        self.ledger.check_room_in_store()?;
        // Only its plan knows its priority.
        self.check_room_in_queue(Priority::Low)?;
        members.resize(spec.length as usize, None);
        let Search::Found(start) = self.fix_origin(request, asker, same, members[0])? else { return Ok(None) };
        // Its extracts are numbered as the new members' would be.
        let is_needless = |index: u32| members.get(index as usize).is_none_or(Option::is_none);
        if former.as_ref().is_some_and(|it| !is_outdated && !self.drop_extracts(it.id, is_needless)) {
            return Ok(None);
        }

        (spec.start, spec.attempt) = (start, former.as_ref().map_or(0, |it| it.spec.attempt + 1));
        for &index in request.spared.iter().filter(|&&index| index < spec.length && !spec.is_chain) {
            members[index as usize].get_or_insert(Member::SPARED);
        }
        let id = same.map_or_else(|| SeriesId(self.ledger.take_number()), |same| same.id);
        if let Some(former) = former.as_ref().filter(|former| former.id != id) {
            self.give_up_name(former, is_outdated);
        }
        // A request for the shorter chain that comes late must not take its name back.
        if let Some(shorter) = same.filter(|same| !same.spec.is_same_work(&spec)) {
            self.note_change(Change::SeriesUndone(&shorter.spec));
        }
        let (state, is_awaited) = (SeriesState::Running, request.is_awaited);
        let moved_to = same.and_then(|same| same.moved_to).filter(|_| is_running);
        let owner = same.and_then(|same| same.owner.clone());
        let readers = same.map(|same| same.readers.clone()).unwrap_or_default();
        if wants_results_kept(request) {
            keep_all(&mut members);
        }
        self.record_attempt(
            SeriesRecord { id, owner, spec, state, note: None, members, moved_to, is_awaited, readers },
            &request.spec.plan,
        );
        Ok(None)
    }

    /// Answers with an attempt that needs no change. One that was begun with no account of its inputs gets this one.
    fn join(&mut self, series: &SeriesRecord, request: &SeriesRequest) -> Option<crate::Reply> {
        let asked = &request.spec;
        if wants_results_kept(request) && series.released().next().is_some() {
            keep_all(&mut self.edit_series(series.id).members);
        }
        if series.spec.inputs.is_empty() && !asked.inputs.is_empty() {
            self.edit_series(series.id).spec.inputs.clone_from(&asked.inputs);
            return None;
        }
        self.agreed_series(series.id, |agreed| agreed.spec == series.spec)
    }

    /// Steps from an earlier night stay a series, which can be read and deleted as a whole.
    fn give_up_name(&mut self, series: &SeriesRecord, stays: bool) {
        if stays {
            self.edit_series(series.id).spec.name = format!("batch {}", series.id);
        } else {
            self.note_change(Change::SeriesUndone(&series.spec));
            self.ledger.delete_series(series.id);
        }
    }

    fn record_attempt(&mut self, record: SeriesRecord, plan: &str) {
        // A batch is cancelled by its number, which nobody has before its first attempt.
        if !record.spec.is_batch() || record.spec.attempt > 0 {
            self.note_change(Change::SeriesBegun(&record.spec));
        }
        self.ledger.count_bytes(record.most_stored_bytes());
        if record.spec.is_batch() {
            self.ledger.attach(keys::plan(record.id), Some(plan.to_owned().into()));
        }
        self.drafts.give_up(|draft| draft.record.member.is_some_and(|member| member.series == record.id));
        self.ledger.edit().series.insert(record.id, Arc::new(record));
    }

    fn check_spec(&self, spec: &SeriesSpec) -> Result<(), Refusal> {
        check_name("the name of a series", &spec.name)?;
        self.model(spec.model)?;
        // A worker by itself has its store in memory.
        let is_too_large = self.copies > 1 && spec.plan.len() + spec.inputs.len() > SeriesSpec::MOST_PLAN_BYTES;
        if !(1..=SeriesSpec::MOST_MEMBERS).contains(&spec.length) {
            Err(Refusal::Invalid(format!("a series must have from 1 to {} members", SeriesSpec::MOST_MEMBERS)))
        } else if is_too_large {
            Err(Refusal::Invalid(format!(
                "the plan of a series may have {} bytes at most",
                SeriesSpec::MOST_PLAN_BYTES
            )))
        } else {
            Ok(())
        }
    }
}

/// Scenarios that are asked for without `--discard` stay, though an earlier command was done with them.
fn wants_results_kept(request: &SeriesRequest) -> bool {
    !request.spec.is_chain && !request.takes_extracts && !request.spec.keeps_extracts()
}

fn keep_all(members: &mut [Option<Member>]) {
    members.iter_mut().flatten().for_each(|member| member.is_released = false);
}

/// The members that a new attempt need not solve again. A chain can go on only from heads that are still there.
fn worth_keeping(former: &SeriesRecord, request: &SeriesRequest) -> Vec<Option<Member>> {
    let (again, conduct) = (BTreeSet::from_iter(&request.again), request.spec.conduct.as_ref());
    let takes_extracts = request.takes_extracts || conduct.is_some_and(|it| it.keep == Keep::Extracts);
    // Whoever sends steps knows only the keys of the present attempt.
    let goes_on = former.state == SeriesState::Running && former.spec.making() != Making::Sent;
    let serves = |member: &Member| {
        let is_there = !member.is_deleted || member.has_extract && takes_extracts || !former.spec.is_batch();
        (member.is_certified() && is_there || member.outcome.is_none() && goes_on) && !again.contains(&member.job)
    };
    let members = former.members.iter().map(|member| member.filter(serves));
    if !former.spec.is_chain {
        let mut members = Vec::from_iter(members);
        let is_broken = |(kept, had): &(&mut [Option<Member>], &[Option<Member>])| {
            if goes_on { kept != had } else { kept.contains(&None) }
        };
        let steps = former.spec.steps() as usize;
        members
            .chunks_mut(steps)
            .zip(former.members.chunks(steps))
            .filter(is_broken)
            .for_each(|(kept, _)| kept.fill(None));
        return members;
    }
    // A step may have been acknowledged before the one that it follows.
    let mut steps = Vec::from_iter(members.zip(&former.members).take_while(|(kept, had)| kept == *had).map(|it| it.0));
    let latest = steps.iter().flatten().rfind(|step| step.is_certified());
    if latest.is_some_and(|step| step.is_deleted) {
        // A simulation that has lost its latest step begins anew, which is how its user has deleted steps solved again.
        let stored = steps.iter().rposition(|step| step.is_some_and(|it| it.is_certified() && !it.is_deleted));
        steps.truncate(stored.filter(|_| former.spec.is_batch()).map_or(0, |at| at + 1));
    }
    steps
}
