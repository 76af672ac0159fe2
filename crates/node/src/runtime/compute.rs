//! The one thread on which a worker's numerics run, so that no sweep ever delays a heartbeat.

use std::{sync::mpsc, thread};

use freewheel_protocol::{Computed, Task};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use super::speed;
use crate::{Result, error::Context};

enum Work {
    Task(Task),
    Probe,
}

pub enum Finished {
    Task(Computed),
    /// The share of a processor that the probe was given.
    Probe(f64),
}

/// The thread ends once this is dropped and its task is done.
pub struct ComputeThread {
    work: mpsc::Sender<Work>,
    finished: UnboundedReceiver<Finished>,
    busy: bool,
}

impl ComputeThread {
    /// `prepare` runs first, on the new thread.
    pub fn spawn(prepare: impl FnOnce() + Send + 'static) -> Result<Self> {
        let ((work, to_do), (report, finished)) = (mpsc::channel(), unbounded_channel());
        let thread = thread::Builder::new().name("compute".into()).spawn(move || {
            prepare();
            let mut next = None;
            while let Some(work) = next.take().or_else(|| to_do.recv().ok()) {
                let finished = match work {
                    Work::Task(task) => Some(Finished::Task(task.run())),
                    Work::Probe => speed::probe(|| {
                        next = to_do.try_recv().ok();
                        next.is_some()
                    })
                    .map(Finished::Probe),
                };
                finished.map(|finished| report.send(finished).ok());
            }
        });
        thread.trying_to("start a thread")?;
        Ok(Self { work, finished, busy: false })
    }

    pub fn run(&mut self, task: Task) {
        self.busy = true;
        self.work.send(Work::Task(task)).ok();
    }

    /// A probe gives way to a task at once, and then reports nothing.
    pub fn probe(&self) {
        self.work.send(Work::Probe).ok();
    }

    pub fn is_busy(&self) -> bool {
        self.busy
    }

    pub async fn finished(&mut self) -> Finished {
        let finished = self.finished.recv().await.expect("the compute thread outlives its owner");
        self.note(finished)
    }

    pub fn try_finished(&mut self) -> Option<Finished> {
        self.finished.try_recv().ok().map(|finished| self.note(finished))
    }

    fn note(&mut self, finished: Finished) -> Finished {
        self.busy &= !matches!(finished, Finished::Task(_));
        finished
    }
}
