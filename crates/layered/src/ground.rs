//! What a window's cells are made of, gathered once, since each is looked at again by all six of its neighbours.

use freewheel_model::{Layout, Result, Tile, groundwater};

use crate::{Aquifer, scaling::Scaling, store::Field, window::Cell};

pub(crate) struct Ground<'a> {
    aquifer: &'a Aquifer,
    tile: Tile,
    /// By row, column and layer.
    cells: Vec<Packed>,
}

/// A [`groundwater::Cell`] in less room.
#[derive(Clone, Copy, Default)]
struct Packed {
    top: f64,
    bottom: f64,
    k: f64,
    k_vertical: f64,
    /// NaN if the head is free.
    fixed_head: f64,
    is_active: bool,
    is_passed_through: bool,
    is_convertible: bool,
    is_tied_to_confined: bool,
}

impl<'a> Ground<'a> {
    /// Refuses any active cell that its neighbours could not rely on.
    pub fn read(aquifer: &'a Aquifer, layout: &Layout, tile: &Tile, step: u32, active: &Field<4>) -> Result<Self> {
        let scaling = Scaling::read(aquifer, layout, tile)?;
        let read = |name| aquifer.field(name, tile, step).map(|field| field.unwrap_or(Field::constant(f64::NAN)));
        let (top, bottom, k, fixed_head) = (read("top")?, read("bottom")?, read("k")?, read("fixed_head")?);
        let (k_vertical, convertible) = (aquifer.field("k_vertical", tile, step)?, read("convertible")?);
        let (k_vertical, layers) = (k_vertical.as_ref().unwrap_or(&k), aquifer.layers.len());

        let mut ground = Self { aquifer, tile: tile.clone(), cells: Vec::with_capacity(tile.area() as usize * layers) };
        for (row, column) in tile.places() {
            let [y, x] = [row - tile.rows.start, column - tile.columns.start].map(|at| at as usize);
            let mut above = top.at([y, x, 0, 0]);
            for layer in 0..layers {
                let at = |field: &Field<4>| field.at([y, x, layer, 0]);
                let (top, bottom) = (above, at(&bottom));
                above = bottom;
                if !(at(active) > 0.0) {
                    ground.cells.push(Packed { is_passed_through: at(active) == -1.0, ..Packed::default() });
                    continue;
                }
                let factor = scaling.at([row, column, layer as u32]);
                let (k, k_vertical, fixed_head) = (factor * at(&k), factor * at(k_vertical), at(&fixed_head));
                let is_convertible = at(&convertible) > 0.0;
                let packed = Packed {
                    top,
                    bottom,
                    k,
                    k_vertical,
                    fixed_head,
                    is_active: true,
                    is_convertible,
                    ..Packed::default()
                };
                let cell = [row, column, layer as u32];
                if at(&convertible) < 0.0 {
                    // MODFLOW's ICELLTYPE of -1 means either, by an option that a store does not have.
                    return Err(aquifer.refuse(cell, "has a negative convertible; give 1 for a water table, or else 0"));
                }
                packed.unpack(ground.widths(cell)).check().map_err(|flaw| aquifer.refuse(cell, flaw))?;
                ground.cells.push(packed);
            }
            let first = ground.cells.len() - layers;
            mark_column(&mut ground.cells[first..]);
        }
        Ok(ground)
    }

    /// `None` if the cell is inactive.
    #[inline(always)]
    pub fn at(&self, cell @ [row, column, layer]: Cell) -> Option<groundwater::Cell> {
        let packed = &self.cells[self.tile.index(row, column) * self.aquifer.layers.len() + layer as usize];
        packed.is_active.then(|| packed.unpack(self.widths(cell)))
    }

    /// Whether the cell is left out, and those above and below it touch instead, as by MODFLOW's IDOMAIN of -1.
    #[inline(always)]
    pub fn is_passed_through(&self, [row, column, layer]: Cell) -> bool {
        self.cells[self.tile.index(row, column) * self.aquifer.layers.len() + layer as usize].is_passed_through
    }

    /// Along y and along x.
    #[inline(always)]
    pub fn widths(&self, [row, column, _]: Cell) -> [f64; 2] {
        [self.aquifer.y.widths[row as usize], self.aquifer.x.widths[column as usize]]
    }
}

/// Notes what each cell of a column needs to know of the others.
fn mark_column(column: &mut [Packed]) {
    let is_confined = |cell: &Packed| cell.is_active && !cell.is_convertible;
    let mut is_tied_to_confined = false;
    for cell in column.iter_mut().filter(|cell| !cell.is_passed_through) {
        cell.is_tied_to_confined = is_tied_to_confined;
        is_tied_to_confined = is_confined(cell) || (is_tied_to_confined && cell.is_active);
    }
}

impl Packed {
    #[inline(always)]
    fn unpack(&self, [height, width]: [f64; 2]) -> groundwater::Cell {
        let Self { top, bottom, k, k_vertical, fixed_head, is_convertible, is_tied_to_confined, .. } = *self;
        let fixed_head = Some(fixed_head).filter(|head| !head.is_nan());
        groundwater::Cell {
            top,
            bottom,
            area: height * width,
            k: [k, k, k_vertical],
            is_convertible,
            is_tied_to_confined,
            fixed_head,
        }
    }
}
