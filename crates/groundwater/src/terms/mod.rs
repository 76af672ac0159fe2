//! Groundwater with a water table, and with drains and rivers that switch off, as in MODFLOW 6 (Langevin and others
//! 2017). `fᵢ` is the net flow out of cell `i`, and `b` holds wells and recharge.
//!
//! A cell with [`Term`]s loses what they say, and `−Aᵢⱼ (hᵢ − hⱼ)` to each neighbour that none of them names. Its
//! diagonal entry is not used. The slopes are Newton's for the switches and Picard's for the water table, which keeps
//! them symmetric.

mod cap;
mod derivatives;
mod fall;
mod leeway;
mod term;
mod uncapped;
mod wells;

use std::ops::Range;

pub use fall::{Fall, Upper};
pub use term::{Beyond, Extent, Term};
pub use uncapped::FaceRule;

use freewheel_numerics::kind::{Kind, Rounded, Row, Summing, relax_by_slope};

use crate::laws::{self, SEALED, SEEPAGE, STEEP};
pub use crate::laws::{LEAST_WET, NEARLY_DRY};

pub struct Groundwater;

/// An island's gains and losses balance if they differ by no more than this part of them, which is under the usual tolerance.
pub const BALANCE: f64 = 1e-9;

impl Term {
    /// The head at which a store holds what it did in the past, if there is just one.
    #[inline(always)]
    pub(crate) fn past_head(self) -> Option<f64> {
        let Self::Store { extent: Extent { bottom, thickness, .. }, elastic, pores, past } = self else { return None };
        let above_top = past - (elastic / 2.0 + pores) * thickness;
        let height = match above_top > 0.0 {
            true => thickness + above_top / elastic,
            false => 2.0 * past / (pores + (pores * pores + 2.0 * elastic * past / thickness).sqrt()),
        };
        Some(bottom + height).filter(|head| head.is_finite())
    }

    /// The head from which it is wet through, or switched on.
    #[inline(always)]
    pub(crate) fn level(self) -> f64 {
        match self {
            Self::Cell(extent) | Self::Store { extent, .. } => extent.bottom + extent.thickness,
            Self::Boundary { stage, .. } => stage,
            Self::Fall { fall, .. } => fall.top,
            Self::Evapotranspiration { surface, .. } => surface,
            Self::Face { .. } | Self::Upstream { .. } | Self::Well { .. } | Self::Support { .. } => f64::NEG_INFINITY,
        }
    }

    #[inline(always)]
    pub fn beyond(self) -> Option<Beyond> {
        match self {
            Self::Face { beyond, .. } | Self::Upstream { beyond, .. } | Self::Fall { beyond, .. } => Some(beyond),
            _ => None,
        }
    }

    fn restrain(self, from: f64, to: f64) -> f64 {
        let Self::Evapotranspiration { rate, surface, depth } = self else { return to };
        laws::Evapotranspiration { rate, surface, depth }.restrain(from, to)
    }

    /// Whether it is a face that a dry cell seals.
    fn is_sealed(self, row: Row, x: &[f64]) -> bool {
        let (Self::Face { beyond, extent, .. } | Self::Upstream { beyond, extent, .. }) = self else { return false };
        let (head, other) = (x[row.own], beyond.head(x));
        let (here, there) = (own_extent(row).is_some_and(|own| own.is_sealed(head)), extent.is_sealed(other));
        match self {
            Self::Upstream { .. } if head > other => here,
            Self::Upstream { .. } => there,
            _ if head > other => here || extent.is_sealed(head),
            _ => there || own_extent(row).is_some_and(|own| own.is_sealed(other)),
        }
    }

    /// What the row's cell loses by this term.
    #[inline(always)]
    pub fn flow(self, row: Row, x: &[f64]) -> Flow {
        let other = self.beyond().map_or(0.0, |beyond| beyond.head(x));
        let weakest_link = row.entries.iter().copied().fold(f64::INFINITY, weaker_link);
        self.flow_at(own_extent(row), weakest_link, x[row.own], other)
    }

