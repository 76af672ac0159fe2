//! A level's matrix, as a network: a conductance between each pair of linked cells, and one from each cell to ground.
//!
//! Flows are conductances times *differences* of heads. Rounding them cannot make a leak, as rounding a diagonal would,
//! so the whole cycle can be in single precision.
//!
//! Nearly all columns stand where the level's lines cross, and have a neighbour in each [direction](compass): four on the
//! finest level, and eight on the others. Where there is none they have the *void*, a column after the last whose conductances
//! are all zero. Only the links of the *extra* columns, between the crossings, are listed.

mod bundle;
mod column;
mod ladder;
mod lanes;
mod layers;
mod marks;
mod plan;
mod reading;
mod shallow;
mod sparse;
mod stencil;

pub(crate) use bundle::{Bundle, along};
pub(crate) use column::{Column, TINY};
pub(crate) use ladder::{
    BATCH, Ladders, heads, invert_pivots_of, solve_batch, solve_ladder, solve_ladders, substituted,
};
#[cfg(test)]
pub(crate) use lanes::MOST_LANES;
pub(crate) use lanes::{can_run, needs_avx2, uses_avx2, uses_avx512};
pub(crate) use layers::Layers;
pub(crate) use marks::Marks;
pub(crate) use plan::Band;
pub use plan::{Place, Plan};
pub(crate) use reading::Survey;
pub use reading::{Cell, ReadColumn};
pub(crate) use shallow::Shallow;
pub(crate) use sparse::{Exceptions, Sparse};
pub(crate) use stencil::Stencils;

/// Opposite directions come in pairs. A column holds the edge in the first of each pair, which is called a *way*.
pub(crate) mod compass {
    pub const EAST: usize = 0;
    pub const WEST: usize = 1;
    pub const SOUTH: usize = 2;
    pub const NORTH: usize = 3;
    pub const SOUTH_EAST: usize = 4;
    pub const NORTH_WEST: usize = 5;
    pub const SOUTH_WEST: usize = 6;
    pub const NORTH_EAST: usize = 7;
    /// How many directions the finest level has, and each of the others.
    pub const FOUR: usize = 4;
    pub const EIGHT: usize = 8;
}

/// Starts to fetch an element of an array, if it has one there.
///
/// A pass reads a dozen arrays, each in short bursts. The processor's own prefetcher would start anew on every burst. So while a
/// pass does its arithmetic on one band, it fetches all that it will need for one further on. A core can wait for only a dozen
/// lines at once, so each of the pass's loops takes a share.
#[inline(always)]
pub(crate) fn fetch<T>(array: &[T], i: usize) {
    fetch_bytes(array.as_ptr().wrapping_add(i), size_of::<T>());
}

