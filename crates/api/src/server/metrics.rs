//! Metrics for Prometheus. They are of the whole cluster and gathered when asked for, so scrape one worker a site.

use std::{collections::BTreeMap, sync::atomic::AtomicU64};

use axum::{extract::State, http::header, response::IntoResponse};
use freewheel_protocol::{ArchiveIndex, Catalog, ModelId, keys};
use prometheus_client::{
    encoding::text,
    metrics::{counter::Counter, family::Family, gauge::Gauge},
    registry::Registry,
};
use tokio::time::timeout;
use utoipa_axum::routes;

use super::{Routes, Worker, cluster::survey, gateway::PATIENCE};
use crate::{
    Error,
    json::{Cluster, Job, JobState, Link, Site, Survival},
};

/// All the figures of one worker take about a kilobyte. A larger cluster shows who is alive, and what is wrong.
const MOST_WORKERS_IN_FULL: usize = 1000;

type Labels = Vec<(&'static str, String)>;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(metrics))
}

/// The cluster's metrics, in OpenMetrics form. What cannot be learnt now is left out.
#[utoipa::path(get, path = "/metrics", tag = "cluster",
    responses((status = 200, content_type = "application/openmetrics-text", body = String)))]
async fn metrics(State(gateway): Worker) -> impl IntoResponse {
    let jobs = async {
        let (listing, mut jobs) = (gateway.listing(&[keys::ARCHIVE_INDEX, keys::MODELS]).await?, Jobs::default());
        gateway.visit_recent_jobs(&listing, |job| jobs.add(job)).await?;
        Ok::<_, Error>((listing.catalog, jobs))
    };
    let losses = async { gateway.losses().await.map(|losses| losses.len()) };
    let space = async { timeout(PATIENCE, gateway.handle.etcd_space()).await.ok().flatten() };
    let (cluster, catalog, losses, survival, space) =
        tokio::join!(survey(&gateway), jobs, losses, gateway.survival(None), space);
    let mut page = Page(Registry::with_prefix("freewheel"));
    page.gauge(
        "coordinator_reachable",
        "Whether this worker can reach a coordinator",
        [(vec![], cluster.is_ok().into())],
    );
    page.gauge("etcd_readable", "Whether this worker can make a linearizable read", [(vec![], catalog.is_ok().into())]);
    page.gauge(
        "losses",
        "Models and results with a block that has no copy",
        losses.map(|count| (vec![], count as f64)),
    );
    page.gauge("etcd_used_bytes", "At the nearest member", space.map(|it| (vec![], it.used_bytes as f64)));
    page.gauge(
        "etcd_quota_bytes",
        "New work is refused at half of it",
        space.map(|it| (vec![], it.quota_bytes as f64)),
    );
    if let Ok(survival) = survival {
        catalog.iter().for_each(|(catalog, _)| page.nights(&survival, catalog));
        let exposed = survival.results.iter().filter(|result| !result.site).count();
        page.gauge(
            "results_at_one_site",
            "Results that are not known to outlast the loss of a site",
            [(vec![], exposed as f64)],
        );
        page.gauge(
            "off_site_backlog_bytes",
            "An estimate of what has yet to be copied between sites",
            [(vec![], survival.backlog_bytes as f64)],
        );
    }
    if let Ok(cluster) = cluster {
        page.cluster(&cluster);
    }
    if let Ok((catalog, jobs)) = catalog {
        page.jobs(&jobs, &catalog.archive);
    }
    let mut body = String::new();
    text::encode(&mut body, &page.0).expect("a string has room");
    ([(header::CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], body)
}

/// What is told of the jobs that are not archived.
#[derive(Default)]
struct Jobs {
    states: Vec<JobState>,
    is_waiting: bool,
    /// The relative residual of the oldest that runs.
    reported: Option<f64>,
    last_certified_s: Option<f64>,
}

impl Jobs {
    /// To be called with the oldest first.
    fn add(&mut self, job: &Job) {
        if job.state == JobState::Running && !self.states.contains(&JobState::Running) {
            self.reported = job.report.map(|report| report.residual.relative_residual);
        }
        self.is_waiting |= job.state == JobState::Running && job.message.is_some();
        self.last_certified_s = job.certified.then_some(job.elapsed_s).or(self.last_certified_s);
        self.states.push(job.state);
    }
}

struct Page(Registry);

impl Page {
    fn cluster(&mut self, cluster: &Cluster) {
        let sites = |of: fn(&Site) -> f64| cluster.sites.iter().map(move |it| (labels([("site", &it.name)]), of(it)));
        self.gauge("site_reachable", "Whether the coordinator hears the site", sites(|site| site.reachable.into()));
        self.gauge("site_workers", "Workers that can be given work", sites(|site| site.workers.into()));
        self.gauge("site_speed", "The sum of its workers' speeds", sites(|site| site.speed));
        let guests = |site: &Site| cluster.guests.iter().filter(|it| it.site == site.name && it.alive).count() as f64;
        self.gauge(
            "site_guests",
            "Guests at work",
            cluster.sites.iter().map(|it| (labels([("site", &it.name)]), guests(it))),
        );
        self.gauge("site_machines", "Machines that can hold a copy", sites(|site| site.machines.into()));
        self.gauge(
            "site_blobs_short_of_copies",
            "Blobs on too few machines",
            sites(|site| site.short_of_copies.into()),
        );

        self.gauge(
            "site_memory_bytes",
            "What its workers can give a job",
            sites(|it| it.memory_bytes.unwrap_or(0) as f64),
        );
        self.gauge(
            "site_free_disk_bytes",
            "Room for data, copies allowed for",
            sites(|it| it.free_disk_bytes.unwrap_or(0) as f64),
        );

        let workers = || {
            let workers = cluster.workers.iter();
            workers.map(|it| (labels([("site", &it.site), ("machine", &it.machine), ("worker", &it.id)]), it))
        };
        self.gauge("worker_alive", "Whether its lead hears it", workers().map(|(at, it)| (at, it.alive.into())));
        let is_in_full = cluster.workers.len() <= MOST_WORKERS_IN_FULL;
        let (in_full, is_shown) = (|| workers().filter(|_| is_in_full), |it: &(Labels, f64)| is_in_full || it.1 != 0.0);
        self.gauge("worker_speed", "As it measured itself", in_full().map(|(at, it)| (at, it.speed)));
        self.gauge("worker_blocks", "Blocks that it runs", in_full().map(|(at, it)| (at, it.blocks.len() as f64)));
        let troubled = workers().map(|(at, it)| (at, it.trouble.is_some().into()));
        self.gauge(
            "worker_in_trouble",
            "Whether it has lately failed to write or to start a block",
            troubled.filter(is_shown),
        );
        let aside = workers().map(|(at, it)| (at, it.set_aside.is_some().into()));
        self.gauge("worker_set_aside", "Whether it is given no work, for being sick", aside.filter(is_shown));
        let detours = workers().map(|(at, it)| (at, it.detours.len() as f64));
        self.gauge("worker_detours", "Peers that it reaches only through a third worker", detours.filter(is_shown));
        self.counter("worker_sweeps", "Steps of its blocks", in_full().map(|(at, it)| (at, it.sweeps)));

        let links = || cluster.links.iter().map(|it: &Link| (labels([("from", &it.from), ("to", &it.to)]), it));
        self.counter("link_sent_bytes", "Sent from one site to another", links().map(|(at, it)| (at, it.sent_bytes)));
        let waiting = links().map(|(at, it)| (at, it.waiting_messages.into()));
        self.gauge("link_waiting_messages", "Messages waiting for the link", waiting);
        self.gauge("link_round_trip_seconds", "The latest", links().map(|(at, it)| (at, it.round_trip_s)));

        let estimate = cluster.estimate.and_then(|estimate| Some((vec![], estimate.estimated_relative_residual?)));
        self.gauge("estimated_relative_residual", "Of the running job, from live values: never certified", estimate);
    }

    /// Jobs' numbers only rise, so one that stands still for a day is a missed night, whatever the workers' clocks say.
    fn nights(&mut self, survival: &Survival, catalog: &Catalog) {
        let nights = survival
            .results
            .iter()
            .filter(|result| result.night)
            .filter_map(|result| Some((catalog.family(ModelId(result.model))?, result.job as f64)));
        let newest = BTreeMap::from_iter(nights).into_iter().map(|(name, job)| (labels([("model", name)]), job));
        self.gauge("last_certified_job", "The number of a model's newest certified night", newest);
    }

    fn jobs(&mut self, jobs: &Jobs, archive: &ArchiveIndex) {
        let states = || jobs.states.iter().copied().chain(archive.jobs().map(|job| job.state.into()));
        let count = |state| states().filter(|&it| it == state).count() as f64;
        let by_state = JobState::ALL.map(|state| (labels([("state", &state.name().replace(' ', "-"))]), count(state)));
        self.gauge("jobs", "Jobs that have not been deleted", by_state);

        self.gauge(
            "job_waiting",
            "Whether the running job says that it is waiting for something",
            [(vec![], jobs.is_waiting.into())],
        );
        let reported = jobs.reported.map(|residual| (vec![], residual));
        self.gauge("reported_relative_residual", "Of the running job's latest snapshot", reported);
        let latest = jobs.last_certified_s.map(|seconds| (vec![], seconds));
        self.gauge("last_certified_job_seconds", "How long the newest certified job ran", latest);
    }

    fn gauge(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (Labels, f64)>) {
        let family = Family::<Labels, Gauge<f64, AtomicU64>>::default();
        for (labels, value) in samples {
            family.get_or_create(&labels).set(value);
        }
        self.0.register(name, help, family);
    }

    fn counter(&mut self, name: &str, help: &str, samples: impl IntoIterator<Item = (Labels, u64)>) {
        let family = Family::<Labels, Counter>::default();
        for (labels, value) in samples {
            family.get_or_create(&labels).inc_by(value);
        }
        self.0.register(name, help, family);
    }
}

/// The library leaves escaping to its user.
fn labels<const N: usize>(labels: [(&'static str, &str); N]) -> Labels {
    labels.map(|(name, value)| (name, value.replace('\\', r"\\").replace('"', "\\\"").replace('\n', r"\n"))).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scrape_of_three_thousand_sick_machines_with_long_names_is_under_two_megabytes() {
        let worker = |number| crate::json::Worker {
            id: format!("[fd46:5701:89ab:cdef:123:4567:a01:{number:x}]:7700"),
            site: "riverbend-university".into(),
            machine: format!("node{number:04}.hpc.riverbend.example"),
            speed: 1e9 / 3.0,
            sweeps: u64::MAX,
            trouble: Some("its disk".into()),
            set_aside: Some("its disk".into()),
            detours: vec![String::new()],
            ..Default::default()
        };
        let empty =
            r#"{"coordinator": "", "asked_site": "", "estimates": [], "sites": [], "workers": [], "links": []}"#;
        for machines in [MOST_WORKERS_IN_FULL, 3000] {
            let (mut page, mut body) = (Page(Registry::with_prefix("freewheel")), String::new());
            page.cluster(&Cluster {
                workers: (0..machines).map(worker).collect(),
                ..serde_json::from_str(empty).unwrap()
            });
            text::encode(&mut body, &page.0).unwrap();
            println!("{machines} machines: {} bytes", body.len());
            assert!(body.len() < 2_000_000);
            assert_eq!(["alive{", "in_trouble{"].map(|name| body.matches(name).count()), [machines; 2]);
        }
    }
}
