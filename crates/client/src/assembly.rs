//! Making a layered model's blocks from its Zarr store, wherever that can be read.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
};

use bytes::Bytes;
use freewheel_layered::{Aquifer, Departure, Intake, Reading, Stored, Stresses, Window, results::Timetable};
use freewheel_model::{
    BlockId, Forcing, Layout, Origin,
    groundwater::{IslandMark, LoosePiece},
};

use super::{Client, Reader};
use crate::{Error, Result, blocking, json::LoosePieces};

pub struct Assembly {
    aquifer: Aquifer,
    pub layout: Arc<Layout>,
    /// If the right-hand side is to start from a job's heads: those, and the stresses of its time step.
    past: Option<(Reader, Stresses)>,
    marks: Vec<IslandMark>,
    /// Of the blocks that have been made.
    loose_pieces: Mutex<LoosePieces>,
    intakes: Mutex<BTreeMap<BlockId, Arc<Intake>>>,
}

impl Assembly {
    pub async fn open(client: &Client, layout: Arc<Layout>, marks: Vec<IslandMark>) -> Result<Arc<Self>> {
        let past = client.result_to_follow(origin(&layout)?.after, &layout).await?;
        blocking(move || {
            let origin = origin(&layout)?;
            let aquifer = Aquifer::reopen(origin)?;
            let step = Departure { forcing: origin.step.map(Forcing::TimeStep), ..Departure::default() };
            let past = past
                .map(|past| Stresses::open(&layout, &step, &Default::default()).map(|stresses| (past, stresses)))
                .transpose()?;
            Ok(Arc::new(Self {
                aquifer,
                layout,
                past,
                marks,
                loose_pieces: Mutex::default(),
                intakes: Mutex::default(),
            }))
        })
        .await
    }

    /// The block's rows and its right-hand side.
    pub async fn block(self: Arc<Self>, block: BlockId) -> Result<[Bytes; 2]> {
        let this = self.clone();
        let Stored { rows, rhs, loose_pieces, intake } =
            blocking(move || Ok(Window::read(&this.aquifer, &this.layout, block)?.stored(&this.marks)?)).await?;
        self.loose_pieces.lock().expect("no panic holds it").insert(block, loose_pieces);
        let intake = Arc::new(intake);
        // That of a time step is large, and serves no step whose boundaries or length differ.
        if origin(&self.layout)?.step.is_none() {
            self.intakes.lock().expect("no panic holds it").insert(block, intake.clone());
        }
        let Some((past, _)) = &self.past else { return Ok([rows, rhs]) };
        let this = self.clone();
        let outline = blocking(move || Ok(this.aquifer.outline(&this.layout, block)?)).await?;
        let heads = past.on_patch(block, &outline).await?;
        blocking(move || {
            let (_, stresses) = self.past.as_ref().expect("it was just there");
            let rhs = intake
                .night(&self.layout, block, stresses)?
                .after_heads(&intake, &heads)
                .map(|night| intake.stored(&night));
            let misfit = || Error::conflict("the heads before this step do not fit its model; load the model again");
            Ok([rows, rhs.ok_or_else(misfit)?])
        })
        .await
    }

    /// Of the stores from which its blocks have been made.
    pub async fn readings(self: Arc<Self>) -> Result<Vec<Reading>> {
        blocking(move || {
            let of_step = self.past.as_ref().map(|(_, stresses)| stresses.readings()).transpose()?;
            Ok([self.aquifer.readings()?, of_step.unwrap_or_default()].concat())
        })
        .await
    }

    pub fn take_intake(&self, block: BlockId) -> Option<Arc<Intake>> {
        self.intakes.lock().expect("no panic holds it").remove(&block)
    }

    pub fn take_loose_pieces(&self) -> LoosePieces {
        std::mem::take(&mut self.loose_pieces.lock().expect("no panic holds it"))
    }
}

/// The islands that the loose pieces of all the blocks make, the largest first.
pub(super) fn islands(pieces: LoosePieces) -> Vec<LoosePiece> {
    LoosePiece::islands(pieces.into_values().flatten().collect())
}

/// The marks of some islands, and the blocks that must be made again with them.
pub(super) fn marking(layout: &Layout, islands: &[LoosePiece]) -> (Vec<IslandMark>, BTreeSet<BlockId>) {
    let marks = Vec::from_iter(islands.iter().filter_map(LoosePiece::mark));
    let is_met = |&block: &BlockId| {
        let stored = layout.tile(block).map(|(grid, own)| grid.around(own, layout.overlap));
        stored.is_some_and(|tile| marks.iter().any(|mark| mark.meets(&tile)))
    };
    let blocks = layout.block_ids().filter(is_met).collect();
    (marks, blocks)
}

/// What to tell the user if the equations leave some cells' level open.
pub(super) fn warn_of_islands(layout: &Layout, islands: &[LoosePiece]) -> Option<String> {
    // Those that are drained would take water well enough.
    let islands = Vec::from_iter(islands.iter().filter(|island| !island.is_drained()));
    let (largest, cells) = (islands.first()?, islands.iter().map(|island| island.cells).sum::<u64>());
    let place = layout.origin.as_ref().map(|_| layout.describe(largest.first_cell))?;
    let groups = if islands.len() == 1 {
        "one group, which".into()
    } else {
        format!("{} groups, of which the largest", islands.len())
    };
    Some(format!(
        "nothing holds the level of the water in {cells} of the active cells, so they will stay near their \
         initial_head, or there will be no solution if they get water. They lie in {groups} begins at {place}. \
         Give them a boundary, or make them inactive"
    ))
}

/// The store of a stored model, for its coordinates and its times.
pub(super) async fn reopen_grid(origin: &Origin) -> Result<Aquifer> {
    let origin = origin.clone();
    blocking(move || Ok(Aquifer::reopen_grid(&origin)?)).await
}

pub fn origin(layout: &Layout) -> Result<&Origin> {
    let origin = layout.origin.as_ref().filter(|_| layout.grid.is_some());
    origin
        .ok_or(Error::invalid("this model was not loaded from Zarr, so it has no coordinates and no kinds of boundary"))
}

/// The times that a model was loaded with. If later ones have been mended, those that its `store` was surveyed with.
pub async fn recorded_times(layout: Arc<Layout>, store: Option<&Origin>) -> Result<Timetable> {
    let layout = super::grown(layout, store);
    let origin = origin(&layout)?.clone();
    let times = reopen_grid(&origin).await?.timetable();
    match layout.legend.times.and_then(|digest| times.vouched_for(digest)) {
        Some(times) => Ok(times),
        None if store.is_some() => blocking(move || Ok(Aquifer::reopen(&origin)?.timetable())).await,
        None => Err(Error::conflict("the store's times are not on record; load it again under another name")),
    }
}

/// Of a transient model as it was first loaded.
pub async fn count_steps(layout: &Layout) -> Result<usize> {
    let origin = origin(layout)?;
    let steps = if origin.step == Some(0) { reopen_grid(origin).await?.steps() } else { 0 };
    if steps == 0 { Err(Error::invalid("this model has no time steps")) } else { Ok(steps) }
}
