//! What is agreed about models and jobs.

use std::sync::Arc;

use bytes::Bytes;
use freewheel_certificate::{Amplification, Certificate, Residual};
use freewheel_iteration::Method;
use freewheel_model::{
    BlockId, Forcing, Gallery, Hash, InactiveWells, Layout, StatedUnits, kind::groundwater::FaceRule,
};
use freewheel_strategy::{Findings, Levelling};
use serde::{Deserialize, Serialize};

use super::{JobKind, Owner, StoreDistance, VoterId};
use crate::{
    BlobName, Culprit, DatasetId, Derivation, JobId, JobOptions, JobSpec, Membership, ModelId, SnapshotNumber, Weight,
    WorkerId,
};

/// A record is written whole at every change, so its lists are bounded.
const MOST_MILESTONES: usize = 128;
const MOST_EVENTS: usize = 32;
const MOST_AUDITED: usize = 256;

/// The hash of each block of a dataset. It *pins* the dataset: no other bytes count as a copy.
pub type Manifest = Arc<[Hash]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dataset {
    pub id: DatasetId,
    /// The hash of its manifest.
    pub hash: Hash,
}

impl Dataset {
    /// The block that stands for the manifest, once that has left the store for the workers' disks.
    pub const MANIFEST: BlockId = BlockId(u32::MAX);

    /// That blob is the hashes one after another, so its own hash is the dataset's.
    pub fn manifest_blob(self) -> BlobName {
        BlobName { dataset: self.id, block: Self::MANIFEST, hash: self.hash }
    }

    pub fn encode_manifest(manifest: &Manifest) -> Bytes {
        manifest.iter().flat_map(|hash| hash.0).collect()
    }

    /// `None` unless these bytes are this dataset's manifest.
    pub fn decode_manifest(self, bytes: &[u8]) -> Option<Manifest> {
        (Hash::of(bytes) == self.hash).then(|| bytes.as_chunks().0.iter().copied().map(Hash).collect())
    }

    /// The version of each block that makes its manifest. A takeover may have left others beside it.
    pub fn manifest_among(self, versions: &[Vec<Hash>], most_hashed: usize) -> Option<Manifest> {
        let choices = versions.iter().fold(1, |count: usize, of_block| count.saturating_mul(of_block.len()));
        let manifest = |mut choice: usize| {
            Manifest::from_iter(versions.iter().map(|of_block| {
                let version = of_block[choice % of_block.len()];
                choice /= of_block.len();
                version
            }))
        };
        (0..choices.min(most_hashed / versions.len())).map(manifest).find(|it| Hash::of_list(&**it) == self.hash)
    }
}

/// A worker that belongs to the cluster, whether or not it is running. It stays until it is drained or forgotten.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registration {
    pub id: WorkerId,
    pub site: String,
    pub machine: String,
    pub api: String,
    #[serde(default)]
    pub folder: FolderRecord,
    /// Names that folder until its machine boots again. Unlike its id, no copy of it has the same.
    #[serde(default)]
    pub inode: Option<u64>,
    /// See [`Config::voter_ids`](crate::Config::voter_ids).
    #[serde(default)]
    pub voter_ids: Vec<VoterId>,
    #[serde(default)]
    pub store_distance: StoreDistance,
}

/// Which data folder a worker has. One that it had before may be on a disk that is only away.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderRecord {
    /// As on its label. The oldest format has none.
    pub id: Option<Hash>,
    /// Its former folders may have blobs of the datasets with lower numbers than this.
    pub replaced_at: u64,
    /// An operator has said that those are gone for good.
    #[serde(default)]
    pub are_former_ones_forgotten: bool,
}

