//! Finding stragglers: how late each worker is with its computing, against what a move would cost.
//!
//! The time that a worker's work should take is known without knowing what the work is. Its [`Vitals`] say how long it
//! has been busy, and how much its processor got done meanwhile. So set-up, sweeps, snapshots and relaying are all judged
//! alike, even in the middle of one long task, and a worker that is merely busy is never late.
//!
//! Nobody knows how long a slowness will last, so when to move is the problem of when to buy skis, and the answer is to
//! rent until the rent has reached the price (Karlin, Manasse, Rudolph and Sleator, 1988). Lateness is a cumulative sum
//! that is kept from going negative (Page, 1954), so noise and passing stalls do not add up.

use std::collections::{BTreeMap, BTreeSet};

use super::quarantine::Ailment;
use crate::{JobId, Time, Vitals, WorkerId};

/// Nobody waits for a worker, and a move throws its blocks back. So only slowness beyond this factor counts.
pub(super) const SLACK: f64 = 2.5;
/// Lateness grows at most this fast, so that a stall must last twice the price: about as long as a suspicious silence.
const STEEPEST: f64 = 0.5;
/// The price of a move at a site of up to eight workers, as a part of what a takeover costs, and at the least. It is
/// so low because slowness that has lasted a few sweeps seldom ends soon.
const PRICE_PER_STAKE: f64 = 0.25;
const LEAST_PRICE_S: f64 = 0.1;
/// The price grows with this power of the site's size: more tiers must settle, and among more workers, someone's bad
/// luck lasts longer.
const PRICE_GROWTH: f64 = 2.0 / 3.0;
/// A move is this many times dearer when it would spoil what may be the job's last snapshot.
const PRICE_NEAR_THE_END: f64 = 4.0;
/// One pulse pays at most this part of the price, since it may tell of a pause that is over.
const MOST_PER_PULSE: f64 = 0.6;
/// Many moves at once cost no more than one, so they include the workers that are this far on the way to the price.
const ON_THE_WAY: f64 = 0.4;
/// Where workers crowd a machine, their slowdowns scatter by chance. A straggler must then stand out by this many times
/// the distance from the quickest quarter to the median, on a logarithmic scale...
const QUARTILES_TO_STAND_OUT: i32 = 4;
/// ...if there are enough of them to tell.
const FEWEST_TO_SCATTER: usize = 16;
/// A straggler that is this many times slower than usual is sick, and not just overloaded.
const SLOW: f64 = 2.0;
const CRAWLING: f64 = 8.0;
/// A worker's slowdown is averaged over about this long.
const MEMORY_S: f64 = 0.2;

/// What a worker's latest pulse says.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    pub worker: WorkerId,
    /// The first worker on its machine, which stands for that.
    pub machine: WorkerId,
    /// On the worker's own clock.
    pub at: Time,
    pub vitals: Vitals,
    /// A thread's speed as it measured it when idle.
    pub claimed_speed: f64,
    /// How many times longer than an even share its units would take at that speed.
    pub overload: f64,
    /// What a takeover of its units would cost, if it has any.
    pub stake_s: Option<f64>,
    pub is_near_the_end: bool,
}

#[derive(Default)]
pub(super) struct Lateness {
    accounts: BTreeMap<WorkerId, Account>,
    /// The workers that are late by the price of a move.
    pub stragglers: BTreeSet<WorkerId>,
    /// By what factor the site's workers are usually slower than they claim.
    usual_slowdown: f64,
    job: JobId,
    /// A move that did not end the need for moves was dearer than it seemed, so each doubles the price. Each new job
    /// halves it again.
    doublings: i32,
}

struct Account {
    latest: Sighting,
    late_s: f64,
    lately: Stint,
    since_late: Stint,
}

/// Some of a worker's busy time, and how long its work should have taken at the speed that it claims.
#[derive(Clone, Copy, Default)]
struct Stint {
    busy_s: f64,
    due_s: f64,
}

impl Stint {
    fn slowdown(self) -> f64 {
        if self.busy_s > self.due_s { self.busy_s / self.due_s } else { 1.0 }
    }

