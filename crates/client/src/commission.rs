//! Having datasets made where they will lie. The client sends each home a recipe, and gets back only hashes.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_layered::{Reading, results::Timetable};
use freewheel_model::{BlockId, Hash, Layout, Reach, groundwater::IslandMark};
use freewheel_node::containment::Suspect;
use futures::{StreamExt, future::try_join_all, stream};
use serde_json::json;

use super::{
    Call, Client, Progress, ReadBy,
    assembly::{islands, marking, warn_of_islands},
    derived::Label,
    homes::Homes,
    pinning::Sources,
    upload::Reservation,
};
use crate::{
    Error, Result,
    json::{BeginLoad, FinishLoad, Loading, LoosePieces, Made, Making, Model, Pinned, Place, Recipe},
};

/// No bulk passes through the client, so only its sockets limit this.
const HOMES_AT_ONCE: usize = 256;

/// `N` datasets that one recipe makes together.
pub(super) struct Commission<'a, const N: usize> {
    reservation: &'a Reservation,
    recipe: &'a Recipe,
    datasets: [u64; N],
    homes: Homes<'a>,
    made: BTreeMap<BlockId, Vec<Hash>>,
    loose_pieces: LoosePieces,
    reaches: BTreeMap<BlockId, Reach>,
    marks_of_matrices: BTreeMap<BlockId, u64>,
    /// See [`Made::timetable`].
    pub timetable: Option<Timetable>,
    /// Those that have yet to be [held](Self::hold_to) against their stores' hashes.
    readings: Vec<Reading>,
}

impl<'a, const N: usize> Commission<'a, N> {
    pub fn new(reservation: &'a Reservation, recipe: &'a Recipe, datasets: [u64; N]) -> Self {
        Self {
            reservation,
            recipe,
            datasets,
            homes: Homes::new(reservation, datasets[0]),
            made: BTreeMap::new(),
            loose_pieces: LoosePieces::new(),
            reaches: BTreeMap::new(),
            marks_of_matrices: BTreeMap::new(),
            timetable: None,
            readings: Vec::new(),
        }
    }

    /// Has every block made that the cluster does not have. Called again, it replaces those lost with their worker.
    pub async fn fulfil(&mut self, progress: &Progress) -> Result<[Pinned; N]> {
        let mut patience = self.reservation.client.patience();
        loop {
            let before = self.made.len();
            match self.round(progress).await {
                Ok(()) => break,
                Err(error) if error.is_passing() && self.made.len() > before => patience.renew(),
                Err(error) if error.is_of_a_deletion() => return Err(self.reservation.explain(error).await),
                Err(error) => patience.endure(error).await?,
            }
            self.reservation.check().await?;
        }
        let blocks = |at: usize| self.made.values().map(|hashes| hashes[at]).collect();
        Ok(std::array::from_fn(|at| Pinned { dataset: self.datasets[at], blocks: blocks(at) }))
    }

    /// The marks of the islands that its blocks make, if there are any, and the blocks that those meet.
    pub fn own_islands(&mut self) -> Option<(Vec<IslandMark>, BTreeSet<BlockId>)> {
        let islands = islands(std::mem::take(&mut self.loose_pieces));
        Some(marking(&self.reservation.layout, &islands)).filter(|(marks, _)| !marks.is_empty())
    }

    /// Has some blocks made again, by a recipe that would give the others as they are.
    pub async fn remake(&mut self, recipe: &'a Recipe, blocks: &BTreeSet<BlockId>) -> Result<[Pinned; N]> {
        self.recipe = recipe;
        self.made.retain(|block, _| !blocks.contains(block));
        self.fulfil(&Progress::default()).await
    }

    /// The mark of the matrix that a forcing gives its job, unless that is the model's.
    pub fn matrix(&self) -> Option<u64> {
        // With their blocks' numbers, since the same change to another block may have the same mark.
        let hash = Hash::of(json!(self.marks_of_matrices).to_string().as_bytes());
        hash.0.first_chunk().copied().map(u64::from_le_bytes).filter(|_| !self.marks_of_matrices.is_empty())
    }

    pub fn varied_blocks(&self) -> u32 {
        self.marks_of_matrices.len() as u32
    }

    /// To be called after [`Self::fulfil`], and before what was made is recorded.
    pub async fn hold_to(&mut self, sources: &Sources) -> Result<()> {
        let Reservation { client, layout, .. } = self.reservation;
        client.hold(&std::mem::take(&mut self.readings), sources, layout, ReadBy::Workers).await
    }

