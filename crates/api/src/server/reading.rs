//! Reading a result for a client, of which a worker does only so much at once.

use super::gateway::PATIENCE;
use crate::{Client, Reader, Result, advancing::Turns, json::Which};

/// The turn is given up between tries. Otherwise a few reads that wait for a lost site would hold up all others.
pub(super) async fn read_in_turn<T, F: Future<Output = Result<T>>>(
    client: &Client,
    turns: &Turns,
    job: u64,
    which: Which,
    read: impl Fn(Reader) -> F,
) -> Result<T> {
    let hasty = client.clone().with_patience(PATIENCE);
    let attempt = || async {
        let _turn = turns.acquire().await;
        read(hasty.reader(job, which).await?).await
    };
    client.persist(attempt).await
}
