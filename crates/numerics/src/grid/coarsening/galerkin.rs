//! The next coarser network: `PᵀA P`, trimmed to positive conductances that are either level or upright.
//!
//! A link of conductance `c` has the energy `c (Σ dₐ uₐ)²`, where `d` is the difference of its two ends' weights. With
//! the ground as one more parent the `dₐ` sum to zero, and that energy is `−Σ c dₐ d_b (uₐ − u_b)²` over pairs of
//! parents. So each pair gains a conductance of `−c dₐ d_b`.
//!
//! An upright link also makes links that slant, both sideways and down: they are a mass matrix on the vertical flow.
//! Each is the diagonal of a square of four cells, and half of it goes to each side of that square, which changes
//! nothing for heads that are level in either direction (compare Falgout and Schroder, 2014). Conductances that are
//! still negative are dropped, which only stiffens the network.

use super::Coarsening;
use crate::grid::{
    Shape,
    network::{Column, Network, streamed},
    vectorised,
};

const NONE: u32 = u32::MAX;

/// A fine column's weight on a coarse one, and that less the weight at the other end of a link.
#[derive(Clone, Copy)]
struct Parent<const N: usize> {
    column: usize,
    weight: Column<N>,
    difference: Column<N>,
}

/// How much of a level goes into a product.
#[derive(Clone, Copy)]
pub(crate) enum Part<'a> {
    Whole,
    /// The columns in a tile's [rim](Shape::is_in_rim).
    Rim(&'a Shape),
    /// The same on the finest level, where the tile's own cells and the faces after them are all that count.
    OwnRim(&'a Shape),
}

/// The coarse conductances, as they are summed.
struct Sums<'a, const N: usize> {
    present: &'a [Column<N>],
    below: Vec<Column<N>>,
    ground: Vec<Column<N>>,
    edges: Vec<Column<N>>,
    ends: Vec<[u32; 2]>,
    /// The edges from each column to later ones form a list: its latest, and the one before each.
    latest: Vec<u32>,
    earlier: Vec<u32>,
    /// The edge between each pair of the present fine column's parents, since its links will need them again.
    of_pairs: Vec<usize>,
}

vectorised! {
    /// `present` is 1 for each coarse cell that exists.
    pub(crate) fn coarser<const N: usize>(
        a: &Network<N>,
        coarsening: &Coarsening<N>,
        present: &[Column<N>],
        part: Part,
    ) -> Network<N> {
        let (Coarsening { p, deficits, plan, .. }, places) = (coarsening, &a.plan.places);
        let counts = |place| if let Part::OwnRim(shape) = part { shape.owns(place) } else { true };
        let (mut sums, mut parents) = (Sums::new(present), Vec::new());
        for i in 0..a.len() {
            if matches!(part, Part::Rim(shape) | Part::OwnRim(shape) if !shape.is_in_rim(places[i])) {
                continue;
            }
            parents.clear();
            for (column, weight) in p.row(i) {
                parents.push(Parent { column, weight, difference: weight });
            }
            let (own, scale) = (parents.len(), f32::from(counts(places[i])));
            let [&deficit, &ground, &below] = [&deficits[i], &a.ground[i], &a.below[i]].map(streamed);
            sums.add_column(&parents, deficit, ground * scale, below * scale);
            for (j, conductance) in a.links(i) {
                // A link is taken from the end with more parents, which usually include the other end's.
                if (p.parents_of(j), j) > (own, i) || !counts(places[i].min(places[j])) {
                    continue;
                }
                for (column, weight) in p.row(j) {
                    match parents[..own].iter_mut().find(|parent| parent.column == column) {
                        Some(parent) => parent.difference = parent.weight - weight,
                        None => parents.push(Parent { column, weight, difference: Column::ZERO - weight }),
                    }
                }
                sums.add_link(&parents, deficit - deficits[j], conductance);
                parents.truncate(own);
                for parent in &mut parents {
                    parent.difference = parent.weight;
                }
            }
        }
        let Sums { mut below, mut ground, mut edges, ends, .. } = sums;
        for (i, &present) in present.iter().enumerate() {
            below[i] = below[i].max(Column::ZERO) * present * present.raised(1);
            ground[i] = ground[i].max(Column::ZERO) * present;
        }
        for (edge, &[a, b]) in edges.iter_mut().zip(&ends) {
            *edge = edge.max(Column::ZERO) * present[a as usize] * present[b as usize];
        }
        edges.shrink_to_fit();
        Network::new(plan.clone(), &ends, edges, below, ground)
    }
}

