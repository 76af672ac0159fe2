//! A note, beside the credentials, of each etcd in which they have had a cluster.
//!
//! An empty worker and an empty etcd look the same on a cluster's first day and after both have lost their disks. Only the
//! credentials outlast that. Without the note the two would begin a new cluster, and deny all that the other machines hold.
//!
//! Credentials that are read-only, or were copied before their first use, have no note. So after their first day the lack of
//! one proves nothing, and a cluster begins only once every machine has come with an empty folder.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::Write,
    net::SocketAddr,
    path::PathBuf,
};

use bytes::Bytes;
use freewheel_protocol::Transaction;

use super::{JOIN_GAP, Records, identity, joining::check_members};
use crate::{Credentials, NodeOptions, Result};

/// Before the name of each machine that has come to an empty etcd with an empty folder.
const EMPTY_MACHINES: &str = "empty/";

/// For a worker with an empty folder. Returns once it may try to join: it will then found no cluster, or no machine has one.
pub(crate) async fn await_every_machine(options: &NodeOptions) -> Result<()> {
    let NodeOptions { credentials, etcd, prefix, machine, all_machines, .. } = options;
    let records = Records::new(credentials, etcd, prefix);
    if credentials.are_fresh || all_machines.is_empty() || Founded::new(credentials, etcd, &records.prefix).is_noted() {
        return Ok(());
    }
    check_members(credentials, etcd, &records.gateway, &records.prefix).await?;
    let look = Transaction { guard: Some((identity::KEY.into(), 0)), ..Transaction::default() };
    let writes = vec![(format!("{EMPTY_MACHINES}{machine}"), Some(Bytes::new()))];
    let report = Transaction { writes, reads: vec![EMPTY_MACHINES.into()], ..look.clone() };
    for tries in 0_u64.. {
        let is_reporting = tries % 50 == 1;
        match records.attempt(if is_reporting { &report } else { &look }).await {
            Ok(outcome) if !outcome.held => break,
            Ok(outcome) if is_reporting => {
                let came =
                    BTreeSet::from_iter(outcome.entries.iter().filter_map(|it| it.key.strip_prefix(EMPTY_MACHINES)));
                let Some(absent) = all_machines.iter().find(|it| !came.contains(it.as_str())) else { break };
                // Machines seldom start in the same moment.
                if tries > 1 {
                    tracing::warn!(
                        "waiting for {absent}: etcd and this worker's folder are empty, and a new cluster begins only once \
                     every machine of the cluster file has started empty. Start it, or take it out of the file and restart \
                     this worker. If etcd was lost, run `freewheel restore` instead"
                    );
                }
            }
            Err(error) if is_reporting => tracing::warn!("waiting for etcd: {error}"),
            _ => {}
        }
        tokio::time::sleep(JOIN_GAP).await;
    }
    Ok(())
}

pub struct Founded {
    pub path: PathBuf,
    /// One for each member, since the members that are lost may be taken out of the cluster file.
    lines: Vec<String>,
}

impl Founded {
    pub fn new(credentials: &Credentials, members: &[SocketAddr], prefix: &str) -> Self {
        let lines = members.iter().map(|member| format!("{member} {prefix:?}")).collect();
        Self { path: Self::path(credentials), lines }
    }

    pub fn path(credentials: &Credentials) -> PathBuf {
        credentials.folder().join("founded")
    }

    pub fn is_noted(&self) -> bool {
        self.unnoted().len() < self.lines.len()
    }

    pub fn note(&self) {
        let text = String::from_iter(self.unnoted().into_iter().flat_map(|line| [line, "\n"]));
        let append = || {
            let mut file = File::options().append(true).create(true).open(&self.path)?;
            file.write_all(text.as_bytes()).and_then(|()| file.sync_all())
        };
        if !text.is_empty()
            && let Err(error) = append()
        {
            tracing::warn!(
                "cannot write {}: {error}; without it this worker would begin a new cluster, should it and etcd lose their disks",
                self.path.display()
            );
        }
    }

    fn unnoted(&self) -> Vec<&str> {
        let text = fs::read_to_string(&self.path).unwrap_or_default();
        self.lines.iter().map(String::as_str).filter(|&line| !text.lines().any(|noted| noted == line)).collect()
    }
}
