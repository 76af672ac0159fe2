//! Checking a cluster from the outside: every worker, its disk and certificate, etcd, the links, and the copies.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, SystemTime},
};

use console::style;
use freewheel_api::{
    Client,
    json::{Checkup, Cluster, JobPage, JobState, Loss, Worker},
};
use futures::{StreamExt, stream};
use indicatif::DecimalBytes;
use serde::Serialize;

use crate::{
    connection::Connection,
    display::{Output, Steps, many, seconds},
    exit::{Exit, Result},
};

const PATIENCE: Duration = Duration::from_secs(8);
const WORKERS_AT_ONCE: usize = 32;
const LEAST_FREE_BYTES: u64 = 1 << 30;
/// A job waits for a sync before it is acknowledged, and again before it is certified.
const SLOW_SYNC_S: f64 = 0.5;
const SLOW_ROUND_TRIP_S: f64 = 1.0;
const MOST_CLOCK_ERROR_S: f64 = 60.0;
const MOST_SHOWN: usize = 8;

/// Check the workers, their disks and certificates, etcd, the links and the copies
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel doctor
  freewheel doctor --json | jq '.[] | select(.problems != [])'

The exit status is 0 if all is well and 1 if not.")]
pub struct Doctor {
    #[command(flatten)]
    connection: Connection,
}

#[derive(Serialize)]
struct Finding {
    subject: &'static str,
    summary: String,
    /// Each says what to do.
    problems: Vec<String>,
}

impl Doctor {
    pub async fn run(self, output: Output) -> Result {
        let (client, steps) = (self.connection.client()?.with_patience(PATIENCE), Steps::new("examining"));
        let findings = examine(&client).await?;
        drop(steps);
        output.result(&findings, || findings.iter().map(Finding::text).collect());
        Ok(if findings.iter().all(|finding| finding.problems.is_empty()) { Exit::Done } else { Exit::Failed })
    }
}

/// A worker's name, and what it found.
type Examined = (String, Checkup);

async fn examine(client: &Client) -> Result<Vec<Finding>> {
    let cluster = match client.cluster().await {
        Err(error) if !error.is_passing() => return Err(error.into()),
        cluster => cluster,
    };
    // With no coordinator to name the workers, those that we were told of may show why there is none.
    let named_apis: Vec<_> = match &cluster {
        Ok(cluster) => cluster.workers.iter().filter(|it| it.alive).map(|it| (name_of(it), it.api.clone())).collect(),
        Err(_) => client.endpoints().iter().map(|api| (api.clone(), api.clone())).collect(),
    };
    let (examined, problems) = check_up(client, named_apis).await;
    let mut findings = vec![workers(&cluster, &examined, problems)];
    if !examined.is_empty() {
        findings.extend([certificates(&examined), disks(&examined), etcd(&examined)]);
    }
    if let Ok(cluster) = cluster {
        findings.extend([links(&cluster), copies(&cluster, client.losses().await), jobs(client).await]);
    }
    Ok(findings)
}

/// Has each worker examine itself. Also returns the problems that only we can see: no answer, or a wrong clock.
async fn check_up(client: &Client, named_apis: Vec<(String, String)>) -> (Vec<Examined>, Vec<String>) {
    let checkups = stream::iter(named_apis).map(async |(name, api)| (name, client.checkup(&api).await, clock_s()));
    let (mut examined, mut problems) = (Vec::new(), Vec::new());
    for (name, checkup, our_clock_s) in checkups.buffer_unordered(WORKERS_AT_ONCE).collect::<Vec<_>>().await {
        match checkup {
            Ok(checkup) => {
                let ahead_s = checkup.clock_s - our_clock_s;
                if ahead_s.abs() > MOST_CLOCK_ERROR_S {
                    problems.push(format!("{name}'s clock is {ahead_s:+.0} s from ours; set it"));
                }
                examined.push((name, checkup));
            }
            Err(error) => problems.push(format!("{name}: {error}; start it, or let clients reach its --api-listen")),
        }
    }
    (examined, problems)
}

fn workers(cluster: &freewheel_api::Result<Cluster>, examined: &[Examined], mut problems: Vec<String>) -> Finding {
    let versions = Vec::from_iter(BTreeSet::from_iter(examined.iter().map(|(_, it)| it.version.as_str())));
    problems.extend((versions.len() > 1).then(|| "the workers' versions differ; run one everywhere".into()));
    let silent = cluster.iter().flat_map(|cluster| &cluster.workers).filter(|worker| !worker.alive && !worker.draining);
    problems.extend(silent.map(|it| format!("{} is silent; restart it, unless it is gone for good", name_of(it))));
    problems.extend(cluster.as_ref().err().map(|error| format!("no coordinator answers ({error}); see to etcd first")));
    let summary = match examined.len() {
        0 => "none answers".into(),
        count => format!("{count} answered, with version {}", versions.join(" and ")),
    };
    Finding::new("workers", summary, problems)
}

fn name_of(worker: &Worker) -> String {
    format!("{} ({})", worker.machine, worker.id)
}

fn clock_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

fn certificates(examined: &[Examined]) -> Finding {
    let expiring = examined.iter().filter(|(_, checkup)| !checkup.certificate_lasts);
    let problems = expiring.map(|(name, _)| format!("that of {name} expires within 30 days; issue a new one"));
    Finding::new("certificates", "from our authority, and the token is accepted".into(), problems.collect())
}