    /// What a cell with this extent and this head loses by it, given the head beyond.
    #[inline(always)]
    pub(crate) fn loss(self, own: Extent, head: f64, other: f64) -> Rounded {
        self.flow_at(Some(own), 0.0, head, other).out
    }

    /// The same of a term that leads to no other unknown.
    #[inline(always)]
    pub fn outer_loss(self, own: Extent, head: f64) -> Rounded {
        self.loss(own, head, self.beyond().map_or(0.0, |beyond| beyond.head(&[])))
    }

    /// The [loss](Self::loss), unless it [may be capped](Self::may_be_capped).
    #[inline(always)]
    pub(crate) fn uncapped_loss(self, own: Extent, head: f64, other: f64) -> Rounded {
        self.flow_between(Some(own), 0.0, head, other).out
    }

    #[inline(always)]
    fn flow_at(self, own: Option<Extent>, weakest_link: f64, head: f64, other: f64) -> Flow {
        let flow = self.flow_between(own, weakest_link, head, other);
        match own {
            Some(own) if self.may_be_capped(own, head, other) => self.capped(own, head, other, flow, true),
            _ => flow,
        }
    }

    /// The same before any [cap], from the cell's extent if it has one, its weakest link, its head, and the head beyond.
    #[inline(always)]
    fn flow_between(self, own: Option<Extent>, weakest_link: f64, head: f64, other: f64) -> Flow {
        let exact = Rounded::exact;
        let (out, own_slope, other_slope) = match self {
            Self::Cell(_) => (exact(0.0), 0.0, 0.0),
            Self::Boundary { conductance, stage, floor, .. } if head < floor => {
                let drop = if floor == stage { exact(0.0) } else { exact(floor) - stage };
                (drop * conductance, SEEPAGE * conductance.min(weakest_link), 0.0)
            }
            Self::Boundary { conductance, stage, .. } => ((exact(head) - stage) * conductance, conductance, 0.0),
            Self::Face { extent, near, far, wall, .. } => {
                let own = own.expect("a cell with a face has an extent");
                let (wet, wet_beyond) = (own.conducting(head), extent.conducting(other));
                let resistance = resistance([near, far, wall], wet, wet_beyond);
                let conductance = 1.0 / resistance.value();
                let thinning = if own.is_thinning(head) { near / wet.value().powi(2) } else { 0.0 };
                let steepness = (head - other) * thinning * conductance;
                ((exact(head) - other) / resistance, conductance * (1.0 + (steepness - STEEP).max(0.0)), -conductance)
            }
            Self::Upstream { extent, conductance, .. } => {
                let own = own.expect("a cell with a face has an extent");
                let (upstream, level) = if head > other { (own, head) } else { (extent, other) };
                let wet = upstream.conducting(level) / upstream.thickness * conductance;
                let thinning = if own.is_thinning(head) { 1.0 / (head - own.bottom) } else { 0.0 };
                let steepness = (head - other) * thinning;
                ((exact(head) - other) * wet, wet.value() * (1.0 + (steepness - STEEP).max(0.0)), -wet.value())
            }
            Self::Evapotranspiration { rate, surface, depth } => {
                let part = ((exact(head) - surface) / depth + 1.0).min(1.0).max(0.0);
                let is_limited = (surface - depth..=surface).contains(&head);
                (part * rate, rate / depth * if is_limited { 1.0 } else { SEEPAGE }, 0.0)
            }
            Self::Support { conductance, level } if head <= level => {
                ((exact(head) - level) * conductance, conductance, 0.0)
            }
            Self::Support { conductance, .. } => {
                let is_dry = own.is_some_and(|own| own.holds(head, f64::NEG_INFINITY..LEAST_WET));
                (exact(0.0), conductance * if is_dry { 1.0 } else { SEEPAGE }, 0.0)
            }
            Self::Well { rate } => {
                let own = own.expect("a cell with a well has an extent");
                let part = (own.wet(head, 0.0) / (exact(own.thickness) * NEARLY_DRY)).min(1.0);
                let fails = own.holds(head, 0.0..NEARLY_DRY);
                (part * rate, if fails { rate / (own.thickness * NEARLY_DRY) } else { 0.0 }, 0.0)
            }
            Self::Fall { is_upper, fall, .. } => {
                let (down, [by_upper, by_lower]) =
                    if is_upper { fall.flow(head, other) } else { fall.flow(other, head) };
                let (out, own_slope, other_slope) =
                    if is_upper { (down, by_upper, by_lower) } else { (-down, -by_lower, -by_upper) };
                (out, own_slope.max(SEEPAGE * fall.conductance), other_slope)
            }
            Self::Store { extent, elastic, pores, past } => {
                let wet = extent.wet(head, 0.0);
                let elastic = wet * elastic / extent.thickness;
                let volume = elastic * (exact(head) - extent.bottom - wet / 2.0) + wet * pores;
                let drains = extent.holds(head, 0.0..1.0);
                (volume - past, elastic.value() + pores * if drains { 1.0 } else { SEEPAGE }, 0.0)
            }
        };
        Flow { out, beyond: self.beyond(), own_slope, other_slope }
    }
}

