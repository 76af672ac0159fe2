//! How much memory and disk workers have, and what that comes to for a site.

use std::collections::{BTreeMap, BinaryHeap};

use serde::{Deserialize, Serialize};

use crate::{Lesson, SetupId, Teacher, WorkerId, Workload};

/// What a worker may use, as its driver has found. A worker that is never told has no limits.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Room {
    /// Every limit that it is under: its own, its control groups', its machine's.
    pub memory: Vec<Pool>,
    /// The free space where its data is.
    pub disk: Option<Pool>,
    /// The less that it can take of some work.
    pub lessons: Vec<Lesson>,
}

/// Bytes that are shared by the workers that give the same name.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pool {
    pub name: u64,
    pub bytes: u64,
}

/// Each worker's equal share of the tightest of its pools. What fits in these is sure to fit, so admission goes by them.
pub(crate) fn shares<'a>(workers: impl Iterator<Item = (WorkerId, &'a [Pool])> + Clone) -> BTreeMap<WorkerId, u64> {
    let mut sharers = BTreeMap::<u64, u64>::new();
    workers.clone().flat_map(|(_, pools)| pools).for_each(|pool| *sharers.entry(pool.name).or_default() += 1);
    let share = |pools: &[Pool]| pools.iter().map(|pool| pool.bytes / sharers[&pool.name]).min().unwrap_or(u64::MAX);
    workers.map(|(worker, pools)| (worker, share(pools))).collect()
}

/// What is left in each pool as units are placed. A quick worker may use what a slow one on its machine does not.
#[derive(Clone, Default)]
pub(crate) struct FreeMemory {
    pools_of: BTreeMap<WorkerId, Vec<u64>>,
    left: BTreeMap<u64, u64>,
    /// The same under each worker's strictest lesson.
    left_by_lesson: BTreeMap<WorkerId, u64>,
}

impl FreeMemory {
    pub fn new<'a>(workers: impl Iterator<Item = (WorkerId, &'a [Pool])>) -> Self {
        let mut free = Self::default();
        for (worker, pools) in workers {
            free.pools_of.insert(worker, pools.iter().map(|pool| pool.name).collect());
            free.left.extend(pools.iter().map(|pool| (pool.name, pool.bytes)));
        }
        free
    }

    pub fn heed(&mut self, worker: WorkerId, lesson: &Lesson) {
        let left = self.left_by_lesson.entry(worker).or_insert(u64::MAX);
        *left = lesson.most.bytes.min(*left);
    }

    pub fn has(&self, worker: WorkerId, bytes: u64) -> bool {
        self.left_by_lesson.get(&worker).is_none_or(|&left| left >= bytes)
            && self.pools_of.get(&worker).is_some_and(|pools| pools.iter().all(|pool| self.left[pool] >= bytes))
    }

    /// For memory that is in use, whether or not there was room for it.
    pub fn charge(&mut self, worker: WorkerId, bytes: u64) {
        self.left_by_lesson.entry(worker).and_modify(|left| *left = left.saturating_sub(bytes));
        for pool in self.pools_of.get(&worker).into_iter().flatten() {
            self.left.entry(*pool).and_modify(|left| *left = left.saturating_sub(bytes));
        }
    }

    /// Takes so much, if the worker has that much.
    pub fn claim(&mut self, worker: WorkerId, bytes: u64) -> bool {
        self.has(worker, bytes).then(|| self.charge(worker, bytes)).is_some()
    }
}

/// What a lead tells the coordinator of its workers' room.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SiteRoom {
    /// How many machines it was added up from. It is 0 until the lead has made a plan.
    pub machines: usize,
    /// How many workers have each amount of memory.
    pub memory: BTreeMap<u64, u32>,
    /// The free space that could hold data with each of its copies on another machine.
    pub disk: u64,
    /// Some unit of the running job fits on no worker.
    pub is_cramped: bool,
    pub taught: BTreeMap<(Workload, Teacher), Taught>,
    /// The set-ups that some worker has dropped, and whether each was too large for it by itself.
    pub shed: BTreeMap<SetupId, bool>,
    pub is_everybody_here: bool,
    /// None is away, hangs, or has a blob that it cannot read.
    pub have_all_disks_answered: bool,
    /// Some worker has lately drained on SIGTERM, and may only be rebooting.
    pub expects_returns: bool,
    /// Some worker that is here is given no work at present.
    pub is_anybody_aside: bool,
}

