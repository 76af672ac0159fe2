//! The routes by which workers write a result as Zarr, and give each other the pieces of chunks.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Extension, Json,
    body::Body,
    extract::{DefaultBodyLimit, State},
};
use freewheel_layered::Opened;
use freewheel_model::{Slab, Tile};
use freewheel_node::MAX_BLOB_BYTES;
use freewheel_protocol::ModelId;
use futures::{FutureExt, TryFutureExt};
use utoipa_axum::routes;

use super::{Gateway, Routes, Worker, blocks::row_ids, guard::still_contained};
use crate::{
    Client, Error, Result, blocking,
    json::{ExportOrder, ExportPart, Extent, GetPieces, Picked, Runs, Which, Written},
};

/// After this long an order begins no more chunks, and gives the rest back. So other orders get a turn, and a worker's death
/// undoes little.
const SHIFT: Duration = Duration::from_secs(5);

pub(super) fn routes() -> Routes {
    // A state's record lists every chunk of every variable, and every well.
    Routes::new().routes(routes!(export)).layer(DefaultBodyLimit::max(MAX_BLOB_BYTES)).routes(routes!(pieces))
}

/// Does one part of writing a result as Zarr. The bodies are private to a release of Freewheel.
#[utoipa::path(post, path = "/v1/exports", tag = "transfer",
    request_body(content = Object, content_type = "application/json"),
    responses((status = 200, content_type = "application/octet-stream", body = String)))]
async fn export(State(gateway): Worker, Extension(client): Extension<Client>, Json(order): Json<ExportOrder>) -> Body {
    // A client asks a second worker if the first is slow to begin its answer, and a chunk should have one writer. So the
    // answer begins at once, and its body says how the work went.
    let outcome =
        still_contained(carry_out(gateway.clone(), client, order)).map_err(move |error| gateway.locate(error));
    Body::from_stream(outcome.map(|outcome| Ok::<_, Infallible>(serde_json::json!(outcome).to_string())).into_stream())
}

async fn carry_out(gateway: Arc<Gateway>, client: Client, order: ExportOrder) -> Result<Written> {
    let ExportOrder { mut export, model, nonce, site, part } = order;
    let layout = gateway.layout(ModelId(model)).await?;
    if layout.grid != Some(export.grid) {
        return Err(Error::invalid("the export does not fit the model's grid"));
    }
    export.check()?;
    if let Some(user) = client.user_name() {
        export.make_own(user);
    }
    match part {
        ExportPart::Begin => client.log(format_args!("asks to begin the store {:?}", export.store)),
        ExportPart::Finish { .. } => client.log(format_args!("asks to finish the store {:?}", export.store)),
        _ => {}
    }
    let here = &gateway.handle.config().site;
    // A worker that holds a spare can stand in for another site only if the two share their place.
    if let Some(site) = site.filter(|site| site != here) {
        let seen = export.clone();
        if nonce == 0 || blocking(move || Ok(seen.survey()?)).await?.1 != nonce {
            return Err(Error::unavailable(format!(
                "no worker at {site} answers, to write its part of {}",
                export.store
            )));
        }
    }
    let nothing = Written { site: export.is_by_site.then(|| here.clone()), ..Written::default() };
    match part {
        ExportPart::Survey => {
            let ((has_state, nonce), sites) =
                blocking(move || Ok((export.survey()?, export.recorded_sites()?))).await?;
            Ok(Written { has_state, nonce, sites, ..nothing })
        }
        ExportPart::Begin => {
            let begin = move || {
                client.user_name().map_or(Ok(()), |_| export.check_stands_alone())?;
                Ok(Written { nonce: export.begin(&layout)?, ..nothing })
            };
            blocking(begin).await
        }
        ExportPart::Check => {
            let store = export.store.clone();
            match blocking(move || Ok(export.check_place().and_then(|()| export.job_in_doubt())?)).await? {
                Some(job) if !gateway.is_an_unwanted_step(model, job).await? => Err(Error::invalid(format!(
                    "the last time of {store} may have been asked for, and nothing is ever written over; keep the same \
                     steps as before, or give another store"
                ))),
                _ => Ok(nothing),
            }
        }
        ExportPart::Open { state, vector, previous, has_written_the_rest } => {
            let opened =
                blocking(move || Ok(export.open(nonce, (state, vector), &previous, has_written_the_rest)?)).await?;
            Ok(Written { has_state: opened == Opened::Never, comes_last: opened == Opened::Last, ..nothing })
        }
        ExportPart::Chunks { job, snapshot, state, groups } => {
            let mut corners = BTreeSet::new();
            let is_new_chunk = |it: &Tile| export.has_chunk(it) && corners.insert((it.rows.start, it.columns.start));
            if !groups.iter().flatten().all(is_new_chunk) {
                return Err(Error::invalid("each tile must be a chunk of the export, and be named once"));
            }
            let reader = client.reader(job, Which { snapshot: Some(snapshot), ..Which::default() }).await?;
            let vector = export.source(reader.hash());
            let writer = blocking(move || Ok(export.writer(nonce, state, vector)?)).await?;
            let _turn = gateway.windows.acquire().await;
            reader.write_chunks(writer, groups, Instant::now() + SHIFT, gateway.handle.threads()).await
        }
        ExportPart::Record { state, vector, record } => {
            blocking(move || Ok(export.record(nonce, state, vector, record).map(|()| nothing)?)).await
        }
        ExportPart::Finish { expected } => {
            blocking(move || Ok(export.finish(nonce, &layout, &expected).map(|()| nothing)?)).await
        }
    }
}

/// A tile's values in some windows. The bodies are private to a release of Freewheel.
#[utoipa::path(post, path = "/v1/pieces", tag = "transfer",
    request_body(content = Object, content_type = "application/json"),
    responses((status = 200, content_type = "application/octet-stream", body = String)))]
async fn pieces(State(gateway): Worker, Json(get): Json<GetPieces>) -> Result<Vec<u8>> {
    let _turn = gateway.turns.acquire().await;
    let values = gateway.blob(get.values).map_ok(Slab::<f64>::from_bytes);
    let (ids, values) = tokio::try_join!(row_ids(&gateway, get.rows, Extent::Own), values)?;
    let values = values.filter(|values| values.len() == ids.len() && ids.last() < Some(&get.grid.cells()));
    let values = values.ok_or(Error::invalid("the vector does not fit the rows, or they the grid"))?;
    blocking(move || {
        // A block's own rows are in order, so each row of the grid is one stretch of them.
        let position = |row, column| ids.partition_point(|&id| id < get.grid.top(row, column));
        let [first, last] = [ids.first(), ids.last()].map(|id| id.map_or(0, |&id| get.grid.cell(id).0));
        let (own, mut left) = (Tile { rows: first..last + 1, ..get.grid.whole() }, ids.len());
        let piece = |window: &Tile| {
            let Tile { rows, columns } = window.intersection(&own);
            let lines = rows
                .filter(|_| !columns.is_empty())
                .map(|row| position(row, columns.start)..position(row, columns.end));
            let (ids, values): (Vec<_>, Vec<_>) = lines.map(|line| (&ids[line.clone()], &values[line])).unzip();
            let (ids, values) = (ids.concat(), values.concat());
            // So no answer is larger than the block.
            left = left.checked_sub(ids.len()).ok_or_else(|| Error::invalid("the windows must not overlap"))?;
            Ok(Picked(Runs::of(&ids), Slab::from(values).bytes().clone()))
        };
        postcard::to_stdvec(&get.windows.iter().map(piece).collect::<Result<Vec<_>>>()?).map_err(Error::invalid)
    })
    .await
}
