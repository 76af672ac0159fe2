//! Taking each running series to its end.
//!
//! Making a member takes several trips between sites, so it is asked for a little ahead of its turn, while earlier members
//! are solved. Decisions follow from the committed record alone. What is kept here only stops a chore from being given twice.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use super::stepping::{Foresight, Marches};
use crate::{
    Catalog, Chore, ChoreFailure, ChoreId, ChoreOutcome, ChoreWork, Conduct, Gravity, JobId, JobState, Keep, Making,
    Member, MemberInput, Membership, ModelId, Refusal, Reply, SeriesId, SeriesRecord, SeriesSpec, SeriesState, Time,
    coordinator::{Coordinator, queue::PLACES_PER_SERIES, requests::Answer},
};

/// An obstacle such as a full disk does not go away in a moment.
const OBSTACLE_PAUSE: Duration = Duration::from_secs(2);
/// Repeating a paused member's submission makes its data again, which may not be what it lacks.
const REPEAT_PAUSE: Duration = Duration::from_secs(10);
/// The one that is being solved, and two more, since making a step may take longer than solving one.
const MOST_STEPS_AHEAD: u32 = 3;
/// A series whose members have all ended waits so long for those that it does not keep to go, and no longer.
const TIME_TO_TIDY: Duration = Duration::from_secs(10);
const MOST_NOTE_BYTES: usize = 16 << 10;

/// One attempt at one series, on one model.
pub(super) struct Attempt {
    pub number: u32,
    model: ModelId,
    /// Nothing more is to be done for the members before this.
    front: u32,
    /// The members before this have been released.
    unread: u32,
    /// When the front reached the end.
    done_at: Option<Time>,
    chores: BTreeMap<Purpose, Standing>,
    /// For each of the series' own models, the last member that is known to need it.
    pub needed_until: BTreeMap<ModelId, u32>,
    pub foresight: Foresight,
    pub marches: Marches,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Purpose {
    Make(u32),
    Repeat(u32),
    Read(u32),
    /// The steps from this one on.
    Foresee(u32),
    Describe,
}

struct Standing {
    /// While it is under way.
    chore: Option<Chore>,
    /// The member whose turn it was when the chore was given.
    turn: u32,
    ended_at: Time,
    /// What went wrong the last time.
    failure: Option<ChoreFailure>,
}

/// One look at one series.
struct Pass<'a> {
    now: Time,
    series: &'a SeriesRecord,
    /// The first member that is still being worked on.
    turn: u32,
}

enum Verdict {
    /// With what stands in its way.
    Running(Option<String>),
    Finished,
    Failed(Option<String>),
}

impl Coordinator {
    /// All that are under way.
    pub fn chores(&self) -> impl Iterator<Item = &Chore> + Clone {
        self.conductor
            .attempts
            .values()
            .flat_map(|it| it.chores.values().filter_map(|standing| standing.chore.as_ref()))
            .chain(self.rescues.chores())
    }

    pub(in crate::coordinator) fn next_chore(&mut self) -> ChoreId {
        self.conductor.chores_given += 1;
        (self.ledger.term, self.conductor.chores_given - 1)
    }

    pub(in crate::coordinator) fn conduct_series(&mut self, now: Time) {
        let standing = |it: &SeriesRecord| (it.state == SeriesState::Running).then(|| (it.spec.attempt, it.model()));
        let is_committed = |it: &&Arc<SeriesRecord>| {
            standing(it).is_some() && self.series(it.id).is_ok_and(|wanted| standing(wanted) == standing(it))
        };
        let running = Vec::from_iter(self.ledger.agreed.series.values().filter(is_committed).cloned());
        let mut former = std::mem::take(&mut self.conductor.attempts);
        for series in running {
            // What was under way for a batch that has moved would wait for the site that it has left.
            let (number, model) = (series.spec.attempt, series.model());
            let attempt = former.remove(&series.id).filter(|it| (it.number, it.model) == (number, model));
            let (chores, needed_until, foresight, marches) = Default::default();
            let attempt = attempt.unwrap_or(Attempt {
                number,
                model,
                front: 0,
                unread: 0,
                done_at: None,
                chores,
                needed_until,
                foresight,
                marches,
            });
            self.conductor.attempts.insert(series.id, attempt);
            let verdict = self.conduct(now, &series);
            self.record_verdict(series.id, verdict);
        }
        self.drop_abandoned_drafts(now);
    }

