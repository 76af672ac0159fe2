//! Where things are in the store. Numbers have a fixed width, so that a key is a prefix only of its own pages.

use crate::{DatasetId, JobId, KeyDigest, Membership, ModelId, SeriesId, WorkerId};

pub const CATALOG: &str = "catalog/";
pub const JOBS: &str = "catalog/job/";
/// The plan of a batch is large and never changes, so it is kept apart from its record. No coordinator reads these.
pub const PLANS: &str = "catalog/plan/";
/// What is kept of a batch's members in place of their jobs. No coordinator reads these.
pub const EXTRACTS: &str = "catalog/extract/";
pub const MODELS: &str = "catalog/model/";
pub const SERIES: &str = "catalog/series/";
pub const LAYOUTS: &str = "catalog/layout/";
pub const MANIFESTS: &str = "catalog/manifest/";
/// The records of archived jobs, which are read only one by one, and the pages of the index to them.
pub const ARCHIVED_JOBS: &str = "catalog/archive/job/";
pub const ARCHIVE_INDEX: &str = "catalog/archive/index/";
/// Each [`Tombstone`](crate::Tombstone), under the digest of a key or a change.
pub const TOMBSTONES: &str = "catalog/tombstone/";
/// The pages of the [`Deletions`](crate::Deletions).
pub const DELETIONS: &str = "catalog/deleted/";
pub const NUMBERS: &str = "catalog/numbers";
/// The [`FolderTag`](crate::FolderTag) of each worker on the roster, for a restore to wait for.
pub const FOLDERS: &str = "catalog/folders";
/// Each site's [`SiteRoster`](crate::SiteRoster). The roster itself is no part of the catalog, and is lost with the store.
pub const ROSTERS: &str = "catalog/rosters";
/// The [`Voters`](crate::Voters).
pub const VOTERS: &str = "catalog/voters";
pub const TOKENS: &str = "catalog/tokens";
pub const LINEAGE: &str = "catalog/lineage";
/// The [`Leap`](crate::Leap) of each restore. No coordinator reads it.
pub const LEAPS: &str = "catalog/leaps";

/// The entries that can each be decoded alone. The rest are text.
pub const RECORDS: [&str; 15] = [
    ROSTERS,
    VOTERS,
    LINEAGE,
    MODELS,
    LAYOUTS,
    JOBS,
    SERIES,
    ARCHIVE_INDEX,
    MANIFESTS,
    ARCHIVED_JOBS,
    TOMBSTONES,
    DELETIONS,
    NUMBERS,
    TOKENS,
    FOLDERS,
];

/// What a new coordinator reads with its claim. It must be little, since a rival deposes one that is slow to take office.
pub(crate) const CLAIMED: [&str; 5] = [JOBS, MODELS, LINEAGE, NUMBERS, VOTERS];
/// What it reads once it is in office, however long that takes.
pub(crate) const BULK: [&str; 9] =
    [SERIES, LAYOUTS, MANIFESTS, ARCHIVE_INDEX, TOMBSTONES, DELETIONS, TOKENS, FOLDERS, ROSTERS];

pub(crate) const SEATS: &str = "seat/";
pub const COORDINATOR_SEAT: &str = "seat/coordinator";
pub(crate) const LEAD_SEATS: &str = "seat/lead/";
/// Written by each claim to coordinate and with each change to the catalog. Its revision fences the next change, and
/// reserves numbers.
pub const RESERVATION: &str = "reservation";
/// The [`Registration`](crate::Registration) of each worker.
pub const WORKERS: &str = "worker/";
/// Written whenever a worker leaves the roster. Its revision tells a lead that the roster which it has read is old.
pub(crate) const DEPARTURE: &str = "departure";
/// Written whenever guests join. Its revision is their incarnation, and nothing else is stored of them.
pub(crate) const VISIT: &str = "visit";
/// The site of each worker that has lately left the roster on SIGTERM, and may only be rebooting.
pub(crate) const RETURNING: &str = "returning/";
/// For each running kernel, the host name that its first worker took for its machine's.
pub const KERNELS: &str = "kernel/";
/// The roster, and who may come back to it.
pub(crate) const ROSTER: [&str; 2] = [WORKERS, RETURNING];
/// How far a [restore](crate::Restore) has got, what each worker has offered to it, and a sign that an upload goes on.
pub const RESTORE_PLAN: &str = "restore/plan";
pub(crate) const OFFERS: &str = "restore/offer/";
pub(crate) const RESTORE_PROGRESS: &str = "restore/progress";

pub fn job(id: JobId) -> String {
    format!("{JOBS}{:020}", id.0)
}

pub fn archived_job(id: JobId) -> String {
    format!("{ARCHIVED_JOBS}{:020}", id.0)
}

pub(crate) fn archive_page(first: JobId) -> String {
    format!("{ARCHIVE_INDEX}{:020}", first.0)
}

pub(crate) fn deletions(page: u64) -> String {
    format!("{DELETIONS}{page:020}")
}

pub fn tombstone(key: KeyDigest) -> String {
    format!("{TOMBSTONES}{:020}", key.0)
}

pub fn series(id: SeriesId) -> String {
    format!("{SERIES}{:020}", id.0)
}

/// Beneath the series' own key, so that whoever reads that gets its members too.
pub(crate) fn series_page(id: SeriesId, page: usize) -> String {
    format!("{}/{page:05}", series(id))
}

pub fn plan(id: SeriesId) -> String {
    format!("{PLANS}{:020}", id.0)
}

pub fn extract(Membership { series, index }: Membership) -> String {
    format!("{EXTRACTS}{:015}{index:05}", series.0)
}

pub fn model(id: ModelId) -> String {
    format!("{MODELS}{:020}", id.0)
}

pub fn layout(id: ModelId) -> String {
    format!("{LAYOUTS}{:020}", id.0)
}

pub fn manifest(id: DatasetId) -> String {
    format!("{MANIFESTS}{:020}", id.0)
}

pub fn lead_seat(site: &str) -> String {
    format!("{LEAD_SEATS}{site}")
}

pub(crate) fn offer(id: WorkerId) -> String {
    format!("{OFFERS}{id}")
}

pub(crate) fn returning(id: WorkerId) -> String {
    format!("{RETURNING}{id}")
}

pub fn worker(id: WorkerId) -> String {
    format!("{WORKERS}{id}")
}
