//! The next coarser network: `PᵀA P`, trimmed to positive conductances that are either level or upright.
//!
//! Each fine column adds an [`Element`] among its parents. Conductances that are still negative in the end are dropped, which only
//! stiffens the network.

use super::{
    Coarsening,
    element::{Element, room_for},
};
use crate::grid::{
    Shape,
    network::{Column, Network, streamed},
    vectorised,
};

const NONE: u32 = u32::MAX;

/// The coarse conductances, as they are summed.
struct Sums<'a, const N: usize> {
    coarsening: &'a Coarsening<N>,
    present: &'a [Column<N>],
    below: Vec<Column<N>>,
    ground: Vec<Column<N>>,
    edges: Vec<Column<N>>,
    ends: Vec<[u32; 2]>,
    /// The edges from each column to later ones form a list: its latest, and the one before each.
    latest: Vec<u32>,
    earlier: Vec<u32>,
    /// Room for an element of any size.
    room: Vec<Column<N>>,
}

vectorised! {
    /// `present` is 1 for each coarse cell that exists.
    pub(crate) fn coarser<const N: usize>(
        a: &Network<N>,
        coarsening: &Coarsening<N>,
        present: &[Column<N>],
    ) -> Network<N> {
        let mut sums = Sums::new(coarsening, present, 9 * present.len() / 2);
        for i in 0..a.len() {
            let upright = [&a.ground[i], &a.below[i]].map(|conductance| *streamed(conductance));
            // Nearly every column has one, two or four parents. With that number known, its element stays in registers.
            match coarsening.p.parents_of(i) {
                1 if N <= 16 => sums.add_column(i, 1, upright, a.links(i), &mut [Column::ZERO; room_for(1)]),
                2 if N <= 16 => sums.add_column(i, 2, upright, a.links(i), &mut [Column::ZERO; room_for(2)]),
                4 if N <= 16 => sums.add_column(i, 4, upright, a.links(i), &mut [Column::ZERO; room_for(4)]),
                _ => sums.add_any_column(i, upright, a.links(i)),
            }
        }
        sums.finish()
    }

    /// The part of the next level's conductances on a tile's border that comes from the tile. The rest of the result means
    /// nothing. `on_border` is the same for this level, unless it is the finest, where the tile's part is its own cells and
    /// the faces after them.
    pub(crate) fn on_border<const N: usize>(
        a: &Network<N>,
        on_border: Option<&Network<N>>,
        coarsening: &Coarsening<N>,
        present: &[Column<N>],
        shape: &Shape,
    ) -> Network<N> {
        let (mut sums, places, mut links) = (Sums::new(coarsening, present, 0), &a.plan.places, Vec::new());
        for i in (0..a.len()).filter(|&i| shape.is_near_border(places[i], coarsening.plan.spacing)) {
            links.clear();
            let upright = match on_border {
                Some(on_border) => {
                    links.extend(a.links_in_tile(on_border, shape, i));
                    let a = if shape.is_on_border(places[i]) { on_border } else { a };
                    [a.ground[i], a.below[i]]
                }
                None => {
                    links.extend(a.links(i).filter(|&(j, _)| shape.owns(places[i].min(places[j]))));
                    [a.ground[i], a.below[i]].map(|conductance| conductance * f32::from(shape.owns(places[i])))
                }
            };
            sums.add_any_column(i, upright, links.iter().copied());
        }
        sums.finish()
    }
}

impl<'a, const N: usize> Sums<'a, N> {
    fn new(coarsening: &'a Coarsening<N>, present: &'a [Column<N>], edges: usize) -> Self {
        Self {
            coarsening,
            present,
            below: vec![Column::ZERO; present.len()],
            ground: vec![Column::ZERO; present.len()],
            edges: Vec::with_capacity(edges),
            ends: Vec::with_capacity(edges),
            latest: vec![NONE; present.len()],
            earlier: Vec::with_capacity(edges),
            room: Vec::new(),
        }
    }

    #[inline(always)]
    fn add_any_column(&mut self, i: usize, upright: [Column<N>; 2], links: impl Iterator<Item = (usize, Column<N>)>) {
        let (count, mut room) = (self.coarsening.p.parents_of(i), std::mem::take(&mut self.room));
        room.clear();
        room.resize(room_for(count), Column::ZERO);
        self.add_column(i, count, upright, links, &mut room);
        self.room = room;
    }

