//! Groundwater with a water table, and with drains and rivers that switch off: the standard formulation of MODFLOW 6
//! (Langevin and others 2017). `fᵢ` is the net flow out of cell `i`, and `b` holds wells and recharge.
//!
//! A cell with [`Term`]s loses what they say, and `−Aᵢⱼ (hᵢ − hⱼ)` to each neighbour that none of them names. Its
//! diagonal entry is not used. The slopes are Newton's for the switches and Picard's for the water table, which keeps
//! them symmetric.

use super::{Kind, Rounded, Row, index_below};

pub struct Groundwater;

/// A cell whose head is below its bottom keeps this part of its thickness, so that its head stays defined.
pub const LEAST_WET: f64 = 1e-6;
/// A well's rate falls from all to nothing over this lowest part of its cell.
pub const NEARLY_DRY: f64 = 1e-3;
/// Slopes say little of a cell that is much wetter or drier, so a step changes a wet thickness by this factor at most.
const STRIDE: f64 = 8.0;
/// Picard's steps swing where the head drops by more across a face than the water is deep. So Newton's slope is added to
/// the diagonal, where it exceeds this part of the conductance. Adding it everywhere would hold back the smooth errors.
const STEEP: f64 = 0.25;
/// The slope of a boundary that is switched off, as a part of its conductance. With none, the slopes could be singular.
/// With 1e-10 they nearly were, from a guess below every boundary, and no method could take the first step.
const SEEPAGE: f64 = 1e-6;

/// Where a cell lies. A confined cell, which is always wet through, has its bottom at −∞.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Extent {
    pub bottom: f64,
    pub thickness: f64,
}

/// The cell on the other side of a face.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Beyond {
    /// That of one of the row's entries.
    Entry(usize),
    /// One whose head is fixed at this.
    Fixed(f64),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Term {
    /// The cell's own extent. It comes first, if the cell has a `Face` or a `Well`.
    Cell(Extent),
    /// Gives the cell `conductance · (stage − max(h, floor))`: a river, a drain if the floor is the stage, or a general
    /// head if the floor is −∞. The label is the author's own, to tell them apart.
    Boundary { conductance: f64, stage: f64, floor: f64, label: f64 },
    /// A face between cells side by side, with wet thicknesses `t` and `t'`. Its resistance is
    /// `near / t + far / t' + 2 wall / (t + t')`.
    Face { beyond: Beyond, extent: Extent, near: f64, far: f64, wall: f64 },
    /// A face between cells above each other. Once the lower head is below `top`, the flow is as if it were at `lip`.
    Fall { beyond: Beyond, conductance: f64, is_upper: bool, top: f64, lip: f64 },
    /// One implicit time step. The cell stores `elastic · t / thickness · (h − bottom − t / 2) + pores · t` less what
    /// that came to in the `past`, where `t` is `h − bottom` clipped to the cell. All three are per unit of time.
    Store { extent: Extent, elastic: f64, pores: f64, past: f64 },
    /// Takes this much, until the cell is [nearly dry](NEARLY_DRY). A well in `b` would go on, and drag the head far down.
    Well { rate: f64 },
}

impl Term {
    /// How many numbers a term takes: a tag, its fields in order, and zeros. [`Beyond`] is an entry or −1, and a head.
    pub const WIDTH: usize = 8;

