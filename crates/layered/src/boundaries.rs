//! The rivers, drains and general heads of a window. Each kind has any number of *systems*, and a cell may be in all of them.
//!
//! The arrays are mostly NaN, and a national model has some thirty. So they are read one at a time, and only what they give is kept.

use std::{collections::BTreeMap, ops::Range};

use freewheel_model::{
    Result, Tile,
    groundwater::{Exchange, Packed, Stress},
    sample,
};

use crate::{
    Aquifer, invalid,
    store::{Compact, Store, wide},
    window::Cell,
};

/// Their names are stored with a model, which must stay small.
const MOST_SYSTEMS: u64 = 1000;
const LONGEST_NAME: usize = 100;
/// The memory of a model with fewer places is no matter.
const FEWEST_SAMPLED: u64 = 100_000;
const END: u32 = u32::MAX;

pub(crate) struct Kind {
    pub exchange: Exchange,
    pub dimension: &'static str,
    /// The first is NaN where there is none.
    pub variables: &'static [&'static str],
}

pub(crate) const KINDS: [Kind; 3] = [
    Kind {
        exchange: Exchange::Rivers,
        dimension: "river_system",
        variables: &["river_stage", "river_conductance", "river_bottom"],
    },
    Kind {
        exchange: Exchange::Drains,
        dimension: "drain_system",
        variables: &["drain_elevation", "drain_conductance"],
    },
    Kind {
        exchange: Exchange::GeneralHeads,
        dimension: "general_head_system",
        variables: &["general_head", "general_head_conductance"],
    },
];

pub(crate) struct Boundaries {
    window: Tile,
    /// By layer, row and column: each cell's first entry. It is empty if there are none.
    firsts: Vec<u32>,
    /// For each entry, the next of its cell's, and its place among the systems.
    nexts: Vec<u32>,
    owners: Vec<u16>,
    systems: Vec<System>,
}

struct System {
    exchange: Exchange,
    number: u16,
    /// Its entries follow each other from this one on.
    first: usize,
    /// For each of those, in the order of its kind's variables.
    values: [Packed; 3],
}

impl Kind {
    /// Unless none of its variables lies along its dimension.
    fn count(&self, store: &Store) -> Result<Option<u16>> {
        match self.variables.iter().filter_map(|name| store.get(name)?.length(self.dimension)).max() {
            Some(count) if count > MOST_SYSTEMS => {
                Err(invalid!("{} has {count} systems, and the limit is {MOST_SYSTEMS}", self.dimension))
            }
            count => Ok(count.map(|count| count as u16)),
        }
    }

    /// One of its variables in one system.
    fn read(
        &self,
        store: &Store,
        name: &str,
        window: &Tile,
        layers: Range<u32>,
        step: u32,
        system: u16,
    ) -> Result<Compact<5>> {
        let [y, x, layer, time] = [&window.rows, &window.columns, &layers, &(step..step + 1)].map(wide);
        let system = (self.dimension, u64::from(system)..u64::from(system) + 1);
        store.require(name)?.read_compact([("y", y), ("x", x), ("layer", layer), ("time", time), system])
    }

    fn names(&self, store: &Store) -> Result<Vec<String>> {
        let Some(count) = self.count(store)? else { return Ok(Vec::new()) };
        let (names, dimension) = (store.names(self.dimension, self.dimension, count.into())?, self.dimension);
        if names.iter().any(|name| name.len() > LONGEST_NAME) {
            return Err(invalid!("a name in {dimension} is longer than {LONGEST_NAME} bytes"));
        }
        match names.iter().enumerate().find(|&(at, name)| names[..at].contains(name)) {
            Some((_, name)) => Err(invalid!("{dimension} has {name:?} twice; give each system a name of its own")),
            None => Ok(names),
        }
    }
}

impl Aquifer {
    /// The names of the systems of each kind that has such a dimension.
    pub fn systems(&self) -> Result<BTreeMap<Exchange, Vec<String>>> {
        let all = KINDS.iter().map(|kind| Ok((kind.exchange, kind.names(&self.store)?)));
        all.filter(|names| !matches!(names, Ok((_, names)) if names.is_empty())).collect()
    }

    /// The mean in a sample of the active columns, with evapotranspiration, for an estimate of memory. A flaw is left for the load to find.
    pub(crate) fn boundaries_in_a_column(&self) -> Option<f32> {
        // Each window costs a chunk of each variable, before the load can begin.
        let windows = sample(self.grid()).step_by(2).filter(|_| self.grid().whole().area() >= FEWEST_SAMPLED);
        let counts = Vec::from_iter(windows.map(|window| self.count_boundaries(&window).unwrap_or_default()));
        let [columns, boundaries] = [0, 1].map(|which| counts.iter().map(|count| count[which]).sum::<usize>());
        (columns > 0).then(|| boundaries as f32 / columns as f32)
    }

