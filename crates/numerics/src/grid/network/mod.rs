//! A level's matrix, as a network: a conductance between each pair of linked cells, and one from each cell to ground.
//!
//! Flows are conductances times *differences* of heads. Rounding them cannot make a leak, as rounding a diagonal would,
//! so the whole cycle can be in single precision.

mod column;
mod ladder;
mod plan;
mod reading;

pub(crate) use column::{Column, TINY};
pub(crate) use ladder::Ladder;
pub use plan::{Place, Plan};
pub(crate) use reading::Survey;
pub use reading::{Cell, ReadColumn};

use super::{Shape, unrolled};

/// Returns an element of an array that is being read in order, and starts to fetch what lies about a band further on.
///
/// A pass reads a dozen arrays, each in short bursts. The processor's own prefetcher would start anew on every burst.
#[inline(always)]
pub(crate) fn streamed<T>(element: &T) -> &T {
    crate::csr::prefetch(std::ptr::from_ref(element).wrapping_byte_add(8192));
    element
}

#[derive(Clone, Copy, Default)]
struct Link {
    to: u32,
    edge: u32,
}

pub(crate) struct Network<const N: usize> {
    pub plan: Plan,
    /// Each column's links, by compressed rows.
    starts: Vec<u32>,
    links: Vec<Link>,
    /// For each edge, which joins two columns layer by layer.
    edges: Vec<Column<N>>,
    /// For each column.
    pub below: Vec<Column<N>>,
    pub ground: Vec<Column<N>>,
}

impl<const N: usize> Network<N> {
    pub fn new(
        plan: Plan,
        ends: &[[u32; 2]],
        edges: Vec<Column<N>>,
        below: Vec<Column<N>>,
        ground: Vec<Column<N>>,
    ) -> Self {
        let mut starts = vec![0_u32; plan.places.len() + 2];
        ends.as_flattened().iter().for_each(|&end| starts[end as usize + 2] += 1);
        (2..starts.len()).for_each(|i| starts[i] += starts[i - 1]);
        let mut links = vec![Link::default(); 2 * ends.len()];
        for (edge, &[a, b]) in (0..).zip(ends) {
            for (from, to) in [(a, b), (b, a)] {
                let next = &mut starts[from as usize + 1];
                links[std::mem::replace(next, *next + 1) as usize] = Link { to, edge };
            }
        }
        starts.pop();
        Self { plan, starts, links, edges, below, ground }
    }

    pub fn len(&self) -> usize {
        self.below.len()
    }

    /// A column's neighbours, and the conductances to them.
    #[inline(always)]
    pub fn links(&self, i: usize) -> impl Iterator<Item = (usize, Column<N>)> {
        let links = self.links_of(i);
        links.first().map(streamed);
        links.iter().map(|link| (link.to as usize, *streamed(&self.edges[link.edge as usize])))
    }

    /// Visits a column's [links](Self::links), with no loop if it has as many as in even ground.
    #[inline(always)]
    pub fn visit_links(&self, i: usize, mut visit: impl FnMut(usize, Column<N>)) {
        let (links, edges) = (self.links_of(i), &self.edges[..]);
        links.first().map(streamed);
        unrolled!(links.len(), [4, 8], |k| visit(links[k].to as usize, *streamed(&edges[links[k].edge as usize])));
    }

    /// Those of a column's links that belong to a tile, with the tile's own part of any that lie `on_border`.
    pub fn links_in_tile(&self, on_border: &Self, shape: &Shape, i: usize) -> impl Iterator<Item = (usize, Column<N>)> {
        let places = &self.plan.places;
        let is_on_border = move |j: usize| shape.is_on_border(places[i]) && shape.is_on_border(places[j]);
        let within = self.links(i).filter(move |&(j, _)| shape.touches(places[j]) && !is_on_border(j));
        within.chain(on_border.links(i).filter(move |&(j, _)| is_on_border(j)))
    }

    /// A column's neighbours, and the numbers of the edges to them.
    pub fn edges_of(&self, i: usize) -> impl Iterator<Item = (usize, usize)> {
        self.links_of(i).iter().map(|link| (link.to as usize, link.edge as usize))
    }

    #[inline(always)]
    pub fn conductance(&self, edge: usize) -> Column<N> {
        self.edges[edge]
    }

    #[inline(always)]
    fn links_of(&self, i: usize) -> &[Link] {
        &self.links[self.starts[i] as usize..self.starts[i + 1] as usize]
    }

    /// Sets one cell's conductances on the finest level, and says which columns' equations that touches.
    #[inline(always)]
    pub fn replace(&mut self, i: usize, layer: usize, cell: Cell, mut touch: impl FnMut(usize)) {
        touch(i);
        (self.ground[i].0[layer], self.below[i].0[layer]) = (cell.ground, cell.below);
        let here = self.plan.places[i];
        for link in &self.links[self.starts[i] as usize..self.starts[i + 1] as usize] {
            let there = self.plan.places[link.to as usize];
            if there > here {
                self.edges[link.edge as usize].0[layer] = if there[0] == here[0] { cell.east } else { cell.south };
                touch(link.to as usize);
            }
        }
    }

    /// The equations of a column whose neighbours' heads are given.
    #[inline(always)]
    pub fn ladder(&self, i: usize) -> Ladder<N> {
        let mut tied = self.ground[i];
        self.visit_links(
            i,
            #[inline(always)]
            |_, conductance| tied += conductance,
        );
        Ladder::new(tied, self.below[i])
    }

    /// `b` and what would flow into a column from its neighbours, were its own heads zero.
    #[inline(always)]
    pub fn inflow(&self, i: usize, mut b: Column<N>, heads: impl Fn(usize) -> Column<N>) -> Column<N> {
        self.visit_links(
            i,
            #[inline(always)]
            |j, conductance| b += conductance * heads(j),
        );
        b
    }

    /// One column of `A x`.
    #[inline(always)]
    pub fn outflow(&self, i: usize, heads: impl Fn(usize) -> Column<N>) -> Column<N> {
        let here = heads(i);
        let downwards = self.below[i] * (here - here.raised(1));
        let mut outflow = *streamed(&self.ground[i]) * here + (downwards - downwards.lowered(1));
        self.visit_links(
            i,
            #[inline(always)]
            |j, conductance| outflow += conductance * (here - heads(j)),
        );
        outflow
    }
}
