//! Backing the catalog up, and putting it back into an etcd that has lost it.

use std::{path::PathBuf, time::Duration};

use freewheel_node::{
    Credentials,
    etcd::{Records, read_backup},
};
use freewheel_protocol::{Obstacle, Source, Survey};
use serde_json::json;

use crate::{
    cluster_file::ClusterFile,
    connection::{Address, seconds},
    display::{self, Output, Steps, many},
    exit::{Exit, Failure, Result},
    local_cluster::LocalCluster,
};

/// How long a cluster is given to show that it is well, and so needs no restore.
const SIGN_OF_LIFE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub(super) struct Place {
    /// The file that describes the sites [env: FREEWHEEL_CLUSTER]
    #[arg(long, value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// The site in that file that this computer is in, which matters if it has gateways
    #[arg(long, env = "FREEWHEEL_SITE", value_name = "SITE")]
    near: Option<String>,
    /// The folder of a cluster from `cluster up` [default: that of the last, if no file is named]
    #[arg(long, value_name = "DIR", conflicts_with = "cluster")]
    dir: Option<PathBuf>,
    /// What the workers put before every key in etcd
    #[arg(long, default_value = "freewheel")]
    prefix: String,
}

impl Place {
    pub(super) fn find(self) -> Result<(Records, Address, Option<LocalCluster>)> {
        let variable = std::env::var_os("FREEWHEEL_CLUSTER").filter(|it| !it.is_empty() && self.dir.is_none());
        let (members, address, local) = match self.cluster.or(variable.map(PathBuf::from)) {
            Some(path) => {
                let file = ClusterFile::read(&path)?;
                let (api, gateways) = (file.apis(self.near.as_deref())?, file.gateways(self.near.as_deref())?);
                (file.known_members()?.0, Address { api, credentials: file.credentials, gateways }, None)
            }
            None => {
                let local = LocalCluster::find(self.dir)?;
                (local.members().to_vec(), local.address(), Some(local))
            }
        };
        let members = Vec::from_iter(members.iter().map(|member| member.client));
        let credentials = Credentials::load(&address.credentials)?.through(&address.gateways);
        Ok((Records::new(&credentials, &members, &self.prefix), address, local))
    }
}

/// Write etcd's records of models, jobs and series to a file
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel backup monday.catalog --cluster /etc/freewheel/cluster.toml
  freewheel backup monday.catalog                   Of the cluster that `cluster up` started

The file has no vectors, which stay on the workers' disks. Workers keep replicas of these records too,
so `restore` needs a backup only if all of those are lost. It takes the workers' credentials.")]
pub struct Backup {
    file: PathBuf,
    #[command(flatten)]
    place: Place,
}

impl Backup {
    pub async fn run(self, output: Output) -> Result {
        let contents = self.place.find()?.0.back_up(&self.file).await?;
        let (models, jobs) = (many(contents.models as u64, "model"), many(contents.jobs as u64, "job"));
        let text = || display::done(format!("Wrote the records of {models} and {jobs} to {}.", self.file.display()));
        output.result(&contents, text);
        Ok(Exit::Done)
    }
}

/// Fill an etcd that was lost or rolled back, from the workers' replicas or a backup
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel restore --cluster /etc/freewheel/cluster.toml
  freewheel restore monday.catalog --cluster /etc/freewheel/cluster.toml
  freewheel restore                     Of the cluster that `cluster up` made, which it also starts

Start etcd's members first, with empty folders if theirs are lost. Then run this, and start or restart
the workers; systemd does that by itself. The newest copy of the records is taken, wherever it is.
No worker's file is deleted, and it is safe to repeat. It takes the workers' credentials.")]
pub struct Restore {
    /// From `freewheel backup`. It is used only if no worker has a newer replica
    backup: Option<PathBuf>,
    #[command(flatten)]
    place: Place,
    /// How long to wait for the next worker, while some have not started
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    wait: Duration,
    /// Go on although confirmed changes are in no copy that was found, or may be at a site that has not started
    // Off by default: it gains a cluster that works again when a site or every replica is gone for good, but lost jobs
    // are then denied and deleted ones shown. See journal/restoring-etcd.md.
    #[arg(long)]
    accept_loss: bool,
}

