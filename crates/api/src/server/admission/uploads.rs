//! Receiving requests' bodies within a budget.
//!
//! Bytes are counted as they arrive, so a client that stalls holds only what it has sent. When the budget is used up, the
//! others are not read. One of them at a time may overdraw it, so that half-received bodies cannot wait for each other.

use std::time::Duration;

use axum::body::Body;
use bytes::Bytes;
use futures::TryStreamExt;
use tokio::{
    sync::{Semaphore, SemaphorePermit, watch},
    time::{Instant, sleep_until, timeout},
};

use super::SMALL_BYTES;
use crate::{Error, Result};

const SILENCE_LIMIT: Duration = Duration::from_secs(120);
/// While others wait for its memory, an upload is given up once it is this far behind the least rate.
const GRACE: Duration = Duration::from_secs(3);
const LEAST_BYTES_PER_S: f64 = 20e3;

pub(super) struct Uploads {
    budget: Semaphore,
    overdraft: Semaphore,
    /// How many wait for either.
    waiting: watch::Sender<usize>,
}

/// What one body takes of the budget.
#[derive(Default)]
pub(super) struct Held<'a> {
    bytes: Option<SemaphorePermit<'a>>,
    overdraft: Option<SemaphorePermit<'a>>,
}

struct Waiting<'a>(&'a watch::Sender<usize>);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

impl Uploads {
    pub fn new(budget_bytes: usize) -> Self {
        let budget = Semaphore::new(budget_bytes.min(u32::MAX as usize));
        Self { budget, overdraft: Semaphore::new(1), waiting: watch::Sender::new(0) }
    }

    pub async fn receive(&self, body: Body, most_bytes: usize) -> Result<(Bytes, Held<'_>)> {
        let (mut chunks, mut received, mut length) = (body.into_data_stream(), Vec::new(), 0);
        let (mut held, mut due) = (Held::default(), Instant::now() + GRACE);
        loop {
            let chunk = tokio::select! {
                biased;
                chunk = timeout(SILENCE_LIMIT, chunks.try_next()) => chunk.ok(),
                () = self.wanted_after(due), if length > SMALL_BYTES => None,
            };
            let chunk = chunk.ok_or_else(|| Error::unavailable("the rest of the body did not arrive in time"))?;
            let Some(chunk) = chunk.map_err(|why| Error::unavailable(format!("the request broke off: {why}")))? else {
                return Ok((if received.len() == 1 { received.remove(0) } else { received.concat().into() }, held));
            };
            length += chunk.len();
            if length > most_bytes {
                return Err(Error::invalid(format!(
                    "the body is longer than the {most_bytes} bytes that this worker takes"
                )));
            }
            due += Duration::from_secs_f64(chunk.len() as f64 / LEAST_BYTES_PER_S);
            if length > SMALL_BYTES && held.overdraft.is_none() {
                let asked_at = Instant::now();
                self.charge(&mut held, chunk.len() as u32).await;
                due += asked_at.elapsed();
            }
            due = due.min(Instant::now() + GRACE);
            received.push(chunk);
        }
    }

    async fn charge<'a>(&'a self, held: &mut Held<'a>, bytes: u32) {
        let mut more = self.budget.try_acquire_many(bytes).ok();
        if more.is_none() {
            self.waiting.send_modify(|count| *count += 1);
            let _waiting = Waiting(&self.waiting);
            tokio::select! {
                biased;
                permit = self.budget.acquire_many(bytes) => more = permit.ok(),
                permit = self.overdraft.acquire() => held.overdraft = permit.ok(),
            }
        }
        match (&mut held.bytes, more) {
            (Some(bytes), Some(more)) => bytes.merge(more),
            (bytes, more) => *bytes = bytes.take().or(more),
        }
    }

    async fn wanted_after(&self, due: Instant) {
        sleep_until(due).await;
        _ = self.waiting.subscribe().wait_for(|&count| count > 0).await;
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures::{StreamExt, future::join_all, stream};

    use super::*;

    const CHUNK_BYTES: usize = 100_000;

    fn chunks(count: usize) -> impl futures::Stream<Item = Result<Bytes, Infallible>> {
        stream::iter(0..count).then(async |_| {
            tokio::task::yield_now().await;
            Ok(Bytes::from(vec![7; CHUNK_BYTES]))
        })
    }

    #[tokio::test]
    async fn bodies_that_together_overfill_the_budget_all_arrive() {
        let uploads = Uploads::new(5 * CHUNK_BYTES);
        let receive =
            async |_| uploads.receive(Body::from_stream(chunks(10)), usize::MAX).await.map(|(it, _)| it.len());
        assert_eq!(join_all((0..20).map(receive)).await, vec![Ok(10 * CHUNK_BYTES); 20]);
    }

    #[tokio::test]
    async fn a_stalled_body_gives_way_to_one_that_needs_its_memory() {
        let uploads = Uploads::new(2 * CHUNK_BYTES);
        let receive = async |body| uploads.receive(body, usize::MAX).await.is_ok();
        let stalled = receive(Body::from_stream(chunks(5).chain(stream::pending())));
        let later = async {
            tokio::time::sleep(Duration::from_millis(50)).await;
            receive(Body::from_stream(chunks(5))).await
        };
        assert_eq!(tokio::join!(stalled, later), (false, true));
    }
}
