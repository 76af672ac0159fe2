//! The flow between cells above each other, where water may be perched.
//!
//! The flow follows the two heads until the lower is below the upper cell's bottom. From there water falls freely, as under
//! MODFLOW's `PERCHED`. MODFLOW switches at the lower cell's top instead, so across a gap its flow jumps, and may balance twice.
//!
//! MODFLOW takes a dry cell out, and we do not. So here the flow itself must
//! see to it that **a dry cell gives no water**, or it would draw that from its neighbours at any head, however low.

use super::{Extent, NEARLY_DRY, Rounded};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fall {
    pub conductance: f64,
    /// The lower cell's top, and the upper cell's bottom. Layers that water only passes through may lie between.
    pub top: f64,
    pub lip: f64,
    pub upper: Upper,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Upper {
    Convertible,
    /// With its head below its bottom it lifts water, for as long as the lower cell has any. A thickness of 0 is unknown.
    Confined {
        thickness_below: f64,
    },
}

impl Fall {
    /// What flows down, and its derivatives by the upper and the lower head.
    #[inline(always)]
    pub(super) fn flow(self, upper: f64, lower: f64) -> (Rounded, [f64; 2]) {
        self.free_under(self.lip, upper, lower)
    }

    /// The same, if water falls freely once the lower head is under this level.
    #[inline(always)]
    pub(super) fn free_under(self, level: f64, upper: f64, lower: f64) -> (Rounded, [f64; 2]) {
        let (Self { conductance, top, lip, .. }, exact) = (self, Rounded::exact);
        let between = |from: f64, to: f64| (exact(from) - to) * conductance;
        match (self.upper, lower < level) {
            (Upper::Convertible, false) if upper < level => (between(level, lower), [0.0, -conductance]),
            (_, false) => (between(upper, lower), [conductance, -conductance]),
            (Upper::Convertible, true) if upper < lip => (exact(0.0), [0.0; 2]),
            (Upper::Confined { thickness_below }, true) if upper < lip && thickness_below > 0.0 => {
                // It fails as a well does.
                let (lifted, ramp) = (between(upper, lip), exact(thickness_below) * NEARLY_DRY);
                let part = ((exact(lower) - top + thickness_below) / ramp).min(1.0).max(0.0);
                let fails = self.lower_cell().is_some_and(|cell| cell.holds(lower, 0.0..NEARLY_DRY));
                let by_lower = if fails { lifted.value() / ramp.value() } else { 0.0 };
                (lifted * part, [conductance * part.value(), by_lower])
            }
            (_, true) => (between(upper, lip), [conductance, 0.0]),
        }
    }

    /// Whether the flow jumps at the lip, because the lower cell is nearly dry there. Only a row that is written by hand has such a fall.
    pub(super) fn jumps(self) -> bool {
        self.lower_cell().is_some_and(|cell| cell.holds(self.lip, f64::NEG_INFINITY..NEARLY_DRY))
    }

    /// The heads of one of the two cells at which the flow may change its formula.
    #[inline(always)]
    pub(super) fn switches(self, is_upper: bool) -> [f64; 3] {
        match self.lower_cell() {
            _ if is_upper => [self.lip; 3],
            Some(Extent { bottom, thickness, .. }) => [self.lip, bottom + NEARLY_DRY * thickness, bottom],
            None => [self.lip; 3],
        }
    }

    #[inline(always)]
    fn lower_cell(self) -> Option<Extent> {
        let Upper::Confined { thickness_below: thickness } = self.upper else { return None };
        (thickness > 0.0).then_some(Extent::new(self.top - thickness, thickness))
    }
}

impl Upper {
    /// A term has room for only one number here.
    pub(super) fn to_number(self) -> f64 {
        match self {
            Self::Convertible => 1.0,
            Self::Confined { thickness_below } => -thickness_below,
        }
    }

    #[inline(always)]
    pub(super) fn of_number(number: f64) -> Self {
        if number > 0.0 { Self::Convertible } else { Self::Confined { thickness_below: -number } }
    }
}