    /// How many active columns a window has, and how many boundaries those have in the first step.
    fn count_boundaries(&self, window: &Tile) -> Result<[usize; 2]> {
        self.check_room_for(window)?;
        let (mask, [rows, columns, layers]) =
            (self.mask(window)?, [window.rows.len(), window.columns.len(), self.layers.len()]);
        let is_active = |row, column, layer| mask.at([row, column, layer, 0]) > 0.0;
        let places = (0..rows).flat_map(|row| (0..columns).map(move |column| (row, column)));
        let places = Vec::from_iter(places.filter(|&(row, column)| (0..layers).any(|it| is_active(row, column, it))));
        let mut count = self
            .field("evapotranspiration_rate", window, 0)?
            .map_or(0, |rates| places.iter().filter(|&&(row, column)| rates.at([row, column, 0, 0]) > 0.0).count());
        for kind in KINDS.iter().filter(|kind| self.has(kind.variables[0]) && !places.is_empty()) {
            for system in 0..kind.count(&self.store)?.unwrap_or(1) {
                let levels = kind.read(&self.store, kind.variables[0], window, 0..layers as u32, 0, system)?;
                levels.for_each_given([rows, columns, layers, 1, 1], |[row, column, layer, ..], _| {
                    count += usize::from(is_active(row, column, layer));
                });
            }
        }
        Ok([places.len(), count])
    }
}

impl Boundaries {
    /// Only those of the exchanges that are wanted.
    pub fn read(aquifer: &Aquifer, window: &Tile, step: u32, is_wanted: impl Fn(Exchange) -> bool) -> Result<Self> {
        let (store, layers) = (&aquifer.store, aquifer.layers.len());
        let (firsts, nexts, owners, systems) = Default::default();
        let mut all = Self { window: window.clone(), firsts, nexts, owners, systems };
        let (shape @ [rows, columns, ..], mut cells) =
            ([window.rows.len(), window.columns.len(), layers, 1, 1], Vec::new());
        // Backwards, since each entry goes before the others of its cell.
        for kind in KINDS.iter().rev().filter(|kind| aquifer.has(kind.variables[0]) && is_wanted(kind.exchange)) {
            for system in (0..kind.count(store)?.unwrap_or(1)).rev() {
                let read = |name, layers| kind.read(store, name, window, layers, step, system);
                let (first, mut levels, mut values) = (all.nexts.len(), Vec::new(), <[Packed; 3]>::default());
                cells.clear();
                read(kind.variables[0], 0..layers as u32)?.for_each_given(shape, |[row, column, layer, ..], level| {
                    all.firsts.resize(rows * columns * layers, END);
                    let head = &mut all.firsts[(layer * rows + row) * columns + column];
                    all.nexts.push(std::mem::replace(head, all.nexts.len() as u32));
                    levels.push(level);
                    cells.push([row, column, layer].map(|at| at as u32));
                });
                let met = || cells.iter().map(|&[_, _, layer]| layer);
                let Some((highest, lowest)) = met().min().zip(met().max()) else { continue };
                values[0] = levels.into();
                for (values, name) in values.iter_mut().zip(kind.variables).skip(1) {
                    let field = read(name, highest..lowest + 1)?;
                    let value = |&[row, column, layer]: &[u32; 3]| {
                        field.at([row, column, layer - highest, 0, 0].map(|at| at as usize))
                    };
                    *values = cells.iter().map(value).collect();
                }
                all.owners.resize(all.nexts.len(), all.systems.len() as u16);
                all.systems.push(System { exchange: kind.exchange, number: system, first, values });
            }
        }
        Ok(all)
    }

    pub fn count(&self) -> usize {
        self.nexts.len()
    }

    /// Calls `meet` with each boundary of a cell and its system: rivers, then drains, then general heads.
    #[inline(always)]
    pub fn meet(&self, [row, column, layer]: Cell, mut meet: impl FnMut(Stress, u16)) {
        let cell = layer as usize * self.window.area() as usize + self.window.index(row, column);
        let mut at = self.firsts.get(cell).copied().unwrap_or(END);
        while let Some(&next) = self.nexts.get(at as usize) {
            let System { exchange, number, first, values } = &self.systems[usize::from(self.owners[at as usize])];
            let value = |which: usize| values[which].at(at as usize - first);
            let (level, conductance) = (value(0), value(1));
            let stress = match exchange {
                Exchange::Rivers => Stress::River { stage: level, conductance, bottom: value(2) },
                Exchange::Drains => Stress::Drain { elevation: level, conductance },
                _ => Stress::GeneralHead { head: level, conductance },
            };
            meet(stress, *number);
            at = next;
        }
    }
}
