//! The terms of a cell's water balance, and how they are stored as numbers.

use super::{Fall, Upper};
use freewheel_numerics::kind::{Row, index_below};

/// Where a cell lies. A confined cell, which is always wet through, has its bottom at −∞.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Extent {
    pub bottom: f64,
    pub thickness: f64,
}

impl Extent {
    pub const CONFINED: Self = Self { bottom: f64::NEG_INFINITY, thickness: 1.0 };

    #[inline(always)]
    pub fn new(bottom: f64, thickness: f64) -> Self {
        Self { bottom, thickness }
    }

    /// The part of it that is wet at this head. NaN counts as full.
    pub fn wet_part(self, head: f64) -> f64 {
        if head < self.bottom + self.thickness { ((head - self.bottom) / self.thickness).max(0.0) } else { 1.0 }
    }
}

/// The cell on the other side of a face.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Beyond {
    /// The cell of one of the row's entries.
    Entry(usize),
    /// A cell whose head is fixed at this.
    Fixed(f64),
}

impl Beyond {
    #[inline(always)]
    pub(super) fn head(self, x: &[f64]) -> f64 {
        match self {
            Self::Entry(entry) => x[entry],
            Self::Fixed(head) => head,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Term {
    /// The cell's own extent. It comes first, if the cell has a term that [needs it](Self::needs_extent).
    Cell(Extent),
    /// Gives the cell `conductance · (stage − max(h, floor))`: a river, a drain if the floor is the stage, or a general
    /// head if the floor is −∞. The label is the author's own, to tell them apart.
    Boundary { conductance: f64, stage: f64, floor: f64, label: f64 },
    /// A face between cells side by side, with wet thicknesses `t` and `t'`. Its resistance is
    /// `near / t + far / t' + 2 wall / (t + t')`, and its flow is capped at its peak.
    Face { beyond: Beyond, extent: Extent, near: f64, far: f64, wall: f64 },
    /// A face between cells above each other, through which water may fall freely.
    Fall { beyond: Beyond, is_upper: bool, fall: Fall },
    /// One implicit time step. The cell stores `elastic · t / thickness · (h − bottom − t / 2) + pores · t` less what
    /// that came to in the `past`, where `t` is `h − bottom` clipped to the cell. All three are per unit of time.
    Store { extent: Extent, elastic: f64, pores: f64, past: f64 },
    /// Takes this much, until the cell is [nearly dry](super::NEARLY_DRY). A well in `b` would go on, and drag the head far down.
    Well { rate: f64 },
    /// A face between cells side by side, whose conductance is multiplied by the wet part of the cell with the higher head.
    Upstream { beyond: Beyond, extent: Extent, conductance: f64 },
    /// Takes `rate` while the head is above the surface, and less in proportion down to nothing at `depth` below it.
    Evapotranspiration { rate: f64, surface: f64, depth: f64 },
    /// Gives `conductance · (level − h)` while the head is under that level. It holds up a dry cell that nothing else does, and
    /// whose head a trace of water would otherwise move by metres. No water leaves such a cell, so at rest this carries none.
    Support { conductance: f64, level: f64 },
}

impl Term {
    /// How many numbers a term takes: a tag, its fields in order, and zeros. [`Beyond`] is −1 and a head, or an
    /// entry and a flag. That flag, like the one after an [`Extent`], tells [the older rule](super::FaceRule) that the cell seals.
    pub const WIDTH: usize = 8;

    pub fn write(self, terms: &mut Vec<f64>) {
        let seals = f64::is_finite;
        let pair = |beyond, seals: bool| match beyond {
            Beyond::Entry(entry) => (entry as f64, f64::from(seals)),
            Beyond::Fixed(head) => (-1.0, head),
        };
        let end = terms.len() + Self::WIDTH;
        match self {
            Self::Cell(Extent { bottom, thickness }) => {
                terms.extend([0.0, bottom, thickness, f64::from(seals(bottom))])
            }
            Self::Boundary { conductance, stage, floor, label } => {
                terms.extend([1.0, conductance, stage, floor, label]);
            }
            Self::Face { beyond, extent: Extent { bottom, thickness }, near, far, wall } => {
                let (entry, head) = pair(beyond, seals(bottom));
                terms.extend([2.0, entry, head, bottom, thickness, near, far, wall]);
            }
            Self::Fall { beyond, is_upper, fall: Fall { conductance, top, lip, upper } } => {
                let (entry, head) = pair(beyond, false);
                terms.extend([3.0, entry, head, conductance, f64::from(is_upper), top, lip, upper.to_number()]);
            }
            Self::Store { extent: Extent { bottom, thickness, .. }, elastic, pores, past } => {
                terms.extend([4.0, bottom, thickness, elastic, pores, past]);
            }
            Self::Well { rate } => terms.extend([5.0, rate]),
            Self::Upstream { beyond, extent: Extent { bottom, thickness }, conductance } => {
                let (entry, head) = pair(beyond, seals(bottom));
                terms.extend([6.0, entry, head, bottom, thickness, conductance]);
            }
            Self::Evapotranspiration { rate, surface, depth } => terms.extend([7.0, rate, surface, depth]),
            Self::Support { conductance, level } => terms.extend([8.0, conductance, level]),
        }
        terms.resize(end, 0.0);
    }

    /// A row's terms, up to the first that is malformed.
    pub fn all(row: Row<'_>) -> impl Iterator<Item = Self> {
        row.terms.as_chunks().0.iter().map_while(move |&numbers| Self::read(numbers, row))
    }

    #[inline(always)]
    fn read([tag, fields @ ..]: [f64; Self::WIDTH], row: Row) -> Option<Self> {
        let (tag, [entry, head, ..]) = (index_below(tag, 9)? as u8, fields);
        let beyond = match Self::leads_beyond(tag) && entry != -1.0 {
            true => Beyond::Entry(index_below(entry, row.entries.len()).filter(|&entry| entry != row.own)?),
            false => Beyond::Fixed(head),
        };
        Some(Self::of(tag, beyond, fields))
    }

    /// Whether the terms with this tag have a [`Beyond`].
    #[inline(always)]
    pub(super) fn leads_beyond(tag: u8) -> bool {
        matches!(tag, 2 | 3 | 6)
    }

    /// From the numbers that follow a known tag.
    #[inline(always)]
    pub(super) fn of(tag: u8, beyond: Beyond, [a, b, c, d, e, f, g]: [f64; Self::WIDTH - 1]) -> Self {
        let extent = Extent::new(c, d);
        match tag {
            0 => Self::Cell(Extent::new(a, b)),
            1 => Self::Boundary { conductance: a, stage: b, floor: c, label: d },
            2 => Self::Face { beyond, extent, near: e, far: f, wall: g },
            3 => Self::Fall {
                beyond,
                is_upper: d != 0.0,
                fall: Fall { conductance: c, top: e, lip: f, upper: Upper::of_number(g) },
            },
            4 => Self::Store { extent: Extent::new(a, b), elastic: c, pores: d, past: e },
            5 => Self::Well { rate: a },
            6 => Self::Upstream { beyond, extent, conductance: e },
            7 => Self::Evapotranspiration { rate: a, surface: b, depth: c },
            _ => Self::Support { conductance: a, level: b },
        }
    }

    /// The head above which it takes water, if it is a drain or evapotranspiration.
    pub fn sill(self) -> Option<f64> {
        match self {
            Self::Boundary { conductance, stage, floor, .. } if conductance > 0.0 && floor >= stage => Some(stage),
            Self::Evapotranspiration { surface, depth, .. } => Some(surface - depth),
            _ => None,
        }
    }

    /// The most that it can give as the head falls, if it is a boundary or storage.
    #[inline(always)]
    pub fn most_given(self) -> f64 {
        match self {
            Self::Boundary { conductance, stage, floor, .. } if conductance > 0.0 && floor < stage => {
                conductance * (stage - floor)
            }
            Self::Store { elastic, pores, .. } if elastic + pores > 0.0 => f64::INFINITY,
            _ => 0.0,
        }
    }

    /// Whether its flow depends on how wet the row's own cell is.
    pub fn needs_extent(self) -> bool {
        matches!(self, Self::Face { .. } | Self::Upstream { .. } | Self::Well { .. })
    }

    #[inline]
    pub fn is_physical(self) -> bool {
        let amount = |number: f64| (0.0..f64::INFINITY).contains(&number);
        let is_solid = |it: Extent| it.bottom < f64::INFINITY && amount(it.thickness) && it.thickness > 0.0;
        let is_known = |beyond| !matches!(beyond, Beyond::Fixed(head) if head.is_infinite());
        match self {
            Self::Cell(extent) => is_solid(extent),
            Self::Well { rate } => amount(rate),
            Self::Support { conductance, level } => amount(conductance) && level.is_finite(),
            Self::Boundary { conductance, stage, floor, .. } => {
                amount(conductance) && stage.is_finite() && floor <= stage
            }
            Self::Face { beyond, extent, near, far, wall } => {
                is_known(beyond) && is_solid(extent) && [near, far, wall].into_iter().all(amount) && near + far > 0.0
            }
            Self::Upstream { beyond, extent, conductance } => {
                is_known(beyond) && is_solid(extent) && amount(conductance)
            }
            Self::Evapotranspiration { rate, surface, depth } => {
                amount(rate) && surface.is_finite() && amount(depth) && depth > 0.0
            }
            Self::Fall { beyond, fall: Fall { conductance, top, lip, upper }, .. } => {
                is_known(beyond) && amount(conductance) && (top + lip + upper.to_number()).is_finite()
            }
            Self::Store { extent, elastic, pores, past } => {
                is_solid(extent) && amount(elastic) && amount(pores) && (extent.bottom + past).is_finite()
            }
        }
    }
}
