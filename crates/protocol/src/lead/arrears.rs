//! When to move blocks: once a worker has fallen behind by more sweeps than a move would cost.
//!
//! Nobody knows how long a slowness will last, so this is the problem of when to buy skis, and renting until the rent
//! has reached the price is never more than twice as bad as foresight (Karlin, Manasse, Rudolph and Sleator, 1988). The
//! arrears are a cumulative sum that is kept from going negative (Page, 1954), so noise and passing stalls do not add
//! up. They go by the sweeps that workers are seen to make, and are counted in sweeps.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{JobId, RunId, Time, WorkerId};

/// In sweeps of the whole site: a successor sets up and settles, and the snapshot under way is lost. This is the price
/// at a site of eight. It grows with the logarithm of the site's size, as the worst of its workers' bad luck does.
const PRICE_OF_A_MOVE: f64 = 4.0;
/// Nobody waits for a worker, so one that is within this factor of an even sweep costs the job little.
/// Only what is lost beyond it counts.
pub(super) const SLACK: f64 = 1.75;
/// A speed is averaged over about this many sweeps.
const MEMORY_SWEEPS: f64 = 3.0;
/// A worker that has not been seen to sweep for this long is taken at its own word again.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(20);

/// What a worker's pulse says of its blocks, once they have all swept.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    pub worker: WorkerId,
    /// As it measured itself when idle.
    pub claimed_speed: f64,
    pub blocks: u32,
    pub weight: f64,
    /// In this run, summed over the blocks.
    pub sweeps: u64,
    /// The time that it spent on the latest sweep of each.
    pub sweep_s: f64,
}

#[derive(Default)]
pub(super) struct Arrears {
    accounts: BTreeMap<WorkerId, Account>,
    /// The speed, as workers claim it, of one that is seen to sweep a unit of weight a second.
    scale: f64,
    run: (JobId, RunId),
    /// The price that the latest moves have shown: the sweeps that they took, or twice the price before if that is more.
    /// It is halved for each new job.
    price_paid: f64,
    /// Since the latest move, if it has yet to be completed.
    sweeps_spent: Option<f64>,
    reckoned_at: Time,
}

struct Account {
    latest: Sighting,
    seen_at: Time,
    /// Weight swept in a second of computing.
    pace: f64,
    sweeps_behind: f64,
}

impl Arrears {
    /// A worker's speed as it has been seen at work, if it lately has.
    pub fn speed(&self, worker: WorkerId) -> Option<f64> {
        self.accounts.get(&worker).map(|account| account.pace * self.scale)
    }

    pub fn forget(&mut self, now: Time, claimed_speed: impl Fn(WorkerId) -> Option<f64>) {
        self.accounts.retain(|&worker, account| {
            now < account.seen_at + FORGOTTEN_AFTER && claimed_speed(worker) == Some(account.latest.claimed_speed)
        });
    }

    /// `even_sweep` is how long a sweep would take with the blocks dealt out afresh, as weight over [`Self::speed`].
    /// Unless the site `is_steady`, with every block at home and sweeping, the job is held up anyway and nobody is behind.
    pub fn reckon(
        &mut self,
        now: Time,
        run: (JobId, RunId),
        sightings: &[Sighting],
        is_steady: bool,
        even_sweep: impl FnOnce(&Self) -> f64,
    ) {
        let elapsed_s = (now - std::mem::replace(&mut self.reckoned_at, now)).as_secs_f64();
        let former = std::mem::replace(&mut self.run, run);
        if former.0 != run.0 {
            (self.price_paid, self.sweeps_spent) = (self.price_paid / 2.0, None);
        }
        if sightings.is_empty() {
            return;
        }
        let mean = |of: &dyn Fn(&Sighting) -> f64| {
            let blocks: u32 = sightings.iter().map(|sighting| sighting.blocks).sum();
            sightings.iter().map(of).sum::<f64>() / f64::from(blocks)
        };
        let sweeps = mean(&|new| {
            let old = self.accounts.get(&new.worker).map(|account| account.latest);
            let old = old.filter(|old| former == run && old.blocks == new.blocks);
            old.map_or(0, |old| new.sweeps.saturating_sub(old.sweeps)) as f64
        });
        let possible_rate = mean(&|sighting| f64::from(sighting.blocks) / sighting.sweep_s);
        self.note_paces(now, sightings, sweeps);
        if !is_steady {
            self.sweeps_spent.iter_mut().for_each(|spent| *spent += sweeps.min(1.0));
            return;
        }
        self.price_paid = self.price_paid.max(self.sweeps_spent.take().unwrap_or(0.0));

        // Workers that also wait for news make fewer sweeps than they could, and would after a move too.
        let even_sweeps = sweeps / possible_rate / (even_sweep(self) * self.scale);
        for sighting in sightings {
            let account = self.accounts.get_mut(&sighting.worker).expect("its pace has just been noted");
            let lost = even_sweeps - SLACK * elapsed_s / sighting.sweep_s;
            // A pulse tells of one sweep, however many were made since the last.
            account.sweeps_behind = (account.sweeps_behind + lost / sweeps.max(1.0)).max(0.0);
        }
    }

