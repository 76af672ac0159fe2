//! The loop that feeds a [`Worker`] its inputs and carries out its outputs. It never waits for any of them.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use freewheel_protocol::{
    Computed, Config, Input, Lineage, Output, Refusal, Reply, Request, RequestId, RunningSeries, Worker,
};
use tokio::sync::{mpsc, oneshot, watch};

use super::{
    allowance::{self, Lookout},
    compute::{ComputeThread, Finished},
    handle::{Handle, ProtocolThread, Running},
    pigeonhole::Pigeonhole,
    room::Surveyor,
    services::Services,
    speed::Speedometer,
    vitals::Gauge,
};
use crate::{Error, containment::Suspect};

/// Frames waiting for the worker. When full, sockets are left unread, and channels drop frames.
const WAITING_FRAMES: usize = 512;
const LONGEST_SLEEP: Duration = Duration::from_secs(3600);

pub enum Command {
    Request { request: Box<Request>, patience: Duration, reply: oneshot::Sender<Result<Reply, Refusal>> },
    RunningSeries(oneshot::Sender<Vec<RunningSeries>>),
    Drain,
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
    pub pigeonhole: Arc<Pigeonhole>,
}

impl Inbox {
    pub fn new() -> Self {
        let (frames, completions) = (mpsc::channel(WAITING_FRAMES), mpsc::unbounded_channel());
        let senders = Senders { frames: frames.0, completions: completions.0, pigeonhole: Arc::default() };
        Self { frames: frames.1, completions: completions.1, senders }
    }
}

/// Sets a worker going on `thread`. Without instruments, its speed is taken never to change, and its room to have no limit.
pub fn launch(
    thread: ProtocolThread,
    config: Config,
    services: Services,
    inbox: Inbox,
    compute: ComputeThread,
    instruments: Option<(Speedometer, Surveyor)>,
) -> Handle {
    let (speedometer, surveyor) = instruments.unzip();
    let services = Arc::new(services);
    let (commands, life) = (mpsc::unbounded_channel(), watch::channel(Life::Working));
    let driver = Driver {
        worker: Worker::new(config.clone(), services.shelf.holdings(), Lineage::clone(&services.shelf.lineage())),
        started: Instant::now(),
        services: services.clone(),
        inbox,
        commands: commands.1,
        own_commands: commands.0.clone(),
        compute,
        speedometer,
        surveyor,
        replies: HashMap::new(),
        requests_made: 0,
        life: life.0,
    };
    thread.runtime.spawn(driver.run());
    thread.runtime.spawn(services.shelf.clone().keep_history());
    let (probe, alarm) = (services.shelf.clone().probe(), commands.0.clone());
    thread.runtime.spawn(async move { probe.await.map_err(|error| alarm.send(Command::Fail(error)).is_ok()) });
    Handle(Arc::new(Running { config, services, commands: commands.0, life: life.1, thread, witnessed: 0.into() }))
}

struct Driver {
    worker: Worker,
    started: Instant,
    services: Arc<Services>,
    inbox: Inbox,
    commands: mpsc::UnboundedReceiver<Command>,
    own_commands: mpsc::UnboundedSender<Command>,
    compute: ComputeThread,
    speedometer: Option<Speedometer>,
    surveyor: Option<Surveyor>,
    replies: HashMap<RequestId, oneshot::Sender<Result<Reply, Refusal>>>,
    requests_made: u64,
    life: watch::Sender<Life>,
}

impl Driver {
    async fn run(mut self) {
        let mut gauge = self.speedometer.as_ref().map(|_| Gauge::new(&self.compute));
        let mut lookout = Lookout::new();
        while !matches!(*self.life.borrow(), Life::Failed(_)) {
            lookout.poll(&self.worker).into_iter().for_each(|input| self.handle(input));
            if let Some(vitals) = gauge.as_mut().and_then(|gauge| gauge.poll(&self.compute, &self.services.shelf)) {
                self.handle(Input::Vitals(vitals));
            }
            let outputs = self.worker.poll(self.started.elapsed());
            allowance::plan_for(self.worker.load_bytes());
            for output in outputs {
                self.carry_out(output);
            }
            self.speedometer.iter_mut().for_each(|meter| meter.poll(&self.compute));
            self.surveyor.iter_mut().for_each(|surveyor| surveyor.poll(|| self.worker.load()));
            self.wait().await;
            // Lets every socket be read first, so that after a pause the worker hears its peers before it judges them.
            tokio::task::yield_now().await;
            self.take_all_that_is_ready();
        }
    }

