//! What it takes to move blocks straight between a client and the workers that hold them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use freewheel_certificate::{Side, Tally, Territory};
use freewheel_iteration::{Messages, Scales};
use freewheel_layered::Departure;
use freewheel_layered::Reading;
use freewheel_model::{
    BlockId, Edit, Hash, InactiveWells, Layout, Reach, StatedUnits, TimeStep,
    groundwater::{IslandMark, LoosePiece, Verdict},
    kind::groundwater::FaceRule,
};
use freewheel_protocol::{BlobName, DatasetId, Derivation, Location, Product, Upload, WorkerId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::Job;

/// A dataset, and the BLAKE3 hash of each of its blocks. No other bytes count as a copy.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Pinned {
    pub dataset: u64,
    #[schema(value_type = Vec<String>)]
    pub blocks: Vec<Hash>,
}

/// Which of a job's vectors is meant. By default it is the certified result, and nothing else.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Which {
    /// A snapshot that was stored under audit, or as a checkpoint.
    pub snapshot: Option<u64>,
    /// If the job has no result, take its best stored snapshot.
    // It gains the best vector of a job that failed. It is off by default because nothing is promised of that vector,
    // and it must not pass for a result. Turn it on to see where a model goes wrong. No gain was measured
    // (journal/giving-up.md, "The best vector").
    pub uncertified: Option<bool>,
    /// Take the witness that the job's error bound rests on, in place of the result.
    pub witness: Option<bool>,
    /// Take the fence `above` or `below` the result, in its place.
    #[param(value_type = Option<String>)]
    pub fence: Option<Side>,
}

/// A stored vector, and the equations that it belongs to.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StoredVector {
    pub job: Job,
    /// Whose layout says where its blocks lie: the job's, unless that has moved since it stored this snapshot.
    pub model: u64,
    pub certified: bool,
    /// That of the worker's build, whose checks only a client of the same can read. Up to 10 it was not told.
    #[serde(default)]
    pub format: u32,
    /// Whether it is a result whose error bound rests on fences that are kept.
    #[serde(default)]
    pub has_fences: bool,
    /// Whether it is a time step of an earlier version, in which a cell that is joined to nothing left its past head.
    #[serde(default)]
    pub resets_lone_cells: bool,
    /// Whether it is a result whose free levels a survey must confirm. Those of earlier versions were not held to that.
    #[serde(default)]
    pub confirms_levels: bool,
    /// The rule under which it was tallied.
    #[schema(value_type = String)]
    pub face_rule: FaceRule,
    /// The hash of its blocks' hashes. For a result, this is the certificate's `vector_hash`.
    #[schema(value_type = String)]
    pub hash: Hash,
    /// The dataset has the number of its snapshot.
    pub values: Pinned,
    pub rows: Pinned,
    pub rhs: Pinned,
    /// In a time step: the heads before it. `rhs` then lacks the water that was in storage.
    pub past: Option<Pinned>,
    /// In the result of a step that has statistics: what those are made from.
    #[serde(default)]
    pub sums: Option<Pinned>,
    /// The wells that the job's edits put in inactive cells, of which no block knows.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub inactive_wells: Option<InactiveWells>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BeginLoad {
    /// For a gallery model, as in `POST /v1/models`.
    #[serde(default)]
    pub follows: Option<u64>,
    pub name: String,
    #[schema(value_type = Object)]
    #[serde(deserialize_with = "unless_of_early_rows")]
    pub layout: Layout,
    /// If given, the workers generate the blocks, and none is uploaded.
    pub gallery: Option<String>,
    /// If the model is made from another. The cluster fills it in.
    #[schema(value_type = Option<Object>)]
    pub derivation: Option<Derivation>,
    /// Those that its store states, if it is layered. A derived model has its parent's.
    #[serde(default)]
    #[schema(value_type = Option<Object>)]
    pub units: Option<StatedUnits>,
    /// The number of the model whose blocks this shares out anew among the sites. It must be the newest of that name.
    #[serde(default)]
    pub twin_of: Option<u64>,
}

/// A client assembles an aquifer's rows itself, and they are recorded as this build's. Those up to format 6 made other rows,
/// and their layouts have no `cut`.
fn unless_of_early_rows<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Layout, D::Error> {
    use serde::de::{Error, IgnoredAny};

    #[derive(Deserialize)]
    struct Age {
        cut: Option<IgnoredAny>,
    }

    let json = Box::<serde_json::value::RawValue>::deserialize(from)?;
    let layout: Layout = serde_json::from_str(json.get()).map_err(Error::custom)?;
    let is_early = || serde_json::from_str(json.get()).is_ok_and(|age: Age| age.cut.is_none());
    if (layout.is_aquifer || layout.origin.is_some()) && is_early() {
        return Err(Error::custom("this client's build is too old to load an aquifer; install the cluster's build"));
    }
    Ok(layout)
}

