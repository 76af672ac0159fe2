//! A picture of one layer of a result. Each block is sampled where it lies, so only the picture travels.

use std::ops::Range;

use freewheel_model::{BlockId, Grid};
use futures::{StreamExt, stream};

use super::{Reader, blocks_at_once};
use crate::{Error, Result, json::Map};

impl Reader {
    /// Takes every so many cells each way, for a picture with at most `side` values along each edge.
    pub async fn map(&self, layer: u32, side: u32) -> Result<Map> {
        let grid = self.layout.grid.ok_or(Error::invalid("this model is not a grid, so it has no map"))?;
        // A picture of a whole vector is true whichever way up it is, but a guessed layer may be a vertical slice.
        if grid.layers > 1 {
            self.check_axes("fetch its result, and draw it in your grid's shape").await?;
        }
        if layer >= grid.layers {
            return Err(Error::invalid(format!("there is no layer {layer}; the {} layers count from 0", grid.layers)));
        }
        let stride = grid.rows.max(grid.columns).div_ceil(side.max(1));
        let (rows, columns) = (grid.rows.div_ceil(stride), grid.columns.div_ceil(stride));
        let mut map = Map { layer, stride, rows, columns, values: vec![None; rows as usize * columns as usize] };

        let samples: Vec<_> = self.layout.block_ids().map(|block| self.sample(block, grid, layer, stride)).collect();
        let mut samples = stream::iter(samples).buffer_unordered(blocks_at_once());
        while let Some(sample) = samples.next().await {
            for ((row, column), value) in sample? {
                map.values[(row / stride) as usize * columns as usize + (column / stride) as usize] = Some(value);
            }
        }
        Ok(map)
    }

    async fn sample(&self, block: BlockId, grid: Grid, layer: u32, stride: u32) -> Result<Vec<((u32, u32), f64)>> {
        let tile = self.layout.block(block).tile.as_ref().expect("a valid grid is cut into tiles");
        let taken = |range: &Range<u32>| (range.start.next_multiple_of(stride)..range.end).step_by(stride as usize);
        let places: Vec<_> = taken(&tile.rows).flat_map(|row| taken(&tile.columns).map(move |at| (row, at))).collect();
        let cells = Vec::from_iter(places.iter().map(|&(row, column)| grid.top(row, column) + u64::from(layer)));
        Ok(self.observed(block, &cells).await?.into_iter().map(|(at, value)| (places[at], value)).collect())
    }
}
