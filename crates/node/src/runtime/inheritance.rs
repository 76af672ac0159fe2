//! Taking over the folders of the machine's earlier workers, as when one for each core gives way to one for all.
//!
//! The heir first has their blobs and their memory of the store on its own disk, then joins, and only then takes them off
//! the roster and empties their folders. So at every moment the roster has a worker that answers for each blob. A crash
//! leaves folders that are simply taken over again.

use std::{path::PathBuf, sync::Arc, time::Duration};

use freewheel_protocol::{Registration, Transaction, WorkerId, keys};

use super::{NodeOptions, belonging, room};
use crate::{
    Error, Result, containment,
    etcd::Etcd,
    storage::{Folder, blobs_in, off_thread},
};

/// etcd takes only so many writes at once.
const FORGOTTEN_AT_ONCE: usize = 32;
const LOOK_INTERVAL: Duration = Duration::from_millis(50);

/// Folders whose contents the worker has too. It keeps them locked.
pub struct Inheritance {
    folders: Vec<Folder>,
    /// Those whose folders they were.
    workers: Vec<Registration>,
}

impl Inheritance {
    /// Passes over the folders in which a worker is running. Any that this one could not itself have started on is refused.
    pub async fn accept(heir: Arc<Folder>, id: WorkerId, options: &NodeOptions, etcd: &Etcd) -> Result<Self> {
        let mut folders = Vec::new();
        for path in options.take_over.iter().filter(|path| path.is_dir()).map(PathBuf::as_path) {
            let folder = match Folder::open(path, options.credentials.authority(), &options.site) {
                Err(Error::FolderInUse(_)) => continue,
                // It has nothing of a worker's.
                Err(Error::OccupiedFolder(_)) if blobs_in(path)?.is_empty() => continue,
                opened => opened?,
            };
            if folder.store_identity().is_some_and(|store| store != etcd.identity()) {
                return Err(Error::ForeignFolder(path.into()));
            }
            belonging::check_contents(&folder, id, &options.site, etcd).await?;
            belonging::keep_what_was_passed_over(&folder, etcd).await?;
            folders.push(folder);
        }
        if folders.is_empty() {
            return Ok(Self { folders, workers: Vec::new() });
        }
        // Its own history must be this store's too, or the longer of two could hide the other.
        belonging::check_contents(&heir, id, &options.site, etcd).await?;
        let workers = owners_of(&Vec::from_iter(&folders), id, options, roster(etcd, keys::WORKERS.into()).await?);
        let inherit = move || folders.iter().try_for_each(|folder| heir.inherit(folder)).map(|()| folders);
        Ok(Self { folders: off_thread(inherit).await?, workers })
    }

    /// Those that the heir would take over now.
    pub fn folders_in_reach(options: &NodeOptions) -> Vec<Folder> {
        let open = |path: &PathBuf| Folder::open(path, options.credentials.authority(), &options.site).ok();
        options.take_over.iter().filter(|path| path.is_dir()).filter_map(open).collect()
    }

    /// The other workers whose folders the heir has, or would take over now.
    pub fn foreseen(heir: &Folder, id: WorkerId, options: &NodeOptions, roster: Vec<Registration>) -> Vec<WorkerId> {
        let others = Self::folders_in_reach(options);
        let folders = Vec::from_iter(others.iter().chain(heir.has_lasting_id().then_some(heir)));
        owners_of(&folders, id, options, roster).iter().map(|worker| worker.id).collect()
    }

    /// The latest time that one of those workers came back [without its folder](freewheel_protocol::FolderRecord).
    pub fn replaced_at(&self) -> u64 {
        self.workers.iter().map(|worker| worker.folder.replaced_at).max().unwrap_or(0)
    }

    /// Waits until the heir is on the roster with its folder, and with their votes.
    pub async fn settle(self, heir: WorkerId, record: freewheel_protocol::FolderRecord, etcd: &Etcd) -> Result<()> {
        let votes = Vec::from_iter(self.folders.iter().flat_map(Folder::voter_ids));
        let has_their_votes = |it: &Registration| votes.iter().all(|id| it.voter_ids.contains(id));
        let has_joined = |it: &Registration| it.id == heir && it.folder == record && has_their_votes(it);
        while !self.workers.is_empty() && !roster(etcd, keys::worker(heir)).await?.iter().any(has_joined) {
            tokio::time::sleep(LOOK_INTERVAL).await;
        }
        for workers in self.workers.chunks(FORGOTTEN_AT_ONCE) {
            belonging::persist(etcd, &Transaction::forgetting(workers.iter().map(|worker| worker.id))).await?;
        }
        let dissolve = |folder: Folder| {
            tracing::info!("has taken over {}", folder.path().display());
            folder.dissolve(&[room::NOTE, containment::CRASHES])
        };
        off_thread(move || self.folders.into_iter().try_for_each(dissolve)).await
    }
}

fn owners_of(
    folders: &[&Folder],
    heir: WorkerId,
    options: &NodeOptions,
    mut roster: Vec<Registration>,
) -> Vec<Registration> {
    let has_nameless = folders.iter().any(|it| it.store_identity().is_some() && !it.has_lasting_id());
    roster.retain(|worker| match worker.folder.id {
        _ if worker.id == heir || worker.site != options.site => false,
        Some(id) => folders.iter().any(|folder| folder.id() == id),
        None => has_nameless && worker.machine == options.machine,
    });
    roster
}

async fn roster(etcd: &Etcd, prefix: String) -> Result<Vec<Registration>> {
    let entries = belonging::read(etcd, prefix).await?.entries;
    Ok(entries.iter().filter_map(|entry| serde_json::from_slice(&entry.value).ok()).collect())
}
