//! The flow through a tile's border, as its share of the coarse problem counts it.
//!
//! The two tiles at a face put opposite flows on the same cell of the coarse line there. These do not shrink as the
//! iteration converges, and must cancel exactly. So they are in double precision, and use only weights *on* that line,
//! which depend on cells less than one spacing away: both frames have those, and get the same bits.

use super::Shape;
use crate::grid::{
    coarsening::Interpolation,
    network::{Column, Network, fetch},
    vectorised,
};

/// A face of the border, and one of the coarsest columns that take its flow.
struct Outlet<const N: usize> {
    inside: usize,
    outside: usize,
    edge: usize,
    coarse: usize,
    weights: Column<N>,
}

pub(super) struct Border<const N: usize>(Vec<Outlet<N>>);

impl<const N: usize> Border<N> {
    /// The interpolations go from the finest level to the coarsest.
    pub fn new(shape: &Shape, a: &Network<N>, interpolations: &[Interpolation<N>]) -> Self {
        let (places, mut outlets) = (&a.plan.places, Vec::new());
        // Of a face's two cells, the later is the one on the line.
        for later in shape.near_border(places, 0) {
            let is_own = shape.owns(places[later]);
            for (earlier, edge) in a.edges_of(later).filter(|&(j, _)| places[j] < places[later]) {
                if shape.owns(places[earlier]) != is_own {
                    let (inside, outside) = if is_own { (later, earlier) } else { (earlier, later) };
                    let outlet = |(coarse, weights)| Outlet { inside, outside, edge, coarse, weights };
                    outlets.extend(ancestors(interpolations, later).into_iter().map(outlet));
                }
            }
        }
        Self(outlets)
    }

    pub fn add_outflow(&self, coarsest: &mut [[f64; N]], edges: &[Column<N>], x: &[[f64; N]]) {
        add_outflow(&self.0, coarsest, edges, x);
    }
}

vectorised! {
    fn add_outflow<const N: usize>(outlets: &[Outlet<N>], coarsest: &mut [[f64; N]], edges: &[Column<N>], x: &[[f64; N]]) {
        for (k, outlet) in outlets.iter().enumerate() {
            let ahead = outlets.get(k + 16).unwrap_or(outlet);
            fetch(x, ahead.inside);
            fetch(x, ahead.outside);
            fetch(edges, ahead.edge);
            let (conductance, inside, outside) = (edges[outlet.edge] * outlet.weights, &x[outlet.inside], &x[outlet.outside]);
            for (layer, sum) in coarsest[outlet.coarse].iter_mut().enumerate() {
                *sum += f64::from(conductance.0[layer]) * (inside[layer] - outside[layer]);
            }
        }
    }
}

/// One row of the product of the interpolations.
fn ancestors<const N: usize>(interpolations: &[Interpolation<N>], column: usize) -> Vec<(usize, Column<N>)> {
    interpolations.iter().fold(vec![(column, Column::ONE)], |row, p| {
        let mut coarser: Vec<(usize, Column<N>)> = Vec::new();
        for (child, weight) in row {
            for (parent, step) in p.row(child) {
                match coarser.iter_mut().find(|(known, _)| *known == parent) {
                    Some((_, sum)) => *sum = Column::by_layer(|k| sum.0[k] + weight.0[k] * step.0[k]),
                    None => coarser.push((parent, Column::by_layer(|k| weight.0[k] * step.0[k]))),
                }
            }
        }
        coarser
    })
}
