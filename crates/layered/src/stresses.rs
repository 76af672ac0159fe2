//! What one job takes from Zarr in place of what its stored model has: another night's stresses, a time step's, or changes.

mod foresight;

use std::collections::BTreeMap;

use freewheel_model::{
    Forcing, Hash, Layout, Multiplier, Origin, Patch, Result, StatedUnits, Tile, Variation,
    groundwater::{Exchange, IslandMark, LoosePiece},
};
use serde::{Deserialize, Serialize};

use crate::{
    Aquifer, Change, Intake, Night, Reading, Seals, Window,
    aquifer::not_the_loaded,
    boundaries::KINDS,
    fitting,
    ground::Ground,
    invalid,
    levels::Levels,
    results::Timetable,
    store::ALIASES,
    variables::{OF_CELLS, exchange_of, is_boundary, is_of_the_aquifer, is_stress},
    wells::Wells,
};

const UNUSED_IF_STEADY: [&str; 3] = ["initial_head", "specific_storage", "specific_yield"];
const SWITCHING: [&str; 3] = ["river_stage", "drain_elevation", "evapotranspiration_rate"];

/// How a job departs from its model.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Departure {
    /// With none, it is of the night or the time step that the model was stored with.
    pub forcing: Option<Forcing>,
    /// The variables of a night's aquifer whose files are [others](Stresses::replaced) than were loaded.
    pub replaced: Vec<String>,
    pub multipliers: Vec<Multiplier>,
    pub changes: Vec<Change>,
}

pub struct Stresses {
    pub(crate) store: Aquifer,
    pub(crate) step: u32,
    pub(crate) wells: Wells,
    /// The variables of the aquifer that a night or a change has altered.
    altered: Vec<String>,
    /// Whether it is of another step than the model, and so may differ in any boundary that varies in time.
    has_other_boundaries: bool,
    /// Whether the stored rows are of no use to it.
    is_assembled: bool,
    is_own_step: bool,
    /// The properties that a night has in other files or another order than its model. Their values must be the same.
    doubted: Vec<String>,
    /// How many times shorter its step is than the model's.
    pace: f64,
}

impl Stresses {
    /// `units` are the model's, which a night may not contradict.
    pub fn open(layout: &Layout, departure: &Departure, units: &StatedUnits) -> Result<Self> {
        let Departure { forcing, replaced, multipliers, changes } = departure;
        let origin = match (&layout.origin, forcing) {
            (None | Some(Origin { step: Some(_), .. }), Some(Forcing::Stresses(..))) => {
                return Err(invalid!("only a steady model from Zarr can take another night's stresses"));
            }
            (origin, _) => origin.as_ref().ok_or_else(|| invalid!("only a model from Zarr has time steps"))?,
        };
        if origin.is_fitted() && !(multipliers.is_empty() && changes.is_empty()) {
            return Err(Origin::misfit());
        }
        let mut is_assembled = !multipliers.is_empty() || forcing.is_none() && origin.step.is_some();
        let changed = changes.iter().map(|change| &change.variable).filter(|name| !is_stress(name));
        let (mut altered, mut doubted) = (Vec::from_iter(changed.cloned()), Vec::new());
        let (store, step) = match forcing {
            Some(Forcing::Stresses(path, _)) => {
                let night = Aquifer::open_stresses(path, layout, origin, units)?;
                // The very same files mean something else along an axis in another order.
                let turned = night.store.variables().filter(|it| it.is_reordered()).map(|it| &it.name);
                let turned = turned.filter(|name| is_of_the_aquifer(name) && !replaced.contains(name));
                let replaced = Vec::from_iter(replaced.iter().chain(turned).cloned());
                doubted.extend(replaced.iter().filter(|name| !is_boundary(name)).cloned());
                altered.extend(replaced.iter().filter(|name| is_boundary(name)).cloned());
                let needs_aquifer = is_assembled || !(altered.is_empty() && doubted.is_empty());
                (Self::of_night(night, layout, origin, path, &replaced, needs_aquifer)?, None)
            }
            &Some(Forcing::TimeStep(step)) => (Aquifer::reopen(origin)?, Some(step)),
            None => (Aquifer::reopen(origin)?, origin.step),
        };
        let durations = store.duration(origin.step).and_then(|own| Ok(own.zip(store.duration(step)?)));
        let (Ok(durations), true) = (durations, store.has_grid_of(origin)) else {
            let what = step.map_or("the store".into(), |step| format!("step {step}"));
            return Err(invalid!("{what} does not fit the model's rows; has its store changed since it was loaded?"));
        };
        let has_other_boundaries = step != origin.step && store.boundaries_in_time().next().is_some();
        is_assembled |= store.is_transient(step) != store.is_transient(origin.step);
        let store = store.changed(layout, multipliers, changes, units)?;
        let (step, pace) = (step.unwrap_or(0), durations.map_or(1.0, |(stored, own)| stored / own));
        let (wells, is_own_step) = (store.wells(step)?, forcing.is_none());
        Ok(Self { wells, store, step, altered, has_other_boundaries, is_assembled, is_own_step, doubted, pace })
    }

