//! Layered models in Zarr. The workers read the store, each its own windows, and the client never opens it.
//!
//! Where they cannot reach it, the same code runs in the client, which then sends the blocks as it would a matrix's.

use std::collections::BTreeSet;

use freewheel_layered::{Aquifer, Summary};
use freewheel_model::{Cutting, Origin};

use super::{Call, Client, assembly::reopen_grid, copies::quick, failover::MOST_ASKED};
use crate::{Error, Result, blocking, hedge, json::Store};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadBy {
    Workers,
    Client,
}

/// A model in Zarr, as far as it must be known to cut it.
#[derive(Clone, Debug)]
pub struct Layered {
    pub origin: Origin,
    pub summary: Summary,
    pub read_by: ReadBy,
}

impl Layered {
    /// Opens a store that this process can read. So can its workers, if they are threads of it.
    pub async fn here(store: String, read_by: ReadBy) -> Result<Self> {
        let summary = blocking(move || Ok(Aquifer::open(&store)?.summary()?)).await?;
        Ok(Self { origin: summary.origin.clone(), summary, read_by })
    }
}

impl Client {
    /// Has a worker open a store, which all the workers must find by this path.
    pub async fn layered(&self, store: String) -> Result<Layered> {
        let summary: Summary = self.ask(Call::post("/v1/stores", &Store { path: store })).await?;
        Ok(Layered { origin: summary.origin.clone(), summary, read_by: ReadBy::Workers })
    }

    /// A model's equations must not depend on which site's copy was opened, nor on a read that failed once.
    pub(super) async fn with_whole_sample(&self, mut model: Layered, cutting: &Cutting) -> Result<Layered> {
        if !model.summary.has_partial_sample() {
            return Ok(model);
        }
        if model.read_by == ReadBy::Client || self.is_embedded() {
            let aquifer = reopen_grid(&model.origin).await?;
            model.summary.top_layer.fill_in(blocking(move || Ok(aquifer.sample_top_layer())).await?);
            return Ok(model);
        }
        for site in BTreeSet::from_iter(cutting.sites.iter().map(|site| site.name.as_str())) {
            let mut patience = self.patience();
            loop {
                match self.summary_at(site, &model.origin.store).await {
                    Ok(summary) => break model.summary.top_layer.fill_in(*summary.top_layer),
                    Err(error) if error.is_passing() => patience.endure(error).await?,
                    // That site may get no blocks. If it does, the comparison of the copies says what is wrong.
                    Err(_) => break,
                }
            }
        }
        Ok(model)
    }

    async fn summary_at(&self, site: &str, store: &str) -> Result<Summary> {
        let cluster = self.cluster().await?;
        let workers = quick(cluster.workers.iter().filter(|worker| worker.site == site));
        if workers.is_empty() {
            return Err(Error::unavailable(format!("no worker at {site} can read the store")));
        }
        let call = Call::post("/v1/stores", &Store { path: store.into() }).slow();
        hedge::first_success(workers.iter().take(MOST_ASKED).map(|it| self.json_from(&it.api, &call)).collect()).await
    }
}
