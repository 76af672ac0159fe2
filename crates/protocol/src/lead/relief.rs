//! Relieving the slowest hosts of a large job, by the pace that they are seen to keep.
//!
//! Nobody waits for a slow host, but its blocks need as many sweeps as any, so the job ends when they do. Among dozens of
//! sound machines the slowest has about 0.6 of the mean pace, which its speed when idle does not show. So some of its blocks go to
//! their mirrors: during set-up those that it has not come to, later while most of the sweeps are still to be made, and else
//! when the run is over.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_iteration::{Method, UnitId};

use super::{
    Lead,
    cast::Cast,
    placement::Candidate,
    placing::{candidates, holders},
};
use crate::{
    JobId, RunId, Time, WorkerId,
    notice::{Aim, Pace, Pulse, RunPulse},
    post::Post,
};

/// With fewer, a host's pace says more of its blocks than of its machine.
const FEWEST_BLOCKS: usize = 32;
/// What a move must be expected to save. During set-up, or between runs, it throws no work away.
const LEAST_SET_UP_GAIN_S: f64 = 0.4;
const LEAST_SWEEPS_GAIN_S: f64 = 2.0;
/// The paces of set-up are judged when the median host has done these parts of its first share, or would have.
const SET_UP_LOOKS: [f64; 3] = [0.5, 0.9, 1.3];
/// Those of the sweeps are judged over so many of the median host's...
const SWEEPS_A_LOOK: f64 = 3.0;
/// ...and acted on at most so often in a job, since only a run that is left alone can be seen to fail.
const MOST_MOVES: u32 = 2;
const SWEEPS_A_DIGIT: f64 = 2.0;
const SWEEPS_A_RUN: f64 = 18.0;
/// A successor takes about as long to catch up as the others take over so many.
const SWEEPS_TO_CATCH_UP: f64 = 9.0;
/// A slow pace is partly chance, so only this power of its ratio to the median is expected to last...
const PERSISTENCE: f64 = 0.9;
/// ...and this of a quick one, whose host must also set up what it takes.
const PERSISTENCE_OF_TAKERS: f64 = 0.5;

#[derive(Default)]
pub(super) struct Relief {
    job: JobId,
    set_up_looks: usize,
    moves: u32,
    /// The hosts whose blocks may leave in the next plan.
    pub givers: BTreeSet<WorkerId>,
    run: RunId,
    /// Blocks a second, as last seen while it had any left to set up.
    set_up_paces: BTreeMap<WorkerId, f64>,
    /// Each host's count at the last look.
    marks: BTreeMap<WorkerId, Pace>,
    has_planned_ahead: bool,
}

struct Host<'a> {
    worker: Candidate<'a>,
    blocks: usize,
    pulse: &'a Pulse,
    run: &'a RunPulse,
}

/// How the present phase of a run is going.
struct Outlook {
    /// Blocks a second.
    paces: BTreeMap<WorkerId, f64>,
    /// By how much a host must be later than the mean, for one pass over its blocks.
    least_excess_s: f64,
    occasion: Occasion,
}

#[derive(PartialEq)]
enum Occasion {
    /// Only these blocks may move.
    SetUp(BTreeSet<UnitId>),
    Sweeps,
    /// Blocks get new homes, but stay where they are until this run is over.
    NextRun,
}

impl Lead {
    /// `None` unless some block has a new home.
    pub(super) fn relieve(&mut self, now: Time, post: &Post) -> Option<()> {
        let mut running = self.casts.values().filter(|cast| cast.work.running);
        let cast = running.next().filter(|cast| running.next().is_none() && can_be_relieved(cast))?;
        let run = cast.work.run;
        let host = |worker: Candidate<'_>| {
            let units = self.members.usable_host(worker.id)?.units(run.track);
            let (blocks, pulse) = (units.filter_map(UnitId::block).count(), post.heard(worker.id)?.pulse.as_ref()?);
            Some((blocks, pulse, pulse.of(run.run).filter(|_| blocks >= FEWEST_BLOCKS)?))
        };
        let hosts = candidates(&self.members, post.me()).into_iter();
        let hosts = Vec::from_iter(
            hosts.filter_map(|worker| host(worker).map(|(blocks, pulse, run)| Host { worker, blocks, pulse, run })),
        );
        let Outlook { paces, least_excess_s, occasion } = self.relief.look(cast, &hosts)?;

        let usual = median(paces.values().copied())?;
        let paced = |host: &Host<'_>| {
            let ratio = paces.get(&host.worker.id)? / usual;
            Some(usual * ratio.powf(if ratio < 1.0 { PERSISTENCE } else { PERSISTENCE_OF_TAKERS }))
        };
        let paced = Vec::from_iter(hosts.iter().filter_map(|it| Some(Candidate { speed: paced(it)?, ..it.worker })));
        let holders = holders(&self.census, run.rows);
        // A lead sets up as quickly as any, and only then has to relay.
        let takers = |unit| match &occasion {
            Occasion::SetUp(movable) if !movable.contains(&unit) => Vec::new(),
            Occasion::SetUp(_) => holders(unit).into_iter().filter(|&holder| holder != post.me()).collect(),
            Occasion::Sweeps | Occasion::NextRun => holders(unit),
        };
        let placement = match self.members.has_guests() {
            true => &mut self.casts.get_mut(&run.track)?.placement,
            false => self.placements.get_mut(&run.model)?,
        };
        let givers = placement.relieve(&paced, least_excess_s, takers);
        givers.first()?;
        givers.iter().for_each(|&giver| self.quarantine.doubt(now, giver));
        self.relief.givers.extend(givers.into_iter().filter(|_| occasion != Occasion::NextRun));
        self.relief.moves += u32::from(occasion == Occasion::Sweeps);
        Some(())
    }
}

