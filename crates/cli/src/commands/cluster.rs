//! An operator's commands.

use std::{collections::BTreeSet, net::IpAddr, path::PathBuf};

use freewheel_node::Credentials;
use serde_json::json;

use crate::{
    cluster_file::ClusterFile,
    connection::Connection,
    display::{self, Output, Steps},
    exit::{Exit, Failure, Result},
};

const FORGOTTEN_AT_ONCE: usize = 32;

/// Create a cluster's certificate authority, certificates and token
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel authority --cluster cluster.toml
  freewheel authority credentials/ --host 10.1.0.2,10.2.0.2,10.3.0.2

Users need only authority.pem and a token. Workers and etcd need all but authority.key.
Guests need only authority.pem, guest.pem and guest.key.
Workers let them in once restarted with guest.pem.")]
pub struct Authority {
    /// The folder to create [default: that of the cluster file]
    #[arg(required_unless_present = "cluster")]
    folder: Option<PathBuf>,
    /// The file that describes the sites. The certificates are made for all of its addresses
    #[arg(long, env = "FREEWHEEL_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// An address of a member of etcd, or one at which other programs will call the API
    #[arg(long, value_name = "IP", value_delimiter = ',')]
    host: Vec<IpAddr>,
    /// Make guest.pem and guest.key too, or add them to the credentials that are there
    #[arg(long)]
    guests: bool,
}

impl Authority {
    pub fn run(self, output: Output) -> Result {
        let Self { mut folder, cluster, host: mut addresses, guests } = self;
        if let Some(file) = cluster.as_deref().map(ClusterFile::read).transpose()? {
            addresses.extend(file.addresses()?);
            folder.get_or_insert(file.credentials);
        }
        let folder = folder.expect("one or the other is required");
        if !(guests && folder.join("authority.pem").exists()) {
            Credentials::create(&folder, &addresses)?;
        }
        if guests {
            Credentials::create_for_guests(&folder)?;
        }
        let folder = folder.to_string_lossy();
        output.result(&json!({ "credentials": folder }), || display::done(format!("Created credentials in {folder}.")));
        Ok(Exit::Done)
    }
}

/// Show the sites and workers, with their measured speeds
#[derive(clap::Args)]
#[command(after_help = "Examples:\n  freewheel workers\n  freewheel workers --json | jq '.sites[].short_of_copies'")]
pub struct Workers {
    #[command(flatten)]
    connection: Connection,
}

impl Workers {
    pub async fn run(self, output: Output) -> Result {
        let cluster = self.connection.client()?.cluster().await?;
        output.result(&cluster, || display::cluster(&cluster));
        Ok(Exit::Done)
    }
}

/// Print a link to the live page, which every worker serves
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel page
  freewheel page --json

The link carries your token, so share it as you would the token. Paste it into the browser:
on a command line, other users of the machine could read it.")]
pub struct Page {
    #[command(flatten)]
    connection: Connection,
}

impl Page {
    pub async fn run(self, output: Output) -> Result {
        let (client, address) = (self.connection.client()?, self.connection.address()?);
        let (access, credentials) = (address.access()?, address.credentials);
        client.cluster().await?;
        let api = access.direct_url(client.endpoint_in_use()).ok_or(Failure::failed(
            "the worker that answers is behind a gateway, which a browser cannot pass; run this inside a site, with --near",
        ))?;
        let url = format!("{api}/#token={}", access.token());
        let advice = format!(
            "A browser warns of it unless it is told to trust {}.",
            credentials.join("authority.pem").display()
        );
        output.result(&json!({ "url": url }), || format!("{url}\n") + &display::hint(advice));
        Ok(Exit::Done)
    }
}

/// Have a machine's workers hand over their work and data, and exit
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel drain node17
  freewheel drain 10.1.0.5:7700 --patience 600

It exits with 0 only once all that those workers hold is on two other machines of their site.
So it waits for any of those workers that is down.")]
pub struct Drain {
    /// A machine's name, or one worker's address
    worker: String,
    #[command(flatten)]
    connection: Connection,
}

impl Drain {
    pub async fn run(self, output: Output) -> Result {
        let client = self.connection.client()?;
        let steps = Steps::new("draining");
        let drained = client.drain(&self.worker).await?;
        drop(steps);
        output.result(&json!({ "drained": drained }), || display::done(format!("Drained {}.", self.worker)));
        Ok(Exit::Done)
    }
}

/// Stop counting on workers that are gone for good, so that they are no longer shown as silent
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel forget node17
  freewheel forget south

No data is deleted, and a worker that returns may rejoin. A drained worker needs no `forget`.
If a worker runs on a new disk while blocks or its vote are missing, only its old disk is forgotten.
Once most voters are forgotten, the cluster trusts what etcd has, even if that is out of date.")]
pub struct Forget {
    /// A site's name, a machine's, or one worker's address
    workers: String,
    #[command(flatten)]
    connection: Connection,
}

impl Forget {
    pub async fn run(self, output: Output) -> Result {
        let client = self.connection.client()?;
        let freewheel_api::json::Cluster { workers, voters, .. } = client.cluster().await?;
        let losses = client.losses().await.unwrap_or_default();
        let mut without_their_disks = BTreeSet::from_iter(losses.iter().flat_map(|loss| &loss.without_their_disks));
        without_their_disks.extend(voters.iter().filter(|voter| !voter.present).map(|voter| &voter.id));
        // A missing voter is known to the coordinator even while the lead of its site cannot list it.
        let unlisted = voters.iter().filter(|voter| !voter.present && workers.iter().all(|it| it.id != voter.id));
        let mut workers = Vec::from_iter(workers.iter().map(|it| ([&it.id, &it.site, &it.machine], it.alive)));
        workers.extend(unlisted.map(|it| ([&it.id, &it.site, &it.machine], false)));
        workers.retain(|(names, is_alive)| {
            names.contains(&&self.workers) && (!is_alive || without_their_disks.contains(names[0]))
        });
        if workers.is_empty() {
            return Err(Failure::bad_input(format!("no silent worker is {}; see `freewheel workers`", self.workers)));
        }
        let is_any_missing = losses.iter().any(|loss| !loss.for_good);
        let warning = is_any_missing.then_some(
            "some blocks have no copy in reach, and these workers may have the last; keep their disks, and see `freewheel doctor`",
        );
        warning.into_iter().for_each(display::warn);
        let forgotten: Vec<_> = workers.iter().map(|([id, ..], _)| id).collect();
        for batch in workers.chunks(FORGOTTEN_AT_ONCE) {
            let forgetting = batch.iter().map(async |([id, ..], is_alive)| match is_alive {
                true => client.forget_former_folders(id).await,
                false => client.forget(id).await,
            });
            futures::future::try_join_all(forgetting).await?;
        }
        let text = || display::done(format!("Forgot {}.", display::many(forgotten.len() as u64, "worker")));
        output.result(&json!({ "forgotten": forgotten, "warning": warning }), text);
        Ok(Exit::Done)
    }
}