/// Of a [face](Term::Face) between cells with these wet thicknesses.
#[inline(always)]
fn resistance([near, far, wall]: [f64; 3], wet: Rounded, wet_beyond: Rounded) -> Rounded {
    let of_cells = Rounded::exact(near) / wet + Rounded::exact(far) / wet_beyond;
    if wall == 0.0 { of_cells } else { of_cells + Rounded::exact(wall) * 2.0 / (wet + wet_beyond) }
}

/// Water that leaves a cell, and how that changes with the heads on either side.
pub struct Flow {
    pub out: Rounded,
    pub beyond: Option<Beyond>,
    own_slope: f64,
    other_slope: f64,
}

impl Extent {
    /// Of a row's own cell, if its terms give it.
    pub fn of(row: Row) -> Option<Self> {
        own_extent(row)
    }

    #[inline(always)]
    pub fn is_sealed(self, head: f64) -> bool {
        self.holds(head, f64::NEG_INFINITY..SEALED)
    }

    /// The thickness through which water passes sideways.
    #[inline(always)]
    fn conducting(self, head: f64) -> Rounded {
        self.conducting_at_least(head, SEALED)
    }

    #[inline(always)]
    fn conducting_at_least(self, head: f64, least_part: f64) -> Rounded {
        // A difference is charged by its terms, and on high ground that can exceed a film's whole depth, which is divided by. But
        // one of two given numbers is truly out by only a rounding of itself, and clipping it makes that no worse.
        let wet = self.wet(head, least_part);
        Rounded::within(wet.value(), wet.error().min(wet.value() / 4.0))
    }

    /// Whether that follows the head.
    #[inline(always)]
    fn is_thinning(self, head: f64) -> bool {
        self.holds(head, SEALED..1.0)
    }

    /// Whether the head is between these parts of the cell's height.
    #[inline(always)]
    fn holds(self, head: f64, parts: Range<f64>) -> bool {
        let height = head - self.bottom;
        (parts.start * self.thickness <= height) & (height < parts.end * self.thickness)
    }

    #[inline(always)]
    fn wet(self, head: f64, least_part: f64) -> Rounded {
        let full = Rounded::exact(self.thickness);
        if self.bottom == f64::NEG_INFINITY {
            return full;
        }
        (Rounded::exact(head) - self.bottom).min(full).max(full * least_part)
    }
}

/// The lesser of a conductance and that of a row's entry, if the entry is a link.
#[inline(always)]
fn weaker_link(weakest: f64, entry: f64) -> f64 {
    if (entry < 0.0) & (-entry < weakest) { -entry } else { weakest }
}