    /// The night's store if that has all that will be read, and otherwise the model's with the night's variables.
    fn of_night(
        night: Aquifer,
        layout: &Layout,
        origin: &Origin,
        path: &str,
        replaced: &[String],
        needs_aquifer: bool,
    ) -> Result<Aquifer> {
        if origin.is_fitted() && !night.has(Origin::FITTED) {
            return Err(Origin::misfit());
        }
        fitting::check(&night.store)?;
        let keeps_sources =
            night.store.data().any(is_boundary) && !night.store.data().any(is_stress) && !night.has("k");
        // A night may give layers for screens, or screens for layers.
        let is_lacking =
            |name: &&String| is_stress(name) && !night.has(if *name == "recharge" { name } else { "well_rate" });
        if let Some(name) = origin.variables.keys().find(is_lacking).filter(|_| !keeps_sources) {
            return Err(invalid!("the model has {name}, but {path} has not; give all of its recharge and wells"));
        } else if let Some(name) =
            replaced.iter().find(|it| layout.nonlinear.is_none() && SWITCHING.contains(&it.as_str()))
        {
            return Err(invalid!(
                "{path} has {name}, but the model is linear; load it with a {name}, which may be all NaN"
            ));
        } else if !(needs_aquifer || keeps_sources) {
            return night.with_strata_of(origin);
        }
        let aquifer = night.over(origin, replaced, keeps_sources)?;
        let systems = aquifer.systems()?;
        let differs = |it: &_| systems.get(it).map_or(&[][..], Vec::as_slice) != layout.legend.systems(*it);
        match KINDS.iter().map(|kind| kind.exchange).find(differs) {
            Some(exchange) => Err(invalid!("{path} has other systems of {exchange} than the model")),
            None => Ok(aquifer),
        }
    }

    /// The variables of the aquifer in the night's store at a path, given here by their hashes, whose files are not those which were loaded.
    ///
    /// Nothing may be ignored. So all but boundaries must turn out to have the values that were loaded, and a store that is a whole model
    /// must lack nothing that was.
    pub fn replaced(origin: &Origin, path: &str, found: &BTreeMap<String, Hash>) -> Result<Vec<String>> {
        let is_whole = ["top", "bottom", "k"].into_iter().all(|name| found.contains_key(name));
        let is_dropped = |name: &&String| {
            is_of_the_aquifer(name) && !UNUSED_IF_STEADY.contains(&name.as_str()) && !found.contains_key(*name)
        };
        if let Some(name) = origin.variables.keys().find(is_dropped).filter(|_| is_whole) {
            return Err(invalid!(
                "these stresses come in a whole model that lacks the {name} which was loaded; give only the stresses, with NaN \
                 where a boundary has gone, or load the store as a new model"
            ));
        }
        let differs = |(name, hash): &(&String, &Hash)| origin.variables.get(*name) != Some(&Some(**hash));
        let replaced = |(name, _): (&String, _)| {
            let can_compare = path != origin.store && matches!(origin.variables.get(name), Some(Some(_)));
            (is_boundary(name) || can_compare).then(|| name.clone()).ok_or_else(|| not_the_loaded(name))
        };
        found.iter().filter(|(name, _)| is_of_the_aquifer(name)).filter(differs).map(replaced).collect()
    }

    /// The origin of the same aquifer on the same grid, with whatever stresses were `found` in its store by now.
    pub fn adopt(origin: &Origin, found: &BTreeMap<String, Hash>) -> Origin {
        let stays = |name: &str| is_of_the_aquifer(name) || ["y", "x", "layer", "dy", "dx"].contains(&name);
        let loaded = origin.variables.clone().into_iter().filter(|(name, _)| stays(name));
        let new = found.iter().filter(|(name, _)| !stays(name)).map(|(name, &hash)| (name.clone(), Some(hash)));
        Origin { variables: loaded.chain(new).collect(), ..origin.clone() }
    }

    /// That of its step, if it is one.
    pub fn timetable(&self) -> Option<Timetable> {
        self.store.timetable().of_step(self.step)
    }

    pub fn readings(&self) -> Result<Vec<Reading>> {
        self.store.readings()
    }

