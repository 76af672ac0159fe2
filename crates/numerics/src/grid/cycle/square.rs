//! One square of the finest level, copied to where it can be over-relaxed again and again in the cache.
//!
//! Its rows are one place longer than it is wide. So the two colours take turns from end to end, each column's neighbours are a
//! fixed way off, and a colour is one loop. Places with no free column are all zeros. The squares round it are held, and what its moves
//! send them goes through its *sides*.
//!
//! Each cell is over-relaxed as suits how far it follows its neighbours (Ehrlich, 1981): hardly at all where storage holds it, and
//! nearly twice in an aquifer under clay. That factor weighs the residual and not the move, so what is left of the residual is known at once.

use std::ops::Range;

use bytemuck::{Pod, Zeroable, cast_slice_mut};

use super::{
    Finest,
    finest::{add_products, links_of},
    runs::Run,
};
use crate::grid::{
    Place,
    network::{BATCH, Column, along, compass::*, fetch, invert_pivots_of, substituted},
    vectorised, written_out,
};

pub(crate) const SIDE: usize = 16;
const PITCH: usize = SIDE + 1;
/// How many places each colour has, and how many it has room for.
const PLACES: usize = SIDE * PITCH / 2;
const ROOM: usize = PLACES.next_multiple_of(BATCH);

/// No cell is taken to follow its neighbours by more than the root of this, since a few that nothing holds lie among others.
const MOST_FOLLOWING: f32 = 0.97;

/// A colour's arrays, after the links in each direction.
const BELOW: usize = FOUR;
const INVERSE_PIVOTS: usize = FOUR + 1;
const OMEGA: usize = FOUR + 2;
const RESIDUAL: usize = FOUR + 3;
const MOVED: usize = FOUR + 4;
type Colour<const N: usize> = [[Column<N>; ROOM]; FOUR + 5];

/// A number for each cell along each side, by direction.
pub(super) type Sides<const N: usize> = [[Column<N>; SIDE]; FOUR];

/// A line of the cache. A vector that lay across two would take twice as long to read.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Line([f32; 16]);

pub(super) struct Square<const N: usize> {
    colours: Vec<Line>,
    /// How far the cells along each side had moved when the square beyond was last sent their flows.
    sent: Vec<[Column<N>; SIDE]>,
    pieces: Vec<Piece>,
}

/// Some of the frame's columns, and their colour and first place here.
struct Piece {
    run: Run,
    colour: usize,
    place: usize,
}

/// Room for each colour's latest moves, with zeros before and after.
pub(super) struct Moves(Vec<Line>);
const PADDED: usize = ROOM + 2 * BATCH;

impl Moves {
    pub fn new(width: usize) -> Self {
        Self(vec![Line::zeroed(); 2 * PADDED * width / 16])
    }
}

/// The colour and the place of one cell along a side.
#[inline(always)]
fn on_side(side: usize, k: usize) -> (usize, usize) {
    let at = [k * PITCH + SIDE - 1, k * PITCH, (SIDE - 1) * PITCH + k, k][side];
    (at % 2, at / 2)
}

impl<const N: usize> Square<N> {
    pub fn new() -> Self {
        let colours = vec![Line::zeroed(); 2 * size_of::<Colour<N>>() / size_of::<Line>()];
        Self { colours, sent: vec![[Column::ZERO; SIDE]; FOUR], pieces: Vec::new() }
    }

    #[inline(always)]
    fn colours(lines: &mut [Line]) -> &mut [Colour<N>; 2] {
        let arrays = cast_slice_mut::<_, Column<N>>(lines).as_chunks_mut().0;
        arrays.as_chunks_mut().0.first_chunk_mut().expect("it has two colours")
    }

    fn find(&mut self, finest: &Finest<N>, top: u32, [row, x]: Place) {
        self.pieces.clear();
        for (down, band) in (row..row + SIDE as u32).enumerate().filter_map(|(k, row)| Some((k, row.checked_sub(top)?)))
        {
            finest.runs.for_each_within(band as usize, x..x + SIDE as u32, |run| {
                let at = down * PITCH + (run.x() - x) as usize;
                self.pieces.push(Piece { run, colour: at % 2, place: at / 2 });
            });
        }
    }

