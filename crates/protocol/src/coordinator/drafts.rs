//! Models and jobs that have been asked for and are not yet safely stored.
//!
//! Drafts live only in the coordinator's memory. Nothing has been promised for them, and if they are lost the client's
//! request is simply made again.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use freewheel_model::{Gallery, Hash, Layout, StatedUnits, kind::groundwater::FaceRule};

use super::{
    Coordinator,
    makings::{MakingDraft, Unsubmitted},
    sites::Sites,
};
use crate::{
    DatasetId, Derivation, JobId, JobRecord, KeyDigest, Manifest, Member, ModelId, ModelRecord, Owner, Refusal, Time,
    name_blocks,
};

/// A client is silent while it uploads, which may take hours.
const UPLOAD_LIFETIME: Duration = Duration::from_secs(6 * 3600);
const JOB_LIFETIME: Duration = Duration::from_secs(60);
/// How long something must stand in a draft's way before the client is told.
pub(super) const OBSTACLE_PATIENCE: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Drafts {
    pub loads: BTreeMap<ModelId, Load>,
    /// How each model's latest load ended, and when it was last asked about. A model's record cannot tell: one that is
    /// loaded again has it all along.
    pub ended_loads: BTreeMap<ModelId, (Result<(), Refusal>, Time)>,
    /// The datasets that are reserved for a job's vectors, by the job's key.
    pub uploads: BTreeMap<String, Uploads>,
    /// By their nonces.
    pub makings: BTreeMap<Hash, MakingDraft>,
    pub jobs: BTreeMap<JobId, JobDraft>,
    /// Acknowledged jobs as they will be once they have [moved](super::relocation) with the vectors of a repeat.
    pub moves: BTreeMap<JobId, JobDraft>,
}

impl Drafts {
    /// Drops the drafts of jobs and of moves. The datasets of their keys go too: the leads may have been told a manifest for
    /// one, and never take a second.
    pub fn give_up(&mut self, is_over: impl Fn(&JobDraft) -> bool) {
        for drafts in [&mut self.jobs, &mut self.moves] {
            for (_, draft) in drafts.extract_if(.., |_, draft| is_over(draft)) {
                self.uploads.retain(|_, it| ![it.rhs, it.guess].iter().any(|it| draft.manifests.contains_key(it)));
            }
        }
    }
}

/// A model being loaded for the first time, or again to restore lost blocks.
pub(super) struct Load {
    pub name: String,
    pub owner: Owner,
    pub layout: Arc<Layout>,
    pub gallery: Option<Gallery>,
    pub derivation: Option<Arc<Derivation>>,
    pub units: Option<Arc<StatedUnits>>,
    /// See [`Request::BeginLoad`](crate::Request::BeginLoad).
    pub twin_of: Option<ModelId>,
    pub rows: DatasetId,
    pub rhs: DatasetId,
    pub manifests: BTreeMap<DatasetId, Manifest>,
    pub wait: Wait,
}

pub(super) struct Uploads {
    pub owner: Owner,
    pub model: ModelId,
    pub rhs: DatasetId,
    pub guess: DatasetId,
    pub asked_at: Time,
}

pub(super) struct JobDraft {
    pub record: JobRecord,
    /// The manifests of its vectors, as far as they are known.
    pub manifests: BTreeMap<DatasetId, Manifest>,
    /// What must be stored before it is acknowledged.
    pub needs: Vec<DatasetId>,
    pub wait: Wait,
    pub unsubmitted: Option<Unsubmitted>,
}

pub(super) struct Wait {
    /// Receipts from before this number was given out are too old.
    pub since: u64,
    pub asked_at: Time,
    obstructed_since: Option<Time>,
}

impl Wait {
    pub fn new(now: Time, since: u64) -> Self {
        Self { since, asked_at: now, obstructed_since: None }
    }

    /// A refusal, if these datasets have been impossible to store for long.
    pub fn check(
        &mut self,
        now: Time,
        sites: &Sites,
        layout: &Layout,
        needs: &[DatasetId],
        copies: usize,
    ) -> Result<(), Refusal> {
        if let Some(why) = needs.iter().find_map(|&dataset| sites.defect(dataset)) {
            return Err(Refusal::Defect(why));
        }
        let missing = sites.missing(layout, needs);
        let lost = || {
            format!(
                "no copy of {} can be reached; start the workers that held one, or load the data again",
                name_blocks(&missing)
            )
        };
        let obstacle = sites.storage_trouble(layout, copies).or_else(|| (!missing.is_empty()).then(lost));
        (self.asked_at, self.obstructed_since) = (now, obstacle.as_ref().map(|_| self.obstructed_since.unwrap_or(now)));
        match (obstacle, self.obstructed_since) {
            (Some(obstacle), Some(since)) if now >= since + OBSTACLE_PATIENCE => Err(Refusal::Storage(obstacle)),
            _ => Ok(()),
        }
    }
}

