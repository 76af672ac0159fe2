//! Sending a range of a result in pieces, so that a slow reader makes the worker hold only what it will soon take.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use async_stream::try_stream;
use axum::{
    body::Body,
    http::header,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use freewheel_model::Slab;
use futures::stream::BoxStream;

use super::{Gateway, admission::Answers, guard::still_contained};
use crate::{Reader, Result};

const VALUE_BYTES: usize = size_of::<f64>();
const LEAST_PIECE_BYTES: usize = 128 << 10;
/// Each piece costs a read of its blocks, so one that is taken within this time is followed by a larger one.
const QUICK: Duration = Duration::from_millis(500);

/// The first piece is read before the answer begins, so that most failures get a status. A later one breaks the connection.
pub(super) async fn send(
    gateway: Arc<Gateway>,
    answers: Arc<Answers>,
    reader: Reader,
    mut rest: Range<u64>,
) -> Result<Response> {
    reader.check_range(&rest)?;
    let length = (rest.end - rest.start) * VALUE_BYTES as u64;
    let mut piece = read(&gateway, &reader, &rest, None, &answers).await?;
    let chunks: BoxStream<Result<Bytes>> = Box::pin(try_stream! {
        loop {
            let (began, mut sent_bytes) = (Instant::now(), 0);
            // What is displaced is simply read again.
            for chunk in answers.hold(piece).map_while(Result::ok) {
                sent_bytes += chunk.len();
                yield chunk;
            }
            rest.start += (sent_bytes / VALUE_BYTES) as u64;
            if rest.is_empty() {
                break;
            }
            let wanted_bytes = if began.elapsed() < QUICK { 4 * sent_bytes } else { sent_bytes };
            piece = still_contained(read(&gateway, &reader, &rest, Some(wanted_bytes), &answers)).await?;
        }
    });
    let headers =
        [(header::CONTENT_TYPE, "application/octet-stream".into()), (header::CONTENT_LENGTH, length.to_string())];
    Ok((headers, Body::from_stream(chunks)).into_response())
}

/// The start of the range: as much as is wanted, or as there is safe room for.
async fn read(
    gateway: &Gateway,
    reader: &Reader,
    range: &Range<u64>,
    wanted_bytes: Option<usize>,
    answers: &Answers,
) -> Result<Bytes> {
    let _turn = gateway.windows.acquire().await;
    let bytes = wanted_bytes.unwrap_or(0).min(answers.most_bytes()).max(answers.safe_bytes()).max(LEAST_PIECE_BYTES);
    let end = range.end.min(range.start + (bytes / VALUE_BYTES) as u64);
    Ok(Slab::from(reader.values(range.start..end).await?).bytes().clone())
}
