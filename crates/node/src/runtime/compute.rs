//! The one thread on which a worker's numerics run, so that no sweep ever delays a heartbeat.

use std::{
    sync::{Arc, Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

use freewheel_numerics::headroom::{self, HasRoom};
use freewheel_protocol::{Computed, Input, Task};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use super::{allowance, speed};
use crate::{
    Result,
    containment::{Suspect, contain},
    error::Context,
};

/// How often the processor's rate is measured again between tasks. That takes under a thousandth of the time.
const RATE_INTERVAL: Duration = Duration::from_millis(250);

enum Work {
    Task(Task, Suspect, HasRoom),
    Probe,
}

pub enum Finished {
    Task(Computed),
    /// The task was given up for want of memory, and this is what to tell the worker.
    Outgrown(Box<Input>),
    /// The share of a processor that the probe was given.
    Probe(f64),
}

/// The thread ends once this is dropped and its task is done.
pub struct ComputeThread {
    work: mpsc::Sender<Work>,
    finished: UnboundedReceiver<Finished>,
    /// When the outstanding task was handed over, and how long all earlier ones took.
    busy_since: Option<Instant>,
    busy_before: Duration,
    rate: Arc<Mutex<f64>>,
}

impl ComputeThread {
    /// `prepare` runs first, on the new thread.
    pub fn spawn(prepare: impl FnOnce() + Send + 'static) -> Result<Self> {
        let ((work, to_do), (report, finished)) = (mpsc::channel(), unbounded_channel());
        let rate = Arc::new(Mutex::new(speed::rate()));
        let (latest_rate, mut rated_at) = (rate.clone(), Instant::now());
        let thread = thread::Builder::new().name("compute".into()).spawn(move || {
            prepare();
            let mut next = None;
            while let Some(work) = next.take().or_else(|| to_do.recv().ok()) {
                let finished = match work {
                    Work::Task(task, suspect, has_room) => {
                        Some(match contain(suspect, || headroom::within(has_room, || task.run())) {
                            Ok(Some(computed)) => Finished::Task(computed),
                            Ok(None) => Finished::Outgrown(allowance::outgrown().into()),
                            Err(defect) => Finished::Task(Computed::panicked(defect.0)),
                        })
                    }
                    Work::Probe => speed::probe(|| {
                        next = to_do.try_recv().ok();
                        next.is_some()
                    })
                    .map(Finished::Probe),
                };
                finished.map(|finished| report.send(finished).ok());
                if rated_at.elapsed() >= RATE_INTERVAL {
                    (*latest_rate.lock().unwrap(), rated_at) = (speed::rate(), Instant::now());
                }
            }
        });
        thread.trying_to("start a thread")?;
        Ok(Self { work, finished, busy_since: None, busy_before: Duration::ZERO, rate })
    }

    /// Only a unit's task can be given up, since only a set-up can be ordered anew.
    pub fn run(&mut self, task: Task, suspect: Suspect, is_a_units: bool) {
        let has_room: HasRoom = if is_a_units { allowance::has_room } else { |_| true };
        self.busy_since = Some(Instant::now());
        self.work.send(Work::Task(task, suspect, has_room)).ok();
    }

    /// A probe gives way to a task at once, and then reports nothing.
    pub fn probe(&self) {
        self.work.send(Work::Probe).ok();
    }

    pub fn is_busy(&self) -> bool {
        self.busy_since.is_some()
    }

    /// For how long it has had a task, in all.
    pub fn busy_time(&self) -> Duration {
        self.busy_before + self.busy_since.map(|since| since.elapsed()).unwrap_or_default()
    }

    /// The processor's [rate](speed::rate), when it last computed.
    pub fn rate(&self) -> f64 {
        *self.rate.lock().unwrap()
    }

    pub async fn finished(&mut self) -> Finished {
        let finished = self.finished.recv().await.expect("the compute thread outlives its owner");
        self.note(finished)
    }

    pub fn try_finished(&mut self) -> Option<Finished> {
        self.finished.try_recv().ok().map(|finished| self.note(finished))
    }

    fn note(&mut self, finished: Finished) -> Finished {
        if !matches!(finished, Finished::Probe(_)) {
            (self.busy_before, self.busy_since) = (self.busy_time(), None);
        }
        finished
    }
}
