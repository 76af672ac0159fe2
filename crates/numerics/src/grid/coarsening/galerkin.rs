//! The next coarser network: `PᵀA P`, trimmed to positive conductances that are either level or upright.
//!
//! Each fine column adds an [`Element`] among its parents. Conductances that are still negative in the end are dropped, which only
//! stiffens the network.

use super::{
    Coarsening, Rim,
    choice::{CORNERS, SIDES, Status},
    element::{ANY, Element, room_for},
};
use crate::grid::{
    Shape,
    network::{Column, Layers, Network, Stencils, compass::*},
    vectorised, written_out,
};

const NONE: u32 = u32::MAX;
/// The directions on either side of each of the first four.
const SLANTS: [[usize; 2]; FOUR] =
    [[NORTH_EAST, SOUTH_EAST], [NORTH_WEST, SOUTH_WEST], [SOUTH_WEST, SOUTH_EAST], [NORTH_WEST, NORTH_EAST]];

/// For a side that stands upright and one that lies level, the flank on which each direction leads, unless it is along the side.
const FLANKS: [[Option<usize>; EIGHT]; 2] = [
    [Some(EAST), Some(WEST), None, None, Some(EAST), Some(WEST), Some(WEST), Some(EAST)],
    [None, None, Some(SOUTH), Some(NORTH), Some(SOUTH), Some(NORTH), Some(SOUTH), Some(NORTH)],
];

/// Whatever the elements are added to.
pub(super) trait Sum<const N: usize> {
    fn add_upright(&mut self, i: usize, ground: Column<N>, below: Column<N>);
    fn add_link(&mut self, first: u32, second: u32, conductance: Column<N>);
}

/// A whole level, as it is summed.
struct Whole<const N: usize> {
    a: Network<N>,
    /// The edges that will be listed.
    edges: Vec<Column<N>>,
    ends: Vec<[u32; 2]>,
    /// Those from each column to later ones form a list: its latest, and the one before each.
    latest: Vec<u32>,
    earlier: Vec<u32>,
}

/// What the elements are made from, and room for one of any size.
struct Elements<'a, const N: usize> {
    coarsening: &'a Coarsening<N>,
    present: &'a [Layers],
    room: Vec<Column<N>>,
    parents: Vec<u32>,
    /// Where each coarse column is among those, if it is.
    numbers: Vec<u32>,
    /// The links that the next column adds.
    links: Vec<(usize, Column<N>)>,
}

/// `present` are the coarse cells that exist.
pub(crate) fn coarser<const N: usize>(a: &Network<N>, coarsening: &Coarsening<N>, present: &[Layers]) -> Network<N> {
    let (zero, latest) = (Network::zero(coarsening.plan.clone()), vec![NONE; present.len()]);
    let mut whole = Whole { a: zero, edges: Vec::new(), ends: Vec::new(), latest, earlier: Vec::new() };
    let add_all = if a.is_finest() { add_all::<N, FOUR> } else { add_all::<N, EIGHT> };
    add_all(&mut whole, &mut Elements::new(coarsening, present), a);
    trim(&mut whole, present);
    whole.a
}

