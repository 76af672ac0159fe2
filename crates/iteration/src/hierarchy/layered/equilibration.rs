//! Estimating an aquifer's equilibrated residual `D⁻¹ r`, which a certificate limits too.
//!
//! A sweep leaves next to none of it. But a block is frozen on its parent's coarse values, and in tight ground those can be far
//! from its own while the 2-norm shows nothing. Moving a point by some height leaves about as much in `D⁻¹ r` around it.

use freewheel_groundwater::tile::Role;
use freewheel_numerics::grid::Frame;

use super::cells::Cells;
use crate::Equilibrated;

/// `‖D⁻¹ r‖` over the norm of the coarse points' moves, where a few points in clay are all of that (journal/first-snapshots.md).
const LEFT_BY_A_MOVE: f64 = 0.4;
/// About what a certificate allows for the rounding of a row of `D⁻¹ r`, as a part of the head.
const ROUNDING: f64 = 10.0 * f64::EPSILON;

pub(super) struct Equilibration {
    /// The coarse points that count. A cell that can dry lets go of its neighbours, and may then move far with no residual.
    points: Vec<u32>,
    /// Of the first right-hand side that was not zero. It costs a third of a sweep, and nights differ too little to repeat that.
    rhs_squared: f64,
}

impl Equilibration {
    pub fn new(frame: &Frame, cells: &Cells) -> Self {
        let is_linear = |(layer, column)| cells.role(layer, column) == Role::Linear;
        let points = (0..).zip(cells.coarse_cells(frame)).filter(|it| is_linear(it.1)).map(|it| it.0);
        Self { points: points.collect(), rhs_squared: 0.0 }
    }

    /// The cells must have the run's right-hand side.
    pub fn begin(&mut self, frame: &Frame, cells: &Cells) {
        if self.rhs_squared == 0.0 {
            self.rhs_squared = of_zero_heads(&diagonals(frame, cells), cells);
        }
    }

    /// Of the frame's values once they have moved to `u`.
    pub fn estimate(&self, frame: &Frame, u: &[f64], own_rows: usize) -> Equilibrated {
        let moves = self.points.iter().map(|&point| u[point as usize] - frame.coarse_values()[point as usize]);
        let residual_squared = moves.map(|moved| (LEFT_BY_A_MOVE * moved).powi(2)).sum();
        let rounding_of_a_row = u.iter().map(|head| (ROUNDING * head).powi(2)).sum::<f64>() / u.len().max(1) as f64;
        Equilibrated {
            residual_squared,
            rounding_squared: rounding_of_a_row * own_rows as f64,
            rhs_squared: self.rhs_squared,
        }
    }
}

/// For each of the frame's slots, with every switch on. It is 0 outside the tile.
fn diagonals(frame: &Frame, cells: &Cells) -> Vec<f32> {
    let (mut diagonals, tile) = (frame.diagonals(), &*cells.tile);
    let mut add = |[layer, column]: [usize; 2], conductance: f64| {
        let diagonal = diagonals.get_mut(cells.slot(layer, column)).filter(|diagonal| **diagonal > 0.0);
        diagonal.into_iter().for_each(|diagonal| *diagonal += conductance as f32);
    };
    // A frame is set up with the ground of linear cells only.
    tile.boundaries.iter().for_each(|it| add(tile.locate(it.cell as usize), it.conductance));
    tile.fixed_faces.iter().for_each(|it| add(tile.locate(it.cell as usize), it.conductance));
    tile.evapotranspiration.iter().for_each(|it| add(tile.locate(it.cell as usize), it.rate / it.depth));
    for table in &tile.tables {
        table.pores.iter().enumerate().for_each(|(column, &pores)| add([table.layer, column], pores));
    }
    let elastic = tile.storage.iter().flat_map(|stores| stores.elastic.iter().enumerate());
    elastic.filter(|it| tile.role(it.0).has_terms()).for_each(|(cell, &elastic)| add(tile.locate(cell), elastic));
    diagonals
}

/// `‖D⁻¹ r‖²` at heads of 0, which stands for `‖D⁻¹ b‖²` in a nonlinear system.
fn of_zero_heads(diagonals: &[f32], cells: &Cells) -> f64 {
    let (mut scan, mut sum) = (cells.scan(cells.tile.layers), 0.0);
    for _ in 0..=cells.window.rows.len() {
        let strip = scan.advance(|strip| strip.layers.iter_mut().for_each(|line| line.heads.fill(0.0)));
        for (layer, line) in strip.layers.iter_mut().enumerate() {
            cells.b[layer].take_from(&mut line.losses, &strip.columns);
            for (column, &loss) in strip.columns.clone().zip(&line.losses).filter(|it| *it.1 != 0.0) {
                let diagonal = diagonals.get(cells.slot(layer, column)).filter(|it| it.is_normal());
                sum += diagonal.map_or(0.0, |&diagonal| (loss / f64::from(diagonal)).powi(2));
            }
        }
    }
    sum
}
