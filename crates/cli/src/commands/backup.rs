//! Backing the catalog up, and putting it back into an etcd that has lost it.

use std::{collections::BTreeSet, path::PathBuf, time::Duration};

use freewheel_api::ErrorKind;
use freewheel_node::{
    Credentials,
    etcd::{Member, Records, RestoreOptions, read_backup},
};
use freewheel_protocol::{Obstacle, Source, Survey, Uncancellable};
use futures::{StreamExt, TryStreamExt, stream};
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

pub(super) struct Found {
    pub records: Records,
    members: Vec<Member>,
    address: Address,
    machines: BTreeSet<String>,
    local: Option<LocalCluster>,
}

impl Place {
    pub(super) fn find(self) -> Result<Found> {
        let variable = std::env::var_os("FREEWHEEL_CLUSTER").filter(|it| !it.is_empty() && self.dir.is_none());
        let (members, address, machines, local) = match self.cluster.or(variable.map(PathBuf::from)) {
            Some(path) => {
                let file = ClusterFile::read(&path)?;
                let (api, gateways) = (file.apis(self.near.as_deref())?, file.gateways(self.near.as_deref())?);
                let machines = file.machines().map(|(_, name, _)| name.to_owned()).collect();
                (file.known_members()?.0, Address { api, credentials: file.credentials, gateways }, machines, None)
            }
            None => {
                let local = LocalCluster::find(self.dir)?;
                (local.members().to_vec(), local.address(), local.machines(), Some(local))
            }
        };
        let clients = Vec::from_iter(members.iter().map(|member| member.client));
        let credentials = Credentials::load(&address.credentials)?.through(&address.gateways);
        Ok(Found { records: Records::new(&credentials, &clients, &self.prefix), members, address, machines, local })
    }
}

/// Write etcd's records of models, jobs and series to a file
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel backup monday.catalog --cluster /etc/freewheel/cluster.toml
  freewheel backup monday.catalog                   Of the cluster that `cluster up` started

The file has no vectors, which stay on the workers' disks. They keep replicas of these records too,
so `restore` needs a backup only if all of those are lost. It takes the workers' credentials.")]
pub struct Backup {
    file: PathBuf,
    #[command(flatten)]
    place: Place,
}

impl Backup {
    pub async fn run(self, output: Output) -> Result {
        let contents = self.place.find()?.records.back_up(&self.file).await?;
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

Start etcd's members first, with empty folders if theirs are lost. Then run this,
and start or restart the workers; systemd does that by itself.
The newest copy of the records is taken, wherever it is.
No worker's file is deleted, and it is safe to repeat. It takes the workers' credentials.")]
pub struct Restore {
    /// From `freewheel backup`. It is used only if no worker has a newer replica
    backup: Option<PathBuf>,
    #[command(flatten)]
    place: Place,
    /// How long to wait for the next worker, while some have not started
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = seconds)]
    wait: Duration,
    /// Go on although confirmed changes are in no copy that was found, or may be on a disk that has not come.
    /// It revokes every named token, since a revocation may be among them
    // Off by default: it gains a cluster that works again when a disk or every replica is gone for good, but lost jobs
    // are then denied and deleted ones shown. See journal/restoring-etcd.md.
    #[arg(long)]
    accept_loss: bool,
    /// Go back to the backup although there is a newer catalog, as when an earlier restore has left its changes out
    // Off by default: it gains the changes that only the backup has, and loses all that were made since that restore.
    // See journal/complete-restores.md.
    #[arg(long, requires_all = ["backup", "accept_loss"])]
    prefer_backup: bool,
    /// Restore nothing, but open etcd as it was before a restore that was interrupted
    // Off by default: it gains the way back from a needless restore, and restores nothing. See journal/complete-restores.md.
    #[arg(long, conflicts_with_all = ["backup", "accept_loss", "wait"])]
    cancel: bool,
}

