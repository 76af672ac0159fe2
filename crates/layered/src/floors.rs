//! What Python must know of each cell to present its head, so that it need not decode the model for itself.

use freewheel_model::Result;

use crate::{Aquifer, store::Compact};

impl Aquifer {
    /// By row, column and layer, the head below which each cell is dry: NaN if it is inactive, and -∞ if it is confined.
    pub fn floors(&self) -> Result<Vec<f64>> {
        let whole = self.grid().whole();
        let read = |name| self.field(name, &whole, 0).map(|field| field.unwrap_or(Compact::constant(f64::NAN)));
        let (active, convertible, bottom) = (self.mask(&whole)?, read("convertible")?, read("bottom")?);
        let layers = 0..self.layers.len();
        let cells =
            whole.places().flat_map(|(y, x)| layers.clone().map(move |layer| [y as usize, x as usize, layer, 0]));
        let floor = |cell| match (active.at(cell) > 0.0, convertible.at(cell) > 0.0) {
            (false, _) => f64::NAN,
            (true, false) => f64::NEG_INFINITY,
            (true, true) => bottom.at(cell),
        };
        Ok(cells.map(floor).collect())
    }
}
