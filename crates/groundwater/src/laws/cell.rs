//! What a cell loses to anything but another cell.

use super::{Extent, Flow, LEAST_WET, NEARLY_DRY, SEEPAGE, either, greater, lesser};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Loss {
    pub rate: f64,
    pub slope: f64,
    pub derivative: f64,
}

impl std::ops::AddAssign for Loss {
    #[inline(always)]
    fn add_assign(&mut self, Self { rate, slope, derivative }: Self) {
        *self = Self { rate: self.rate + rate, slope: self.slope + slope, derivative: self.derivative + derivative };
    }
}

/// That of the face's first cell.
impl From<Flow> for Loss {
    #[inline(always)]
    fn from(flow: Flow) -> Self {
        Self { rate: flow.rate, slope: flow.conductance + flow.steepness[0], derivative: flow.derivatives[0] }
    }
}

/// Gives its cell `conductance · (stage − max(h, floor))`: a river, a drain if the floor is the stage, or a general head if the
/// floor is −∞.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Boundary {
    pub conductance: f64,
    pub stage: f64,
    pub floor: f64,
}

impl Boundary {
    /// While it is off, its slope is a part of the cell's weakest link if that is less than its conductance, or idle drains would
    /// outweigh the rock between them. Only the slope depends on that link.
    #[inline(always)]
    pub fn loss(self, head: f64, weakest_link: f64) -> Loss {
        let (Self { conductance, stage, floor }, is_off) = (self, head < self.floor);
        Loss {
            rate: (greater(floor, head) - stage) * conductance,
            slope: either(is_off, SEEPAGE * lesser(weakest_link, conductance), conductance),
            derivative: either(is_off, 0.0, conductance),
        }
    }
}

/// Takes `rate` while the head is above the surface, and less in proportion down to nothing at `depth` below it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Evapotranspiration {
    pub rate: f64,
    pub surface: f64,
    pub depth: f64,
}

impl Evapotranspiration {
    /// It has no slope on either side of its ramp, so steps could leap that to and fro for ever. They stop on it.
    #[inline(always)]
    pub fn restrain(self, from: f64, to: f64) -> f64 {
        let leaps = lesser(from, to) < self.surface - self.depth && self.surface < greater(from, to);
        either(leaps && self.rate > 0.0, self.surface - self.depth / 2.0, to)
    }

    #[inline(always)]
    pub fn loss(self, head: f64) -> Loss {
        let Self { rate, surface, depth } = self;
        let (is_limited, slope) = ((surface - depth <= head) & (head <= surface), rate / depth);
        Loss {
            rate: greater(0.0, lesser(1.0, (head - surface) / depth + 1.0)) * rate,
            slope: slope * either(is_limited, 1.0, SEEPAGE),
            derivative: either(is_limited, slope, 0.0),
        }
    }
}

/// Gives `conductance · (level − h)` while the head is under that level. It holds up a dry cell that nothing else does, and
/// whose head a trace of water would otherwise move by metres. No water leaves such a cell, so at rest this carries none.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Support {
    pub conductance: f64,
    pub level: f64,
}

impl Support {
    #[inline(always)]
    pub fn loss(self, extent: Extent, head: f64) -> Loss {
        let (Self { conductance, level }, is_on) = (self, head <= self.level);
        Loss {
            rate: either(is_on, (head - level) * conductance, 0.0),
            slope: conductance * either(is_on | extent.is_under(head, LEAST_WET), 1.0, SEEPAGE),
            derivative: either(is_on, conductance, 0.0),
        }
    }
}

/// A withdrawal of `rate`, which fails as its cell becomes [nearly dry](NEARLY_DRY). From a confined cell it never does.
#[inline(always)]
pub fn well(rate: f64, extent: Extent, head: f64) -> Loss {
    let ramp = extent.thickness * NEARLY_DRY;
    let slope = either(extent.holds(head, 0.0, NEARLY_DRY), rate / ramp, 0.0);
    Loss { rate: lesser(1.0, extent.wet(head, 0.0) / ramp) * rate, slope, derivative: slope }
}

/// The storage of a cell with a water table, for each unit of a time step's length. A confined cell's is a [`Boundary`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Store {
    pub extent: Extent,
    pub elastic: f64,
    pub pores: f64,
}

impl Store {
    /// The `rate` is all that it holds at this head. What it held before the step is yet to be taken from that.
    #[inline(always)]
    pub fn loss(self, head: f64) -> Loss {
        let (Self { extent, pores, .. }, wet) = (self, self.extent.wet(head, 0.0));
        let (elastic, drains) = (wet * self.elastic / extent.thickness, extent.holds(head, 0.0, 1.0));
        Loss {
            rate: elastic * (head - extent.bottom - wet / 2.0) + wet * pores,
            slope: elastic + pores * either(drains, 1.0, SEEPAGE),
            derivative: elastic + either(drains, pores, 0.0),
        }
    }

    /// The head at which it holds so much. Not finite unless there is just one.
    #[inline(always)]
    pub fn head_holding(self, held: f64) -> f64 {
        let Self { extent: Extent { bottom, thickness }, elastic, pores } = self;
        let above_top = held - (elastic / 2.0 + pores) * thickness;
        let within = 2.0 * held / (pores + (pores * pores + 2.0 * elastic * held / thickness).sqrt());
        bottom + either(above_top > 0.0, thickness + above_top / elastic, within)
    }
}
