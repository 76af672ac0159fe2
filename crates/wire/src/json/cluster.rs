//! The cluster as it is right now. None of this is agreed or committed.

use std::collections::BTreeSet;

use freewheel_protocol::{Activity, BlockView, ClusterView, Freshness, LinkView, Registration, SiteView, WorkerView};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Cluster {
    /// The id of the worker that coordinates.
    pub coordinator: String,
    pub coordinator_machine: Option<String>,
    /// The site of the worker that gave this answer.
    pub asked_site: String,
    /// The first of the `estimates`.
    pub estimate: Option<Estimate>,
    /// Of each running job, by priority and then the largest first.
    pub estimates: Vec<Estimate>,
    pub sites: Vec<Site>,
    /// Every worker that has not been drained or forgotten, unless its site is in reach and was slow to answer.
    pub workers: Vec<Worker>,
    /// Those that only compute, and are there now. They keep no copies, and their `api` is empty.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub guests: Vec<Worker>,
    pub links: Vec<Link>,
    /// The disks of which most must be there for any request about models and jobs to be answered.
    #[serde(default)]
    pub voters: Vec<Voter>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Voter {
    /// That of the worker that last had the disk.
    pub id: String,
    pub site: String,
    pub machine: String,
    /// Whether a worker in reach has the disk now.
    pub present: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Site {
    pub name: String,
    /// The id of the worker that leads it.
    pub lead: String,
    pub reachable: bool,
    /// It has been out of reach for so long that its jobs are paused, and its models may be loaded elsewhere.
    pub absent: bool,
    /// Why it cannot store anything, if that has lasted for some seconds. New models then go to the other sites.
    #[serde(default)]
    pub trouble: Option<String>,
    pub workers: u32,
    /// The sum of its workers' and its guests' threads.
    #[serde(default)]
    pub threads: u32,
    pub machines: u32,
    /// The sum of their speeds.
    pub speed: f64,
    /// Blobs that are on fewer machines than they should be, or on none in reach.
    pub short_of_copies: u32,
    /// The memory that its workers can give to a job, together.
    pub memory_bytes: Option<u64>,
    /// How much more data it can store, with every copy on another machine.
    pub free_disk_bytes: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Worker {
    /// The address at which the other workers reach it.
    pub id: String,
    pub site: String,
    pub machine: String,
    pub api: String,
    pub alive: bool,
    pub draining: bool,
    /// Its speed as it measured it, over all its threads. Only ratios between workers mean anything.
    pub speed: f64,
    /// How many threads it computes on.
    #[serde(default)]
    pub threads: u32,
    /// The blocks that it iterates on.
    pub blocks: Vec<u32>,
    /// How many middle blocks and tops it runs.
    pub upper_units: usize,
    /// Steps of its blocks since it started.
    pub sweeps: u64,
    pub blobs: u32,
    /// Datasets on its disk that etcd has no record of. They are kept in case etcd is a backup.
    pub unclaimed: u32,
    pub trouble: Option<String>,
    /// Why it is given no work at present, although it is alive.
    pub set_aside: Option<String>,
    /// The ids of the workers that it reaches only through a third one.
    pub detours: Vec<String>,
    /// Of those of its blocks that have swept in the running job.
    pub progress: Vec<BlockProgress>,
}

/// A worker on the roster.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Enrolled {
    pub id: String,
    pub site: String,
    pub machine: String,
    pub api: String,
    /// Its very data folder, and no copy of it, has since been started under another id.
    #[serde(default)]
    pub moved: bool,
}

#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Leaver {
    /// The id of the worker that is meant. Any other refuses.
    pub worker: Option<String>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct BlockProgress {
    pub block: u32,
    pub sweeps: u32,
    /// Its own estimate of the absolute residual of its rows, if that is finite.
    pub estimated_residual: Option<f32>,
    /// Seconds since it last had news from all of its sources.
    pub age_s: f32,
}

/// One direction of the link between two sites.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Link {
    pub from: String,
    pub to: String,
    /// Starts again when either site has a new lead.
    pub sent_bytes: u64,
    /// Each is the newest of its kind, so their number is bounded.
    pub waiting_messages: u32,
    /// The latest, or the time for which an answer has been owed if that is longer.
    pub round_trip_s: f64,
    /// Live values that a newer one replaced while they waited.
    pub replaced_updates: u64,
    /// The bytes of those that crossed.
    pub update_bytes: u64,
    /// Entry `k` counts those that arrived between `2^((k−1)/8)` and `2^(k/8)` ms after they were given to the link.
    pub update_ages: Vec<u64>,
}

/// What the running job seems to be doing, from live values. Never a report, and never certified.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Estimate {
    pub job: u64,
    pub elapsed_s: f64,
    /// The mean over blocks.
    pub sweeps: f64,
    /// Known once every block has swept.
    pub estimated_relative_residual: Option<f64>,
}

impl Link {
    /// How old the median live value was when the link delivered it.
    pub fn median_age_s(&self) -> Option<f64> {
        let (all, mut counted) = (self.update_ages.iter().sum::<u64>(), 0);
        let step = self.update_ages.iter().position(|count| {
            counted += count;
            2 * counted > all
        });
        step.map(|step| (step as f64 / 8.0).exp2() / 1e3)
    }
}

