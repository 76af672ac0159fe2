//! The laws of flow, as in MODFLOW 6 (Langevin and others 2017), with their slopes.
//!
//! Each takes the numbers of one face or one cell, and knows nothing of where they are stored. All are inlined, and choose between
//! values instead of branching, so a loop over arrays compiles to vector instructions and drops whatever its caller does not read.
//! No product is fused with a sum, so every instruction set gives the same bits.
//!
//! *Slopes* are Newton's for the switches and Picard's for the water table, which keeps them symmetric, and are never quite 0.
//! *Derivatives* are the true ones.

mod cell;
mod face;
mod fall;

pub use cell::{Boundary, Evapotranspiration, Loss, Store, Support, well};
pub use face::{Flow, Side, capped, felt_thicknesses, is_gentle, linear, may_be_capped, standard, uncapped, upstream};
pub use fall::Fall;

/// With water in no more than this part of its thickness, a cell counts as dry.
pub const LEAST_WET: f64 = 1e-6;
/// A millionth of dry gravel may carry more than all the tight rock near it. So a dry cell seals: it keeps only enough not to divide by zero.
pub const SEALED: f64 = 1e-14;
/// A well's rate falls from all to nothing over this lowest part of its cell.
pub const NEARLY_DRY: f64 = 1e-3;
/// A head that is nearer to the datum counts as rounded like one so far from it. Otherwise water that sinks back to the datum, and
/// to no other level, would have ever more digits, and never come to rest.
pub const NEAR_DATUM: f64 = 1e-3;
/// The slope of a boundary that is switched off, as a part of its conductance. With none, the slopes could be singular.
/// With 1e-10 they nearly were, from a guess below every boundary, and no method could take the first step.
pub const SEEPAGE: f64 = 1e-6;
/// Picard's steps swing where the head drops by more across a face than the water is deep. So Newton's slope is added to
/// the diagonal, where it exceeds this part of the conductance. Adding it everywhere would hold back the smooth errors.
pub(crate) const STEEP: f64 = 0.25;
/// Slopes say little of a cell that is much wetter or drier, so a step changes a wet thickness by this factor at most.
const STRIDE: f64 = 8.0;

/// Where a cell lies. A confined cell, which is always wet through, has its bottom at −∞.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Extent {
    pub bottom: f64,
    pub thickness: f64,
}

impl Extent {
    /// The thickness that is under water, but at least this part of the whole.
    #[inline(always)]
    pub fn wet(self, head: f64, least_part: f64) -> f64 {
        greater(least_part * self.thickness, lesser(self.thickness, head - self.bottom))
    }

    /// The thickness through which water passes sideways.
    #[inline(always)]
    pub fn conducting(self, head: f64) -> f64 {
        self.wet(head, SEALED)
    }

    /// Whether that follows the head.
    #[inline(always)]
    pub fn is_thinning(self, head: f64) -> bool {
        self.holds(head, SEALED, 1.0)
    }

    /// Where the head should go, when slopes taken at `from` would send it `to`.
    #[inline]
    pub fn restrain(self, from: f64, to: f64, is_supported: impl FnOnce() -> bool) -> f64 {
        let Self { bottom, thickness } = self;
        let (wet, nearly_dry) = ((from - bottom).min(thickness), NEARLY_DRY * thickness);
        let (least, most) = (wet / STRIDE, (wet * STRIDE).max(nearly_dry / 2.0));
        // A dry cell's slope may be a millionth of what it is with the thinnest film of water. Let past that, each cell down
        // a dry slope would make a million times more of the trickle from the one above.
        let film = (bottom + 4.0 * SEALED * thickness).next_up();
        if wet < SEALED * thickness && to > film && is_supported() {
            return film;
        }
        match to - bottom {
            next if next < least && wet > nearly_dry => bottom + least,
            next if next > most && most < thickness => bottom + most,
            _ => to,
        }
    }

    /// Whether the head is from one part of the cell's height up to another.
    #[inline(always)]
    pub fn holds(self, head: f64, from: f64, to: f64) -> bool {
        (from * self.thickness <= head - self.bottom) & self.is_under(head, to)
    }

    /// Whether the head is under this part of the cell's height.
    #[inline(always)]
    pub fn is_under(self, head: f64, part: f64) -> bool {
        head - self.bottom < part * self.thickness
    }
}

/// One of two values, both of which have been computed.
#[inline(always)]
pub fn either(condition: bool, then: f64, otherwise: f64) -> f64 {
    if condition { then } else { otherwise }
}

/// In one instruction. If either is NaN, it is the second.
#[inline(always)]
pub fn greater(one: f64, other: f64) -> f64 {
    either(one > other, one, other)
}

/// In one instruction. If either is NaN, it is the second.
#[inline(always)]
pub fn lesser(one: f64, other: f64) -> f64 {
    either(one < other, one, other)
}
