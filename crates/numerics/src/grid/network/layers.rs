//! A set of a column's layers, such as those in which it has cells.

use super::Column;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Layers(pub u64);

/// The bits of each byte, as numbers.
static BITS: [[f32; 8]; 256] = {
    let (mut bits, mut k) = ([[0.0; 8]; 256], 0);
    while k < 8 * 256 {
        bits[k / 8][k % 8] = ((k / 8) >> (k % 8) & 1) as f32;
        k += 1;
    }
    bits
};

impl Layers {
    #[inline(always)]
    pub fn such_that<const N: usize>(test: impl Fn(usize) -> bool) -> Self {
        Self((0..N).fold(0, |bits, layer| bits | u64::from(test(layer)) << layer))
    }

    #[inline(always)]
    pub fn has(self, layer: usize) -> bool {
        self.0 >> layer & 1 == 1
    }

    #[inline(always)]
    pub fn covers(self, other: Self) -> bool {
        other.0 & !self.0 == 0
    }

    /// 1 in these layers, and 0 in the others.
    #[inline(always)]
    pub fn ones<const N: usize>(self) -> Column<N> {
        self.in_lanes()
    }

    /// The same for the layers of several columns, one after another.
    #[inline(always)]
    pub fn in_lanes<const N: usize, const W: usize>(self) -> Column<N, W> {
        let mut ones = Column::ZERO;
        for (part, byte) in ones.0.chunks_mut(8).zip(self.0.to_le_bytes()) {
            part.copy_from_slice(&BITS[usize::from(byte)][..part.len()]);
        }
        ones
    }
}