/// A successor of these methods sets up by itself, and settles without upsetting the others.
fn can_be_relieved(Cast { work, layout, .. }: &Cast) -> bool {
    matches!(work.run.method, Method::GridTiers | Method::NonlinearTiers)
        && !work.run.method.linearises(layout)
        && work.run.aim == Aim::Solution
        && work.run.levelling.is_none()
        && work.snapshot.is_none()
}

impl Relief {
    /// `None` unless it is time to judge.
    fn look(&mut self, cast: &Cast, hosts: &[Host]) -> Option<Outlook> {
        let run = cast.work.run;
        if self.run != run.run {
            let (set_up_looks, moves) = if self.job == run.job { (SET_UP_LOOKS.len(), self.moves) } else { (0, 0) };
            *self = Self { job: run.job, run: run.run, set_up_looks, moves, ..Self::default() };
        }
        if hosts.iter().all(|host| host.run.progress.sweeps > 0) {
            self.look_at_sweeps(cast, hosts)
        } else {
            // A successor has no guess, and its neighbours would begin from what it says.
            run.guess.is_none().then(|| self.look_at_set_up(hosts))?
        }
    }

    fn look_at_set_up(&mut self, hosts: &[Host]) -> Option<Outlook> {
        for host in hosts.iter().filter(|host| !host.run.unready.is_empty()) {
            let pace = host.blocks.saturating_sub(host.run.unready.len()) as f64 / host.run.progress.age_s;
            self.set_up_paces.extend(pace.is_normal().then_some((host.worker.id, pace)));
        }
        let done = |host: &Host| {
            self.set_up_paces.get(&host.worker.id).map_or(0.0, |it| it * host.run.progress.age_s / host.blocks as f64)
        };
        (median(hosts.iter().map(done))? >= *SET_UP_LOOKS.get(self.set_up_looks)?).then_some(())?;
        self.set_up_looks += 1;
        // It will have begun the first few by the time that it hears.
        let unready = hosts.iter().flat_map(|host| host.run.unready.iter().skip(2 * host.worker.threads as usize));
        let occasion = Occasion::SetUp(unready.map(|&block| block.into()).collect());
        Some(Outlook { paces: self.set_up_paces.clone(), least_excess_s: LEAST_SET_UP_GAIN_S, occasion })
    }

    fn look_at_sweeps(&mut self, cast: &Cast, hosts: &[Host]) -> Option<Outlook> {
        let since = |host: &Host| {
            let (mark, now) = (self.marks.get(&host.worker.id)?, host.pulse.pace);
            Some((now.sweeps.checked_sub(mark.sweeps)? as f64, now.seconds - mark.seconds))
        };
        let sweeps = median(hosts.iter().filter_map(|host| Some(since(host)?.0 / host.blocks as f64)));
        (!self.has_planned_ahead && sweeps.is_none_or(|sweeps| sweeps >= SWEEPS_A_LOOK)).then_some(())?;
        let pace =
            |host: &Host| since(host).map(|(sweeps, seconds)| (host.worker.id, sweeps * host.worker.threads / seconds));
        let paces =
            BTreeMap::from_iter(hosts.iter().filter_map(pace).filter(|&(_, pace)| pace.is_normal() && pace > 0.0));
        self.marks = hosts.iter().map(|host| (host.worker.id, host.pulse.pace)).collect();

        let ample = cast.work.ample.residual_squared * cast.layout.active() as f64 / cast.layout.blocks.len() as f64;
        let digits = |host: &Host| (host.run.progress.estimate_squared() / (ample * host.blocks as f64)).log10() / 2.0;
        let sweeps_left = SWEEPS_A_DIGIT * median(hosts.iter().map(digits))?;
        (sweeps_left.is_finite() && !paces.is_empty()).then_some(())?;
        self.has_planned_ahead = sweeps_left < SWEEPS_TO_CATCH_UP;
        if self.has_planned_ahead {
            return Some(Outlook {
                paces,
                least_excess_s: LEAST_SET_UP_GAIN_S / SWEEPS_A_RUN,
                occasion: Occasion::NextRun,
            });
        }
        let least_excess_s = LEAST_SWEEPS_GAIN_S / sweeps_left;
        (self.moves < MOST_MOVES).then_some(Outlook { paces, least_excess_s, occasion: Occasion::Sweeps })
    }
}

fn median(values: impl Iterator<Item = f64>) -> Option<f64> {
    super::lateness::median_over_machines(values.map(|value| ((), value)))
}
