//! A network as set-up reads it: with its number of directions known when compiling, and no index checked twice.

use super::{Column, Link, Network, compass::FOUR, fetch, fetch_bytes};
use crate::grid::written_out;

#[derive(Clone, Copy)]
pub(crate) struct Stencils<'a, const N: usize, const D: usize> {
    /// Without the void's.
    beside: &'a [[u32; D]],
    starts: &'a [u32],
    listed: &'a [Link],
    edges: &'a [Column<N>],
    pub below: &'a [Column<N>],
    pub ground: &'a [Column<N>],
}

impl<const N: usize> Network<N> {
    #[inline(always)]
    pub fn stencils<const D: usize>(&self) -> Stencils<'_, N, D> {
        let len = self.len();
        assert!(self.directions == D && self.beside.len() == (len + 1) * D && self.edges.len() >= (len + 1) * (D / 2));
        Stencils {
            beside: &self.beside.as_chunks().0[..len],
            starts: if D == FOUR { &[] } else { &self.starts[..=len] },
            listed: &self.listed,
            edges: &self.edges,
            below: &self.below[..len],
            ground: &self.ground[..len],
        }
    }
}

impl<'a, const N: usize, const D: usize> Stencils<'a, N, D> {
    #[inline(always)]
    pub fn beside(&self, i: usize) -> &'a [u32; D] {
        &self.beside[i]
    }

    #[inline(always)]
    pub fn listed(&self, i: usize) -> &'a [Link] {
        if D > FOUR { &self.listed[self.starts[i] as usize..self.starts[i + 1] as usize] } else { &[] }
    }

    /// The conductance in a direction.
    #[inline(always)]
    pub fn towards(&self, i: usize, direction: usize) -> Column<N> {
        let neighbour = self.beside[i][direction] as usize;
        let holder = if direction.is_multiple_of(2) { i } else { neighbour };
        // SAFETY: no neighbour comes after the void, and the edges were seen to reach past the void's.
        unsafe { *self.edges.get_unchecked(holder * (D / 2) + direction / 2) }
    }

    /// Starts to fetch a column's links.
    #[inline(always)]
    pub fn fetch_links(&self, i: usize) {
        fetch(self.beside, i);
        fetch_bytes(self.edges.as_ptr().wrapping_add(i * (D / 2)), D / 2 * size_of::<Column<N>>());
    }

    /// The same for the rest of it.
    #[inline(always)]
    pub fn fetch_upright(&self, i: usize) {
        fetch(self.below, i);
        fetch(self.ground, i);
    }

    /// The sum of a column's links, but for the listed ones.
    #[inline(always)]
    pub fn sideways(&self, i: usize) -> Column<N> {
        let mut sum = Column::ZERO;
        written_out!([0, 1, 2, 3], |direction| sum += self.towards(i, direction));
        if D > FOUR {
            written_out!([4, 5, 6, 7], |direction| sum += self.towards(i, direction));
        }
        sum
    }
}
