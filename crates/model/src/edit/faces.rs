//! Where `scale_couplings` cannot mean another conductivity or a wall in an aquifer: at the faces of a fixed head.
//!
//! Such a face is no entry of the matrix. It has gone into its free cell's diagonal and `b`, which have forgotten their parts.

use super::{
    Bounds, Change, Editor,
    supply::{MAY_BE_FIXED, obstructed},
};
use crate::{Grid, Patch, Result, error::ensure};

impl Editor<'_> {
    /// Refuses to scale the couplings of a zone that may have such a face within it. `rhs` is of the block's stored rows.
    pub fn check_faces(&self, patch: &Patch, rhs: &[f64]) -> Result<()> {
        let scales = |(_, change): &&(Bounds, Change)| matches!(change, Change::ScaleCouplings(by) if *by != 1.0);
        let zones = Vec::from_iter(self.near(patch.block).into_iter().filter(scales).map(|(bounds, _)| bounds));
        if zones.is_empty() || !self.is_of_aquifer() {
            return Ok(());
        }
        ensure!(rhs.len() == patch.stored_rows(), "block {}'s right-hand side does not fit its rows", patch.block);
        // Only a layered model knows which cells touch.
        let grid = self.layout.grid.filter(|_| self.layout.origin.is_some());
        let is_fixed = |id: &u64| self.fixed_heads.as_ref().map(|fixed| fixed.binary_search(id).is_ok());
        let mut stored = patch.ids.to_vec();
        stored.sort_unstable();
        let seen = self.layout.tile(patch.block).map(|(grid, tile)| (grid, grid.around(tile, self.layout.overlap)));
        // With no overlap a block does not know what lies beside it.
        let may_be_active = |id: &u64| {
            let is_seen = seen.as_ref().is_some_and(|(grid, tile)| {
                let (row, column, _) = grid.cell(*id);
                tile.contains(row, column)
            });
            !is_seen || stored.binary_search(id).is_ok()
        };

        let rows = patch.sparse();
        for ((&id, ends), &b) in patch.ids.iter().zip(rows.starts.windows(2)).zip(rhs).take(patch.own_rows()) {
            let row = &rows.values[ends[0] as usize..ends[1] as usize];
            // In an aquifer from tables, no fixed head has the row of an inactive cell.
            let is_inactive = grid.is_none() && row == [1.0] && b == 0.0;
            if !is_fixed(&id).unwrap_or(row.len() == 1 && !is_inactive) {
                continue;
            }
            let has_face = |zone: &Bounds| {
                let may_be_free = |other: u64| zone.contains(other) && is_fixed(&other) != Some(true);
                zone.contains(id) && grid.is_none_or(|grid| neighbours(grid, id, may_be_active).any(may_be_free))
            };
            if zones.iter().any(|zone| has_face(zone)) {
                let what = if self.fixed_heads.is_some() { "is a fixed head" } else { MAY_BE_FIXED };
                let cure = if self.fixed_heads.is_some() { " but by a `conductivity` or a barrier" } else { "" };
                let obstacle = format!("{what}, and the faces of a fixed head cannot be scaled{cure}");
                return Err(obstructed("scale_couplings", id, &obstacle));
            }
        }
        Ok(())
    }
}

/// The active cells beside a cell, and the next above and below it, since water may pass through those between.
fn neighbours(grid: Grid, id: u64, is_active: impl Fn(&u64) -> bool) -> impl Iterator<Item = u64> {
    let (row, column, layer) = grid.cell(id);
    let at = |row, column, layer| grid.top(row, column) + u64::from(layer);
    let beside = [(-1, 0), (1, 0), (0, -1), (0, 1)].map(|(down, across)| {
        let row = row.checked_add_signed(down).filter(|&row| row < grid.rows)?;
        let column = column.checked_add_signed(across).filter(|&column| column < grid.columns)?;
        Some(at(row, column, layer)).filter(&is_active)
    });
    let above = (0..layer).rev().map(|layer| at(row, column, layer)).find(&is_active);
    let below = (layer + 1..grid.layers).map(|layer| at(row, column, layer)).find(&is_active);
    beside.into_iter().chain([above, below]).flatten()
}
