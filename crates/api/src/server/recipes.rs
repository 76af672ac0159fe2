//! Making blocks from a recipe, and storing them as if a client had sent them.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use freewheel_layered::{Intake, Night, Stresses, memory_limit};
use freewheel_model::{
    BlockId, Edit, Editor, Gallery, Hash, Layout, Outline, Patch, Reach, StatedUnits, StoredRhs, TimeStep,
    groundwater::{FixedHeads, InactiveRows, IslandMark},
};
use freewheel_protocol::{BlobName, Commission, DatasetId, ModelId, WorkerId, name_bytes};
use futures::{StreamExt, TryFutureExt, TryStreamExt, future::try_join_all, stream};
use tokio::sync::{Mutex, Semaphore};

use super::Gateway;
use crate::{
    Client, Error, ErrorKind, Reader, Result, blocking,
    client::Assembly,
    json::{Forced, Made, Pinned, Recipe},
};

/// The peak for a cell while its block is made and stored, if it has a water table, a river and a drain.
const BYTES_PER_CELL: u64 = 450;
/// A matrix's entry is held as it was stored, expanded, edited and encoded.
const BYTES_PER_ENTRY: u64 = 48;
/// A block of up to this size gives up its turn once it is made, as long as all such that are being saved stay within the next two.
const SMALL_BYTES: usize = 2 << 20;
const SAVING_BYTES: u64 = 256 << 20;
const MOST_UNDER_WAY: usize = 512;

/// Makes and saves a commission's blocks.
pub(super) async fn follow(
    gateway: &Arc<Gateway>,
    client: Client,
    recipe: Recipe,
    commission: &Commission,
) -> Result<Made> {
    let batch = Batch { gateway, datasets: &commission.datasets, blocks: &commission.blocks, made_bytes: 0.into() };
    match recipe {
        Recipe::Adjoint { job, weights } => {
            let forward = client.reader(job, Default::default()).await?;
            forward.check_has_gradient()?;
            batch.each(forward.layout(), |block| gateway.adjoint(&forward, block, weights.clone())).await
        }
        Recipe::Model { model, edits, step, spared_pins } => {
            let edited = Edited::open(gateway, model, edits, step).await?;
            let (spared_pins, reaches) = (Arc::<[u64]>::from(spared_pins), Mutex::new(BTreeMap::new()));
            let make = async |block| {
                let (made, reach) = edited.clone().model(block, spared_pins.clone()).await?;
                reaches.lock().await.extend(reach.map(|reach| (block, reach)));
                Ok(made)
            };
            let made = batch.each(&edited.layout, &make).await?;
            Ok(Made { reaches: reaches.into_inner(), ..made })
        }
        Recipe::Rhs { model, gallery, edits, step } => {
            let (step, before) = step.unzip();
            let edited = Edited::open(gateway, model, edits, step).await?;
            let past = client.result_to_follow(before, &edited.layout).await?;
            let gallery = gallery.map(|name| name.parse::<Gallery>()).transpose()?;
            gallery.as_ref().map_or(Ok(()), |gallery| gallery.fits(&edited.layout))?;
            batch.each(&edited.layout, |block| edited.clone().rhs(block, gallery.clone(), past.as_ref())).await
        }
        Recipe::Forced(forced, edits) => {
            let forced = gateway.with_sheets(&client, forced, commission).await?;
            let forcer = Forcer::open(gateway, forced, edits).await?;
            forcer
                .clone()
                .vouch(batch.each(&forcer.edited.layout, |block| forcer.clone().rhs(block)).await?.hashes)
                .await
        }
        Recipe::Past(model, past, changes) => {
            let copier = super::pasts::Copier::open(gateway, &client, model, past, changes).await?;
            let made = batch.each(&copier.layout, |block| copier.block(block)).await?;
            Ok(Made { readings: copier.readings().await?, ..made })
        }
        Recipe::Copy(copied, layout) => {
            layout.validate()?;
            let sources = gateway.sources_of(copied, &layout).await?;
            let copy =
                async |block| try_join_all(Vec::from_iter(sources.iter().map(|it| gateway.block_of(it, block)))).await;
            batch.each(&layout, &copy).await
        }
        Recipe::Layered(layout, marks) => {
            layout.validate()?;
            let make = async {
                let assembly = Assembly::open(&client, layout.clone(), marks).await?;
                // One for each thread, while those before are being saved. Fresh memory is dear.
                let turns = Semaphore::new(gateway.handle.threads());
                let in_turn = async |block| {
                    check_room(&layout, block)?;
                    let _turn = turns.acquire().await;
                    assembly.clone().block(block).await.map(Vec::from)
                };
                let made = batch.each(&layout, &in_turn).await?;
                // The first night then need not read the rows.
                for (&block, hashes) in &made.hashes {
                    hashes
                        .iter()
                        .zip(assembly.take_intake(block))
                        .for_each(|(&hash, it)| gateway.intakes.insert(hash, it));
                }
                Ok(Made {
                    loose_pieces: assembly.take_loose_pieces(),
                    readings: assembly.clone().readings().await?,
                    ..made
                })
            };
            let made = make.await.map_err(|error| gateway.locate_in(&layout, error))?;
            gateway.handle.expect_job(batch.made_bytes.load(Relaxed));
            Ok(made)
        }
    }
}

