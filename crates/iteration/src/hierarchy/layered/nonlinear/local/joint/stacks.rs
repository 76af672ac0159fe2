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

/// For each of some `stacks`, where its four neighbours come `among` others. Both are in order, so one pass finds them all.
fn beside<'a>(stacks: &'a [&Stack], among: &'a [&Stack]) -> impl Iterator<Item = [Option<usize>; 4]> {
    let (places, mut next) = (Vec::from_iter(among.iter().map(|it| rank(it.place))), [0; 4]);
    stacks.iter().map(move |stack| {
        let mut found = [None; 4];
        // A place beyond the grid's edge has wrapped round, and would be out of order.
        for (side, place) in round(stack.place).into_iter().enumerate().filter(|it| !it.1.contains(&u32::MAX)) {
            next[side] += places[next[side]..].iter().take_while(|&&other| other < rank(place)).count();
            found[side] = (places.get(next[side]) == Some(&rank(place))).then_some(next[side]);
        }
        found
    })
}

fn rank([y, x]: Place) -> u64 {
    u64::from(y) << 32 | u64::from(x)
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

    /// Adds `more` to some that are in order, and keeps them so.
    pub fn merge(stacks: &mut Vec<Self>, more: impl IntoIterator<Item = Self>) {
        stacks.extend(more);
        stacks.sort_by_key(|it| rank(it.place));
        stacks.dedup_by_key(|it| it.place);
    }

    /// Divides some that are in order into those that have all their neighbours among them, and the others. Also returns the
    /// neighbours that those lack, each after its stack's number among the others.
    pub fn free_and_rim(stacks: &[Self]) -> ([Vec<&Self>; 2], Vec<(usize, Place)>) {
        let (stacks, [mut free, mut rim], mut lacking) =
            (Vec::from_iter(stacks), [const { Vec::new() }; 2], Vec::new());
        for (&stack, found) in stacks.iter().zip(beside(&stacks, &stacks)) {
            let (before, lacks) =
                (lacking.len(), |&side: &usize| stack.sides >> side & 1 == 1 && found[side].is_none());
            lacking.extend((0..4).filter(lacks).map(|side| (rim.len(), round(stack.place)[side])));
            if lacking.len() == before { free.push(stack) } else { rim.push(stack) }
        }
        ([free, rim], lacking)
    }

    /// Makes an excerpt of some that are `free` and of their `rim`, both in order. Returns the heads, which the rows' slots index.
    pub fn join(free: &[&Self], rim: &[&Self], excerpt: &mut Excerpt) -> Vec<f64> {
        let (stacks, is_upstream) = (Vec::from_iter(free.iter().chain(rim)), excerpt.is_upstream);
        let (mut heads, mut end) = (Vec::new(), 1);
        excerpt.clear();
        excerpt.columns.push(Column::default());
        for some in [free, rim] {
            for (stack, (of_free, of_rim)) in some.iter().zip(beside(some, free).zip(beside(some, rim))) {
                let number = |side: usize| of_free[side].or(of_rim[side].map(|k| free.len() + k));
                let (beside, first) = ([0, 1, 2, 3].map(|side| number(side).map_or(NOBODY, |k| k as u32 + 1)), end);
                end += stack.layers.count_ones();
                excerpt.columns.push(Column { of_tile: u32::MAX, rows: [first, end], beside });
            }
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
