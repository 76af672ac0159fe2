//! Making a layered model's blocks from its Zarr store, wherever that can be read.

use std::sync::Arc;

use bytes::Bytes;
use freewheel_layered::{Aquifer, Window};
use freewheel_model::{BlockId, Layout, Origin};

use super::{Client, Reader};
use crate::{Error, Result, blocking};

pub(crate) struct Assembly {
    aquifer: Aquifer,
    layout: Arc<Layout>,
    /// The heads before a time step.
    past: Option<Reader>,
}

impl Assembly {
    /// `stresses` is a store whose recharge and wells replace the model's own.
    pub async fn open(client: &Client, layout: Arc<Layout>, stresses: Option<String>) -> Result<Arc<Self>> {
        let origin @ Origin { store, after, .. } = origin(&layout)?;
        let (aquifer, past) = tokio::try_join!(open(store), client.result_to_follow(*after, &layout))?;
        aquifer.check_origin(origin, stresses.is_none())?;
        let aquifer = match stresses.map(|store| (store, origin.clone())) {
            Some((store, origin)) => blocking(move || Ok(aquifer.under_stresses(&store, &origin)?)).await?,
            None => aquifer,
        };
        Ok(Arc::new(Self { aquifer, layout, past }))
    }

    /// The block's rows and its right-hand side.
    pub async fn block(self: Arc<Self>, block: BlockId) -> Result<[Bytes; 2]> {
        self.with_window(block, |window| {
            let (rows, rhs) = window.stored()?;
            Ok([rows, rhs.bytes().clone()])
        })
        .await
    }

    pub(super) async fn with_window<T: Send + 'static>(
        self: Arc<Self>,
        block: BlockId,
        work: impl FnOnce(Window) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let past = match &self.past {
            Some(past) => {
                let this = self.clone();
                let outline = blocking(move || Ok(this.aquifer.outline(&this.layout, block)?)).await?;
                Some(past.on_patch(block, &outline).await?)
            }
            None => None,
        };
        blocking(move || work(Window::read(&self.aquifer, &self.layout, block, past)?)).await
    }
}

pub(super) async fn open(store: &str) -> Result<Aquifer> {
    let store = store.to_owned();
    blocking(move || Ok(Aquifer::open(&store)?)).await
}

pub(super) fn origin(layout: &Layout) -> Result<&Origin> {
    let origin = layout.origin.as_ref().filter(|_| layout.grid.is_some());
    origin
        .ok_or(Error::invalid("this model was not loaded from Zarr, so it has no coordinates and no kinds of boundary"))
}
