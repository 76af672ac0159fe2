//! What the workers read so that a simulation can go on from what has been: the history of its store, and heads to start from.

use std::sync::Arc;

use axum::{Json, extract::State};
use bytes::Bytes;
use freewheel_layered::{Change, Reading, SavedHeads};
use freewheel_model::{BlockId, Layout, Origin, Outline, Slab, Span, Tile, Zone};
use freewheel_protocol::ModelId;
use utoipa_axum::routes;

use super::{Gateway, Routes, Worker};
use crate::{
    Client, Error, Reader, Result, blocking,
    client::{Chronicle, read_history},
    json::{Past, Pinned, Which},
};

/// So many of a job's heads are read at a time.
const VALUES_AT_ONCE: usize = 1 << 18;

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(history))
}

/// Digests of what one window of a transient Zarr store holds at each time. It is private to a release of Freewheel.
#[utoipa::path(post, path = "/v1/histories", tag = "transfer",
    request_body(content = Object, content_type = "application/json"), responses((status = 200, body = Object)))]
async fn history(State(gateway): Worker, Json(asked): Json<(Origin, Tile, bool)>) -> Result<Json<Chronicle>> {
    let _turn = gateway.makings.acquire().await;
    read_history(asked.0, asked.1, asked.2).await.map(Json).map_err(|error| gateway.locate(error))
}

/// Makes the blocks of a vector from heads that lie elsewhere.
pub(super) struct Copier {
    gateway: Arc<Gateway>,
    pub layout: Arc<Layout>,
    rows: Pinned,
    source: Source,
    name: String,
}

enum Source {
    Job(Box<Reader>),
    Store(Arc<SavedHeads>),
}

impl Copier {
    pub async fn open(
        gateway: &Arc<Gateway>,
        client: &Client,
        model: u64,
        past: Past,
        changes: Vec<Change>,
    ) -> Result<Self> {
        let record = gateway.numbered_model(ModelId(model)).await?;
        let (layout, rows) = tokio::try_join!(gateway.layout(record.id), gateway.pinned(record.rows, record.id))?;
        let origin =
            layout.origin.clone().ok_or_else(|| Error::invalid("only a model from Zarr can start from heads"))?;
        let (name, source) = match past {
            Past::Job(job) => (format!("job {job}"), Source::Job(client.reader(job, Which::default()).await?.into())),
            Past::Store(path) => {
                (path.clone(), Source::Store(blocking(move || Ok(SavedHeads::open(&path, &origin)?.into())).await?))
            }
            Past::InitialHeads => {
                let layout = layout.clone();
                (
                    origin.store,
                    Source::Store(blocking(move || Ok(SavedHeads::initial(&layout, &changes)?.into())).await?),
                )
            }
        };
        Ok(Self { gateway: gateway.clone(), layout, rows, source, name })
    }

    pub async fn block(&self, block: BlockId) -> Result<Vec<Bytes>> {
        let (grid, tile) = self.layout.tile(block).ok_or_else(|| Error::invalid("this model is not a grid"))?;
        let (tile, layout, name) = (tile.clone(), self.layout.clone(), self.name.clone());
        let (heads, outline) =
            tokio::try_join!(self.window(&tile, grid.layers), self.gateway.outline(self.rows.blob(block)))?;
        blocking(move || {
            let Outline { ids, own_rows, .. } = outline;
            let head = |&id: &u64| {
                let [row, column, layer] = <[u32; 3]>::from(grid.cell(id));
                let place =
                    (row - tile.rows.start) as usize * tile.columns.len() + (column - tile.columns.start) as usize;
                let lack = || {
                    Error::invalid(format!(
                        "{name} has no head at {}, which is active",
                        layout.describe([row, column, layer])
                    ))
                };
                Some(heads[place * grid.layers as usize + layer as usize])
                    .filter(|head| head.is_finite())
                    .ok_or_else(lack)
            };
            let values = ids[..own_rows].iter().map(head).collect::<Result<Vec<f64>>>()?;
            Ok(vec![Slab::from(values).bytes().clone()])
        })
        .await
    }

    /// By row, then column, then layer.
    async fn window(&self, tile: &Tile, layers: u32) -> Result<Vec<f64>> {
        let reader = match &self.source {
            Source::Job(reader) => reader,
            Source::Store(store) => {
                let (store, tile) = (store.clone(), tile.clone());
                return blocking(move || Ok(store.window(&tile)?)).await;
            }
        };
        let (mut heads, rows_at_once) = (Vec::new(), (VALUES_AT_ONCE / (tile.columns.len() * layers as usize)).max(1));
        let span = |start: u32, end: u32| Some(Span::Between(start.into(), end.into()));
        for first in tile.rows.clone().step_by(rows_at_once) {
            let row = span(first, tile.rows.end.min(first + rows_at_once as u32));
            let zone = Zone { row, column: span(tile.columns.start, tile.columns.end), layer: None, unknown: None };
            heads.extend(reader.zones_with_nan(&[zone]).await?);
        }
        Ok(heads)
    }

    /// Of the store, if it has read one.
    pub async fn readings(&self) -> Result<Vec<Reading>> {
        let Source::Store(store) = &self.source else { return Ok(Vec::new()) };
        let store = store.clone();
        blocking(move || Ok(store.readings()?)).await
    }
}
