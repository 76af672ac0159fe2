//! Noticing when a run is upset, held up or short of data.

use std::{collections::BTreeMap, time::Duration};

use freewheel_model::{BlockId, Layout};

use super::sites::Sites;
use crate::{Term, Time, notice::Progress};

/// How long a hold-up must last before the job's record tells of it.
const WORTH_TELLING: Duration = Duration::from_secs(2);
/// A run that gets no further for this long, beyond what its own work takes and with nobody missing, is set up anew. It doubles each time.
pub(super) const STUCK: Duration = Duration::from_secs(30);
/// No round takes more sweeps of the slowest worker than this, though a block may sit out several.
const SWEEPS_A_ROUND: f64 = 20.0;
/// The coordinator looks at every beat. After a gap this long it was itself paused, and has seen nothing.
const LAPSE: Duration = Duration::from_secs(2);
/// A site that says the same again within this time is telling of the same event.
const ONE_EVENT: Duration = Duration::from_secs(10);

pub(super) struct Vigil {
    upsets: BTreeMap<String, (Term, u64)>,
    /// What each site last said had upset it, and when.
    said: BTreeMap<String, (String, Time)>,
    rounds: u64,
    /// How often news has been seen to go there and back, and the round in which it last had.
    laps: (u64, u64),
    cadence: Cadence,
    preparations: u64,
    /// How long the run's own work may keep it from a round.
    leeway: Duration,
    /// When a round was last made, and when anything last gave a reason not to expect one.
    round_at: Time,
    excused_at: Time,
    observed_at: Time,
    hold_up: Option<(HoldUp, Time)>,
    /// Whom some site is waiting for. Unlike a hold-up, that is no excuse for a run that has stuck.
    awaited: Option<(String, Time)>,
}

/// How long the job's rounds have kept it waiting, in all its runs. A link or a cluster that stays slow so becomes the usual one.
#[derive(Clone, Copy, Default)]
struct Cadence {
    waited_s: f64,
    waits: f64,
}

impl Cadence {
    /// A longer wait for a round is a fault.
    fn longest_wait_s(self, sweep_s: f64) -> f64 {
        1.0 + SWEEPS_A_ROUND * sweep_s.max(self.waited_s / self.waits.max(1.0))
    }

