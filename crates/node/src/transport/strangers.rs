//! The callers at one port that have yet to show who they are. However many come, they keep nobody else out.

use std::{
    collections::{BTreeMap, VecDeque},
    net::IpAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use rustix::process::{Resource, getrlimit};
use tokio::task::AbortHandle;

const MOST: u64 = 1024;

/// The oldest first.
#[derive(Default)]
pub struct Strangers(VecDeque<Stranger>);

struct Stranger {
    address: IpAddr,
    task: AbortHandle,
    is_known: Arc<AtomicBool>,
}

impl Strangers {
    /// The caller is a stranger until its task has ended, or has set `is_known`.
    pub fn add(&mut self, address: IpAddr, task: AbortHandle, is_known: Arc<AtomicBool>) {
        self.0.push_back(Stranger { address, task, is_known });
        self.forget_the_known();
        // A worker has two ports, and needs files of its own.
        let most = getrlimit(Resource::Nofile).current.map_or(MOST, |files| MOST.min(files / 4));
        if self.0.len() as u64 > most {
            self.dismiss_one();
        }
    }

    /// The oldest of the address that has most. So a flood displaces only its own, and not a caller on a slow link.
    pub fn dismiss_one(&mut self) {
        self.forget_the_known();
        let mut counts = BTreeMap::<_, usize>::new();
        self.0.iter().for_each(|stranger| *counts.entry(stranger.address).or_default() += 1);
        let most = counts.values().max();
        let oldest = self.0.iter().position(|stranger| counts.get(&stranger.address) == most);
        oldest.and_then(|at| self.0.remove(at)).inspect(|stranger| stranger.task.abort());
    }

    fn forget_the_known(&mut self) {
        self.0.retain(|stranger| !stranger.task.is_finished() && !stranger.is_known.load(Relaxed));
    }
}
