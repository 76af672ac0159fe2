//! Why a worker cannot start, or cannot go on.

use std::{fmt::Display, net::SocketAddr, path::PathBuf};

use freewheel_protocol::UnreadableEntry;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Invalid(String),
    #[error("cannot {action}: {cause}")]
    Failed { action: String, cause: String },
    #[error("another worker is using {}; give each worker a data folder of its own", .0.display())]
    FolderInUse(PathBuf),
    #[error(
        "another folder has taken the place of {}, as when its disk is mounted late; start the worker again to use it",
        .0.display()
    )]
    FolderReplaced(PathBuf),
    #[error(
        "{} belongs to a cluster with other credentials; use those, or an empty folder. If this is that cluster, \
         and its credentials were made anew, remove the file cluster.json from the folder",
        .0.display()
    )]
    ForeignFolder(PathBuf),
    #[error("{} has other files in it, and is no worker's data folder; give a worker an empty folder of its own", .0.display())]
    OccupiedFolder(PathBuf),
    #[error("another user could remove or replace what a worker keeps in {}; give that folder to the worker's user", .0.display())]
    SharedFolder(PathBuf),
    #[error(
        "{} holds data of site {home}, but this worker was told that it is at {site}; a site cannot be renamed, so start it \
         at {home}. To move a machine, drain it there and then empty its folders",
        folder.display()
    )]
    OtherSite { folder: PathBuf, home: String, site: String },
    #[error(
        "etcd no longer holds the records that this worker's data belongs to, so carrying on would delete that data; \
         nothing was deleted. Check the prefix and the etcd addresses, and that no member was added to them, or start etcd from its own folders. \
         If those are lost, run `freewheel restore`. Empty the data folder only to give that data up and start afresh"
    )]
    StoreReplaced,
    #[error(
        "{0} and {1} are members of two different etcds, as when members are added to the cluster file of a running one; \
         stop those that were added and take them out of the file. Their sites can use the members that there were"
    )]
    TwoStores(SocketAddr, SocketAddr),
    #[error(
        "etcd has forgotten something that it confirmed, as if restored from a backup, so carrying on would delete data \
         or give out numbers again; nothing was deleted. Start etcd from its newer folders, or run `freewheel restore`. \
         If etcd has its newest folders again, and this worker ran on the backup meanwhile, remove only its lineage.json"
    )]
    StoreRolledBack,
    #[error("etcd has been restored, or is being, since this worker started; nothing was deleted, so start it again")]
    StoreRestored,
    #[error(
        "etcd's entry {} is not in a format that this build reads; nothing was deleted, so use the build that wrote it",
        .0.0
    )]
    StoreUnreadable(UnreadableEntry),
    #[error("stopped before everything was handed over, so keep the data folder: {0}")]
    NotDrained(String),
}

pub(crate) trait Context<T> {
    /// Names what was being done, so as to complete "cannot ...".
    fn trying_to(self, action: impl Display) -> Result<T>;
}

impl<T, E: Display> Context<T> for Result<T, E> {
    fn trying_to(self, action: impl Display) -> Result<T> {
        self.map_err(|cause| Error::Failed { action: action.to_string(), cause: cause.to_string() })
    }
}
