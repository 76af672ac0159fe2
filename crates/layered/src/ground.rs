//! A window of a store's arrays, as the ground that a tile is assembled from.

use freewheel_model::{
    Layout, Result, Tile,
    groundwater::{
        Cell, Exchange, Flaw, Storage, Stress,
        tile::{self, At, Presence},
    },
};

use crate::{Aquifer, boundaries::Boundaries, levels::Levels, store::Compact, variables::exchange_of};

pub(crate) struct Ground<'a> {
    aquifer: &'a Aquifer,
    tile: Tile,
    pub active: Compact<4>,
    fields: Fields,
    boundaries: Boundaries,
    /// It is infinite in a steady step.
    duration: Option<f64>,
}

/// Declares the variables of a window. One that the model lacks is `None`, and so costs a cell nothing.
macro_rules! fields {
    ($($name:ident),+ $(,)?) => {
        struct Fields {
            $($name: Option<Compact<4>>),+
        }

        impl Fields {
            fn read(read: impl Fn(&str) -> Result<Option<Compact<4>>>) -> Result<Self> {
                Ok(Self { $($name: read(stringify!($name))?),+ })
            }
        }
    };
}

fields! {
    top, bottom, k, k_y, fixed_head, k_vertical, convertible,
    initial_head, specific_storage, specific_yield, barrier_x, barrier_y,
    evapotranspiration_rate, evapotranspiration_surface, evapotranspiration_depth,
}

impl<'a> Ground<'a> {
    pub fn read(aquifer: &'a Aquifer, layout: &'a Layout, tile: &Tile, step: Option<u32>) -> Result<Self> {
        // A step of another length has the model's rows, quickened.
        let duration = aquifer.duration(layout.origin.as_ref().and_then(|origin| origin.step))?;
        let duration = duration.map(|length| if aquifer.is_transient(step) { length } else { f64::INFINITY });
        let active = aquifer.mask(tile)?;
        let fields = Fields::read(|name| Ok(aquifer.field(name, tile, step.unwrap_or(0))?.map(Compact::shrunk)))?;
        let boundaries = Boundaries::read(aquifer, tile, step.unwrap_or(0), |_| true)?;
        Ok(Self { aquifer, tile: tile.clone(), active, fields, boundaries, duration })
    }

    /// With nothing but the stresses of these exchanges, from which a tile is [relisted](freewheel_groundwater::Tile::relisted).
    pub fn of_exchanges(aquifer: &'a Aquifer, tile: &Tile, step: u32, exchanges: &[Exchange]) -> Result<Self> {
        let is_wanted = |name: &str| exchange_of(name).is_some_and(|it| exchanges.contains(&it));
        let fields = Fields::read(|name| if is_wanted(name) { aquifer.field(name, tile, step) } else { Ok(None) })?;
        let boundaries = Boundaries::read(aquifer, tile, step, |it| exchanges.contains(&it))?;
        Ok(Self { aquifer, tile: tile.clone(), active: Compact::constant(1.0), fields, boundaries, duration: None })
    }

    pub fn into_levels(self, layout: &'a Layout) -> Levels<'a> {
        let Self { aquifer, tile: window, fields: Fields { initial_head, top, bottom, .. }, .. } = self;
        Levels {
            aquifer,
            layout,
            window,
            fields: [initial_head, top, bottom].map(Into::into),
            flaw: Default::default(),
        }
    }

    #[inline(always)]
    fn index(&self, [row, column, layer]: At) -> [usize; 4] {
        [(row - self.tile.rows.start) as usize, (column - self.tile.columns.start) as usize, layer as usize, 0]
    }

    /// NaN if the model lacks the variable.
    #[inline(always)]
    fn at(&self, field: &Option<Compact<4>>, at: At) -> f64 {
        field.as_ref().map_or(f64::NAN, |field| field.at(self.index(at)))
    }

    #[inline(always)]
    fn top(&self, at @ [row, column, layer]: At) -> f64 {
        if layer == 0 { self.at(&self.fields.top, at) } else { self.at(&self.fields.bottom, [row, column, layer - 1]) }
    }
}

impl tile::Ground for Ground<'_> {
    #[inline(always)]
    fn presence(&self, at: At) -> Presence {
        match self.active.at(self.index(at)) {
            flag if flag > 0.0 => Presence::Active,
            -1.0 => Presence::PassedThrough,
            _ => Presence::Inactive,
        }
    }

    #[inline(always)]
    fn cell(&self, cell @ [row, column, _]: At) -> std::result::Result<Cell, Flaw> {
        let (fields, at) = (&self.fields, |field| self.at(field, cell));
        let convertible = at(&fields.convertible);
        if convertible < 0.0 {
            // MODFLOW's ICELLTYPE of -1 means either, by an option that a store does not have.
            return Err("has a negative convertible; give 1 for a water table, or else 0".into());
        } else if convertible.is_nan() && fields.convertible.is_some() {
            return Err("has no value for convertible; give 1 for a water table, or else 0".into());
        } else if at(&fields.barrier_x) < 0.0 || at(&fields.barrier_y) < 0.0 {
            return Err("has a negative barrier".into());
        }
        let (k, [height, width]) = (at(&fields.k), self.widths([row, column]));
        let or_k = |other| if Option::is_some(other) { at(other) } else { k };
        Ok(Cell {
            top: self.top(cell),
            bottom: at(&fields.bottom),
            area: height * width,
            k: [or_k(&fields.k_y), k, or_k(&fields.k_vertical)],
            is_convertible: convertible > 0.0,
            is_tied_to_confined: false,
            fixed_head: Some(at(&fields.fixed_head)).filter(|head| !head.is_nan()),
        })
    }

    #[inline(always)]
    fn widths(&self, place: [u32; 2]) -> [f64; 2] {
        self.aquifer.widths(place)
    }

    #[inline(always)]
    fn wall(&self, axis: usize, at: At) -> f64 {
        let barrier = self.at([&self.fields.barrier_y, &self.fields.barrier_x][axis], at);
        if barrier.is_nan() { 0.0 } else { 1.0 / barrier.abs() }
    }

    #[inline(always)]
    fn stresses(&self, cell: At, is_surface: bool, mut meet: impl FnMut(Stress, u16)) {
        let (fields, at) = (&self.fields, |field| self.at(field, cell));
        let given = |field| Some(at(field)).filter(|value| !value.is_nan());
        if let Some(rate) = is_surface.then(|| given(&fields.evapotranspiration_rate)).flatten() {
            let (surface, depth) = (at(&fields.evapotranspiration_surface), at(&fields.evapotranspiration_depth));
            meet(Stress::Evapotranspiration { rate, surface, depth }, 0);
        }
        self.boundaries.meet(cell, &mut meet);
        if let Some(duration) = self.duration {
            let coefficient = at(&fields.specific_storage) * (self.top(cell) - at(&fields.bottom));
            let specific_yield = (at(&fields.convertible) > 0.0).then(|| at(&fields.specific_yield));
            meet(
                Stress::Storage(Storage { coefficient, specific_yield, past_head: at(&fields.initial_head), duration }),
                0,
            );
        }
    }

    fn count_boundaries(&self) -> usize {
        self.boundaries.count()
    }

    fn system_name(&self, exchange: Exchange, system: u16) -> Option<String> {
        self.aquifer.systems().ok()?.remove(&exchange)?.into_iter().nth(system.into())
    }

    #[inline]
    fn initial_head(&self, at: At) -> Option<f64> {
        Some(self.at(&self.fields.initial_head, at)).filter(|head| head.is_finite())
    }
}