    /// One hash for the recharge, the wells and the `replaced` boundaries among a store's variables, with the coordinates that place them.
    pub fn hash(found: &BTreeMap<String, Hash>, replaced: &[String]) -> Hash {
        let places = |name: &str| {
            OF_CELLS.contains(&name)
                || ALIASES.iter().any(|it| it.0 == name)
                || KINDS.iter().any(|it| it.dimension == name)
        };
        let stresses = found.iter().filter(|(name, _)| is_stress(name) || places(name) || replaced.contains(name));
        Hash::of_list(&Vec::from_iter(stresses.flat_map(|(name, &hash)| [Hash::of(name.as_bytes()), hash])))
    }

    /// If not, a block's [`Intake`] is all that its forcing is made from.
    pub fn may_vary_rows(&self) -> bool {
        self.may_vary_aquifer() || self.pace != 1.0
    }

    /// Whether more than the recharge, the wells and the length of the step may differ from the model's.
    fn may_vary_aquifer(&self) -> bool {
        self.is_assembled || self.has_other_boundaries || !(self.altered.is_empty() && self.doubted.is_empty())
    }

    /// A block's forcing with its variation of the `stored` rows, the intake of the varied rows, and their loose pieces. `marks` are those of
    /// all the job's islands, which are known only once every block has been made without them.
    pub fn varied(
        &self,
        layout: &Layout,
        stored: &Patch,
        marks: &[IslandMark],
    ) -> Result<(Intake, Night, Vec<LoosePiece>)> {
        self.doubted.iter().try_for_each(|name| self.store.check_repeats(name, layout, stored.block))?;
        let (mut wanted, mut levels) = self.rows(layout, stored)?;
        let quickened = wanted.quickened(self.pace);
        let intake = if self.is_own_step { Intake::of_tile(&quickened) } else { Intake::for_forcings(&quickened) };
        let intake = intake.expect("it is a tile");
        let (mut night, mut loose_pieces) = (intake.night(layout, stored.block, self)?, Vec::new());
        if let Some(levels) = levels.as_mut().filter(|_| self.is_own_step) {
            night = levels.after_initial_heads(&wanted, &intake, night)?;
        }
        if let Some(levels) = levels {
            (wanted, loose_pieces) = levels.marked(wanted.loaded_with(&night.pumps)?, &night, marks)?;
        }
        night.variation = Variation::between(stored, &wanted, self.pace);
        Ok((intake, night, loose_pieces))
    }

    /// The block's rows in a step as long as the model's, and their levels unless those must be the `stored` ones.
    fn rows<'a>(&'a self, layout: &'a Layout, stored: &Patch) -> Result<(Patch, Option<Levels<'a>>)> {
        let (aquifer, own_step) = (&self.store, layout.origin.as_ref().and_then(|origin| origin.step));
        if let Some((tile, _)) = stored.stored_tile().filter(|_| !self.is_assembled) {
            if !self.may_vary_aquifer() {
                return Ok((stored.clone(), None));
            }
            let window = aquifer.window_of(layout, stored.block)?;
            let levels = Levels { aquifer, layout, window, fields: Default::default(), flaw: Default::default() };
            let relisted = match self.exchanges_in(&levels.window, own_step) {
                Some(exchanges) if exchanges.is_empty() => Some((**tile).clone()),
                Some(exchanges) => {
                    let ground = Ground::of_exchanges(aquifer, &levels.window, self.step, &exchanges)?;
                    tile.relisted(&ground, &exchanges, |cell| levels.initial_head(cell))
                }
                None => None,
            };
            if let Some(own) = relisted.filter(|it| layout.nonlinear.is_some() || it.roles == tile.roles) {
                let levels = (!own.is_held_by_storage()).then_some(levels);
                return Ok((stored.with_tile(own), levels));
            }
        }
        let (rows, levels) = Window::of_step(aquifer, layout, stored.block, own_step.map(|_| self.step))?.rows()?;
        Ok((rows, Some(levels)))
    }

    /// Those whose variables may differ within a window from what the model was stored with, unless anything else may too.
    fn exchanges_in(&self, window: &Tile, own_step: Option<u32>) -> Option<Vec<Exchange>> {
        let mut names = Vec::from_iter(&self.altered);
        for (variable, own) in self.store.boundaries_in_time().filter_map(|it| Some((it, own_step?))) {
            // A file that cannot be read is left for the reading of its values to report.
            let files = |step, seals| variable.hash_of_step(window, step, seals).ok().flatten();
            let [place, own_place] = [self.step, own].map(|step| variable.order("time").place(step.into()));
            let has_own_files =
                || files(own, Seals::Trusted).is_some_and(|it| files(self.step, Seals::Checked) == Some(it));
            if place != own_place && !has_own_files() {
                names.push(&variable.name);
            }
        }
        names.into_iter().map(|name| exchange_of(name)).collect()
    }
}

#[cfg(test)]
mod tests;