/// The datasets to which a model's blocks should be sent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Loading {
    pub model: u64,
    pub rows: u64,
    pub rhs: u64,
}

/// What was uploaded: both, or for a gallery model neither.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinishLoad {
    pub rows: Option<Pinned>,
    pub rhs: Option<Pinned>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BeginUpload {
    pub model: String,
    /// The key under which the job will be submitted.
    pub key: String,
}

/// The datasets to which a job's vectors should be sent, and the rows that they must fit.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Uploading {
    pub model: u64,
    pub rows: Pinned,
    pub rhs: u64,
    pub x0: u64,
}

/// Datasets for the cluster to make.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Making {
    pub product: Product,
    pub recipe: Recipe,
    /// `None` for all.
    pub blocks: Option<BTreeSet<BlockId>>,
    /// The same in all the tries of one submission. Crashes are counted against that, and no later one is refused for them.
    #[serde(default)]
    pub asker: u64,
}

/// The answer to a [`Making`], or one worker's part of that.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Made {
    pub datasets: Vec<u64>,
    /// By block, and then by dataset.
    pub hashes: BTreeMap<BlockId, Vec<Hash>>,
    pub loose_pieces: LoosePieces,
    /// Of each block that was edited, if its system has pins.
    #[serde(default)]
    pub reaches: BTreeMap<BlockId, Reach>,
    /// Of each block whose forcing [has one](freewheel_model::Variation::mark).
    pub marks_of_matrices: BTreeMap<BlockId, u64>,
    /// Of the time step whose forcing they are.
    pub timetable: Option<freewheel_layered::results::Timetable>,
    /// Of the stores from which the blocks were made.
    pub readings: Vec<Reading>,
}

impl Made {
    /// A block that both have is then the `later` one's.
    pub fn include(&mut self, later: Self) {
        let Self { datasets, hashes, loose_pieces, reaches, marks_of_matrices, timetable, readings } = later;
        hashes.keys().for_each(|block| _ = self.marks_of_matrices.remove(block));
        self.marks_of_matrices.extend(marks_of_matrices);
        self.hashes.extend(hashes);
        self.loose_pieces.extend(loose_pieces);
        self.reaches.extend(reaches);
        self.readings.extend(readings);
        (self.datasets, self.timetable) = (datasets, timetable.or(self.timetable.take()));
    }
}

/// For each block that was assembled from a layered model: its groups of cells that touch no boundary.
pub type LoosePieces = BTreeMap<BlockId, Vec<LoosePiece>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case", deny_unknown_fields)]
pub enum Recipe {
    /// A stored model's rows, edited, and its right-hand side as it is.
    Model {
        model: u64,
        edits: Vec<Edit>,
        step: Option<TimeStep>,
        /// They are known only once every block has been made without them.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        spared_pins: Vec<u64>,
    },
    /// A stored model's right-hand side, or a gallery model's, edited. A step comes with the job that it follows.
    Rhs { model: u64, gallery: Option<String>, edits: Vec<Edit>, step: Option<(TimeStep, u64)> },
    /// A stored layered model's right-hand side under other stresses, edited.
    Forced(Forced, Vec<Edit>),
    /// Heads from elsewhere, in a stored model's blocks.
    Past(u64, super::Past, Vec<freewheel_layered::Change>),
    /// The rows and the right-hand side of a layered model, from the store that its layout names, with its islands' marks.
    Layered(Arc<Layout>, Vec<IslandMark>),
    /// The adjoint equations at a job's heads: their right-hand side for some weights, or with none their rows and zeros.
    Adjoint { job: u64, weights: Option<Arc<freewheel_layered::sensitivity::Weights>> },
    /// Stored blocks as they are, from whichever site has them, for a model with this layout.
    Copy(Copied, Arc<Layout>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Forced {
    /// The model's store, if times have been appended to it.
    pub grown: Option<Box<freewheel_model::Origin>>,
    pub model: u64,
    pub departure: Departure,
    /// Those of the job's own islands.
    pub marks: Vec<IslandMark>,
}

#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct GetPlaces {
    /// If the site is out of reach or lacks a block, add the copies at other sites. Other blocks may then be listed too.
    pub anywhere: Option<bool>,
    /// The first block that is wanted.
    pub start: Option<u32>,
    /// One past the last.
    pub end: Option<u32>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Copied {
    /// The rows and the right-hand side of the model with this number.
    Model(u64),
    /// That of the job with this number.
    Result(u64),
    /// The right-hand side of the job with this number.
    Rhs(u64),
    /// The guess of the job with this number.
    Guess(u64),
}

/// Where one block of a dataset is, or should go.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Place {
    pub block: u32,
    /// The API to upload it to.
    pub home: Option<String>,
    /// The worker that should get the second copy.
    #[schema(value_type = Option<String>)]
    pub mirror: Option<WorkerId>,
    pub copies: Vec<Holder>,
    /// No sound copy is left, not even on a worker that is down.
    pub lost: bool,
    /// It is `lost` to every worker, but one of them had another data folder before.
    #[serde(default)]
    pub may_be_unmounted: bool,
    /// Its only copies are on sick disks, which may never give them back. Whoever is uploading it should send it again.
    pub stuck: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Holder {
    #[schema(value_type = String)]
    pub hash: Hash,
    pub machine: String,
    pub api: String,
}

#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct GetPositions {
    #[param(value_type = String)]
    pub hash: Hash,
    /// The aquifer from tables that these rows are of. Its inactive cells are then nowhere, though they have rows.
    pub aquifer: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Hashed {
    #[schema(value_type = String)]
    #[param(value_type = String)]
    pub hash: Hash,
}

#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PutRows {
    /// The hash of a layout that this worker has been sent.
    #[param(value_type = String)]
    pub layout: Hash,
    #[param(value_type = Option<String>)]
    pub mirror: Option<WorkerId>,
}

#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PutVector {
    #[param(inline)]
    pub extent: Extent,
    /// The dataset of the model's rows.
    pub rows: u64,
    /// The hash of this block of them.
    #[param(value_type = String)]
    pub rows_hash: Hash,
    #[param(value_type = Option<String>)]
    pub mirror: Option<WorkerId>,
}

