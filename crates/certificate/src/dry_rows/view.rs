//! What a block can see around a dry row: its own rows, and its copy of those that overlap from its neighbours.

use freewheel_model::EquationCursor;

use crate::rows::Rows;

#[derive(Clone, Copy)]
pub(crate) struct View<'a> {
    pub rows: &'a Rows<'a>,
    /// See [`Frozen::with_overlap`](crate::Frozen::with_overlap).
    pub overlap: &'a [f64],
}

impl View<'_> {
    /// The owner's frozen value if the block has that, or else its own copy, or else NaN.
    pub(super) fn x(&self, point: u32) -> f64 {
        let patch = self.rows.patch;
        if point < patch.within[1] {
            return self.rows.x(point);
        }
        self.overlap.get(point as usize - patch.own_rows()).copied().unwrap_or(f64::NAN)
    }

    /// Whether the block has the point's equation, and a value for each unknown in it.
    pub(super) fn can_solve(&self, equations: &mut EquationCursor, point: u32) -> bool {
        let (patch, point) = (self.rows.patch, point as usize);
        point < patch.own_rows()
            || point < patch.stored_rows() && equations.at(point).columns.iter().all(|&it| !self.x(it).is_nan())
    }
}
