//! What the cells of a batch lose by their terms.

use freewheel_numerics::kind::{Rounded, Summing};
use multiversion::multiversion;

use super::{
    BATCH, Balances, Batched, Extents, Losses, OWN, OuterTerms,
    band::{Band, Selection, Sheet, Side},
    listed::Visit,
    places,
};
use crate::{
    terms::{Beyond, Extent, NEARLY_DRY, Term},
    tile::Tile,
};

const CONFINED: f64 = f64::NEG_INFINITY;
/// The entries that are sides.
const SIDES: [(usize, Side); 4] = [(0, Side::North), (1, Side::West), (5, Side::East), (6, Side::South)];

pub(super) struct Ledger<'a> {
    tile: &'a Tile,
    freeboard: f64,
    has_table: bool,
    /// Of the band, along x and along y. Walls are absent if the layer has none.
    halves: [Sheet<f64>; 2],
    walls: [Option<Sheet<f64>>; 2],
    face: Box<Face>,
    sums: Box<Sums>,
}

/// One side of each cell.
struct Face {
    beyond: Extents,
    near: Batched<f64>,
    far: Batched<f64>,
    wall: Batched<f64>,
    flows: Batched<Rounded>,
    /// It has a barrier or may be capped.
    is_unusual: Batched<bool>,
}

/// Each cell's losses so far.
struct Sums {
    all: Summings,
    at_zero: Summings,
    outer: Summings,
    level: Batched<f64>,
    /// NaN if there is none.
    past_head: Batched<f64>,
    has_fixed_face: Batched<bool>,
    /// By entry, whether each cell's face follows the water table.
    follows_table: [Batched<bool>; 7],
}

/// A [`Summing`] for each cell, with each of its parts in an array.
#[derive(Clone, Copy)]
struct Summings([Batched<f64>; 4]);

/// A batch's entries, or the heads at those.
type Stencils = [Batched<f64>; 7];

impl<'a> Ledger<'a> {
    pub fn new(tile: &'a Tile, freeboard: f64) -> Box<Self> {
        let (ones, noes, flows) = (Batched::of(1.0), Batched::of(false), Batched::of(Rounded::default()));
        let face = Face { beyond: Extents::CONFINED, near: ones, far: ones, wall: ones, flows, is_unusual: noes };
        let [all, at_zero, outer] = [Summings([ones; 4]); 3];
        let follows_table = [noes; 7];
        let sums = Sums { all, at_zero, outer, level: ones, past_head: ones, has_fixed_face: noes, follows_table };
        let (halves, walls) = Default::default();
        Box::new(Self { tile, freeboard, has_table: false, halves, walls, face: face.into(), sums: sums.into() })
    }

    pub fn enter(&mut self, band: &Band) {
        self.sums.follows_table = [Batched::of(false); 7];
        let table = self.tile.table(band.layer);
        self.has_table = table.is_some();
        let Some(table) = table.filter(|_| !self.tile.is_upstream) else { return };
        for (axis, (halves, walls)) in
            [(&table.half_x, &table.wall_east), (&table.half_y, &table.wall_south)].into_iter().enumerate()
        {
            self.halves[axis].unpack(halves, band.columns.clone());
            match walls.is_empty() {
                true => self.walls[axis] = None,
                false => self.walls[axis].get_or_insert_default().copy(&walls[band.columns.clone()]),
            }
        }
    }

    pub fn sum(&mut self, cells: &Selection, batch: &mut Balances) {
        let Balances { entries, heads, outer, losses, len, .. } = batch;
        begin(&mut self.sums, outer, &heads[OWN], losses);
        for (entry, side) in SIDES.into_iter().filter(|_| self.has_table) {
            let axis = usize::from(matches!(side, Side::North | Side::South));
            let in_series = (!self.tile.is_upstream).then(|| (&self.halves[axis], self.walls[axis].as_ref()));
            let (face, own, pair) = (&mut *self.face, &outer.extents, [&heads[OWN], &heads[entry]]);
            read_face(face, outer, in_series, cells, side);
            let follows_table = &mut self.sums.follows_table[entry];
            survey(face, own, &entries[entry], pair, self.freeboard, follows_table, &mut losses.has_closed_side);
            if self.tile.is_upstream {
                set_upstream_flows(face, own, pair, &entries[entry]);
            } else {
                set_usual_flows(face, own, pair);
                for at in places(face.is_unusual.bits()).take_while(|at| at < len) {
                    face.flows[at] = face.term(at, face.wall[at]).loss(own.at(at), pair[0][at], pair[1][at]);
                }
            }
            add_faces(&mut self.sums.all, &face.flows, follows_table);
        }
        add_outer_terms(&mut self.sums, outer, &heads[OWN], losses);
        finish(&self.sums, entries, heads, &outer.extents, losses);
    }
}

