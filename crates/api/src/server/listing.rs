//! Going through many jobs in bounded memory.
//!
//! A queue may have thousands of large records, and a crowd may ask for it at once. So a listing reads only their keys and
//! revisions. The records are then read a few at a time, and only those that have changed since this worker last saw them.

use std::{collections::BTreeMap, ops::ControlFlow, sync::Arc};

use freewheel_layered::memory_limit;
use freewheel_protocol::{Catalog, JobId, Page, keys};
use quick_cache::{Weighter, sync::Cache};

use super::{
    Gateway,
    gateway::{PATIENCE, unread},
};
use crate::{Result, advancing::Turns, json::Job};

const FIRST_READ: usize = 64;
/// Each read, and each long answer, holds a few megabytes in several forms.
const MEMORY_PER_TURN: u64 = 256 << 20;
const MOST_TURNS: u64 = 16;
const MOST_REMEMBERED_BYTES: u64 = 64 << 20;

pub(super) struct Listings {
    /// For long lists. A crowd's reads would pile up in etcd, and none would be answered in time.
    pub long: Turns,
    reads: Turns,
    /// By the revision of its record.
    seen: Cache<(JobId, u64), Listed, ByBytes>,
}

#[derive(Clone)]
struct Listed {
    job: Arc<Job>,
    /// As JSON.
    bytes: usize,
}

#[derive(Clone)]
struct ByBytes;

impl Weighter<(JobId, u64), Listed> for ByBytes {
    fn weight(&self, _: &(JobId, u64), listed: &Listed) -> u64 {
        (listed.bytes + size_of::<Job>()) as u64
    }
}

/// What one linearizable read has found.
pub(super) struct Listing {
    pub catalog: Catalog,
    /// The jobs that are not archived, each with the revision of its record.
    pub recent: BTreeMap<JobId, u64>,
    revision: u64,
}

impl Default for Listings {
    fn default() -> Self {
        let turns = || Turns::new((memory_limit() / MEMORY_PER_TURN).clamp(1, MOST_TURNS) as usize);
        let bytes = MOST_REMEMBERED_BYTES.min(memory_limit() / 16);
        Self { long: turns(), reads: turns(), seen: Cache::with_weighter(1024, bytes, ByBytes) }
    }
}

impl Gateway {
    /// Its catalog has the records with these prefixes.
    pub(super) async fn listing(&self, prefixes: &[&str]) -> Result<Listing> {
        let prefixes = prefixes.iter().map(ToString::to_string).collect();
        let (catalog, jobs, revision) =
            self.handle.read_and_list(prefixes, Some(keys::JOBS), PATIENCE).await.map_err(unread)?;
        let recent = jobs.iter().filter_map(|it| Some((JobId(it.key[keys::JOBS.len()..].parse().ok()?), it.revision)));
        Ok(Listing { catalog, recent: recent.collect(), revision })
    }

    /// Shows every job that is not archived, the oldest first.
    pub(super) async fn visit_recent_jobs(&self, listing: &Listing, mut visit: impl FnMut(&Job)) -> Result<()> {
        let each = |job: Arc<Job>| {
            visit(&job);
            ControlFlow::Continue(())
        };
        self.visit_jobs(listing, &Vec::from_iter(listing.recent.keys().copied()), each).await
    }

    /// Shows these jobs in turn, as they were at the listing.
    pub(super) async fn visit_jobs(
        &self,
        listing: &Listing,
        mut ids: &[JobId],
        mut visit: impl FnMut(Arc<Job>) -> ControlFlow<()>,
    ) -> Result<()> {
        let (seen, mut at_once) = (&self.listings.seen, FIRST_READ);
        let version = |id: JobId| Some((id, *listing.recent.get(&id)?));
        let known =
            |some: &[JobId]| BTreeMap::from_iter(some.iter().filter_map(|&id| Some((id, seen.get(&version(id)?)?))));
        while let Some(some) = ids.split_off(..at_once.min(ids.len())).filter(|some| !some.is_empty()) {
            let mut found = known(some);
            if found.len() < some.len() {
                let _turn = self.listings.reads.acquire().await;
                // Whoever had the turn before may have read the same.
                found = known(some);
                let unknown = some.iter().filter(|id| !found.contains_key(id));
                let places =
                    |&id: &JobId| version(id).map(|_| keys::job(id)).into_iter().chain([keys::archived_job(id)]);
                let wanted = Vec::from_iter(unknown.flat_map(places));
                let records = if wanted.is_empty() {
                    BTreeMap::new()
                } else {
                    self.handle.read_as_of(wanted, listing.revision, PATIENCE).await.map_err(unread)?.jobs
                };
                at_once = FIRST_READ.max(Page::next_limit(records.values().map(json_bytes)) as usize);
                for (id, record) in records {
                    let job = Arc::new(Job::from(&*record));
                    let listed = Listed { bytes: json_bytes(&job), job };
                    version(id).into_iter().for_each(|version| seen.insert(version, listed.clone()));
                    found.insert(id, listed);
                }
            }
            if some.iter().filter_map(|id| found.remove(id)).try_for_each(|it| visit(it.job)).is_break() {
                break;
            }
        }
        Ok(())
    }
}

fn json_bytes(it: &impl serde::Serialize) -> usize {
    serde_json::to_vec(it).map_or(0, |json| json.len())
}