#[inline(always)]
fn own_extent(row: Row) -> Option<Extent> {
    let [0.0, bottom, thickness, ..] = *row.terms else { return None };
    Some(Extent { bottom, thickness })
}

/// The entries of other cells that no term names.
fn plain_entries(row: Row) -> impl Iterator<Item = usize> {
    let named = move || {
        let terms = row.terms.as_chunks::<{ Term::WIDTH }>().0.iter();
        terms
            .filter(|&&[tag, entry, ..]| Term::leads_beyond(tag as u8) && entry >= 0.0)
            .map(|term| term[1] as u32 as usize)
    };
    // Few rows have more entries than this has bits.
    let first_named = named().fold(0_u64, |bits, entry| bits | if entry < 64 { 1 << entry } else { 0 });
    let is_named =
        move |entry: usize| if entry < 64 { first_named >> entry & 1 == 1 } else { named().any(|it| it == entry) };
    (0..row.entries.len()).filter(move |&entry| entry != row.own && !is_named(entry))
}

#[inline(always)]
fn plain_flow(row: Row, x: &[f64], entry: usize) -> Flow {
    let conductance = -row.entries[entry];
    let out = (Rounded::exact(x[row.own]) - x[entry]) * conductance;
    Flow { out, beyond: Some(Beyond::Entry(entry)), own_slope: conductance, other_slope: -conductance }
}