    /// Copies the square at a `corner` of a frame whose first row is `top`, with its residual times a `scale`.
    pub fn take(&mut self, finest: &Finest<N>, top: u32, corner: Place, r: &[Column<N>], scale: f32) {
        self.find(finest, top, corner);
        if self.pieces.iter().map(|piece| piece.places().len()).sum::<usize>() == SIDE * SIDE {
            Self::colours(&mut self.colours).iter_mut().for_each(|colour| colour[MOVED].fill(Column::ZERO));
        } else {
            self.colours.fill(Line::zeroed());
        }
        self.sent.fill([Column::ZERO; SIDE]);
        copy(self, finest, r, scale);
        for colour in Self::colours(&mut self.colours) {
            let [.., below, tied, _, _, _] = colour;
            invert_pivots_of(tied, below);
            choose_omegas(colour);
        }
    }

    /// Adds what has come in through a side to the residual.
    pub fn receive(&mut self, side: usize, inflows: &[Column<N>; SIDE]) {
        receive(Self::colours(&mut self.colours), side, inflows);
    }

    /// Adds what has gone out through a side, since this was last called, to the `inflows` beyond. Returns their squared norm.
    pub fn send(&mut self, side: usize, inflows: &mut [Column<N>; SIDE]) -> f64 {
        send(Self::colours(&mut self.colours), side, &mut self.sent[side], inflows)
    }

    /// Both colours, once. Returns the squared residual that is left.
    pub fn relax(&mut self, moves: &mut Moves) -> f64 {
        relax(Self::colours(&mut self.colours), cast_slice_mut(&mut moves.0))
    }

    /// Adds its moves to `x` and sets its residual, both over the `scale`.
    pub fn put_back(&mut self, x: &mut [[f64; N]], r: &mut [Column<N>], scale: f32) {
        put_back(self, x, r, scale.recip());
    }

    /// Adds inflows, over the `scale`, to the residual of a square that is not in hand. This one is only the room for that.
    pub fn add(
        &mut self,
        finest: &Finest<N>,
        top: u32,
        corner: Place,
        inflows: &Sides<N>,
        r: &mut [Column<N>],
        scale: f32,
    ) {
        self.find(finest, top, corner);
        let colours = Self::colours(&mut self.colours);
        colours.iter_mut().for_each(|colour| colour[RESIDUAL].fill(Column::ZERO));
        (0..FOUR).for_each(|side| receive(colours, side, &inflows[side]));
        add(self, r, scale.recip());
    }
}

impl Piece {
    #[inline(always)]
    fn places(&self) -> Range<usize> {
        self.place..self.place + self.run.length as usize
    }
}

/// What a bundle of one colour gains from the other's `moves`.
macro_rules! inflows {
    ($at:ident, $own:ident, $colour:literal, $moves:ident) => {{
        let (east, west) = ($at.get(&$moves[BATCH + $colour..]), $at.get(&$moves[BATCH + $colour - 1..]));
        let south = $at.get(&$moves[BATCH + $colour + PITCH / 2..]);
        let north = $at.get(&$moves[BATCH + $colour - PITCH / 2 - 1..]);
        ($at.get(&$own[EAST]) * east + $at.get(&$own[WEST]) * west)
            + ($at.get(&$own[SOUTH]) * south + $at.get(&$own[NORTH]) * north)
    }};
}

/// Moves a bundle against its `residual`.
macro_rules! relax {
    ($at:ident, $own:ident, $residual:expr, $moves:ident) => {{
        let residual = flushed($residual);
        let mended = residual * $at.get(&$own[OMEGA]);
        let [moved] = substituted(&[$at.get(&$own[BELOW])], &[$at.get(&$own[INVERSE_PIVOTS])], [mended]);
        $at.set(&mut $own[RESIDUAL], residual - mended);
        $at.add(&mut $own[MOVED], moved);
        $at.set(&mut $moves[BATCH..], moved);
    }};
}

/// Residuals are scaled so that 1 is ample. In cells that are long finished they would dwindle to subnormal numbers, which are slow.
#[inline(always)]
fn flushed<const N: usize, const W: usize>(residual: Column<N, W>) -> Column<N, W> {
    (residual + Column::ONE) - Column::ONE
}

