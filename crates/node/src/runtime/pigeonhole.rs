//! Where letters from workers of the same process wait. A newer one replaces an older, so there is always room.

use std::sync::Mutex;

use freewheel_protocol::Bundle;
use tokio::sync::Notify;

#[derive(Default)]
pub struct Pigeonhole {
    waiting: Mutex<Bundle>,
    bell: Notify,
}

impl Pigeonhole {
    pub fn put(&self, bundle: Bundle) {
        self.waiting.lock().unwrap().merge(bundle);
        self.bell.notify_one();
    }

    /// Returns once something has been put here since it last returned.
    pub async fn filled(&self) {
        self.bell.notified().await;
    }

    pub fn take(&self) -> Option<Bundle> {
        Some(std::mem::take(&mut *self.waiting.lock().unwrap())).filter(|bundle| !bundle.is_empty())
    }
}