impl Restore {
    pub async fn run(self, output: Output) -> Result {
        if self.cancel {
            return cancel(self.place.find()?, output).await;
        }
        let backup = self.backup.as_deref().map(read_backup).transpose()?;
        let Found { records, members, address, machines, local } = self.place.find()?;
        check_is_silent(&address).await?;
        // Workers that are told their places by hand need not be in the cluster file.
        let mut api = if local.is_none() { records.enrolled_apis().await? } else { Vec::new() };
        api.retain(|it| !address.api.contains(it));
        if !api.is_empty() {
            check_is_silent(&Address { api, ..address }).await?;
        }
        let (prefers_backup, wait, accepts_loss) = (self.prefer_backup, self.wait, self.accept_loss);
        let options = RestoreOptions { backup, prefers_backup, machines, wait, accepts_loss };
        let steps = Steps::new("waiting for the workers");
        let has_begun = tokio::sync::Notify::new();
        let progress = |offered, expected: Option<usize>| {
            has_begun.notify_one();
            expected.into_iter().for_each(|all| steps.show(offered, all));
        };
        let restore = async { records.restore(&options, &progress).await?.map_err(explain) };
        let survey = match &local {
            Some(local) => local.restart_around(restore, &has_begun, &steps).await?,
            None => restore.await?,
        };
        drop(steps);

        let (version, workers) = (survey.best.lineage.confirmations(), survey.offers.len());
        let source = match &survey.source {
            Source::Replica(worker) => format!("the replica on {}", worker.machine),
            Source::Backup => "the backup".into(),
            Source::Store => "what etcd had".into(),
        };
        let absent = survey.expected().unwrap_or(0).saturating_sub(survey.offered());
        let forgotten =
            (absent > 0).then(|| format!("{} did not start, and may join later", many(absent as u64, "worker")));
        let loss = || {
            format!("{}; every named token is revoked, so issue them again with `freewheel token add`", risk(&survey))
        };
        let removed = records.missing_among(&members).await.into_iter().map(|name| {
            format!(
                "etcd's member {name} did not start, or has another history; to bring it back, move its folder away \
                 and run `freewheel etcd --replace` there"
            )
        });
        let warning = display::joined((!survey.is_whole()).then(loss).into_iter().chain(forgotten).chain(removed));
        warning.iter().for_each(display::warn);
        let folder = local.map(|local| local.folder);
        let result = json!({
            "source": source, "version": version, "workers": workers, "complete": survey.is_whole(),
            "lost_changes": survey.lost_changes(), "warning": warning, "dir": folder,
        });
        output.result(&result, || {
            let place = folder.as_ref().map(|folder| format!(", in {}", folder.display())).unwrap_or_default();
            display::done(format!("Restored etcd from {source}, with {}{place}.", many(workers as u64, "worker")))
        });
        Ok(Exit::Done)
    }
}

async fn cancel(Found { records, local, .. }: Found, output: Output) -> Result {
    let is_open = tokio::sync::Notify::new();
    let cancel = async {
        records.cancel_restore().await?.map(|()| is_open.notify_one()).map_err(|Uncancellable| {
            Failure::failed(
                "a restore has begun to fill etcd, and cannot be cancelled; run `freewheel restore` to finish it",
            )
        })
    };
    match &local {
        Some(local) => local.start_around(cancel, &is_open, &Steps::new("starting")).await?,
        None => cancel.await?,
    }
    output.result(&json!({ "cancelled": true }), || display::done("No restore is under way, and etcd is open."));
    Ok(Exit::Done)
}

/// A restore stops every worker. Each is asked by itself, since those of a lost site would use up the time.
async fn check_is_silent(Address { api, credentials, gateways }: &Address) -> Result<()> {
    const AT_ONCE: usize = 128;
    let alone = |api: &String| {
        Ok(Address { api: vec![api.clone()], credentials: credentials.clone(), gateways: gateways.clone() })
    };
    stream::iter(api).map(alone).try_for_each_concurrent(AT_ONCE, check_worker_is_silent).await
}