    /// Adds a fine column that has `count` parents: its conductances to ground and below, and those of its `links` that are
    /// its to add. A link is taken from the end with more parents, which usually include the other end's.
    #[inline(always)]
    fn add_column(
        &mut self,
        i: usize,
        count: usize,
        [ground, below]: [Column<N>; 2],
        links: impl Iterator<Item = (usize, Column<N>)>,
        room: &mut [Column<N>],
    ) {
        let Coarsening { p, deficits, .. } = self.coarsening;
        let ((parents, weights), deficit) = (p.entries(i), *streamed(&deficits[i]));
        let (parents, weights) = (&parents[..count], &weights[..count]);
        let mut element = Element::new(count, room);
        element.add_upright(weights, |k| self.present[parents[k] as usize], deficit, ground, below);
        for (j, conductance) in links {
            if (p.parents_of(j), j) > (count, i) {
                continue;
            }
            let (their_parents, their_weights) = p.entries(j);
            let (mut common, of_deficits) = (0, deficit - deficits[j]);
            for k in 0..count {
                let theirs = their_parents.iter().position(|&parent| parent == parents[k]);
                element.differences[k] = theirs.map_or(weights[k], |at| weights[k] - their_weights[at]);
                common += usize::from(theirs.is_some());
            }
            if common == their_parents.len() {
                element.add_link(of_deficits, conductance);
            } else {
                self.add_link_with_strangers(i, j, conductance);
            }
        }
        self.add(parents, &element);
    }

    /// Adds a link whose second end has parents that the first has not.
    #[inline(never)]
    fn add_link_with_strangers(&mut self, i: usize, j: usize, conductance: Column<N>) {
        let Coarsening { p, deficits, .. } = self.coarsening;
        let (own, theirs) = (p.entries(i).0, p.entries(j).0);
        let parents = Vec::from_iter(own.iter().chain(theirs.iter().filter(|it| !own.contains(it))).copied());
        let mut room = vec![Column::ZERO; room_for(parents.len())];
        let mut element = Element::new(parents.len(), &mut room);
        for (difference, &parent) in element.differences.iter_mut().zip(&parents) {
            let weight = |end| p.row(end).find(|&(it, _)| it == parent as usize).map_or(Column::ZERO, |it| it.1);
            *difference = weight(i) - weight(j);
        }
        element.add_link(deficits[i] - deficits[j], conductance);
        self.add(&parents, &element);
    }

    #[inline(always)]
    fn add(&mut self, parents: &[u32], element: &Element<N>) {
        for (k, &a) in parents.iter().enumerate() {
            self.below[a as usize] += element.below[k];
            self.ground[a as usize] += element.ground[k];
            for (l, &b) in parents[..k].iter().enumerate() {
                self.add_to_edge(a.min(b), a.max(b), element.pair(k, l));
            }
        }
    }

    #[inline(always)]
    fn add_to_edge(&mut self, first: u32, second: u32, conductance: Column<N>) {
        let mut edge = self.latest[first as usize];
        while edge != NONE {
            if self.ends[edge as usize][1] == second {
                return self.edges[edge as usize] += conductance;
            }
            edge = self.earlier[edge as usize];
        }
        self.earlier.push(std::mem::replace(&mut self.latest[first as usize], self.edges.len() as u32));
        self.ends.push([first, second]);
        self.edges.push(conductance);
    }

    #[inline(always)]
    fn finish(self) -> Network<N> {
        let Self { coarsening, present, mut below, mut ground, mut edges, ends, .. } = self;
        for (i, &present) in present.iter().enumerate() {
            below[i] = below[i].max(Column::ZERO) * present * present.raised(1);
            ground[i] = ground[i].max(Column::ZERO) * present;
        }
        for (edge, &[a, b]) in edges.iter_mut().zip(&ends) {
            *edge = edge.max(Column::ZERO) * present[a as usize] * present[b as usize];
        }
        edges.shrink_to_fit();
        Network::new(coarsening.plan.clone(), &ends, edges, below, ground)
    }
}