    /// One long fault must not hide the next.
    fn note(&mut self, wait: Duration, sweep_s: f64) {
        self.waited_s += wait.as_secs_f64().min(self.longest_wait_s(sweep_s));
        self.waits += 1.0;
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum HoldUp {
    Missing(Vec<BlockId>),
    Waiting(String),
}

#[derive(Default)]
pub(super) struct Observation {
    /// Units have moved or lost touch, so the snapshot under way may never be completed.
    pub is_unsettled: bool,
    /// What of that is news.
    pub events: Vec<String>,
    /// The residual may be rising for reasons that are no fault of the method's.
    pub upset: bool,
}

impl Vigil {
    pub fn new(now: Time) -> Self {
        let (upsets, said) = Default::default();
        Self {
            upsets,
            said,
            rounds: 0,
            laps: (0, 0),
            cadence: Cadence::default(),
            preparations: 0,
            leeway: Duration::ZERO,
            round_at: now,
            excused_at: now,
            observed_at: now,
            hold_up: None,
            awaited: None,
        }
    }

    /// It watches the next run of the same job.
    pub fn follow(&mut self, last: Self) {
        (self.cadence, self.upsets, self.said) = (last.cadence, last.upsets, last.said);
    }

    pub fn observe(
        &mut self,
        now: Time,
        sites: &Sites,
        layout: &Layout,
        progress: &Progress,
        hold_up: Option<HoldUp>,
    ) -> Observation {
        let mut happenings = Vec::new();
        for (site, state) in layout.sites.iter().filter_map(|site| Some((site, sites.state(site)?))) {
            match self.upsets.insert(site.clone(), (state.term, state.upsets)) {
                Some((term, _)) if term != state.term => happenings.push((site, format!("site {site} has a new lead"))),
                Some((_, upsets)) if upsets != state.upsets => {
                    happenings.extend(state.latest_upset.clone().map(|what| (site, what)))
                }
                _ => {}
            }
        }
        let is_unsettled = !happenings.is_empty();
        let events = happenings.into_iter().filter_map(|(site, what)| self.news(now, site, what)).collect();
        if progress.blocks as usize == layout.blocks.len() && progress.rounds != self.rounds {
            if self.rounds > 0 {
                self.cadence.note(now - self.round_at, progress.sweep_s);
            }
            (self.rounds, self.round_at) = (progress.rounds, now);
            if self.rounds.saturating_sub(self.laps.1) >= 2 {
                self.laps = (self.laps.0 + 1, self.rounds);
                let (sweeps, estimate) =
                    (progress.sweeps / u64::from(progress.blocks), progress.residual_squared.sqrt());
                tracing::trace!(target: "timeline", lap = self.laps.0, sweeps, estimate, "made a lap");
            }
        }
        let unreachable = sites.unreachable(layout).map(|site| HoldUp::Waiting(format!("waiting for site {site}")));
        let is_cut_off =
            sites.states(layout).any(|(_, it)| layout.sites.iter().any(|site| it.silent_sites.contains(site)));
        let is_absent = is_cut_off || unreachable.is_some() || matches!(hold_up, Some(HoldUp::Missing(_)));
        let hold_up = if matches!(hold_up, Some(HoldUp::Missing(_))) { hold_up } else { unreachable.or(hold_up) };
        let has_lapsed = now > std::mem::replace(&mut self.observed_at, now) + LAPSE;
        let has_prepared = std::mem::replace(&mut self.preparations, progress.preparations) != progress.preparations;
        if hold_up.is_some() || has_lapsed || is_unsettled || has_prepared {
            self.excused_at = now;
        }
        let leeway_s = SWEEPS_A_ROUND * progress.sweep_s + progress.longest_task_s;
        self.leeway = Duration::try_from_secs_f64(leeway_s).unwrap_or_default();
        if hold_up.as_ref() != self.hold_up.as_ref().map(|(hold_up, _)| hold_up) {
            self.hold_up = hold_up.map(|hold_up| (hold_up, self.hold_up.as_ref().map_or(now, |(_, since)| *since)));
        }
        let rounds_have_stopped =
            self.rounds > 0 && (now - self.round_at).as_secs_f64() > self.cadence.longest_wait_s(progress.sweep_s);
        Observation { upset: is_absent || rounds_have_stopped || has_lapsed || is_unsettled, is_unsettled, events }
    }

    /// A job's record keeps few events, and repeats would push out those that matter.
    fn news(&mut self, now: Time, site: &str, what: String) -> Option<String> {
        let last = self.said.insert(site.into(), (what.clone(), now));
        last.is_none_or(|(said, at)| said != what || now > at + ONE_EVENT).then_some(what)
    }

    pub fn laps(&self) -> u64 {
        self.laps.0
    }

    pub fn lasting_hold_up(&self, now: Time) -> Option<&HoldUp> {
        self.hold_up.as_ref().filter(|(_, since)| now >= *since + WORTH_TELLING).map(|(hold_up, _)| hold_up)
    }

    pub fn note_awaited(&mut self, now: Time, what: Option<String>) {
        if what.as_ref() != self.awaited.as_ref().map(|(what, _)| what) {
            self.awaited = what.map(|what| (what, now));
        }
    }

    pub fn lasting_wait(&self, now: Time) -> Option<String> {
        self.awaited.clone().filter(|(_, since)| now >= *since + WORTH_TELLING).map(|(what, _)| what)
    }

    pub fn is_short_of_blocks(&self) -> bool {
        matches!(self.hold_up, Some((HoldUp::Missing(_), _)))
    }

    /// Whether it has been quiet for `patience` since a time at which something should have followed.
    pub fn has_waited(&self, now: Time, since: Time, patience: Duration) -> bool {
        now.saturating_sub(since.max(self.excused_at)) > patience.saturating_add(self.leeway)
    }

    pub fn is_stuck(&self, now: Time, patience: Duration) -> bool {
        self.has_waited(now, self.round_at, patience)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_that_repeats_itself_makes_one_event() {
        let mut vigil = Vigil::new(Time::ZERO);
        let mut is_told = |second, site, what: &str| vigil.news(Time::from_secs(second), site, what.into()).is_some();
        assert!(is_told(0, "north", "moved") && is_told(0, "south", "moved"));
        assert!((1..30).all(|second| !is_told(second, "north", "moved") && !is_told(second, "south", "moved")));
        assert!(is_told(30, "north", "lost a worker") && is_told(30, "north", "moved"));
        assert!(is_told(60, "south", "moved"));
    }
}
