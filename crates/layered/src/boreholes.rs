//! Tables of wells and of observations: where each lies, and how a screen is shared among the cells that it is open to.

use std::{collections::BTreeMap, fmt, ops::Range, sync::atomic::Ordering::Relaxed};

use freewheel_model::{Error, Layout, Multiplier, Origin, Result, Tile};

use crate::{
    Aquifer, Change, Reading, invalid, memory,
    store::{Field, Store, wide},
    window::Cell,
};

/// All that a screen's shares depend on.
const STRATA: [&str; 5] = ["active", "top", "bottom", "k", "k_y"];
/// A table's columns as they are read, and then its lists.
const BYTES_PER_BOREHOLE: u64 = 160;
/// The screens in one square of this side are looked up together. It is that of a usual chunk.
const SQUARE: u32 = 256;

/// A well, or a place where heads are observed.
#[derive(Clone, Debug, PartialEq)]
pub struct Borehole {
    pub name: Option<String>,
    pub y: f64,
    pub x: f64,
    pub opening: Opening,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Opening {
    /// As the model numbers it.
    Layer(f64),
    /// Between two elevations.
    Screen { top: f64, bottom: f64 },
}

/// Where the layers lie in a window, and how well they conduct.
pub(crate) struct Strata {
    window: Tile,
    fields: [Option<Field<3>>; 5],
}

impl Borehole {
    /// `kind` is `well` or `observation`.
    pub fn refuse(&self, kind: &str, claim: impl fmt::Display) -> Error {
        let (Self { y, x, .. }, name) = (self, self.name.as_ref().map_or(String::new(), |name| format!(" {name:?}")));
        match self.opening {
            Opening::Layer(layer) => invalid!("the {kind}{name} at layer {layer}, y {y:?}, x {x:?} {claim}"),
            Opening::Screen { top, bottom } => {
                invalid!("the {kind}{name} at y {y:?}, x {x:?}, screened from {top:?} to {bottom:?}, {claim}")
            }
        }
    }
}

impl Aquifer {
    /// The store's own table.
    pub fn observations(&self) -> Result<Vec<Borehole>> {
        let named = |(borehole, name)| Borehole { name: Some(name), ..borehole };
        Ok(self.table("observation", 0)?.into_iter().zip(self.names_in("observation")?).map(named).collect())
    }

    /// For each borehole, the cells that it is open to and their weights, which sum to 1. Its head is the mean of theirs. A
    /// screen that meets no active cell has none. A layer gives its cell, active or not.
    pub fn taps(&self, boreholes: &[Borehole]) -> Result<Vec<Vec<(Cell, f64)>>> {
        let (mut taps, mut squares) = (vec![Vec::new(); boreholes.len()], BTreeMap::<_, Vec<_>>::new());
        for (at, borehole) in boreholes.iter().enumerate() {
            match self.place(borehole).map_err(|claim| borehole.refuse("well", claim))? {
                ([row, column], Reach::Layer(layer)) => taps[at].push(([row, column, layer], 1.0)),
                (place, Reach::Screen(ends)) => {
                    squares.entry(place.map(|it| it / SQUARE)).or_default().push((at, place, ends))
                }
            }
        }
        for screens in squares.values() {
            let strata = self.strata(screens.iter().map(|&(_, place, _)| place))?.expect("a square has a screen");
            for &(at, place, ends) in screens {
                taps[at] = strata.shares(self, place, ends)?;
            }
        }
        Ok(taps)
    }

    /// What the shares of screens have been found from so far, if there were any.
    pub fn reading_of_strata(&self) -> Result<Option<Reading>> {
        let reading = || Reading::of(self.strata.as_ref().unwrap_or(&self.store), |name| STRATA.contains(&name));
        self.has_read_strata.load(Relaxed).then(|| reading().map(Reading::of_a_part)).transpose()
    }

    /// The same, with that of any fields by which the strata were [changed](Self::with_strata_changed).
    pub fn readings_of_screens(&self) -> Result<Vec<Reading>> {
        self.readings_of_fields().chain(self.reading_of_strata().transpose()).collect()
    }

