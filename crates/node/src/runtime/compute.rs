//! The threads on which a worker's numerics run, so that no sweep ever delays a heartbeat.
//!
//! A thread that has finished a task hands it in itself, and is given the next on the spot. Others are woken only if there
//! is more than one to begin.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use crossbeam_channel::{Receiver, Sender, unbounded};
use freewheel_numerics::headroom::{self, HasRoom};
use freewheel_protocol::{Computed, Input, Task, express_threads};

use super::{allowance, memory, priming, scheduling, speed};
use crate::{
    Result,
    containment::{Suspect, contain},
    error::Context,
};

/// How often the processor's rate is measured again between tasks. That takes under a thousandth of the time.
const RATE_INTERVAL: Duration = Duration::from_millis(250);

enum Work {
    Task(Task),
    Probe,
}

pub enum Finished {
    /// If the task was given up for want of memory, it comes with what to tell the worker first.
    Task(Computed, Option<Box<Input>>),
    /// The share of a processor that each of the probe's threads was given.
    Probe(f64),
}

/// Of a thread in the pool.
pub struct Place {
    pub is_express: bool,
    pub is_alone: bool,
}

/// Takes what a thread has finished, and may give it another task.
pub type HandIn = Arc<dyn Fn(Finished, Place) -> Option<Task> + Send + Sync>;

/// The threads end once this is dropped and their tasks are done.
pub struct ComputePool {
    /// The ordinary one, and the express one.
    lanes: [Lane; 2],
    hand_in: HandIn,
    gauges: Arc<Gauges>,
    outstanding: usize,
    busy: Busy,
    busy_until: Instant,
}

struct Lane {
    work: Sender<Work>,
    to_do: Receiver<Work>,
    threads: usize,
}

struct Gauges {
    /// The bits of the latest [`speed::rate`].
    rate: AtomicU64,
    /// Since the latest probe was ordered.
    tasks_begun: AtomicU64,
    threads: Arc<AtomicUsize>,
}

/// Totals since the start.
#[derive(Clone, Copy, Default)]
pub struct Busy {
    /// For how long any thread has had a task.
    pub any: Duration,
    /// The sum of that over the threads.
    pub all: Duration,
}

impl ComputePool {
    /// It has no thread until it is [resized](Self::resize), and keeps their number in `threads`.
    pub fn new(hand_in: HandIn, threads: Arc<AtomicUsize>) -> Self {
        Self {
            lanes: [(); 2].map(|()| unbounded()).map(|(work, to_do)| Lane { work, to_do, threads: 0 }),
            hand_in,
            gauges: Arc::new(Gauges { rate: speed::rate().to_bits().into(), tasks_begun: 0.into(), threads }),
            outstanding: 0,
            busy: Busy::default(),
            busy_until: Instant::now(),
        }
    }

    /// Threads that are no longer needed stay, and sleep.
    pub fn resize(&mut self, threads: usize) -> Result<()> {
        for (lane, (wanted, is_express)) in
            self.lanes.iter_mut().zip([(threads, false), (express_threads(threads), true)])
        {
            while lane.threads < wanted {
                let (to_do, hand_in, gauges) = (lane.to_do.clone(), self.hand_in.clone(), self.gauges.clone());
                let thread = thread::Builder::new().name(if is_express { "express" } else { "compute" }.into());
                thread.spawn(move || serve(&to_do, is_express, &hand_in, &gauges)).trying_to("start a thread")?;
                lane.threads += 1;
            }
        }
        self.gauges.threads.store(threads, Relaxed);
        Ok(())
    }

    pub fn threads(&self) -> usize {
        self.gauges.threads.load(Relaxed)
    }

    /// To be called for every task, whether it is then [queued](Self::queue) or given straight to a thread.
    pub fn note_begun(&mut self) {
        (self.busy, self.busy_until) = (self.busy(), Instant::now());
        self.outstanding += 1;
        memory::HAS_WORKED.store(true, Relaxed);
        self.gauges.tasks_begun.fetch_add(1, Relaxed);
    }

    pub fn note_finished(&mut self) {
        (self.busy, self.busy_until) = (self.busy(), Instant::now());
        self.outstanding -= 1;
    }

    /// Returns what wakes a thread for it.
    pub fn queue(&self, task: Task) -> impl FnOnce() + Send + use<> {
        let lane = self.lanes[usize::from(task.0.is_express)].work.clone();
        move || drop(lane.send(Work::Task(task)))
    }

    /// A probe gives way to a task at once, and then reports nothing.
    pub fn probe(&self) {
        self.gauges.tasks_begun.store(0, Relaxed);
        self.lanes[0].work.send(Work::Probe).ok();
    }

    pub fn is_busy(&self) -> bool {
        self.outstanding > 0
    }

    pub fn busy(&self) -> Busy {
        let (lately, threads) = (self.busy_until.elapsed(), self.outstanding.min(self.threads()) as u32);
        Busy { any: self.busy.any + lately * threads.min(1), all: self.busy.all + lately * threads }
    }

    /// The processor's [rate](speed::rate), when it last computed.
    pub fn rate(&self) -> f64 {
        f64::from_bits(self.gauges.rate.load(Relaxed))
    }
}

fn serve(to_do: &Receiver<Work>, is_express: bool, hand_in: &HandIn, gauges: &Gauges) {
    if is_express {
        scheduling::wake_promptly()
    } else {
        scheduling::give_way()
    }
    let (mut next, mut rated_at) = (None, Instant::now());
    while let Some(work) = next.take().map(Work::Task).or_else(|| to_do.recv().ok()) {
        let threads = gauges.threads.load(Relaxed);
        let finished = match work {
            Work::Task(task) => Some(run(task)),
            Work::Probe => speed::probe(threads, || gauges.tasks_begun.load(Relaxed) > 0).map(Finished::Probe),
        };
        next = finished.and_then(|finished| hand_in(finished, Place { is_express, is_alone: threads == 1 }));
        if rated_at.elapsed() >= RATE_INTERVAL {
            gauges.rate.store(speed::rate().to_bits(), Relaxed);
            rated_at = Instant::now();
        }
    }
}

fn run(task: Task) -> Finished {
    let ticket = task.0;
    if ticket.unit.is_some() {
        priming::call_off();
    }
    // Only a unit's task can be given up, since only a set-up can be ordered anew.
    let has_room: HasRoom = if ticket.unit.is_some() { allowance::can_meet } else { |_| true };
    match contain(Suspect::Task(ticket.suspect), || headroom::within(has_room, || task.run())) {
        Ok(Some(computed)) => Finished::Task(computed, None),
        Ok(None) => Finished::Task(Computed::abandoned(ticket), Some(allowance::outgrown().into())),
        Err(defect) => Finished::Task(Computed::panicked(ticket, defect.0), None),
    }
}
