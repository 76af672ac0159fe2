//! The share of a nonlinear system, which has three values for each coarse point.
//!
//! A linear share is `ρ + C û`: a restricted residual, and the sender's part of the coarse matrix times its coarse values. The
//! iteration stops only at a residual of zero whatever `C` is, provided that the `C` in the share is the `C` in the receiver's
//! matrix. Where `C` keeps changing, the sender gives `ρ` and `û` apart, and the receiver joins them with the very `C` that it holds.
//!
//! Switches change `C` at nearly every sweep, but only in its *ground*, the sums of its rows. So that is the third part. A large
//! residual then never meets a softer ground than it was taken on, which would overshoot many times.

use crate::Payload;

/// A ground is sent as the leading bits of its number, which make a logarithm in steps of a sixteenth. A slow link rounds each
/// value by the largest change near it, and would otherwise lose a small ground beside a large one.
const DROPPED_BITS: u32 = 48;

pub(crate) struct Thirds<'a> {
    pub residual: &'a [f64],
    pub values: &'a [f64],
    coded_ground: &'a [f64],
}

impl<'a> Thirds<'a> {
    /// Each third is padded to whole groups, so that a link never rounds one by the scale of another.
    pub fn length(points: usize) -> usize {
        3 * points.next_multiple_of(Payload::GROUP)
    }

    /// `ground` is what has been added to the sender's part of the matrix since its last revision.
    pub fn write(residual: &[f64], values: &[f64], ground: &[f64]) -> Vec<f64> {
        let code =
            |&ground: &f64| ((ground.max(0.0).abs().to_bits() + (1 << (DROPPED_BITS - 1))) >> DROPPED_BITS) as f64;
        let mut share = Vec::with_capacity(Self::length(residual.len()));
        for third in [residual, values, &Vec::from_iter(ground.iter().map(code))] {
            share.extend_from_slice(third);
            share.resize(share.len().next_multiple_of(Payload::GROUP), 0.0);
        }
        share
    }

    /// The share must have the right [length](Self::length).
    pub fn read(share: &'a [f64], points: usize) -> Self {
        let [residual, values, coded_ground] = [0, 1, 2].map(|third| &share[third * share.len() / 3..][..points]);
        Self { residual, values, coded_ground }
    }

    /// It is finite and not negative, whatever was sent.
    pub fn ground(&self) -> impl Iterator<Item = f64> {
        // Adding 2⁵² rounds a code to a whole number, and leaves that in the lowest bits.
        let (most, whole) = ((f64::MAX.to_bits() >> DROPPED_BITS) as f64, (1_u64 << 52) as f64);
        let decode = move |code: f64| f64::from_bits((code.min(most) + whole).to_bits() << DROPPED_BITS);
        self.coded_ground.iter().map(move |&code| decode(if code > 0.0 { code } else { 0.0 }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_ground_beside_a_large_one_survives_the_rounding_of_a_link() {
        let ground = [0.0, 3e-9, 7e40];
        let mut share = Thirds::write(&[1.0; 3], &[2.0; 3], &ground);
        share[2 * Payload::GROUP..].iter_mut().zip([-0.3, 0.3, -0.3]).for_each(|(code, error)| *code += error);
        let thirds = Thirds::read(&share, 3);
        assert_eq!((thirds.residual, thirds.values), (&[1.0; 3][..], &[2.0; 3][..]));
        assert!(thirds.ground().zip(ground).all(|(read, sent)| (read - sent).abs() <= sent / 32.0));
    }
}