    /// With its model's own factors and those of a job, and those of the job's changes that the shares of screens depend on.
    pub fn with_strata_changed(
        mut self,
        layout: &Layout,
        multipliers: &[Multiplier],
        changes: &[Change],
    ) -> Result<Self> {
        layout.origin.iter().try_for_each(|origin| self.multiply(&origin.multipliers))?;
        let changes = Vec::from_iter(changes.iter().filter(|it| STRATA.contains(&it.variable.as_str())).cloned());
        self.changed(layout, multipliers, &changes, &Default::default())
    }

    /// A night's store need not say where the layers lie, so its screens are shared by the model's own.
    pub(crate) fn with_strata_of(mut self, origin: &Origin) -> Result<Self> {
        if self.has("well_screen_top") && !(self.has("top") && self.has("k")) {
            let names = origin.variables.keys().filter(|name| STRATA.contains(&name.as_str()));
            let lacking =
                |why| invalid!("screens are shared by the top, bottom and k in the model's store, but: {why}");
            self.strata = Some(Store::open(&origin.store, Some(names.cloned().collect())).map_err(lacking)?);
        }
        Ok(self)
    }

    /// Those around some places, if there are any.
    pub(crate) fn strata(&self, places: impl Iterator<Item = [u32; 2]>) -> Result<Option<Strata>> {
        let tiles = places.map(|[row, column]| Tile { rows: row..row + 1, columns: column..column + 1 });
        let Some(window) = tiles.reduce(|a, b| Tile {
            rows: a.rows.start.min(b.rows.start)..a.rows.end.max(b.rows.end),
            columns: a.columns.start.min(b.columns.start)..a.columns.end.max(b.columns.end),
        }) else {
            return Ok(None);
        };
        let axes = [("y", wide(&window.rows)), ("x", wide(&window.columns)), ("layer", 0..self.layers.len() as u64)];
        let (store, mut fields) = (self.strata.as_ref().unwrap_or(&self.store), [const { None }; 5]);
        for (field, name) in fields.iter_mut().zip(STRATA) {
            *field = store.get(name).map(|variable| variable.read(axes.clone())).transpose()?;
        }
        self.has_read_strata.store(true, Relaxed);
        Ok(Some(Strata { window, fields }))
    }

    /// A borehole's row and column, and what it is open to. Otherwise, what is wrong with it.
    pub(crate) fn place(&self, borehole: &Borehole) -> Result<([u32; 2], Reach), &'static str> {
        const OUTSIDE: &str = "is outside the grid";
        let reach = match borehole.opening {
            Opening::Layer(layer) => {
                Reach::Layer(self.layers.iter().position(|&it| it == layer).ok_or(OUTSIDE)? as u32)
            }
            Opening::Screen { top, bottom } if top >= bottom => Reach::Screen([top, bottom]),
            Opening::Screen { top, bottom } if top < bottom => {
                return Err("has the top of its screen below the bottom; give elevations, and not depths");
            }
            Opening::Screen { .. } => return Err("needs a layer, or both ends of a screen"),
        };
        Ok(([self.y.holding(borehole.y).ok_or(OUTSIDE)?, self.x.holding(borehole.x).ok_or(OUTSIDE)?], reach))
    }

    /// That of an observation's cell, unless it has a screen.
    pub fn unknown_at(&self, borehole: &Borehole) -> Result<Option<u64>> {
        let ([row, column], reach) = self.place(borehole).map_err(|claim| borehole.refuse("observation", claim))?;
        Ok(if let Reach::Layer(layer) = reach { Some(self.grid().top(row, column) + u64::from(layer)) } else { None })
    }

    /// How many rows the table of this kind has.
    pub fn length_of(&self, kind: &str) -> u64 {
        let columns = ["y", "x", "layer", "screen_top", "screen_bottom", "rate"].into_iter();
        let lengths = columns.filter_map(|column| Some(self.store.get(&format!("{kind}_{column}"))?.length(kind)));
        lengths.max().map_or(0, |length| length.unwrap_or(1))
    }

    /// The rows of a table, without their names, which only messages and outputs need.
    pub(crate) fn table(&self, kind: &str, step: u32) -> Result<Vec<Borehole>> {
        let count = self.length_of(kind);
        self.check_room_for_table(kind)?;
        self.rows_of_table(kind, 0..count, step)?.collect()
    }