fn bytes_to_make(layout: &Layout, block: BlockId) -> u64 {
    let with_overlap = layout
        .tile(block)
        .map_or(1.0, |(grid, tile)| grid.around(tile, layout.overlap).area() as f64 / tile.area() as f64);
    let entries_per_row = layout.nonzeros / layout.unknowns.max(1);
    let bytes_per_row = BYTES_PER_CELL.max(BYTES_PER_ENTRY.saturating_mul(entries_per_row));
    (f64::from(layout.block(block).rows) * with_overlap * bytes_per_row as f64) as u64
}

fn check_room(layout: &Layout, block: BlockId) -> Result<()> {
    let (needed, limit) = (bytes_to_make(layout, block), memory_limit());
    if needed <= limit {
        return Ok(());
    }
    let (needed, limit) = (name_bytes(needed), name_bytes(limit));
    let advice =
        format!("making one block would take up to {needed} of memory, and this worker has {limit}; use more blocks");
    Err(Error::new(ErrorKind::TooLarge, advice))
}

/// The blocks of one commission, each with its mirror.
struct Batch<'a> {
    gateway: &'a Gateway,
    datasets: &'a [DatasetId],
    blocks: &'a [(BlockId, Option<WorkerId>)],
    made_bytes: AtomicU64,
}

impl Batch<'_> {
    /// `make` gives a block's bytes in each dataset.
    async fn each<F: Future<Output = Result<Vec<Bytes>>>>(
        &self,
        layout: &Layout,
        make: impl Fn(BlockId) -> F,
    ) -> Result<Made> {
        let most = Gateway::most_makings(&self.gateway.handle);
        let (own_turns, saving) =
            (Semaphore::new(most), Semaphore::new(SAVING_BYTES.min(memory_limit() / 32) as usize));
        let one = async |(block, mirror): (BlockId, _)| {
            if block.index() >= layout.blocks.len() {
                return Err(Error::invalid(format!("the model has no block {block}")));
            }
            self.gateway.check_site(layout, block)?;
            // The turns share half of the memory. Only a few of one batch's blocks queue for them, so that others get theirs.
            let turns = bytes_to_make(layout, block).div_ceil((memory_limit() / (2 * most as u64)).max(1));
            let turns = (
                own_turns.acquire().await,
                self.gateway.makings.acquire_many(turns.clamp(1, most as u64) as u32).await,
            );
            let made = make(block).await?;
            let bytes = made.iter().map(Bytes::len).sum::<usize>();
            self.made_bytes.fetch_add(bytes as u64, Relaxed);
            // A job can begin on a forcing that is synced here, so the next need not wait until it has reached its mirror.
            let room = (bytes <= SMALL_BYTES).then(|| saving.try_acquire_many(bytes as u32).ok()).flatten();
            let _turns = room.is_none().then_some(turns);
            let made = self.datasets.iter().zip(made);
            let saves = Vec::from_iter(made.map(|(&dataset, bytes)| self.save(dataset, block, bytes, mirror)));
            Ok((block, try_join_all(saves).await?))
        };
        let blocks: Vec<_> = self.blocks.iter().copied().map(one).collect();
        let hashes = stream::iter(blocks).buffered(MOST_UNDER_WAY.max(most)).try_collect().await?;
        Ok(Made { hashes, ..Made::default() })
    }

    async fn save(&self, dataset: DatasetId, block: BlockId, bytes: Bytes, mirror: Option<WorkerId>) -> Result<Hash> {
        let made = bytes.clone();
        let hash = blocking(move || Ok(Hash::of(&made))).await?;
        self.gateway.handle.save(BlobName { dataset, block, hash }, bytes, mirror).await?;
        Ok(hash)
    }
}

/// A stored model, and the edits to it.
struct Edited {
    gateway: Arc<Gateway>,
    layout: Arc<Layout>,
    rows: Pinned,
    rhs: Pinned,
    has_flows: bool,
    edits: Vec<Edit>,
    step: Option<TimeStep>,
}