impl Face {
    #[inline(always)]
    fn term(&self, at: usize, wall: f64) -> Term {
        let (extent, near, far) = (self.beyond.at(at), self.near[at], self.far[at]);
        Term::Face { beyond: Beyond::Entry(0), extent, near, far, wall }
    }
}

/// Each cell's head, and the head beyond one of its faces.
type Pair<'a> = [&'a Batched<f64>; 2];
/// The halves and any walls along one axis.
type InSeries<'a> = (&'a Sheet<f64>, Option<&'a Sheet<f64>>);

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn read_face(face: &mut Face, outer: &OuterTerms, in_series: Option<InSeries>, cells: &Selection, side: Side) {
    face.beyond.read(&outer.table, cells, side);
    let Some((halves, walls)) = in_series else { return };
    cells.copy(halves, Side::Here, &mut face.near);
    cells.copy(halves, side, &mut face.far);
    let holder = if matches!(side, Side::North | Side::West) { side } else { Side::Here };
    match walls {
        Some(walls) => cells.copy(walls, holder, &mut face.wall),
        None => face.wall.fill(0.0),
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn survey(
    face: &mut Face,
    own: &Extents,
    entries: &Batched<f64>,
    [heads, others]: Pair,
    freeboard: f64,
    follows_table: &mut Batched<bool>,
    has_closed_side: &mut Batched<bool>,
) {
    for at in 0..BATCH {
        let (here, there, head, other) = (own.at(at), face.beyond.at(at), heads[at], others[at]);
        let follows = ((here.bottom > CONFINED) | (there.bottom > CONFINED)) & (entries[at] != 0.0);
        let is_clear = |head: f64, cell: Extent| (head > cell.bottom + freeboard) & !cell.is_sealed(head);
        let are_clear = is_clear(head, here) & is_clear(other, here) & is_clear(head, there) & is_clear(other, there);
        let may_be_capped = face.term(at, 0.0).may_be_capped(here, head, other);
        has_closed_side[at] |= follows & (!are_clear | may_be_capped);
        follows_table[at] = follows;
        face.is_unusual[at] = follows & ((face.wall[at] != 0.0) | may_be_capped);
    }
}

/// As if no face had a barrier or a cap.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn set_usual_flows(face: &mut Face, own: &Extents, [heads, others]: Pair) {
    for at in 0..BATCH {
        face.flows[at] = face.term(at, 0.0).uncapped_loss(own.at(at), heads[at], others[at]);
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn set_upstream_flows(face: &mut Face, own: &Extents, [heads, others]: Pair, entries: &Batched<f64>) {
    for at in 0..BATCH {
        let term = Term::Upstream { beyond: Beyond::Entry(0), extent: face.beyond.at(at), conductance: -entries[at] };
        face.flows[at] = term.uncapped_loss(own.at(at), heads[at], others[at]);
    }
}

/// Takes in the terms that come before the sides.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn begin(sums: &mut Sums, outer: &OuterTerms, heads: &Batched<f64>, losses: &mut Losses) {
    [sums.all, sums.at_zero, sums.outer] = [Summings([Batched::of(0.0); 4]); 3];
    [sums.has_fixed_face, losses.falls_short, losses.has_support, losses.has_closed_side] = [Batched::of(false); 4];
    for at in 0..BATCH {
        (sums.level[at], sums.past_head[at], losses.past[at]) =
            (Term::Cell(outer.extents.at(at)).level(), f64::NAN, 0.0);
    }
    outer.visit_before_sides(Visit::InLanes, &mut sums.adding(&outer.extents, heads, losses));
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn add_faces(sums: &mut Summings, flows: &Batched<Rounded>, are_present: &Batched<bool>) {
    for at in 0..BATCH {
        sums.include_if(at, are_present[at], flows[at]);
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn add_outer_terms(sums: &mut Sums, outer: &OuterTerms, heads: &Batched<f64>, losses: &mut Losses) {
    outer.visit_after_sides(Visit::InLanes, &mut sums.adding(&outer.extents, heads, losses));
}

/// Adds the faces that follow no water table, which come last. A term that is exactly 0 is only counted, so it may come at any time: a
/// cell's extent, and at heads of 0 each of its faces.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn finish(sums: &Sums, entries: &Stencils, heads: &Stencils, own: &Extents, losses: &mut Losses) {
    for at in 0..BATCH {
        let (mut all, mut at_zero, mut outer) = (sums.all.at(at), sums.at_zero.at(at), sums.outer.at(at));
        let (head, mut is_level) = (heads[OWN][at], true);
        let mut has_extent = sums.has_fixed_face[at] | (own.bottom[at] > CONFINED);
        macro_rules! add_faces {
            ($($entry:literal),+) => {$(
                let (entry, other, follows) = (entries[$entry][at], heads[$entry][at], sums.follows_table[$entry][at]);
                let is_plain = !follows & (entry != 0.0);
                all.include_if(is_plain, (Rounded::exact(head) - other) * -entry);
                at_zero.include_if(entry != 0.0, Rounded::default());
                (is_level, has_extent) = (is_level & (!is_plain | (head == other)), has_extent | follows);
            )+};
        }
        // Written out, since only the innermost loop would be put in lanes.
        add_faces!(0, 1, 2, 4, 5, 6);
        all.include_if(has_extent, Rounded::default());
        at_zero.include_if(has_extent, Rounded::default());
        outer.include_if(has_extent, Rounded::default());
        (losses.value[at], losses.value_at_zero[at], losses.outer_loss[at]) =
            (all.total(), at_zero.total(), outer.total());
        let (level, past_head) = (sums.level[at], sums.past_head[at]);
        let start = if past_head.is_nan() { level } else { past_head };
        losses.start[at] = if start.is_finite() { start } else { 0.0 };
        let may_be_sealed = losses.has_closed_side[at] | losses.has_support[at] | sums.has_fixed_face[at];
        losses.may_be_at_rest[at] = is_level & (may_be_sealed | all.is_of_zeros());
        losses.is_wet[at] = head >= own.bottom[at];
    }
}

impl Sums {
    /// What takes in an outer term.
    #[inline(always)]
    fn adding(&mut self, own: &Extents, heads: &Batched<f64>, losses: &mut Losses) -> impl FnMut(usize, bool, Term) {
        std::convert::identity(
            #[inline(always)]
            move |at: usize, is_present: bool, term: Term| {
                let (own, head) = (own.at(at), heads[at]);
                let loss = term.outer_loss(own, head);
                self.all.include_if(at, is_present, loss);
                self.outer.include_if(at, is_present, loss);
                self.at_zero.include_if(at, is_present, term.outer_loss(own, 0.0));
                let set = |place: &mut f64, value: f64| *place = if is_present { value } else { *place };
                let level = self.level[at].max(term.level());
                set(&mut self.level[at], level);
                match term {
                    Term::Store { past, .. } => {
                        set(&mut self.past_head[at], term.past_head().unwrap_or(f64::NAN));
                        set(&mut losses.past[at], past);
                    }
                    Term::Well { rate } => {
                        let is_nearly_dry = head - own.bottom < NEARLY_DRY * own.thickness;
                        losses.falls_short[at] |= is_present & (rate > 0.0) & is_nearly_dry;
                    }
                    Term::Support { .. } => losses.has_support[at] |= is_present,
                    Term::Face { .. } | Term::Upstream { .. } => self.has_fixed_face[at] |= is_present,
                    _ => {}
                }
            },
        )
    }
}

impl Summings {
    #[inline(always)]
    fn at(&self, at: usize) -> Summing {
        Summing::from([self.0[0][at], self.0[1][at], self.0[2][at], self.0[3][at]])
    }

    #[inline(always)]
    fn include_if(&mut self, at: usize, is_present: bool, term: Rounded) {
        let mut sum = self.at(at);
        sum.include_if(is_present, term);
        [self.0[0][at], self.0[1][at], self.0[2][at], self.0[3][at]] = sum.into();
    }
}