    async fn wait(&mut self) {
        let wake = self.started + self.worker.next_wake().min(self.started.elapsed() + LONGEST_SLEEP);
        let wake = self.speedometer.as_ref().map_or(wake, |meter| meter.next_wake().min(wake));
        if wake <= Instant::now() {
            return;
        }
        tokio::select! {
            Some(input) = self.inbox.frames.recv() => self.handle(input),
            Some(input) = self.inbox.completions.recv() => self.handle(input),
            // Letters can do nothing for a worker that is computing, so they do not interrupt it.
            () = self.inbox.senders.pigeonhole.filled(), if !self.compute.is_busy() => {}
            Some(command) = self.commands.recv() => self.obey(command),
            finished = self.compute.finished() => self.collect(finished),
            () = tokio::time::sleep_until(wake.into()) => {}
        }
    }

    fn take_all_that_is_ready(&mut self) {
        for _ in 0..self.inbox.frames.len() {
            let Ok(input) = self.inbox.frames.try_recv() else { break };
            self.handle(input);
        }
        if let Some(bundle) = self.inbox.senders.pigeonhole.take() {
            self.handle(Input::Handed(bundle));
        }
        while let Ok(input) = self.inbox.completions.try_recv() {
            self.handle(input);
        }
        while let Ok(command) = self.commands.try_recv() {
            self.obey(command);
        }
        while let Some(finished) = self.compute.try_finished() {
            self.collect(finished);
        }
    }

    fn handle(&mut self, input: Input) {
        // The worker may have deleted a blob while the news of saving it waited here. That would be a false receipt.
        if !matches!(&input, Input::Saved(name) if !self.services.shelf.holds(name)) {
            self.worker.handle(self.started.elapsed(), input);
        }
    }

    fn collect(&mut self, finished: Finished) {
        match (finished, &mut self.speedometer) {
            (Finished::Task(computed), _) => self.handle(Input::Computed(computed)),
            (Finished::Outgrown(news), _) => {
                self.handle(*news);
                self.handle(Input::Computed(Computed::abandoned()));
            }
            (Finished::Probe(share), Some(meter)) => {
                if let Some(speed) = meter.observe(share) {
                    tracing::debug!(speed, "measured a new speed");
                    self.handle(Input::Speed(speed));
                }
            }
            (Finished::Probe(_), None) => {}
        }
    }

    fn obey(&mut self, command: Command) {
        match command {
            Command::Request { request, patience, reply } => {
                self.requests_made += 1;
                let id = RequestId(self.requests_made);
                self.replies.insert(id, reply);
                self.handle(Input::Request { id, request: *request, patience });
            }
            Command::RunningSeries(reply) => drop(reply.send(self.worker.running_series())),
            Command::Drain => self.handle(Input::Drain),
            Command::Fail(error) => drop(self.life.send_replace(Life::Failed(error))),
        }
    }

    fn carry_out(&mut self, output: Output) {
        // What follows a failure may rest on a store that has just been found false.
        if matches!(*self.life.borrow(), Life::Failed(_)) {
            return;
        }
        let services = self.services.clone();
        match output {
            Output::Send { to, frame } => services.network.send(to, frame),
            Output::Hand { to, bundle } => services.network.hand(to, bundle),
            Output::Compute(task) => {
                let suspect = self.worker.culprit_computing().map_or(Suspect::Nobody, Suspect::Task);
                self.compute.run(task, suspect, self.worker.unit_computing().is_some());
            }
            // The shelf itself tells the worker how these end.
            Output::Save { name, bytes, mirror } => detach(async move { services.save(name, bytes, mirror).await }),
            Output::Load(name) => detach(async move { services.shelf.load_for_worker(name).await }),
            Output::Check(name) => detach(async move { services.shelf.check(name).await }),
            Output::Recheck(name) => detach(async move { services.shelf.recheck(name).await }),
            Output::Copy { name, to } => detach(async move { services.network.offer(to, name, None).await }),
            Output::Delete(name) => detach(services.shelf.delete(name)),
            Output::Remember(lineage) => {
                services.shelf.remember(lineage).unwrap_or_else(|error| self.obey(Command::Fail(error)));
            }
            Output::Transact(id, transaction) => {
                let (completions, commands) = (self.inbox.senders.completions.clone(), self.own_commands.clone());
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
            // A release that comes with the news of a false store is worth nothing.
            Output::Drained if matches!(*self.life.borrow(), Life::Failed(_)) => {}
            Output::Drained => drop(self.life.send_replace(Life::Drained)),
            Output::StoreRolledBack => self.obey(Command::Fail(Error::StoreRolledBack)),
            Output::StoreUnreadable(entry) => self.obey(Command::Fail(Error::StoreUnreadable(entry))),
        }
    }
}

fn detach(operation: impl Future<Output: Send + 'static> + Send + 'static) {
    tokio::spawn(operation);
}
