//! Relaxing only the [squares](super::square) of the finest level that are unfinished, with no coarser level.
//!
//! Where storage or drains hold the columns, an error fades within a few of them. Over-relaxation then gains a digit for a small part
//! of what a cycle costs, and a square that is finished costs nothing. What a square sends its neighbours is their residual, and may
//! leave them unfinished in turn (Southwell, 1940).

use std::ops::Range;

use super::{
    Finest,
    finest::links_of,
    square::{Moves, SIDE, Sides, Square},
};
use crate::grid::{
    Place, Shape,
    network::{Column, Ladders, along, compass::FOUR},
    vectorised,
};

/// A pass has so many rows of squares in hand, and relaxes each so often before it turns to the next. They then stay in the cache.
const ROWS_IN_HAND: usize = 3;
const TURNS: usize = 2;
/// The passes end after so many, or after so many relaxations for each of the frame's squares, which cost about as much as two cycles.
const MOST_PASSES: usize = 24;
const MOST_RELAXATIONS: usize = 60;

/// One row of columns in so many tells how well a frame is held.
const SAMPLED: usize = 48;
/// Columns that nothing holds count as if an error took so many relaxations to fall by e.
const SLOWEST: f32 = 30.0;

/// The squares that cover a frame's free columns, row by row.
#[derive(Clone, Copy)]
pub(crate) struct Lattice {
    /// The frame's first row, and the first square's corner.
    top: u32,
    corner: Place,
    pub down: usize,
    pub across: usize,
}

impl Lattice {
    pub fn new(shape: &Shape) -> Self {
        let (reach, side) = (shape.reach(), SIDE as u32);
        let corner = reach.each_ref().map(|it| it.start() / side * side);
        // The last lines are the ring.
        let [down, across] = [0, 1].map(|axis| (reach[axis].end() - corner[axis]).div_ceil(side) as usize);
        Self { top: *reach[0].start(), corner, down, across }
    }

    pub fn len(&self) -> usize {
        self.down * self.across
    }

    pub fn corner(&self, square: usize) -> Place {
        [self.corner[0] + (square / self.across * SIDE) as u32, self.corner[1] + (square % self.across * SIDE) as u32]
    }

    pub fn row(&self, row: usize) -> Range<usize> {
        row * self.across..(row + 1) * self.across
    }

    /// By direction.
    fn beside(&self, square: usize) -> [Option<usize>; FOUR] {
        let (along, south) = (square % self.across, square + self.across);
        [
            (along + 1 < self.across).then_some(square + 1),
            square.checked_sub(1).filter(|_| along > 0),
            (south < self.len()).then_some(south),
            square.checked_sub(self.across),
        ]
    }
}

/// All its residuals are times the `scale`.
struct Relaxation<'a, const N: usize> {
    finest: &'a Finest<N>,
    lattice: Lattice,
    x: &'a mut [[f64; N]],
    r: &'a mut [Column<N>],
    scale: f32,
    /// The squared residual under which a square is finished.
    ample: f64,
    states: Vec<State<N>>,
    /// What each square has been sent, and has yet to add to its residual.
    inflows: Vec<Sides<N>>,
    spare: Vec<Square<N>>,
    moves: Moves,
    relaxations: usize,
}

struct State<const N: usize> {
    in_hand: Option<Square<N>>,
    /// The squared norms of its residual and of its inflows, and the sum of those that it has set about.
    residual: f64,
    inflows: [f64; FOUR],
    mended: f64,
}