/// A guess or a result covers a block's own rows. A right-hand side covers its stored rows, overlap included.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema, PartialEq, Eq)]
#[serde(rename_all = "kebab-case")]
pub enum Extent {
    Own,
    Stored,
}

#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct GetBlock {
    #[param(value_type = String)]
    pub hash: Hash,
    /// For a vector: the position in the block of the first value wanted.
    pub start: Option<usize>,
    /// One past that of the last.
    pub end: Option<usize>,
}

#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct GetIds {
    #[param(value_type = String)]
    pub hash: Hash,
    #[param(inline)]
    pub extent: Extent,
}

/// One block's part in a verification. In postcard, since JSON has no NaN.
#[derive(Debug, Serialize, Deserialize)]
pub struct Check {
    pub territory: Territory,
    pub is_water_balance: bool,
    pub face_rule: FaceRule,
    pub rows: BlobName,
    pub rhs: BlobName,
    pub past: Option<BlobName>,
    pub values: BlobName,
    /// Without its neighbours' borders a block answers with its own. With them, it answers with its tally.
    pub borders: Option<BTreeMap<BlockId, Bytes>>,
    /// If the values are a fence: on which side of which vector.
    pub centre: Option<(Side, BlobName)>,
    pub resets_lone_cells: bool,
    /// With this it takes its turn in a survey of the levels instead: the number of blocks, the scales, and all that it has been sent.
    pub survey: Option<(u32, Scales, Messages)>,
}

impl Check {
    pub const OF_ANOTHER_BUILD: &str =
        "this check is not of the build that the workers run, so nothing was checked; verify with that build's command";
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Checked {
    Borders(Vec<(BlockId, Bytes)>),
    Tally(Box<Tally>),
    Surveyed(Messages, Option<Verdict>),
}

impl Place {
    /// Whether the cluster has these bytes where it can copy them from.
    pub fn has(&self, hash: Hash) -> bool {
        !self.stuck && self.copies.iter().any(|copy| copy.hash == hash)
    }
}

impl Pinned {
    pub fn blob(&self, block: BlockId) -> BlobName {
        BlobName { dataset: DatasetId(self.dataset), block, hash: self.blocks[block.index()] }
    }
}

impl From<Pinned> for Upload {
    fn from(pinned: Pinned) -> Self {
        Self { dataset: DatasetId(pinned.dataset), manifest: pinned.blocks.into() }
    }
}

impl From<Location> for Place {
    fn from(Location { block, home, mirror, copies, is_lost, is_stuck }: Location) -> Self {
        let copies = copies.into_iter().map(|(hash, holder)| Holder { hash, machine: holder.machine, api: holder.api });
        Self {
            block: block.0,
            home: home.map(|home| home.api),
            mirror,
            copies: copies.collect(),
            lost: is_lost,
            may_be_unmounted: false,
            stuck: is_stuck,
        }
    }
}

/// The query of a call that a relay is to pass on.
#[derive(Serialize, Deserialize)]
pub struct Onward {
    /// The API of the worker that it is for.
    pub to: String,
    pub path: String,
    /// How many more it may pass.
    pub most_relays: u8,
}

impl Onward {
    pub const PATH: &str = "/v1/relay";
}