    pub fn write(self, terms: &mut Vec<f64>) {
        let pair = |beyond| match beyond {
            Beyond::Entry(entry) => (entry as f64, 0.0),
            Beyond::Fixed(head) => (-1.0, head),
        };
        let end = terms.len() + Self::WIDTH;
        match self {
            Self::Cell(Extent { bottom, thickness }) => terms.extend([0.0, bottom, thickness]),
            Self::Boundary { conductance, stage, floor, label } => {
                terms.extend([1.0, conductance, stage, floor, label]);
            }
            Self::Face { beyond, extent: Extent { bottom, thickness }, near, far, wall } => {
                terms.extend([2.0, pair(beyond).0, pair(beyond).1, bottom, thickness, near, far, wall]);
            }
            Self::Fall { beyond, conductance, is_upper, top, lip } => {
                terms.extend([3.0, pair(beyond).0, pair(beyond).1, conductance, f64::from(is_upper), top, lip]);
            }
            Self::Store { extent: Extent { bottom, thickness }, elastic, pores, past } => {
                terms.extend([4.0, bottom, thickness, elastic, pores, past]);
            }
            Self::Well { rate } => terms.extend([5.0, rate]),
        }
        terms.resize(end, 0.0);
    }

    /// A row's terms, up to the first that is malformed.
    pub fn all(row: Row<'_>) -> impl Iterator<Item = Self> {
        row.terms.as_chunks().0.iter().map_while(move |&numbers| Self::read(numbers, row))
    }

    #[inline]
    fn read([tag, a, b, c, d, e, f, g]: [f64; Self::WIDTH], row: Row) -> Option<Self> {
        let entry = || index_below(a, row.entries.len()).filter(|&entry| entry != row.own).map(Beyond::Entry);
        let beyond = || if a == -1.0 { Some(Beyond::Fixed(b)) } else { entry() };
        let extent = |bottom, thickness| Extent { bottom, thickness };
        Some(match index_below(tag, 6)? {
            0 => Self::Cell(extent(a, b)),
            1 => Self::Boundary { conductance: a, stage: b, floor: c, label: d },
            2 => Self::Face { beyond: beyond()?, extent: extent(c, d), near: e, far: f, wall: g },
            3 => Self::Fall { beyond: beyond()?, conductance: c, is_upper: d != 0.0, top: e, lip: f },
            4 => Self::Store { extent: extent(a, b), elastic: c, pores: d, past: e },
            _ => Self::Well { rate: a },
        })
    }

    fn is_physical(self) -> bool {
        let amount = |number: f64| (0.0..f64::INFINITY).contains(&number);
        let is_solid = |it: Extent| it.bottom < f64::INFINITY && amount(it.thickness) && it.thickness > 0.0;
        let is_known = |beyond| !matches!(beyond, Beyond::Fixed(head) if head.is_infinite());
        match self {
            Self::Cell(extent) => is_solid(extent),
            Self::Well { rate } => amount(rate),
            Self::Boundary { conductance, stage, floor, .. } => {
                amount(conductance) && stage.is_finite() && floor <= stage
            }
            Self::Face { beyond, extent, near, far, wall } => {
                is_known(beyond) && is_solid(extent) && [near, far, wall].into_iter().all(amount) && near + far > 0.0
            }
            Self::Fall { beyond, conductance, top, lip, .. } => {
                is_known(beyond) && amount(conductance) && (top + lip).is_finite()
            }
            Self::Store { extent, elastic, pores, past } => {
                is_solid(extent) && amount(elastic) && amount(pores) && (extent.bottom + past).is_finite()
            }
        }
    }

    /// The head at which a store holds what it did in the past, if there is just one.
    fn past_head(self) -> Option<f64> {
        let Self::Store { extent: Extent { bottom, thickness }, elastic, pores, past } = self else { return None };
        let above_top = past - (elastic / 2.0 + pores) * thickness;
        let height = match above_top > 0.0 {
            true => thickness + above_top / elastic,
            false => 2.0 * past / (pores + (pores * pores + 2.0 * elastic * past / thickness).sqrt()),
        };
        Some(bottom + height).filter(|head| head.is_finite())
    }

    fn beyond(self) -> Option<Beyond> {
        if let Self::Face { beyond, .. } | Self::Fall { beyond, .. } = self { Some(beyond) } else { None }
    }