impl Cluster {
    pub fn new(asked_site: String, view: ClusterView, workers: Vec<WorkerView>, links: Vec<Link>) -> Self {
        let coordinator = workers.iter().find(|worker| worker.id == view.coordinator);
        Self {
            coordinator: view.coordinator.to_string(),
            coordinator_machine: coordinator.map(|worker| worker.machine.clone()),
            voters: Vec::from_iter(view.voters.iter().map(|(voter, present)| Voter {
                id: voter.worker.to_string(),
                site: voter.site.clone(),
                machine: voter.machine.clone(),
                present: *present,
            })),
            asked_site,
            estimate: view.activities.first().copied().map(Estimate::from),
            estimates: view.activities.into_iter().map(Estimate::from).collect(),
            sites: view.sites.into_iter().map(Site::from).collect(),
            workers: workers.into_iter().map(Worker::from).collect(),
            guests: Vec::new(),
            links,
        }
    }

    /// A lead knows only of the workers that it has heard from, and a site with no lead is not heard at all. So the others
    /// on the roster are added as silent. What is silent and off the roster has been retired, and is left out.
    pub fn compare_with(&mut self, roster: Vec<Registration>) {
        let registered = BTreeSet::from_iter(roster.iter().map(|worker| worker.id.to_string()));
        self.workers.retain(|worker| worker.alive || registered.contains(&worker.id));
        self.sites.retain(|site| !site.absent || roster.iter().any(|worker| worker.site == site.name));
        self.links.retain(|link| self.sites.iter().any(|site| site.name == link.to));

        let listed = BTreeSet::from_iter(self.workers.iter().map(|worker| worker.id.clone()));
        let answered = BTreeSet::from_iter(self.workers.iter().map(|worker| worker.site.clone()));
        let is_unknown =
            |name: &String| self.sites.iter().any(|it| it.name == *name && it.reachable && !answered.contains(name));
        let silent = roster.into_iter().filter(|it| !listed.contains(&it.id.to_string()) && !is_unknown(&it.site));
        let worker = |Registration { id, site, machine, api, .. }| Worker {
            id: id.to_string(),
            site,
            machine,
            api,
            ..Worker::default()
        };
        self.workers.extend(Vec::from_iter(silent.map(worker)));
        self.workers.sort_by(|one, other| one.site.cmp(&other.site));
    }
}

impl Enrolled {
    /// The `roster` has each entry's revision.
    pub fn all(roster: &[(u64, Registration)]) -> Vec<Self> {
        let place = |it: &Registration| (it.site.clone(), it.machine.clone(), it.folder.id, it.inode);
        let mut in_order = Vec::from_iter(roster);
        in_order.sort_by_key(|(revision, _)| revision);
        let latest = std::collections::BTreeMap::from_iter(in_order.into_iter().map(|(_, it)| (place(it), it)));
        let enrolled = |(_, worker): &(u64, Registration)| {
            let (heir, Registration { id, site, machine, api, folder, inode, .. }) =
                (latest[&place(worker)], worker.clone());
            let has_no_other_folder = folder.replaced_at == 0 || folder.are_former_ones_forgotten;
            let moved = heir.id != id && inode.is_some() && has_no_other_folder;
            Self { id: id.to_string(), site, machine, api, moved }
        };
        roster.iter().map(enrolled).collect()
    }
}

impl From<SiteView> for Site {
    fn from(view: SiteView) -> Self {
        let SiteView { name, lead, reachable, absent, workers, threads, machines, speed, short_of_copies, .. } = view;
        let (lead, memory_bytes, free_disk_bytes) = (lead.to_string(), view.memory_bytes, view.free_disk_bytes);
        Self {
            name,
            lead,
            reachable,
            absent,
            trouble: view.trouble,
            workers,
            threads,
            machines,
            speed,
            short_of_copies,
            memory_bytes,
            free_disk_bytes,
        }
    }
}

impl From<WorkerView> for Worker {
    fn from(view: WorkerView) -> Self {
        let WorkerView { id, site, machine, api, alive, draining, speed, units, sweeps, blobs, trouble, .. } = view;
        let blocks: Vec<_> = units.iter().filter_map(|unit| Some(unit.block()?.0)).collect();
        let upper_units = units.len() - blocks.len();
        Self {
            id: id.to_string(),
            site,
            machine,
            api,
            alive,
            draining,
            speed,
            threads: view.threads,
            blocks,
            upper_units,
            sweeps,
            blobs,
            unclaimed: view.unclaimed,
            trouble,
            set_aside: view.aside,
            detours: view.detours.iter().map(ToString::to_string).collect(),
            progress: view.progress.into_iter().map(BlockProgress::from).collect(),
        }
    }
}

impl From<BlockView> for BlockProgress {
    fn from(BlockView { block, sweeps, residual, age_s }: BlockView) -> Self {
        Self { block: block.0, sweeps, estimated_residual: Some(residual).filter(|it| it.is_finite()), age_s }
    }
}

impl Link {
    pub fn new(from: &str, LinkView { to, sent_bytes, waiting_messages, round_trip_s, updates }: LinkView) -> Self {
        let Freshness { replaced: replaced_updates, delivered_bytes: update_bytes, ages: update_ages } = updates;
        Self {
            from: from.into(),
            to,
            sent_bytes,
            waiting_messages,
            round_trip_s,
            replaced_updates,
            update_bytes,
            update_ages,
        }
    }
}

impl From<Activity> for Estimate {
    fn from(Activity { job, elapsed_s, sweeps, estimated_relative_residual, .. }: Activity) -> Self {
        Self {
            job: job.0,
            elapsed_s,
            sweeps,
            estimated_relative_residual: estimated_relative_residual.filter(|r| r.is_finite()),
        }
    }
}
