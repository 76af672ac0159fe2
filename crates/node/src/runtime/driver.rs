//! The loop that feeds a [`Worker`] its inputs and carries out its outputs. It never waits for any of them.
//!
//! The worker is under a lock. The protocol's thread takes it for all that concerns peers, clients and the disk, but not while it
//! reads, encrypts or writes. A computing thread takes it between two tasks, and so does not wait for that thread.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, Weak},
    time::{Duration, Instant},
};

use freewheel_protocol::{
    Chore, Commission, CommissionId, Config, Input, Lineage, Made, Output, Refusal, Reply, Request, RequestId, Task,
    Worker,
};
use tokio::sync::{mpsc, oneshot, watch};

use super::{
    allowance::{self, Lookout},
    compute::{ComputePool, Finished, Place},
    cores::Cores,
    handle::{Handle, ProtocolThread, Running},
    room::Surveyor,
    services::Services,
    speed::Speedometer,
    vitals::Gauge,
};
use crate::{Error, Result};

/// Frames waiting for the worker. When full, sockets are left unread, and channels drop frames.
const WAITING_FRAMES: usize = 512;
const LONGEST_SLEEP: Duration = Duration::from_secs(3600);

pub enum Command {
    Request {
        request: Box<Request>,
        patience: Duration,
        reply: oneshot::Sender<Result<Reply, Refusal>>,
    },
    /// From a computing thread that has left it to the protocol's.
    Collect(Finished),
    /// A computing thread has left something to do.
    Look,
    /// Asks for [`Worker::site_size_and_absences`].
    Attendance(oneshot::Sender<(u32, u32)>),
    Made(CommissionId, Result<Made, Refusal>),
    Drain,
    /// Takes back one `Drain`. It goes on if there was another, as on a signal.
    Stay,
    /// It could not leave when it was released, and so must be released anew.
    DrainAgain,
    Fail(Error),
}

pub enum Life {
    Working,
    Drained,
    Failed(Error),
}

/// Where a worker's inputs arrive.
pub struct Inbox {
    frames: mpsc::Receiver<Input>,
    /// One for each operation that was begun, which is their bound.
    completions: mpsc::UnboundedReceiver<Input>,
    pub senders: Senders,
}

pub struct Senders {
    pub frames: mpsc::Sender<Input>,
    pub completions: mpsc::UnboundedSender<Input>,
}

impl Inbox {
    pub fn new() -> Self {
        let (frames, completions) = (mpsc::channel(WAITING_FRAMES), mpsc::unbounded_channel());
        let senders = Senders { frames: frames.0, completions: completions.0 };
        Self { frames: frames.1, completions: completions.1, senders }
    }
}

pub struct Instruments {
    pub speedometer: Speedometer,
    pub surveyor: Surveyor,
    pub cores: Cores,
}

/// Sets a worker going on `thread`. Without instruments, its speed and its threads are taken never to change, and its room
/// to have no limit.
pub fn launch(
    thread: ProtocolThread,
    config: Config,
    services: Services,
    inbox: Inbox,
    instruments: Option<Instruments>,
) -> Result<Handle> {
    let (services, threads) = (Arc::new(services), Arc::default());
    let (commands, life) = (mpsc::unbounded_channel(), watch::channel(Life::Working));
    let chores = tokio::sync::watch::channel(Arc::default());
    let commissions = tokio::sync::watch::channel(Arc::default());
    let driver = Arc::new_cyclic(|driver: &Weak<Mutex<Driver>>| {
        let (driver, runtime, mail) = (driver.clone(), thread.runtime.clone(), commands.0.clone());
        let hand_in = move |finished, Place { is_express, is_alone }| {
            // A lone thread may be one of dozens on its core. It gives way to them, so it must not be caught with the lock.
            if is_alone || !matches!(finished, Finished::Task(_, None)) {
                return mail.send(Command::Collect(finished)).ok().and(None);
            }
            let _sockets = runtime.enter();
            locked(&*driver.upgrade()?, |driver| driver.hand_in(finished, is_express))
        };
        Mutex::new(Driver {
            worker: Worker::new(config.clone(), services.shelf.holdings(), Lineage::clone(&services.shelf.lineage())),
            started: Instant::now(),
            services: services.clone(),
            completions: inbox.senders.completions.clone(),
            commands: commands.0.clone(),
            compute: ComputePool::new(Arc::new(hand_in), Arc::clone(&threads)),
            instruments,
            left: Vec::new(),
            wakes: Vec::new(),
            alarm: None,
            replies: HashMap::new(),
            requests_made: 0,
            drains_asked: 0,
            life: life.0,
            commissions: commissions.0,
            chores: chores.0,
        })
    });
    driver.lock().unwrap().compute.resize(config.threads)?;
    services.shelf.announce_replica();
    thread.runtime.spawn(drive(driver, inbox, commands.1));
    thread.runtime.spawn(services.shelf.clone().keep_history());
    let (probe, alarm) = (services.shelf.clone().probe(), commands.0.clone());
    thread.runtime.spawn(async move { probe.await.map_err(|error| alarm.send(Command::Fail(error)).is_ok()) });
    Ok(Handle(Arc::new(Running {
        config,
        services,
        commands: commands.0,
        life: life.1,
        thread,
        witnessed: 0.into(),
        commissions: commissions.1,
        chores: chores.1,
        threads,
    })))
}

