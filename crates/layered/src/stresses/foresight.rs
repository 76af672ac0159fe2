//! Guesses about a night that need no look at its chunks, so that work on it can begin while those are hashed. A wrong one costs only time.

use freewheel_model::{Layout, Origin, Result, groundwater::Exchange};

use super::Stresses;
use crate::{
    folder::{Folder, variables_at},
    location::Location,
    variables::{exchange_of, is_boundary},
};

impl Stresses {
    /// What will turn out to be [replaced](Self::replaced). Seals tell. With none, a whole model is taken to repeat its
    /// boundaries, and any other store to have them because they differ.
    pub fn likely_replaced(origin: &Origin, path: &str) -> Result<Vec<String>> {
        let names = variables_at(&Location::open(path)?)?;
        if !names.iter().any(|name| is_boundary(name)) {
            return Ok(Vec::new());
        }
        let seals = Folder::open(path, Some(names.clone()))?.seals;
        if seals.is_empty() {
            return Ok(names.iter().filter(|name| is_boundary(name) && !names.contains("k")).cloned().collect());
        }
        Self::replaced(origin, path, &seals.into_iter().map(|(name, seal)| (name, seal.hash)).collect())
    }

    /// Whether a night is likely to have its model's matrix. Boundaries that switch are terms, and no part of that.
    pub fn likely_keeps_matrix(layout: &Layout, replaced: &[String]) -> bool {
        let switches = |name: &String| exchange_of(name).is_some_and(|exchange| exchange != Exchange::GeneralHeads);
        replaced.iter().all(|name| layout.nonlinear.is_some() && switches(name))
    }
}
