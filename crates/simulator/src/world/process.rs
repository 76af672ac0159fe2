//! One start of a worker: its clock, its inputs and outputs, and the ways in which it can be stopped.

use std::{collections::BTreeMap, time::Duration};

use freewheel_protocol::{
    Config, Input, JobRecord, Lineage, Output, Refusal, Registration, Reply, Request, RequestId, StoreDistance, Vitals,
    Worker, express_threads,
};
use futures::channel::oneshot;

use super::{Fleet, Happening, Life, Node, Sighting, World};

/// Long enough that jobs still come upon rotten blobs first.
pub(crate) const SCRUB_INTERVAL: Duration = Duration::from_secs(10);

/// Longer than any fault of a storm lasts.
pub(crate) const RELOCATE_AFTER: Duration = Duration::from_secs(90);

pub(super) struct Process {
    life: Life,
    worker: Worker,
    clock: Clock,
    wake_at: Option<Duration>,
    /// How many faults are holding it still, and what has come for it meanwhile.
    pauses: u32,
    backlog: Vec<Happening>,
    callers: BTreeMap<RequestId, oneshot::Sender<Result<Reply, Refusal>>>,
    /// The version of the catalog that was its first news.
    pub first_news: Option<u64>,
    /// The longest that it has been asked to remember, synced or not.
    lineage: std::sync::Arc<Lineage>,
    draining_since: Option<Duration>,
    /// When the last of its tasks ends, and how many ordinary and express ones are outstanding.
    task_ends: Option<Duration>,
    tasks: [usize; 2],
    threads: usize,
    /// It has had an input since it was last polled.
    is_stirred: bool,
    longest_rest: Duration,
    /// As they were last given, and when that was.
    vitals: (Vitals, Duration),
    commissions: Vec<freewheel_protocol::CommissionId>,
    chores: std::sync::Arc<[freewheel_protocol::Chore]>,
}

struct Clock {
    started: Duration,
    rate: f64,
    jumped: Duration,
}

