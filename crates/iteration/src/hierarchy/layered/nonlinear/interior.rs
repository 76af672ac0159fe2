//! Leaving a block's interior where it is, when its values are taken.
//!
//! Values are taken on the parent's coarse values so that they fit the neighbours', and only the points on the tile's border matter to
//! that. On steep ground the parent's matrix is so rough that its moves leave ten times the residual that the block's own sweep has.
//! Elsewhere a move is smooth, and to take it on the border alone would leave a step. So the smoother of the two is taken.

use freewheel_numerics::grid::Frame;

use crate::hierarchy::layered::cells::Cells;

pub(super) struct Interior {
    /// The coarse points that no cell of another block follows.
    points: Vec<u32>,
}

impl Interior {
    pub fn new(frame: &Frame, cells @ Cells { tile, shape, .. }: &Cells) -> Self {
        let is_inner = |place: [u32; 2]| shape.owns(place) && shape.owns(place.map(|at| at.saturating_sub(1)));
        let points = (0..).zip(cells.coarse_cells(frame)).filter(|&(_, (_, it))| is_inner(tile.columns.place(it)));
        Self { points: points.map(|it| it.0).collect() }
    }

    /// The end of a move of the coarse values, whole or on the border alone, and the disturbance that it makes.
    pub fn smoother_move(&self, frame: &Frame, from: &[f64], to: Vec<f64>) -> (Vec<f64>, f64) {
        let mut on_border = to.clone();
        self.points.iter().for_each(|&point| on_border[point as usize] = from[point as usize]);
        let [whole, part] = [&to, &on_border].map(|to| frame.disturbance(from, to));
        if part < whole { (on_border, part) } else { (to, whole) }
    }
}
