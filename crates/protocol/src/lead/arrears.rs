//! When to move blocks: once a worker that holds the job up has fallen behind by the price of a move.
//!
//! Nobody knows how long a slowness will last, so this is the problem of when to buy skis, and the answer is to rent
//! until the rent has reached the price (Karlin, Manasse, Rudolph and Sleator, 1988). The arrears are a cumulative sum
//! that is kept from going negative (Page, 1954), so noise and passing stalls do not add up. They go by how long workers
//! are seen to take over their sweeps, and are counted in *even sweeps*: what one would take with all evened out.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{JobId, Time, WorkerId};

/// Nobody waits for a worker, and a move throws its blocks back. So only slowness beyond this factor counts.
pub(super) const SLACK: f64 = 2.5;
/// After a restart all the blocks may land on the first workers to come back. When about half of a site's speed stands
/// idle, that is no mere unevenness, and less of it is put up with.
const HALF_IDLE: f64 = 0.4;
const SLACK_WHILE_HALF_IDLE: f64 = 1.5;
/// At a site of up to eight, whose other blocks go on converging while a successor settles.
const PRICE_OF_A_MOVE: f64 = 1.5;
/// The price grows with this power of the site's size: more tiers must settle, and among more workers, someone's bad
/// luck lasts longer.
const PRICE_GROWTH: f64 = 2.0 / 3.0;
/// Where workers crowd a machine, their sweeps scatter by chance. A laggard must then stand out by this many times the
/// distance from the quickest quarter to the median, on a logarithmic scale...
const QUARTILES_TO_STAND_OUT: i32 = 4;
/// ...if there are enough of them to tell.
const FEWEST_TO_SCATTER: usize = 16;
/// A slow worker gains this factor on its residual in the time that a move would take.
const NEARLY_DONE: f64 = 30.0;
/// A worker that has not been seen to sweep for this long is taken at its own word again.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(20);

/// What a worker's pulse says, once all its blocks have swept.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    pub worker: WorkerId,
    /// Its speed as it measured it when idle.
    pub claimed_speed: f64,
    /// The summed weight of its units.
    pub weight: f64,
    /// How long it takes to step each of them once.
    pub sweep_s: f64,
    /// How long it has computed in this run.
    pub busy_s: f64,
    pub residual_squared: f64,
    /// With which its blocks would have done their part of the job.
    pub ample_squared: f64,
}

impl Sighting {
    fn is_nearly_done(&self) -> bool {
        self.residual_squared <= NEARLY_DONE.powi(2) * self.ample_squared
    }
}

/// What the site could do, against which its workers are measured.
pub(super) struct Yardstick {
    /// The length of an even sweep, as weight over [`Arrears::speed`].
    pub even_sweep: f64,
    /// The part of the site's speed that belongs to workers with no block.
    pub idle_share: f64,
}

#[derive(Default)]
pub(super) struct Arrears {
    accounts: BTreeMap<WorkerId, Account>,
    /// The speed, as workers claim it, of one that is seen to sweep a unit of weight a second.
    scale: f64,
    job: JobId,
    /// A move that did not end the need for moves was dearer than it seemed, so each doubles the price. Each new job
    /// halves it again.
    doublings: i32,
    reckoned_at: Time,
}

struct Account {
    latest: Sighting,
    seen_at: Time,
    sweeps_behind: f64,
}

impl Arrears {
    /// A worker's speed as it has been seen at work, if it lately has.
    pub fn speed(&self, worker: WorkerId) -> Option<f64> {
        self.accounts.get(&worker).map(|account| self.scale * account.latest.weight / account.latest.sweep_s)
    }

    /// Returns whether it has forgotten anyone.
    pub fn forget(&mut self, now: Time, claimed_speed: impl Fn(WorkerId) -> Option<f64>) -> bool {
        let is_outdated = |&worker: &WorkerId, account: &mut Account| {
            now >= account.seen_at + FORGOTTEN_AFTER || claimed_speed(worker) != Some(account.latest.claimed_speed)
        };
        self.accounts.extract_if(.., is_outdated).count() > 0
    }

