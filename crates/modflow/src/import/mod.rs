//! Turns a MODFLOW model into a layered model in Zarr or an aquifer on any grid, which a whole cluster can solve with a certificate of its nonlinear
//! equations.
//!
//! Nothing here parses MODFLOW's input. MODFLOW reads it, in a copy of the folder, and is led through its time steps.
//! We take the arrays that it then holds, and refuse by name whatever a layered model cannot say.

mod confinement;
mod following;
mod ground;
mod history;
mod islands;
mod matching;
mod mesh;
mod scope;
mod scratch;
mod store;
mod stresses;

use std::{collections::BTreeSet, path::Path};

use freewheel_model::groundwater::Unstructured;
use serde::Serialize;

pub(crate) use self::scratch::remove as remove_scratch;
use self::{following::Follower, ground::Ground, history::History, scratch::Scratch, stresses::Stresses};
use crate::{Error, Library, Result, library::Variables, stand_in};

#[derive(Clone, Debug, Serialize)]
pub struct Imported {
    /// If not, the folder has an aquifer on any grid, and no Zarr.
    pub is_layered: bool,
    /// Layers, rows and columns.
    pub shape: [usize; 3],
    pub active: usize,
    /// 0 for a steady model.
    pub time_steps: usize,
    /// If steady periods came before the transient ones, the time at which they ended, which is the store's time 0. MODFLOW
    /// has solved them, and their heads are the store's initial ones.
    pub spin_up_until: Option<f64>,
    /// Where our equations may part from MODFLOW's for this model.
    pub cautions: Vec<&'static str>,
}

/// All that cannot be carried over, so that the user hears of it at once.
#[derive(Default)]
struct Refusals {
    all: BTreeSet<String>,
    /// That is carried over, with a caution.
    has_recharge_as_wells: bool,
}

impl Refusals {
    fn add(&mut self, what: impl Into<String>) {
        self.all.insert(what.into());
    }

    fn check(&self) -> Result<()> {
        let all = Vec::from_iter(self.all.iter().map(String::as_str)).join("; ");
        let advice = "`freewheel modflow` runs any simulation, in MODFLOW itself";
        if all.is_empty() { Ok(()) } else { Err(Error::BadInput(format!("not supported: {all}. {advice}"))) }
    }
}

/// The variables of the one flow model.
#[derive(Clone, Copy)]
struct Model<'a> {
    variables: &'a Variables<'a>,
    name: &'a str,
}

impl<'a> Model<'a> {
    fn has(self, variable: &str) -> bool {
        self.variables.has(&format!("{}/{variable}", self.name))
    }

    fn array<T: crate::library::Number>(self, variable: &str) -> Result<Vec<T>> {
        self.variables.array(&format!("{}/{variable}", self.name))
    }

    fn set<T: crate::library::Number>(self, variable: &str, values: &[T]) -> Result<()> {
        self.variables.set(&format!("{}/{variable}", self.name), values)
    }

    /// 0 if this version of MODFLOW has no such variable, and so no such option.
    fn integer(self, variable: &str) -> i32 {
        self.variables.value(&format!("{}/{variable}", self.name)).unwrap_or(0)
    }
}

