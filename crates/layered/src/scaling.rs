//! Other conductivities for one member of an ensemble: the store's own, times factors by zone or by cell.

use freewheel_model::{Layout, Multiplier, Result, Tile};

use crate::{
    Aquifer, Reading, invalid,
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
            let field = multiplier.field.as_ref().map(|(path, _)| read_field(aquifer, path, window));
            Ok((multiplier, field.transpose()?))
        };
        let near = all.filter(|multiplier| multiplier.tile.intersection(window).area() > 0);
        Ok(Self { window: window.clone(), multipliers: near.map(with_field).collect::<Result<_>>()? })
    }

    #[inline]
    pub fn at(&self, [row, column, layer]: Cell) -> f64 {
        let index = [row - self.window.rows.start, column - self.window.columns.start, layer].map(|at| at as usize);
        let applying =
            self.multipliers.iter().filter(|(it, _)| it.tile.contains(row, column) && it.layers.contains(&layer));
        applying.map(|(it, field)| it.factor * field.as_ref().map_or(1.0, |field| field.at(index))).product()
    }
}

/// A chunk that is lost reads as NaN, and the conductivity that it would give is refused.
fn read_field(aquifer: &Aquifer, path: &str, window: &Tile) -> Result<Field<3>> {
    let (store, grid) = (Store::open(path, None)?, aquifer.grid());
    let variable = store.require("multiplier")?;
    variable.check_axes(&["y", "x", "layer"])?;
    for (axis, centres) in [("y", &aquifer.y.centres), ("x", &aquifer.x.centres), ("layer", &aquifer.layers)] {
        if variable.length(axis).is_some() && crate::axis::coordinate(&store, axis)? != *centres {
            return Err(invalid!("{path} has another coordinate {axis} than the model"));
        }
    }
    let field =
        variable.read([("y", wide(&window.rows)), ("x", wide(&window.columns)), ("layer", 0..grid.layers.into())])?;
    let reading = Reading::of(&store, |name| name == "multiplier")?;
    aquifer.fields_read.lock().expect("no holder panics").push(reading);
    Ok(field)
}
