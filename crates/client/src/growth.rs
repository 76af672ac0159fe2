//! Surveying a transient store, so that its simulation can grow, and copying the heads that one starts from.

use std::{collections::BTreeMap, sync::Arc};

use freewheel_layered::{Aquifer, History, Reading, Seals};
use freewheel_model::{BlockId, Hash, Layout, Origin, Tile};
use freewheel_protocol::{ModelId, Product};
use futures::{StreamExt, TryStreamExt, stream};

use super::{
    Call, Client, Layered, ReadBy,
    assembly::origin,
    copies::{self, quick},
    fresh_key,
    making::Preparation,
    pinning::Sources,
};
use crate::{
    Error, Result, blocking,
    json::{Changed, Past, Pinned, Recipe, Survey},
};

const MOST_WINDOWS_AT_ONCE: usize = 128;

/// A history, what was read for it, and why some steps could not be.
pub type Chronicle = (History, Vec<Reading>, Option<Error>);

/// The heads that are to be copied for a time step to start from.
#[derive(Clone, Copy)]
pub struct PastOrder<'a> {
    pub past: &'a Past,
    /// By path, the hashes that the step's series has pinned.
    pub stores: &'a BTreeMap<String, Hash>,
    /// What the step changes in its model.
    pub changed: &'a Changed,
}

impl Client {
    /// The layout of a stored model, with its store as that is now.
    pub(super) async fn with_present_store(&self, stored: &Layout, model: &Layered) -> Result<Layout> {
        let contents = match model.read_by {
            ReadBy::Workers => self.compare_copies(stored, &model.origin.store, copies::Survey::THOROUGH).await?,
            ReadBy::Client => self.contents_here(stored, &model.origin.store, Seals::Checked).await?,
        };
        let known = contents.as_known_to(if model.origin.is_sealed { &model.origin } else { origin(stored)? });
        let variables = known.into_iter().map(|(name, hash)| (name, Some(hash))).collect();
        Ok(Layout { origin: Some(Origin { variables, step: Some(0), ..model.origin.clone() }), ..stored.clone() })
    }

    /// Of several accounts of a model's store, those that it now bears out. It is not read unless they differ.
    pub async fn present_among(&self, accounts: &[Origin], layout: &Layout) -> Result<Vec<Origin>> {
        let mut present = Vec::new();
        if accounts.iter().all(|it| it.variables == accounts[0].variables) {
            return Ok(present);
        }
        for account in accounts {
            match self.compare_copies(layout, &account.store, copies::Survey::PLAIN).await {
                Ok(found) if found.are_those_of(account) => present.push(account.clone()),
                Err(error) if error.is_passing() => return Err(error),
                _ => {}
            }
        }
        Ok(present)
    }

    /// Each block's window is read at its site, and held against the layout's hashes. It is partial if it comes with an error.
    pub(super) async fn survey(&self, layout: &Layout, read_by: ReadBy) -> Result<(Survey, Option<Error>)> {
        let mut patience = self.patience();
        let (history, readings, flaw) = loop {
            match self.history(layout, read_by).await {
                Err(error) => patience.endure(error).await?,
                Ok(read) => break read,
            }
        };
        self.hold(&readings, &Sources::of_model(layout), layout, read_by).await?;
        Ok((Survey { origin: origin(layout)?.clone(), history, is_partial: flaw.is_some() }, flaw))
    }

    async fn history(&self, layout: &Layout, read_by: ReadBy) -> Result<Chronicle> {
        let (origin, cluster) = (origin(layout)?, &self.cluster().await?);
        let read = async |block: BlockId| {
            let (site, tile) = (layout.site_of(block), layout.tile(block).expect("it is a grid").1.clone());
            if read_by == ReadBy::Client {
                return read_history(origin.clone(), tile, block.index() == 0).await;
            }
            let workers = quick(cluster.workers.iter().filter(|worker| worker.site == site));
            let worker = block.index().checked_rem(workers.len()).map(|turn| workers[turn]);
            let worker = worker.ok_or_else(|| Error::unavailable(format!("no worker at {site} can read the store")))?;
            self.json_from(&worker.api, &Call::post("/v1/histories", &(origin, tile, block.index() == 0)).slow()).await
        };
        let at_once =
            if read_by == ReadBy::Client { 4 } else { MOST_WINDOWS_AT_ONCE.min(4 * cluster.workers.len().max(1)) };
        let mut parts = stream::iter(Vec::from_iter(layout.block_ids().map(read))).buffer_unordered(at_once);
        let (mut history, mut readings, mut flaw) = Chronicle::default();
        while let Some((part, read, its_flaw)) = parts.try_next().await? {
            history.merge(part);
            readings.extend(read);
            flaw = flaw.or(its_flaw);
        }
        Ok((history, readings, flaw))
    }

    /// Refuses heads from elsewhere that a step could not start from. Their copy lapses, as any upload does that no job takes.
    pub async fn rehearse_past(&self, model: u64, order: PastOrder<'_>, layout: &Arc<Layout>) -> Result<()> {
        let key = &fresh_key();
        self.until_uploaded(|| self.copy_past(order, model, key, layout)).await.map(drop)
    }

    /// Has the workers store a time step's past in the place of its guess.
    pub(super) async fn copy_past(
        &self,
        PastOrder { past, stores, changed }: PastOrder<'_>,
        model: u64,
        key: &str,
        layout: &Layout,
    ) -> Result<Pinned> {
        let sources = match past {
            Past::Store(path) => Sources::default().and_store(path, &self.contents_for(stores, layout, path).await?),
            Past::Job(_) => Sources::default(),
            Past::InitialHeads => Sources::of_model(layout).and_fields(changed),
        };
        let recipe = Recipe::Past(model, past.clone(), changed.changes.clone());
        let product = Product::Guess { key: key.into(), model: ModelId(model) };
        let mut preparation = Preparation::new(self, layout, product, &recipe);
        let [heads] = preparation.fulfil().await?;
        preparation.hold_to(&sources).await.map(|()| heads)
    }
}

pub async fn read_history(origin: Origin, tile: Tile, is_first: bool) -> Result<Chronicle> {
    blocking(move || {
        let aquifer = Aquifer::reopen(&origin)?;
        let (history, flaw) = aquifer.history(&tile, is_first)?;
        Ok((history, aquifer.readings()?, flaw.map(Error::from)))
    })
    .await
}

/// The layout by which a step of a simulation reads its store.
pub fn grown(layout: Arc<Layout>, store: Option<&Origin>) -> Arc<Layout> {
    match (&layout.origin, store) {
        (Some(own), Some(Origin { store, is_sealed, variables, .. }))
            if own.variables != *variables || own.store != *store =>
        {
            let origin =
                Origin { store: store.clone(), is_sealed: *is_sealed, variables: variables.clone(), ..own.clone() };
            Arc::new(Layout { origin: Some(origin), ..(*layout).clone() })
        }
        _ => layout,
    }
}