    /// This one at some `weight`, followed by another.
    fn then(self, weight: f64, next: Self) -> Self {
        Self { busy_s: weight * self.busy_s + next.busy_s, due_s: weight * self.due_s + next.due_s }
    }
}

impl Lateness {
    pub fn reckon(&mut self, job: JobId, sightings: &[Sighting]) {
        if std::mem::replace(&mut self.job, job) != job {
            self.doublings = (self.doublings - 1).max(0);
        }
        let (usual_slowdown, slack) = self.what_is_usual();
        let price_s = self.price_s(sightings);
        let mut former = std::mem::take(&mut self.accounts);
        for &latest in sightings {
            let new = Account { latest, late_s: 0.0, lately: Stint::default(), since_late: Stint::default() };
            let mut account = former.remove(&latest.worker).unwrap_or(new);
            let own_price_s = account.price_s(price_s, usual_slowdown);
            account.charge(latest, slack * usual_slowdown, MOST_PER_PULSE * own_price_s);
            account.late_s = account.late_s.min(PRICE_NEAR_THE_END * price_s);
            self.accounts.insert(latest.worker, account);
        }
        // When the whole site turns slow at once, what is usual takes a while to follow.
        let common_s = self.usual(|account| account.late_s).unwrap_or_default();
        self.accounts.values_mut().for_each(|account| account.late_s = (account.late_s - common_s).max(0.0));
        let paid = |account: &Account| account.late_s / account.price_s(price_s, usual_slowdown);
        let is_due = self.accounts.values().any(|account| paid(account) >= 1.0);
        let stragglers = self.accounts.iter().filter(|(_, account)| is_due && paid(account) >= ON_THE_WAY);
        (self.stragglers, self.usual_slowdown) = (stragglers.map(|(&worker, _)| worker).collect(), usual_slowdown);
    }

    /// The stragglers that are late because they have turned slow.
    pub fn ailments(&self) -> impl Iterator<Item = (WorkerId, Ailment)> {
        self.stragglers.iter().filter_map(|&worker| {
            let slowdown = self.accounts[&worker].since_late.slowdown() / self.usual_slowdown;
            (slowdown > SLOW).then_some((worker, if slowdown > CRAWLING { Ailment::Crawling } else { Ailment::Slow }))
        })
    }

    /// Whether a worker has been far slower than usual in the last moments, however little it had to do.
    pub fn is_still_slow(&self, worker: WorkerId) -> bool {
        self.accounts.get(&worker).is_some_and(|account| account.lately.slowdown() > SLACK * self.usual_slowdown)
    }

    /// Stragglers have been relieved in the middle of a run.
    pub fn handle_move(&mut self) {
        self.doublings += 1;
    }

    fn usual(&self, figure: impl Fn(&Account) -> f64) -> Option<f64> {
        median_over_machines(self.accounts.values().map(|account| (account.latest.machine, figure(account))))
    }

    /// The median slowdown, and the factor by which a worker may exceed it. When all are slow, none is a straggler.
    fn what_is_usual(&self) -> (f64, f64) {
        let slowdowns = sorted(self.accounts.values().map(|account| account.lately.slowdown()));
        let usual = self.usual(|account| account.lately.slowdown()).unwrap_or(1.0);
        let scatter = if slowdowns.len() < FEWEST_TO_SCATTER { 1.0 } else { usual / slowdowns[slowdowns.len() / 4] };
        (usual, SLACK.max(scatter.powi(QUARTILES_TO_STAND_OUT)))
    }

    fn price_s(&self, sightings: &[Sighting]) -> f64 {
        let stakes_s = Vec::from_iter(sightings.iter().filter_map(|it| Some((it.machine, it.stake_s?))));
        // A straggler's slowness swells its own stake, so that alone says nothing.
        let stake_s = median_over_machines(stakes_s.iter().copied()).filter(|_| stakes_s.len() > 1).unwrap_or(0.0);
        let size = (sightings.len() as f64 / 8.0).max(1.0);
        LEAST_PRICE_S.max(PRICE_PER_STAKE * stake_s) * size.powf(PRICE_GROWTH) * f64::from(self.doublings).exp2()
    }
}