impl Restore {
    pub async fn run(self, output: Output) -> Result {
        let backup = self.backup.as_deref().map(read_backup).transpose()?;
        let (records, address, local) = self.place.find()?;
        let client = address.client()?.with_patience(Duration::ZERO);
        if tokio::time::timeout(SIGN_OF_LIFE, client.models()).await.is_ok_and(|it| it.is_ok_and(|it| !it.is_empty())) {
            return Err(Failure::bad_input(
                "the cluster is answering from etcd, so nothing was restored; if its answers are out of date, stop the workers first",
            ));
        }
        let steps = Steps::new("waiting for the workers");
        let has_begun = tokio::sync::Notify::new();
        let progress = |offered, expected: Option<usize>| {
            has_begun.notify_one();
            expected.into_iter().for_each(|all| steps.show(offered, all));
        };
        let restore =
            async { records.restore(backup.as_ref(), self.wait, self.accept_loss, &progress).await?.map_err(explain) };
        let survey = match local {
            Some(local) => local.start_around(restore, &has_begun, &steps).await?,
            None => restore.await?,
        };
        drop(steps);

        let (version, workers) = (survey.best.lineage.confirmations(), survey.offers.len());
        let source = match &survey.source {
            Source::Replica(worker) => format!("the replica on {}", worker.machine),
            Source::Backup => "the backup".into(),
            Source::Store => "what etcd had".into(),
        };
        let absent = survey.expected().unwrap_or(0).saturating_sub(workers);
        let forgotten =
            (absent > 0).then(|| format!("{} did not start, and may join later", many(absent as u64, "worker")));
        let warning = display::joined((!survey.is_whole()).then(|| risk(&survey)).into_iter().chain(forgotten));
        warning.iter().for_each(display::warn);
        let result = json!({
            "source": source, "version": version, "workers": workers, "complete": survey.is_whole(),
            "lost_changes": survey.latest() - version, "warning": warning,
        });
        output.result(&result, || {
            display::done(format!("Restored etcd from {source}, with {}.", many(workers as u64, "worker")))
        });
        Ok(Exit::Done)
    }
}

fn explain(obstacle: Obstacle) -> Failure {
    match obstacle {
        Obstacle::OtherCluster => Failure::bad_input(
            "the backup, the models in etcd and the workers' folders are not all of one cluster, so nothing was restored. \
             If workers with empty folders have begun a new cluster, stop those, empty their folders and etcd's, and run \
             this before you start them",
        ),
        Obstacle::NoCopy => Failure::failed(
            "no worker with a replica of the catalog has started, so nothing was restored; start the workers and run \
             this again, or name a backup. To begin a new cluster instead, empty the folders of etcd and of the workers",
        ),
        Obstacle::MayLose(survey) => Failure::failed(format!(
            "{}. So nothing was restored. Start any that are missing, and run this again. If \
             there are no more, add --accept-loss",
            risk(&survey)
        )),
        Obstacle::Superseded => Failure::failed("another `freewheel restore` has taken over from this one"),
    }
}

fn risk(survey: &Survey) -> String {
    let lacking = survey.lacks_changes().then(|| match survey.latest() - survey.best.lineage.confirmations() {
        0 => "some workers have run on another history of the catalog than the longest".into(),
        lost if survey.is_recent() => format!(
            "the newest replica lacks the last {}, of which no client was told unless a better replica is missing or the \
             disks were full",
            many(lost, "change")
        ),
        lost => format!("the newest copy of the catalog lacks the last {}", many(lost, "change")),
    });
    let silent = survey.silent_sites().into_iter().map(|(site, (offered, enrolled))| {
        format!("only {offered} of the {enrolled} machines of site {site} came with their disks, and the others may know of later changes")
    });
    display::joined(lacking.into_iter().chain(silent)).unwrap_or("no worker came with its disk".into())
}
