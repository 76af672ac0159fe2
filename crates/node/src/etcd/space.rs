//! Keeping etcd from filling, and bringing back one that is full.
//!
//! etcd keeps every version of every entry until it is *compacted*, which by itself it does only every five minutes. Once
//! its file reaches its *quota* it raises an alarm, and takes no write until that is cleared, not even one that deletes.
//! So the coordinator compacts by the bytes that it writes, and keeps itself told of the space that is left.

use std::{
    net::SocketAddr,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use freewheel_protocol::{StoreSpace, keys, name_bytes};
use serde::de::IgnoredAny;
use serde_json::json;
use tokio::time::sleep;

use super::{
    gateway::{Endpoint, Failure, Gateway, Repeat},
    leadership::status,
    messages::Alarms,
};
use crate::{Credentials, Error, Result, error::Context};

/// Old versions may take this much, or this part of the quota if that is less.
const MOST_HISTORY_BYTES: u64 = 16 << 20;
const HISTORY_PARTS: u64 = 32;
/// Compacting copies each page that has an old version, with the large entries beside it, before it frees any. So the file
/// grows once more by what was written since the last time. At this part of the quota it is not put off for another write.
const OVERDUE_PARTS: u64 = 16;
/// The space is measured at once when this part of the quota has been written, or so much if the quota is not yet known.
const UNMEASURED_PARTS: u64 = 64;
const FIRST_UNMEASURED_BYTES: u64 = 256 << 10;
/// What an entry costs beyond its value.
const BYTES_PER_ENTRY: u64 = 128;
/// Between a write and the upkeep that it calls for. A read in pages has this long before its revision may be gone.
const DELAY: Duration = Duration::from_secs(1);
/// Between compactions while space is short and nothing is deleted. Each breaks off the long reads that are under way.
const RESPITE: Duration = Duration::from_secs(60);
const USUAL_QUOTA_BYTES: u64 = 2 << 30;
pub const ALARM: &str = "NOSPACE";

const PATIENCE: Duration = Duration::from_secs(90);
pub const REWRITING_LIMIT: Duration = Duration::from_secs(600);

#[derive(Default)]
pub struct Upkeep {
    written_bytes: AtomicU64,
    /// How many of them had been written by the revision that was last compacted.
    compacted_bytes: AtomicU64,
    /// Since the last measurement.
    unmeasured_bytes: AtomicU64,
    /// That of the last write, until upkeep has begun for it.
    untended_revision: AtomicU64,
    /// That of the last write that deleted something, until it has been compacted.
    deleting_revision: AtomicU64,
    compacted_at: Mutex<Option<Instant>>,
    is_running: AtomicBool,
    has_tended: AtomicBool,
    space: Mutex<Option<StoreSpace>>,
}

impl Upkeep {
    pub fn space(&self) -> Option<StoreSpace> {
        *self.space.lock().unwrap()
    }

    /// To be called for each of the coordinator's writes, on the worker's one thread.
    pub fn note_write(self: &Arc<Self>, gateway: &Arc<Gateway>, revision: u64, writes: &[(String, Option<Bytes>)]) {
        let sizes = writes.iter().map(|(_, value)| value.as_ref().map_or(0, Bytes::len) as u64 + BYTES_PER_ENTRY);
        let bytes = sizes.sum();
        self.written_bytes.fetch_add(bytes, Relaxed);
        self.unmeasured_bytes.fetch_add(bytes, Relaxed);
        // A running job drops a manifest at every checkpoint.
        if writes.iter().any(|(key, value)| value.is_none() && !key.starts_with(keys::MANIFESTS)) {
            self.deleting_revision.store(revision, Relaxed);
        }
        self.untended_revision.store(revision, Relaxed);
        if !self.is_running.swap(true, Relaxed) {
            tokio::spawn(self.clone().run(gateway.clone()));
        }
    }

    /// What cannot wait until upkeep comes round, after the write of this revision: a burst may fill etcd before then,
    /// and no work should be refused on an old figure.
    pub async fn keep_up(&self, gateway: &Gateway, revision: u64) -> Result<(), Failure> {
        let known = self.space();
        let most_unmeasured = known.map_or(FIRST_UNMEASURED_BYTES, |space| space.quota_bytes / UNMEASURED_PARTS);
        let has_written_much = self.unmeasured_bytes.load(Relaxed) >= most_unmeasured;
        if !has_written_much && !known.is_some_and(|space| space.is_short()) {
            return Ok(());
        }
        let quota_bytes = self.quota(gateway).await?;
        self.note_space(status(gateway.best()).await?.used_bytes, quota_bytes);
        let written_bytes = self.written_bytes.load(Relaxed);
        if has_written_much && self.uncompacted(written_bytes) >= quota_bytes / OVERDUE_PARTS {
            compact(gateway.best(), revision, DELAY).await?;
            self.compacted_bytes.fetch_max(written_bytes, Relaxed);
        }
        Ok(())
    }

    /// Whoever finds the space short may well raise it.
    async fn quota(&self, gateway: &Gateway) -> Result<u64, Failure> {
        match self.space().filter(|space| !space.is_short()) {
            Some(space) => Ok(space.quota_bytes),
            None => quota(gateway.best()).await,
        }
    }

    fn uncompacted(&self, written_bytes: u64) -> u64 {
        written_bytes.saturating_sub(self.compacted_bytes.load(Relaxed))
    }

    fn note_space(&self, used_bytes: u64, quota_bytes: u64) {
        let mut space = self.space.lock().unwrap();
        let was_short = space.is_some_and(|space| space.is_short());
        *space = Some(StoreSpace { used_bytes, quota_bytes, was_short });
        self.unmeasured_bytes.store(0, Relaxed);
    }

    async fn run(self: Arc<Self>, gateway: Arc<Gateway>) {
        while let revision @ 1.. = self.untended_revision.swap(0, Relaxed) {
            let written_bytes = self.written_bytes.load(Relaxed);
            sleep(DELAY).await;
            if let Err(error) = self.tend(&gateway, revision, written_bytes).await {
                tracing::debug!("etcd was not tended: {error}");
            }
        }
        self.is_running.store(false, Relaxed);
    }

    async fn tend(&self, gateway: &Gateway, revision: u64, written_bytes: u64) -> Result<(), Failure> {
        let quota_bytes = self.quota(gateway).await?;
        let was_short = self.space().is_some_and(|space| space.is_short());
        let measure =
            async || Ok(StoreSpace { used_bytes: status(gateway.best()).await?.used_bytes, quota_bytes, was_short });
        let mut space = measure().await?;
        // What has been deleted takes space until it is compacted, and an earlier coordinator's writes were not counted.
        let may_gain = !was_short
            || self.deleting_revision.load(Relaxed) > 0
            || self.compacted_at.lock().unwrap().is_none_or(|at| at.elapsed() > RESPITE);
        let is_first = !self.has_tended.swap(true, Relaxed);
        if space.is_short() && may_gain
            || is_first && space.used_bytes > MOST_HISTORY_BYTES
            || self.uncompacted(written_bytes) >= MOST_HISTORY_BYTES.min(quota_bytes / HISTORY_PARTS)
        {
            if compact(gateway.best(), revision, 10 * DELAY).await.is_ok() {
                self.compacted_bytes.fetch_max(written_bytes, Relaxed);
                self.deleting_revision.fetch_update(Relaxed, Relaxed, |it| (it <= revision).then_some(0)).ok();
                *self.compacted_at.lock().unwrap() = Some(Instant::now());
            }
            space = measure().await?;
        }
        self.note_space(space.used_bytes, quota_bytes);
        Ok(())
    }
}

/// Whether the coordinator would refuse new work, by this member's figures.
pub async fn is_half_full(credentials: Credentials, member: SocketAddr, was_short: bool) -> bool {
    let gateway = Gateway::new(&credentials, &[member]);
    tokio::try_join!(status(gateway.best()), quota(gateway.best())).is_ok_and(|(status, quota_bytes)| {
        StoreSpace { used_bytes: status.used_bytes, quota_bytes, was_short }.is_short()
    })
}

/// An operator may have set it, and only etcd's metrics tell of it.
async fn quota(member: &Endpoint) -> Result<u64, Failure> {
    let metrics = member.metrics().await?;
    let figure = metrics.lines().find_map(|line| line.strip_prefix("etcd_server_quota_backend_bytes ")?.parse().ok());
    Ok(figure.filter(|&bytes: &f64| bytes > 0.0).map_or(USUAL_QUOTA_BYTES, |bytes| bytes as u64))
}

pub async fn measure(gateway: &Gateway) -> Result<StoreSpace, Failure> {
    let (status, quota_bytes) = tokio::try_join!(status(gateway.best()), quota(gateway.best()))?;
    Ok(StoreSpace { used_bytes: status.used_bytes, quota_bytes, was_short: false })
}

pub async fn compact(member: &Endpoint, revision: u64, patience: Duration) -> Result<(), Failure> {
    let request = json!({ "revision": revision.to_string(), "physical": true });
    match member.call_within::<IgnoredAny>("kv/compaction", &request, patience).await {
        Err(Failure::Unknown(_, why)) if why.contains("has been compacted") => Ok(()),
        outcome => outcome.map(drop),
    }
}

/// If etcd is full: drops its old versions, shrinks each member's file, and clears the alarm. Returns whether it was.
///
/// No current entry is touched, and it is safe to repeat. Every member must be running, or be starting.
pub async fn make_room(credentials: &Credentials, members: &[SocketAddr]) -> Result<bool> {
    let (gateway, started) = (Gateway::new(credentials, members), Instant::now());
    let Alarms { mut alarms } = loop {
        match gateway.call("maintenance/alarm", &json!({ "action": "GET" }), Repeat::Harmless).await {
            Err(_) if started.elapsed() < PATIENCE => sleep(Duration::from_millis(100)).await,
            alarms => break alarms.trying_to("ask etcd for its alarms")?,
        }
    };
    alarms.retain(|it| it.alarm == ALARM);
    if alarms.is_empty() {
        return Ok(false);
    }
    let revision = status(gateway.best()).await.trying_to("ask etcd for its revision")?.header.revision;
    compact(gateway.best(), revision, REWRITING_LIMIT).await.trying_to("compact etcd")?;
    for member in &gateway.endpoints {
        shrink(member).await?;
    }
    for alarm in alarms {
        let request = json!({ "action": "DEACTIVATE", "memberID": alarm.member.to_string(), "alarm": ALARM });
        let cleared = gateway.call::<IgnoredAny>("maintenance/alarm", &request, Repeat::Harmless).await;
        cleared.trying_to("clear etcd's alarm")?;
    }
    Ok(true)
}

async fn shrink(member: &Endpoint) -> Result<()> {
    const TRIES: u32 = 4;
    let rewrite = async || {
        member.call_within::<IgnoredAny>("maintenance/defragment", &json!({}), REWRITING_LIMIT).await?;
        Ok::<_, Failure>(StoreSpace {
            used_bytes: status(member).await?.file_bytes,
            quota_bytes: quota(member).await?,
            was_short: false,
        })
    };
    let mut space = rewrite().await;
    // Each member compacts at its own pace, and one may have yet to start.
    for pause in 1..TRIES {
        if space.as_ref().is_ok_and(|space| !space.is_short()) {
            break;
        }
        sleep(DELAY * pause).await;
        space = rewrite().await;
    }
    let StoreSpace { used_bytes, quota_bytes, .. } = space.trying_to("shrink etcd's file")?;
    if used_bytes > quota_bytes / 10 * 9 {
        return Err(Error::Invalid(format!(
            "etcd's current entries take {} of its quota of {}; restart every member with ETCD_QUOTA_BACKEND_BYTES={} \
             in its environment, run this again, and then delete old batches, jobs and models",
            name_bytes(used_bytes),
            name_bytes(quota_bytes),
            2 * used_bytes.max(quota_bytes)
        )));
    }
    Ok(())
}
