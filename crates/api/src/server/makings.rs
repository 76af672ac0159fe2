//! The route by which a worker makes blocks from a recipe, and stores them as if a client had sent them.

use std::sync::Arc;

use axum::{Extension, Json, extract::State};
use bytes::Bytes;
use freewheel_model::{BlockId, Edit, Editor, Gallery, Hash, Layout, Outline, Patch, Slab, TimeStep};
use freewheel_protocol::{BlobName, DatasetId, ModelId, WorkerId};
use futures::{StreamExt, TryFutureExt, TryStreamExt, future::try_join_all, stream};
use utoipa_axum::routes;

use super::{Gateway, Routes, Worker};
use crate::{
    Client, Error, Reader, Result, blocking,
    client::Assembly,
    json::{Making, Pinned, Recipe},
};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(make))
}

/// Makes and stores some blocks of reserved datasets. Answers with their hashes, by block and then by dataset.
#[utoipa::path(post, path = "/v1/makings", tag = "transfer",
    request_body(content = Object, content_type = "application/json"), responses((status = 200, body = Vec<Vec<String>>)))]
async fn make(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Json(Making { recipe, datasets, blocks }): Json<Making>,
) -> Result<Json<Vec<Vec<Hash>>>> {
    let batch = Batch { gateway: &gateway, datasets, blocks };
    match recipe {
        Recipe::Model { model, edits, step } => {
            let edited = Edited::open(&gateway, model, edits, step).await?;
            batch.each(&edited.layout, |block| edited.clone().model(block)).await
        }
        Recipe::Rhs { model, gallery, edits, step } => {
            let (step, before) = step.unzip();
            let edited = Edited::open(&gateway, model, edits, step).await?;
            let past = client.result_to_follow(before, &edited.layout).await?;
            let gallery = gallery.map(|name| name.parse::<Gallery>()).transpose()?;
            gallery.as_ref().map_or(Ok(()), |gallery| gallery.fits(&edited.layout))?;
            batch.each(&edited.layout, |block| edited.clone().rhs(block, gallery.clone(), past.as_ref())).await
        }
        Recipe::Layered(layout) => {
            layout.validate()?;
            let make = async {
                let assembly = Assembly::open(&client, layout.clone()).await?;
                batch.each(&layout, |block| assembly.clone().block(block).map_ok(Vec::from)).await
            };
            make.await.map_err(|error| if layout.sites.len() > 1 { gateway.locate(error) } else { error })
        }
    }
}

/// The blocks that one request asks for, each with its mirror.
struct Batch<'a> {
    gateway: &'a Gateway,
    datasets: Vec<u64>,
    blocks: Vec<(BlockId, Option<WorkerId>)>,
}

impl Batch<'_> {
    /// `make` gives a block's bytes in each dataset.
    async fn each<F: Future<Output = Result<Vec<Bytes>>>>(
        &self,
        layout: &Layout,
        make: impl Fn(BlockId) -> F,
    ) -> Result<Json<Vec<Vec<Hash>>>> {
        let one = async |(block, mirror): (BlockId, _)| {
            if block.index() >= layout.blocks.len() {
                return Err(Error::invalid(format!("the model has no block {block}")));
            }
            let _turn = self.gateway.makings.acquire().await;
            let made = self.datasets.iter().zip(make(block).await?);
            try_join_all(Vec::from_iter(made.map(|(&dataset, bytes)| self.save(dataset, block, bytes, mirror)))).await
        };
        let blocks: Vec<_> = self.blocks.iter().copied().map(one).collect();
        stream::iter(blocks).buffered(Gateway::MAKINGS).try_collect().await.map(Json)
    }

    async fn save(&self, dataset: u64, block: BlockId, bytes: Bytes, mirror: Option<WorkerId>) -> Result<Hash> {
        let hashed = bytes.clone();
        let hash = blocking(move || Ok(Hash::of(&hashed))).await?;
        self.gateway.handle.save(BlobName { dataset: DatasetId(dataset), block, hash }, bytes, mirror).await?;
        Ok(hash)
    }
}

/// A stored model, and the edits to it.
struct Edited {
    gateway: Arc<Gateway>,
    layout: Arc<Layout>,
    rows: Pinned,
    rhs: Pinned,
    edits: Vec<Edit>,
    step: Option<TimeStep>,
}

impl Edited {
    async fn open(gateway: &Arc<Gateway>, model: u64, edits: Vec<Edit>, step: Option<TimeStep>) -> Result<Arc<Self>> {
        let record = gateway.remembered_model(&model.to_string()).await?;
        let (layout, rows, rhs) =
            tokio::try_join!(gateway.layout(ModelId(model)), gateway.pinned(record.rows), gateway.pinned(record.rhs))?;
        Ok(Arc::new(Self { gateway: gateway.clone(), layout, rows, rhs, edits, step }))
    }

    fn editor(&self) -> Result<Editor<'_>> {
        Ok(Editor::new(&self.layout, &self.edits, self.step.as_ref())?)
    }

    async fn model(self: Arc<Self>, block: BlockId) -> Result<Vec<Bytes>> {
        let (rows, rhs) =
            tokio::try_join!(self.gateway.blob(self.rows.blob(block)), self.gateway.blob(self.rhs.blob(block)))?;
        blocking(move || {
            let edited = self.editor()?.rows(&Patch::decode(rows.clone())?)?;
            Ok(vec![edited.map_or(rows, |patch| patch.encode()), rhs])
        })
        .await
    }

    async fn rhs(self: Arc<Self>, block: BlockId, night: Option<Gallery>, past: Option<&Reader>) -> Result<Vec<Bytes>> {
        let layout = self.layout.clone();
        let outline = match blocking(move || Ok(Outline::of_tile(&layout, block))).await? {
            Some(outline) => outline,
            None => self.gateway.outline(self.rows.blob(block)).await?,
        };
        let past = if let Some(past) = past { Some(past.on_patch(block, &outline).await?) } else { None };
        let stored = if night.is_none() { self.gateway.blob(self.rhs.blob(block)).await? } else { Bytes::new() };
        blocking(move || {
            let rhs = night.map(|night| night.rhs(&self.layout, block)).or_else(|| Slab::from_bytes(stored));
            let edited = self.editor()?.rhs(block, &outline.ids, rhs.as_deref().unwrap_or(&[]), past.as_deref())?;
            Ok(vec![edited.bytes().clone()])
        })
        .await
    }
}