vectorised! {
    across:
    /// Leaves what ties each cell as its inverse pivot, and the sum of its links as its omega.
    fn copy<const N: usize>(square: &mut Square<N>, finest: &Finest<N>, r: &[Column<N>], scale: f32) {
        let (colours, ground) = (Square::<N>::colours(&mut square.colours), finest.ground.view());
        for Piece { run, colour, place } in &square.pieces {
            let (own, edges, first) = (&mut colours[*colour], finest.edges_of(run), run.columns().start);
            along!(run.length as usize, |at| {
                let (links, to, from) = (links_of(at, edges), at.after(*place), at.after(first));
                // The next square is most often the one to the east.
                written_out!([0, 1], |half| fetch(&finest.edges, 2 * from.first() + SIDE + half * SIDE / 2));
                written_out!([&finest.below[..], r], |array| fetch(array, from.first() + SIDE / 2));
                written_out!([EAST, WEST, SOUTH, NORTH], |side| to.set(&mut own[side], links[side]));
                let sum = (links[EAST] + links[WEST]) + (links[SOUTH] + links[NORTH]);
                to.set(&mut own[BELOW], from.get(&finest.below));
                to.set(&mut own[INVERSE_PIVOTS], ground.of(from) + sum);
                to.set(&mut own[OMEGA], sum);
                to.set(&mut own[RESIDUAL], from.get(r) * scale);
            });
        }
    }

    /// Young's, for Jacobi's rate in ground that is all like the cell's own.
    fn choose_omegas<const N: usize>(own: &mut Colour<N>) {
        along!(PLACES, |at| {
            let [follows] = substituted(&[at.get(&own[BELOW])], &[at.get(&own[INVERSE_PIVOTS])], [at.get(&own[OMEGA])]);
            let follows = flushed(follows);
            let held = (Column::ONE - follows * follows).max(at.all(1.0 - MOST_FOLLOWING));
            at.set(&mut own[OMEGA], at.all(2.0) / (Column::ONE + held.sqrt()));
        });
    }

    fn relax<const N: usize>(colours: &mut [Colour<N>; 2], moves: &mut [Column<N>]) -> f64 {
        let ([first, second], [early, late]) = (colours, moves.as_chunks_mut::<PADDED>().0) else { unreachable!("there are two colours") };
        along!(PLACES, |at| relax!(at, first, at.get(&first[RESIDUAL]), early));
        along!(PLACES, |at| relax!(at, second, at.get(&second[RESIDUAL]) + inflows!(at, second, 1, early), late));
        let mut squares = [Column::ZERO; ROOM];
        along!(PLACES, |at| {
            let (own, other) = (flushed(at.get(&first[RESIDUAL]) + inflows!(at, first, 0, late)), at.get(&second[RESIDUAL]));
            at.set(&mut first[RESIDUAL], own);
            at.set(&mut squares, own * own + other * other);
        });
        // In this order, whatever the width of a vector.
        let mut sums = [Column::<N>::ZERO; BATCH];
        for part in squares.as_chunks::<BATCH>().0 {
            along!(BATCH, |at| at.add(&mut sums, at.get(part)));
        }
        written_out!([8, 4, 2, 1], |half| for k in 0..half {
            sums[k] += sums[k + half];
        });
        sums[0].0.iter().map(|&it| f64::from(it)).sum()
    }

    fn put_back<const N: usize>(square: &mut Square<N>, x: &mut [[f64; N]], r: &mut [Column<N>], factor: f32) {
        let colours = Square::<N>::colours(&mut square.colours);
        for piece @ Piece { run, colour, .. } in &square.pieces {
            let (moved, left) = (&colours[*colour][MOVED][piece.places()], &colours[*colour][RESIDUAL][piece.places()]);
            let (x, r) = (&mut x[run.columns()], &mut r[run.columns()]);
            along!(x.len(), |at| {
                written_out!([SIDE / 2, 3 * SIDE / 4], |ahead| fetch(x, at.first() + ahead));
                at.add_to_doubles(x, at.get(moved) * factor);
                at.set(r, at.get(left) * factor);
            });
        }
    }

    fn add<const N: usize>(square: &mut Square<N>, r: &mut [Column<N>], factor: f32) {
        let colours = Square::<N>::colours(&mut square.colours);
        for piece @ Piece { run, colour, .. } in &square.pieces {
            let (inflows, r) = (&colours[*colour][RESIDUAL][piece.places()], &mut r[run.columns()]);
            along!(r.len(), |at| at.add(r, at.get(inflows) * factor));
        }
    }
}

vectorised! {
    fn receive<const N: usize>(colours: &mut [Colour<N>; 2], side: usize, inflows: &[Column<N>; SIDE]) {
        for (k, &inflow) in inflows.iter().enumerate() {
            let (colour, place) = on_side(side, k);
            colours[colour][RESIDUAL][place] += inflow;
        }
    }

    fn send<const N: usize>(colours: &[Colour<N>; 2], side: usize, sent: &mut [Column<N>; SIDE], inflows: &mut [Column<N>; SIDE]) -> f64 {
        for k in 0..SIDE {
            let (colour, place) = on_side(side, k);
            let moved = colours[colour][MOVED][place];
            inflows[k] += colours[colour][side][place] * (moved - std::mem::replace(&mut sent[k], moved));
        }
        let mut squares = [0.0; 16];
        add_products(inflows, inflows, &mut squares);
        squares.iter().sum()
    }
}
