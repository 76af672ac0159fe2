//! Hostile frames, in the middle of real work. Four workers at two sites load a model and solve it, while the fuzzer
//! rewrites the frames between them. The job may never end, but no worker may panic, hang or run out of memory.
#![no_main]

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use freewheel_certificate::Tolerance;
use freewheel_iteration::Method;
use freewheel_model::{Gallery, SiteShare};
use freewheel_protocol::*;

const SITES: [&str; 2] = ["north", "south"];
const WORKERS: u16 = 4;
const TICK: Duration = Duration::from_millis(5);
const TICKS: u32 = 400;

/// Which frame, where in it, how many bytes to take out there, and what to put in.
type Splice = (u16, u16, u8, Vec<u8>);

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Splice>)| {
    let (method, splices) = input;
    let method = Method::ALL[usize::from(method) % Method::ALL.len()];
    let undisturbed = splices.is_empty();
    let ended = Cluster::new(method, splices).run();
    assert!(ended || !undisturbed, "the fuzzer would never reach the end of a job");
});

struct Cluster {
    workers: Vec<Worker>,
    disks: Vec<BTreeMap<BlobName, bytes::Bytes>>,
    store: MemoryStore,
    /// For the next tick.
    inputs: VecDeque<(usize, Input)>,
    method: Method,
    splices: Vec<Splice>,
    frames_sent: u16,
    ended: bool,
}

fn id(index: usize) -> WorkerId {
    WorkerId::at(([127, 0, 0, 1], index as u16).into())
}

impl Cluster {
    /// About as many frames as an undisturbed job takes.
    const FRAMES: u16 = 700;

    fn new(method: Method, splices: Vec<Splice>) -> Self {
        let worker = |index: u16| {
            let config = Config {
                id: id(index.into()),
                site: SITES[usize::from(index) % 2].into(),
                machine: index.to_string(),
                api: String::new(),
                speed: 1.0,
                copies: 2,
                guest_of: Vec::new(),
                threads: 1,
                checkpoint_interval: 20 * TICK,
                rack: String::new(),
                makes_third_copies: true,
                off_site_bytes_per_s: Config::OFF_SITE_BYTES_PER_S,
                scrub_interval: 100 * TICK,
                recent_jobs: Config::RECENT_JOBS, one_job_at_a_time: false, relocate_after: Some(std::time::Duration::MAX), folder: Default::default(), nonce: index.into(),
                started_at: Default::default(), remembers_since: None, inode: None,
 voter_ids: Vec::new(),
 store_distance: Default::default(),
            };
            Worker::new(config, Vec::new(), Lineage::default())
        };
        let (workers, disks) = ((0..WORKERS).map(worker).collect(), vec![BTreeMap::new(); WORKERS.into()]);
        let (store, inputs, frames_sent, ended) = Default::default();
        Self { workers, disks, store, inputs, method, splices, frames_sent, ended }
    }

    fn run(mut self) -> bool {
        self.answered(Err(Refusal::Unavailable));
        for now in (0..TICKS).map(|tick| tick * TICK) {
            for (index, input) in std::mem::take(&mut self.inputs) {
                if let Some(worker) = self.workers.get_mut(index) {
                    worker.handle(now, input);
                }
            }
            for index in 0..self.workers.len() {
                self.workers[index].poll(now).into_iter().for_each(|output| self.carry_out(index, output));
            }
            if self.ended {
                break;
            }
        }
        self.ended
    }

