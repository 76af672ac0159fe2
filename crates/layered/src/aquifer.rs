//! What is known of a model without reading its arrays: its grid, its times, and which variables it has.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Mutex,
};

use freewheel_model::{
    BlockId, Census, Cutting, Error, Grid, Hash, Layout, Origin, Result, Slab, StatedUnits, Tile,
    groundwater::Formulation,
    has_lenses,
    kind::{Kind, Nonlinear, groundwater::Groundwater},
};
use serde::{Deserialize, Serialize};

use crate::{
    Axis, Reading,
    axis::{between, coordinate},
    invalid, memory,
    store::{Chunk, Field, Store, Variable, wide},
    units,
    window::Cell,
};

const OF_COLUMNS: &[&str] = &["y", "x"];
const OF_CELLS: &[&str] = &["y", "x", "layer"];
const OF_COLUMNS_IN_TIME: &[&str] = &["y", "x", "time"];
const OF_CELLS_IN_TIME: &[&str] = &["y", "x", "layer", "time"];
const OF_WELLS_IN_TIME: &[&str] = &["well", "time"];
const WELLS: [&str; 4] = ["well_y", "well_x", "well_layer", "well_rate"];
/// Its four numbers as they are read, and then its cell and rate in a list that grows by doubling.
const BYTES_PER_WELL: u64 = 80;

/// Variables that come all together or not at all, and the dimensions along which they may vary.
const VARIABLES: [(&[&str], &[&str]); 19] = [
    (&["top"], OF_COLUMNS),
    (&["bottom", "k"], OF_CELLS),
    (&["k_vertical"], OF_CELLS),
    (&["active"], OF_CELLS),
    (&["convertible"], OF_CELLS),
    (&["upstream_weighting"], &[]),
    // It is accepted, but every dry cell seals whatever it says.
    (&["dry_cells_seal"], &[]),
    (&["initial_head"], OF_CELLS),
    (&["specific_storage"], OF_CELLS),
    (&["specific_yield"], OF_CELLS),
    (&["recharge"], OF_COLUMNS_IN_TIME),
    (&["evapotranspiration_rate", "evapotranspiration_surface", "evapotranspiration_depth"], OF_COLUMNS_IN_TIME),
    (&["fixed_head"], OF_CELLS_IN_TIME),
    (&["barrier_x"], OF_CELLS_IN_TIME),
    (&["barrier_y"], OF_CELLS_IN_TIME),
    (&["river_stage", "river_conductance", "river_bottom"], OF_CELLS_IN_TIME),
    (&["drain_elevation", "drain_conductance"], OF_CELLS_IN_TIME),
    (&["general_head", "general_head_conductance"], OF_CELLS_IN_TIME),
    (&WELLS, OF_WELLS_IN_TIME),
];

pub struct Aquifer {
    pub(crate) store: Store,
    pub y: Axis,
    pub x: Axis,
    /// The layers' numbers, from the top down.
    pub layers: Vec<f64>,
    /// The end of each step. A steady model has none.
    times: Vec<f64>,
    pub(crate) formulation: Formulation,
    /// Of the other stores that have been read for its sake: the fields that multiply its conductivities.
    pub(crate) fields_read: Mutex<Vec<Reading>>,
}

/// All that it takes to cut a model.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Summary {
    pub grid: Grid,
    pub times: Vec<f64>,
    /// See [`Aquifer::rows_of_step`].
    pub rows_of_step: Vec<u32>,
    /// Whether it has a water table, drains, rivers or evapotranspiration.
    pub nonlinear: bool,
    /// Whether it has the variable `active`, and so is cut by a census.
    pub has_mask: bool,
    /// Whether a sample of its conductivities is full of lenses.
    pub has_lenses: bool,
    /// What a model that is made from the store remembers of it.
    pub origin: Origin,
    pub units: Box<StatedUnits>,
    /// If the store is not sealed: the variables that lack some chunks, which are taken to hold only the fill value.
    pub gaps: Vec<String>,
}