impl Kind for Groundwater {
    fn name(&self) -> &'static str {
        "groundwater"
    }

    fn check(&self, row: Row) -> Result<(), String> {
        let (mut count, mut unphysical, mut needs_extent) = (0, None, false);
        for term in Term::all(row) {
            (count, needs_extent) = (count + 1, needs_extent || term.needs_extent());
            if !term.is_physical() {
                unphysical.get_or_insert(term);
            }
        }
        if count * Term::WIDTH != row.terms.len() {
            Err(format!("each term must be {} numbers, with a known tag and another cell's entry", Term::WIDTH))
        } else if let Some(term) = unphysical {
            Err(format!("{term:?} has a value that is negative or not finite, or a floor above its stage"))
        } else if own_extent(row).is_none() && needs_extent {
            Err("a cell with a face or a well must begin with its own extent".into())
        } else {
            Ok(())
        }
    }

    fn value(&self, row: Row, x: &[f64]) -> Rounded {
        let mut sum = Summing::default();
        for term in Term::all(row) {
            sum.include(term.flow(row, x).out);
        }
        plain_entries(row).for_each(|entry| sum.include(plain_flow(row, x, entry).out));
        sum.total()
    }

    fn outer_loss(&self, row: Row, x: &[f64]) -> Rounded {
        let outer = Term::all(row).filter(|term| !matches!(term.beyond(), Some(Beyond::Entry(_))));
        outer.map(|term| term.flow(row, x).out).sum()
    }

    fn is_at_rest(&self, row: Row, x: &[f64]) -> bool {
        Term::all(row).all(|term| term.flow(row, x).out.value() == 0.0 || term.is_sealed(row, x))
            && plain_entries(row).all(|entry| x[entry] == x[row.own])
    }

    fn falls_short(&self, row: Row, head: f64) -> bool {
        own_extent(row).is_some_and(|own| head - own.bottom < NEARLY_DRY * own.thickness)
            && Term::all(row).any(|term| matches!(term, Term::Well { rate } if rate > 0.0))
    }

    fn slopes(&self, row: Row, x: &[f64], slopes: &mut [f64]) {
        self.linearise(row, x, slopes);
    }

    /// Once `flow` is inlined, the compiler leaves out the bounds on rounding, which nothing here reads.
    fn linearise(&self, row: Row, x: &[f64], slopes: &mut [f64]) -> f64 {
        // An entry is NaN until a term names it.
        slopes.fill(f64::NAN);
        let (mut value, mut own_slope) = (0.0, 0.0);
        for term in Term::all(row) {
            let flow = term.flow(row, x);
            (value, own_slope) = (value + flow.out.value(), own_slope + flow.own_slope);
            if let Some(Beyond::Entry(entry)) = flow.beyond {
                slopes[entry] = flow.other_slope + if slopes[entry].is_nan() { 0.0 } else { slopes[entry] };
            }
        }
        slopes[row.own] = 0.0;
        for ((slope, &entry), other) in
            slopes.iter_mut().zip(row.entries).zip(x).filter(|((slope, _), _)| slope.is_nan())
        {
            (*slope, value, own_slope) = (entry, value + entry * (other - x[row.own]), own_slope - entry);
        }
        slopes[row.own] = own_slope;
        value
    }

    fn leeway(&self, row: Row, head: f64) -> Range<f64> {
        let leeways = Term::all(row).map(|term| term.leeway(own_extent(row), head));
        leeways.fold(f64::NEG_INFINITY..f64::INFINITY, leeway::overlap)
    }

    fn derivatives(&self, row: Row, x: &[f64], derivatives: &mut [f64]) {
        let of_terms = Term::all(row).map(|term| term.derivatives(row, x)).chain(std::iter::repeat(None));
        let plain = plain_entries(row).map(|entry| plain_flow(row, x, entry));
        for (flow, exact) in Term::all(row).map(|term| term.flow(row, x)).chain(plain).zip(of_terms) {
            let [own, other] = exact.unwrap_or([flow.own_slope, flow.other_slope]);
            derivatives[row.own] += own;
            if let Some(Beyond::Entry(entry)) = flow.beyond {
                derivatives[entry] += other;
            }
        }
    }

    fn reach(&self, row: Row, _x: &[f64]) -> f64 {
        let jumps = Term::all(row).any(|term| matches!(term, Term::Fall { fall, .. } if fall.jumps()));
        if !jumps && plain_entries(row).all(|entry| row.entries[entry] <= 0.0) { f64::INFINITY } else { 0.0 }
    }

    fn keeps_symmetry(&self, row: Row) -> bool {
        !Term::all(row).any(|term| matches!(term, Term::Fall { beyond: Beyond::Entry(_), .. }))
    }

    /// Wet through, and with every boundary switched on. From there the heads mostly fall.
    /// In a time step, where the head was before it.
    fn start(&self, row: Row) -> f64 {
        if let Some(head) = Term::all(row).find_map(Term::past_head) {
            return head;
        }
        Term::all(row).map(Term::level).filter(|level| level.is_finite()).reduce(f64::max).unwrap_or(0.0)
    }

    /// A full cell's head is the bottom of the cell above, which it would drain at once. So all are flooded to one level.
    fn start_under(&self, row: Row, level: f64) -> f64 {
        Term::all(row).find_map(Term::past_head).unwrap_or(level)
    }

    fn is_strained(&self, row: Row, head: f64) -> bool {
        wells::is_strained(row, head)
    }

    fn relax(&self, row: Row, rhs: f64, x: &[f64], room: &mut [f64]) -> (f64, f64) {
        let strained = wells::is_strained(row, x[row.own]).then(|| wells::relax(row, rhs, x, room));
        strained.flatten().unwrap_or_else(|| relax_by_slope(self, row, rhs, x, room))
    }

    fn is_loose(&self, row: Row, head: f64) -> bool {
        own_extent(row).is_some_and(|own| own.holds(head, f64::NEG_INFINITY..NEARLY_DRY))
            && Term::all(row).any(|term| matches!(term, Term::Face { .. }))
    }

    fn restrain(&self, row: Row, from: f64, to: f64) -> f64 {
        let to = Term::all(row).fold(to, |to, term| term.restrain(from, to));
        let Some(Extent { bottom, thickness, .. }) = own_extent(row) else { return to };
        let is_supported = || Term::all(row).any(|term| matches!(term, Term::Support { .. }));
        laws::Extent { bottom, thickness }.restrain(from, to, is_supported)
    }
}