vectorised! {
    /// The part of the next level's conductances on a tile's border that comes from the tile. `finer` is the same for this level,
    /// unless it is the finest, where the tile's part is its own cells and the faces after them.
    pub(crate) fn on_border<const N: usize>(
        a: &Network<N>,
        finer: Option<&Rim<N>>,
        coarsening: &Coarsening<N>,
        present: &[Layers],
        shape: &Shape,
    ) -> Rim<N> {
        let (mut rim, mut elements) = (Rim::new(&coarsening.plan, shape), Elements::new(coarsening, present));
        let places = &a.plan.places;
        for i in shape.near_border(places, coarsening.plan.spacing) {
            let upright = match finer {
                Some(finer) => {
                    elements.take_links(i, finer.links_in_tile(a, shape, i));
                    finer.upright_in_tile(a, i)
                }
                None => {
                    elements.take_links(i, a.links(i).filter(|&(j, _)| shape.owns(places[i].min(places[j]))));
                    if shape.owns(places[i]) { [a.ground[i], a.below[i]] } else { [Column::ZERO; 2] }
                }
            };
            let reaches_rim = |j: usize| coarsening.p.row(j).any(|(parent, _)| rim.holds(parent));
            if reaches_rim(i) || elements.links.iter().any(|&(j, _)| reaches_rim(j)) {
                add_any_column(&mut rim, &mut elements, i, upright);
            }
        }
        rim.trim(present);
        rim
    }

    fn add_all<const N: usize, const D: usize>(whole: &mut Whole<N>, elements: &mut Elements<N>, a: &Network<N>) {
        let (stencils, status, within) = (a.stencils::<D>(), &elements.coarsening.status[..], 2 * a.plan.spacing - 1);
        let ahead = 2 * a.plan.widest();
        for (i, &[row, column]) in a.plan.places.iter().enumerate() {
            stencils.fetch_links(i + ahead);
            stencils.fetch_upright(i + ahead);
            elements.coarsening.p.fetch(i & !63, ahead + (i & 63));
            let is_regular = |direction: usize| status[stencils.beside(i)[direction] as usize] == Status::Regular;
            let is_void = |direction: usize| stencils.beside(i)[direction] as usize == a.len();
            let (is_level, is_upright) = (row & within == 0, column & within == 0);
            let is_among_regulars = || (0..D).all(|it| is_regular(it) || is_void(it)) && stencils.listed(i).is_empty();
            let is_flanked = |flank: usize| is_regular(flank) || is_void(flank) && (D == FOUR || SLANTS[flank].into_iter().all(is_void));
            let flanks = if is_level { [NORTH, SOUTH] } else { [WEST, EAST] };
            match status[i] {
                Status::Regular if !is_level && !is_upright => elements.add_middle(whole, stencils, i),
                Status::Regular if is_flanked(flanks[0]) && is_flanked(flanks[1]) && stencils.listed(i).is_empty() => {
                    elements.add_side(whole, stencils, i, is_level);
                }
                Status::Coarse if is_level && is_upright && is_among_regulars() => elements.add_kept(whole, stencils, i),
                status => {
                    elements.links.clear();
                    written_out!([0, 1, 2, 3, 4, 5, 6, 7], |direction| if direction < D {
                        // A regular square's middle has added all the links of its sides that lie within it.
                        let flank = FLANKS[usize::from(is_level)][direction];
                        if !(is_void(direction) || status == Status::Regular && flank.is_some_and(is_regular)) {
                            elements.take_link(i, stencils.beside(i)[direction] as usize, stencils.towards(i, direction));
                        }
                    });
                    for link in stencils.listed(i) {
                        elements.take_link(i, link.to as usize, a.edges[link.edge as usize]);
                    }
                    if status == Status::Coarse && elements.links.is_empty() {
                        elements.add_kept(whole, stencils, i);
                    } else {
                        add_any_column(whole, elements, i, [a.ground[i], a.below[i]]);
                    }
                }
            }
        }
    }

    /// Leaves the element in the room.
    fn sum_element<const N: usize>(elements: &mut Elements<N>, i: usize, upright: [Column<N>; 2]) {
        let Elements { coarsening: Coarsening { p, deficits, .. }, present, room, parents, numbers, links } = elements;
        let (own, weights) = p.entries(i);
        parents.clear();
        for (k, &parent) in (0..).zip(own) {
            numbers[parent as usize] = k;
            parents.push(parent);
        }
        // A link's other end may have parents that this column has not.
        for &(j, _) in &*links {
            for &parent in p.entries(j).0 {
                if parents.get(numbers[parent as usize] as usize) != Some(&parent) {
                    numbers[parent as usize] = parents.len() as u32;
                    parents.push(parent);
                }
            }
        }
        // Each link starts from the column's own weights, which come last.
        room.resize(room.len().max(room_for(parents.len()) + parents.len()), Column::ZERO);
        macro_rules! sum {
            ($count:expr, $known:expr) => {{
                let (room, ours) = room[..room_for($count) + $count].split_at_mut(room_for($count));
                room.fill(Column::ZERO);
                (0..$count).for_each(|k| ours[k] = *weights.get(k).unwrap_or(&Column::ZERO));
                let mut element = Element::<N, { $known }>::new($count, room);
                element.add_upright(weights, |k| present[own[k] as usize], deficits.get(i), upright[0], upright[1]);
                for &(j, conductance) in &*links {
                    element.start_link(ours);
                    for (parent, weight) in p.row(j) {
                        element.differences[numbers[parent] as usize] -= weight;
                    }
                    element.add_link(deficits.get(i) - deficits.get(j), conductance);
                }
            }};
        }
        // Loops of a few turns are far quicker if their number is known, but wide columns would take too long to compile so.
        match parents.len() {
            2 if const { N <= 8 } => sum!(2, 2),
            3 if const { N <= 8 } => sum!(3, 3),
            4 if const { N <= 8 } => sum!(4, 4),
            5 if const { N <= 4 } => sum!(5, 5),
            count => sum!(count, ANY),
        }
    }

    fn trim<const N: usize>(whole: &mut Whole<N>, present: &[Layers]) {
        let Whole { a, edges, ends, .. } = whole;
        for (i, &layers) in present.iter().enumerate() {
            [a.ground[i], a.below[i]] = trimmed_upright([a.ground[i], a.below[i]], layers);
            written_out!([EAST, SOUTH, SOUTH_EAST, SOUTH_WEST], |way| {
                let other = present.get(a.beside(i)[way] as usize).copied().unwrap_or_default();
                a.edges[4 * i + way / 2] = trimmed(a.edges[4 * i + way / 2], [layers, other]);
            });
        }
        let mut count = 0;
        for k in 0..edges.len() {
            (edges[count], ends[count]) = (trimmed(edges[k], ends[k].map(|end| present[end as usize])), ends[k]);
            count += usize::from(Column::ZERO.falls_below(edges[count]));
        }
        a.list(&ends[..count], &edges[..count]);
    }
}

