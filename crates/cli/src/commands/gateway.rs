//! Running one of a site's gateways.

use std::{fs, path::PathBuf, time::Duration};

use freewheel_node::{
    Credentials,
    gateways::{Forwarder, Routes},
};
use serde_json::json;
use tokio::{
    signal::unix::{SignalKind, signal},
    time::sleep,
};
use tracing::level_filters::LevelFilter;

use super::blocking;
use crate::{
    cluster_file::ClusterFile,
    display::Output,
    exit::{Context, Exit, Result},
    logs,
};

const REREAD_GAP: Duration = Duration::from_secs(1);

/// Let other sites into this one, through a single port
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  freewheel gateway --cluster /etc/freewheel/cluster.toml --site north

It decrypts nothing, and leads only to its site's workers and member of etcd.
It follows changes to those in the file. Of the credentials it needs only authority.pem.")]
pub struct Gateway {
    /// The file that describes the sites
    #[arg(long, env = "FREEWHEEL_CLUSTER", value_name = "FILE")]
    cluster: PathBuf,
    /// The site that this computer is in [default: found by address]
    #[arg(long, env = "FREEWHEEL_SITE")]
    site: Option<String>,
    /// Which of the site's gateways this is [default: found by address]
    #[arg(long)]
    name: Option<String>,
    /// How to write logs, which go to standard error
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    log_format: logs::Format,
}

impl Gateway {
    pub async fn run(self, output: Output) -> Result {
        let mut terminate = signal(SignalKind::terminate()).trying_to("listen for SIGTERM")?;
        logs::start(self.log_format, LevelFilter::INFO);
        let (text, file) = (fs::read(&self.cluster).ok(), ClusterFile::read(&self.cluster)?);
        let (site, name, listen) = file.gateway(self.site.as_deref(), self.name.as_deref())?;
        let routes = Routes::new(&file.gateways(Some(site))?, Credentials::authority_in(&file.credentials)?);
        let forwarder =
            Forwarder::bind(listen, routes, file.targets(site)?).trying_to(format_args!("listen on {listen}"))?;
        freewheel_node::wake_promptly();
        output.notice(&json!({ "name": name, "site": site, "listen": listen }), || {
            format!("Gateway {name} of {site} is listening on {listen}\n")
        });
        tokio::select! {
            never = forwarder.clone().serve() => match never {},
            _ = self.follow_file(text, site, &forwarder) => unreachable!("it never ends"),
            _ = terminate.recv() => Ok(Exit::Done),
        }
    }

    /// A disk may hang, so it is not waited for on the thread that forwards.
    async fn follow_file(&self, mut followed: Option<Vec<u8>>, site: &str, forwarder: &Forwarder) {
        let mut complaint = None;
        loop {
            sleep(REREAD_GAP).await;
            let (path, site, known) = (self.cluster.clone(), site.to_owned(), followed.clone());
            let change = blocking(move || match fs::read(&path).ok() {
                text if text == known => Ok(None),
                text => Ok(Some((text, ClusterFile::read(&path)?.targets(&site)?))),
            });
            match change.await {
                Ok(None) => {}
                Ok(Some((text, targets))) => {
                    tracing::info!("the cluster file has changed, and has {} ports at this site", targets.len());
                    forwarder.set_targets(targets);
                    (followed, complaint) = (text, None);
                }
                Err(failure) if complaint.as_ref() == Some(&failure.error.message) => {}
                Err(failure) => {
                    tracing::warn!("keeping to the file as it was: {}", complaint.insert(failure.error.message))
                }
            }
        }
    }
}