    /// `yardstick` is asked once the new speeds are known. It gives nothing while the job is held up anyway.
    pub fn reckon(
        &mut self,
        now: Time,
        job: JobId,
        sightings: &[Sighting],
        yardstick: impl FnOnce(&Self) -> Option<Yardstick>,
    ) {
        if std::mem::replace(&mut self.job, job) != job {
            self.doublings = (self.doublings - 1).max(0);
        }
        let elapsed_s = (now - std::mem::replace(&mut self.reckoned_at, now)).as_secs_f64();
        let note = |&latest: &Sighting| {
            let account = Account { latest, seen_at: now, sweeps_behind: 0.0 };
            let account = self.accounts.entry(latest.worker).or_insert(account);
            account.seen_at = now;
            (latest.busy_s - std::mem::replace(&mut account.latest, latest).busy_s).max(0.0)
        };
        let worked_s: Vec<_> = sightings.iter().map(note).collect();
        let mut scales: Vec<_> = sightings.iter().map(|it| it.claimed_speed * it.sweep_s / it.weight).collect();
        scales.sort_by(f64::total_cmp);
        let Some(&median) = scales.get(scales.len().saturating_sub(1) / 2) else { return };
        self.scale = median;

        // Where workers that have far to go spend their time waiting for news, an even sweep would take that time too.
        let unfinished = sightings.iter().zip(&worked_s).filter(|(sighting, _)| !sighting.is_nearly_done());
        let busy =
            unfinished.clone().map(|(_, worked_s)| worked_s).sum::<f64>() / (unfinished.count() as f64 * elapsed_s);
        let Some(Yardstick { even_sweep, idle_share }) = yardstick(self).filter(|_| busy > 0.0) else { return };
        let strictness = if idle_share > HALF_IDLE { SLACK_WHILE_HALF_IDLE / SLACK } else { 1.0 };
        let scatter = if scales.len() < FEWEST_TO_SCATTER { 1.0 } else { median / scales[scales.len() / 4] };
        let slack = SLACK.max(scatter.powi(QUARTILES_TO_STAND_OUT));
        let even_sweep_s = strictness * even_sweep * self.scale / busy.min(1.0);
        let mean_residual_squared = sightings.iter().map(|it| it.residual_squared).sum::<f64>() / scales.len() as f64;
        for (sighting, worked_s) in sightings.iter().zip(worked_s) {
            // A pulse tells of one sweep at most, however many were made since the last, or however long a stall was.
            let rent = (worked_s / even_sweep_s).min(1.0) * (1.0 - slack * even_sweep_s / sighting.sweep_s);
            // A worker whose blocks are ahead of the rest, or nearly done, holds nobody up for long, however slow it is.
            let share = sighting.residual_squared / mean_residual_squared;
            let concern = if sighting.is_nearly_done() { 0.0 } else { share.min(1.0) };
            let account = self.accounts.get_mut(&sighting.worker).expect("it has just been noted");
            account.sweeps_behind = (account.sweeps_behind + rent.min(concern * rent)).max(0.0);
        }
    }

    pub fn is_move_due(&self) -> bool {
        let price = self.price();
        self.accounts.values().any(|account| account.sweeps_behind >= price)
    }

    /// Hands the workers that are behind to `relieve`, which says whether it moved anything, and writes their arrears off.
    ///
    /// Many moves at once cost no more than one, so those that are on the way are included.
    pub fn settle(&mut self, relieve: impl FnOnce(&BTreeSet<WorkerId>) -> bool) {
        let (least, mut laggards) = (self.price() / 4.0, BTreeSet::new());
        for (&worker, account) in self.accounts.iter_mut().filter(|(_, account)| account.sweeps_behind >= least) {
            account.sweeps_behind = 0.0;
            laggards.insert(worker);
        }
        self.doublings += i32::from(relieve(&laggards));
    }

