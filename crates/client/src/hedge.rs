//! Hedged requests (Dean and Barroso 2013): a holder that is paused must not hold up a read.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};

use crate::{Error, Result};

const HEAD_START: Duration = Duration::from_millis(700);

/// Starts each attempt when the one before has failed or had its head start, and returns the first success.
pub async fn first_success<T>(attempts: Vec<impl Future<Output = Result<T>>>) -> Result<T> {
    let (mut waiting, mut running) = (attempts.into_iter(), FuturesUnordered::new());
    let mut failure = Error::unavailable("no worker that can be reached has a copy");
    loop {
        running.extend(waiting.next());
        match tokio::time::timeout(HEAD_START, running.next()).await {
            Ok(Some(Ok(value))) => return Ok(value),
            Ok(Some(Err(error))) if error.is_of_a_deletion() => return Err(error),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) => return Err(failure),
            Err(_) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, future};

    use super::*;

    #[tokio::test]
    async fn an_attempt_that_hangs_or_fails_does_not_hide_one_that_succeeds() {
        let attempts = vec![future::pending().boxed(), future::err(Error::invalid("")).boxed(), future::ok(7).boxed()];
        assert_eq!(first_success(attempts).await, Ok(7));
    }
}