    fn conduct(&mut self, now: Time, series: &SeriesRecord) -> Verdict {
        let mut pass = Pass { now, series, turn: self.attempt(series.id).front };
        let Some(conduct) = &series.spec.conduct else {
            if self.series(series.id).is_ok_and(|wanted| wanted.spec.conduct.is_none()) {
                self.see_to(&pass, Purpose::Describe, || ChoreWork::Describe);
            }
            return Verdict::Running(None);
        };
        let (mut room, mut note) = (self.room_in_window(series, conduct), None);
        let (mut reads, mut next, mut steps_ahead) = (conduct.window, pass.turn, 0);
        let marching = self.marching_steps(series.id);
        while next < series.spec.length {
            let (index, member) = (next, series.member(next));
            let is_open = member.is_none_or(|it| it.outcome.is_none());
            // The workers are past the first step that has yet to be judged, and a repeat takes no room.
            if is_open && index < marching.end && (index <= marching.start || member.is_none()) {
                next += 1;
                continue;
            } else if member.is_none() && self.must_be_made(series, index) != Some(true) {
                break;
            }
            steps_ahead = u32::from(is_open) + if index.is_multiple_of(series.spec.steps()) { 0 } else { steps_ahead };
            // The scenarios of a batch go through their steps side by side.
            next = (index + 1).next_multiple_of(if steps_ahead < MOST_STEPS_AHEAD { 1 } else { series.spec.steps() });
            match member {
                Some(member) if member.outcome.is_some() => {
                    if series.spec.is_chain && !member.is_certified() {
                        return Verdict::Failed(None);
                    }
                    let is_done = self.retire(&pass, &conduct.keep, index, member, &mut reads);
                    let attempt = self.attempt(series.id);
                    attempt.front += u32::from(is_done && attempt.front == index);
                    pass.turn += u32::from((is_done || series.spec.is_chain) && pass.turn == index);
                }
                Some(member) => {
                    room = room.saturating_sub(1);
                    self.repeat_if_paused(&pass, index, member.job);
                }
                None if room == 0 => break,
                None => {
                    room -= 1;
                    match self.make(&pass, conduct, index) {
                        Verdict::Running(obstacle) => note = note.or(obstacle.filter(|_| index == pass.turn)),
                        ended => return ended,
                    }
                }
            }
        }
        let unforeseen = self.attempt(series.id).foresight.wanted(pass.turn, series.spec.length);
        if let Some(steps) = unforeseen.filter(|_| series.is_made_ahead()) {
            self.see_to(&pass, Purpose::Foresee(steps.start), || ChoreWork::Foresee { steps });
        }
        let Attempt { front, chores, done_at, .. } = self.attempt(series.id);
        chores.retain(|purpose, standing| standing.chore.is_some() || purpose.index() >= *front);
        if *front < series.spec.length {
            return Verdict::Running(note);
        }
        let may_wait = now < *done_at.get_or_insert(now) + TIME_TO_TIDY;
        let is_tidy = self.ledger.wanted.series[&series.id].released().all(|(index, _)| series.spec.keeps(index));
        if is_tidy || !may_wait { Verdict::Finished } else { Verdict::Running(note) }
    }

    /// How many members may be unfinished. Those of a paced series count until its reader has discarded them.
    pub(super) fn room_in_window(&mut self, series: &SeriesRecord, conduct: &Conduct) -> u32 {
        if !conduct.is_paced {
            // Members that run side by side tend to end together, so each needs one more to be ready.
            let is_its =
                |job: &&JobId| self.job(**job).and_then(|it| it.member).is_some_and(|it| it.series == series.id);
            let beside = self.runs.keys().filter(is_its).skip(1).count() as u32;
            return (conduct.window + 2 * beside).min(conduct.window.max(PLACES_PER_SERIES as u32));
        }
        let unread = &mut self.attempt(series.id).unread;
        while series.member(*unread).is_some_and(|member| member.is_deleted || member.is_released) {
            *unread += 1;
        }
        let made = series.members[*unread as usize..].iter().map_while(|member| *member);
        conduct
            .window
            .saturating_sub(made.filter(|it| it.outcome.is_some() && !it.is_deleted && !it.is_released).count() as u32)
    }

