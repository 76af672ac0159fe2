//! Looking a matrix over block by block: where the blocks are stored, or as they are made here.

use std::sync::Arc;

use bytes::Bytes;
use freewheel_certificate::Proof;
use freewheel_layered::{Aquifer, Window};
use freewheel_model::{
    BlockId, Cutting, Layout, Origin, Patch,
    inspection::{BlockFindings, Findings},
};
use futures::{StreamExt, TryStreamExt, stream};

use super::{Call, Client, Cut, Layered, Progress, Source, blocks_at_once, holders::Holders};
use crate::{
    Error, Result, blocking,
    json::{Hashed, Inspection, Pinned},
};

impl Client {
    /// A stored model, by name or number.
    pub async fn inspect(&self, model: &str, progress: &Progress) -> Result<Inspection> {
        let model = self.model(model).await?;
        let (layout, rows): (_, Pinned) =
            tokio::try_join!(self.layout(model.id), self.ask(Call::get(format!("/v1/models/{}/rows", model.id))))?;
        let holders = &Holders::new(self, &layout, rows)?;
        let of_block = |block| async move {
            let name = holders.pinned().blob(block);
            let call = Call::get(format!("/v1/datasets/{}/blocks/{block}/findings", name.dataset.0));
            let call = call.query(Hashed { hash: name.hash }).bulk(Bytes::new());
            holders.ask(block, &call, |bytes| postcard::from_bytes(&bytes).ok()).await
        };
        inspect(&layout, of_block, model.amplification.map(|amplification| amplification.proof), progress).await
    }
}

impl Source {
    /// Cuts it as for so many workers, and stores nothing.
    pub async fn inspect(
        self,
        Cut { blocks, overlap }: Cut,
        workers: usize,
        progress: &Progress,
    ) -> Result<Inspection> {
        type Patches = Arc<dyn Fn(BlockId) -> freewheel_model::Result<Patch> + Send + Sync>;
        let cutting = Cutting { blocks, overlap, workers, ..Cutting::default() };
        let (layout, patches): (Layout, Patches) = blocking(move || match self {
            Self::Gallery(gallery) => {
                let layout = gallery.cut(&cutting)?;
                Ok((layout.clone(), Arc::new(move |block| Ok(gallery.patch(&layout, block))) as Patches))
            }
            Self::System(system) => {
                let input = system.cut(&cutting)?;
                Ok((input.layout().clone(), Arc::new(move |block| input.patch(block)) as Patches))
            }
            Self::Layered(Layered { origin, summary, .. }) => {
                let aquifer = Aquifer::open(&origin.store)?;
                let first = Origin { step: summary.times.first().map(|_| 0), ..origin };
                let layout = summary.layout(first, Some(&aquifer.census(cutting.threads)?), &cutting)?;
                let cut = layout.clone();
                Ok((layout, Arc::new(move |block| Ok(Window::read(&aquifer, &cut, block)?.assemble()?.0)) as Patches))
            }
        })
        .await?;
        let of_block = |block| {
            let patches = patches.clone();
            blocking(move || Ok(BlockFindings::of(&patches(block)?)))
        };
        inspect(&layout, of_block, None, progress).await
    }
}

async fn inspect<F: Future<Output = Result<BlockFindings>>>(
    layout: &Layout,
    of_block: impl Fn(BlockId) -> F,
    proved: Option<Proof>,
    progress: &Progress,
) -> Result<Inspection> {
    let mut looks = stream::iter(Vec::from_iter(layout.block_ids().map(of_block))).buffered(blocks_at_once());
    let mut blocks = Vec::new();
    while let Some(found) = looks.try_next().await? {
        blocks.push(found);
        progress.0(blocks.len(), layout.blocks.len());
    }
    let findings =
        blocking(|| Findings::of(blocks).ok_or(Error::conflict("the model's blocks do not fit together"))).await?;
    Ok(Inspection::new(layout, &findings, proved))
}