/// Writes a new, sealed store. As with [`run`](crate::run), bad input may end the process, and the current folder changes.
///
/// A water table under the standard formulation gets MODFLOW's heads or is refused, unless it is to have our `own_equations`.
pub fn import(library: &Library, folder: &Path, store: &Path, own_equations: bool) -> Result<Imported> {
    if store.to_str().is_some_and(freewheel_layered::is_at_object_store) {
        return Err(Error::BadInput("the store must be a folder; copy it to the object store afterwards".into()));
    }
    let store = std::path::absolute(store).map_err(|error| Error::BadInput(format!("{}: {error}", store.display())))?;
    if store.exists() {
        return Err(Error::BadInput(format!("{} exists already", store.display())));
    }
    let scratch = Scratch::with_copy_of(folder)?;
    confinement::begin(library, scratch.root())?;
    library.initialize_in(&scratch.copy())?;
    confinement::check()?;

    let (variables, mut refusals) = (library.variables()?, Refusals::default());
    let model = scope::the_flow_model(&variables, &mut refusals)?;
    let packages = stresses::packages(model, &mut refusals);
    scope::check_options(model, &mut refusals);
    refusals.check()?;
    let mut ground = Ground::read(model)?;
    if !ground.is_layered && store.extension().is_some_and(|it| it.eq_ignore_ascii_case("zarr")) {
        refusals.add("a DISV or DISU grid in Zarr; give a name without .zarr, for a folder with aquifer.npz");
        refusals.check()?;
    }
    let follows = ground.may_lose_cells() && !own_equations;
    let follower = follows.then(|| Follower::new(library, model)).transpose()?;
    stand_in::begin(library, None)?;
    let mut history = History::read(library, model, &mut ground, &packages, follower, &mut refusals)?;
    let storage = history.has_storage().then(|| ground.storage(model, &mut refusals)).transpose()?;
    refusals.check()?;
    confinement::check()?;

    if ground.is_layered {
        store::write(&store, |draft| store::write_variables(draft, model, &ground, storage, &history, &packages))?;
    } else {
        let (tables, is_matched) =
            mesh::tables(model, &ground, &history.changes[0].1, history.solved.as_deref(), &mut refusals)?;
        history.is_matched |= is_matched;
        refusals.check()?;
        let formulation = if ground.is_newton { "newton" } else { "standard" };
        store::write(&store, |draft| {
            Unstructured::save(Path::new(draft), formulation, tables, history.is_fitted(&ground))
        })?;
    }
    let (shape, active, mut cautions) = (ground.shape, ground.cells.len(), cautions(model, &ground, &history, follows));
    cautions.extend(
        refusals.has_recharge_as_wells.then_some("recharge beneath the highest active cell is among the store's wells"),
    );
    Ok(Imported {
        is_layered: ground.is_layered,
        shape,
        active,
        time_steps: history.times.len(),
        spin_up_until: history.spin_up_until,
        cautions,
    })
}

fn cautions(model: Model, ground: &Ground, history: &History, follows: bool) -> Vec<&'static str> {
    let History { changes, times, .. } = history;
    let has_water_table = ground.convertible.contains(&1.0);
    let pumps_it =
        changes.iter().any(|(_, stresses)| stresses.withdrawals().any(|node| ground.convertible[node] > 0.0));
    let cautions = [
        (
            ground.may_lose_cells() && !follows,
            "a cell that dries stays in the model and can wet again, unlike in MODFLOW",
        ),
        (
            ground.has_lost_cells(),
            "the cells that MODFLOW dries are inactive in the store, with their wells; that suits only these stresses, so \
             import with `--own-equations` if you mean to edit those",
        ),
        (
            history.is_matched,
            "where the water is thin, the store's barriers and wells are set so as to give MODFLOW's flows; they suit \
             only these stresses, so import with `--own-equations` if you mean to edit those",
        ),
        (
            history.has_island && !history.has_storage(),
            "nothing holds the level of some cells, so each group of them stands at about the mean of its initial heads",
        ),
        (history.has_unsolved_step, "MODFLOW does not converge on this model, so it has no heads to follow"),
        (pumps_it && !follows, "a well takes less as its cell dries, where MODFLOW's takes all or nothing"),
        (
            has_water_table && !times.is_empty() && model.has("STO/SC1"),
            "specific storage under a water table is that of later versions of MODFLOW than this one",
        ),
        (
            ground.is_newton && ground.mixes_types_in_a_layer(),
            "a confined cell whose head is below its top feeds a convertible one through its whole thickness, unlike in \
             older versions of MODFLOW",
        ),
    ];
    cautions.into_iter().filter_map(|(applies, caution)| applies.then_some(caution)).collect()
}
