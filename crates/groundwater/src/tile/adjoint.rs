//! The transposed Jacobian of a steady tile's equations.
//!
//! What leaves a cell through a face enters the cell beyond. So the column of the Jacobian that belongs to a cell, which is its row
//! here, needs only that cell's own faces: `Σ pull · (λ − λ beyond) + ground · λ`. A face's *pull* is how much more leaves through it
//! as the cell's head rises, and the *ground* is the same for its boundaries. Neither is ever negative.

use super::{NO_COLUMN, Role, Tile, Withdrawals};
use crate::{
    Packed,
    laws::{self, Extent, LEAST_WET, SEALED, Side},
};

pub struct Adjoint<'a> {
    tile: &'a Tile,
    /// By cell: to the north, west, east and south. Empty for a layer with no water table.
    pulls: Vec<Vec<[f64; 4]>>,
    beside: Vec<[u32; 4]>,
    ground: Vec<f64>,
    stacks: Vec<Stack>,
}

/// What a cell shares with those that are joined to it by their tops and bottoms.
#[derive(Clone, Copy, Default)]
struct Stack {
    /// No more water would leave if all its heads rose.
    is_idle: bool,
    /// Its head is at the bottom of its lowest cell.
    is_empty: bool,
    /// A well or a boundary answers to its head.
    has_sink: bool,
}

impl<'a> Adjoint<'a> {
    /// `heads` is an array over cells, the halo included.
    pub fn new(tile: &'a Tile, withdrawals: &Withdrawals, heads: &[f64]) -> Self {
        let (beside, mut ground) = (tile.columns.beside(), vec![0.0; tile.cells()]);
        tile.for_each_gain(withdrawals, |cell| Some(heads[cell]), |gain| ground[gain.cell] -= gain.derivative.min(0.0));
        let pulls = (0..tile.layers).map(|layer| pulls(tile, layer, &beside, &heads[tile.layer(layer)])).collect();
        let mut adjoint = Self { tile, pulls, beside, ground, stacks: vec![Stack::default(); tile.cells()] };
        adjoint.classify_stacks(heads);
        adjoint
    }

    /// Whether the cell's equation is just `λ = 0`: its head is fixed, or no flow answers to it, as in a column that is dry to its foot.
    #[inline]
    pub fn is_held(&self, cell: usize) -> bool {
        self.stacks[cell].is_idle || !self.tile.role(cell).is_free()
    }

    /// Whether the cell's column has at most a trace of water, whatever wells and boundaries it has.
    #[inline]
    pub fn is_empty(&self, cell: usize) -> bool {
        self.stacks[cell].is_empty
    }

    /// The row of a cell that has an equation here: north, west, above, itself, below, east and south.
    #[inline]
    pub fn stencil(&self, layer: usize, column: usize) -> [f64; 7] {
        let (tile, count) = (self.tile, self.beside.len());
        let cell = layer * count + column;
        if self.is_held(cell) {
            return [0.0, 0.0, 0.0, 1.0, 0.0, 0.0, 0.0];
        }
        let upper = (0..layer).rev().map(|layer| layer * count + column).find(|&it| tile.role(it) != Role::Inactive);
        let (above, below) = (upper.map_or(0.0, |upper| tile.below.at(upper)), tile.below.at(cell));
        let [north, west, east, south] = self.pulls(layer, column);
        let diagonal = (north + west) + (east + south) + (above + below) + self.ground[cell];
        [-north, -west, -above, diagonal, -below, -east, -south]
    }

    /// The cells beside and beneath this one that would get more water if its head rose. The trace that a failed well leaves runs nowhere.
    pub fn ways_out(&self, cell: usize) -> impl Iterator<Item = usize> {
        let (tile, count, [layer, column]) = (self.tile, self.beside.len(), self.tile.locate(cell));
        let Stack { is_empty, has_sink, .. } = self.stacks[cell];
        let pulls = if is_empty && has_sink { [0.0; 4] } else { self.pulls(layer, column) };
        let sides = self.beside[column].into_iter().zip(pulls).filter(|it| it.1 != 0.0);
        let lower = (cell + count..tile.cells()).step_by(count).find(|&it| tile.role(it) != Role::Inactive);
        sides.map(move |(other, _)| layer * count + other as usize).chain(lower.filter(|_| tile.below.at(cell) != 0.0))
    }

