//! The flow between cells above each other, where water may be perched.
//!
//! The flow follows the two heads until the lower is below the upper cell's bottom. From there water falls freely, as under
//! MODFLOW's `PERCHED`. MODFLOW switches at the lower cell's top instead, so across a gap its flow jumps, and may balance twice.
//!
//! MODFLOW takes a dry cell out, and we do not. So here the flow itself must see to it that **a dry cell gives no water**, or it
//! would draw that from its neighbours at any head, however low.

use super::{Extent, Flow, either, greater, well};

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fall {
    pub conductance: f64,
    /// The upper cell's bottom.
    pub lip: f64,
    /// If the upper cell is confined and its head is below its bottom, it lifts water from this cell, for as long as that has any.
    pub lower: Extent,
    pub is_upper_confined: bool,
}

impl Fall {
    /// From the upper cell to the lower. It has no symmetric slopes, so those given are of the flow between wet cells.
    #[inline(always)]
    pub fn flow(self, [upper, lower]: [f64; 2]) -> Flow {
        let Self { conductance, lip, .. } = self;
        let (is_dry, is_free) = ((upper < lip) & !self.is_upper_confined, lower < lip);
        let rate = (either(is_dry, lip, upper) - greater(lip, lower)) * conductance;
        // What is lifted fails as a well does.
        let (is_lifted, part) = (is_free & (upper < lip) & self.is_upper_confined, well(1.0, self.lower, lower));
        let (part, by_lower) = (either(is_lifted, part.rate, 1.0), either(is_lifted, rate * part.derivative, 0.0));
        let derivatives = [either(is_dry, 0.0, conductance * part), either(is_free, by_lower, -conductance)];
        Flow { rate: rate * part, conductance, steepness: [0.0; 2], derivatives }
    }
}
