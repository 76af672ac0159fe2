//! A note, beside the credentials, of each etcd in which they have had a cluster.
//!
//! An empty worker and an empty etcd look the same on a cluster's first day and after both have lost their disks. Only the
//! credentials outlast that. Without the note the two would begin a new cluster, and deny all that the other machines hold.

use std::{
    fs::{self, File},
    io::Write,
    net::SocketAddr,
    path::PathBuf,
};

use crate::Credentials;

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
