//! Checking a cluster from the outside: every worker, its disk, processor and certificate, etcd, the links, and the copies.
//!
//! It is asked when something hangs, so it waits for nothing beyond a deadline. What has not answered by then is a finding.

mod findings;

use std::time::{Duration, SystemTime};

use findings::{Examined, Finding};
use freewheel_api::{
    Client, Error,
    json::{Cluster, JobPage, Worker},
};
use futures::{StreamExt, stream};
use tokio::time::{Instant, timeout_at};

use crate::{
    connection::Connection,
    display::{Output, Steps},
    exit::{Exit, Result},
};

/// From the start: until when the coordinator may take to name the workers, and until when anything else may take.
const FIRST_DEADLINE: Duration = Duration::from_millis(4500);
const LAST_DEADLINE: Duration = Duration::from_secs(9);
const WORKERS_AT_ONCE: usize = 256;
/// Each worker tries its paths to so many others of its site. Up to twice that size, every pair of a site is tried.
const MATES_TRIED: usize = 64;
const MOST_CLOCK_ERROR_S: f64 = 60.0;

/// Check the workers, their disks, processors and certificates, etcd, the links and the copies
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel doctor
  freewheel doctor --json | jq '.[] | select(.problems != [])'

It answers within 10 s. The exit status is 0 if all is well and 1 if not.")]
pub struct Doctor {
    #[command(flatten)]
    connection: Connection,
}

impl Doctor {
    pub async fn run(self, output: Output) -> Result {
        // The client gives up a little before the deadline if it can, since it then says why.
        let (client, steps) =
            (self.connection.client()?.with_patience(FIRST_DEADLINE * 3 / 4), Steps::new("examining"));
        let findings = examine(&client, Instant::now()).await?;
        drop(steps);
        output.result(&findings, || findings.iter().map(Finding::text).collect());
        Ok(if findings.iter().all(|finding| finding.problems.is_empty()) { Exit::Done } else { Exit::Failed })
    }
}

async fn examine(client: &Client, started: Instant) -> Result<Vec<Finding>> {
    let cluster = match by(started + FIRST_DEADLINE, client.cluster()).await {
        Err(error) if !error.is_passing() => return Err(error.into()),
        cluster => cluster,
    };
    // With no coordinator to name the workers, those that we were told of may show why there is none.
    let patients = match &cluster {
        Ok(cluster) => patients(cluster),
        Err(_) => client.endpoints().iter().map(Patient::at).collect(),
    };
    let deadline = started + LAST_DEADLINE;
    let of_the_whole = async {
        let (cluster, unended) = (cluster.as_ref().ok()?, JobPage { unended: Some(true), ..JobPage::default() });
        let (losses, survival, jobs) = tokio::join!(
            by(deadline, client.losses()),
            by(deadline, client.survival(None)),
            by(deadline, client.jobs(unended))
        );
        Some([findings::copies(cluster, losses), findings::results(survival), findings::jobs(jobs)])
    };
    // Those that we were told of and the cluster does not list may be down, or go by other names, or be another cluster's.
    let is_unlisted = |api: &&String| cluster.as_ref().is_ok_and(|it| it.workers.iter().all(|it| it.api != **api));
    let unlisted = check_up(client, client.endpoints().iter().filter(is_unlisted).map(Patient::at).collect(), deadline);
    let ((examined, mut problems), (unlisted, _), of_the_whole) =
        tokio::join!(check_up(client, patients, deadline), unlisted, of_the_whole);
    problems.extend(findings::strangers(examined.iter().chain(&unlisted)));
    let mut all = vec![findings::workers(&cluster, &examined, problems)];
    all.extend(cluster.iter().filter_map(findings::guests));
    if !examined.is_empty() {
        all.extend([
            findings::certificates(&examined),
            findings::disks(&examined, cluster.as_ref().ok()),
            findings::etcd(&examined),
        ]);
    }
    all.extend(findings::gateways(&examined));
    all.extend(cluster.iter().map(|cluster| findings::links(cluster, &examined)));
    all.extend(of_the_whole.into_iter().flatten());
    Ok(all)
}

/// A worker that is to examine itself, and the ids of those to which it should try its paths.
struct Patient {
    name: String,
    api: String,
    peers: Vec<String>,
}

impl Patient {
    fn at(api: impl ToString) -> Self {
        Self { name: api.to_string(), api: api.to_string(), peers: Vec::new() }
    }
}

/// A cut between two workers shows otherwise only while a job gives them something to say to each other.
fn patients(cluster: &Cluster) -> Vec<Patient> {
    let (leads, mut patients) = (Vec::from_iter(cluster.sites.iter().map(|site| &site.lead)), Vec::new());
    let mut workers = Vec::from_iter(cluster.workers.iter().filter(|worker| worker.alive));
    workers.sort_by_key(|worker| &worker.site);
    for site in workers.chunk_by(|one, other| one.site == other.site) {
        for (at, worker @ Worker { id, api, .. }) in site.iter().copied().enumerate() {
            let mates = site.iter().cycle().skip(at + 1).take(MATES_TRIED.min(site.len() / 2)).map(|mate| &mate.id);
            let far = leads.iter().copied().filter(|&lead| lead != id && leads.contains(&id));
            patients.push(Patient {
                name: findings::name_of(worker),
                api: api.clone(),
                peers: mates.chain(far).cloned().collect(),
            });
        }
    }
    patients
}

async fn by<T>(deadline: Instant, answer: impl Future<Output = freewheel_api::Result<T>>) -> freewheel_api::Result<T> {
    timeout_at(deadline, answer).await.unwrap_or_else(|_| Err(Error::unavailable("no answer came in time")))
}

/// Has each worker examine itself. Also returns the problems that only we can see: no answer, or a wrong clock.
async fn check_up(client: &Client, patients: Vec<Patient>, deadline: Instant) -> (Vec<Examined>, Vec<String>) {
    let checkups = stream::iter(patients)
        .map(async |Patient { name, api, peers }| (name, by(deadline, client.checkup(&api, &peers)).await, clock_s()));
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
            Err(error) if error.kind == freewheel_api::ErrorKind::Forbidden => {
                return (Vec::new(), vec!["the workers were not examined, which takes an operator's token".into()]);
            }
            Err(error) => problems.push(format!("{name}: {error}; start it, or let clients reach its --api-listen")),
        }
    }
    (examined, problems)
}

fn clock_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
