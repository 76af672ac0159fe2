//! The flow through a tile's border, as its share of the coarse problem counts it.
//!
//! The two tiles at a face put opposite flows on the same cell of the coarse line there. These do not shrink as the
//! iteration converges, and must cancel exactly. So they are in double precision, and use only weights *on* that line,
//! which depend on cells less than one spacing away: both frames have those, and get the same bits.

use super::Shape;
use crate::grid::{
    coarsening::Interpolation,
    storage::{EAST, Field, SOUTH, Stencil},
};

/// Two neighbouring places, one of them in the tile. The later one lies on a coarse line.
#[derive(Clone, Copy)]
pub(super) struct Face {
    pub before: (usize, usize),
    pub after: (usize, usize),
    /// Whether the place before it is the tile's.
    pub is_own: bool,
}

impl Face {
    pub fn coupling(self, a: &Stencil<f64>, layer: usize) -> f64 {
        let plane = if self.before.0 == self.after.0 { EAST } else { SOUTH };
        a.entries.get(plane, self.before.0, self.before.1, layer)
    }
}

struct Link {
    /// Positions in the finest level's fields.
    inside: u32,
    outside: u32,
    /// The two coarse cells on the line, as the share numbers them, and the conductance times the weight of each.
    ends: [u32; 2],
    conductances: [f64; 2],
}

pub(super) struct Border(Vec<Link>);

impl Border {
    pub fn faces(shape: &Shape) -> impl Iterator<Item = Face> + use<> {
        let (rows, columns, extent) = (shape.rows.inner(), shape.columns.inner(), shape.extent());
        let lines = |own: &std::ops::Range<usize>, length: usize| {
            [(own.start, false), (own.end, true)].into_iter().filter(move |&(line, _)| 0 < line && line < length)
        };
        let (across, down) = (lines(&rows, extent.rows), lines(&columns, extent.columns));
        let across = across.flat_map(move |(row, is_own)| {
            columns.clone().map(move |column| Face { before: (row - 1, column), after: (row, column), is_own })
        });
        across.chain(down.flat_map(move |(column, is_own)| {
            rows.clone().map(move |row| Face { before: (row, column - 1), after: (row, column), is_own })
        }))
    }

    pub fn new(shape: &Shape, a: &Stencil<f64>, interpolations: &[Interpolation]) -> Self {
        let (extent, (top, left)) = (shape.own_coarse_extent(), shape.own_coarse_start());
        let mut links = Vec::new();
        for face in Self::faces(shape) {
            let (row, column) = face.after;
            let first = (row / shape.spacing, column / shape.spacing);
            let second = (row.div_ceil(shape.spacing), column.div_ceil(shape.spacing));
            let (inside, outside) = if face.is_own { (face.before, face.after) } else { (face.after, face.before) };
            for layer in 0..shape.layers {
                let mut conductances = [0.0; 2];
                for_each_ancestor(
                    interpolations,
                    [row, column, layer],
                    -face.coupling(a, layer),
                    &mut |place, weight| {
                        conductances[usize::from(place != first)] += weight;
                    },
                );
                let position = |(row, column)| a.entries.position(row, column, layer) as u32;
                let ends = [first, second].map(|(row, column)| extent.index(row - top, column - left, layer) as u32);
                links.push(Link { inside: position(inside), outside: position(outside), ends, conductances });
            }
        }
        Self(links)
    }

    pub fn add_outflow(&self, share: &mut [f64], x: &Field<f64>) {
        let x = x.all();
        for Link { inside, outside, ends, conductances } in &self.0 {
            let drop = x[*inside as usize] - x[*outside as usize];
            share[ends[0] as usize] += conductances[0] * drop;
            share[ends[1] as usize] += conductances[1] * drop;
        }
    }
}

/// Visits the coarsest places that a cell interpolates from, once for each path, with `weight` times that path's.
fn for_each_ancestor(
    interpolations: &[Interpolation],
    [row, column, layer]: [usize; 3],
    weight: f64,
    visit: &mut impl FnMut((usize, usize), f64),
) {
    let Some((p, coarser)) = interpolations.split_first() else { return visit((row, column), weight) };
    p.for_each_parent([row, column, layer], |row, column, step| {
        for_each_ancestor(coarser, [row, column, layer], weight * f64::from(step), visit);
    });
}