impl Account {
    /// Adds the time since the last pulse in which the worker was more than `tolerated` times too slow.
    fn charge(&mut self, next: Sighting, tolerated: f64, most_s: f64) {
        let last = std::mem::replace(&mut self.latest, next);
        let elapsed_s = next.at.saturating_sub(last.at).as_secs_f64();
        let (busy_s, work) = (next.vitals.busy_s - last.vitals.busy_s, next.vitals.work - last.vitals.work);
        // A worker that has restarted counts from zero again.
        if !(elapsed_s > 0.0 && (0.0..f64::INFINITY).contains(&busy_s) && (0.0..f64::INFINITY).contains(&work)) {
            return;
        }
        let stint = Stint { busy_s, due_s: work / next.claimed_speed };
        // A worker with time to spare keeps up with its news, however slow it is.
        let idle_s = (elapsed_s - busy_s).max(0.0);
        let rent_s = busy_s - tolerated * stint.due_s / next.overload.max(1.0) - idle_s;
        self.lately = self.lately.then((-elapsed_s / MEMORY_S).exp(), stint);
        self.since_late = if self.late_s > 0.0 { self.since_late.then(1.0, stint) } else { Stint::default() };
        self.late_s = (self.late_s + rent_s.min(STEEPEST * elapsed_s).min(most_s)).max(0.0);
    }

    /// Near the end a slow worker may be done sooner than a successor would, but one that crawls will not.
    fn price_s(&self, usual_price_s: f64, usual_slowdown: f64) -> f64 {
        let may_finish = self.latest.is_near_the_end && self.since_late.slowdown() <= CRAWLING * usual_slowdown;
        usual_price_s * if may_finish { PRICE_NEAR_THE_END } else { 1.0 }
    }
}

fn sorted(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values
}

/// What is usual at a site, given a figure for each worker. A machine's workers sicken together, so it has one vote
/// however many they are. Two machines cannot outvote each other, and then the workers vote.
pub(super) fn median_over_machines<M: Ord>(figures: impl Iterator<Item = (M, f64)>) -> Option<f64> {
    let mut machines = BTreeMap::<_, Vec<_>>::new();
    figures.for_each(|(machine, figure)| machines.entry(machine).or_default().push(figure));
    median(&match machines.len() {
        ..=2 => sorted(machines.into_values().flatten()),
        _ => sorted(machines.into_values().filter_map(|figures| median(&sorted(figures.into_iter())))),
    })
}

/// Of two in the middle, the lower.
fn median(sorted: &[f64]) -> Option<f64> {
    sorted.get(sorted.len().saturating_sub(1) / 2).copied()
}

#[cfg(test)]
mod tests {
    use super::*;

    const BEAT_S: f64 = 0.025;

    /// A site whose workers are busy all the time, and sweep their blocks in 50 ms. Worker 0 is the one to watch.
    #[derive(Clone, Copy)]
    struct Site {
        workers: u16,
        /// By worker and second.
        slowdown: fn(u16, f64) -> f64,
        busy_share: f64,
        overload: f64,
        is_near_the_end: bool,
    }

    const SITE: Site =
        Site { workers: 8, slowdown: |_, _| 1.0, busy_share: 1.0, overload: 1.0, is_near_the_end: false };
    const SLOWED: Site = Site { slowdown: |worker, _| if worker == 0 { 5.0 } else { 1.0 }, ..SITE };

    impl Site {
        /// The seconds in a minute at which worker 0 is relieved, to no avail, and what ails it.
        fn reliefs(self) -> Vec<(f64, Option<Ailment>)> {
            let id = |number| WorkerId::at(([127, 0, 0, 1], number).into());
            let (mut lateness, mut reliefs) = (Lateness::default(), Vec::new());
            let mut vitals = vec![Vitals::default(); self.workers.into()];
            for second in (0..2400).map(|beat| f64::from(beat) * BEAT_S) {
                let sight = |(number, vitals): (u16, &mut Vitals)| {
                    vitals.busy_s += self.busy_share * BEAT_S;
                    vitals.work += self.busy_share * BEAT_S * 2.0 / (self.slowdown)(number, second);
                    Sighting {
                        worker: id(number),
                        machine: id(number),
                        at: Time::from_secs_f64(second),
                        vitals: *vitals,
                        claimed_speed: 2.0,
                        overload: if number == 0 { self.overload } else { 1.0 },
                        stake_s: Some(0.3),
                        is_near_the_end: self.is_near_the_end,
                    }
                };
                lateness.reckon(JobId(1), &Vec::from_iter((0..).zip(&mut vitals).map(sight)));
                if !lateness.stragglers.is_empty() {
                    assert_eq!(lateness.stragglers, [id(0)].into());
                    reliefs.push((second, lateness.ailments().next().map(|(_, ailment)| ailment)));
                    lateness.handle_move();
                }
            }
            reliefs
        }