impl<'a, const N: usize> Sums<'a, N> {
    fn new(present: &'a [Column<N>]) -> Self {
        let (columns, edges) = (present.len(), 9 * present.len() / 2);
        Self {
            present,
            below: vec![Column::ZERO; columns],
            ground: vec![Column::ZERO; columns],
            edges: Vec::with_capacity(edges),
            ends: Vec::with_capacity(edges),
            latest: vec![NONE; columns],
            earlier: Vec::with_capacity(edges),
            of_pairs: Vec::new(),
        }
    }

    #[inline(always)]
    fn edge(&mut self, a: usize, b: usize) -> usize {
        let (first, second) = (a.min(b), a.max(b) as u32);
        let mut edge = self.latest[first];
        while edge != NONE && self.ends[edge as usize][1] != second {
            edge = self.earlier[edge as usize];
        }
        if edge == NONE {
            edge = self.edges.len() as u32;
            self.earlier.push(std::mem::replace(&mut self.latest[first], edge));
            self.ends.push([first as u32, second]);
            self.edges.push(Column::ZERO);
        }
        edge as usize
    }

    /// A level link from the column that was added last, given its parents and then any others of the other end.
    #[inline(always)]
    fn add_link(&mut self, parents: &[Parent<N>], of_deficits: Column<N>, conductance: Column<N>) {
        let mut pair = 0;
        for (k, a) in parents.iter().enumerate() {
            let flow = conductance * a.difference;
            self.ground[a.column] -= flow * of_deficits;
            for b in &parents[..k] {
                let edge = if pair < self.of_pairs.len() { self.of_pairs[pair] } else { self.edge(a.column, b.column) };
                self.edges[edge] -= flow * b.difference;
                pair += 1;
            }
        }
    }

    /// A column's links to ground and between its own cells.
    #[inline(always)]
    fn add_column(&mut self, parents: &[Parent<N>], deficit: Column<N>, ground: Column<N>, below: Column<N>) {
        let (sum, half) = (Column::ONE - deficit, below * 0.5);
        let drained = below * (deficit.raised(1) - deficit);
        self.of_pairs.clear();
        for (k, &Parent { column: a, weight: upper_a, .. }) in parents.iter().enumerate() {
            let lower_a = upper_a.raised(1);
            self.ground[a] += upper_a * (ground * sum + (drained - drained.lowered(1)));
            self.below[a] += half * (upper_a * sum.raised(1) + lower_a * sum);
            for &Parent { column: b, weight: upper_b, .. } in &parents[..k] {
                let lower_b = upper_b.raised(1);
                let (step_a, step_b) = (upper_a - lower_a, upper_b - lower_b);
                let mut in_upper = Column::ZERO - half * (upper_a * step_b + upper_b * step_a);
                let mut in_lower = half * (lower_a * step_b + lower_b * step_a);
                // Where one corner of the square is absent, its half of the slanting link goes round the other.
                let (present_a, present_b) = (self.present[a], self.present[b]);
                let from_a = half * upper_a * lower_b * (present_a.raised(1) - present_b);
                let from_b = half * upper_b * lower_a * (present_b.raised(1) - present_a);
                self.below[a] += from_a - from_b;
                self.below[b] += from_b - from_a;
                in_upper -= from_a + from_b;
                in_lower += from_a + from_b;
                let skew = upper_a * lower_b - upper_b * lower_a;
                let skew = skew.max(Column::ZERO - skew) * half * crate::knob!("SKEW", 0.0);
                self.below[a] += skew;
                self.below[b] += skew;
                in_upper += skew;
                in_lower += skew;
                let edge = self.edge(a, b);
                self.of_pairs.push(edge);
                self.edges[edge] += in_upper + in_lower.lowered(1) - ground * upper_a * upper_b;
            }
        }
    }
}