fn disks(examined: &[Examined]) -> Finding {
    let problem = |(name, checkup): &Examined| match checkup.disk? {
        disk if disk.free_bytes < LEAST_FREE_BYTES => {
            Some(format!("{name} has {} free; delete old jobs, or make room", DecimalBytes(disk.free_bytes)))
        }
        disk => (disk.sync_s > SLOW_SYNC_S)
            .then(|| format!("{name} took {} to sync; give it a local disk", seconds(disk.sync_s))),
    };
    let unwritable = |(name, checkup): &Examined| {
        Some(format!(
            "{name} cannot write to its folder: {}; mend it, or drain the worker",
            checkup.disk_trouble.as_ref()?
        ))
    };
    let disks = || examined.iter().filter_map(|(_, checkup)| checkup.disk);
    let free = DecimalBytes(disks().map(|disk| disk.free_bytes).min().unwrap_or(0));
    let sync = seconds(disks().map(|disk| disk.sync_s).fold(0.0, f64::max));
    let problems = examined.iter().filter_map(|worker| unwritable(worker).or_else(|| problem(worker)));
    Finding::new("disks", format!("at least {free} free, and a sync takes at most {sync}"), problems.collect())
}

fn etcd(examined: &[Examined]) -> Finding {
    let mut members = BTreeMap::<&str, Vec<&str>>::new();
    for member in examined.iter().flat_map(|(_, checkup)| &checkup.etcd) {
        members.entry(&member.address).or_default().extend(member.trouble.as_deref());
    }
    let problem = |(address, troubles): (&&str, &Vec<&str>)| {
        let (why, workers) = (troubles.first()?, many(troubles.len() as u64, "worker"));
        Some(format!("{workers} cannot read through {address} ({why}); restart it, or mend the network"))
    };
    let nearest = examined.iter().filter_map(|(_, checkup)| checkup.etcd.first()?.read_s).reduce(f64::max);
    let reads = nearest.map(|nearest| format!(", and a read through the nearest takes at most {}", seconds(nearest)));
    let summary = many(members.len() as u64, "member") + &reads.unwrap_or_default();
    Finding::new("etcd", summary, members.iter().filter_map(problem).collect())
}

fn links(cluster: &Cluster) -> Finding {
    let cut_off = cluster.sites.iter().filter(|site| !site.reachable);
    let cut_off = cut_off.map(|site| format!("{} is out of the coordinator's reach; its jobs wait for it", site.name));
    let slow = cluster.links.iter().filter(|link| link.round_trip_s > SLOW_ROUND_TRIP_S);
    let slow = slow.map(|it| format!("{} waits {} for {}; check that link", it.from, seconds(it.round_trip_s), it.to));
    let summary = match cluster.links.iter().map(|link| link.round_trip_s).reduce(f64::max) {
        Some(longest) => {
            format!("{}, and the longest round trip is {}", many(cluster.sites.len() as u64, "site"), seconds(longest))
        }
        None => many(cluster.sites.len() as u64, "site"),
    };
    Finding::new("links", summary, cut_off.chain(slow).collect())
}

fn copies(cluster: &Cluster, losses: freewheel_api::Result<Vec<Loss>>) -> Finding {
    let problems = cluster.sites.iter().filter(|site| site.reachable).filter_map(|site| match site.short_of_copies {
        _ if site.machines < 2 => Some(format!("{} cannot keep two copies; start another machine there", site.name)),
        0 => None,
        short => Some(format!("{} has {} on one machine only; they are being copied", site.name, many(short, "blob"))),
    });
    let losses = losses.map_or_else(|error| vec![error.message], |all| all.into_iter().map(|it| it.message).collect());
    let problems: Vec<_> = problems.chain(losses).collect();
    let summary = if problems.is_empty() { "everything is on two machines" } else { "some are missing" };
    Finding::new("copies", summary.into(), problems)
}

async fn jobs(client: &Client) -> Finding {
    match client.jobs(JobPage { unended: Some(true), ..JobPage::default() }).await {
        Ok(jobs) => {
            let paused = jobs.iter().filter(|job| job.state == JobState::Paused);
            let problems =
                paused.map(|job| format!("job {} is paused: {}", job.id, job.message.as_deref().unwrap_or("")));
            Finding::new("jobs", format!("{} unfinished", jobs.len()), problems.collect())
        }
        Err(error) => Finding::new("jobs", "they cannot be read".into(), vec![error.message]),
    }
}

impl Finding {
    fn new(subject: &'static str, summary: String, mut problems: Vec<String>) -> Self {
        problems.sort();
        Self { subject, summary, problems }
    }

    fn text(&self) -> String {
        let mark = if self.problems.is_empty() { style("✓").green() } else { style("✗").red() };
        let mut text = format!("{} {:<12}  {}\n", mark.bold(), self.subject, style(&self.summary).dim());
        text.extend(self.problems.iter().take(MOST_SHOWN).map(|problem| format!("    {problem}\n")));
        text.extend(
            (self.problems.len() > MOST_SHOWN).then(|| format!("    and {} more\n", self.problems.len() - MOST_SHOWN)),
        );
        text
    }
}