async fn check_worker_is_silent(address: Address) -> Result<()> {
    let client = address.client()?.with_patience(Duration::ZERO);
    match tokio::time::timeout(SIGN_OF_LIFE, client.models()).await {
        Ok(Ok(models)) if !models.is_empty() => Err(Failure::bad_input(
            "the cluster is answering from etcd, so nothing was restored; if its answers are out of date, stop the workers first",
        )),
        // Earlier builds tell of an etcd that is not theirs as trouble with storage.
        Ok(Err(error)) if !matches!(error.kind, ErrorKind::Unavailable | ErrorKind::Storage) => {
            Err(Failure::bad_input(format!(
                "the cluster is answering, though with an error ({error}), so nothing was restored; mend that, or stop \
                 the workers first"
            )))
        }
        _ => Ok(()),
    }
}

fn explain(obstacle: Obstacle) -> Failure {
    match obstacle {
        Obstacle::OtherCluster => Failure::bad_input(
            "the backup, the models in etcd and the workers' folders are not all of one cluster, so nothing was restored. \
             If `freewheel init` has begun a new cluster, stop its workers, empty their folders and etcd's, and run \
             this again",
        ),
        Obstacle::NoCopy => Failure::failed(
            "no worker with a replica of the catalog has started, so nothing was restored; start the workers and run \
             this again, or name a backup. To begin a new cluster instead, empty the folders of etcd and of the workers, \
             and run `freewheel init`",
        ),
        Obstacle::NothingNewer => Failure::failed(
            "etcd has a catalog of an earlier format, and no worker with a later one has started, so nothing was \
             restored, and etcd is as it was; start the workers. `freewheel upgrade` says whom an upgrade waits for",
        ),
        Obstacle::MayLose(survey) => Failure::failed(format!(
            "{}. So nothing was restored. Start any that are missing, with their disks mounted, and run this again. If \
             there are no more, add --accept-loss, which forgets them with all that only they hold, and revokes every \
             named token",
            risk(&survey),
        )),
        Obstacle::BackupHasForked => Failure::failed(
            "the backup has changes that the newest catalog lacks, as when an earlier restore has left them out. The two \
             cannot be merged, so nothing was restored. To keep the newest, name no backup. To go back to the backup, and \
             lose every change that it lacks, add --prefer-backup and --accept-loss",
        ),
        Obstacle::Split => Failure::failed(
            "etcd's members have different histories, as when only some were put back from copies, and none is that of \
             most; stop every member, move their folders away, start them empty, and run this again",
        ),
        Obstacle::Superseded => Failure::failed("another `freewheel restore` has taken over from this one"),
    }
}

fn risk(survey: &Survey) -> String {
    let lost = many(survey.lost_changes(), "change");
    let lacking = survey.lacks_changes().then(|| {
        if survey.has_forked() {
            "some workers have run on another history of the catalog".into()
        } else if survey.is_recent() && survey.has_enough_disks() {
            format!(
                "the newest replica lacks the last {lost}, of which no client was told unless a better replica is missing \
                 or damaged, or the disks were full"
            )
        } else {
            format!("the best copy of the catalog lacks the last {lost}")
        }
    });
    let voters = Vec::from_iter(survey.absent_voters());
    if !survey.best.voters.current.is_empty() {
        let absent = format!("no disk came from {}, and most of the voters are needed", display::some_of(&voters));
        return display::joined(lacking.into_iter().chain((!survey.has_enough_disks()).then_some(absent)))
            .unwrap_or_default();
    }
    let machines = survey.absent_machines();
    let named = (!machines.is_empty()).then(|| format!("no disk came from {}", display::some_of(&machines)));
    let silent = survey.silent_sites().into_iter().map(|(site, (offered, enrolled))| {
        format!("only {offered} of the {enrolled} machines of site {site} came with their disks")
    });
    let workers = || format!("the disks of {} did not come", many(survey.absent_disks().max(1) as u64, "worker"));
    let absent = display::joined(named.into_iter().chain(silent)).unwrap_or_else(workers);
    let absent = (!survey.has_enough_disks()).then(|| format!("{absent}, and any one disk may know of later changes"));
    display::joined(lacking.into_iter().chain(absent)).unwrap_or_default()
}