    fn price(&self) -> f64 {
        let size = (self.accounts.len() as f64 / 8.0).max(1.0);
        PRICE_OF_A_MOVE * size.powf(PRICE_GROWTH) * f64::from(self.doublings).exp2()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The squared residual of worker 0, where the others have 1, and what would be ample.
    const FAR_TO_GO: [f64; 2] = [1.0, 1e-12];

    /// The seconds at which worker 0 is relieved, to no avail, among workers whose sweeps take a second, and who have
    /// news every `news_s`.
    fn reliefs(workers: u16, news_s: f64, residuals: [f64; 2], sweep_s: impl Fn(u32) -> f64) -> Vec<u32> {
        reliefs_among(workers, |_| 1.0, news_s, residuals, sweep_s)
    }

    fn reliefs_among(
        workers: u16,
        others_s: impl Fn(u16) -> f64,
        news_s: f64,
        [residual_squared, ample_squared]: [f64; 2],
        sweep_s: impl Fn(u32) -> f64,
    ) -> Vec<u32> {
        let (mut arrears, worker) = (Arrears::default(), |number| WorkerId(([127, 0, 0, 1], number).into()));
        let is_relieved = |&second: &u32| {
            let sight = |number| {
                let (sweep_s, residual_squared) =
                    if number == 0 { (sweep_s(second), residual_squared) } else { (others_s(number), 1.0) };
                let (worker, busy_s) = (worker(number), f64::from(second) * (sweep_s / news_s).min(1.0));
                Sighting { worker, claimed_speed: 2.0, weight: 10.0, sweep_s, busy_s, residual_squared, ample_squared }
            };
            let speeds = |seen: &Arrears| (0..workers).filter_map(|number| seen.speed(worker(number))).sum::<f64>();
            let (now, sightings) = (Duration::from_secs(second.into()), Vec::from_iter((0..workers).map(sight)));
            let even_sweep = |seen: &Arrears| 10.0 * f64::from(workers) / speeds(seen);
            arrears.reckon(now, JobId(1), &sightings, |seen| {
                Some(Yardstick { even_sweep: even_sweep(seen), idle_share: 0.0 })
            });
            let is_due = arrears.is_move_due();
            if is_due {
                arrears.settle(|laggards| *laggards == [worker(0)].into());
            }
            is_due
        };
        (0..300).filter(is_relieved).collect()
    }

    #[test]
    fn the_slower_a_worker_and_the_smaller_its_site_the_sooner_it_is_relieved() {
        assert!((3..6).contains(&reliefs(8, 1.0, FAR_TO_GO, |_| 5.0)[0]));
        assert!((10..25).contains(&reliefs(8, 1.0, FAR_TO_GO, |_| 3.0)[0]));
        assert!((30..50).contains(&reliefs(336, 1.0, FAR_TO_GO, |_| 5.0)[0]));
        assert!(reliefs(8, 1.0, FAR_TO_GO, |_| 2.4).is_empty());
    }

    #[test]
    fn among_scattered_workers_a_laggard_must_stand_out() {
        let scattered = |number| [0.65, 0.65, 1.0, 1.0, 1.5][usize::from(number % 5)];
        assert!(reliefs_among(40, scattered, 0.5, FAR_TO_GO, |_| 4.0).is_empty());
        assert!(!reliefs_among(40, scattered, 0.5, FAR_TO_GO, |_| 10.0).is_empty());
        assert!(!reliefs(40, 0.5, FAR_TO_GO, |_| 4.0).is_empty());
    }

    #[test]
    fn passing_stalls_never_add_up_to_a_move() {
        assert!(reliefs(8, 1.0, FAR_TO_GO, |second| if second % 2 == 0 { 100.0 } else { 1.0 }).is_empty());
    }

    #[test]
    fn a_slow_worker_whose_blocks_are_ahead_or_nearly_done_is_left_alone() {
        assert!(reliefs(8, 1.0, [1e-4, 1e-12], |_| 5.0).is_empty());
        assert!(reliefs(8, 1.0, [1.0, 1e-2], |_| 5.0).is_empty());
    }

    #[test]
    fn a_slow_worker_that_keeps_up_with_the_news_is_left_alone() {
        assert!(reliefs(8, 6.0, FAR_TO_GO, |_| 5.0).is_empty());
    }

    #[test]
    fn moves_that_do_not_help_become_ever_rarer() {
        assert!((5..8).contains(&reliefs(8, 1.0, FAR_TO_GO, |_| 5.0).len()));
    }
}
