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
    /// It must then [descend](Self::descend) to the coarsest level.
    pub fn new(shape: &Shape, a: &Network<N>) -> Self {
        let (places, mut outlets) = (&a.plan.places, Vec::new());
        // Of a face's two cells, the later is the one on the line.
        for later in shape.near_border(places, 0) {
            let is_own = shape.owns(places[later]);
            for (earlier, edge) in a.edges_of(later).filter(|&(j, _)| places[j] < places[later]) {
                if shape.owns(places[earlier]) != is_own {
                    let (inside, outside) = if is_own { (later, earlier) } else { (earlier, later) };
                    outlets.push(Outlet { inside, outside, edge, coarse: later, weights: Column::ONE });
                }
            }
        }
        Self(outlets)
    }

    /// Hands each face's flow on to the next level.
    pub fn descend(&mut self, p: &Interpolation<N>) {
        let mut coarser: Vec<Outlet<N>> = Vec::with_capacity(2 * self.0.len());
        for of_face in self.0.chunk_by(|a, b| a.edge == b.edge) {
            let first = coarser.len();
            for (child, (coarse, step)) in
                of_face.iter().flat_map(|child| p.row(child.coarse).map(move |it| (child, it)))
            {
                let weights = Column::by_layer(|k| child.weights.0[k] * step.0[k]);
                match coarser[first..].iter_mut().find(|known| known.coarse == coarse) {
                    Some(known) => known.weights = Column::by_layer(|k| known.weights.0[k] + weights.0[k]),
                    None => coarser.push(Outlet { coarse, weights, ..*child }),
                }
            }
        }
        coarser.shrink_to_fit();
        self.0 = coarser;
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
