//! Layered models in Zarr. The workers read the store, each its own windows, and the client never opens it.
//!
//! Where they cannot reach it, the same code runs in the client, which then sends the blocks as it would a matrix's.

use freewheel_layered::{Aquifer, Summary};
use freewheel_model::Origin;

use super::{Call, Client};
use crate::{Result, blocking, json::Store};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadBy {
    Workers,
    Client,
}

/// A model in Zarr, as far as it must be known to cut it.
#[derive(Clone, Debug)]
pub struct Layered {
    pub origin: Origin,
    pub summary: Box<Summary>,
    pub read_by: ReadBy,
}

impl Layered {
    /// Opens a store that this process can read. So can its workers, if they are threads of it.
    pub async fn here(store: String, read_by: ReadBy) -> Result<Self> {
        let summary = blocking(move || Ok(Aquifer::open(&store)?.summary()?)).await?;
        Ok(Self { origin: summary.origin.clone(), summary: summary.into(), read_by })
    }
}

impl Client {
    /// Has a worker open a store, which all the workers must find by this path.
    pub async fn layered(&self, store: String) -> Result<Layered> {
        let summary: Summary = self.ask(Call::post("/v1/stores", &Store { path: store })).await?;
        Ok(Layered { origin: summary.origin.clone(), summary: summary.into(), read_by: ReadBy::Workers })
    }
}