struct Driver {
    worker: Worker,
    started: Instant,
    services: Arc<Services>,
    completions: mpsc::UnboundedSender<Input>,
    commands: mpsc::UnboundedSender<Command>,
    compute: ComputePool,
    instruments: Option<Instruments>,
    /// Outputs that a computing thread has left for the protocol's.
    left: Vec<Output>,
    /// A thread that is woken may take its waker's processor, so these are called once the lock is free.
    wakes: Vec<Box<dyn FnOnce() + Send>>,
    /// When the protocol's thread will wake by itself, unless it has been called already.
    alarm: Option<Instant>,
    replies: HashMap<RequestId, oneshot::Sender<Result<Reply, Refusal>>>,
    requests_made: u64,
    drains_asked: u64,
    life: watch::Sender<Life>,
    commissions: tokio::sync::watch::Sender<Arc<[Commission]>>,
    chores: tokio::sync::watch::Sender<Arc<[Chore]>>,
}

fn locked<T>(driver: &Mutex<Driver>, work: impl FnOnce(&mut Driver) -> T) -> T {
    let mut driver = driver.lock().unwrap();
    let (result, wakes) = (work(&mut driver), std::mem::take(&mut driver.wakes));
    drop(driver);
    wakes.into_iter().for_each(|wake| wake());
    result
}

async fn drive(driver: Arc<Mutex<Driver>>, mut inbox: Inbox, mut commands: mpsc::UnboundedReceiver<Command>) {
    let (mut gauge, mut lookout) = (Gauge::new(), Lookout::new());
    let (mut input, mut command) = (None, None);
    loop {
        let wake = locked(&driver, |driver| {
            // Before any input, or a blob that the worker has deleted could still pass for saved.
            std::mem::take(&mut driver.left).into_iter().for_each(|output| driver.carry_out(output));
            input.take().into_iter().for_each(|input| driver.handle(input));
            command.take().into_iter().for_each(|command| driver.obey(command));
            for _ in 0..inbox.frames.len() {
                inbox.frames.try_recv().into_iter().for_each(|input| driver.handle(input));
            }
            while let Ok(input) = inbox.completions.try_recv() {
                driver.handle(input);
            }
            while let Ok(command) = commands.try_recv() {
                driver.obey(command);
            }
            (!driver.has_failed()).then(|| driver.poll(&mut gauge, &mut lookout))
        });
        let Some(wake) = wake else { return };
        if wake > Instant::now() {
            tokio::select! {
                Some(frame) = inbox.frames.recv() => input = Some(frame),
                Some(completion) = inbox.completions.recv() => input = Some(completion),
                Some(given) = commands.recv() => command = Some(given),
                () = tokio::time::sleep_until(wake.into()) => {}
            }
        }
        // Lets every socket be read first, so that after a pause the worker hears its peers before it judges them.
        tokio::task::yield_now().await;
    }
}

impl Driver {
    /// Returns when to do so again.
    fn poll(&mut self, gauge: &mut Gauge, lookout: &mut Lookout) -> Instant {
        lookout.poll(&self.worker).into_iter().for_each(|input| self.handle(input));
        if let Some(Instruments { cores, .. }) = &mut self.instruments {
            let threads = cores.poll().filter(|&threads| threads != self.compute.threads());
            if let Some(threads) = threads.filter(|&threads| self.compute.resize(threads).is_ok()) {
                tracing::info!(threads, "the number of workers on its cores has changed");
                self.handle(Input::Threads(threads));
            }
            gauge.poll(&self.compute, &self.services.shelf).into_iter().for_each(|it| self.handle(Input::Vitals(it)));
        }
        let outputs = self.worker.poll(self.started.elapsed());
        allowance::plan_for(self.worker.load_bytes());
        outputs.into_iter().for_each(|output| self.carry_out(output));
        let mut wake = self.next_wake();
        if let Some(Instruments { speedometer, surveyor, .. }) = &mut self.instruments {
            speedometer.poll(&self.compute);
            surveyor.poll(|| self.worker.load());
            wake = wake.min(speedometer.next_wake());
        }
        *self.alarm.insert(wake)
    }

    fn next_wake(&self) -> Instant {
        self.started + self.worker.next_wake().min(self.started.elapsed() + LONGEST_SLEEP)
    }

    fn has_failed(&self) -> bool {
        matches!(*self.life.borrow(), Life::Failed(_))
    }

