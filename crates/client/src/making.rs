//! Having datasets made where they will lie, and reviewing what their makers have found before anything is recorded.

use std::{collections::BTreeSet, sync::Arc};

use freewheel_layered::results::Timetable;
use freewheel_model::{BlockId, Hash, Layout, Reach, groundwater::IslandMark};
use freewheel_node::containment::Suspect;
use freewheel_protocol::{ModelId, Product, Refusal};
use futures::future::{BoxFuture, try_join_all};
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::{
    Call, Client, Progress, ReadBy,
    assembly::{islands, marking, warn_of_islands},
    derived::Label,
    homes::{REHOUSING, between_looks},
    pinning::Sources,
};
use crate::{
    Error, ErrorKind, Result,
    json::{BeginLoad, FinishLoad, Loading, Made, Making, Model, Pinned, Place, Recipe},
};

/// A way to ask the coordinator.
pub trait Maker: Sync {
    /// One try.
    fn make(&self, making: Making) -> BoxFuture<'_, Result<Made>>;
}

impl Maker for Client {
    fn make(&self, making: Making) -> BoxFuture<'_, Result<Made>> {
        Box::pin(async move { self.ask_once(&Call::post("/v1/makings", &making).slow()).await })
    }
}

/// `N` datasets that one recipe makes together.
pub(super) struct Preparation<'a, const N: usize> {
    client: &'a Client,
    pub maker: &'a dyn Maker,
    layout: &'a Layout,
    product: Product,
    recipe: &'a Recipe,
    /// Its readings are those that have yet to be [held](Self::hold_to) against their stores' hashes.
    made: Made,
}

impl<'a, const N: usize> Preparation<'a, N> {
    pub fn new(client: &'a Client, layout: &'a Layout, product: Product, recipe: &'a Recipe) -> Self {
        Self { client, maker: client, layout, product, recipe, made: Made::default() }
    }

    /// Has every block made that the cluster does not have. Called again, it replaces those lost with their worker.
    pub async fn fulfil(&mut self) -> Result<[Pinned; N]> {
        let (mut patience, mut refused_at) = (self.client.patience(), None);
        while let Err(error) = self.round().await {
            let may_be_rehoused =
                error.kind == ErrorKind::Storage && refused_at.get_or_insert_with(Instant::now).elapsed() < REHOUSING;
            patience.endure(if may_be_rehoused { Error::unavailable(error) } else { error }).await?;
        }
        let blocks = |at: usize| self.made.hashes.values().map(|hashes| hashes[at]).collect();
        Ok(std::array::from_fn(|at| Pinned { dataset: self.made.datasets[at], blocks: blocks(at) }))
    }

    /// The marks of the islands that its blocks make, if there are any, and the blocks that those meet.
    pub fn own_islands(&mut self) -> Option<(Vec<IslandMark>, BTreeSet<BlockId>)> {
        let islands = islands(std::mem::take(&mut self.made.loose_pieces));
        Some(marking(self.layout, &islands)).filter(|(marks, _)| !marks.is_empty())
    }

    /// Has some blocks made again, by a recipe that would give the others as they are.
    pub async fn remake(&mut self, recipe: &'a Recipe, blocks: &BTreeSet<BlockId>) -> Result<[Pinned; N]> {
        self.recipe = recipe;
        self.made.hashes.retain(|block, _| !blocks.contains(block));
        self.fulfil().await
    }

    /// The mark of the matrix that a forcing gives its job, unless that is the model's.
    pub fn matrix(&self) -> Option<u64> {
        // With their blocks' numbers, since the same change to another block may have the same mark.
        let hash = Hash::of(json!(self.made.marks_of_matrices).to_string().as_bytes());
        hash.0.first_chunk().copied().map(u64::from_le_bytes).filter(|_| self.varied_blocks() > 0)
    }

    pub fn varied_blocks(&self) -> u32 {
        self.made.marks_of_matrices.len() as u32
    }

    pub fn timetable(&self) -> Option<Timetable> {
        self.made.timetable.clone()
    }

    /// To be called after [`Self::fulfil`], and before what was made is recorded.
    pub async fn hold_to(&mut self, sources: &Sources) -> Result<()> {
        self.client.hold(&std::mem::take(&mut self.made.readings), sources, self.layout, ReadBy::Workers).await
    }

