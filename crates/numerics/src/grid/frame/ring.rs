//! The boundary values around a frame.
//!
//! The ring lies on coarse lines, and its cells follow their [anchors](super::anchors) linearly. What they differ by is their
//! *detail*, which their owners send. So a frame can move its ring to newer coarse values than the owners had.

use super::{Anchors, Shape, anchors::Between, finest::Finest};
use crate::grid::{coarsening::Interpolation, storage::Field};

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
}

impl Ring {
    pub fn new(shape: &Shape, anchors: &Anchors, finest: &Finest, p: &Interpolation, next: &Field<f32>) -> Self {
        let (lines, coarse_lines, mut ties) = (shape.ring_lines(0), shape.ring_lines(1), Vec::new());
        for (place, between) in shape.ring().into_iter().zip(&anchors.ring) {
            let place @ (row, column) = shape.local(place);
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
                    between: between.down(layer),
                    outside: finest.x.position(row, column, layer) as u32,
                    inside: finest.x.position(inside.0, inside.1, layer) as u32,
                    conductance: finest.conductance(place, inside, layer),
                    parents,
                });
            }
        }
        Self { detail: vec![0.0; ties.len()], ties }
    }

    /// Gives the ring its latest detail, and the residual and its restriction the effect of that.
    pub fn set(&self, coarse: &[f64], finest: &mut Finest, restricted: &mut Field<f32>) {
        let (x, r, restricted) = (finest.x.all_mut(), finest.r.all_mut(), restricted.all_mut());
        for (tie, detail) in self.ties.iter().zip(&self.detail) {
            let new = tie.between.straight(coarse) + detail;
            let inflow = tie.conductance * (new - std::mem::replace(&mut x[tie.outside as usize], new)) as f32;
            r[tie.inside as usize] += inflow;
            tie.parents.iter().for_each(|&(parent, weight)| restricted[parent as usize] += weight * inflow);
        }
    }
}