/// Adds a fine column's conductances to ground and below, and the links that have been taken for it.
#[inline(always)]
fn add_any_column<const N: usize>(
    sum: &mut impl Sum<N>,
    elements: &mut Elements<N>,
    i: usize,
    upright: [Column<N>; 2],
) {
    sum_element(elements, i, upright);
    let Elements { coarsening, room, parents, .. } = elements;
    let (element, own) = (Element::<N, ANY>::new(parents.len(), room), coarsening.p.parents_of(i));
    for (k, &a) in parents.iter().enumerate() {
        sum.add_upright(a as usize, element.ground[k], element.below[k]);
        for (l, &b) in parents[..k].iter().enumerate() {
            // Two parents that no link joins must not become neighbours.
            if k < own || Column::ZERO.falls_below(element.pair(k, l).max(Column::ZERO - element.pair(k, l))) {
                sum.add_link(a.min(b), a.max(b), element.pair(k, l));
            }
        }
    }
}

/// A conductance where it is positive, and both its ends are present.
#[inline(always)]
pub(super) fn trimmed<const N: usize>(conductance: Column<N>, ends: [Layers; 2]) -> Column<N> {
    conductance.max(Column::ZERO) * Layers(ends[0].0 & ends[1].0).ones()
}

#[inline(always)]
pub(super) fn trimmed_upright<const N: usize>([ground, below]: [Column<N>; 2], present: Layers) -> [Column<N>; 2] {
    [trimmed(ground, [present; 2]), trimmed(below, [present, Layers(present.0 >> 1)])]
}

impl<'a, const N: usize> Elements<'a, N> {
    fn new(coarsening: &'a Coarsening<N>, present: &'a [Layers]) -> Self {
        Self {
            coarsening,
            present,
            room: Vec::new(),
            parents: Vec::new(),
            numbers: vec![0; present.len()],
            links: Vec::new(),
        }
    }

    #[inline(always)]
    fn take_links(&mut self, i: usize, links: impl Iterator<Item = (usize, Column<N>)>) {
        self.links.clear();
        for (j, conductance) in links {
            self.take_link(i, j, conductance);
        }
    }

    /// A link is added by the end with more parents, which usually include the other end's.
    #[inline(always)]
    fn take_link(&mut self, i: usize, j: usize, conductance: Column<N>) {
        let rank = |i: usize| (self.coarsening.p.parents_of(i) as u64) << 32 | i as u64;
        // With no branch, since there is no pattern to it.
        let count = self.links.len() + usize::from(rank(j) < rank(i));
        self.links.push((j, conductance));
        self.links.truncate(count);
    }

    /// Starts on the element of a column with `P` parents, and returns those and their weights.
    #[inline(always)]
    fn begin<const D: usize, const P: usize>(
        &self,
        element: &mut Element<N, P>,
        a: Stencils<N, D>,
        i: usize,
    ) -> ([usize; P], [Column<N>; P]) {
        let (parents, weights) = self.coarsening.p.entries(i);
        let (parents, weights) =
            (std::array::from_fn(|k| parents[k] as usize), weights.as_array().expect("it is regular"));
        let present = parents.map(|parent| self.present[parent]);
        element.add_upright(weights, |k| present[k], self.coarsening.deficits.get(i), a.ground[i], a.below[i]);
        (parents, *weights)
    }

