//! Setting aside workers that are alive but sick, as a circuit breaker does (Nygard, 2007).
//!
//! A worker that is set aside is the home or the mirror of nothing, is sent no upload, and is nobody's heir. It is tried
//! again some time after it was last seen to be sick, and that time doubles with each relapse. Nothing rests on the
//! diagnosis being right: that alone discounts none of its copies, and it is called back as soon as the site cannot do without it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{Time, WorkerId};

/// Also how long a worker must stay well for its relapses to be forgotten.
const LONGEST_TERM: Duration = Duration::from_secs(300);

/// The gravest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Ailment {
    FailingDisk,
    StalledDisk,
    /// Too slow even to relay, so it gives up its seats as well.
    Crawling,
    Slow,
    /// It was deposed for its silence in the middle of a job.
    Unresponsive,
}

impl Ailment {
    pub fn is_of_the_disk(self) -> bool {
        matches!(self, Self::FailingDisk | Self::StalledDisk)
    }

    /// A stall shows for as long as it lasts. The others show only while the worker is given something to do.
    fn first_term(self) -> Duration {
        Duration::from_secs(if self == Self::StalledDisk { 1 } else { 10 })
    }
}

impl fmt::Display for Ailment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::FailingDisk => "it cannot write to its disk",
            Self::StalledDisk => "its disk hangs, or takes far longer than the others'",
            Self::Crawling => "it has almost stopped computing, though it has work",
            Self::Slow => "it computes at under half of its usual speed",
            Self::Unresponsive => "it stopped answering while it led the site",
        })
    }
}

#[derive(Default)]
pub(super) struct Quarantine {
    cases: BTreeMap<(WorkerId, Ailment), Case>,
    /// Those that have lately been slower at work than they claim to be, and when.
    doubted: BTreeMap<WorkerId, Time>,
}

struct Case {
    seen_at: Time,
    term: Duration,
}

impl Quarantine {
    pub fn note(&mut self, now: Time, worker: WorkerId, ailment: Ailment) {
        let case = self.cases.entry((worker, ailment)).or_insert(Case { seen_at: now, term: ailment.first_term() });
        if now >= case.seen_at + case.term {
            case.term = LONGEST_TERM.min(2 * case.term);
        }
        case.seen_at = now;
        if matches!(ailment, Ailment::Slow | Ailment::Crawling) {
            self.doubt(now, worker);
        }
    }

    pub fn doubt(&mut self, now: Time, worker: WorkerId) {
        self.doubted.insert(worker, now);
    }

    pub fn is_doubted(&self, worker: WorkerId) -> bool {
        self.doubted.contains_key(&worker)
    }

    /// Whom to set aside, of these workers with their machines. A site keeps enough machines for its `copies`, and does
    /// not give up most of its workers for being slow, unless they crawl and most of its machines are well. Those that
    /// were sick longest ago are called back first.
    pub fn choose(
        &mut self,
        now: Time,
        mut staying: BTreeMap<WorkerId, &str>,
        copies: usize,
    ) -> BTreeMap<WorkerId, Ailment> {
        self.cases.retain(|_, case| now < case.seen_at + case.term + LONGEST_TERM);
        self.doubted.retain(|_, at| now < *at + LONGEST_TERM);
        let mut cases = Vec::from_iter(self.cases.iter().filter(|(_, case)| now < case.seen_at + case.term));
        cases.sort_by_key(|((_, ailment), case)| (Reverse(case.seen_at), *ailment));
        let (workers, mut aside) = (staying.len(), BTreeMap::<_, Ailment>::new());
        let machines = BTreeSet::from_iter(staying.values()).len();
        let sick = BTreeSet::from_iter(cases.iter().filter_map(|((worker, _), _)| staying.get(worker))).len();
        for (&(worker, ailment), _) in cases {
            let others = staying.iter().filter(|(other, _)| **other != worker).map(|(_, machine)| machine);
            let can_be_spared = if ailment.is_of_the_disk() || copies == 0 && ailment == Ailment::Crawling {
                BTreeSet::from_iter(others).len() >= copies
            } else {
                2 * others.count() >= workers || ailment == Ailment::Crawling && 2 * sick < machines
            };
            if let Some(gravest) = aside.get_mut(&worker) {
                *gravest = ailment.min(*gravest);
            } else if can_be_spared && staying.remove(&worker).is_some() {
                aside.insert(worker, ailment);
            }
        }
        aside
    }

    /// Whether a worker is within its term for this, even if the site cannot spare it.
    pub fn has(&self, now: Time, worker: WorkerId, ailment: Ailment) -> bool {
        self.cases.get(&(worker, ailment)).is_some_and(|case| now < case.seen_at + case.term)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(number: u16) -> WorkerId {
        WorkerId::at(([127, 0, 0, 1], number).into())
    }

    /// Of four workers on three machines.
    fn aside_at(quarantine: &mut Quarantine, second: u64) -> Vec<u16> {
        let workers = (0..).map(id).zip(["a", "b", "c", "c"]).collect();
        quarantine.choose(Time::from_secs(second), workers, 2).keys().map(|worker| worker.0.port()).collect()
    }

    #[test]
    fn each_relapse_doubles_the_term_until_the_worker_has_long_been_well() {
        let mut quarantine = Quarantine::default();
        for (second, term) in [(0, 10), (15, 20), (40, 40), (1000, 10)] {
            assert!(aside_at(&mut quarantine, second).is_empty());
            quarantine.note(Time::from_secs(second), id(0), Ailment::Slow);
            assert_eq!([term - 1, term].map(|later| aside_at(&mut quarantine, second + later).len()), [1, 0]);
        }
    }

    #[test]
    fn a_worker_is_called_back_when_the_site_cannot_do_without_it() {
        for ailment in [Ailment::FailingDisk, Ailment::Slow] {
            let mut quarantine = Quarantine::default();
            (0..3).for_each(|number| quarantine.note(Time::from_secs(number.into()), id(number), ailment));
            assert_eq!(aside_at(&mut quarantine, 3), [1, 2]);
        }
    }
}
