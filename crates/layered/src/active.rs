//! Which of a model's cells are active. Only those are cut into tiles, stored and solved for.

use freewheel_model::{BlockId, Census, Count, Layout, Outline, Result, Tile, TilePoints};

use crate::{Aquifer, invalid, store::Compact};

impl Aquifer {
    /// Takes the whole census on this machine.
    pub fn census(&self, threads: usize) -> Result<Census> {
        Census::take(self.grid(), threads, |window| self.count(window))
    }

    /// Counts one window of a census.
    pub fn count(&self, window: &Tile) -> Result<Vec<Count>> {
        if window.area() == 0 || window.intersection(&self.grid().whole()) != *window {
            return Err(invalid!("the model's grid has changed since it was opened"));
        }
        Ok(Census::count(self.grid(), window, is_active(&self.mask(window)?, window)))
    }

    /// Which rows a block stores, at less cost than making them.
    pub fn outline(&self, layout: &Layout, block: BlockId) -> Result<Outline> {
        let window = self.window_of(layout, block)?;
        Ok(Outline::of_points(&points(layout, block, &self.mask(&window)?, &window)?))
    }

    /// A block's stored cells, and those that touch them.
    pub(crate) fn window_of(&self, layout: &Layout, block: BlockId) -> Result<Tile> {
        let own = layout.tile(block).filter(|&(grid, _)| grid == self.grid());
        let (grid, own) = own.ok_or_else(|| invalid!("the model's grid has changed since it was loaded"))?;
        let window = grid.around(own, layout.overlap + 1);
        self.check_room_for(&window).map(|()| window)
    }

    pub(crate) fn mask(&self, window: &Tile) -> Result<Compact<4>> {
        Ok(self.field("active", window, 0)?.unwrap_or(Compact::constant(1.0)))
    }
}

/// A block's points, given the variable `active` over its window.
pub(crate) fn points<'a>(
    layout: &'a Layout,
    block: BlockId,
    mask: &Compact<4>,
    window: &Tile,
) -> Result<TilePoints<'a>> {
    let points = TilePoints::of_active(layout, block, is_active(mask, window));
    if points.own_rows() != layout.block(block).rows as usize {
        return Err(invalid!("the model's active cells have changed since it was cut, or this copy of it is stale"));
    }
    Ok(points)
}

fn is_active(mask: &Compact<4>, window: &Tile) -> impl Fn(u32, u32, u32) -> bool {
    let (north, west) = (window.rows.start, window.columns.start);
    move |row, column, layer| mask.at([(row - north) as usize, (column - west) as usize, layer as usize, 0]) > 0.0
}
