//! A tile's own part of a coarser level's conductances on the tile's border. Everywhere else in the tile, all of them are its own.

use super::galerkin::{Sum, trimmed, trimmed_upright};
use crate::grid::{
    Shape,
    network::{Column, Layers, Network, Plan},
};

pub(crate) struct Rim<const N: usize> {
    /// For each of the level's columns, where it is in the list. That is past the end unless it is on the border.
    numbers: Vec<u32>,
    pub columns: Vec<OnRim<N>>,
}

pub(crate) struct OnRim<const N: usize> {
    pub column: usize,
    pub ground: Column<N>,
    below: Column<N>,
    /// To the others on the border.
    links: Vec<(usize, Column<N>)>,
}

impl<const N: usize> Rim<N> {
    /// With no conductances yet.
    pub(super) fn new(plan: &Plan, shape: &Shape) -> Self {
        let (mut numbers, mut columns) = (vec![u32::MAX; plan.places.len()], Vec::new());
        for column in shape.near_border(&plan.places, 0) {
            numbers[column] = columns.len() as u32;
            columns.push(OnRim { column, ground: Column::ZERO, below: Column::ZERO, links: Vec::new() });
        }
        Self { numbers, columns }
    }

    #[inline(always)]
    fn get(&self, i: usize) -> Option<&OnRim<N>> {
        self.columns.get(self.numbers[i] as usize)
    }

    #[inline(always)]
    pub(super) fn holds(&self, i: usize) -> bool {
        self.get(i).is_some()
    }

    /// The tile's part of a column's conductances to ground and below, given the `whole` level.
    pub fn upright_in_tile(&self, whole: &Network<N>, i: usize) -> [Column<N>; 2] {
        self.get(i).map_or([whole.ground[i], whole.below[i]], |own| [own.ground, own.below])
    }

    /// The same for its links.
    pub fn links_in_tile(
        &self,
        whole: &Network<N>,
        shape: &Shape,
        i: usize,
    ) -> impl Iterator<Item = (usize, Column<N>)> {
        let is_within = move |j: usize| shape.touches(whole.plan.places[j]) && !(self.holds(i) && self.holds(j));
        let on_border = self.get(i).map_or(&[][..], |own| &own.links);
        whole.links(i).filter(move |&(j, _)| is_within(j)).chain(on_border.iter().copied())
    }

    #[inline(always)]
    pub(super) fn trim(&mut self, present: &[Layers]) {
        for OnRim { column, ground, below, links } in &mut self.columns {
            [*ground, *below] = trimmed_upright([*ground, *below], present[*column]);
            for (j, link) in links {
                *link = trimmed(*link, [present[*column], present[*j]]);
            }
        }
    }
}

impl<const N: usize> Sum<N> for Rim<N> {
    #[inline(always)]
    fn add_upright(&mut self, i: usize, ground: Column<N>, below: Column<N>) {
        if let Some(own) = self.columns.get_mut(self.numbers[i] as usize) {
            (own.ground, own.below) = (own.ground + ground, own.below + below);
        }
    }

    #[inline(always)]
    fn add_link(&mut self, first: u32, second: u32, conductance: Column<N>) {
        let (first, second) = (first as usize, second as usize);
        if self.holds(first) && self.holds(second) {
            for (from, to) in [(first, second), (second, first)] {
                let links = &mut self.columns[self.numbers[from] as usize].links;
                match links.iter_mut().find(|link| link.0 == to) {
                    Some(link) => link.1 += conductance,
                    None => links.push((to, conductance)),
                }
            }
        }
    }
}
