//! The finest level, from the cells that the caller describes.

use super::{BATCH, Column, Layers, Network, Plan, compass::*};
use crate::grid::{Shape, vectorised};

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
    /// The cells that are linked to any other, within the frame or beyond it.
    pub present: Vec<Layers>,
    pub unknowns: Vec<Layers>,
    /// Only of the columns on the coarsest level's lines, and where each column's is in that list.
    sideways: Vec<Column<N>>,
    on_lines: Vec<u32>,
}

impl<const N: usize> Survey<N> {
    pub fn read(plan: Plan, shape: &Shape, read: ReadColumn) -> Option<Self> {
        let (columns, mut a) = (plan.places.len(), Network::finest(plan));
        [a.edges, a.below, a.ground] = [2 * (columns + 1), columns + BATCH, columns].map(Vec::with_capacity);
        let [present, unknowns] = [(); 2].map(|()| Vec::with_capacity(columns));
        let on_lines = Vec::with_capacity(columns);
        let sideways = Vec::with_capacity(3 * columns / shape.spacing as usize);
        let mut survey = Self { a, present, unknowns, sideways, on_lines };
        fill(&mut survey, shape, read).then_some(survey)
    }

    /// [`Cell::sideways`], for a column on a line of the coarsest level.
    #[inline(always)]
    pub fn sideways(&self, i: usize) -> Column<N> {
        self.sideways[self.on_lines[i] as usize]
    }
}

vectorised! {
    fn fill<const N: usize>(survey: &mut Survey<N>, shape: &Shape, read: ReadColumn) -> bool {
        let Survey { a, present, unknowns, sideways, on_lines } = survey;
        for i in 0..a.len() {
            let mut cells = [Cell::default(); N];
            if !read(i, &mut cells) {
                return false;
            }
            let (below, all_sides) = (Column::by_layer(|k| cells[k].below), Column::by_layer(|k| cells[k].sideways));
            let linked = all_sides + below + below.lowered(1);
            present.push(Layers(Column::ZERO.layers_below(linked)));
            unknowns.push(Layers::such_that::<N>(|layer| cells[layer].is_unknown));
            on_lines.push(sideways.len() as u32);
            if shape.is_on_line(a.plan.places[i]) {
                sideways.push(all_sides);
            }
            a.below.push(below);
            a.ground.push(Column::by_layer(|layer| cells[layer].ground));
            let mut faces = [Column::by_layer(|k| cells[k].east), Column::by_layer(|k| cells[k].south)];
            for way in [EAST, SOUTH] {
                if a.beside(i)[way] as usize == a.len() {
                    faces[way / 2] = Column::ZERO;
                }
            }
            a.edges.extend_from_slice(&faces);
        }
        a.edges.extend([Column::ZERO; 2]);
        true
    }
}
