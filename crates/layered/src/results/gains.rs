//! What boundaries give the cells of some pieces, kept so that it is quickly summed over any box.

use std::{collections::BTreeMap, ops::Range};

use freewheel_model::{Tile, groundwater::Exchange};

use super::{Piece, Variable};

/// A cell's row, column and layer, a system, and a rate.
type Gain = ([u32; 3], u16, f64);

/// Each list is in order of cell.
pub struct Gains(BTreeMap<Exchange, Vec<Gain>>);

impl Gains {
    pub fn of<'a>(pieces: impl Iterator<Item = &'a Piece>) -> Self {
        let mut all = BTreeMap::<_, Vec<Gain>>::new();
        for (piece, raster) in pieces.flat_map(|piece| std::iter::repeat(piece).zip(&piece.rasters)) {
            if let Variable::Gain(exchange) = raster.variable {
                let gain = |(&cell, &rate)| (piece.locate(cell), raster.system, rate);
                all.entry(exchange).or_default().extend(raster.cells.iter().zip(&*raster.values).map(gain));
            }
        }
        all.values_mut().for_each(|gains| gains.sort_by_key(|&(cell, ..)| cell));
        Self(all)
    }

    /// Of one system, or of all.
    pub fn within(&self, exchange: Exchange, system: Option<usize>, tile: &Tile, layers: &Range<u32>) -> f64 {
        let gains = self.0.get(&exchange).map_or(&[][..], Vec::as_slice);
        let before = |row, column| gains.partition_point(|&(cell, ..)| cell < [row, column, 0]);
        let rows =
            tile.rows.clone().flat_map(|row| &gains[before(row, tile.columns.start)..before(row, tile.columns.end)]);
        let counts =
            |&&([.., layer], own, _): &&Gain| layers.contains(&layer) && system.is_none_or(|it| it == usize::from(own));
        rows.filter(counts).fold(0.0, |sum, (.., rate)| sum + rate)
    }
}