    async fn round(&mut self) -> Result<()> {
        if self.made.datasets.is_empty() {
            return self.make(None).await;
        }
        match self.missing_blocks().await {
            Ok(blocks) if blocks.is_empty() => Ok(()),
            Ok(blocks) => self.make(Some(blocks)).await,
            // The coordinator can tell better what has happened.
            Err(error) => self.make(Some(BTreeSet::new())).await.and(Err(error)),
        }
    }

    async fn missing_blocks(&self) -> Result<BTreeSet<BlockId>> {
        let places = self.made.datasets.iter().map(|&dataset| self.client.places_to_upload(self.layout, dataset));
        let places = try_join_all(Vec::from_iter(places)).await?;
        let is_held = |block: BlockId| {
            let holds = |(places, &hash): (&Vec<Place>, _)| places[block.index()].has(hash);
            self.made.hashes.get(&block).is_some_and(|hashes| places.iter().zip(hashes).all(holds))
        };
        Ok(self.layout.block_ids().filter(|&block| !is_held(block)).collect())
    }

    async fn make(&mut self, blocks: Option<BTreeSet<BlockId>>) -> Result<()> {
        let (product, recipe, asker) = (self.product.clone(), self.recipe.clone(), Suspect::asker());
        let made = self.maker.make(Making { product, recipe, blocks: blocks.clone(), asker }).await?;
        let is_as_asked = made.hashes.keys().copied().eq(blocks.unwrap_or_else(|| self.layout.block_ids().collect()));
        if !is_as_asked || made.datasets.len() != N || made.hashes.values().any(|hashes| hashes.len() != N) {
            return Err(Error::unavailable("the workers made something else"));
        } else if !self.made.datasets.is_empty() && made.datasets != self.made.datasets {
            return Err(Refusal::UploadExpired.into());
        }
        self.made.include(made);
        Ok(())
    }
}

impl Client {
    /// What a worker has kept of its findings, because they were too long to be sent with the hashes.
    pub async fn findings_at(&self, api: &str, name: &str) -> Result<Made> {
        self.json_from(api, &Call::post("/v1/makings/findings", &name).slow()).await
    }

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
        let (loading, layout): (Loading, _) = (self.ask(Call::post("/v1/loads", begin)).await?, &begin.layout);
        let mut preparation = Preparation::new(self, layout, Product::Model(ModelId(loading.model)), recipe);
        let mut made = tokio::select! {
            made = preparation.fulfil() => made?,
            never = self.show_progress(layout, loading.rows, progress) => match never {},
        };
        progress.0(layout.blocks.len(), layout.blocks.len());
        let islands = islands(std::mem::take(&mut preparation.made.loose_pieces));
        // No block can tell by itself which pins the system needs, so those that lack some are made again once that is known.
        let (marks, mut marked_blocks) = marking(layout, &islands);
        let marked = if let Recipe::Model { model, edits, step, .. } = recipe {
            let spared_pins = Reach::pins_to_spare(&preparation.made.reaches);
            (!spared_pins.is_empty()).then(|| Recipe::Model {
                model: *model,
                edits: edits.clone(),
                step: step.clone(),
                spared_pins,
            })
        } else {
            let source =
                || if let Recipe::Layered(source, _) = recipe { source.clone() } else { Arc::new(layout.clone()) };
            (!marks.is_empty()).then(|| Recipe::Layered(source(), marks))
        };
        if let Some(recipe) = &marked {
            preparation.hold_to(sources).await?;
            marked_blocks.extend(preparation.made.reaches.keys());
            made = preparation.remake(recipe, &marked_blocks).await?;
        }
        let mut patience = None;
        loop {
            let [rows, rhs] = made.map(Some);
            preparation.hold_to(sources).await?;
            let finish = Call::post(format!("/v1/loads/{}/finish", loading.model), &FinishLoad { rows, rhs });
            match self.ask_once(&finish).await {
                // A worker may have died with the only copy of a block.
                Err(error) => patience.get_or_insert_with(|| self.patience()).endure(error).await?,
                Ok(model) => return Ok(Model { warning: warn_of_islands(layout, &islands), ..model }),
            }
            made = preparation.fulfil().await?;
        }
    }

    async fn show_progress(&self, layout: &Layout, rows: u64, progress: &Progress) -> std::convert::Infallible {
        loop {
            sleep(between_looks(layout)).await;
            if let Ok(places) = self.places_to_upload(layout, rows).await {
                progress.0(places.iter().filter(|place| !place.copies.is_empty()).count(), places.len());
            }
        }
    }
}