impl<const N: usize> Finest<N> {
    /// About how many relaxations make an error fall by e, on average over the frame.
    pub fn slowness(&self) -> f32 {
        let (mut ladders, mut sum, mut count) = (Ladders::default(), 0.0, 0_u32);
        let first = self.runs.bands.len().min(SAMPLED) / 2;
        for band in (first..self.runs.bands.len()).step_by(SAMPLED) {
            let columns = self.runs.bands[band].colour(0);
            ladders.resize(columns.len());
            tie_to_neighbours(self, band, &mut ladders);
            ladders.solve();
            for side_by_side in ladders.inflows[..columns.len()].chunks(SIDE / 2) {
                let held = side_by_side.iter().map(|follows| 1.0 - follows.0.into_iter().fold(0.0, f32::max));
                sum += (8.0 * held.sum::<f32>() / side_by_side.len() as f32).sqrt().recip().min(SLOWEST);
                count += 1;
            }
        }
        sum / count as f32
    }

    /// The squared residual of each square, which is `about` so large in all.
    pub fn residuals_of_squares(&self, lattice: Lattice, r: &[Column<N>], about_squared: f64) -> Vec<f64> {
        let (scale, mut found) = (scale_for(about_squared).unwrap_or(1.0), Vec::with_capacity(lattice.len()));
        let mut sums = vec![Column::ZERO; lattice.across * SIDE / 2];
        for [row, left] in (0..lattice.down).map(|row| lattice.corner(row * lattice.across)) {
            sums.fill(Column::ZERO);
            for band in (row..row + SIDE as u32).filter_map(|row| row.checked_sub(lattice.top)) {
                add_squares(self, band as usize, left, r, scale, &mut sums);
            }
            let of_square = |sums: &[Column<N>]| sums.iter().flat_map(|it| it.0).map(f64::from).sum::<f64>();
            found.extend(sums.chunks(SIDE / 2).map(|sums| of_square(sums) / f64::from(scale).powi(2)));
        }
        found
    }

    /// Brings each square's squared residual under what is `ample`, and keeps `r` true but for rounding. Adds the squared residual
    /// that each was relaxed for to what it has `mended`. Returns whether all are finished, or `None` if it could not begin.
    pub fn relax_squares(
        &self,
        (lattice, residuals): (Lattice, &[f64]),
        (x, r): (&mut [[f64; N]], &mut [Column<N>]),
        ample: f64,
        mended: &mut [f64],
    ) -> Option<bool> {
        let scale = scale_for(ample)?;
        let factor = f64::from(scale).powi(2);
        let state =
            |residual: &f64| State { in_hand: None, residual: residual * factor, inflows: [0.0; FOUR], mended: 0.0 };
        let mut it = Relaxation {
            finest: self,
            lattice,
            x,
            r,
            scale,
            ample: ample * factor,
            states: residuals.iter().map(state).collect(),
            inflows: vec![[[Column::ZERO; SIDE]; FOUR]; lattice.len()],
            spare: Vec::new(),
            moves: Moves::new(N),
            relaxations: 0,
        };
        let (most, mut passes) = (MOST_RELAXATIONS * self.runs.len().div_ceil(SIDE * SIDE), 0);
        let is_finished = |it: &Relaxation<N>| !(0..lattice.len()).any(|square| it.is_unfinished(square));
        while !is_finished(&it) && passes < MOST_PASSES && it.relaxations < most {
            it.pass();
            passes += 1;
        }
        let is_finished = is_finished(&it);
        it.end();
        mended.iter_mut().zip(&it.states).for_each(|(mended, state)| *mended += state.mended / factor);
        Some(is_finished)
    }
}

/// The power of two that brings a squared norm to about 1, if single precision has room for that.
fn scale_for(squared: f64) -> Option<f32> {
    let scale = f32::from_bits((squared.sqrt().recip() as f32).to_bits() & 0x7F80_0000);
    (1e-30..1e30).contains(&scale).then_some(scale)
}