impl Coordinator {
    /// Moves into the catalog each draft that is stored, and forgets those that nobody is waiting for.
    pub(super) fn admit_drafts(&mut self, now: Time, sites: &Sites) {
        self.drafts.loads.retain(|_, load| now < load.wait.asked_at + UPLOAD_LIFETIME);
        self.drafts.ended_loads.retain(|_, (_, asked_at)| now < *asked_at + UPLOAD_LIFETIME);
        self.drafts.uploads.retain(|_, uploads| now < uploads.asked_at + UPLOAD_LIFETIME);
        self.drafts.give_up_unsubmitted(now);
        // One that waits for an absent site would keep its key from a twin.
        let layouts = &self.ledger.wanted.layouts;
        let is_stranded =
            |draft: &JobDraft| layouts.get(&draft.record.model).is_some_and(|it| sites.away(it).is_some());
        self.drafts.give_up(|draft| now >= draft.wait.asked_at + JOB_LIFETIME || is_stranded(draft));
        for model in Vec::from_iter(self.drafts.loads.keys().copied()) {
            self.admit_model(model, sites);
        }
        for job in Vec::from_iter(self.drafts.jobs.keys().copied()) {
            self.admit_job(job, sites);
        }
        for job in Vec::from_iter(self.drafts.moves.keys().copied()) {
            self.admit_move(job, sites);
        }
    }

    fn admit_model(&mut self, id: ModelId, sites: &Sites) -> Option<()> {
        let load = &self.drafts.loads[&id];
        // An upload is whole only when the client has said what it sent.
        if (load.gallery.is_none() && load.manifests.is_empty()) || !self.ledger.has_room_for_manifests() {
            return None;
        }
        let [rows, rhs] =
            [load.rows, load.rhs].map(|dataset| self.receipts(sites, &load.layout, dataset, load.wait.since));
        let (rows, rhs) = (rows?, rhs?);
        let Load { name, owner, layout, gallery, derivation, units, twin_of, rows: rows_id, rhs: rhs_id, wait, .. } =
            self.drafts.loads.remove(&id)?;
        self.drafts.ended_loads.insert(id, (Ok(()), wait.asked_at));
        if !self.ledger.wanted.models.contains_key(&id) {
            let (rows, rhs) = (self.ledger.pin(rows_id, rows), self.ledger.pin(rhs_id, rhs));
            let (unknowns, nonzeros, blocks) = (layout.unknowns, layout.nonzeros, layout.blocks.len() as u32);
            let mut record = ModelRecord {
                units,
                id,
                name,
                owner,
                unknowns,
                active: layout.active(),
                nonzeros,
                blocks,
                rows,
                rhs,
                gallery,
                amplification: None,
                witness: None,
                early_amplification: None,
                early_witness: None,
                derivation,
                face_rule: FaceRule::Capped,
                has_tiles: true,
                has_flows: true,
                is_from_early_rows: false,
                stays: false,
            };
            // The twin of a layered model is assembled anew, and any other is copied.
            let catalog = &self.ledger.wanted;
            let original = twin_of.filter(|_| layout.origin.is_none()).and_then(|it| catalog.models.get(&it));
            record.is_from_early_rows = catalog.has_early_rows(original.map_or(&record, |it| it));
            self.ledger.edit().models.insert(id, Arc::new(record));
            self.ledger.count_bytes(serde_json::to_vec(&layout).map_or(0, |json| json.len()));
            self.ledger.edit().layouts.insert(id, layout);
        }
        Some(())
    }

    fn admit_job(&mut self, id: JobId, sites: &Sites) -> Option<()> {
        let draft = self.drafts.jobs.get(&id).filter(|draft| draft.unsubmitted.is_none())?;
        if draft.record.member.is_some_and(|member| !self.is_vacant(member)) {
            self.drafts.give_up(|draft| draft.record.id == id);
            return None;
        }
        let receipts = self.receipts_for(draft, sites)?;
        let JobDraft { mut record, manifests, .. } = self.drafts.jobs.remove(&id)?;
        for (dataset, manifest) in receipts.into_iter().chain(manifests) {
            let pinned = self.ledger.pin(dataset, manifest);
            if dataset == record.rhs.id {
                record.rhs = pinned;
            }
        }
        tracing::debug!(target: "timeline", "admitted");
        self.drafts.uploads.remove(&record.key);
        self.ledger.wanted.tombstones.remove(&KeyDigest::of(&record.key));
        if let Some(member) = record.member {
            self.note_member(member, Member::queued(id));
        }
        self.ledger.edit().jobs.insert(id, Arc::new(record));
        Some(())
    }

    /// The hashes of all that a draft needs, once that is stored and the next write has room for them.
    pub(super) fn receipts_for(&self, draft: &JobDraft, sites: &Sites) -> Option<Vec<(DatasetId, Manifest)>> {
        let layout =
            self.ledger.wanted.layouts.get(&draft.record.model).filter(|_| self.ledger.has_room_for_manifests())?;
        let receipts = |&dataset| Some((dataset, self.receipts(sites, layout, dataset, draft.wait.since)?));
        draft.needs.iter().map(receipts).collect()
    }

    /// The dataset's hashes, if it is stored, and stored as it is pinned.
    fn receipts(&self, sites: &Sites, layout: &Layout, dataset: DatasetId, since: u64) -> Option<Manifest> {
        sites
            .stored(layout, dataset, since)
            .filter(|stored| self.manifest(dataset).is_none_or(|pinned| pinned == stored))
    }

    pub(super) fn manifest(&self, dataset: DatasetId) -> Option<&Manifest> {
        let of_loads = self.drafts.loads.values().map(|load| &load.manifests);
        let of_jobs = self.drafts.jobs.values().chain(self.drafts.moves.values()).map(|job| &job.manifests);
        let of_catalogs = self.ledger.possible_catalogs().map(|catalog| &catalog.manifests);
        of_catalogs.chain(of_loads).chain(of_jobs).find_map(|manifests| manifests.get(&dataset))
    }
}
