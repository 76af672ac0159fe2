//! The cluster as it is right now. None of this is agreed or committed.

use freewheel_protocol::{Activity, ClusterView, SiteView, WorkerView};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Cluster {
    /// The id of the worker that coordinates.
    pub coordinator: String,
    pub coordinator_machine: Option<String>,
    pub estimate: Option<Estimate>,
    pub sites: Vec<Site>,
    /// Those of every site that answered.
    pub workers: Vec<Worker>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Site {
    pub name: String,
    /// The id of the worker that leads it.
    pub lead: String,
    pub reachable: bool,
    pub workers: u32,
    pub machines: u32,
    /// The sum of its workers' speeds.
    pub speed: f64,
    /// Blobs that are on fewer machines than they should be.
    pub short_of_copies: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Worker {
    /// The address at which the other workers reach it.
    pub id: String,
    pub site: String,
    pub machine: String,
    pub api: String,
    pub alive: bool,
    pub draining: bool,
    /// As it measured itself. Only ratios mean anything.
    pub speed: f64,
    /// The blocks that it iterates on.
    pub blocks: Vec<u32>,
    /// How many middle blocks and tops it runs.
    pub upper_units: usize,
    /// Steps of its blocks since it started.
    pub sweeps: u64,
    pub blobs: u32,
    pub trouble: Option<String>,
}

/// What the running job seems to be doing, from live values. Never a report, and never certified.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Estimate {
    pub job: u64,
    /// The mean over blocks.
    pub sweeps: f64,
    /// Known once every block has swept.
    pub estimated_relative_residual: Option<f64>,
}

impl Cluster {
    pub(crate) fn new(view: ClusterView, workers: Vec<WorkerView>) -> Self {
        let coordinator = workers.iter().find(|worker| worker.id == view.coordinator);
        Self {
            coordinator: view.coordinator.to_string(),
            coordinator_machine: coordinator.map(|worker| worker.machine.clone()),
            estimate: view.activity.map(Estimate::from),
            sites: view.sites.into_iter().map(Site::from).collect(),
            workers: workers.into_iter().map(Worker::from).collect(),
        }
    }
}

impl From<SiteView> for Site {
    fn from(SiteView { name, lead, reachable, workers, machines, speed, short_of_copies, .. }: SiteView) -> Self {
        Self { name, lead: lead.to_string(), reachable, workers, machines, speed, short_of_copies }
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
            blocks,
            upper_units,
            sweeps,
            blobs,
            trouble,
        }
    }
}

impl From<Activity> for Estimate {
    fn from(Activity { job, sweeps, estimated_relative_residual, .. }: Activity) -> Self {
        Self { job: job.0, sweeps, estimated_relative_residual: estimated_relative_residual.filter(|r| r.is_finite()) }
    }
}