    fn carry_out(&mut self, index: usize, output: Output) {
        let index_of = |worker: WorkerId| usize::from(worker.0.port());
        match output {
            Output::Send { to, frame } => {
                let frame = self.tamper(frame.into()).into();
                self.inputs.push_back((index_of(to), Input::Frame { from: id(index), frame }));
            }
            Output::Compute(task) => self.inputs.push_back((index, Input::Computed(task.run()))),
            Output::Save { name, bytes, mirror } => {
                [index].into_iter().chain(mirror.map(index_of)).for_each(|index| self.save(index, name, bytes.clone()));
            }
            Output::Copy { name, to } => {
                self.disks[index]
                    .get(&name)
                    .cloned()
                    .into_iter()
                    .for_each(|bytes| self.save(index_of(to), name, bytes));
            }
            Output::Load(name) => {
                let bytes = self.disks[index].get(&name).cloned();
                self.inputs.push_back((index, bytes.map_or(Input::Lost(name), |bytes| Input::Loaded(name, bytes))));
            }
            Output::Delete(name) => drop(self.disks[index].remove(&name)),
            Output::Transact(id, transaction) => {
                self.inputs.push_back((index, Input::Transacted(id, Some(self.store.transact(transaction)))));
            }
            Output::Reply(_, reply) => self.answered(reply),
            Output::Check(_) | Output::Recheck(_) | Output::Remember(..) | Output::Drained | Output::StoreRolledBack => {}
            Output::Commissions(_) | Output::Chores(_) | Output::Replicate(_) | Output::SendBase { .. } | Output::Ship(_) => {}
            Output::StoreUnreadable(entry) => panic!("{entry}"),
        }
    }

    fn save(&mut self, index: usize, name: BlobName, bytes: bytes::Bytes) {
        if let Some(disk) = self.disks.get_mut(index) {
            disk.insert(name, bytes);
            self.inputs.push_back((index, Input::Saved(name)));
        }
    }

    fn tamper(&mut self, mut frame: Vec<u8>) -> Vec<u8> {
        self.frames_sent = self.frames_sent.saturating_add(1);
        for (_, at, removed, added) in self.splices.iter().filter(|splice| splice.0 % Self::FRAMES == self.frames_sent)
        {
            let at = usize::from(*at) % (frame.len() + 1);
            // Most often as many out as in, since a change of length seldom gets past the parser.
            let removed = if *removed < 240 { added.len() } else { usize::from(removed - 240) };
            frame.splice(at..frame.len().min(at + removed), added.iter().copied());
        }
        frame
    }

    /// The client, who asks the last worker for the next thing.
    fn answered(&mut self, reply: Result<Reply, Refusal>) {
        let request = match reply {
            Ok(Reply::Loading { model, .. }) => Request::FinishLoad { model, uploaded: None },
            Ok(Reply::Model(model)) => {
                let tolerance = Tolerance { absolute: 1e-3, ..Tolerance::default() };
                let options = JobOptions {
                    tolerance,
                    time_limit_s: Some(0.5),
                    status_share: None,
                    method: Some(self.method),
                    audit: false, priority: Default::default(), keep_last: None,
                };
                Request::Submit(JobSpec {
                    replaces: None, original: None, is_by_name: false, inactive_wells: None, departure: None,
 follows: None,
                    key: "job".into(),
                    model: model.id,
                    rhs: Rhs::Model,
                    problem: None,
                    guess: Guess::Zero,
                    options,
                    kind: Default::default(),
                    member: None,
                })
            }
            Ok(Reply::Job(job)) if job.state.has_ended() => return self.ended = true,
            Ok(Reply::Job(job)) => Request::Watch { job: job.id, after_version: job.version },
            _ => {
                // As small as the method allows, for the sake of more runs.
                let (side, overlap) = if self.method == Method::GridTiers { (16, 4) } else { (8, 1) };
                let basin = Gallery::basin(side, 1);
                let mut layout = basin.layout(&SiteShare::equal(SITES), Some(4)).expect("the basin can be cut");
                layout.overlap = overlap;
                let (name, layout) = ("basin".into(), Arc::new(layout));
                Request::BeginLoad { name, layout, gallery: Some(basin), derivation: None, units: None, follows: None, twin_of: None }
            }
        };
        let id = RequestId(self.frames_sent.into());
        self.inputs.push_back((usize::from(WORKERS - 1), Input::Request { id, request: request.into(), patience: TICKS * TICK }));
    }
}
