//! The flows and the leeways of a [`Batch`] of cells, in vector instructions.
//!
//! No formula is written here. Each term's tag is read once for all the lanes. The loop over those then holds the formula of
//! just one sort of term, which the compiler turns into vector code with the same bits as the scalar code has.

use std::ops::Range;

use multiversion::multiversion;

use super::{Beyond, Extent, Flow, Rounded, Term, leeway::overlap, weaker_link};
use freewheel_numerics::kind::{Batch, LANES, Lanes};

type Numbers<'a> = [&'a Lanes; Term::WIDTH];

/// The tag of [`Term::Face`].
const FACE: u8 = 2;

/// One [`Flow`] for each lane.
#[derive(Default)]
struct Flows {
    out: Lanes,
    own_slope: Lanes,
    other_slope: Lanes,
}

impl Flows {
    #[inline(always)]
    fn get(&self, lane: usize) -> Flow {
        let (own_slope, other_slope) = (self.own_slope[lane], self.other_slope[lane]);
        Flow { out: Rounded::exact(self.out[lane]), beyond: None, own_slope, other_slope }
    }

    #[inline(always)]
    fn set(&mut self, lane: usize, flow: Flow) {
        (self.out[lane], self.own_slope[lane], self.other_slope[lane]) =
            (flow.out.value(), flow.own_slope, flow.other_slope);
    }
}

/// See [`Kind::linearise`](freewheel_numerics::kind::Kind::linearise).
#[multiversion(targets("x86_64+avx2"))]
pub(super) fn linearise(rows: Batch, x: &[Lanes], slopes: &mut [Lanes]) -> Lanes {
    let (head, extents) = (x[rows.own], own_extents(rows));
    let (mut value, mut own_slope, mut is_named) = ([0.0; LANES], [0.0; LANES], [false; Batch::MOST_ENTRIES]);
    let weaker = |weakest: Lanes, entry: &Lanes| std::array::from_fn(|lane| weaker_link(weakest[lane], entry[lane]));
    let weakest = rows.entries.iter().fold([f64::INFINITY; LANES], weaker);
    slopes.fill([0.0; LANES]);
    for numbers @ [tag, entry, fixed_head, ..] in rows.chunks::<{ Term::WIDTH }>() {
        let entry = (Term::leads_beyond(tag[0] as u8) && entry[0] >= 0.0).then_some(entry[0] as u8 as usize);
        let (other, mut flows) = (*entry.map_or(fixed_head, |entry| &x[entry]), Flows::default());
        in_lanes(
            numbers,
            #[inline(always)]
            |lane, term| {
                let flow = term.flow_between(Some(extent_in(&extents, lane)), weakest[lane], head[lane], other[lane]);
                flows.set(lane, flow);
            },
        );
        if tag[0] as u8 == FACE {
            cap(numbers, &extents, [head, other], &mut flows);
        }
        for lane in 0..LANES {
            value[lane] += flows.out[lane];
            own_slope[lane] += flows.own_slope[lane];
        }
        if let Some(entry) = entry {
            slopes[entry] = std::array::from_fn(|lane| flows.other_slope[lane] + slopes[entry][lane]);
            is_named[entry] = true;
        }
    }
    for entry in (0..x.len()).filter(|&entry| entry != rows.own && !is_named[entry]) {
        let (coupling, other) = (rows.entries[entry], x[entry]);
        for lane in 0..LANES {
            value[lane] += coupling[lane] * (other[lane] - head[lane]);
            own_slope[lane] -= coupling[lane];
        }
        slopes[entry] = coupling;
    }
    slopes[rows.own] = own_slope;
    value
}

/// Caps the standard flows through one face of each cell. Most batches have none to cap, and pay only for the test.
#[inline(always)]
fn cap([_, a, b, c, d, e, f, wall]: Numbers, extents: &[Lanes; 2], [head, other]: [Lanes; 2], flows: &mut Flows) {
    let (fields, mut is_needed) = ([*a, *b, *c, *d, *e, *f, *wall], false);
    for lane in 0..LANES {
        is_needed |= term_in(&fields, FACE, lane).may_be_capped(extent_in(extents, lane), head[lane], other[lane]);
    }
    /// Each case gets a loop of its own.
    macro_rules! in_all_lanes {
        ($may_have_barrier:literal) => {
            for lane in 0..LANES {
                let (face, own) = (term_in(&fields, FACE, lane), extent_in(extents, lane));
                let capped = face.capped(own, head[lane], other[lane], flows.get(lane), $may_have_barrier);
                flows
                    .set(lane, if face.may_be_capped(own, head[lane], other[lane]) { capped } else { flows.get(lane) });
            }
        };
    }
    // If one row of a batch has a 0, all have.
    match (is_needed, wall[0] == 0.0) {
        (false, _) => {}
        (true, true) => in_all_lanes!(false),
        (true, false) => in_all_lanes!(true),
    }
}

/// See [`Kind::leeway`](freewheel_numerics::kind::Kind::leeway).
#[multiversion(targets("x86_64+avx2"))]
pub(super) fn leeways(rows: Batch, head: Lanes) -> Range<Lanes> {
    let (extents, mut all) = (own_extents(rows), [f64::NEG_INFINITY; LANES]..[f64::INFINITY; LANES]);
    for numbers in rows.chunks::<{ Term::WIDTH }>() {
        in_lanes(
            numbers,
            #[inline(always)]
            |lane, term| {
                let one = term.leeway(Some(extent_in(&extents, lane)), head[lane]);
                Range { start: all.start[lane], end: all.end[lane] } = overlap(all.start[lane]..all.end[lane], one);
            },
        );
    }
    all
}

/// Calls `visit` with each lane and its term. What lies beyond a face is left to the caller.
#[inline(always)]
fn in_lanes(numbers: Numbers, mut visit: impl FnMut(usize, Term)) {
    // The compiler will not read through a reference before it knows that the lane needs it, which would leave branches.
    let [tag, a, b, c, d, e, f, g] = numbers;
    let fields = [*a, *b, *c, *d, *e, *f, *g];
    /// Each common tag gets a loop of its own.
    macro_rules! by_tag {
        ($($tag:literal),+) => {
            match tag[0] as u8 {
                $($tag => for lane in 0..LANES { visit(lane, term_in(&fields, $tag, lane)) },)+
                rare => for lane in 0..LANES { visit(lane, term_in(&fields, rare, lane)) },
            }
        };
    }
    by_tag!(0, 1, 2, 4, 6, 7, 8)
}

#[inline(always)]
fn term_in([a, b, c, d, e, f, g]: &[Lanes; Term::WIDTH - 1], tag: u8, lane: usize) -> Term {
    Term::of(tag, Beyond::Fixed(0.0), [a[lane], b[lane], c[lane], d[lane], e[lane], f[lane], g[lane]])
}

/// The numbers of the cells' extents. If the first term is not that, no term needs them.
#[inline(always)]
fn own_extents(rows: Batch) -> [Lanes; 2] {
    rows.chunks().next().map_or([[0.0; LANES]; 2], |[_, bottom, thickness]| [*bottom, *thickness])
}

#[inline(always)]
fn extent_in([bottom, thickness]: &[Lanes; 2], lane: usize) -> Extent {
    Extent::new(bottom[lane], thickness[lane])
}
