//! The finest level, from the cells that the caller describes.

use super::{Column, Network, Place, Plan};

/// One cell's conductances, none of them negative. All are zero if the cell is absent.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cell {
    /// To heads that are given: the sum of the cell's row of the matrix.
    pub ground: f32,
    pub below: f32,
    pub east: f32,
    pub south: f32,
    /// To all four of its neighbours in its layer.
    pub sideways: f32,
    /// False if it is absent, or only carries the flow between the cells above and below it.
    pub is_unknown: bool,
}

/// Sets the cells of one of the plan's columns, from the top down. They come as absent ones. Returns false if the column
/// cannot be described by conductances.
pub type ReadColumn<'a> = &'a mut dyn FnMut(usize, &mut [Cell]) -> bool;

/// The finest level, and what only set-up needs to know of its columns.
pub(crate) struct Survey<const N: usize> {
    pub a: Network<N>,
    pub sideways: Vec<Column<N>>,
    /// 1 for each cell that is linked to any other, within the frame or beyond it.
    pub present: Vec<Column<N>>,
    pub is_unknown: Vec<[bool; N]>,
}

impl<const N: usize> Network<N> {
    pub fn read(plan: Plan, find: &impl Fn(Place) -> Option<usize>, read: ReadColumn) -> Option<Survey<N>> {
        let columns = plan.places.len();
        let [mut below, mut ground, mut sideways, mut present] = [(); 4].map(|()| Vec::with_capacity(columns));
        let (mut ends, mut edges) = (Vec::with_capacity(2 * columns), Vec::with_capacity(2 * columns));
        let mut is_unknown = Vec::with_capacity(columns);
        for (i, &[row, column]) in plan.places.iter().enumerate() {
            let mut cells = [Cell::default(); N];
            read(i, &mut cells).then_some(())?;
            let of = |part: fn(&Cell) -> f32| Column::by_layer(|layer| part(&cells[layer]));
            below.push(of(|cell| cell.below));
            ground.push(of(|cell| cell.ground));
            sideways.push(of(|cell| cell.sideways));
            present.push(Column::ZERO.less_than(sideways[i] + below[i] + below[i].lowered(1)));
            is_unknown.push(cells.map(|cell| cell.is_unknown));
            for (beyond, face) in
                [([row, column + 1], of(|cell| cell.east)), ([row + 1, column], of(|cell| cell.south))]
            {
                if let Some(j) = find(beyond) {
                    ends.push([i as u32, j as u32]);
                    edges.push(face);
                }
            }
        }
        Some(Survey { a: Self::new(plan, &ends, edges, below, ground), sideways, present, is_unknown })
    }
}
