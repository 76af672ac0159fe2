//! An array with a place for each cell of a batch.

use std::ops::{Deref, DerefMut};

pub const BATCH: usize = 128;
/// Cells are copied into a batch so many at a time, and whatever is too much is overwritten by the next.
pub(super) const PIECE: usize = 16;

/// It begins a line of the cache, and has room for a last piece to run over.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub struct Batched<T>(pub(super) [T; BATCH + PIECE]);

impl<T: Copy> Batched<T> {
    #[inline(always)]
    pub const fn of(value: T) -> Self {
        Self([value; BATCH + PIECE])
    }
}

impl Batched<bool> {
    /// A bit for each place.
    #[inline(always)]
    pub fn bits(&self) -> u128 {
        let gathered =
            |eight: &[bool; 8]| u64::from_le_bytes(eight.map(u8::from)).wrapping_mul(0x0102_0408_1020_4080) >> 56;
        self.as_chunks().0.iter().rev().fold(0, |bits, eight| bits << 8 | u128::from(gathered(eight)))
    }
}

/// The places that some bits stand for, in order.
#[inline(always)]
pub fn places(mut bits: u128) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let place = (bits != 0).then(|| bits.trailing_zeros() as usize % BATCH)?;
        bits &= bits - 1;
        Some(place)
    })
}

impl<T> Deref for Batched<T> {
    type Target = [T; BATCH];

    #[inline(always)]
    fn deref(&self) -> &Self::Target {
        self.0.first_chunk().expect("it is longer")
    }
}

impl<T> DerefMut for Batched<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.0.first_chunk_mut().expect("it is longer")
    }
}
