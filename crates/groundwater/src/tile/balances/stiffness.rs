//! How hard a block's columns are tied, which says how finely their heads must be kept.

use multiversion::multiversion;

use super::selection::Run;
use crate::tile::{Role, Tile};

impl Tile {
    /// For each column, about the sum of the squares of its cells' entries. It means nothing unless they are among so many own points.
    pub fn squares_by_column(&self, own_points: usize) -> Vec<f64> {
        let count = self.columns.len();
        let runs = Run::all(self, &self.columns.beside(), 0..count, own_points);
        let zeros = vec![0.0; runs.iter().map(|run| run.columns.len()).max().unwrap_or(0)];
        let (mut squares, mut upward) = (vec![0.0; count], vec![0.0; count]);
        for cells in (0..self.layers).map(|layer| self.layer(layer)) {
            let [east, south, below] = [&self.east, &self.south, &self.below].map(|faces| faces.part(cells.clone()));
            let (roles, elastic) = (&self.roles[cells.clone()], self.storage.as_ref().map(|it| &it.elastic[cells]));
            for run @ Run { columns, .. } in &runs {
                let links = [
                    run.neighbours(0).map_or(&zeros[..], |north| &south[north]),
                    run.neighbours(1).map_or(&zeros[..], |west| &east[west]),
                    &east[columns.clone()],
                    &south[columns.clone()],
                    &below[columns.clone()],
                    elastic.map_or(&zeros[..], |elastic| &elastic[columns.clone()]),
                ];
                add_squares(
                    &mut squares[columns.clone()],
                    &mut upward[columns.clone()],
                    &roles[columns.clone()],
                    links,
                );
            }
        }
        let pores = self.tables.iter().flat_map(|table| (0..).zip(table.pores.iter().copied()));
        let lists = [(&self.held.cell, &self.held.weight), (&self.fixed_faces.cell, &self.fixed_faces.conductance)];
        let lists = lists.into_iter().chain([&self.leaks, &self.boundaries].map(|it| (&it.cell, &it.conductance)));
        let mut outward = upward;
        outward.fill(0.0);
        let listed = lists.flat_map(|(cells, conductances)| cells.iter().copied().zip(conductances.iter()));
        listed.chain(pores).for_each(|(cell, conductance)| outward[(cell % count as u32) as usize] += conductance);
        squares.iter_mut().zip(outward).for_each(|(square, outward)| *square = (square.sqrt() + outward).powi(2));
        squares
    }
}

/// `upward` is each column's conductance to the cell above, and is left as that for the next layer.
#[multiversion(targets("x86_64+avx2"))]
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
