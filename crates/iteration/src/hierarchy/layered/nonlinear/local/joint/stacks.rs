//! Columns with their equations and heads, in a form that needs no tile. Those of several blocks make one [`Excerpt`].

use freewheel_groundwater::tile::Role;
use freewheel_numerics::grid::Place;
use serde::{Deserialize, Serialize};

use super::super::{
    System,
    excerpt::{Column, Excerpt, NOBODY},
    outlets::{Outlets, Term},
};

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Stack {
    pub place: Place,
    layers: u64,
    /// A bit for each side at which it has a neighbour.
    sides: u8,
    cells: Vec<Cell>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Cell {
    head: f64,
    conductances: [f64; 3],
    /// Upstream weighting needs neither.
    halves_and_walls: Option<Box<[[f64; 2]; 2]>>,
    extent: [f64; 2],
    b: f64,
    terms: Box<[Term]>,
}

/// To the north, the west, the east and the south.
pub(super) fn round([y, x]: Place) -> [Place; 4] {
    [[y.wrapping_sub(1), x], [y, x.wrapping_sub(1)], [y, x.wrapping_add(1)], [y.wrapping_add(1), x]]
}

impl Stack {
    /// Those at some `places` inside the frame's ring, which are in order.
    pub fn copy(system: &System, x: &[f64], places: impl Iterator<Item = Place>, excerpt: &mut Excerpt) -> Vec<Self> {
        let found = places.filter_map(|place| Some((place, system.tile.columns.at(place)? as u32)));
        let (places, chosen): (Vec<_>, Vec<_>) = found.filter(|it| system.is_free[it.1 as usize]).unzip();
        excerpt.copy(system, &chosen);
        let stack = |(place, column): (Place, &Column)| {
            let has = |side: usize| u8::from(column.rows().any(|i| excerpt.beside[i][side] != NOBODY)) << side;
            let cells = column.rows().map(|row| Cell::new(excerpt, row, x)).collect();
            let is_free = |layer: &usize| {
                system.tile.roles[system.tile.layer(*layer)][column.of_tile as usize] >= Role::Linear as u8
            };
            let layers = (0..system.tile.layers).filter(is_free).map(|layer| 1 << layer).sum();
            Self { place, layers, sides: (0..4).map(has).sum(), cells }
        };
        places.into_iter().zip(&excerpt.columns[excerpt.free_columns.clone()]).map(stack).collect()
    }

    pub fn is_sound(&self) -> bool {
        self.cells.len() == self.layers.count_ones() as usize
            && self.cells.last().is_some_and(|lowest| lowest.conductances[2] == 0.0)
    }

    pub fn neighbours(&self) -> impl Iterator<Item = Place> {
        (0..).zip(round(self.place)).filter(|&(side, _)| self.sides >> side & 1 == 1).map(|it| it.1)
    }

    /// Makes an excerpt of some that are `free` and of their `rim`, both in order. Returns the heads, which the rows' slots index.
    pub fn join(free: &[&Self], rim: &[&Self], excerpt: &mut Excerpt) -> Vec<f64> {
        let find = |among: &[&Self], place: Place| among.binary_search_by_key(&place, |it| it.place).ok();
        let number = |place| find(free, place).or_else(|| Some(free.len() + find(rim, place)?)).map(|k| k as u32 + 1);
        let (stacks, is_upstream) = (Vec::from_iter(free.iter().chain(rim)), excerpt.is_upstream);
        let (mut heads, mut end) = (Vec::new(), 1);
        excerpt.clear();
        excerpt.columns.push(Column::default());
        for stack in &stacks {
            let (beside, first) = (round(stack.place).map(|place| number(place).unwrap_or(NOBODY)), end);
            end += stack.layers.count_ones();
            excerpt.columns.push(Column { of_tile: u32::MAX, rows: [first, end], beside });
        }
        (excerpt.free_columns, excerpt.free_rows) =
            (1..free.len() + 1, 1..excerpt.columns[free.len()].rows().end.max(1));
        let nobody = Cell {
            head: 0.0,
            conductances: [0.0; 3],
            halves_and_walls: None,
            extent: [f64::NEG_INFINITY, 1.0],
            b: 0.0,
            terms: Box::default(),
        };
        nobody.add_to(excerpt, [NOBODY; 4], &mut heads);
        for (number, stack) in (1..).zip(&stacks) {
            let mut layers = stack.layers;
            for cell in &stack.cells {
                let layer = layers.trailing_zeros();
                let row_in = |other: u32| {
                    let has = stacks.get((other as usize).wrapping_sub(1)).map_or(0, |it| it.layers);
                    let row = excerpt.columns[other as usize].rows[0] + (has & ((1 << layer) - 1)).count_ones();
                    if has >> layer & 1 == 1 { row } else { NOBODY }
                };
                cell.add_to(excerpt, excerpt.columns[number].beside.map(row_in), &mut heads);
                layers &= layers - 1;
            }
        }
        let solved = free.iter().flat_map(|stack| &stack.cells).map(|cell| (cell.b, &cell.terms[..]));
        excerpt.outlets = Outlets::of_terms(solved, heads.len(), is_upstream);
        heads
    }
}

impl Cell {
    fn new(excerpt: &Excerpt, row: usize, x: &[f64]) -> Self {
        let (b, terms) = excerpt.outlets.terms(row);
        let of_axes = |numbers: &[Vec<f64>; 2]| numbers.each_ref().map(|it| it[row]);
        Self {
            head: x[excerpt.slots[row] as usize],
            conductances: excerpt.conductances.each_ref().map(|it| it[row]),
            halves_and_walls: (!excerpt.is_upstream).then(|| [&excerpt.halves, &excerpt.walls].map(of_axes).into()),
            extent: [excerpt.bottoms[row], excerpt.thicknesses[row]],
            b,
            terms,
        }
    }

    fn add_to(&self, excerpt: &mut Excerpt, beside: [u32; 4], heads: &mut Vec<f64>) {
        let [halves, walls] = self.halves_and_walls.as_deref().copied().unwrap_or([[1.0; 2], [0.0; 2]]);
        for axis in 0..2 {
            excerpt.conductances[axis].push(if beside[2 + axis] == NOBODY { 0.0 } else { self.conductances[axis] });
            excerpt.halves[axis].push(halves[axis]);
            excerpt.walls[axis].push(walls[axis]);
        }
        excerpt.conductances[2].push(self.conductances[2]);
        excerpt.bottoms.push(self.extent[0]);
        excerpt.thicknesses.push(self.extent[1]);
        excerpt.beside.push(beside);
        excerpt.slots.push(heads.len() as u32);
        heads.push(self.head);
    }
}
