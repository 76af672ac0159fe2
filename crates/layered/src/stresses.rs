//! The *stresses* of another night or time step, its recharge and its wells, for a model that is already stored.

use std::collections::BTreeMap;

use freewheel_model::{Forcing, Hash, Layout, Origin, Result, StatedUnits};

use crate::{
    Aquifer, Reading, invalid,
    variables::{is_of_the_aquifer, is_stress},
    wells::Well,
};

const UNUSED_IF_STEADY: [&str; 3] = ["initial_head", "specific_storage", "specific_yield"];

pub struct Stresses {
    /// Only its coordinates and its stresses are read.
    pub(crate) store: Aquifer,
    pub(crate) step: u32,
    pub(crate) wells: Vec<Well>,
}

impl Stresses {
    /// `units` are the model's, which a night may not contradict.
    pub fn open(layout: &Layout, forcing: &Forcing, units: &StatedUnits) -> Result<Self> {
        let (store, step) = match forcing {
            Forcing::Stresses(path, _) => (Self::of_night(layout, path, units)?, 0),
            &Forcing::TimeStep(step) => (Self::of_step(layout, step)?, step),
        };
        Ok(Self { wells: store.wells(step)?, store, step })
    }

    fn of_step(layout: &Layout, step: u32) -> Result<Aquifer> {
        let origin = layout.origin.as_ref().ok_or_else(|| invalid!("only a model from Zarr has time steps"))?;
        let store = Aquifer::reopen(origin)?;
        let rows_of_step = store.rows_of_step();
        let [wanted, own] = [Some(step), origin.step].map(|step| rows_of_step.get(step? as usize));
        if wanted.is_none() || wanted != own || !store.has_grid_of(origin) {
            return Err(invalid!(
                "step {step} does not fit the model's rows; has its store changed since it was loaded?"
            ));
        }
        Ok(store)
    }

    /// The store may hold nothing else but coordinates. If it has the rest of a model, see [`Self::check_aquifer`].
    fn of_night(layout: &Layout, path: &str, units: &StatedUnits) -> Result<Aquifer> {
        let origin = layout.origin.as_ref().filter(|origin| origin.step.is_none());
        let origin =
            origin.ok_or_else(|| invalid!("only a steady model from Zarr can take another night's stresses"))?;
        let store = Aquifer::open_stresses(path, origin, units)?;
        // A night may give layers for screens, or screens for layers.
        let is_lacking =
            |name: &&String| is_stress(name) && !store.has(if *name == "recharge" { name } else { "well_rate" });
        if let Some(name) = origin.variables.keys().find(is_lacking) {
            return Err(invalid!("the model has {name}, but {path} has not; give all of its recharge and wells"));
        }
        Ok(store)
    }

    /// Nothing may be ignored. So whatever else a night's store has, given here by its hashes, must be what was loaded,
    /// and one that is a whole model must lack nothing that was.
    pub fn check_aquifer(origin: &Origin, found: &BTreeMap<String, Hash>) -> Result<()> {
        let is_whole = ["top", "bottom", "k"].into_iter().all(|name| found.contains_key(name));
        let is_dropped = |name: &&String| {
            is_of_the_aquifer(name) && !UNUSED_IF_STEADY.contains(&name.as_str()) && !found.contains_key(*name)
        };
        if let Some(name) = origin.variables.keys().find(is_dropped).filter(|_| is_whole) {
            return Err(invalid!(
                "these stresses come in a whole model that lacks the {name} which was loaded, and only recharge and \
                 wells can change; give only those, or load the store as a new model"
            ));
        }
        let differs = |(name, hash): &(&String, &Hash)| origin.variables.get(*name) != Some(&Some(**hash));
        found.iter().filter(|(name, _)| is_of_the_aquifer(name)).find(differs).map_or(Ok(()), |(name, _)| {
            Err(invalid!(
                "the {name} beside these stresses is not known to be the one that was loaded, and only recharge and \
                 wells can change; leave it out of the store, or load the store as a new model"
            ))
        })
    }

    /// The origin of the same aquifer on the same grid, with whatever stresses were `found` in its store by now.
    pub fn adopt(origin: &Origin, found: &BTreeMap<String, Hash>) -> Origin {
        let stays = |name: &str| is_of_the_aquifer(name) || ["y", "x", "layer", "dy", "dx"].contains(&name);
        let loaded = origin.variables.clone().into_iter().filter(|(name, _)| stays(name));
        let new = found.iter().filter(|(name, _)| !stays(name)).map(|(name, &hash)| (name.clone(), Some(hash)));
        Origin { variables: loaded.chain(new).collect(), ..origin.clone() }
    }

    pub fn readings(&self) -> Result<Vec<Reading>> {
        self.store.readings()
    }

    /// One hash for the recharge and the wells among a store's variables.
    pub fn hash(found: &BTreeMap<String, Hash>) -> Hash {
        let stresses = found.iter().filter(|(name, _)| is_stress(name));
        Hash::of_list(&Vec::from_iter(stresses.flat_map(|(name, &hash)| [Hash::of(name.as_bytes()), hash])))
    }
}