impl Edited {
    async fn open(gateway: &Arc<Gateway>, model: u64, edits: Vec<Edit>, step: Option<TimeStep>) -> Result<Arc<Self>> {
        let record = gateway.numbered_model(ModelId(model)).await?;
        let (layout, rows, rhs) = tokio::try_join!(
            gateway.layout(ModelId(model)),
            gateway.pinned(record.rows, record.id),
            gateway.pinned(record.rhs, record.id)
        )?;
        Ok(Arc::new(Self { gateway: gateway.clone(), layout, rows, rhs, has_flows: record.has_flows, edits, step }))
    }

    fn editor(&self) -> Result<Editor<'_>> {
        Ok(Editor::new(&self.layout, &self.edits, self.step.as_ref())?)
    }

    /// A layered model's night with the edits made to its recharge and wells.
    async fn edited_night(self: &Arc<Self>, block: BlockId, intake: Arc<Intake>, night: Night) -> Result<Night> {
        if !self.editor()?.may_change_supply(block) {
            return Ok(night);
        }
        let (outline, this) = (self.gateway.outline(self.rows.blob(block)).await?, self.clone());
        blocking(move || Ok(intake.edited(night, &this.layout, &outline.ids, &this.editor()?.changes_to_rhs(block))?))
            .await
    }

    /// The model's own night, edited. It has none unless it is layered and its coefficients are its store's.
    async fn own_night(self: &Arc<Self>, block: BlockId) -> Result<Option<(Arc<Intake>, Night)>> {
        if self.layout.origin.is_none() {
            return Ok(None);
        }
        let intake = match self.gateway.intake(self.rows.blob(block)).await {
            Err(error) if error == Intake::absent().into() => return Ok(None),
            intake => intake?,
        };
        let night = intake.stored_night(self.gateway.blob(self.rhs.blob(block)).await?)?;
        Ok(Some((intake.clone(), self.edited_night(block, intake, night).await?)))
    }

    async fn stored(&self, block: BlockId) -> Result<(Bytes, Bytes)> {
        tokio::try_join!(self.gateway.blob(self.rows.blob(block)), self.gateway.blob(self.rhs.blob(block)))
    }

    /// A block's stored rows, and an editor that knows all that they say of their fixed heads.
    fn open_rows(&self, rows: &Bytes) -> Result<(Patch, Editor<'_>)> {
        let patch = Patch::decode(rows.clone())?;
        let intake = self.layout.origin.as_ref().and_then(|_| Intake::of(rows).ok());
        let fixed = intake.and_then(|intake| intake.fixed_heads(&self.layout, &patch.ids));
        let fixed = fixed.or_else(|| Some(FixedHeads::of(rows)?.0));
        Ok((patch, self.editor()?.with_fixed_heads(fixed)))
    }

    async fn model(self: Arc<Self>, block: BlockId, spared_pins: Arc<[u64]>) -> Result<(Vec<Bytes>, Option<Reach>)> {
        let (rows, rhs) = self.stored(block).await?;
        blocking(move || {
            let (patch, editor) = self.open_rows(&rows)?;
            let editor = editor.with_spared_pins(&spared_pins);
            let b = StoredRhs::decode(rhs.clone(), patch.stored_rows()).map(|rhs| rhs.values);
            editor.check_faces(&patch, b.as_deref().unwrap_or(&[]))?;
            let edited = match editor.rows(&patch)? {
                Some(edited) if self.layout.is_aquifer => InactiveRows::of(&rows, &rhs)?.encode_with(&edited),
                Some(edited) => editor.encode(&edited),
                None => rows,
            };
            Ok((vec![edited, rhs], editor.reach(&patch)))
        })
        .await
    }

    /// The values of a block's stored rows before a time step that follows this result.
    async fn past(self: Arc<Self>, block: BlockId, outline: &Outline, result: &Reader) -> Result<Vec<f64>> {
        let result = result.on_patch(block, outline).await?;
        if !self.editor()?.is_of_aquifer() {
            return Ok(result);
        }
        let (rows, rhs) = self.stored(block).await?;
        blocking(move || {
            let (patch, editor) = self.open_rows(&rows)?;
            let b = StoredRhs::decode(rhs, patch.stored_rows()).map(|rhs| rhs.values);
            Ok(editor.past(&patch, b.as_deref().unwrap_or(&[]), result)?)
        })
        .await
    }

    async fn rhs(self: Arc<Self>, block: BlockId, night: Option<Gallery>, past: Option<&Reader>) -> Result<Vec<Bytes>> {
        let layout = self.layout.clone();
        let outline = match blocking(move || Ok(Outline::of_tile(&layout, block))).await? {
            Some(outline) => outline,
            None => self.gateway.outline(self.rows.blob(block)).await?,
        };
        let past = if let Some(past) = past { Some(self.clone().past(block, &outline, past).await?) } else { None };
        // Most edits to `b` need no rows, so these are read only if they must be.
        let mut rows = None;
        if self.editor()?.may_change_supply(block) {
            match self.own_night(block).await? {
                Some((intake, night)) => {
                    let stepped = move || {
                        let values = self.editor()?.stepped(&outline.ids, night.rhs().into(), past.as_deref())?;
                        Ok(match (intake.suits(&night), &self.step) {
                            (true, None) if night.has_edited_wells() => intake.stored(&night),
                            (true, _) => values.bytes().clone(),
                            (false, Some(_)) => StoredRhs::encode(&values, night.pumps(), &[], None),
                            (false, None) => intake.stored(&night),
                        })
                    };
                    return Ok(vec![blocking(stepped).await?]);
                }
                None => rows = Some(self.gateway.blob(self.rows.blob(block)).await?),
            }
        }
        let stored = if night.is_none() { self.gateway.blob(self.rhs.blob(block)).await? } else { Bytes::new() };
        blocking(move || {
            let rhs = night
                .map(|night| night.rhs(&self.layout, block))
                .or_else(|| Some(StoredRhs::decode(stored, outline.ids.len())?.values));
            let (editor, rhs) = (self.editor()?, rhs.as_deref().unwrap_or(&[]));
            rows.map_or(Ok(()), |rows| editor.check_against_rows(&Patch::decode(rows)?, rhs))?;
            Ok(vec![editor.rhs(block, &outline.ids, rhs, past.as_deref())?.bytes().clone()])
        })
        .await
    }
}