impl Clock {
    fn read(&self, now: Duration) -> Duration {
        Duration::from_nanos(((now - self.started).as_nanos() as u64 as f64 * self.rate) as u64) + self.jumped
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Death {
    /// Its peers' connections are reset.
    Killed,
    /// It just falls silent.
    PowerLoss,
}

impl World {
    pub fn start(&mut self, node: Node) {
        if self[node].process.is_some() || self[node].retired {
            return;
        }
        let (now, life, rate) = (self.now, self.next_serial(), self.dice.between(0.999, 1.001));
        let threads = self.fleet.threads[usize::from(node.0) % self.fleet.threads.len()];
        let voter_id = *self[node].disk.voter_id.get_or_insert(freewheel_protocol::VoterId(life));
        let config = Config {
            id: self.id_of(node),
            site: Fleet::site_name(self[node].site),
            machine: format!("machine-{}", self[node].machine),
            rack: self.rack_of(node).map(|rack| format!("rack-{rack}")).unwrap_or_default(),
            makes_third_copies: true,
            off_site_bytes_per_s: if self.network.is_closed_to_spares { 0.0 } else { Config::OFF_SITE_BYTES_PER_S },
            api: String::new(),
            guest_of: self
                .nodes()
                .filter(|&it| self[node].is_guest && self[it].site == self[node].site)
                .map(Node::id)
                .collect(),
            speed: self[node].slowdown.recip(),
            copies: 2,
            threads,
            checkpoint_interval: self.fleet.checkpoint_interval,
            scrub_interval: SCRUB_INTERVAL,
            // Stories have few jobs, and some must reach the archive.
            recent_jobs: [0, 0, 1, Config::RECENT_JOBS][life as usize % 4],
            relocate_after: self.fleet.relocate_after,
            one_job_at_a_time: false,
            folder: self[node].folder,
            inode: None,
            remembers_since: self[node].disk.remembers_since(),
            voter_ids: vec![voter_id],
            store_distance: self.store_distance(node),
            nonce: life << 32,
            // Some clocks were never set, and some are an hour fast.
            started_at: match life % 7 {
                0 => Duration::ZERO,
                1 => Duration::from_secs(1_800_003_600) + now,
                _ => Duration::from_secs(1_800_000_000) + now,
            },
        };
        let (sound, unreadable) = self[node].disk.scrub(now);
        let mut worker = Worker::new(config, sound, self[node].disk.lineage.clone());
        unreadable.into_iter().for_each(|name| worker.handle(Duration::ZERO, Input::Unreadable(name)));
        worker.handle(Duration::ZERO, Input::Replicated { mark: self[node].disk.replica.mark, has_failed: false });
        let clock = Clock { started: now, rate, jumped: Duration::ZERO };
        let (wake_at, pauses, backlog, callers, draining_since, task_ends, longest_rest) = Default::default();
        self[node].process = Some(Process {
            life,
            worker,
            clock,
            wake_at,
            pauses,
            backlog,
            callers,
            first_news: None,
            lineage: self[node].disk.lineage.clone().into(),
            draining_since,
            task_ends,
            tasks: [0; 2],
            is_stirred: false,
            threads,
            longest_rest,
            vitals: (Vitals::default(), now),
            commissions: Vec::new(),
            chores: Default::default(),
        });
        let delay = self.dice.seconds(0.001, 0.05);
        self.wake(node, delay);
    }

    /// The store counts as the first site's, which so has most of the voters if there are two.
    fn store_distance(&self, node: Node) -> StoreDistance {
        match self[node].site {
            _ if self.store.neighbours.contains(&node) => StoreDistance::OnItsMachine,
            0 => StoreDistance::AtItsSite,
            _ => StoreDistance::Unknown,
        }
    }

    /// As it would put itself on the roster.
    pub fn registration(&self, node: Node) -> Registration {
        let (slot, store_distance, (api, inode)) = (&self[node], self.store_distance(node), Default::default());
        let (site, machine) = (Fleet::site_name(slot.site), format!("machine-{}", slot.machine));
        let voter_ids = Vec::from_iter(slot.disk.voter_id);
        Registration { id: node.id(), site, machine, api, folder: slot.folder, inode, voter_ids, store_distance }
    }

    /// What it knows of the store's history, if it is running.
    pub fn lineage_of(&self, node: Node) -> Option<std::sync::Arc<Lineage>> {
        Some(self[node].process.as_ref()?.lineage.clone())
    }

    pub fn rack_of(&self, node: Node) -> Option<usize> {
        self[node].machine.checked_rem(self.fleet.racks)
    }

    /// What its lead expects its work to take.
    #[cfg(test)]
    pub fn load_bytes(&self, node: Node) -> u64 {
        self[node].process.as_ref().map_or(0, |process| process.worker.load_bytes())
    }

    /// Those to which it keeps a link.
    pub fn peers(&self, node: Node) -> Vec<Node> {
        self[node].process.iter().flat_map(|process| process.worker.peers()).map(Node::of).collect()
    }

    pub fn crash(&mut self, node: Node, death: Death) {
        let slot = &mut self.slots[usize::from(node.0)];
        (slot.process, slot.refuses) = (None, death == Death::Killed);
        slot.disk.crash(&mut self.dice);
        self.story_can_go_on = true; // its callers are disconnected
    }

    /// Returns what [`World::resume`] needs, so as not to resume a later start.
    pub fn pause(&mut self, node: Node) -> Option<Life> {
        self[node].process.as_mut()?.pauses += 1;
        self.life(node)
    }

    pub fn resume(&mut self, node: Node, life: Option<Life>) {
        let Some(process) = self[node].process.as_mut().filter(|process| Some(process.life) == life) else { return };
        process.pauses -= 1;
        process.wake_at = None;
        for happening in std::mem::take(&mut process.backlog) {
            self.schedule(Duration::from_micros(50), node, life, happening);
        }
        // It may look at its clock before it looks at its sockets, or after.
        let delay = self.dice.pick(&[Duration::ZERO, Duration::from_micros(100)]);
        self.wake(node, delay);
    }

    pub fn jump_clock(&mut self, node: Node, by: Duration) {
        self[node].process.iter_mut().for_each(|process| process.clock.jumped += by);
        self.wake(node, Duration::ZERO);
    }

    pub fn set_slowdown(&mut self, node: Node, slowdown: f64) {
        self[node].slowdown = slowdown;
        let measured_after = Duration::from_millis(500);
        self.schedule(measured_after, node, self.life(node), Happening::Input(Input::Speed(slowdown.recip())));
    }

    /// As its driver would, until it is next started.
    pub fn tell(&mut self, node: Node, input: Input) {
        self.schedule(Duration::ZERO, node, self.life(node), Happening::Input(input));
    }

    pub fn drain(&mut self, node: Node) {
        let now = self.now;
        self[node].process.iter_mut().for_each(|process| _ = process.draining_since.get_or_insert(now));
        self.schedule(Duration::ZERO, node, self.life(node), Happening::Input(Input::Drain));
    }

    /// The sender is dropped if the worker is down or dies.
    pub fn call(
        &mut self,
        node: Node,
        request: Request,
        patience: Duration,
    ) -> oneshot::Receiver<Result<Reply, Refusal>> {
        let ((caller, reply), id) = (oneshot::channel(), RequestId(self.next_serial()));
        if let Some(process) = &mut self[node].process {
            process.callers.insert(id, caller);
            let request = Happening::Input(Input::Request { id, request: request.into(), patience });
            self.schedule(Duration::from_millis(1), node, self.life(node), request);
        }
        reply
    }

    /// The longest that it has gone between two tasks since this was last asked.
    pub fn take_longest_rest(&mut self, node: Node) -> Duration {
        self[node].process.as_mut().map(|process| std::mem::take(&mut process.longest_rest)).unwrap_or_default()
    }

    /// When its latest task ended, or will.
    pub fn busy_until(&self, node: Node) -> Duration {
        self[node].process.as_ref().and_then(|process| process.task_ends).unwrap_or_default()
    }

    /// The jobs that the seated coordinator has given a place, whether or not it has recorded that.
    pub fn jobs_with_runs(&self) -> Vec<JobRecord> {
        let seated = self.seated("coordinator").into_iter().filter_map(|node| self[node].process.as_ref());
        seated.flat_map(|process| process.worker.jobs_with_runs()).collect()
    }

    pub(super) fn life(&self, node: Node) -> Option<Life> {
        self[node].process.as_ref().map(|process| process.life)
    }

    pub(super) fn happen(&mut self, node: Node, life: Option<Life>, happening: Happening) {
        let (now, here) = (self.now, self[node].site);
        let Some(process) = self[node].process.as_mut().filter(|it| life.is_none_or(|life| life == it.life)) else {
            return;
        };
        let input = match happening {
            Happening::Wake if process.pauses == 0 && process.wake_at == Some(now) => return self.poll(node),
            Happening::Wake => return,
            happening if process.pauses > 0 => return process.backlog.push(happening),
            Happening::Input(input) => input,
            // As a real worker declines what is meant for another site.
            Happening::Offered { site, .. } if site != here => return,
            Happening::Offered { name, bytes, mirror, .. } => return self.save(node, name, bytes, mirror),
            Happening::Assembled(it) | Happening::Saving(it) if !process.commissions.contains(&it.id) => return,
            Happening::Assembled(commission) => return self.save_commission(node, commission),
            Happening::Saving(commission) => match self.finish_commission(node, commission) {
                Some(made) => made,
                None => return,
            },
            Happening::Synced(name) => self.finish_saving(node, name),
            Happening::Read(name) => self.finish_reading(node, name),
            Happening::Check(name) => match self.finish_reading(node, name) {
                Input::Loaded(..) => return,
                lost => lost,
            },
            Happening::Remembered(lineage) => self.finish_remembering(node, lineage),
            Happening::Replicated(write) => self.finish_replicating(node, write),
            Happening::Recheck(name) => match self.finish_reading(node, name) {
                Input::Loaded(..) => Input::Saved(name),
                lost => lost,
            },
        };
        let process = self[node].process.as_mut().expect("it is running");
        let (time, life, mut hands_in) = (process.clock.read(now), process.life, false);
        if let Input::Computed(computed) = &input {
            process.tasks[usize::from(computed.0.is_express)] -= 1;
            // As in the runtime, where the thread of a task that has ended takes the next itself.
            hands_in = process.threads > 1 && !process.is_stirred;
        }
        process.worker.handle(time, input);
        if !hands_in {
            process.is_stirred = true;
            return self.wake(node, self.reaction(node));
        }
        let (outputs, sleep) = (process.worker.poll_tasks(time), process.worker.next_wake().saturating_sub(time));
        self.take_vitals(node);
        self.wake(node, sleep + self.reaction(node));
        outputs.into_iter().for_each(|output| self.carry_out(node, life, output));
    }

    fn wake(&mut self, node: Node, after: Duration) {
        let when = self.now + after;
        if let Some(process) = self[node].process.as_mut().filter(|it| it.wake_at.is_none_or(|sooner| when < sooner)) {
            process.wake_at = Some(when);
            self.schedule(after, node, self.life(node), Happening::Wake);
        }
    }

    fn poll(&mut self, node: Node) {
        let (now, reaction, vitals) = (self.now, self.reaction(node), self.take_vitals(node));
        let process = self[node].process.as_mut().expect("it is running");
        let (time, life) = (process.clock.read(now), process.life);
        process.worker.handle(time, Input::Vitals(vitals));
        let outputs = process.worker.poll(time);
        let sleep = process.worker.next_wake().saturating_sub(time);
        (process.wake_at, process.is_stirred) = (None, false);
        self.wake(node, sleep + reaction);
        for output in outputs {
            self.carry_out(node, life, output);
        }
    }

    fn reaction(&self, node: Node) -> Duration {
        self.fleet.reaction.mul_f64(self[node].throttle)
    }

    /// A task begins only at a poll, so the time since the last one begins with whatever computing there was.
    fn take_vitals(&mut self, node: Node) -> Vitals {
        let (now, reaction, slot) = (self.now, self.reaction(node), &mut self[node]);
        let process = slot.process.as_mut().expect("it is running");
        let (vitals, since) = (&mut process.vitals.0, std::mem::replace(&mut process.vitals.1, now));
        let computing = process.task_ends.unwrap_or_default().min(now).saturating_sub(since);
        let busy_s = (computing + reaction).min(now - since).as_secs_f64();
        vitals.busy_s += busy_s;
        vitals.work += busy_s / (slot.slowdown * slot.throttle);
        vitals.disk_wait_s = slot.disk.wait(now).as_secs_f64();
        *vitals
    }

    pub fn chores(&self, node: Node) -> std::sync::Arc<[freewheel_protocol::Chore]> {
        self[node].process.as_ref().map(|process| process.chores.clone()).unwrap_or_default()
    }

    fn carry_out(&mut self, node: Node, life: Life, output: Output) {
        let (now, slot) = (self.now, &mut self.slots[usize::from(node.0)]);
        let Some(process) = &mut slot.process else { return };
        match output {
            Output::Send { to, frame } => self.send_frame(node, Node::of(to), frame),
            Output::Compute(task) => {
                let took = self.fleet.task.mul_f64(slot.slowdown * slot.throttle * self.dice.between(0.7, 1.3));
                let took = took + task.0.unit.map_or(Duration::ZERO, |_| std::mem::take(&mut slot.next_step_stalls));
                let rest = now.saturating_sub(process.task_ends.unwrap_or(now));
                (process.longest_rest, process.task_ends) =
                    (process.longest_rest.max(rest), process.task_ends.max(Some(now + took)));
                process.tasks[usize::from(task.0.is_express)] += 1;
                assert!(process.tasks[0] <= process.threads && process.tasks[1] <= express_threads(process.threads));
                self.tasks[usize::from(task.0.is_express)] += 1;
                let unit = task.0.unit;
                let (computed, effort) = task.run_metered();
                self.late_beginnings
                    .extend(unit.filter(|_| effort == freewheel_protocol::Effort::BeginLate).map(|it| (node, it)));
                let frozen =
                    computed.frozen().map(|(number, block, x)| Sighting::Froze(number, block, x.bytes().clone()));
                self.sightings.extend(frozen);
                self.set_ups += u64::from(effort == freewheel_protocol::Effort::SetUp);
                self.schedule(took, node, Some(life), Happening::Input(Input::Computed(computed)));
            }
            Output::Save { name, bytes, mirror } => self.save(node, name, bytes, mirror.map(Node::of)),
            // Blobs take no time on its network.
            Output::SendBase { .. } => self.bases += 1,
            Output::Load(_) | Output::Check(_) | Output::Recheck(_) | Output::Copy { .. }
                if !slot.disk.begin_reading(now) => {}
            Output::Load(name) => self.schedule(self.fleet.sync / 4, node, Some(life), Happening::Read(name)),
            Output::Check(name) => self.schedule(self.fleet.sync / 4, node, Some(life), Happening::Check(name)),
            Output::Recheck(name) => self.schedule(self.fleet.sync / 4, node, Some(life), Happening::Recheck(name)),
            Output::Ship(shipments) if shipments.is_empty() || !slot.disk.begin_reading(now) => {}
            Output::Ship(shipments) => shipments.into_iter().for_each(|shipment| self.ship(node, shipment)),
            Output::Copy { name, to } => self.copy(node, name, Node::of(to)),
            Output::Commissions(wanted) => {
                let begun = std::mem::replace(&mut process.commissions, wanted.iter().map(|it| it.id).collect());
                wanted
                    .iter()
                    .filter(|it| !begun.contains(&it.id))
                    .for_each(|it| self.begin_commission(node, it.clone()));
            }
            Output::Chores(chores) => {
                process.chores = chores;
                self.give(super::Cue::Chores);
            }
            Output::Delete(name) => self.delete(node, name),
            Output::Remember(lineage) if lineage.has_forked_from(&process.lineage) => {
                self.carry_out(node, life, Output::StoreRolledBack);
            }
            Output::Remember(lineage) if slot.disk.lineage.includes(&lineage) => {}
            Output::Remember(lineage) => {
                if lineage.includes(&process.lineage) {
                    process.lineage = lineage.clone();
                }
                slot.process.iter_mut().for_each(|it| _ = it.first_news.get_or_insert(lineage.confirmations()));
                let took = self.fleet.sync + slot.disk.stalled_until.saturating_sub(now);
                if slot.disk.stalled_until > now {
                    slot.disk.remembering_since.get_or_insert(now);
                }
                self.schedule(took, node, Some(life), Happening::Remembered(lineage));
            }
            Output::Replicate(write) => self.replicate(node, write),
            Output::Transact(..) if slot.is_guest => panic!("guest {node} has called the store"),
            Output::Transact(id, transaction) => self.transact(node, life, id, transaction),
            Output::Reply(id, reply) => {
                process.callers.remove(&id).expect("a request gets one reply").send(reply).ok();
                self.story_can_go_on = true;
            }
            Output::Drained => {
                let asked_at = process.draining_since.expect("only a worker that was asked to drain says that it has");
                tracing::info!("drained");
                (slot.process, slot.retired, slot.refuses) = (None, true, true);
                self.story_can_go_on = true; // its callers are disconnected
                self.sightings.push(Sighting::Drained { node, asked_at });
            }
            Output::StoreUnreadable(entry) => panic!("{entry}"),
            Output::StoreRolledBack => {
                tracing::info!("stopped, since the store was rolled back");
                self.crash(node, Death::Killed);
                self.sightings.push(Sighting::Stopped(node));
            }
        }
    }
}