    pub(crate) fn check_room_for_table(&self, kind: &str) -> Result<()> {
        memory::check_one(format_args!("the list of {kind}s"), self.length_of(kind).saturating_mul(BYTES_PER_BOREHOLE))
    }

    pub(crate) fn rows_of_table(
        &self,
        kind: &str,
        rows: Range<u64>,
        step: u32,
    ) -> Result<impl Iterator<Item = Result<Borehole>>> {
        let read = |column| match self.store.get(&format!("{kind}_{column}")) {
            Some(variable) => variable.read([(kind, rows.clone()), ("time", wide(&(step..step + 1)))]),
            None => Ok(Field::constant(f64::NAN)),
        };
        let columns = [read("y")?, read("x")?, read("layer")?, read("screen_top")?, read("screen_bottom")?];
        let first = rows.start as usize;
        let borehole = move |at| {
            let [y, x, layer, top, bottom] = columns.each_ref().map(|column| column.at([at - first, 0]));
            let opening = if layer.is_nan() { Opening::Screen { top, bottom } } else { Opening::Layer(layer) };
            let borehole = Borehole { name: None, y, x, opening };
            if layer.is_nan() || top.is_nan() && bottom.is_nan() {
                return Ok(borehole);
            }
            Err(self.named(kind, at, &borehole).refuse(kind, "has both a layer and a screen; make one of them NaN"))
        };
        Ok((first..rows.end as usize).map(borehole))
    }

    /// For a message.
    pub(crate) fn named(&self, kind: &str, at: usize, borehole: &Borehole) -> Borehole {
        Borehole { name: self.name_in(kind, at), ..*borehole }
    }

    /// Unless the table has no names.
    pub(crate) fn name_in(&self, kind: &str, at: usize) -> Option<String> {
        self.store.get(&self.naming(kind))?;
        self.names_in(kind).ok()?.into_iter().nth(at)
    }

    /// With no names, the rows are counted from 0.
    pub(crate) fn names_in(&self, kind: &str) -> Result<Vec<String>> {
        self.store.names(&self.naming(kind), kind, self.length_of(kind))
    }

    pub(crate) fn naming(&self, kind: &str) -> String {
        Some(format!("{kind}_name")).filter(|name| self.has(name)).unwrap_or(kind.into())
    }
}

/// An [`Opening`] that is sound.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Reach {
    /// Counted from 0.
    Layer(u32),
    /// Its top and its bottom.
    Screen([f64; 2]),
}

impl Strata {
    /// Each active cell's part of a screen's transmissivity: the length in it times `√(k · k_y)`, with the cell wet through.
    /// A screen of no length is open to the highest cell that it touches.
    pub fn shares(
        &self,
        aquifer: &Aquifer,
        [row, column]: [u32; 2],
        [top, bottom]: [f64; 2],
    ) -> Result<Vec<(Cell, f64)>> {
        let [y, x] = [row - self.window.rows.start, column - self.window.columns.start].map(|at| at as usize);
        let (mut shares, mut above) = (Vec::new(), None);
        for layer in 0..aquifer.layers.len() {
            let [active, surface, floor, k, k_y] =
                self.fields.each_ref().map(|it| Some(it.as_ref()?.at([y, x, layer])));
            let [roof, floor, k, k_y] = [above.or(surface), floor, k, k_y.or(k)].map(|it| it.unwrap_or(f64::NAN));
            let (cell, length) = ([row, column, layer as u32], top.min(roof) - bottom.max(floor));
            above = Some(floor);
            if !active.is_none_or(|flag| flag > 0.0) {
                continue;
            } else if ![roof - floor, k, k_y].iter().all(|it| it.is_finite() && *it > 0.0) {
                return Err(aquifer.refuse(cell, "must have a positive conductivity, and its top above its bottom"));
            } else if length > 0.0 {
                shares.push((cell, length * k.sqrt() * k_y.sqrt()));
            } else if length == 0.0 && top == bottom {
                return Ok(vec![(cell, 1.0)]);
            }
        }
        let whole: f64 = shares.iter().map(|(_, part)| part).sum();
        Ok(shares.into_iter().map(|(cell, part)| (cell, part / whole)).collect())
    }
}