/// The workers of a site that have learnt, in one way, that they can take less of one workload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Taught {
    pub workers: u32,
    /// The most memory that any of them had then.
    pub at_bytes: u64,
    /// The load that they now take between them.
    pub most_bytes: u64,
}

impl SiteRoom {
    /// Whether no worker is down, or expected back.
    pub fn is_whole(&self) -> bool {
        self.is_everybody_here && !self.expects_returns
    }

    /// Whether waiting for its workers would bring no more room.
    pub fn is_at_full_strength(&self) -> bool {
        self.is_whole() && !self.is_anybody_aside
    }

    pub fn workers(&self) -> u32 {
        self.memory.values().sum()
    }

    /// What the kills under this workload have taught, if they were of half of its workers, and of more than one.
    pub fn kills_of_many(&self, workload: Workload) -> Option<Taught> {
        let kills = self.taught.get(&(workload, Teacher::Kills)).copied();
        kills.filter(|kills| kills.workers >= 2 && 2 * kills.workers >= self.workers())
    }

    /// Whether no other worker is here, or could come back.
    pub fn is_all_of_it(&self, taught: Taught) -> bool {
        self.is_whole() && taught.workers == self.workers()
    }

    pub fn total_memory(&self) -> u64 {
        self.memory.iter().fold(0, |sum, (&bytes, &workers)| sum.saturating_add(bytes.saturating_mul(workers.into())))
    }

    pub fn largest_memory(&self) -> u64 {
        self.memory.keys().last().copied().unwrap_or(0)
    }

    /// Whether blocks of these sizes fit, if each in turn, the largest first, goes to the worker with the most room left.
    pub fn can_hold(&self, mut blocks: Vec<u64>) -> bool {
        if blocks.iter().copied().fold(0, u64::saturating_add) <= self.largest_memory() {
            return true;
        }
        let each = self
            .memory
            .iter()
            .flat_map(|(&bytes, &workers)| std::iter::repeat_n(bytes, blocks.len().min(workers as usize)));
        let mut rooms = BinaryHeap::from_iter(each);
        blocks.sort_unstable();
        blocks
            .into_iter()
            .rev()
            .all(|bytes| rooms.pop().and_then(|room| room.checked_sub(bytes)).map(|left| rooms.push(left)).is_some())
    }
}

/// "1.5 GB".
pub fn name_bytes(bytes: u64) -> String {
    let (scale, unit) =
        [(1e12, "TB"), (1e9, "GB")].into_iter().find(|&(scale, _)| bytes as f64 >= scale).unwrap_or((1e6, "MB"));
    let figure = bytes as f64 / scale;
    format!("{figure:.*} {unit}", usize::from(figure < 10.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn workers_share_what_they_have_in_common_and_keep_to_their_tightest_limit() {
        let (machine, own) = (Pool { name: 1, bytes: 900 }, Pool { name: 2, bytes: 100 });
        let pools: [&[Pool]; 4] = [&[machine], &[machine], &[machine, own], &[]];
        let workers = (0..).map(|port| WorkerId::at(([127, 0, 0, 1], port).into())).zip(pools);
        assert!(shares(workers).into_values().eq([300, 300, 100, u64::MAX]));
    }

    #[test]
    fn enough_memory_in_all_is_not_enough_for_blocks_that_fit_on_no_worker() {
        let site = SiteRoom { memory: [(100, 3)].into(), ..SiteRoom::default() };
        assert!(site.can_hold(vec![50; 6]) && !site.can_hold(vec![51; 4]) && !site.can_hold(vec![101]));
    }
}
