//! The flows that lead to no other free cell, for estimates. They need only the tile's lists.

use freewheel_numerics::kind::Rounded;

use crate::{
    terms::{Extent, Term},
    tile::{Role, Tile, Withdrawals},
};

impl Tile {
    /// The sum over the own cells of the square of what each gains at these heads, or at 0, besides the flows between free cells.
    /// `rhs` has a value for each own cell. What may be mere rounding is left out.
    pub fn squared_outer_flows(&self, withdrawals: &Withdrawals, rhs: &[f64], heads: Option<&[f64]>) -> f64 {
        let (count, roles, first_points) = (self.columns.len(), &*self.roles, &*self.columns.first_points);
        let (mut points, mut gains, mut squares) = (first_points.to_vec(), vec![Rounded::default(); count], 0.0);
        let (mut is_listed, mut listed) = (vec![false; rhs.len()], Vec::with_capacity(count));
        for layer in 0..self.layers {
            let (cells, table) = (self.layer(layer), self.table(layer));
            // Written out for each list, whose sort of term is then known.
            macro_rules! lose {
                ($cell:expr, $term:expr) => {{
                    let column = $cell as usize - cells.start;
                    let point = points[column] as usize;
                    if roles[cells.start + column] != Role::Inactive as u8 && point < rhs.len() {
                        if !std::mem::replace(&mut is_listed[point], true) {
                            listed.push(column as u32);
                            gains[column] = Rounded::exact(rhs[point]);
                        }
                        let extent = table.map_or(Extent::new(f64::NEG_INFINITY, 1.0), |table| table.extent(column));
                        gains[column] = gains[column] - $term.outer_loss(extent, heads.map_or(0.0, |it| it[point]));
                    }
                }};
            }
            let leak = |conductance| Term::Boundary { conductance, stage: 0.0, floor: f64::NEG_INFINITY, label: 0.0 };
            let items = |listed: &[u32]| {
                let [start, end] =
                    [cells.start, cells.end].map(|end| listed.partition_point(|&cell| (cell as usize) < end));
                start..end
            };
            macro_rules! lose_by {
                ($list:expr, |$item:ident| $term:expr) => {
                    for $item in items(&$list.cell).map(|at| $list.get(at)) {
                        lose!($item.cell, $term);
                    }
                };
            }
            lose_by!(self.held, |it| leak(it.weight));
            lose_by!(self.leaks, |it| leak(it.conductance));
            lose_by!(self.supports, |it| it.term());
            lose_by!(self.fixed_faces, |it| it.term(self.is_upstream));
            lose_by!(self.evapotranspiration, |it| it.term());
            lose_by!(self.boundaries, |it| it.term());
            lose_by!(withdrawals, |it| it.term());
            if let Some(stores) = &self.storage {
                for cell in cells.clone().filter(|&cell| roles[cell] >= Role::Linear as u8) {
                    lose!(cell, stores.term(cell, table, cell - cells.start));
                }
            }
            squares += listed.drain(..).map(|column| gains[column as usize].least_size().powi(2)).sum::<f64>();
            for (point, &role) in points.iter_mut().zip(&roles[cells]) {
                *point += u32::from(role != Role::Inactive as u8);
            }
        }
        let mut sums = [0.0; 8];
        for (rhs, is_listed) in rhs.chunks(8).zip(is_listed.chunks(8)) {
            for ((sum, &b), &is_listed) in sums.iter_mut().zip(rhs).zip(is_listed) {
                *sum += if is_listed { 0.0 } else { b * b };
            }
        }
        squares + sums.iter().sum::<f64>()
    }
}