impl FolderRecord {
    /// Whether a disk that may only be unmounted could have blobs of this dataset.
    pub fn may_have_left(&self, dataset: DatasetId) -> bool {
        dataset.0 < self.replaced_at && !self.are_former_ones_forgotten
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ModelRecord {
    pub id: ModelId,
    pub name: String,
    #[serde(default)]
    pub owner: Owner,
    pub unknowns: u64,
    /// See [`Layout::active`](freewheel_model::Layout::active).
    pub active: u64,
    pub nonzeros: u64,
    pub blocks: u32,
    pub rows: Dataset,
    pub rhs: Dataset,
    /// Kept only so that other right-hand sides can be generated. The solver never sees it.
    pub gallery: Option<Gallery>,
    /// Proved for the first job that asked for a bound on the error, and kept for all later ones.
    #[serde(rename = "trusted_amplification")]
    pub amplification: Option<Amplification>,
    /// The vector that proved it, if one was needed. Neither is ever replaced, since bounds that were told rest on them.
    #[serde(rename = "trusted_witness")]
    pub witness: Option<Dataset>,
    /// As recorded up to format 10. No new bound rests on it: until format 8 a job could pass off another matrix's.
    #[serde(rename = "amplification")]
    pub early_amplification: Option<Arc<Amplification>>,
    /// Its witness, which is kept for the results that rest on it.
    #[serde(rename = "witness")]
    pub early_witness: Option<Dataset>,
    /// Absent if a user loaded it.
    #[serde(default)]
    pub derivation: Option<Arc<Derivation>>,
    /// Those that its store stated, if it is layered. Up to format 4 they were not recorded.
    #[serde(default)]
    pub units: Option<Arc<StatedUnits>>,
    /// That of the build which assembled it. Each job has [its own](JobRecord::face_rule).
    #[serde(default)]
    pub face_rule: FaceRule,
    /// Whether that build stored layered aquifers as tiles, as those do from format 6.
    #[serde(default)]
    pub has_tiles: bool,
    /// Whether that build listed a forcing's wells, which flows by cell need, as those do from format 7.
    #[serde(default)]
    pub has_flows: bool,
    /// Whether it was made from the stored rows of a model that formats 2 to 4 assembled.
    #[serde(default)]
    pub is_from_early_rows: bool,
    /// It got its name back when a later twin was deleted. To return to a site that it has left would undo that deletion.
    #[serde(default)]
    pub stays: bool,
}

impl ModelRecord {
    /// The name of the loaded model from which it stems.
    pub(crate) fn source(&self) -> &str {
        self.derivation.as_ref().map_or(&self.name, |derivation| &derivation.source)
    }

    /// Whether the two were loaded under one name, or were derived for one owner from models that were.
    pub(crate) fn is_akin_to(&self, other: &Self) -> bool {
        match (&self.derivation, &other.derivation) {
            (Some(own), Some(theirs)) => (&own.source, &own.owner) == (&theirs.source, &theirs.owner),
            _ => self.name == other.name,
        }
    }

    /// Whether an earlier build assembled it, perhaps into other rows than this one would, from an aquifer that can be
    /// recognised without those: by a store's hashes, by its place in the gallery, or by the name of a derived model.
    pub(crate) fn is_outdated(&self, layout: &Layout) -> bool {
        let is_hashed = layout.origin.as_ref().is_some_and(|origin| origin.variables.values().all(Option::is_some));
        let is_known = layout.is_water_balance() && (is_hashed || self.gallery.is_some() || self.derivation.is_some());
        let is_layered = is_hashed || self.gallery.as_ref().is_some_and(Gallery::is_layered_aquifer);
        (is_known && self.face_rule == FaceRule::Uncapped)
            || (is_layered && !self.has_tiles)
            || (is_hashed && !self.has_flows)
    }

    pub fn datasets(&self) -> impl Iterator<Item = Dataset> + use<> {
        [self.rows, self.rhs].into_iter().chain(self.witness).chain(self.early_witness)
    }

    /// The latest that is on record, to be shown.
    pub fn last_amplification(&self) -> Option<Amplification> {
        self.amplification.or(self.early_amplification.as_deref().copied())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobRecord {
    pub id: JobId,
    /// Rises with every committed change.
    pub version: u64,
    pub key: String,
    #[serde(default)]
    pub owner: Owner,
    pub model: ModelId,
    /// Up to format 8 it was not recorded, so ask [`Catalog::kind_of`](crate::Catalog::kind_of).
    #[serde(default)]
    pub kind: Option<JobKind>,
    pub member: Option<Membership>,
    /// In a time step this is its forcing, to which the blocks add the water that was in storage.
    pub rhs: Dataset,
    /// See [`JobSpec::problem`]. Up to format 11 it was not recorded.
    #[serde(default)]
    pub problem: Option<crate::ProblemId>,
    /// If the right-hand side was generated, and so can be again.
    pub rhs_gallery: Option<Gallery>,
    /// What the right-hand side was made from, if it came from Zarr and is not the model's own.
    pub forcing: Option<Forcing>,
    /// Those of the edits that made the right-hand side.
    #[serde(default)]
    pub inactive_wells: Option<Arc<InactiveWells>>,
    #[serde(default)]
    pub own_matrix: Option<Box<OwnMatrix>>,
    /// The changes to its model's variables that its forcing was made with, in the API's words.
    #[serde(default)]
    pub changes: Option<Arc<str>>,
    /// Likewise, when the time step that its forcing was made for begins and ends.
    #[serde(default)]
    pub timetable: Option<Arc<str>>,
    /// In a time step this is also its [past](Self::past).
    pub guess: Option<Dataset>,
    /// The job whose result was asked for as the guess. That job may since have been deleted.
    pub from_job: Option<JobId>,
    /// The hash of an uploaded guess that it left behind when it moved, by which a repeat is still known.
    #[serde(default)]
    pub former_guess: Option<Hash>,
    /// See [`JobSpec::original`]. It is kept until the job has ended.
    #[serde(default)]
    pub original: Option<Arc<str>>,
    pub options: JobOptions,
    /// What the deaths of workers are held against, if not its number.
    #[serde(default)]
    pub submission: Option<Culprit>,
    /// If the tolerance is relative to it: the least that the starting residual can be, once that has been measured.
    pub start: Option<f64>,
    /// Its reports are of [capped faces](FaceRule) from this one on. A job that an earlier build began has others before it.
    #[serde(default)]
    pub capped_from: Option<SnapshotNumber>,

    pub state: JobState,
    /// Whom the job is waiting for, why it is paused and what to do, or why it was not certified.
    pub message: Option<String>,
    /// The blocks of which no copy can be reached: while paused, or when a queued job was last submitted.
    pub missing_blocks: Vec<BlockId>,
    pub method: Method,
    /// Seconds spent running, as of this version.
    pub elapsed_s: f64,
    /// The latest report. Once the job has converged, that of the certified snapshot.
    pub report: Option<Report>,
    /// The report with the smallest residual.
    pub best: Option<Report>,
    /// Earlier reports, thinned as they grow many.
    pub history: Vec<Milestone>,
    /// Takeovers, changes of method and the like: the latest few.
    pub events: Vec<Event>,
    /// The best snapshot that is stored. Not certified.
    pub checkpoint: Option<Checkpoint>,
    /// While the checkpoint's error is being bounded, by fences or by a tailored witness.
    pub enclosing: Option<Enclosing>,
    /// The best stored attempt at a witness, while one is being sought.
    #[serde(default)]
    pub attempt: Option<Checkpoint>,
    /// While the levels that no equation holds are being put right.
    #[serde(default)]
    pub levelling: Option<Levelling<Dataset>>,
    /// Under audit, the frozen vector of every report.
    pub audited: Vec<Dataset>,
    /// Where those lie that were stored before it moved, oldest first.
    #[serde(default)]
    pub former_models: Vec<FormerModel>,
    /// The version of the catalog that recorded its end, after which it never changes. Formats before 9 do not say.
    #[serde(default)]
    pub ended_in: Option<u64>,
    /// These two are present exactly when the job has converged.
    pub certificate: Option<Certificate>,
    pub result: Option<Dataset>,
    /// A witness that was tailored to its answer, if its bound rests on that and not on its model's.
    #[serde(default)]
    pub witness: Option<Dataset>,
    /// The fences below and above its result, if its bound rests on those. Up to format 10 they were not kept.
    #[serde(default)]
    pub fences: Option<Arc<[Dataset; 2]>>,
    /// Its result is a time step in which a cell that is joined to nothing kept its past head. Up to format 10 none did.
    #[serde(default)]
    pub holds_lone_cells: bool,
    /// Any free levels of its result were confirmed by a survey of that very vector. Up to format 11 none were.
    #[serde(default)]
    pub confirms_levels: bool,
    #[serde(default)]
    pub statistics: Option<Box<Statistics>>,
}

/// A step's part in its simulation's statistics.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Statistics {
    pub weight: Weight,
    /// Until it has ended, the sums of the step before, if that is in the same interval.
    pub before: Option<Dataset>,
    /// Its own, once it has converged.
    pub sums: Option<Dataset>,
}

impl Statistics {
    pub(crate) fn of(weight: Weight) -> Box<Self> {
        Self { weight, before: None, sums: None }.into()
    }
}

/// A model that a job has left for a twin. Blocks never change their sites, so the vectors of its reports until then stay there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerModel {
    pub model: ModelId,
    /// The job's right-hand side as it lies there, without which those vectors could not be checked.
    pub rhs: Dataset,
    pub last_audited: DatasetId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum JobState {
    Queued,
    Running,
    Paused,
    Converged,
    NotCertified,
    Cancelled,
}

impl JobState {
    pub fn has_ended(self) -> bool {
        matches!(self, Self::Converged | Self::NotCertified | Self::Cancelled)
    }
}

/// What one consistent snapshot showed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub snapshot: SnapshotNumber,
    pub residual: Residual,
    /// No unknown is further than this from the exact solution. Present once the model has an amplification.
    pub error_bound: Option<f64>,
    /// Seconds into the job at which the snapshot was called, its residual was known, and it was stored if it was kept.
    pub called_s: f64,
    pub tallied_s: f64,
    pub stored_s: Option<f64>,
    /// The mean over blocks.
    pub sweeps: f64,
    /// The share of the workers' computing that has gone to snapshots.
    pub detection_share: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Milestone {
    pub snapshot: SnapshotNumber,
    pub elapsed_s: f64,
    pub relative_residual: f64,
    pub absolute_residual: f64,
    pub rounding_bound: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub elapsed_s: f64,
    pub text: String,
}

/// The matrix of a job whose forcing changes its model's. Nothing that was built or proved for the model serves it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OwnMatrix {
    /// Jobs on one model with the same mark can share a set-up.
    pub mark: u64,
    pub amplification: Option<Amplification>,
    pub witness: Option<Dataset>,
}

pub type Checkpoint = freewheel_strategy::Checkpoint<Dataset>;
pub type Enclosing = freewheel_strategy::Enclosing<Dataset>;

impl JobRecord {
    pub(crate) fn queued(id: JobId, spec: &JobSpec, rhs: Dataset, method: Method) -> Self {
        Self {
            id,
            version: 1,
            key: spec.key.clone(),
            owner: None,
            model: spec.model,
            kind: None,
            member: spec.member,
            rhs,
            problem: spec.problem,
            rhs_gallery: None,
            inactive_wells: spec.inactive_wells.clone(),
            forcing: if let crate::Rhs::Forced(_, forcing) = &spec.rhs { Some(forcing.clone()) } else { None },
            changes: spec.departure.as_ref().and_then(|it| it.changes.clone()),
            timetable: spec.departure.as_ref().and_then(|it| it.timetable.clone()),
            own_matrix: spec
                .departure
                .as_ref()
                .and_then(|it| it.matrix)
                .map(|mark| OwnMatrix { mark, amplification: None, witness: None }.into()),
            guess: None,
            from_job: spec.guess.job(),
            original: spec.original.clone().filter(|it| it.len() <= JobSpec::MOST_ORIGINAL_BYTES),
            former_guess: None,
            options: spec.options,
            submission: Culprit::of_submission(spec, rhs.hash),
            start: None,
            capped_from: Some(SnapshotNumber(0)),
            state: JobState::Queued,
            message: None,
            missing_blocks: Vec::new(),
            method,
            elapsed_s: 0.0,
            report: None,
            best: None,
            history: Vec::new(),
            events: Vec::new(),
            checkpoint: None,
            enclosing: None,
            attempt: None,
            levelling: None,
            audited: Vec::new(),
            former_models: Vec::new(),
            ended_in: None,
            certificate: None,
            result: None,
            witness: None,
            fences: None,
            holds_lone_cells: false,
            confirms_levels: false,
            statistics: spec.departure.as_ref().and_then(|it| it.weight).map(Statistics::of),
        }
    }

    /// Another job with this one's forcing and options, which has no guess and has yet to run.
    pub(crate) fn queued_again(&self, layout: &Layout) -> Self {
        let spec = JobSpec {
            key: self.key.clone(),
            model: self.model,
            rhs: crate::Rhs::Model,
            problem: None,
            guess: crate::Guess::Predecessor,
            options: self.options,
            kind: JobKind::default(),
            member: self.member,
            replaces: None,
            follows: None,
            inactive_wells: self.inactive_wells.clone(),
            departure: None,
            original: None,
            is_by_name: false,
        };
        let method = self.options.method.unwrap_or_else(|| Method::ladder(layout)[0]);
        Self {
            owner: self.owner.clone(),
            kind: self.kind,
            forcing: self.forcing.clone(),
            changes: self.changes.clone(),
            own_matrix: self.matrix().map(|mark| OwnMatrix { mark, amplification: None, witness: None }.into()),
            submission: self.submission,
            ..Self::queued(self.id, &spec, self.rhs, method)
        }
    }

    /// The rule under which a snapshot of it was tallied.
    pub fn face_rule(&self, snapshot: SnapshotNumber) -> FaceRule {
        if self.capped_from.is_some_and(|first| first <= snapshot) { FaceRule::Capped } else { FaceRule::Uncapped }
    }

    /// Takes up a job that an earlier build began. In groundwater, what that measured was of other equations.
    pub(crate) fn cap_faces(&mut self, layout: &Layout) {
        self.capped_from = Some(SnapshotNumber(self.report.map_or(0, |last| last.snapshot.0 + 1)));
        if layout.is_water_balance() && layout.nonlinear.is_some() {
            (self.best, self.enclosing, self.witness) = (None, None, None);
            self.checkpoint.iter_mut().for_each(|checkpoint| checkpoint.residual_norm = f64::MAX);
        }
    }

    pub fn is_time_step(&self) -> bool {
        matches!(self.forcing, Some(Forcing::TimeStep(_)))
    }

    /// The certified result that a time step goes on from. It is part of the step's equations, and is kept as long as those.
    pub fn past(&self) -> Option<Dataset> {
        self.guess.filter(|_| self.is_time_step())
    }

    /// Whether it starts from the heads before a time step. A step that a client sends has those in its model's
    /// right-hand side, and is an ordinary job in all else.
    pub(crate) fn starts_from_a_past(&self, layout: &Layout) -> bool {
        let after = layout.origin.as_ref().and_then(|origin| origin.after);
        self.is_time_step() || self.guess.is_some() && after.is_some() && after == self.from_job.map(|job| job.0)
    }

    /// A guess only saves time, unless the tolerance is relative to its residual and that is not yet known.
    pub(crate) fn needs_its_guess(&self) -> bool {
        self.guess.is_some() && self.options.tolerance.reduction > 0.0 && self.start.is_none()
    }

    /// Whether it could leave a site only with a copy of its right-hand side, since the cluster cannot make that again.
    pub(crate) fn must_carry_its_rhs(&self, model: &ModelRecord) -> bool {
        let can_be_made = self.rhs_gallery.is_some() || self.original.is_some() || self.member.is_some();
        self.rhs.hash != model.rhs.hash && !can_be_made && !self.is_time_step()
    }

    /// The same for a guess that was uploaded.
    pub fn must_carry_its_guess(&self) -> bool {
        self.needs_its_guess() && self.from_job.is_none() && self.member.is_none() && !self.is_time_step()
    }

    /// Whether it is a time step that cannot run yet, since the step before it has not been certified.
    pub fn awaits_predecessor(&self) -> bool {
        self.is_time_step() && self.guess.is_none()
    }

    /// Whether it adds to the statistics of the step before.
    pub(crate) fn adds_to(&self, before: &Self) -> bool {
        let [own, its] = [self, before].map(|job| job.statistics.as_ref().map(|it| it.weight.interval));
        own.is_some() && own == its
    }

    /// Gives it its past, if the step before has been certified.
    pub(crate) fn go_on_from(&mut self, before: &Self) {
        let sums = before.sums().filter(|_| self.adds_to(before));
        (self.from_job, self.guess) = (Some(before.id), before.result);
        self.statistics.iter_mut().for_each(|it| it.before = sums);
    }

    pub fn sums(&self) -> Option<Dataset> {
        self.statistics.as_ref()?.sums
    }

    pub(crate) fn add_report(&mut self, report: Report, audited: Option<Dataset>) {
        assert!(self.report.is_none_or(|last| last.snapshot < report.snapshot), "snapshot numbers only rise");
        self.report = Some(report);
        if self.best.is_none_or(|best| report.residual.norm < best.residual.norm) {
            self.best = Some(report);
        }
        // A vector that is stored can be checked against its report, so that is never thinned away.
        let stored = self.audited.iter().copied().chain(self.checkpoint.map(|checkpoint| checkpoint.vector));
        let stored = Vec::from_iter(stored.map(|dataset| dataset.id.0));
        let is_stored = |milestone: &Milestone| stored.contains(&milestone.snapshot.0);
        if self.history.iter().filter(|milestone| !is_stored(milestone)).count() >= MOST_MILESTONES {
            let mut turns = [true, false].into_iter().cycle();
            self.history.retain(|milestone| is_stored(milestone) || turns.next() == Some(true));
        }
        let Report { snapshot, called_s: elapsed_s, residual, .. } = report;
        let (relative_residual, absolute_residual, rounding_bound) =
            (residual.relative(), residual.norm, residual.rounding_bound);
        self.history.push(Milestone { snapshot, elapsed_s, relative_residual, absolute_residual, rounding_bound });
        self.audited.extend(audited);
        self.audited.drain(..self.audited.len().saturating_sub(MOST_AUDITED));
        self.former_models.retain(|former| self.audited.first().is_some_and(|first| first.id <= former.last_audited));
    }

    /// The model with whose blocks this vector lies, if the job has moved from there.
    pub fn former_model_of(&self, vector: Dataset) -> Option<&FormerModel> {
        self.former_models.iter().find(|former| vector.id <= former.last_audited && self.audited.contains(&vector))
    }

    pub(crate) fn add_event(&mut self, event: Event) {
        self.events.push(event);
        self.events.drain(..self.events.len().saturating_sub(MOST_EVENTS));
    }

    pub(crate) fn end(&mut self, state: JobState, message: Option<String>) {
        (self.state, self.message, self.missing_blocks, self.enclosing) = (state, message, Vec::new(), None);
        (self.attempt, self.levelling, self.original) = (None, None, None);
        self.witness = self.witness.filter(|_| state == JobState::Converged);
        self.statistics.iter_mut().for_each(|it| it.before = None);
    }

    /// What its strategy has found, as far as that is recorded here and with its model.
    pub(crate) fn findings(&self, model: &ModelRecord) -> Findings<Dataset> {
        let Self { guess, start, checkpoint, enclosing, attempt, levelling, .. } = *self;
        let best = self.best.map(|best| best.residual);
        let (amplification, witness) = self.proof(model);
        Findings { guess, start, best, checkpoint, enclosing, attempt, levelling, amplification, witness }
    }

    pub(crate) fn matrix(&self) -> Option<u64> {
        self.own_matrix.as_ref().map(|own| own.mark)
    }

    /// The amplification of its matrix, and the witness of that.
    pub(crate) fn proof(&self, model: &ModelRecord) -> (Option<Amplification>, Option<Dataset>) {
        self.own_matrix.as_ref().map_or((model.amplification, model.witness), |own| (own.amplification, own.witness))
    }

    /// The witness on which its bound rests, unless one was tailored to it.
    pub fn witness_of_matrix(&self, model: &ModelRecord) -> Option<Dataset> {
        let (proved, witness) = self.proof(model);
        let used = self.certificate.and_then(|it| it.criterion.amplification).or(proved);
        let is_early = self.own_matrix.is_none() && (proved.is_none() || used != proved);
        model.early_witness.filter(|_| is_early).or(witness)
    }

    /// The datasets that must be kept for this job's sake, each with the model by whose layout it is stored.
    pub fn datasets(&self) -> impl Iterator<Item = (Dataset, ModelId)> {
        let guess = self.guess.filter(|_| !self.state.has_ended()).or(self.past());
        let stored = [self.checkpoint, self.enclosing.and_then(|enclosing| enclosing.origin), self.attempt];
        let [checkpoint, origin, attempt] = stored.map(|stored| Some(stored?.vector));
        [
            Some(self.rhs),
            guess,
            checkpoint,
            origin,
            attempt,
            self.levelling.map(|it| it.heads),
            self.result,
            self.witness,
            self.statistics.as_ref().and_then(|it| it.before.or(it.sums)),
        ]
        .into_iter()
        .flatten()
        .chain(self.own_matrix.as_ref().and_then(|own| own.witness))
        .chain(self.enclosing.into_iter().flat_map(Enclosing::fences))
        .chain(self.fences.iter().flat_map(|fences| **fences))
        .chain(self.audited.iter().copied())
        .map(|dataset| (dataset, self.former_model_of(dataset).map_or(self.model, |former| former.model)))
        .chain(self.former_models.iter().map(|former| (former.rhs, former.model)))
    }
}
