//! Sending a worker's large blobs one after another for each of its cores, and not all at once.
//!
//! At a job's end every worker copies each of its blocks to a different peer. Sent together, that is over a hundred
//! streams from each machine. They arrive no sooner, and they overflow the queues that tallies and heartbeats share.

use std::{pin::pin, time::Duration};

use tokio::{sync::Semaphore, time::timeout};

/// A smaller blob costs only its round trip, so it goes at once.
const LEAST_BYTES: usize = 256 << 10;
/// A blob that leaves more slowly than this goes on, but no longer holds up the next. Its peer may have stalled.
const LEAST_BYTES_PER_S: f64 = 6e6;
/// The peer has been told that the blob is coming, and will not wait for ever.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

pub struct Turns(Semaphore);

impl Turns {
    pub fn new(at_once: usize) -> Self {
        Self(Semaphore::new(at_once))
    }

    /// Returns once all that are waiting now have had their turn.
    pub async fn let_others_go(&self) {
        timeout(LONGEST_WAIT, self.0.acquire()).await.ok();
    }

    /// Runs the sending of so many bytes, once it is their turn.
    pub async fn take<T>(&self, bytes: usize, sending: impl Future<Output = T>) -> T {
        let mut sending = pin!(sending);
        if bytes >= LEAST_BYTES
            && let Ok(_turn) = timeout(LONGEST_WAIT, self.0.acquire()).await
            && let Ok(outcome) = timeout(Duration::from_secs_f64(bytes as f64 / LEAST_BYTES_PER_S), &mut sending).await
        {
            return outcome;
        }
        sending.await
    }
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::pending};

    use tokio::task::yield_now;

    use super::*;

    #[tokio::test]
    async fn large_blobs_take_turns_and_small_ones_do_not() {
        for (bytes, most) in [(1 << 30, 1), (1 << 10, 2)] {
            let (turns, under_way) = (Turns::new(1), Cell::new(0));
            let send = || {
                turns.take(bytes, async {
                    under_way.set(under_way.get() + 1);
                    yield_now().await;
                    under_way.replace(under_way.get() - 1)
                })
            };
            let (first, second) = tokio::join!(send(), send());
            assert_eq!(first.max(second), most);
        }
    }

    #[tokio::test]
    async fn a_stalled_blob_gives_up_its_turn() {
        let turns = Turns::new(1);
        tokio::select! {
            biased;
            () = turns.take(LEAST_BYTES, pending()) => unreachable!("it never ends"),
            turn = timeout(4 * LONGEST_WAIT, turns.0.acquire()) => assert!(turn.is_ok()),
        }
    }
}
