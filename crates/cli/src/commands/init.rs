//! Founding a cluster.

use std::{collections::BTreeSet, net::SocketAddr, path::PathBuf, time::Duration};

use freewheel_node::{
    Credentials,
    etcd::{Founding, Records},
};
use serde_json::json;

use super::worker::address;
use crate::{
    cluster_file::ClusterFile,
    connection::seconds,
    display::{self, Output},
    exit::{Exit, Failure, Result},
};

/// Found a new cluster, once, after starting etcd and the workers
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel init --cluster /etc/freewheel/cluster.toml
  freewheel init --cluster /etc/freewheel/cluster.toml north1 north2     Without the other machines
  freewheel init --etcd 10.1.0.2:2379 --credentials /etc/freewheel node1 node2 node3

Workers with empty folders wait for this. It changes nothing if etcd has a cluster. Never run it
because etcd was lost: `freewheel restore` is for that. It takes the workers' credentials.")]
pub struct Init {
    /// The machines that must have started, with empty folders [default: all of the cluster file]
    #[arg(value_name = "MACHINE")]
    machines: Vec<String>,
    /// The file that describes the sites
    #[arg(long, env = "FREEWHEEL_CLUSTER", value_name = "FILE", required_unless_present = "etcd")]
    cluster: Option<PathBuf>,
    /// The site in that file that this computer is in, which matters if it has gateways
    #[arg(long, env = "FREEWHEEL_SITE", value_name = "SITE")]
    near: Option<String>,
    /// Without a cluster file: all of etcd's members
    #[arg(long, value_name = "IP:PORT,..", value_delimiter = ',', value_parser = address)]
    #[arg(requires_all = ["credentials", "machines"])]
    etcd: Vec<SocketAddr>,
    /// Without a cluster file: the folder that `freewheel authority` made
    #[arg(long, env = "FREEWHEEL_CREDENTIALS", value_name = "DIR")]
    credentials: Option<PathBuf>,
    /// What the workers put before every key in etcd
    #[arg(long, default_value = "freewheel")]
    prefix: String,
    /// How long to wait for etcd and the machines
    #[arg(long, value_name = "SECONDS", default_value = "120", value_parser = seconds)]
    wait: Duration,
}

impl Init {
    pub async fn run(self, output: Output) -> Result {
        let mut machines = BTreeSet::from_iter(self.machines);
        let (credentials, members) = match self.credentials.filter(|_| !self.etcd.is_empty()) {
            Some(credentials) => (Credentials::load(&credentials)?, self.etcd),
            None => {
                let file = ClusterFile::read(&self.cluster.expect("one or the other is required"))?;
                if machines.is_empty() {
                    machines = file.machines().map(|(_, name, _)| name.to_owned()).collect();
                }
                let credentials = Credentials::load(&file.credentials)?.through(&file.gateways(self.near.as_deref())?);
                (credentials, file.members()?.iter().map(|member| member.client).collect())
            }
        };
        let is_new = found(&credentials, &members, &self.prefix, &machines, self.wait).await?;
        let news = if is_new { "Founded the cluster." } else { "etcd has a cluster already, so nothing was changed." };
        output.result(&json!({ "founded": is_new }), || display::done(news));
        Ok(Exit::Done)
    }
}

/// False if etcd had a cluster already.
pub async fn found(
    credentials: &Credentials,
    members: &[SocketAddr],
    prefix: &str,
    machines: &BTreeSet<String>,
    wait: Duration,
) -> Result<bool> {
    match Records::new(credentials, members, prefix).found(credentials, members, machines, wait).await? {
        Founding::Done => Ok(true),
        Founding::Needless => Ok(false),
        Founding::LacksMember(member) => Err(Failure::failed(format!(
            "etcd's member {member} does not answer, and a new cluster begins only once all of them do"
        ))),
        Founding::LacksMachines(absent) => Err(Failure::failed(format!(
            "no worker with an empty folder has come from {}, so no cluster was founded. Start them, or name the machines \
             to begin with. If they have data and etcd was lost, run `freewheel restore` instead",
            display::some_of(&absent)
        ))),
    }
}