impl<const N: usize> Relaxation<'_, N> {
    fn residual(&self, square: usize) -> f64 {
        self.states[square].residual + self.states[square].inflows.iter().sum::<f64>()
    }

    fn is_unfinished(&self, square: usize) -> bool {
        self.residual(square) > self.ample
    }

    fn pass(&mut self) {
        for front in 0..self.lattice.down + ROWS_IN_HAND {
            let last = (front + 1).saturating_sub(ROWS_IN_HAND);
            for row in (last..self.lattice.down.min(front + 1)).rev() {
                self.lattice.row(row).for_each(|square| self.visit(square));
            }
            for square in last.checked_sub(1).map_or(0..0, |row| self.lattice.row(row)) {
                if !self.is_unfinished(square) {
                    self.put_back(square);
                }
            }
        }
    }

    fn visit(&mut self, square: usize) {
        if !self.is_unfinished(square) {
            return;
        }
        self.states[square].mended += self.residual(square);
        let mut in_hand = self.states[square].in_hand.take().unwrap_or_else(|| {
            let mut room = self.spare.pop().unwrap_or_else(Square::new);
            room.take(self.finest, self.lattice.top, self.lattice.corner(square), self.r, self.scale);
            room
        });
        self.receive(square, &mut in_hand);
        for _ in 0..TURNS {
            (self.states[square].residual, self.relaxations) = (in_hand.relax(&mut self.moves), self.relaxations + 1);
            if !self.is_unfinished(square) {
                break;
            }
        }
        for (side, other) in self.lattice.beside(square).into_iter().enumerate() {
            let Some(other) = other else { continue };
            self.states[other].inflows[side ^ 1] = in_hand.send(side, &mut self.inflows[other][side ^ 1]);
        }
        self.states[square].in_hand = Some(in_hand);
    }

    fn receive(&mut self, square: usize, in_hand: &mut Square<N>) {
        let state = &mut self.states[square];
        for (side, squared) in state.inflows.iter_mut().enumerate().filter(|it| *it.1 != 0.0) {
            in_hand.receive(side, &std::mem::replace(&mut self.inflows[square][side], [Column::ZERO; SIDE]));
            state.residual += std::mem::take(squared);
        }
    }

    fn put_back(&mut self, square: usize) {
        if let Some(mut in_hand) = self.states[square].in_hand.take() {
            self.receive(square, &mut in_hand);
            in_hand.put_back(self.x, self.r, self.scale);
            self.spare.push(in_hand);
        }
    }

    fn end(&mut self) {
        (0..self.lattice.len()).for_each(|square| self.put_back(square));
        let mut room = self.spare.pop().unwrap_or_else(Square::new);
        for (square, _) in self.states.iter().enumerate().filter(|it| it.1.inflows != [0.0; FOUR]) {
            let corner = self.lattice.corner(square);
            room.add(self.finest, self.lattice.top, corner, &self.inflows[square], self.r, self.scale);
        }
    }
}

vectorised! {
    across:
    /// The ladders of a band's first colour, with every neighbour at a head of 1.
    fn tie_to_neighbours<const N: usize>(finest: &Finest<N>, band: usize, ladders: &mut Ladders<N>) {
        let (columns, ground) = (finest.runs.bands[band].colour(0), finest.ground.view());
        ladders.below[..columns.len()].copy_from_slice(&finest.below[columns.clone()]);
        for run in finest.runs.of(band, 0..1) {
            let (edges, first) = (finest.edges_of(run), run.columns().start);
            along!(run.length as usize, |at| {
                let ([east, west, south, north], to) = (links_of(at, edges), at.after(first - columns.start));
                let links = (east + west) + (south + north);
                to.set(&mut ladders.tied, links + ground.of(at.after(first)));
                to.set(&mut ladders.inflows, links);
            });
        }
    }

    /// Adds those of a band's residuals, times a `scale`, to the `sums` for each two places from the `left`.
    fn add_squares<const N: usize>(finest: &Finest<N>, band: usize, left: u32, r: &[Column<N>], scale: f32, sums: &mut [Column<N>]) {
        for run in finest.runs.of(band, 0..2) {
            let (r, sums) = (&r[run.columns()], &mut sums[(run.x() - left) as usize / 2..]);
            along!(r.len(), |at| at.add(sums, (at.get(r) * scale) * (at.get(r) * scale)));
        }
    }
}
