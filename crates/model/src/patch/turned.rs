//! Patches of a grid that is numbered one layer after another, as MODFLOW and NumPy do.
//!
//! Such a patch has the very points of its *upright* twin, in which the cells under one place are consecutive. Only their
//! row numbers differ, and so their order within each shell: the one is the transpose of the other.

use crate::{Grid, Neighbour, Patch, Slab};

impl Grid {
    /// The row number, layer by layer, of the cell that has this one when upright.
    pub(crate) fn by_layers(&self, upright: u64) -> u64 {
        let layers = u64::from(self.layers);
        upright % layers * self.whole().area() + upright / layers
    }

    fn upright(&self, by_layers: u64) -> u64 {
        let area = self.whole().area();
        by_layers % area * u64::from(self.layers) + by_layers / area
    }
}

impl Patch {
    /// The upright twin of a patch that is numbered layer by layer, and where each of its points was before.
    ///
    /// Any remedy or terms are left behind.
    pub fn upright(&self, grid: Grid) -> (Patch, Vec<u32>) {
        let origins = transposed(&self.within, |_| grid.layers);
        (self.renumbered(&origins, |id| grid.upright(id)), origins)
    }

    /// The reverse of [`upright`](Self::upright).
    pub(crate) fn by_layers(&self, grid: Grid) -> Patch {
        self.renumbered(&layer_by_layer(&self.within, grid), |id| grid.by_layers(id))
    }

    fn renumbered(&self, origins: &[u32], new_id: impl Fn(u64) -> u64) -> Patch {
        let (old_ids, old_starts, old_columns, old_values) = (&*self.ids, &*self.starts, &*self.columns, &*self.values);
        let ids: Vec<u64> = origins.iter().map(|&point| new_id(old_ids[point as usize])).collect();
        let mut numbers = vec![0; origins.len()];
        origins.iter().zip(0..).for_each(|(&point, number)| numbers[point as usize] = number);

        let (mut starts, mut row) = (Vec::with_capacity(old_starts.len()), Vec::new());
        let (mut columns, mut values) = (Vec::with_capacity(old_columns.len()), Vec::with_capacity(old_values.len()));
        starts.push(0);
        for &point in &origins[..self.stored_rows()] {
            let entries = old_starts[point as usize] as usize..old_starts[point as usize + 1] as usize;
            row.extend(entries.map(|entry| (numbers[old_columns[entry] as usize], old_values[entry])));
            row.sort_unstable_by_key(|&(column, _)| ids[column as usize]);
            for (column, value) in row.drain(..) {
                columns.push(column);
                values.push(value);
            }
            starts.push(columns.len() as u32);
        }
        let renumber = |points: &Slab<u32>| {
            let mut points: Vec<u32> = points.iter().map(|&point| numbers[point as usize]).collect();
            points.sort_unstable();
            points.into()
        };
        let neighbour = |Neighbour { block, imports, exports }: &Neighbour| Neighbour {
            block: *block,
            imports: imports.iter().map(renumber).collect(),
            exports: exports.iter().map(renumber).collect(),
        };
        Patch {
            block: self.block,
            within: self.within.clone(),
            ids: ids.into(),
            starts: starts.into(),
            columns: columns.into(),
            values: values.into(),
            neighbours: self.neighbours.iter().map(neighbour).collect(),
            remedy: None,
            terms: None,
        }
    }
}

/// An upright patch's points in the order of their row numbers layer by layer, within each shell.
pub(crate) fn layer_by_layer(within: &[u32], grid: Grid) -> Vec<u32> {
    transposed(within, |points| points / grid.layers)
}

/// Reads each shell, as a table with so many rows, column by column.
fn transposed(within: &[u32], rows: impl Fn(u32) -> u32) -> Vec<u32> {
    let (mut order, mut first) = (Vec::with_capacity(within[within.len() - 1] as usize), 0);
    for &end in within {
        let (rows, width) = (rows(end - first), (end - first) / rows(end - first).max(1));
        (0..width).for_each(|column| order.extend((0..rows).map(|row| first + row * width + column)));
        first = end;
    }
    order
}