        fn is_first_relieved(self, within_s: std::ops::Range<f64>, ailment: Option<Ailment>) -> bool {
            self.reliefs().first().is_some_and(|first| within_s.contains(&first.0) && first.1 == ailment)
        }
    }

    #[test]
    fn the_slower_a_worker_and_the_smaller_its_site_the_sooner_it_is_relieved() {
        let a_little = Site { slowdown: |worker, _| if worker == 0 { 3.0 } else { 1.0 }, ..SITE };
        let too_little = Site { slowdown: |worker, _| if worker == 0 { 2.4 } else { 1.0 }, ..SITE };
        assert!(SLOWED.is_first_relieved(0.15..0.3, Some(Ailment::Slow)));
        assert!(a_little.is_first_relieved(0.5..1.0, Some(Ailment::Slow)));
        assert!(Site { workers: 336, ..SLOWED }.is_first_relieved(2.0..3.0, Some(Ailment::Slow)));
        assert!(too_little.reliefs().is_empty());
    }

    #[test]
    fn a_worker_that_gets_nothing_done_crawls_and_one_with_too_much_to_do_is_not_sick() {
        let stuck = Site { slowdown: |worker, _| if worker == 0 { f64::INFINITY } else { 1.0 }, ..SITE };
        assert!(stuck.is_first_relieved(0.15..0.3, Some(Ailment::Crawling)));
        assert!(Site { overload: 5.0, ..SITE }.is_first_relieved(0.15..0.3, None));
    }

    #[test]
    fn where_all_are_slow_none_is_a_straggler() {
        assert!(Site { slowdown: |_, _| 20.0, ..SITE }.reliefs().is_empty());
        assert!(Site { slowdown: |_, second| if second > 5.0 { 40.0 } else { 1.0 }, ..SITE }.reliefs().is_empty());
    }

    #[test]
    fn among_scattered_workers_a_straggler_must_stand_out() {
        fn scattered(worker: u16, first: f64) -> f64 {
            10.0 * if worker == 0 { first } else { [0.65, 0.65, 1.0, 1.0, 1.5][usize::from(worker % 5)] }
        }
        let crowd = Site { workers: 40, ..SITE };
        assert!(Site { slowdown: |worker, _| scattered(worker, 4.0), ..crowd }.reliefs().is_empty());
        assert!(!Site { slowdown: |worker, _| scattered(worker, 10.0), ..crowd }.reliefs().is_empty());
        assert!(!Site { slowdown: |worker, _| if worker == 0 { 40.0 } else { 10.0 }, ..crowd }.reliefs().is_empty());
    }

    #[test]
    fn passing_stalls_never_add_up_to_a_move() {
        let slowdown = |worker, second: f64| if worker == 0 && second % 0.3 < 0.15 { 100.0 } else { 1.0 };
        assert!(Site { slowdown, ..SITE }.reliefs().is_empty());
    }

    #[test]
    fn near_the_end_of_a_job_a_slow_worker_is_given_longer() {
        assert!(Site { is_near_the_end: true, ..SLOWED }.is_first_relieved(0.7..1.0, Some(Ailment::Slow)));
    }

    #[test]
    fn a_slow_worker_that_keeps_up_with_the_news_is_left_alone() {
        assert!(Site { busy_share: 0.6, ..SLOWED }.reliefs().is_empty());
    }

    #[test]
    fn moves_that_do_not_help_become_ever_rarer() {
        assert!((5..10).contains(&SLOWED.reliefs().len()));
    }
}
