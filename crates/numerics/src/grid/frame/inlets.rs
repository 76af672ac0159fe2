//! What flows into a frame when its ring rises.

use crate::grid::{
    Shape,
    cycle::{Finest, Selection, Transfer},
    network::{Column, Marks, Network},
    vectorised,
};

pub(super) struct Inlets {
    /// The links from the ring inwards: the column inside, the one on the ring, the edge, and the number of the inflow.
    links: Vec<[u32; 4]>,
    /// The weights of the columns inside, and the number of the inflow of each column that those read. Inflow 0 is none.
    selections: [Selection; 2],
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
        let selections = p.select(&Marks(numbers.iter().map(|&it| u8::from(it != 0)).collect()), true);
        let read = selections.iter().flat_map(|selection| p.columns_of(selection));
        Self { links, numbers: read.map(|i| numbers[i as usize]).collect(), selections }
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
        for selection in std::hint::black_box(&inlets.selections[..]) {
            finest.p.restrict_some(
                selection,
                #[inline(always)] |_, room| room.iter_mut().zip(&mut numbers).for_each(|(it, &k)| *it = inflows[k as usize]),
                restricted,
            );
        }
    }
}
