//! Other conductivities for one member of an ensemble: the store's own, times factors by zone or by cell.

use freewheel_model::{Layout, Multiplier, Result, Tile};

use crate::{
    Aquifer, Reading,
    axis::coordinate,
    invalid,
    store::{Field, Store, wide},
    window::Cell,
};

/// The multipliers that meet one window.
pub(crate) struct Scaling<'a> {
    window: Tile,
    multipliers: Vec<(&'a Multiplier, Option<Field<3>>)>,
}

impl<'a> Scaling<'a> {
    pub fn read(aquifer: &Aquifer, layout: &'a Layout, window: &Tile) -> Result<Self> {
        let all = layout.origin.iter().flat_map(|origin| &origin.multipliers);
        let with_field = |multiplier: &'a Multiplier| {
            let field = multiplier.field.as_ref().map(|(path, _)| read_field(aquifer, multiplier, path, window));
            Ok((multiplier, field.transpose()?))
        };
        let near = all.filter(|multiplier| multiplier.tile.intersection(window).area() > 0);
        Ok(Self { window: window.clone(), multipliers: near.map(with_field).collect::<Result<_>>()? })
    }

    #[inline(always)]
    pub fn at(&self, cell: Cell) -> f64 {
        if self.multipliers.is_empty() { 1.0 } else { self.product(cell) }
    }

    fn product(&self, [row, column, layer]: Cell) -> f64 {
        let index = [row - self.window.rows.start, column - self.window.columns.start, layer].map(|at| at as usize);
        let applying =
            self.multipliers.iter().filter(|(it, _)| it.tile.contains(row, column) && it.layers.contains(&layer));
        applying.map(|(it, field)| it.factor * field.as_ref().map_or(1.0, |field| field.at(index))).product()
    }
}

/// A chunk that is lost reads as NaN, and the conductivity that it would give is refused.
fn read_field(aquifer: &Aquifer, multiplier: &Multiplier, path: &str, window: &Tile) -> Result<Field<3>> {
    let (store, grid) = (Store::open(path, None)?, aquifer.grid());
    let variable = store.require("multiplier")?;
    variable.check_axes(&["y", "x", "layer"])?;
    let Multiplier { tile, layers, .. } = multiplier;
    let axes = [
        ("y", &aquifer.y.centres, &tile.rows),
        ("x", &aquifer.x.centres, &tile.columns),
        ("layer", &aquifer.layers, layers),
    ];
    for (axis, centres, zone) in axes {
        if variable.length(axis).is_some() {
            if !are_same(&coordinate(&store, axis)?, centres) {
                return Err(invalid!("{path} has another coordinate {axis} than the model"));
            }
        } else if store.folder.variables.contains(axis) {
            // `.sel(layer=2)` leaves such a coordinate, whether the field is of that layer or only took its shape from it.
            let own = store.require(axis)?;
            let own = if own.dimensions.is_empty() { own.list(axis, 1)? } else { coordinate(&store, axis)? };
            let covered = centres.iter().take(zone.end as usize).skip(zone.start as usize);
            if !are_same(&own, centres) && !are_same(&own, &Vec::from_iter(covered.copied())) {
                return Err(invalid!(
                    "{path} says that it is of {axis} {}, but would multiply others too; give it every {axis} of the model, \
                     with 1 where nothing changes, or drop its coordinate {axis} if it is meant for all",
                    own[0]
                ));
            }
        }
    }
    let field =
        variable.read([("y", wide(&window.rows)), ("x", wide(&window.columns)), ("layer", 0..grid.layers.into())])?;
    let reading = Reading::of(&store, |name| name == "multiplier")?;
    aquifer.fields_read.lock().expect("no holder panics").push(reading);
    Ok(field)
}

/// Either may have been saved in single precision.
pub(crate) fn are_same(one: &[f64], other: &[f64]) -> bool {
    let rounds_to = |fine: &[f64], rough: &[f64]| fine.iter().map(|&it| f64::from(it as f32)).eq(rough.iter().copied());
    one == other || rounds_to(one, other) || rounds_to(other, one)
}
