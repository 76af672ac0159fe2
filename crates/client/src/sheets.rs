//! Getting [sheets](freewheel_layered::Sheet) to the workers that make their blocks' forcings.
//!
//! A sheet goes to a holder of its block's rows, by choice the home. Any other maker looks for it among those.

use std::sync::Arc;

use axum::http::Method;
use bytes::Bytes;
use freewheel_model::{BlockId, Hash, Layout};

use super::{Call, Client, holders::Holders};
use crate::{
    Error, Result, blocking, hedge,
    json::{Hashed, Pinned, PutSheet},
};

const PATH: &str = "/v1/sheets";

pub struct SheetHolders {
    rows: Holders,
    pub(super) layout: Arc<Layout>,
}

impl SheetHolders {
    pub fn new(client: &Client, layout: &Arc<Layout>, rows: Pinned) -> Result<Self> {
        Ok(Self { rows: Holders::new(client, layout, rows)?, layout: layout.clone() })
    }

    pub(super) async fn send(&self, block: BlockId, hash: Hash, sheet: Bytes, replaces: Option<Hash>) -> Result<()> {
        let call = Call::new(Method::PUT, PATH).query(PutSheet { replaces }).bulk(sheet);
        let accept = move |answer: Bytes| (serde_json::from_slice::<Hashed>(&answer).ok()?.hash == hash).then_some(());
        self.rows.ask_home_first(block, &call, accept).await
    }

    /// Each holder is asked once, since its client can send it again sooner than a lost one would be back.
    pub async fn fetch(&self, block: BlockId, hash: Hash) -> Result<Bytes> {
        if block.index() >= self.layout.blocks.len() {
            return Err(Error::invalid(format!("the model has no block {block}")));
        }
        let (call, holders) = (Call::get(PATH).query(Hashed { hash }).bulk(Bytes::new()), self.rows.of(block).await?);
        let ask = async |api: &String| {
            let bytes = self.rows.client.bytes_from(api, &call).await.map_err(Error::unavailable)?;
            blocking(move || if Hash::of(&bytes) == hash { Ok(bytes) } else { Err(Error::unavailable("")) }).await
        };
        hedge::first_success(Vec::from_iter(holders.iter().map(&ask))).await.map_err(|_| Error::lost_sheet())
    }
}
