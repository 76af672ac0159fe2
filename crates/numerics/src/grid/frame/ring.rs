//! The boundary values around a frame.
//!
//! The ring lies on coarse lines, and its cells follow the coarse values linearly. What they differ by is their
//! *detail*, which their owners send. So a frame can move its ring to newer coarse values than the owners had.

use super::{Shape, finest::Finest};
use crate::grid::{coarsening::Interpolation, storage::Field};

/// A cell on a coarse line, between two of a frame's coarse cells.
#[derive(Clone, Copy)]
pub(super) struct Between {
    ends: [u32; 2],
    along: f64,
}

impl Between {
    pub fn new(shape: &Shape, (row, column): (usize, usize), layer: usize) -> Self {
        let (extent, spacing) = (shape.coarse_extent(), shape.spacing);
        let part = |at: usize, length: usize| match at % spacing {
            0 => 0.0,
            past => past as f64 / spacing.min(length - 1 - (at - past)) as f64,
        };
        let ends = [(row / spacing, column / spacing), (row.div_ceil(spacing), column.div_ceil(spacing))];
        Self {
            ends: ends.map(|(row, column)| extent.index(row, column, layer) as u32),
            along: part(row, shape.rows.all.len()) + part(column, shape.columns.all.len()),
        }
    }

    /// The coarse values interpolated linearly, so many layers further down.
    #[inline]
    pub fn straight(self, coarse: &[f64], down: usize) -> f64 {
        let [first, second] = self.ends.map(|end| coarse[end as usize + down]);
        first + self.along * (second - first)
    }
}

/// All that moving one cell takes. Half the ring runs across the rows of memory, where each look-up is a cache miss.
struct Tie {
    between: Between,
    /// Its position and that of the next cell inwards, on the finest level.
    outside: u32,
    inside: u32,
    conductance: f32,
    /// That cell's parents off the ring, by their positions on the next level, and its weights.
    parents: [(u32, f32); 2],
}

pub(super) struct Ring {
    ties: Vec<Tie>,
    /// In the order of [`Shape::ring`], and then by layer.
    pub detail: Vec<f64>,
    /// What it was when the ring was last set.
    applied: Vec<f64>,
}

impl Ring {
    pub fn new(shape: &Shape, finest: &Finest, p: &Interpolation, next: &Field<f32>) -> Self {
        let (lines, coarse_lines, mut ties) = (shape.ring_lines(0), shape.ring_lines(1), Vec::new());
        for place @ (row, column) in shape.ring().into_iter().map(|place| shape.local(place)) {
            let inwards = |line: usize| if line == 0 { 1 } else { line - 1 };
            let inside = if lines.rows.contains(&row) { (inwards(row), column) } else { (row, inwards(column)) };
            for layer in 0..shape.layers {
                let (mut parents, mut count) = ([(0, 0.0); 2], 0);
                p.for_each_parent([inside.0, inside.1, layer], |row, column, weight| {
                    if !coarse_lines.rows.contains(&row) && !coarse_lines.columns.contains(&column) {
                        (parents[count], count) = ((next.position(row, column, layer) as u32, weight), count + 1);
                    }
                });
                ties.push(Tie {
                    between: Between::new(shape, place, layer),
                    outside: finest.x.position(row, column, layer) as u32,
                    inside: finest.x.position(inside.0, inside.1, layer) as u32,
                    conductance: finest.conductance(place, inside, layer),
                    parents,
                });
            }
        }
        Self { detail: vec![0.0; ties.len()], applied: vec![0.0; ties.len()], ties }
    }

    /// The sum of the squared inflows that setting it would cause.
    pub fn pending_squared(&self) -> f64 {
        let changes = self.detail.iter().zip(&self.applied).map(|(new, old)| new - old);
        self.ties.iter().zip(changes).map(|(tie, change)| (f64::from(tie.conductance) * change).powi(2)).sum()
    }

    /// Gives the ring its latest detail, and the residual and its restriction the effect of that.
    pub fn set(&mut self, coarse: &[f64], finest: &mut Finest, restricted: &mut Field<f32>) {
        self.applied.copy_from_slice(&self.detail);
        let (x, r, restricted) = (finest.x.all_mut(), finest.r.all_mut(), restricted.all_mut());
        for (tie, detail) in self.ties.iter().zip(&self.detail) {
            let new = tie.between.straight(coarse, 0) + detail;
            let inflow = tie.conductance * (new - std::mem::replace(&mut x[tie.outside as usize], new)) as f32;
            r[tie.inside as usize] += inflow;
            tie.parents.iter().for_each(|&(parent, weight)| restricted[parent as usize] += weight * inflow);
        }
    }
}