    /// On a computing thread. Returns its next task, if there is one.
    fn hand_in(&mut self, finished: Finished, is_express: bool) -> Option<Task> {
        self.collect(finished);
        let mut next = None;
        for output in self.worker.poll_tasks(self.started.elapsed()) {
            match output {
                Output::Compute(task) if next.is_none() && task.0.is_express == is_express && !self.has_failed() => {
                    self.compute.note_begun();
                    next = Some(task);
                }
                Output::Compute(_) | Output::Send { .. } => self.carry_out(output),
                _ => self.left.push(output),
            }
        }
        let wake = self.next_wake();
        if self.alarm.take_if(|alarm| wake < *alarm || !self.left.is_empty()).is_some() {
            self.commands.send(Command::Look).ok();
        }
        next
    }

    fn handle(&mut self, input: Input) {
        // The worker may have deleted a blob while the news of saving it waited here. That would be a false receipt.
        if !matches!(&input, Input::Saved(name) if !self.services.shelf.holds(name)) {
            self.worker.handle(self.started.elapsed(), input);
        }
    }

    fn collect(&mut self, finished: Finished) {
        match finished {
            Finished::Task(computed, news) => {
                self.compute.note_finished();
                news.into_iter().for_each(|news| self.handle(*news));
                computed.rows().into_iter().for_each(|(hash, rows)| self.services.shelf.open_rows.note(hash, rows));
                self.handle(Input::Computed(computed));
            }
            Finished::Probe(share) => {
                if let Some(speed) = self.instruments.as_mut().and_then(|it| it.speedometer.observe(share)) {
                    tracing::debug!(speed, "measured a new speed");
                    self.handle(Input::Speed(speed));
                }
            }
        }
    }

    fn obey(&mut self, command: Command) {
        match command {
            Command::Request { request, patience, reply } => {
                self.requests_made += 1;
                let id = RequestId(self.requests_made);
                self.replies.insert(id, reply);
                self.handle(Input::Request { id, request, patience });
            }
            Command::Collect(finished) => self.collect(finished),
            Command::Made(id, outcome) => self.handle(Input::Made(id, outcome)),
            Command::Look => {}
            Command::Attendance(reply) => _ = reply.send(self.worker.site_size_and_absences()),
            Command::Drain => {
                self.drains_asked += 1;
                self.handle(Input::Drain);
            }
            Command::Stay => {
                self.drains_asked -= 1;
                if self.drains_asked == 0 {
                    self.handle(Input::Stay);
                }
            }
            Command::DrainAgain if self.has_failed() => {}
            Command::DrainAgain => {
                self.life.send_replace(Life::Working);
                self.handle(Input::Drain);
            }
            Command::Fail(error) => drop(self.life.send_replace(Life::Failed(error))),
        }
    }

    fn carry_out(&mut self, output: Output) {
        // What follows a failure may rest on a store that has just been found false.
        if self.has_failed() {
            return;
        }
        let services = self.services.clone();
        match output {
            Output::Send { to, frame } => {
                let queued = services.transport.as_ref().map(|it| it.send(to, frame));
                self.wakes.push(Box::new(|| drop(queued)));
            }
            Output::Compute(task) => {
                self.compute.note_begun();
                self.wakes.push(Box::new(self.compute.queue(task)));
            }
            // The shelf itself tells the worker how these end.
            Output::Save { name, bytes, mirror } => detach(async move { services.save(name, bytes, mirror).await }),
            Output::SendBase { block, values, to } => {
                detach(async move { services.send_base(to, block, values).await })
            }
            Output::Load(name) => detach(async move { services.shelf.load_for_worker(name).await }),
            Output::Check(name) => detach(async move { services.shelf.check(name).await }),
            Output::Recheck(name) => detach(async move { services.shelf.recheck(name).await }),
            Output::Copy { name, to } => detach(async move { services.offer(to, name, None).await }),
            Output::Ship(shipments) => services.transport.iter().for_each(|it| it.ship(&shipments)),
            Output::Delete(name) => detach(services.shelf.delete(name)),
            Output::Chores(chores) => drop(self.chores.send(chores)),
            Output::Commissions(commissions) => drop(self.commissions.send(commissions)),
            Output::Remember(lineage) => {
                services.shelf.remember(lineage).unwrap_or_else(|error| self.obey(Command::Fail(error)));
            }
            Output::Replicate(write) => detach(async move { services.shelf.replicate(write).await }),
            Output::Transact(id, transaction) => {
                let (completions, commands) = (self.completions.clone(), self.commands.clone());
                detach(async move {
                    match services.store.transact(transaction).await {
                        Ok(outcome) => completions.send(Input::Transacted(id, outcome)).ok(),
                        Err(error) => commands.send(Command::Fail(error)).ok(),
                    }
                });
            }
            Output::Reply(id, reply) => {
                if let Some(client) = self.replies.remove(&id) {
                    client.send(reply).ok();
                }
            }
            Output::Drained => drop(self.life.send_replace(Life::Drained)),
            Output::StoreRolledBack => self.obey(Command::Fail(Error::StoreRolledBack)),
            Output::StoreUnreadable(entry) => self.obey(Command::Fail(Error::StoreUnreadable(entry))),
        }
    }
}

fn detach(operation: impl Future<Output: Send + 'static> + Send + 'static) {
    tokio::spawn(operation);
}