/// A stored layered model, and what one job takes from Zarr in place of its own.
struct Forcer {
    edited: Arc<Edited>,
    stresses: Stresses,
    marks: Vec<IslandMark>,
    /// What the blocks' variations have shown.
    found: Mutex<Made>,
}

impl Forcer {
    async fn open(gateway: &Arc<Gateway>, forced: Forced, edits: Vec<Edit>) -> Result<Arc<Self>> {
        let Forced { grown, model, departure, marks } = forced;
        let edited = Edited::open(gateway, model, edits, None).await?;
        let layout = crate::client::grown(edited.layout.clone(), grown.as_deref());
        let unrecorded = || StatedUnits { are_unrecorded: true, ..StatedUnits::default() }.into();
        let units = gateway.units_of(ModelId(model)).await?.unwrap_or_else(unrecorded);
        let stresses = blocking(move || Ok(Stresses::open(&layout, &departure, &units)?));
        let stresses = stresses.map_err(|error| gateway.locate_in(&edited.layout, error));
        Ok(Arc::new(Self { stresses: stresses.await?, edited, marks, found: Mutex::default() }))
    }

    /// Adds what was found and what was read from the store for the blocks with these hashes.
    async fn vouch(self: Arc<Self>, hashes: BTreeMap<BlockId, Vec<Hash>>) -> Result<Made> {
        let found = std::mem::take(&mut *self.found.lock().await);
        let timetable = self.stresses.timetable();
        blocking(move || Ok(Made { hashes, timetable, readings: self.stresses.readings()?, ..found })).await
    }

    async fn night(self: &Arc<Self>, block: BlockId) -> Result<(Arc<Intake>, Night)> {
        let (Edited { gateway, layout, rows, .. }, this) = (&*self.edited, self.clone());
        let locate = |error| gateway.locate_in(layout, error);
        if !self.stresses.may_vary_rows() {
            let intake = gateway.intake(rows.blob(block)).await?;
            let night = move || Ok((intake.clone(), intake.night(&this.edited.layout, block, &this.stresses)?));
            return blocking(night).await.map_err(locate);
        }
        check_room(layout, block)?;
        let rows = gateway.patch(rows.blob(block)).await?;
        let varied = move || Ok(this.stresses.varied(&this.edited.layout, &rows, &this.marks)?);
        let (intake, night, loose_pieces) = blocking(varied).await.map_err(locate)?;
        let mut found = self.found.lock().await;
        found.loose_pieces.insert(block, loose_pieces);
        found.marks_of_matrices.extend(night.variation.as_ref().and_then(|it| Some((block, it.mark()?))));
        Ok((intake.into(), night))
    }

    async fn rhs(self: Arc<Self>, block: BlockId) -> Result<Vec<Bytes>> {
        let (intake, night) = self.night(block).await?;
        let night = self.edited.edited_night(block, intake.clone(), night).await?;
        let night = if self.edited.has_flows { night } else { night.without_items() };
        blocking(move || Ok(vec![intake.stored(&night)])).await
    }
}