    /// A fault is waited out. Bad input fails a member of a batch, and stops a chain once that has got so far.
    fn make(&mut self, pass: &Pass, conduct: &Conduct, index: u32) -> Verdict {
        let (series, place) = (pass.series, Membership { series: pass.series.id, index });
        let from_job = match series.input_of(index) {
            _ if conduct.making == Making::Sent || !self.is_vacant(place) => return Verdict::Running(None),
            MemberInput::Origin(job) => job,
            _ if series.follows_a_failure(index) => {
                if self.ledger.has_room() {
                    self.note_member(place, Member::UNREACHED);
                }
                return Verdict::Running(None);
            }
            MemberInput::Member(before) => match (series.member(before).filter(Member::is_certified), conduct.making) {
                // Only a submission can bring a result back from the archive, or from a twin's sites.
                (before, Making::Ahead) => {
                    let Catalog { jobs, layouts, .. } = &self.ledger.wanted;
                    let is_here =
                        |model| model == series.model() || layouts[&model].is_cut_like(&layouts[&series.model()]);
                    before.map(|it| it.job).filter(|it| !jobs.get(it).is_some_and(|job| is_here(job.model)))
                }
                (Some(before), _) => Some(before.job),
                (None, _) => return Verdict::Running(None),
            },
        };
        let work = || ChoreWork::Make { index, key: series.key_of(index), from_job };
        let Some(failure) = self.see_to(pass, Purpose::Make(index), work) else { return Verdict::Running(None) };
        let waits_for_its_turn = series.spec.is_chain || failure.gravity == Gravity::NoRoom;
        if failure.gravity == Gravity::Passing {
            return Verdict::Running(Some(failure.note));
        } else if waits_for_its_turn && index != pass.turn {
            // Earlier members go on meanwhile.
        } else if series.spec.is_chain {
            return Verdict::Failed(Some(failure.note));
        } else if self.ledger.has_room() {
            self.keep_extract(place, Member::REFUSED, &failure.extract);
        }
        Verdict::Running(None)
    }

    /// Does for a member what the owner of any other paused job is advised to.
    fn repeat_if_paused(&mut self, pass: &Pass, index: u32, job: JobId) {
        let can_help = pass.series.spec.is_batch() && !self.conductor.stranded.contains_key(&pass.series.id);
        if let Some(job) =
            self.ledger.agreed.jobs.get(&job).filter(|it| can_help && it.state == JobState::Paused).cloned()
        {
            let work = || ChoreWork::Make { index, key: job.key.clone(), from_job: job.from_job };
            self.see_to(pass, Purpose::Repeat(index), work);
        }
    }

    /// Keeps of a member that has ended only what is wanted. Returns whether that is done, or cannot be.
    fn retire(&mut self, pass: &Pass, keep: &Keep, index: u32, member: Member, reads: &mut u32) -> bool {
        let is_given_up = |member: Member| member.is_deleted || member.is_released;
        let is_due = match keep {
            _ if is_given_up(member) || pass.series.spec.keeps(index) => return true,
            // The latest stays, since a simulation that is stopped goes on from there.
            Keep::All | Keep::Steps(_) => pass.series.member(index + 1).is_some_and(|next| next.is_certified()),
            Keep::Extracts => member.has_extract && !pass.series.awaits_step_after(index),
        };
        if self.series(pass.series.id).is_ok_and(|wanted| wanted.member(index).is_some_and(is_given_up)) {
            true
        } else if is_due {
            self.ledger.has_room() && {
                self.release(Membership { series: pass.series.id, index });
                true
            }
        } else if *keep == Keep::Extracts && !member.has_extract && *reads > 0 {
            let failure = self.see_to(pass, Purpose::Read(index), || ChoreWork::Read { index, job: member.job });
            let is_given_up = failure.is_some_and(|it| it.gravity != Gravity::Passing);
            *reads -= u32::from(!is_given_up);
            is_given_up
        } else {
            false
        }
    }

    /// Gives a chore, unless it is under way, or has just ended, or has failed for good. Returns what is wrong with it.
    fn see_to(&mut self, pass: &Pass, purpose: Purpose, work: impl FnOnce() -> ChoreWork) -> Option<ChoreFailure> {
        let (id, &Pass { now, series, turn }) = ((self.ledger.term, self.conductor.chores_given), pass);
        let chores = &mut self.attempt(series.id).chores;
        let failure = chores.get(&purpose).and_then(|standing| standing.failure.clone());
        let is_passing = failure.as_ref().is_none_or(|it| it.gravity == Gravity::Passing);
        let is_due = chores.get(&purpose).is_none_or(|standing| match purpose {
            _ if standing.chore.is_some() => false,
            Purpose::Repeat(_) => now >= standing.ended_at + REPEAT_PAUSE,
            // What failed ahead of its turn may succeed now, as when there was no room for it.
            Purpose::Make(_) if standing.turn != turn => true,
            _ => is_passing && now >= standing.ended_at + OBSTACLE_PAUSE,
        });
        if !is_due {
            return failure;
        }
        let chore = Chore { id, series: series.id, attempt: series.spec.attempt, model: series.model(), work: work() };
        let failure = failure.filter(|_| is_passing);
        chores.insert(purpose, Standing { chore: Some(chore), turn, ended_at: now, failure: failure.clone() });
        self.conductor.chores_given += 1;
        failure
    }