    #[inline]
    fn pulls(&self, layer: usize, column: usize) -> [f64; 4] {
        self.pulls[layer].get(column).copied().unwrap_or_else(|| self.full_sides(layer, column))
    }

    /// The conductances of a cell's sides, were everything wet.
    #[inline]
    fn full_sides(&self, layer: usize, column: usize) -> [f64; 4] {
        let ([north, west, ..], first, Tile { east, south, .. }) =
            (self.beside[column], layer * self.beside.len(), self.tile);
        let of = |faces: &Packed, other: u32| if other == NO_COLUMN { 0.0 } else { faces.at(first + other as usize) };
        [of(south, north), of(east, west), east.at(first + column), south.at(first + column)]
    }

    fn classify_stacks(&mut self, heads: &[f64]) {
        let (tile, count, mut cells) = (self.tile, self.beside.len(), Vec::new());
        for column in 0..count {
            let (mut has_sink, mut has_pull) = (false, false);
            for (layer, cell) in (0..tile.layers).map(|layer| (layer, layer * count + column)) {
                if !tile.role(cell).is_free() {
                    continue;
                }
                has_sink = has_sink || self.ground[cell] > 0.0;
                has_pull = has_pull || self.pulls(layer, column) != [0.0; 4];
                cells.push(cell);
                if tile.below.at(cell) == 0.0 {
                    let Extent { bottom, thickness } = tile.extent(cell);
                    let is_empty = (heads[cell] - bottom).abs() < LEAST_WET * thickness;
                    let stack = Stack { is_idle: !has_sink && !has_pull, is_empty, has_sink };
                    cells.drain(..).for_each(|cell| self.stacks[cell] = stack);
                    (has_sink, has_pull) = (false, false);
                }
            }
        }
    }
}

/// Those of one layer, by column, if it has a water table.
fn pulls(tile: &Tile, layer: usize, beside: &[[u32; 4]], heads: &[f64]) -> Vec<[f64; 4]> {
    let Some(table) = tile.table(layer) else { return Vec::new() };
    let (bottom, thickness, mut pulls) = (table.bottom.whole(), table.thickness.whole(), vec![[0.0; 4]; beside.len()]);
    let axes = [(&tile.south, &table.half_y, &*table.wall_south), (&tile.east, &table.half_x, &*table.wall_east)];
    for (axis, (conductances, halves, walls)) in axes.into_iter().enumerate() {
        for (own, &full) in conductances.part(tile.layer(layer)).iter().enumerate().filter(|it| *it.1 != 0.0) {
            let pair @ [_, next] = [own, beside[own][3 - axis] as usize];
            let sides = pair.map(|at| Side::new(Extent { bottom: bottom[at], thickness: thickness[at] }, heads[at]));
            let [by_own, by_next] = if sides.iter().all(|side| side.extent.bottom == f64::NEG_INFINITY) {
                [full, -full]
            } else if is_sealed(sides, tile.is_upstream) {
                [0.0; 2]
            } else if tile.is_upstream {
                laws::upstream(full, sides).derivatives
            } else {
                laws::standard(pair.map(|at| halves.at(at)), walls.get(own).copied().unwrap_or(0.0), sides).derivatives
            };
            (pulls[own][3 - axis], pulls[next][axis]) = (by_own.max(0.0), (-by_next).max(0.0));
        }
    }
    pulls
}

/// The trace that a sealed face passes would tie still water to the rest, and make the adjoint all but singular.
#[inline]
fn is_sealed([first, second]: [Side; 2], is_upstream: bool) -> bool {
    let (higher, lower) = if first.head > second.head { (first, second) } else { (second, first) };
    let seals = |side: Side| side.extent.is_under(higher.head, SEALED);
    seals(higher) || !is_upstream && seals(lower)
}
