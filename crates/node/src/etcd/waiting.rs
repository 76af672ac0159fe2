//! Why this process's worker waits for an operator before it can start, so that clients can be told.

use std::sync::LazyLock;

use tokio::sync::watch;

static WHY_WAITING: LazyLock<watch::Sender<Option<String>>> = LazyLock::new(watch::Sender::default);

/// Has the reason for as long as the worker waits for its cluster to be founded or upgraded.
pub fn why_waiting() -> watch::Receiver<Option<String>> {
    WHY_WAITING.subscribe()
}

/// The reason stands until this is dropped.
pub(super) struct Waiting(());

impl Waiting {
    pub fn because(reason: String) -> Self {
        tracing::warn!("{reason}");
        WHY_WAITING.send_replace(Some(reason));
        Self(())
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        WHY_WAITING.send_replace(None);
    }
}
