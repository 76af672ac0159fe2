//! What flows into a frame when its ring rises.

use crate::grid::{
    Shape,
    cycle::{Finest, Selection, Transfer},
    network::{Column, Network},
    vectorised,
};

pub(super) struct Inlets {
    /// The links from the ring inwards: the column inside, the one on the ring, the edge, and the number of the inflow.
    links: Vec<[u32; 4]>,
    /// The weights of the columns inside, and the number of the inflow of each column that those read. Inflow 0 is none.
    selection: Selection,
    numbers: Vec<u32>,
}

impl Inlets {
    pub fn new<const N: usize>(a: &Network<N>, p: &Transfer<N>, shape: &Shape) -> Self {
        let (mut links, mut numbers) = (Vec::new(), vec![0; a.len() + 1]);
        for outside in a.plan.ring() {
            for (inside, edge) in a.edges_of(outside).filter(|&(inside, _)| !shape.is_on_ring(a.plan.places[inside])) {
                if numbers[inside] == 0 {
                    numbers[inside] = links.len() as u32 + 1;
                }
                links.push([inside as u32, outside as u32, edge as u32, numbers[inside]]);
            }
        }
        let selection = p.select(&numbers, true);
        Self { links, numbers: p.columns_of(&selection).map(|i| numbers[i as usize]).collect(), selection }
    }

    /// Takes the ring's columns of `r` as how far it has risen, and adds the effect to the residual and to its restriction.
    pub fn follow<const N: usize>(&self, finest: &Finest<N>, r: &mut [Column<N>], restricted: &mut [Column<N>]) {
        follow(self, finest, r, restricted);
    }
}

vectorised! {
    fn follow<const N: usize>(inlets: &Inlets, finest: &Finest<N>, r: &mut [Column<N>], restricted: &mut [Column<N>]) {
        let (mut inflows, mut numbers) = (vec![Column::ZERO; inlets.links.len() + 1], inlets.numbers.iter());
        for &[inside, outside, edge, number] in &inlets.links {
            let inflow = finest.edges[edge as usize] * r[outside as usize];
            r[inside as usize] += inflow;
            inflows[number as usize] += inflow;
        }
        finest.p.restrict_some(
            &inlets.selection,
            #[inline(always)] |_| inflows[*numbers.next().expect("there is one for each") as usize],
            #[inline(always)] |i, _, share| restricted[i] += share,
        );
    }
}
