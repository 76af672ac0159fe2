//! How hard a block's columns are tied, which says how finely their heads must be kept.

use multiversion::multiversion;

use crate::tile::{Role, Tile, runs::Run};

/// So many items of a list are read at a time.
const CHUNK: usize = 2048;

impl Tile {
    /// For each column, about the sum of the squares of its cells' entries.
    pub fn squares_by_column(&self) -> Vec<f64> {
        let (count, runs) = (self.columns.len(), Vec::from_iter(self.columns.runs(self.columns.rows())));
        let zeros = vec![0.0; runs.iter().map(|run| run.columns.len()).max().unwrap_or(0)];
        let (mut squares, mut upward, mut rooms) = (vec![0.0; count], vec![0.0; count], [const { Vec::new() }; 4]);
        for first in (0..self.layers).map(|layer| self.layer(layer).start) {
            for Run { columns, north, .. } in &runs {
                let (cells, [a, b, c, d]) = (first + columns.start..first + columns.end, &mut rooms);
                // Where a column has none to its west, the one before it has none to its east. The first has its own for that.
                let across = self.east.read(cells.start.saturating_sub(1)..cells.end, a);
                let links = [
                    north.map_or(&zeros[..], |it| self.south.read(first + it..first + it + cells.len(), b)),
                    across,
                    &across[across.len() - cells.len()..],
                    self.south.read(cells.clone(), c),
                    self.below.read(cells.clone(), d),
                    self.storage.as_ref().map_or(&zeros[..], |it| &it.elastic[cells.clone()]),
                ];
                add_squares(&mut squares[columns.clone()], &mut upward[columns.clone()], &self.roles[cells], links);
            }
        }
        let mut outward = upward;
        outward.fill(0.0);
        for table in &self.tables {
            outward.iter_mut().zip(&*table.pores).for_each(|(outward, pores)| *outward += pores);
        }
        let lists = [(&self.held.cell, &self.held.weight), (&self.fixed_faces.cell, &self.fixed_faces.conductance)];
        for (cells, conductances) in
            lists.into_iter().chain([&self.leaks, &self.boundaries].map(|it| (&it.cell, &it.conductance)))
        {
            let mut layer = self.layer(0);
            for (cells, first) in cells.chunks(CHUNK).zip((0..).step_by(CHUNK)) {
                for (&cell, conductance) in
                    cells.iter().zip(conductances.read(first..first + cells.len(), &mut rooms[0]))
                {
                    if cell as usize >= layer.end {
                        layer = self.layer(cell as usize / count);
                    }
                    outward[cell as usize - layer.start] += conductance;
                }
            }
        }
        squares.iter_mut().zip(outward).for_each(|(square, outward)| *square = (square.sqrt() + outward).powi(2));
        squares
    }
}

/// `upward` is each column's conductance to the cell above, and is left as that for the next layer.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn add_squares(squares: &mut [f64], upward: &mut [f64], roles: &[u8], links: [&[f64]; 6]) {
    let (n, [north, west, east, south, below, elastic]) = (squares.len(), links);
    let (north, west, east, south) = (&north[..n], &west[..n], &east[..n], &south[..n]);
    let (upward, roles, below, elastic) = (&mut upward[..n], &roles[..n], &below[..n], &elastic[..n]);
    for k in 0..n {
        let above = if roles[k] == Role::Inactive as u8 { 0.0 } else { upward[k] };
        let links = [north[k], west[k], east[k], south[k], above, below[k]];
        let diagonal = links.iter().sum::<f64>() + elastic[k];
        squares[k] += links.iter().fold(diagonal * diagonal, |sum, link| sum + link * link);
        upward[k] = (upward[k] - above) + below[k];
    }
}