impl Aquifer {
    pub fn open(path: &str) -> Result<Self> {
        let store = Store::open(path, None)?;
        units::check(&store, &StatedUnits::default())?;
        Self::of(store)
    }

    /// The store of the model with this origin. If that was sealed, this must be a true copy of it.
    pub fn reopen(origin: &Origin) -> Result<Self> {
        let aquifer = Self::of(Self::store_of(origin)?)?;
        aquifer.check_origin(origin).map(|()| aquifer)
    }

    /// The same, of which only the coordinates must be as they were.
    pub fn reopen_grid(origin: &Origin) -> Result<Self> {
        let aquifer = Some(Self::of(Self::store_of(origin)?)?).filter(|aquifer| aquifer.has_grid_of(origin));
        aquifer.ok_or_else(|| invalid!("the model's grid has changed since it was loaded"))
    }

    fn store_of(origin: &Origin) -> Result<Store> {
        Store::open(&origin.store, Some(origin.variables.keys().cloned().collect()))
    }

    fn of(store: Store) -> Result<Self> {
        check_variables(&store)?;
        check_mask(&store)?;
        ["top", "bottom"].into_iter().try_for_each(|name| store.require(name).map(drop))?;
        let (y, x, layers) = (Axis::read(&store, "y")?, Axis::read(&store, "x")?, coordinate(&store, "layer")?);
        let has = |name| store.get(name).is_some();
        let times = if store.get("time").is_some_and(|time| !time.dimensions.is_empty()) {
            if !has("specific_storage") || !has("initial_head") {
                return Err(invalid!("a model with a time needs a specific_storage and an initial_head"));
            }
            times(&store)?
        } else if let Some(name) =
            store.data().find(|name| store.get(name).is_some_and(|it| it.length("time").is_some()))
        {
            return Err(invalid!("{name} varies along time, but the model has no coordinate time"));
        } else if ["fixed_head", "river_stage", "drain_elevation", "general_head", "evapotranspiration_rate"]
            .into_iter()
            .any(has)
        {
            Vec::new()
        } else {
            return Err(invalid!(
                "nothing holds the level of the water: give a fixed or general head, a river or a drain"
            ));
        };
        let is_set = |name| store.get(name).map_or(Ok(false), |flag| flag.list("layer", 1).map(|flag| flag[0] > 0.0));
        // Off by default: see `Formulation::Newton` in crates/groundwater/src/ground.rs.
        let is_newton = is_set("upstream_weighting")?;
        let formulation = if is_newton { Formulation::Newton } else { Formulation::Standard };
        Ok(Self { store, y, x, layers, times, formulation, fields_read: Mutex::default() })
    }

    /// A store of which only the recharge and the wells will be read, for the model with this origin.
    pub(crate) fn open_stresses(path: &str, origin: &Origin, units: &StatedUnits) -> Result<Self> {
        let store = Store::open(path, None)?;
        check_variables(&store)?;
        units::check(&store, units)?;
        if let Some(variable) = store.variables().find(|it| is_stress(&it.name) && it.length("time").is_some()) {
            return Err(invalid!("{} varies along time, but must be that of one night", variable.name));
        }
        let numbers_its_layers = store.get("layer").is_some_and(|layer| layer.length("layer").is_some());
        let layers = if numbers_its_layers { coordinate(&store, "layer")? } else { origin.layers.clone() };
        let (y, x) = (Axis::read(&store, "y")?, Axis::read(&store, "x")?);
        let (times, formulation, fields_read) = Default::default();
        let stresses = Self { store, y, x, layers, times, formulation, fields_read };
        if !stresses.has_grid_of(origin) {
            return Err(invalid!(
                "{path} has other coordinates y, x or layer than the model, or other widths dy or dx"
            ));
        }
        Ok(stresses)
    }