    /// The outcome of a chore that has been called off is dropped.
    pub(in crate::coordinator) fn hear_of_chore(
        &mut self,
        now: Time,
        series: SeriesId,
        id: ChoreId,
        outcome: &ChoreOutcome,
    ) -> Answer {
        if id.0 != self.ledger.term {
            return Err(Refusal::Conflict("that is another coordinator's chore".into()));
        }
        self.end_chore(now, series, id, outcome);
        self.rescues.end_chore(now, id, outcome);
        Ok(Some(Reply::Done))
    }

    fn end_chore(&mut self, now: Time, series: SeriesId, id: ChoreId, outcome: &ChoreOutcome) -> Option<()> {
        let record = self.ledger.wanted.series.get(&series).filter(|it| it.state == SeriesState::Running)?;
        let attempt = self.conductor.attempts.get_mut(&series).filter(|it| it.number == record.spec.attempt)?;
        let standing = attempt.chores.values_mut().find(|it| it.chore.as_ref().is_some_and(|chore| chore.id == id))?;
        (standing.ended_at, standing.failure) = (now, None);
        match (standing.chore.take()?.work, outcome) {
            (ChoreWork::Foresee { steps }, ChoreOutcome::Foreseen(repeats)) => {
                attempt.foresight.learn(steps, repeats, attempt.front);
            }
            // Making the steps will tell what is wrong.
            (ChoreWork::Foresee { steps }, _) => attempt.foresight.learn(steps, &[], attempt.front),
            // It is given again after a pause, until there is room.
            _ if outcome.leaves_an_extract() && self.ledger.check_room_in_store().is_err() => {}
            (_, ChoreOutcome::Failed(failure)) => {
                let note = failure.note[..failure.note.floor_char_boundary(MOST_NOTE_BYTES)].to_owned();
                standing.failure = Some(ChoreFailure { note: note.clone(), ..failure.clone() });
                if failure.gravity == Gravity::Fatal || failure.extract.len() > SeriesSpec::MOST_EXTRACT_BYTES {
                    self.end_series(series, SeriesState::Failed, Some(note));
                }
            }
            (ChoreWork::Make { index, .. }, ChoreOutcome::Made(models)) => {
                attempt.needed_until.extend(models.iter().copied().filter(|&(_, last)| last > index));
            }
            (ChoreWork::Read { .. }, ChoreOutcome::Read(extract)) if extract.len() > SeriesSpec::MOST_EXTRACT_BYTES => {
                let (note, extract) = Default::default();
                standing.failure = Some(ChoreFailure { gravity: Gravity::Lasting, note, extract });
            }
            (ChoreWork::Read { index, job }, ChoreOutcome::Read(extract)) => {
                let member = record.member(index).filter(|member| member.job == job && !member.has_extract)?;
                self.keep_extract(Membership { series, index }, member, extract);
                self.discard_job(series, job);
            }
            (ChoreWork::Describe, ChoreOutcome::Described(conduct)) => {
                self.edit_series(series).spec.conduct = Some(conduct.clone());
            }
            _ => {}
        }
        Some(())
    }

    /// The end is recorded last of all, since nothing comes back to a series that has ended.
    fn record_verdict(&mut self, id: SeriesId, verdict: Verdict) {
        let (state, note) = match verdict {
            Verdict::Running(note) => (SeriesState::Running, self.conductor.stranded.get(&id).cloned().or(note)),
            Verdict::Finished => (SeriesState::Finished, None),
            Verdict::Failed(note) => (SeriesState::Failed, note),
        };
        if !self.ledger.has_room() {
        } else if state == SeriesState::Running {
            if self.series(id).is_ok_and(|series| series.note != note) {
                self.edit_series(id).note = note;
            }
        } else if self.delete_idle_models(id) {
            self.end_series(id, state, note);
        }
    }

    fn attempt(&mut self, series: SeriesId) -> &mut Attempt {
        self.conductor.attempts.get_mut(&series).expect("a series that is being conducted has one")
    }
}

impl Purpose {
    fn index(self) -> u32 {
        match self {
            Self::Make(index) | Self::Repeat(index) | Self::Read(index) | Self::Foresee(index) => index,
            Self::Describe => 0,
        }
    }
}
