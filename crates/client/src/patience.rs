//! How long a client goes on trying, and how it pauses between tries.

use std::time::Duration;

use freewheel_protocol::Refusal;
use tokio::time::{Instant, sleep};

use super::{Client, DEFAULT_PATIENCE};
use crate::{Error, ErrorKind, Result};

pub(super) struct Patience {
    /// See [`Client::awaiting_moves`].
    on_a_move: Option<fn(&str)>,
    limit: Duration,
    since: Instant,
    has_failed: bool,
    pause: Duration,
    /// The latest two errors that differ, the later first.
    errors: [Option<String>; 2],
    /// The highest version that errors have [named](Error::unconfirmed_version).
    unconfirmed: Option<u64>,
}

impl Patience {
    const FIRST_PAUSE: Duration = Duration::from_millis(2);
    const LONGEST_PAUSE: Duration = Duration::from_millis(200);
    /// No more of the first try counts. One that took longer was at work, or hung where another worker may not.
    const LONGEST_FIRST_TRY: Duration = Duration::from_secs(10);

    pub fn new(limit: Duration) -> Self {
        Self {
            on_a_move: None,
            limit,
            since: Instant::now(),
            has_failed: false,
            pause: Self::FIRST_PAUSE,
            errors: Default::default(),
            unconfirmed: None,
        }
    }

    /// Something got through.
    pub fn renew(&mut self) {
        *self = Self { on_a_move: self.on_a_move, ..Self::new(self.limit) };
    }

    /// Pauses before another try, or gives the error back if there is to be none.
    pub async fn endure(&mut self, error: Error) -> Result<()> {
        if !error.is_passing() {
            return Err(error);
        }
        // A job whose record goes on changing is at work, however far the disks are behind.
        let unconfirmed = self.unconfirmed.max(error.unconfirmed_version());
        if self.unconfirmed.is_some() && unconfirmed > self.unconfirmed {
            self.renew();
        }
        self.unconfirmed = unconfirmed;
        if let Some(tell) = self.on_a_move.filter(|_| error.promises_a_move() && self.limit >= DEFAULT_PATIENCE) {
            let why = error.message.trim_end_matches(Refusal::WILL_MOVE);
            tell(&format!("{why}Waiting for it to return, or for the cluster to move the model"));
            self.on_a_move = Some(|_| {});
            self.since = Instant::now();
        }
        if !std::mem::replace(&mut self.has_failed, true) {
            self.since += self.since.elapsed().saturating_sub(Self::LONGEST_FIRST_TRY);
        }
        if self.errors[0] != Some(error.to_string()) {
            self.errors = [Some(error.to_string()), self.errors[0].take()];
        }
        if self.since.elapsed() >= self.limit {
            // The last try may have gone to a worker that is down, which says nothing of why the others refuse.
            let before = self.errors[1].as_ref().map(|error| format!(". Before that: {error}")).unwrap_or_default();
            let seconds = self.since.elapsed().as_secs_f64();
            return Err(Error::unavailable(format!("gave up after {seconds:.0} s: {error}{before}")));
        }
        tracing::debug!("trying again: {error}");
        sleep(self.pause).await;
        self.pause = (self.pause * 2).min(Self::LONGEST_PAUSE);
        Ok(())
    }
}

impl Client {
    pub(super) fn patience(&self) -> Patience {
        Patience { on_a_move: self.on_a_move, ..Patience::new(self.patience) }
    }

    /// The wait for a model to be moved away from a lost site then uses up no patience, unless that is shorter than usual.
    pub fn awaiting_moves(self, tell_why: fn(&str)) -> Self {
        Self { on_a_move: Some(tell_why), ..self }
    }

    /// Tries again after each error that may pass, as long as its patience lasts.
    pub async fn persist<T, F: Future<Output = Result<T>>>(&self, attempt: impl Fn() -> F) -> Result<T> {
        let mut patience = self.patience();
        loop {
            match attempt().await {
                Err(error) => patience.endure(error).await?,
                outcome => return outcome,
            }
        }
    }

    /// An upload is forgotten with the coordinator that knew of it, and must then be begun again.
    pub async fn until_uploaded<T, F: Future<Output = Result<T>>>(&self, upload: impl Fn() -> F) -> Result<T> {
        let mut restarts = None;
        loop {
            match upload().await {
                Err(error) if error.kind == ErrorKind::UploadExpired => self.begin_again(&mut restarts, error).await?,
                outcome => return outcome,
            }
        }
    }

    /// Pauses before an upload is begun again. Patience counts from the first time that it had to be.
    pub(super) async fn begin_again(&self, restarts: &mut Option<Patience>, cause: Error) -> Result<()> {
        restarts.get_or_insert_with(|| self.patience()).endure(Error::unavailable(cause)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_client_that_gives_up_tells_more_than_its_last_try() {
        let mut patience = Patience::new(Duration::MAX);
        for error in ["no room", "unreachable"] {
            patience.endure(Error::unavailable(error)).await.unwrap();
        }
        patience.limit = Duration::ZERO;
        let error = patience.endure(Error::unavailable("unreachable")).await.unwrap_err();
        assert!(error.to_string().ends_with("unreachable. Before that: no room"), "{error}");
    }

    #[tokio::test]
    async fn a_job_is_waited_for_only_while_its_unconfirmed_version_rises() {
        let mut patience = Patience::new(Duration::from_secs(60));
        for (version, goes_on) in [(3, true), (4, true), (9, true), (8, false), (9, false)] {
            let error = Error::from(Refusal::Unwitnessed).with_unconfirmed_version(version);
            assert_eq!(patience.endure(error).await.is_ok(), goes_on, "{version}");
            patience.since -= Duration::from_secs(61);
        }
    }

    #[tokio::test]
    async fn a_first_try_that_outlasts_all_patience_is_followed_by_another() {
        let (mut patience, error) = (Patience::new(Duration::from_secs(60)), Error::unavailable(""));
        patience.since -= Duration::from_secs(240);
        assert!(patience.endure(error.clone()).await.is_ok());
        patience.since -= Duration::from_secs(60);
        assert!(patience.endure(error).await.is_err());
    }
}