    /// What has been read so far, of its own store and of any other.
    pub fn readings(&self) -> Result<Vec<Reading>> {
        let fields = self.fields_read.lock().expect("no holder panics").clone();
        Ok(Vec::from_iter([Reading::of(&self.store, |_| true)?].into_iter().chain(fields)))
    }

    pub fn grid(&self) -> Grid {
        let count = |values: &[f64]| values.len() as u32;
        Grid { rows: count(&self.y.centres), columns: count(&self.x.centres), layers: count(&self.layers) }
    }

    pub fn summary(&self) -> Result<Summary> {
        let has_water_table = match self.store.get("convertible") {
            Some(by_layer) if by_layer.check_axes(&["layer"]).is_ok() => {
                by_layer.list("layer", self.layers.len() as u64)?.iter().any(|&flag| flag > 0.0)
            }
            by_cell => by_cell.is_some(),
        };
        let switches =
            ["river_stage", "drain_elevation", "evapotranspiration_rate"].into_iter().any(|name| self.has(name));
        let mut gaps = Vec::new();
        for name in self.store.data() {
            gaps.extend(self.store.require(name)?.gaps(&[])?.next().map(|_| name.to_owned()));
        }
        let (store, is_sealed) = (self.store.folder.location.name.clone(), !self.store.folder.seals.is_empty());
        let (variables, plan, layers) = (self.hashes(), self.plan(), self.layers.clone());
        let origin =
            Origin { store, is_sealed, variables, plan, layers, step: None, after: None, multipliers: Vec::new() };
        let (grid, times, has_mask) = (self.grid(), self.times.clone(), self.has("active"));
        // A flaw in the conductivities is left for the load to find, and to report with its place.
        let has_lenses = has_lenses(grid, |window| self.conductivities(window)).unwrap_or(false);
        let (rows_of_step, nonlinear) = (self.rows_of_step(), has_water_table || switches);
        let units = units::stated(&self.store, &StatedUnits::default())?.into();
        Ok(Summary { grid, times, rows_of_step, nonlinear, has_mask, has_lenses, origin, units, gaps })
    }

    /// Those of a window's cells, in order of row number.
    fn conductivities(&self, window: &Tile) -> Result<Vec<f64>> {
        memory::check_one("a sample of k", self.cells_in(window).saturating_mul(8))?;
        let k = self.field("k", window, 0)?.expect("a store with a bottom has a k");
        let places = (0..window.rows.len()).flat_map(|row| (0..window.columns.len()).map(move |column| (row, column)));
        let cells = places.flat_map(|(row, column)| (0..self.layers.len()).map(move |layer| [row, column, layer, 0]));
        Ok(cells.map(|cell| k.at(cell)).collect())
    }

    pub(crate) fn cells_in(&self, window: &Tile) -> u64 {
        window.area().saturating_mul(self.layers.len() as u64)
    }

    /// Refuses a window that could not be assembled here. Even a model of constants takes memory for each cell.
    pub(crate) fn check_room_for(&self, window: &Tile) -> Result<()> {
        const LEAST_BYTES_PER_CELL: u64 = 48;
        let has_cells = |variable: &&Variable| OF_CELLS.iter().all(|axis| variable.length(axis).is_some());
        let bytes_per_cell = LEAST_BYTES_PER_CELL + 8 * self.store.variables().filter(has_cells).count() as u64;
        memory::check_all("one block", self.cells_in(window).saturating_mul(bytes_per_cell))
    }

    /// Refuses a store that is not the sealed one from which a model's layout was made.
    fn check_origin(&self, origin: &Origin) -> Result<()> {
        let (wanted, found) = (&origin.variables, self.hashes());
        let names = BTreeSet::from_iter(wanted.keys().chain(found.keys()));
        match names.into_iter().find(|&name| origin.is_sealed && wanted.get(name) != found.get(name)) {
            Some(name) => Err(invalid!("the store's {name} is not the model's: this copy is stale, or it has changed")),
            None => Ok(()),
        }
    }