#[inline(always)]
pub(crate) fn fetch_bytes<T>(start: *const T, bytes: usize) {
    for line in 0..bytes.div_ceil(64) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: it is a hint that takes any address. Several bands do not fit in the first cache, so it asks for the second.
        unsafe {
            std::arch::x86_64::_mm_prefetch(start.wrapping_byte_add(64 * line).cast(), std::arch::x86_64::_MM_HINT_T1);
        }
        let _ = (start, line);
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Link {
    pub from: u32,
    pub to: u32,
    pub edge: u32,
}

pub(crate) struct Network<const N: usize> {
    pub plan: Plan,
    directions: usize,
    /// The neighbours of each column and of the void, in every direction. None comes after the void.
    beside: Vec<u32>,
    /// The listed links, by compressed rows. Both are empty on the finest level.
    starts: Vec<u32>,
    listed: Vec<Link>,
    /// Each joins two columns layer by layer: those along the ways of each column and of the void, and then the listed ones.
    pub edges: Vec<Column<N>>,
    /// For each column.
    pub below: Vec<Column<N>>,
    pub ground: Vec<Column<N>>,
}

impl<const N: usize> Network<N> {
    /// With no conductances yet.
    fn unfilled(plan: Plan, directions: usize, beside: Vec<u32>) -> Self {
        let [edges, below, ground] = Default::default();
        Self { plan, directions, beside, starts: Vec::new(), listed: Vec::new(), edges, below, ground }
    }

    /// The same for the finest level.
    pub fn finest(plan: Plan) -> Self {
        let beside = plan.neighbours::<{ compass::FOUR }>();
        Self::unfilled(plan, compass::FOUR, beside)
    }

    /// A coarser level whose conductances are all zero. Its links must then be [listed](Self::list).
    pub fn zero(plan: Plan) -> Self {
        let beside = plan.neighbours::<{ compass::EIGHT }>();
        let mut a = Self::unfilled(plan, compass::EIGHT, beside);
        // The listed edges follow, and are usually far fewer than the columns.
        a.edges.reserve_exact(a.beside.len() / 2 + a.plan.places.len() / 2);
        a.edges.resize(a.beside.len() / 2, Column::ZERO);
        [&mut a.below, &mut a.ground].into_iter().for_each(|it| it.resize(a.plan.places.len(), Column::ZERO));
        a
    }

    pub fn list(&mut self, ends: &[[u32; 2]], edges: &[Column<N>]) {
        let mut starts = vec![0_u32; self.len() + 2];
        ends.as_flattened().iter().for_each(|&end| starts[end as usize + 2] += 1);
        (2..starts.len()).for_each(|i| starts[i] += starts[i - 1]);
        self.listed = vec![Link::default(); 2 * ends.len()];
        for (edge, &[a, b]) in (self.edges.len() as u32..).zip(ends) {
            for (from, to) in [(a, b), (b, a)] {
                let next = &mut starts[from as usize + 1];
                self.listed[std::mem::replace(next, *next + 1) as usize] = Link { from, to, edge };
            }
        }
        self.starts = starts;
        self.edges.reserve_exact(edges.len());
        self.edges.extend_from_slice(edges);
    }

    /// The neighbours in each direction, where each column's listed links start, and those.
    pub fn structure(&self) -> (&[u32], &[u32], &[Link]) {
        (&self.beside, &self.starts, &self.listed)
    }

    /// This is also the number of the void.
    #[inline(always)]
    pub fn len(&self) -> usize {
        self.plan.places.len()
    }

    #[inline(always)]
    pub fn is_finest(&self) -> bool {
        self.directions == compass::FOUR
    }

    #[inline(always)]
    pub fn beside(&self, i: usize) -> &[u32] {
        &self.beside[i * self.directions..][..self.directions]
    }

    /// The number of the edge in a direction.
    #[inline(always)]
    pub fn edge(&self, i: usize, direction: usize) -> usize {
        let holder =
            if direction.is_multiple_of(2) { i } else { self.beside[i * self.directions + direction] as usize };
        holder * (self.directions / 2) + direction / 2
    }

    /// A column's neighbours, and the numbers of the edges to them.
    #[inline(always)]
    pub fn edges_of(&self, i: usize) -> impl Iterator<Item = (usize, usize)> {
        let (beside, listed, mut next) = (self.beside(i), self.listed_of(i), 0);
        std::iter::from_fn(
            #[inline(always)]
            move || {
                while let Some(&j) = beside.get(next) {
                    next += 1;
                    if j as usize != self.len() {
                        return Some((j as usize, self.edge(i, next - 1)));
                    }
                }
                next += 1;
                listed.get(next - 1 - beside.len()).map(|link| (link.to as usize, link.edge as usize))
            },
        )
    }

    /// A column's neighbours, and the conductances to them.
    #[inline(always)]
    pub fn links(&self, i: usize) -> impl Iterator<Item = (usize, Column<N>)> {
        self.edges_of(i).map(|(j, edge)| (j, self.edges[edge]))
    }

    #[inline(always)]
    fn listed_of(&self, i: usize) -> &[Link] {
        self.starts.get(i..i + 2).map_or(&[], |span| &self.listed[span[0] as usize..span[1] as usize])
    }
}
