//! One group of words, packed: a mask, and unless that is empty a base, a shift, a width and the offsets.

pub(super) const GROUP: usize = u64::BITS as usize;

/// Each word that is `present` is `base` plus a number of `width` bits, moved up by `shift`. The others are zero.
pub(super) struct Shape {
    present: u64,
    base: u64,
    shift: u32,
    width: u32,
}

impl Shape {
    pub fn of(words: &[u64; GROUP]) -> Self {
        let present = words.iter().rev().fold(0, |mask, &word| mask << 1 | u64::from(word != 0));
        // Less one, a zero is the largest of words, and so is never the least.
        let base = words.iter().fold(u64::MAX, |least, word| least.min(word.wrapping_sub(1))).wrapping_add(1);
        let used = words.iter().fold(0, |used, word| used | word.saturating_sub(base));
        let shift = used.trailing_zeros() % u64::BITS;
        Self { present, base, shift, width: u64::BITS - (used >> shift).leading_zeros() }
    }

    pub fn bytes(&self) -> usize {
        if self.present == 0 { 8 } else { 18 + self.offset_bytes() }
    }

    fn offset_bytes(&self) -> usize {
        (self.present.count_ones() * self.width).div_ceil(8) as usize
    }

    /// The place in the group of each word that is present, and the bit at which its offset begins.
    fn places(&self) -> impl Iterator<Item = (usize, usize)> {
        let mut left = self.present;
        (0..self.present.count_ones()).map(move |count| {
            let place = left.trailing_zeros() as usize % GROUP;
            left &= left - 1;
            (place, (count * self.width) as usize)
        })
    }
}

pub(super) fn pack(words: &[u64; GROUP], packed: &mut Vec<u8>) {
    let shape = Shape::of(words);
    packed.extend(shape.present.to_le_bytes());
    if shape.present == 0 {
        return;
    }
    let (mut offsets, mut pending) = ([0; GROUP + 1], 0_u128);
    for (place, bit) in shape.places() {
        pending |= u128::from((words[place] - shape.base) >> shape.shift) << (bit % 64);
        (offsets[bit / 64], offsets[bit / 64 + 1]) = (pending as u64, (pending >> 64) as u64);
        pending = if bit % 64 + shape.width as usize >= 64 { pending >> 64 } else { pending };
    }
    packed.extend(shape.base.to_le_bytes());
    packed.extend([shape.shift as u8, shape.width as u8]);
    packed.extend_from_slice(&bytemuck::cast_slice(&offsets)[..shape.offset_bytes()]);
}

/// Takes one group off the front of `packed`. `None` if that is malformed.
pub(super) fn unpack(packed: &mut &[u8], words: &mut [u64; GROUP]) -> Option<()> {
    *words = [0; GROUP];
    let present = u64::from_le_bytes(take(packed)?);
    if present == 0 {
        return Some(());
    }
    let (base, [shift, width]) = (u64::from_le_bytes(take(packed)?), take(packed)?.map(u32::from));
    let shape = (shift < 64 && width <= 64).then_some(Shape { present, base, shift, width })?;
    let mut offsets = [0_u64; GROUP + 1];
    let bytes = packed.split_off(..shape.offset_bytes())?;
    bytemuck::cast_slice_mut(&mut offsets)[..bytes.len()].copy_from_slice(bytes);
    let mask = ((1_u128 << width) - 1) as u64;
    for (place, bit) in shape.places() {
        let pair = u128::from(offsets[bit / 64]) | u128::from(offsets[bit / 64 + 1]) << 64;
        words[place] = base.wrapping_add(((pair >> (bit % 64)) as u64 & mask) << shift);
    }
    Some(())
}

fn take<const N: usize>(packed: &mut &[u8]) -> Option<[u8; N]> {
    packed.split_off(..N)?.try_into().ok()
}