    fn note_paces(&mut self, now: Time, sightings: &[Sighting], sweeps: f64) {
        let mut scales = Vec::new();
        for &latest in sightings {
            let pace = latest.weight / latest.sweep_s;
            let new = Account { latest, seen_at: now, pace, sweeps_behind: 0.0 };
            let account = self.accounts.entry(latest.worker).or_insert(new);
            account.pace *= (pace / account.pace).powf(1.0 - (-sweeps / MEMORY_SWEEPS).exp());
            (account.latest, account.seen_at) = (latest, now);
            scales.push(latest.claimed_speed / account.pace);
        }
        scales.sort_by(f64::total_cmp);
        self.scale = scales[(scales.len() - 1) / 2];
    }

    pub fn is_move_due(&self) -> bool {
        let price = self.price();
        self.accounts.values().any(|account| account.sweeps_behind >= price)
    }

    /// Hands the workers that are behind to `relieve`, which says whether it moved anything, and writes their arrears off.
    ///
    /// Many moves at once cost no more than one, so those that are well on the way are included.
    pub fn settle(&mut self, relieve: impl FnOnce(&BTreeSet<WorkerId>) -> bool) {
        let least = self.price() / 2.0;
        let behind = self.accounts.iter().filter(|(_, account)| account.sweeps_behind >= least);
        let laggards: BTreeSet<_> = behind.map(|(&worker, _)| worker).collect();
        self.accounts
            .values_mut()
            .for_each(|account| account.sweeps_behind *= f64::from(account.sweeps_behind < least));
        if relieve(&laggards) {
            (self.price_paid, self.sweeps_spent) = (2.0 * self.price(), Some(0.0));
        }
    }

    fn price(&self) -> f64 {
        self.price_paid.max(PRICE_OF_A_MOVE * (self.accounts.len() as f64).log(8.0).max(1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WORKERS: u16 = 8;

    fn worker(number: u16) -> WorkerId {
        WorkerId(([127, 0, 0, 1], number).into())
    }

    /// The sweep of the others at which worker 0 is relieved, if its own take `slowness(sweep)` times as long. Sweeps
    /// take a second, and come no oftener than `latency_s` allows.
    fn relieved_at(latency_s: f64, slowness: impl Fn(u32) -> f64) -> Option<u32> {
        let (mut arrears, mut sweeps, period_s) = (Arrears::default(), [0.0; WORKERS as usize], latency_s.max(1.0));
        (0..1000).find(|&sweep| {
            let sight = |number: u16| {
                let (sweep_s, sweeps) =
                    (if number == 0 { slowness(sweep) } else { 1.0 }, &mut sweeps[usize::from(number)]);
                *sweeps += 10.0 * period_s / sweep_s.max(latency_s);
                let (worker, sweeps) = (worker(number), *sweeps as u64);
                Sighting { worker, claimed_speed: 2.0, blocks: 10, weight: 10.0, sweeps, sweep_s }
            };
            let sightings: Vec<_> = (0..WORKERS).map(sight).collect();
            let speeds = |seen: &Arrears| (0..WORKERS).filter_map(|number| seen.speed(worker(number))).sum::<f64>();
            let now = Duration::from_secs_f64(period_s * f64::from(sweep));
            arrears
                .reckon(now, (JobId(1), RunId(2)), &sightings, true, |seen| 10.0 * f64::from(WORKERS) / speeds(seen));
            arrears.is_move_due()
        })
    }

    #[test]
    fn the_slower_a_worker_the_sooner_it_is_relieved() {
        assert!((5..12).contains(&relieved_at(0.0, |_| 5.0).unwrap()));
        assert!((25..100).contains(&relieved_at(0.0, |_| 2.0).unwrap()));
        assert_eq!(relieved_at(0.0, |_| 1.7), None);
    }

    #[test]
    fn passing_stalls_never_add_up_to_a_move() {
        assert_eq!(relieved_at(0.0, |sweep| if sweep % 10 < 3 { 100.0 } else { 1.0 }), None);
    }

    #[test]
    fn a_slow_worker_that_keeps_up_with_the_news_is_left_alone() {
        assert_eq!(relieved_at(6.0, |_| 5.0), None);
    }
}