    async fn round(&mut self, progress: &Progress) -> Result<()> {
        let Reservation { client, layout, .. } = self.reservation;
        let mut places = try_join_all(self.datasets.map(|dataset| self.reservation.places(dataset))).await?;
        self.homes.go_round_failures(&mut places[0])?;
        let is_held = |block: BlockId| {
            let holds = |(places, hash): (&Vec<Place>, _)| places[block.index()].has(hash);
            self.made.get(&block).is_some_and(|hashes| places.iter().zip(hashes.iter().copied()).all(holds))
        };
        let (mut batches, mut left) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for block in layout.block_ids().filter(|&block| !is_held(block)) {
            let (Place { home, mirror, .. }, site) = (&places[0][block.index()], layout.site_of(block));
            let homeless = || Error::unavailable(format!("no worker at {site} can take block {block}"));
            batches.entry(home.clone().ok_or_else(homeless)?).or_default().push((block, *mirror));
            left += 1;
        }

        let (recipe, datasets, homes) = (self.recipe, self.datasets, &self.homes);
        let order = |(home, blocks): (String, Vec<_>)| async move {
            let (asker, head_start) = (Suspect::asker(), client.head_start.clone());
            let making = Making { recipe: recipe.clone(), datasets: datasets.into(), blocks, asker, head_start };
            let call = Call::post("/v1/makings", &making).slow();
            let made: Made = homes.ask(&home, client.json_from(&home, &call)).await?;
            if !made.hashes.iter().map(Vec::len).eq(making.blocks.iter().map(|_| N)) {
                return Err(Error::unavailable(format!("{home} made something else")));
            }
            Ok((making.blocks, made))
        };
        let orders: Vec<_> = batches.into_iter().map(order).collect();
        let (mut orders, mut outcome) = (stream::iter(orders).buffer_unordered(HOMES_AT_ONCE), Ok(()));
        let round = async {
            while let Some(made) = orders.next().await {
                match made {
                    Ok((blocks, Made { hashes, loose_pieces, reaches, marks_of_matrices, timetable, readings })) => {
                        self.timetable = timetable;
                        left -= blocks.len();
                        blocks.iter().for_each(|(block, _)| _ = self.marks_of_matrices.remove(block));
                        self.marks_of_matrices.extend(marks_of_matrices);
                        self.made.extend(blocks.into_iter().map(|(block, _)| block).zip(hashes));
                        self.reaches.extend(reaches);
                        self.loose_pieces.extend(loose_pieces);
                        self.readings.extend(readings);
                    }
                    Err(error) if error.is_passing() => outcome = Err(error),
                    Err(error) => return Err(error),
                }
                progress.0(layout.blocks.len() - left, layout.blocks.len());
            }
            outcome
        };
        homes.watch_over(&places[0], round).await
    }
}

impl Client {
    /// Stores a model whose rows and right-hand side the workers make.
    pub async fn store_made(
        &self,
        label: &Label,
        layout: Layout,
        recipe: &Recipe,
        sources: &Sources,
        progress: &Progress,
    ) -> Result<Model> {
        let begin = label.begin(layout);
        self.until_uploaded(|| self.store_made_once(&begin, recipe, sources, progress)).await
    }

    async fn store_made_once(
        &self,
        begin: &BeginLoad,
        recipe: &Recipe,
        sources: &Sources,
        progress: &Progress,
    ) -> Result<Model> {
        let call = Call::post("/v1/loads", begin);
        let loading: Loading = self.ask(call.clone()).await?;
        let layout = begin.layout.clone().into();
        let reservation = Reservation { client: self.clone(), layout, call, answer: json!(loading) };
        let mut commission = Commission::new(&reservation, recipe, [loading.rows, loading.rhs]);
        let mut made = commission.fulfil(progress).await?;
        let islands = islands(std::mem::take(&mut commission.loose_pieces));
        // No block can tell by itself which pins the system needs, so those that lack some are made again once that is known.
        let (marks, marked_blocks) = marking(&reservation.layout, &islands);
        let marked = if let Recipe::Model { model, edits, step, .. } = recipe {
            let spared_pins = Reach::pins_to_spare(&commission.reaches);
            (!spared_pins.is_empty()).then(|| Recipe::Model {
                model: *model,
                edits: edits.clone(),
                step: step.clone(),
                spared_pins,
            })
        } else {
            let source = if let Recipe::Layered(source, _) = recipe { source } else { &reservation.layout };
            (!marks.is_empty()).then(|| Recipe::Layered(source.clone(), marks))
        };
        if let Some(recipe) = &marked {
            commission.hold_to(sources).await?;
            commission.recipe = recipe;
            commission
                .made
                .retain(|block, _| !marked_blocks.contains(block) && !commission.reaches.contains_key(block));
            made = commission.fulfil(progress).await?;
        }
        let mut patience = None;
        loop {
            let [rows, rhs] = made.map(Some);
            commission.hold_to(sources).await?;
            let finish = Call::post(format!("/v1/loads/{}/finish", loading.model), &FinishLoad { rows, rhs });
            match self.ask_once(&finish).await {
                // A worker may have died with the only copy of a block.
                Err(error) => patience.get_or_insert_with(|| self.patience()).endure(error).await?,
                Ok(model) => return Ok(Model { warning: warn_of_islands(&begin.layout, &islands), ..model }),
            }
            made = commission.fulfil(progress).await?;
        }
    }
}