    /// See [`Kind::reach`].
    fn reach(self, row: Row, x: &[f64]) -> f64 {
        let (head, exact) = (x[row.own], Rounded::exact);
        match self {
            // A head beyond that rises lowers the drop, but thickens the water. The first outweighs the second while the
            // drop is less than that thickness. Moving both heads changes the one by twice as much as the other.
            Self::Face { beyond: Beyond::Entry(entry), extent, .. } if extent.bottom > f64::NEG_INFINITY => {
                let height = exact(x[entry]) - extent.bottom;
                let while_gentle = (extent.wet(x[entry], LEAST_WET) - (exact(head) - x[entry])) / 3.0;
                let (while_full, while_dry) = (height - extent.thickness, exact(extent.thickness) * LEAST_WET - height);
                while_gentle.least().max(while_full.least()).max(while_dry.least())
            }
            Self::Fall { beyond, is_upper, top, lip, .. } if lip != top => {
                let lower = match (is_upper, beyond) {
                    (false, _) => head,
                    (true, Beyond::Entry(entry)) => x[entry],
                    (true, Beyond::Fixed(_)) => return f64::INFINITY,
                };
                (exact(lower) - top).least_size()
            }
            _ => f64::INFINITY,
        }
    }

    /// What the row's cell loses by this term.
    pub fn flow(self, row: Row, x: &[f64]) -> Flow {
        let (head, exact) = (x[row.own], Rounded::exact);
        let other = self.beyond().map_or(0.0, |beyond| match beyond {
            Beyond::Entry(entry) => x[entry],
            Beyond::Fixed(head) => head,
        });
        let (out, own_slope, other_slope) = match self {
            Self::Cell(_) => (exact(0.0), 0.0, 0.0),
            Self::Boundary { conductance, stage, floor, .. } if head < floor => {
                let drop = if floor == stage { exact(0.0) } else { exact(floor) - stage };
                (drop * conductance, SEEPAGE * conductance, 0.0)
            }
            Self::Boundary { conductance, stage, .. } => ((exact(head) - stage) * conductance, conductance, 0.0),
            Self::Face { extent, near, far, wall, .. } => {
                let own = own_extent(row).expect("a cell with a face has an extent");
                let (wet, wet_beyond) = (own.wet(head, LEAST_WET), extent.wet(other, LEAST_WET));
                let resistance = exact(near) / wet + exact(far) / wet_beyond + exact(wall) * 2.0 / (wet + wet_beyond);
                let conductance = 1.0 / resistance.value();
                let thinning = if own.holds(head, LEAST_WET..1.0) { near / wet.value().powi(2) } else { 0.0 };
                let steepness = (head - other) * thinning * conductance;
                ((exact(head) - other) / resistance, conductance * (1.0 + (steepness - STEEP).max(0.0)), -conductance)
            }
            Self::Well { rate } => {
                let own = own_extent(row).expect("a cell with a well has an extent");
                let part = (own.wet(head, 0.0) / (exact(own.thickness) * NEARLY_DRY)).min(1.0);
                let fails = own.holds(head, 0.0..NEARLY_DRY);
                (part * rate, if fails { rate / (own.thickness * NEARLY_DRY) } else { 0.0 }, 0.0)
            }
            Self::Fall { conductance, is_upper, top, lip, .. } => match (is_upper, other < top, head < top) {
                (true, true, _) => ((exact(head) - lip) * conductance, conductance, 0.0),
                (false, _, true) => ((exact(lip) - other) * conductance, SEEPAGE * conductance, -conductance),
                _ => ((exact(head) - other) * conductance, conductance, -conductance),
            },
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

/// Water that leaves a cell, and how that changes with the heads on either side.
pub struct Flow {
    pub out: Rounded,
    pub beyond: Option<Beyond>,
    own_slope: f64,
    other_slope: f64,
}

impl Extent {
    /// Whether the head is between these parts of the cell's height.
    fn holds(self, head: f64, parts: std::ops::Range<f64>) -> bool {
        parts.contains(&((head - self.bottom) / self.thickness))
    }

    fn wet(self, head: f64, least_part: f64) -> Rounded {
        let full = Rounded::exact(self.thickness);
        if self.bottom == f64::NEG_INFINITY {
            return full;
        }
        (Rounded::exact(head) - self.bottom).min(full).max(full * least_part)
    }
}

fn own_extent(row: Row) -> Option<Extent> {
    if let Some(Term::Cell(extent)) = Term::all(row).next() { Some(extent) } else { None }
}

/// The entries of other cells that no term names.
fn plain_entries(row: Row) -> impl Iterator<Item = usize> {
    let is_named = move |entry: usize| {
        let mut terms = row.terms.as_chunks::<{ Term::WIDTH }>().0.iter();
        terms.any(|&[tag, named, ..]| (tag == 2.0 || tag == 3.0) && named == entry as f64)
    };
    (0..row.entries.len()).filter(move |&entry| entry != row.own && !is_named(entry))
}

fn flows(row: Row, x: &[f64]) -> impl Iterator<Item = Flow> {
    let plain = plain_entries(row).map(move |entry| {
        let conductance = -row.entries[entry];
        let out = (Rounded::exact(x[row.own]) - x[entry]) * conductance;
        Flow { out, beyond: Some(Beyond::Entry(entry)), own_slope: conductance, other_slope: -conductance }
    });
    Term::all(row).map(move |term| term.flow(row, x)).chain(plain)
}

impl Kind for Groundwater {
    fn name(&self) -> &'static str {
        "groundwater"
    }

    fn check(&self, row: Row) -> Result<(), String> {
        if Term::all(row).count() * Term::WIDTH != row.terms.len() {
            Err(format!("each term must be {} numbers, with a known tag and another cell's entry", Term::WIDTH))
        } else if let Some(term) = Term::all(row).find(|term| !term.is_physical()) {
            Err(format!("{term:?} has a value that is negative or not finite, or a floor above its stage"))
        } else if own_extent(row).is_none()
            && Term::all(row).any(|term| matches!(term, Term::Face { .. } | Term::Well { .. }))
        {
            Err("a cell with a face or a well must begin with its own extent".into())
        } else {
            Ok(())
        }
    }

    fn value(&self, row: Row, x: &[f64]) -> Rounded {
        flows(row, x).map(|flow| flow.out).sum()
    }

    fn slopes(&self, row: Row, x: &[f64], slopes: &mut [f64]) {
        for flow in flows(row, x) {
            slopes[row.own] += flow.own_slope;
            if let Some(Beyond::Entry(entry)) = flow.beyond {
                slopes[entry] += flow.other_slope;
            }
        }
    }

    fn reach(&self, row: Row, x: &[f64]) -> f64 {
        let of_plain = if plain_entries(row).all(|entry| row.entries[entry] <= 0.0) { f64::INFINITY } else { 0.0 };
        // An overflow may give NaN, which `min` would pass over.
        Term::all(row).map(|term| term.reach(row, x).max(0.0)).fold(of_plain, f64::min)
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
        let level = |term| match term {
            Term::Cell(extent) | Term::Store { extent, .. } => extent.bottom + extent.thickness,
            Term::Boundary { stage, .. } => stage,
            Term::Fall { top, .. } => top,
            Term::Face { .. } | Term::Well { .. } => f64::NEG_INFINITY,
        };
        Term::all(row).map(level).filter(|level| level.is_finite()).reduce(f64::max).unwrap_or(0.0)
    }

    fn restrain(&self, row: Row, from: f64, to: f64) -> f64 {
        let Some(Extent { bottom, thickness }) = own_extent(row) else { return to };
        let (wet, nearly_dry) = ((from - bottom).min(thickness), NEARLY_DRY * thickness);
        let (least, most) = (wet / STRIDE, (wet * STRIDE).max(nearly_dry / 2.0));
        match to - bottom {
            next if next < least && wet > nearly_dry => bottom + least,
            next if next > most && most < thickness => bottom + most,
            _ => to,
        }
    }
}
