//! One group of words, packed: a mask of those that are not zero, and unless that is empty a base, a shift, a width, and
//! for each of them an offset of that many bits. A word is the base plus its offset moved up by the shift.

use multiversion::multiversion;

pub(super) const GROUP: usize = u64::BITS as usize;
/// An offset may begin at any bit of a byte, and must end within a word of that byte. Wider ones get a whole word.
const WIDEST_UNALIGNED: u32 = 56;
/// With a word to spare, so that each offset can be read or written as one.
type Offsets = [u8; (GROUP + 1) * size_of::<u64>()];

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2+bmi1+bmi2"))]
pub(super) fn pack(group: &[[u8; 8]; GROUP], packed: &mut Vec<u8>) {
    let (mut words, mut count, mut present) = (group.map(u64::from_le_bytes), GROUP, u64::MAX);
    if words.iter().fold(false, |any, &word| any | (word == 0)) {
        present = (0..GROUP).fold(0, |bits, place| bits | u64::from(words[place] != 0) << place);
        count = present.count_ones() as usize;
        let mut left = present;
        for word in &mut words[..count] {
            (*word, left) = (u64::from_le_bytes(group[left.trailing_zeros() as usize % GROUP]), left & (left - 1));
        }
    }
    packed.extend(present.to_le_bytes());
    let words = &words[..count];
    let Some(base) = words.iter().copied().reduce(u64::min) else { return };
    let used = words.iter().fold(0, |used, word| used | (word - base));
    let shift = used.trailing_zeros() % u64::BITS;
    let width = u64::BITS - (used >> shift).leading_zeros();
    let width = if width > WIDEST_UNALIGNED { u64::BITS } else { width };

    let (mut offsets, mut pending, mut bit): (Offsets, _, _) = ([0; _], 0_u64, 0);
    for word in words {
        pending |= (word - base) >> shift << (bit % 8);
        offsets[bit as usize / 8..][..8].copy_from_slice(&pending.to_le_bytes());
        pending = pending.unbounded_shr((bit % 8 + width) / 8 * 8);
        bit += width;
    }
    packed.extend(base.to_le_bytes());
    packed.extend([shift as u8, width as u8]);
    packed.extend_from_slice(&offsets[..bit.div_ceil(8) as usize]);
}

/// Takes one group off the front of `packed`. `None` if that is malformed.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2+bmi1+bmi2"))]
pub(super) fn unpack(packed: &mut &[u8], words: &mut [u64; GROUP]) -> Option<()> {
    *words = [0; GROUP];
    let mut present = u64::from_le_bytes(take(packed)?);
    if present == 0 {
        return Some(());
    }
    let (base, [shift, width]) = (u64::from_le_bytes(take(packed)?), take(packed)?.map(u32::from));
    let mask = u64::MAX.unbounded_shr(u64::BITS.checked_sub(width).filter(|_| shift < u64::BITS)?);
    let (mut offsets, bytes): (Offsets, _) =
        ([0; _], packed.split_off(..(present.count_ones() * width).div_ceil(8) as usize)?);
    offsets[..bytes.len()].copy_from_slice(bytes);
    let word_at = |bit: u32| {
        let first = bit as usize / 8 % (GROUP * size_of::<u64>());
        let offset = u64::from_le_bytes(*offsets[first..].first_chunk().expect("a word is spare")) >> (bit % 8) & mask;
        base.wrapping_add(offset << shift)
    };
    if present == u64::MAX {
        (0..).zip(words).for_each(|(place, word)| *word = word_at(place * width));
        return Some(());
    }
    let mut bit = 0;
    while present != 0 {
        words[present.trailing_zeros() as usize] = word_at(bit);
        (present, bit) = (present & (present - 1), bit + width);
    }
    Some(())
}

#[inline(always)]
fn take<const N: usize>(packed: &mut &[u8]) -> Option<[u8; N]> {
    packed.split_off(..N)?.try_into().ok()
}
