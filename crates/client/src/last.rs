//! Finding the job that `--from-job last` means.

pub use freewheel_protocol::Among;

use super::{Call, Client, escaped};
use crate::Result;

impl Client {
    /// See [`Catalog::last_certified`](freewheel_protocol::Catalog::last_certified).
    pub async fn last_certified(&self, model: &str, among: Among) -> Result<Option<u64>> {
        self.ask(Call::get(format!("/v1/models/{}/last", escaped(model))).query([("among", among)])).await
    }
}
