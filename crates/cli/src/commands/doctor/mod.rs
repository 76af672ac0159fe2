//! Checking a cluster from the outside: every worker, its disk and certificate, etcd, the links, and the copies.
//!
//! It is asked when something hangs, so it waits for nothing beyond a deadline. What has not answered by then is a finding.

mod findings;

use std::time::{Duration, SystemTime};

use findings::{Examined, Finding};
use freewheel_api::{Client, Error, json::JobPage};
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
const MOST_CLOCK_ERROR_S: f64 = 60.0;

/// Check the workers, their disks and certificates, etcd, the links and the copies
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
    let named_apis: Vec<_> = match &cluster {
        Ok(cluster) => {
            cluster.workers.iter().filter(|it| it.alive).map(|it| (findings::name_of(it), it.api.clone())).collect()
        }
        Err(_) => client.endpoints().iter().map(|api| (api.clone(), api.clone())).collect(),
    };
    let deadline = started + LAST_DEADLINE;
    let of_the_whole = async {
        let (cluster, unended) = (cluster.as_ref().ok()?, JobPage { unended: Some(true), ..JobPage::default() });
        let (losses, jobs) = tokio::join!(by(deadline, client.losses()), by(deadline, client.jobs(unended)));
        Some([findings::links(cluster), findings::copies(cluster, losses), findings::jobs(jobs)])
    };
    let ((examined, problems), of_the_whole) = tokio::join!(check_up(client, named_apis, deadline), of_the_whole);
    let mut all = vec![findings::workers(&cluster, &examined, problems)];
    if !examined.is_empty() {
        all.extend([findings::certificates(&examined), findings::disks(&examined), findings::etcd(&examined)]);
    }
    all.extend(of_the_whole.into_iter().flatten());
    Ok(all)
}

async fn by<T>(deadline: Instant, answer: impl Future<Output = freewheel_api::Result<T>>) -> freewheel_api::Result<T> {
    timeout_at(deadline, answer).await.unwrap_or_else(|_| Err(Error::unavailable("no answer came in time")))
}

/// Has each worker examine itself. Also returns the problems that only we can see: no answer, or a wrong clock.
async fn check_up(
    client: &Client,
    named_apis: Vec<(String, String)>,
    deadline: Instant,
) -> (Vec<Examined>, Vec<String>) {
    let checkups =
        stream::iter(named_apis).map(async |(name, api)| (name, by(deadline, client.checkup(&api)).await, clock_s()));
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

fn clock_s() -> f64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}