    /// Of each variable, as far as seals give them.
    fn hashes(&self) -> BTreeMap<String, Option<Hash>> {
        let hash = |name| self.store.folder.seals.get(name).map(|seal| seal.hash);
        self.store.variables().map(|variable| (variable.name.clone(), hash(&variable.name))).collect()
    }

    /// Whether its coordinates name the same cells as those of the model with this origin.
    pub(crate) fn has_grid_of(&self, origin: &Origin) -> bool {
        self.plan() == origin.plan && self.layers == origin.layers
    }

    /// The hash of the cells' centres and widths.
    fn plan(&self) -> Hash {
        let lists = [&self.y.centres, &self.y.widths, &self.x.centres, &self.x.widths];
        Hash::of_list(&lists.map(|list| Hash::of(Slab::from(list.clone()).bytes())))
    }

    /// The row, column and layer of the cell that holds a well.
    pub fn locate(&self, y: f64, x: f64, layer: f64) -> Result<[u32; 3]> {
        let layer_index = self.layers.iter().position(|&label| label == layer);
        let found = || Some([self.y.holding(y)?, self.x.holding(x)?, layer_index? as u32]);
        found().ok_or_else(|| invalid!("the well at layer {layer}, y {y:?}, x {x:?} is outside the grid"))
    }

    /// The rows, columns and layers whose coordinates lie between these ends, which may come in either order.
    pub fn between(&self, [y, x, layer]: [[f64; 2]; 3]) -> [Range<u32>; 3] {
        [between(&self.y.centres, y), between(&self.x.centres, x), between(&self.layers, layer)]
    }

    pub(crate) fn has(&self, name: &str) -> bool {
        self.store.get(name).is_some()
    }

    /// For each time step, the first that has the same rows: one as long, unless more than the stresses change with time.
    pub fn rows_of_step(&self) -> Vec<u32> {
        let varies = self.store.variables().any(|it| is_of_the_aquifer(&it.name) && it.length("time").is_some());
        let mut firsts = BTreeMap::new();
        let duration = |step| self.duration(Some(step)).ok().flatten().map(f64::to_bits);
        (0..self.times.len() as u32)
            .map(|step| if varies { step } else { *firsts.entry(duration(step)).or_insert(step) })
            .collect()
    }

    /// How long a step lasts. Only a steady model has none.
    pub(crate) fn duration(&self, step: Option<u32>) -> Result<Option<f64>> {
        match step.map(|step| step as usize) {
            None if self.times.is_empty() => Ok(None),
            Some(step) if step < self.times.len() => {
                Ok(Some(self.times[step] - step.checked_sub(1).map_or(0.0, |before| self.times[before])))
            }
            _ => Err(invalid!("the model's times have changed since it was loaded")),
        }
    }

    /// Indexed from the tile's corner by row, column and layer, and then by 0.
    pub(crate) fn field(&self, name: &str, tile: &Tile, step: u32) -> Result<Option<Field<4>>> {
        let (layers, time) = (0..self.layers.len() as u64, wide(&(step..step + 1)));
        let axes = [("y", wide(&tile.rows)), ("x", wide(&tile.columns)), ("layer", layers), ("time", time)];
        self.store.get(name).map(|variable| variable.read(axes)).transpose()
    }

    /// Refuses a gap in the recharge of an unsealed store, if it lies over a column that takes part.
    ///
    /// Recharge is a smooth field, so a chunk of nothing but fill is far likelier to have been lost than left out.
    /// Gaps in masks and boundaries are the rule, and can only be warned of. One in a conductivity reads as NaN,
    /// which is refused.
    pub(crate) fn check_recharge(&self, tile: &Tile, step: u32, takes_part: impl Fn(u32, u32) -> bool) -> Result<()> {
        let Some(recharge) = self.store.get("recharge") else { return Ok(()) };
        for gap in
            recharge.gaps(&[("y", wide(&tile.rows)), ("x", wide(&tile.columns)), ("time", wide(&(step..step + 1)))])?
        {
            let [rows, columns] = ["y", "x"].map(|axis| recharge.extent(&gap, axis));
            if tile.places().any(|(y, x)| rows.contains(&y.into()) && columns.contains(&x.into()) && takes_part(y, x)) {
                return Err(perhaps_lost("recharge", &gap));
            }
        }
        Ok(())
    }

