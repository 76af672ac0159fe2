//! Routes that list the wells that got less than they asked for.

use axum::{
    Extension, Json,
    extract::{Path, State},
};
use freewheel_layered::FailingWell;
use freewheel_model::{
    JobRows, Slab, StoredRhs,
    groundwater::{Outlets, Withdrawal},
};
use freewheel_protocol::ModelId;
use utoipa_axum::routes;

use super::{Routes, Worker, reading::read_in_turn};
use crate::{
    Client, Error, Reader, Result, blocking,
    json::{BlockShortfall, ShortWell, Shortfall, Which},
};

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(shortfall)).routes(routes!(block_shortfall))
}

/// The wells that got less than they asked for. At most 100,000 are listed.
#[utoipa::path(post, path = "/v1/jobs/{job}/shortfall", tag = "results", params(("job" = u64, Path)),
    responses((status = 200, body = Shortfall)))]
async fn shortfall(
    State(gateway): Worker,
    Extension(client): Extension<Client>,
    Path(job): Path<u64>,
) -> Result<Json<Shortfall>> {
    let read = async |reader: Reader| reader.shortfall(Shortfall::MOST_LISTED).await;
    Ok(Json(read_in_turn(&client, &gateway.surveys, job, Which::default(), read).await?))
}

/// Those of one block.
#[utoipa::path(post, path = "/v1/shortfalls", tag = "transfer",
    request_body(content = Object, content_type = "application/json"), responses((status = 200, body = Shortfall)))]
async fn block_shortfall(State(gateway): Worker, Json(of): Json<BlockShortfall>) -> Result<Json<Shortfall>> {
    let _turn = gateway.makings.acquire().await;
    let layout = gateway.layout(ModelId(of.model)).await?;
    let misfit = move || Error::invalid(format!("a vector does not fit the rows of block {}", of.rows.block));
    let intake = if layout.origin.is_some() { Some(gateway.intake(of.rows).await?) } else { None };
    let (rows, rhs) = tokio::try_join!(gateway.patch(of.rows), gateway.blob(of.rhs))?;
    let pumps = blocking(move || {
        let (patch, rhs) = JobRows::of(&rows, rhs)?;
        let of_matrix = || Outlets::of_pumps(&patch, &patch.pumps());
        let pumps = intake.as_ref().map_or_else(of_matrix, |intake| intake.pump_outlets(&patch, &rhs));
        Ok((pumps.ok_or_else(misfit)?, intake.and(rhs.annex)))
    });
    let (pumps, mut annex) = pumps.await?;
    if pumps == Outlets::default() {
        return Ok(Json(Shortfall::default()));
    }
    let heads = Slab::<f64>::from_bytes(gateway.blob(of.heads).await?);
    let short = blocking(move || heads.and_then(|heads| pumps.short_wells(&heads)).ok_or_else(misfit)).await?;
    if short.is_empty() {
        return Ok(Json(Shortfall::default()));
    }
    let ids = gateway.outline(of.rows).await?.ids;
    if annex.is_none() && layout.origin.is_some() {
        let (loaded, rows) = (gateway.loaded_rhs(of.model, of.rows.block).await?, ids.len());
        annex = blocking(move || Ok(StoredRhs::decode(loaded, rows).and_then(|it| it.annex))).await?;
    }
    let short = FailingWell::all(short, annex.as_deref());
    let well = |FailingWell { withdrawal: Withdrawal { point, boundary, asked, got }, well, name }| {
        let unknown = *ids.get(point as usize).ok_or_else(misfit)?;
        Ok(ShortWell { well, name, ..ShortWell::new(&layout, unknown, boundary, asked, got) })
    };
    Ok(Json(Shortfall::of(short.into_iter().map(well).collect::<Result<_>>()?).listing(of.most)))
}