    /// A coarse column whose neighbours add all its links.
    #[inline(always)]
    fn add_kept<const D: usize>(&self, whole: &mut Whole<N>, a: Stencils<N, D>, i: usize) {
        whole.add_upright(self.coarsening.p.entries(i).0[0] as usize, a.ground[i], a.below[i]);
    }

    /// A side with a regular square or nothing on either flank, with its links to its ends.
    #[inline(always)]
    fn add_side<const D: usize>(&self, whole: &mut Whole<N>, a: Stencils<N, D>, i: usize, is_level: bool) {
        let (mut room, ends) = ([Column::ZERO; room_for(2)], if is_level { [WEST, EAST] } else { [NORTH, SOUTH] });
        let mut element = Element::<N, 2>::new(2, &mut room);
        let (parents, weights) = self.begin::<D, 2>(&mut element, a, i);
        written_out!([0, 1], |end| {
            element.start_link(&weights);
            element.differences[end] -= self.present[parents[end]].ones();
            element.add_link(self.coarsening.deficits.get(i), a.towards(i, ends[end]));
        });
        written_out!([0, 1], |k| whole.add_upright(parents[k], element.ground[k], element.below[k]));
        whole.a.edges[4 * parents[0] + ends[1] / 2] += element.pair(1, 0);
    }

    /// The middle of a regular square, with every link inside the square.
    #[inline(always)]
    fn add_middle<const D: usize>(&self, whole: &mut Whole<N>, a: Stencils<N, D>, i: usize) {
        let (mut room, Coarsening { p, deficits, .. }) = ([Column::ZERO; room_for(4)], self.coarsening);
        let mut element = Element::<N, 4>::new(4, &mut room);
        let (parents, weights) = self.begin::<D, 4>(&mut element, a, i);
        let side = |k: usize| a.beside(i)[SIDES[k].0] as usize;
        let weights_of = |k: usize| p.entries(side(k)).1;
        written_out!([0, 1, 2, 3], |k| {
            element.start_link(&weights);
            written_out!([0, 1], |end| element.differences[SIDES[k].1[end]] -= weights_of(k)[end]);
            element.add_link(deficits.get(i) - deficits.get(side(k)), a.towards(i, SIDES[k].0));
        });
        if D == EIGHT {
            written_out!([0, 1, 2, 3], |k| {
                element.start_link(&weights);
                element.differences[k] -= self.present[parents[k]].ones();
                element.add_link(deficits.get(i), a.towards(i, CORNERS[k]));
            });
            written_out!(
                [(0, 1, SOUTH_WEST), (0, 2, SOUTH_EAST), (1, 3, SOUTH_EAST), (2, 3, SOUTH_WEST)],
                |(from, to, way)| {
                    element.start_link(&[Column::ZERO; 4]);
                    written_out!([0, 1], |end| element.differences[SIDES[from].1[end]] = weights_of(from)[end]);
                    written_out!([0, 1], |end| element.differences[SIDES[to].1[end]] -= weights_of(to)[end]);
                    element.add_link(deficits.get(side(from)) - deficits.get(side(to)), a.towards(side(from), way));
                }
            );
        }
        written_out!([0, 1, 2, 3], |k| whole.add_upright(parents[k], element.ground[k], element.below[k]));
        written_out!(
            [(0, 1, EAST), (0, 2, SOUTH), (0, 3, SOUTH_EAST), (1, 2, SOUTH_WEST), (1, 3, SOUTH), (2, 3, EAST)],
            |(from, to, way)| whole.a.edges[4 * parents[from] + way / 2] += element.pair(to, from)
        );
    }
}

impl<const N: usize> Sum<N> for Whole<N> {
    #[inline(always)]
    fn add_upright(&mut self, i: usize, ground: Column<N>, below: Column<N>) {
        self.a.ground[i] += ground;
        self.a.below[i] += below;
    }

    #[inline(always)]
    fn add_link(&mut self, first: u32, second: u32, conductance: Column<N>) {
        let beside: &[u32; EIGHT] = self.a.beside(first as usize).as_array().expect("it is a coarser level");
        let directions =
            (0..EIGHT).fold(0_u32, |bits, direction| bits | u32::from(beside[direction] == second) << direction);
        if directions != 0 {
            let edge = self.a.edge(first as usize, directions.trailing_zeros() as usize);
            return self.a.edges[edge] += conductance;
        }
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
}