    /// The rates of those wells that lie in a block's window, by cell. They must all be active.
    pub(crate) fn wells_of(
        &self,
        wells: &[(Cell, f64)],
        layout: &Layout,
        block: BlockId,
        window: &Tile,
        is_active: impl Fn(Cell) -> bool,
    ) -> Result<BTreeMap<Cell, Vec<(u32, f64)>>> {
        // A well that lies in no tile would be in nobody's window, so the first block looks for those.
        let seeks_strays = block.index() == 0 && layout.has_holes();
        const BAND: u32 = 64;
        let mut bands = BTreeMap::<u32, Vec<&Tile>>::new();
        for tile in layout.blocks.iter().take_while(|_| seeks_strays).filter_map(|block| block.tile.as_ref()) {
            (tile.rows.start / BAND..tile.rows.end.div_ceil(BAND))
                .for_each(|band| bands.entry(band).or_default().push(tile));
        }
        let is_in_a_tile =
            |y, x| bands.get(&(y / BAND)).is_some_and(|tiles| tiles.iter().any(|tile| tile.contains(y, x)));
        let mut found = BTreeMap::<_, Vec<_>>::new();
        for (well, &(cell @ [y, x, _], rate)) in (0..).zip(wells) {
            if window.contains(y, x) && is_active(cell) {
                found.entry(cell).or_default().push((well, rate));
            } else if window.contains(y, x) || (seeks_strays && !is_in_a_tile(y, x)) {
                return Err(self.refuse(cell, "has a well, but is inactive"));
            }
        }
        Ok(found)
    }

    pub(crate) fn refuse(&self, [row, column, layer]: Cell, claim: &str) -> Error {
        let (layer, y, x) =
            (self.layers[layer as usize], self.y.centres[row as usize], self.x.centres[column as usize]);
        invalid!("the cell at layer {layer}, y {y:?}, x {x:?} {claim}{}", self.store.note_of_lost_zeros())
    }

    /// Each well's cell and rate.
    pub(crate) fn wells(&self, step: u32) -> Result<Vec<([u32; 3], f64)>> {
        let variables: Vec<_> = WELLS.iter().filter_map(|name| self.store.get(name)).collect();
        let Some(count) = variables.iter().map(|variable| variable.length("well")).max() else { return Ok(Vec::new()) };
        memory::check_one("the list of wells", count.unwrap_or(1).saturating_mul(BYTES_PER_WELL))?;
        let axes = [("well", 0..count.unwrap_or(1)), ("time", u64::from(step)..u64::from(step) + 1)];
        if let Some(gap) = self.store.require("well_rate")?.gaps(&axes)?.next() {
            return Err(perhaps_lost("well_rate", &gap));
        }
        let fields = variables.iter().map(|variable| variable.read(axes.clone())).collect::<Result<Vec<_>>>()?;
        let well = |well| {
            let [y, x, layer, rate] = std::array::from_fn(|variable| fields[variable].at([well, 0]));
            Ok((self.locate(y, x, layer)?, rate))
        };
        (0..count.unwrap_or(1) as usize).map(well).collect()
    }
}

impl Summary {
    /// What a user should know before trusting a result.
    pub fn warning(&self) -> Option<String> {
        (!self.gaps.is_empty()).then(|| {
            format!(
                "the store is not sealed, and lacks chunks of {}. They are taken to be empty, as when a writer leaves \
                 them out, so a lost one would go unnoticed. Run `freewheel seal` on a store as soon as it is written",
                self.gaps.join(", ")
            )
        })
    }

