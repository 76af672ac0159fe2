//! Giving up work that stands still, and no other. It is the worker that does so, since only it can tell.

use std::{future::poll_fn, pin::pin, time::Duration};

use freewheel_layered::{Occupation, Occupied, Pulse};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::sleep,
};

use crate::{Error, Result};

/// After this long a worker's way to a store or to its disk is taken to hang, and the client turns to another.
const LONGEST_STILLNESS: Duration = Duration::from_secs(240);

pub async fn while_advancing<T>(work: impl Future<Output = T>) -> Result<T> {
    within(LONGEST_STILLNESS, work).await
}

async fn within<T>(limit: Duration, work: impl Future<Output = T>) -> Result<T> {
    let (pulse, mut work) = (Pulse::default(), pin!(work));
    let standstill = async {
        while let Some(left) = limit.checked_sub(pulse.stillness()) {
            sleep(left).await;
        }
        let seconds = limit.as_secs();
        Error::unavailable(format!("the work has not advanced for {seconds} s; a store or a disk may hang"))
    };
    tokio::select! {
        biased;
        outcome = poll_fn(|context| pulse.enter(|| work.as_mut().poll(context))) => Ok(outcome),
        error = standstill => Err(error),
    }
}

/// A semaphore whose holders may be slow, as those that use a store are. Waiting for them is not standing still.
pub struct Turns(Semaphore);

impl Turns {
    pub fn new(at_once: usize) -> Self {
        Self(Semaphore::new(at_once))
    }

    pub async fn acquire(&self) -> (SemaphorePermit<'_>, Occupied) {
        self.acquire_many(1).await
    }

    pub async fn acquire_many(&self, turns: u32) -> (SemaphorePermit<'_>, Occupied) {
        let _queueing = Pulse::occupy(Occupation::Queueing);
        (self.0.acquire_many(turns).await.expect("it is never closed"), Pulse::occupy(Occupation::HoldingATurn))
    }
}

#[cfg(test)]
mod tests {
    use futures::future::{join, pending};

    use super::*;

    const LIMIT: Duration = Duration::from_millis(50);

    #[tokio::test]
    async fn slow_work_and_those_who_queue_behind_it_go_on_while_work_that_hangs_beside_them_is_given_up() {
        let turns = Turns::new(1);
        let slow = || async {
            let _occupations = (turns.acquire().await, Pulse::occupy(Occupation::Awaiting));
            sleep(4 * LIMIT).await;
        };
        let outcomes = tokio::join!(within(LIMIT, slow()), within(LIMIT, slow()), within(LIMIT, pending::<()>()));
        assert!(matches!(outcomes, (Ok(()), Ok(()), Err(_))), "{outcomes:?}");
    }

    #[tokio::test]
    async fn work_that_hangs_with_a_turn_is_not_excused_by_waiting_for_another() {
        let turns = Turns::new(1);
        let hang = || async {
            let _turn = turns.acquire().await;
            pending::<()>().await;
        };
        assert!(within(LIMIT, join(hang(), hang())).await.is_err());
    }
}
