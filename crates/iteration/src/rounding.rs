//! How a link rounds the changes in a [group](crate::Payload::GROUP) of live values to one or two bytes each.
//!
//! Large changes go in equal steps. With two bytes, small ones go as logarithms, so that none is lost beside a large one.
//! A tight clay's residual is 1e-10 of a gravel's. If its value arrived and that did not, the tier above would move it for ever.

/// So many leading bits of a small change's mantissa are kept, and equal steps begin where they are as fine.
const KEPT_BITS: u32 = 4;
const DROPPED_BITS: u32 = f64::MANTISSA_DIGITS - 1 - KEPT_BITS;
const FEWEST_STEPS: f64 = (1 << KEPT_BITS) as f64;
/// The codes up to this are logarithms. They span 64 doublings, counted from `ORIGIN`.
const LOGARITHMS: u16 = 64 << KEPT_BITS;
const ORIGIN: u64 = (FEWEST_STEPS.to_bits() >> DROPPED_BITS) - LOGARITHMS as u64;
const OFFSET: f64 = LOGARITHMS as f64 - FEWEST_STEPS;

#[derive(Clone, Copy)]
pub struct Rounding {
    pub step: f64,
    /// Whether a code has two bytes.
    pub is_wide: bool,
}

impl Rounding {
    #[inline]
    pub fn of(changes: &[f64], is_wide: bool) -> Self {
        let largest = changes.iter().fold(0.0, |largest, change| change.abs().max(largest));
        let most_steps = if is_wide { f64::from(i16::MAX) - OFFSET } else { i8::MAX.into() };
        Self { step: (largest / most_steps).max(f64::MIN_POSITIVE), is_wide }
    }

    #[inline]
    pub fn code(self, change: f64) -> i16 {
        let steps = change.abs() / self.step;
        let size = if !self.is_wide {
            (steps + 0.5) as i16
        } else if steps >= FEWEST_STEPS {
            (steps + OFFSET + 0.5) as i16
        } else {
            ((steps.to_bits() + (1 << (DROPPED_BITS - 1))) >> DROPPED_BITS).saturating_sub(ORIGIN) as i16
        };
        if change < 0.0 { -size } else { size }
    }

    #[inline]
    pub fn change(self, code: i16) -> f64 {
        let size = code.unsigned_abs();
        let steps = if !self.is_wide || size == 0 {
            size.into()
        } else if size >= LOGARITHMS {
            f64::from(size) - OFFSET
        } else {
            f64::from_bits((ORIGIN + u64::from(size)) << DROPPED_BITS)
        };
        (steps * self.step).copysign(code.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn in_two_bytes_every_change_is_within_half_a_step_and_a_thirtieth_of_itself() {
        let changes = Vec::from_iter((0..400).map(|k| 7.0 * (-0.9_f64).powi(k)).chain([0.0]));
        let rounding = Rounding::of(&changes, true);
        for change in changes {
            let error = (rounding.change(rounding.code(change)) - change).abs();
            assert!(error <= (change.abs() / 30.0).min(7.0 / 60_000.0), "{change:e} is off by {error:e}");
        }
    }
}