    /// `census` is needed if the model has a mask.
    pub fn layout(&self, origin: Origin, census: Option<&Census>, cutting: &Cutting) -> Result<Layout> {
        let tiled = match census {
            Some(census) => Layout::of_census(census, cutting)?,
            None => Layout::of_grid(self.grid, &cutting.sites, cutting.blocks_for(self.grid.cells()))?,
        };
        let tiled = match cutting.stored.as_deref() {
            _ if !self.nonlinear => tiled,
            // Its number of blocks does not tell whether a stored model's tiles were moved to coarse lines.
            Some(stored) if (stored.grid, stored.active()) == (tiled.grid, tiled.active()) => {
                Layout { sites: cutting.sites.iter().map(|site| site.name.clone()).collect(), ..stored.clone() }
            }
            // Hard ground needs the nonlinear tiers, however small the model and however finely it is cut.
            _ => tiled.on_coarse_lines(census, cutting)?,
        };
        let nonlinear = self.nonlinear.then(|| Nonlinear { kind: Groundwater.name().into(), margin: 0.0 });
        let overlap = cutting.overlap.unwrap_or(tiled.overlap);
        Ok(Layout { nonlinear, origin: Some(origin), overlap, has_lenses: self.has_lenses, ..tiled })
    }
}

pub(crate) fn is_stress(name: &str) -> bool {
    name == "recharge" || WELLS.contains(&name)
}

/// Whether it is a variable that no night changes.
pub(crate) fn is_of_the_aquifer(name: &str) -> bool {
    !is_stress(name) && VARIABLES.iter().any(|(names, _)| names.contains(&name))
}

fn perhaps_lost(variable: &str, gap: &Chunk) -> Error {
    invalid!(
        "{variable} lacks its chunk {}, which may have been lost; copy the store again or, if its writer left the \
         chunk out because it is empty, run `freewheel seal` on the store",
        gap.file
    )
}

/// Whether a variable of this name is read as a part of a model.
pub(crate) fn is_known(name: &str) -> bool {
    ["dx", "dy"].contains(&name) || VARIABLES.iter().any(|(names, _)| names.contains(&name))
}

/// Other coordinates only label a model, but whoever gives one of these and no `active` expects it to be obeyed.
fn check_mask(store: &Store) -> Result<()> {
    let is_mask = |name: &&String| ["active", "ibound", "idomain", "mask"].contains(&name.to_lowercase().as_str());
    match store.folder.variables.iter().find(is_mask).filter(|_| store.get("active").is_none()) {
        Some(name) => Err(invalid!("the coordinate {name} would be ignored; rename it to active, or drop it")),
        None => Ok(()),
    }
}

/// Nothing may be ignored, not even a misspelt name.
fn check_variables(store: &Store) -> Result<()> {
    let unknown: Vec<_> = store.data().filter(|name| !is_known(name)).collect();
    if !unknown.is_empty() {
        let unknown = unknown.join(", ");
        return Err(invalid!("not supported: the variables {unknown}; drop them, or see docs/python.md for names"));
    }
    for (names, axes) in VARIABLES.iter().filter(|(names, _)| names.iter().any(|name| store.get(name).is_some())) {
        names.iter().try_for_each(|name| store.require(name)?.check_axes(axes))?;
    }
    Ok(())
}

fn times(store: &Store) -> Result<Vec<f64>> {
    let (times, time) = (coordinate(store, "time")?, store.require("time")?);
    let is_of_a_calendar = time.text("units").contains("since") || time.text("dtype").starts_with("timedelta");
    if is_of_a_calendar || times[0] <= 0.0 || !times.is_sorted_by(|a, b| a < b) {
        return Err(invalid!("time must be rising numbers above 0: the end of each step, in the unit that k is in"));
    }
    Ok(times)
}
