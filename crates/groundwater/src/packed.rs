//! Arrays of float64 that take less memory where they can, and give back the very same bits.
//!
//! Real models have layers that are absent from most columns, and most of their numbers come as float32. So a [`Packed`] array leaves
//! out the [`Pages`] that hold nothing but one *filler*, and keeps float32 if no number loses a bit by that.

use std::{borrow::Cow, ops::Range};

use freewheel_numerics::{ArrayReader, ArrayWriter, Slab, prefetch};
use multiversion::multiversion;

/// Of numbers. Each costs 4 bytes, kept or not.
pub const PAGE: usize = 16;
/// Pages are left out only if more than one in so many can be, since a row with a gap must be copied to be read.
const WORTH_PAGING: usize = 3;
/// A NaN, which no stored array has. It begins one that is not plain.
const MARK: u64 = u64::from_le_bytes(*b"PACKED\xff\x7f");

/// Which pages of an array are kept. By default all are.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Pages {
    /// How many numbers are kept before each page, and then before the next if there were one.
    starts: Slab<u32>,
}

impl Pages {
    pub fn new(are_kept: &[bool]) -> Self {
        if !are_kept.contains(&false) {
            return Self::default();
        }
        let ends = are_kept.iter().scan(0, |end, &is_kept| {
            *end += u32::from(is_kept) * PAGE as u32;
            Some(*end)
        });
        Self { starts: std::iter::once(0).chain(ends).collect() }
    }

    /// Where a number lies among those that are kept, if it is.
    #[inline(always)]
    pub fn place(&self, index: usize) -> Option<usize> {
        match self.starts.get(index / PAGE..index / PAGE + 2) {
            Some(&[start, end]) => (start != end).then_some(start as usize + index % PAGE),
            _ => Some(index),
        }
    }

    /// How many numbers before this one are kept. It may be the array's end.
    #[inline(always)]
    pub fn before(&self, index: usize) -> usize {
        match self.starts.get(index / PAGE..) {
            Some(&[start, end, ..]) if start != end => start as usize + index % PAGE,
            Some(&[start, ..]) => start as usize,
            _ => index,
        }
    }

    /// Where those of a range lie that are kept.
    #[inline(always)]
    pub fn places(&self, range: &Range<usize>) -> Range<usize> {
        self.before(range.start)..self.before(range.end)
    }

    /// The longest parts of a range that are kept whole, each with its first place.
    #[inline]
    pub fn spans(&self, Range { mut start, end }: Range<usize>) -> impl Iterator<Item = (Range<usize>, usize)> {
        let (starts, mut places) = (&*self.starts, self.places(&(start..end)));
        let next_page = move |index: usize, is_kept: bool| {
            let pages = starts[index / PAGE..].windows(2).take_while(|it| (it[0] != it[1]) != is_kept);
            index.max((index / PAGE + pages.take((end - index).div_ceil(PAGE) + 1).count()) * PAGE).min(end)
        };
        std::iter::from_fn(move || {
            let span = match places.len() {
                0 => return None,
                kept if kept == end - start => start..end,
                _ => Some(next_page(start, true)).map(|first| first..next_page(first, false))?,
            };
            (start, places.start) = (span.end, places.start + span.len());
            Some((span.clone(), places.start - span.len()))
        })
    }
}

/// A shared, immutable array. Two are equal if their numbers have the same bits, however they are kept.
#[derive(Clone, Debug, Default)]
pub struct Packed {
    /// [`MARK`], the length and the filler's bits, as they are stored.
    header: [u64; 3],
    pages: Pages,
    /// The numbers that are kept, in one of these: all as they are, or some of them, or as float32.
    plain: Slab<f64>,
    wide: Slab<f64>,
    narrow: Slab<f32>,
}

impl Packed {
    pub fn filled(filler: f64, length: usize) -> Self {
        let pages = Pages::new(&vec![false; length.div_ceil(PAGE)]);
        Self { header: [MARK, length as u64, filler.to_bits()], pages, ..Self::default() }
    }

    pub fn of_narrow(numbers: Vec<f32>) -> Self {
        Self { header: [MARK, numbers.len() as u64, 0], narrow: numbers.into(), ..Self::default() }
    }

    #[inline(always)]
    pub fn len(&self) -> usize {
        self.header[1] as usize
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    #[inline(always)]
    fn filler(&self) -> f64 {
        f64::from_bits(self.header[2])
    }

    #[inline(always)]
    pub fn at(&self, index: usize) -> f64 {
        self.get(index).expect("the index is within the array")
    }

    #[inline(always)]
    pub fn get(&self, index: usize) -> Option<f64> {
        if let Some(&number) = self.plain.get(index) {
            return Some(number);
        } else if self.narrow.len() == self.len() {
            return self.narrow.get(index).map(|&number| number.into());
        } else if index >= self.len() {
            return None;
        }
        let Some(place) = self.pages.place(index) else { return Some(self.filler()) };
        Some(match self.wide.get(place) {
            Some(&number) => number,
            None => self.narrow[place].into(),
        })
    }

    /// Those that are kept as float64.
    #[inline(always)]
    fn doubles(&self) -> &[f64] {
        if self.plain.is_empty() { &self.wide } else { &self.plain }
    }

    fn is_plain(&self) -> bool {
        self.plain.len() == self.len()
    }

    fn of_plain(plain: Slab<f64>) -> Self {
        Self { header: [MARK, plain.len() as u64, 0], plain, ..Self::default() }
    }

    pub fn iter(&self) -> impl Iterator<Item = f64> + Clone {
        (0..self.len()).map(
            #[inline(always)]
            |index| self.at(index),
        )
    }

    /// Whether a test holds for every number. It never stops early, so that it vectorises.
    #[inline(always)]
    pub fn all(&self, holds: impl Fn(f64) -> bool) -> bool {
        let of_gaps = self.doubles().len() + self.narrow.len() == self.len() || holds(self.filler());
        let of_wide = self.doubles().iter().fold(of_gaps, |all, &number| all & holds(number));
        self.narrow.iter().fold(of_wide, |all, &number| all & holds(number.into()))
    }

    /// Some numbers where they lie, if that is as float64 with no gap.
    #[inline]
    fn in_place(&self, range: &Range<usize>) -> Option<&[f64]> {
        assert!(range.end <= self.len(), "the range is within the array");
        self.doubles().get(self.pages.places(range)).filter(|kept| kept.len() == range.len())
    }

    /// Some numbers: where they lie, or else in the `room`.
    #[inline]
    pub fn read<'a>(&'a self, range: Range<usize>, room: &'a mut Vec<f64>) -> &'a [f64] {
        self.in_place(&range).unwrap_or_else(|| {
            room.resize(room.len().max(range.len()), 0.0);
            self.copy_to(range.start, &mut room[..range.len()]);
            &room[..range.len()]
        })
    }

    /// The same, in new memory if they need any.
    pub fn part(&self, range: Range<usize>) -> Cow<'_, [f64]> {
        self.in_place(&range).map_or_else(
            || {
                let mut numbers = vec![0.0; range.len()];
                self.copy_to(range.start, &mut numbers);
                numbers.into()
            },
            Cow::Borrowed,
        )
    }

    pub fn whole(&self) -> Cow<'_, [f64]> {
        self.part(0..self.len())
    }

    /// The same numbers, kept as they are.
    pub fn unpacked(&self) -> Self {
        Self::of_plain(self.to_slab())
    }

    pub fn to_slab(&self) -> Slab<f64> {
        if self.is_plain() { self.plain.clone() } else { self.whole().into_owned().into() }
    }

    /// Fills `to` with the numbers from the `first` on.
    pub fn copy_to(&self, first: usize, to: &mut [f64]) {
        #[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+avx512bw", "x86_64+avx2"))]
        fn widen(to: &mut [f64], from: &[f32]) {
            to.iter_mut().zip(from).for_each(|(to, &from)| *to = from.into());
        }
        assert!(first + to.len() <= self.len(), "the range is within the array");
        let mut done = 0;
        for (span, place) in self.pages.spans(first..first + to.len()) {
            let (gap, rest) = to[done..span.end - first].split_at_mut(span.start - first - done);
            gap.fill(self.filler());
            match self.doubles().get(place..place + rest.len()) {
                Some(kept) => rest.copy_from_slice(kept),
                None => widen(rest, &self.narrow[place..]),
            }
            done = span.end - first;
        }
        to[done..].fill(self.filler());
    }

    /// Subtracts some numbers from as many others.
    pub fn take_from(&self, others: &mut [f64], range: Range<usize>) {
        #[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+avx512bw", "x86_64+avx2"))]
        fn subtract<T: Copy + Into<f64>>(others: &mut [f64], numbers: &[T]) {
            others.iter_mut().zip(numbers).for_each(|(other, &number)| *other -= number.into());
        }
        match self.narrow.get(self.pages.places(&range)).filter(|kept| kept.len() == range.len()) {
            Some(kept) => subtract(others, kept),
            None => subtract(others, &self.part(range)),
        }
    }

    /// Sets `to` to the numbers at some indices. That is several times quicker than asking for each.
    pub fn gather(&self, indices: &[u32], to: &mut Vec<f64>) {
        fn from<T: Copy + Into<f64>>(kept: &[T], starts: &[u32], filler: f64, indices: &[u32], to: &mut Vec<f64>) {
            let indices = indices.iter().map(|&index| index as usize);
            if starts.is_empty() {
                return to.extend(indices.map(|index| kept[index].into()));
            }
            to.extend(indices.map(|index| match starts[index / PAGE..index / PAGE + 2] {
                [start, end] if start != end => kept[start as usize + index % PAGE].into(),
                _ => filler,
            }));
        }
        to.clear();
        match self.narrow.is_empty() {
            true => from(self.doubles(), &self.pages.starts, self.filler(), indices, to),
            false => from(&self.narrow, &self.pages.starts, self.filler(), indices, to),
        }
    }

    /// The memory that holds whatever of a range is within the array.
    #[inline]
    pub fn memory_of(&self, range: &Range<usize>) -> &[u8] {
        let places = self.pages.places(&(range.start.min(self.len())..range.end.min(self.len())));
        match self.doubles().get(places.clone()) {
            Some(kept) => bytemuck::cast_slice(kept),
            None => bytemuck::cast_slice(&self.narrow[places]),
        }
    }

    /// Starts to fetch a number into the cache.
    #[inline(always)]
    pub fn prefetch(&self, index: usize) {
        let place = self.pages.before(index);
        match self.narrow.is_empty() {
            true => prefetch(self.doubles().as_ptr().wrapping_add(place)),
            false => prefetch(self.narrow.as_ptr().wrapping_add(place)),
        }
    }

    /// Whether both are the same array in memory.
    pub fn is(&self, other: &Self) -> bool {
        let places = |it: &Self| {
            [it.pages.starts.bytes(), it.plain.bytes(), it.wide.bytes(), it.narrow.bytes()]
                .map(|it| (it.first().map(|_| it.as_ptr()), it.len()))
        };
        self.header == other.header && places(self) == places(other)
    }

    /// A plain one is stored as any other array is, which is all that formats up to 11 have.
    pub fn write<'a>(&'a self, to: &mut ArrayWriter<'a>) {
        if self.is_plain() {
            to.push(&self.plain);
        } else {
            to.push(&self.header).push(&self.pages.starts).push(&self.wide).push(&self.narrow);
        }
    }

    pub fn take(from: &mut ArrayReader) -> Option<Self> {
        let first = from.take::<f64>()?;
        let &[MARK, length, filler] = bytemuck::cast_slice(&first) else {
            return Some(Self::of_plain(first));
        };
        let (pages, wide, narrow) = (Pages { starts: from.take()? }, from.take::<f64>()?, from.take::<f32>()?);
        let (starts, count) = (&*pages.starts, u32::try_from(length).ok()? as usize);
        let is_paged = starts.len() == count.div_ceil(PAGE) + 1
            && starts[0] == 0
            && starts.windows(2).all(|it| [Some(0), Some(PAGE as u32)].contains(&it[1].checked_sub(it[0])));
        let is_sound = (starts.is_empty() || is_paged)
            && [[pages.before(count), 0], [0, pages.before(count)]].contains(&[wide.len(), narrow.len()])
            && wide.len() != count;
        is_sound.then_some(Self { header: [MARK, length, filler], pages, wide, narrow, ..Self::default() })
    }
}

impl From<Vec<f64>> for Packed {
    fn from(mut numbers: Vec<f64>) -> Self {
        let (length, (filler, pages)) = (numbers.len(), leave_out(&mut numbers));
        let header = [MARK, length as u64, filler];
        let fits = |all: bool, &number: &f64| all & (f64::from(number as f32).to_bits() == number.to_bits());
        if numbers.len() >= PAGE && numbers.chunks(256).all(|some| some.iter().fold(true, fits)) {
            let narrow = numbers.iter().map(|&number| number as f32).collect();
            return Self { header, pages, narrow, ..Self::default() };
        } else if numbers.len() == length {
            return Self::of_plain(numbers.into());
        }
        numbers.shrink_to_fit();
        Self { header, pages, wide: numbers.into(), ..Self::default() }
    }
}

/// Takes the pages of one number out of an array, if that is worth while. Returns that number's bits, and the pages that are left.
fn leave_out(numbers: &mut Vec<f64>) -> (u64, Pages) {
    let is_all = |page: &[f64], bits: u64| {
        page[0].to_bits() == bits && page.iter().fold(0, |any, number| any | (number.to_bits() ^ bits)) == 0
    };
    let even = numbers.chunks_exact(PAGE).filter(|page| page[0].to_bits() == page[PAGE - 1].to_bits());
    // The commonest, if it has a majority (Boyer and Moore, 1991).
    let (filler, _) = even.map(|page| page[0].to_bits()).fold((0, 0_usize), |(leader, lead), bits| match lead {
        0 => (bits, 1),
        _ => (leader, if bits == leader { lead + 1 } else { lead - 1 }),
    });
    let are_kept = Vec::from_iter(numbers.chunks(PAGE).map(|page| !is_all(page, filler)));
    if numbers.len() < PAGE || are_kept.iter().filter(|&&it| !it).count() * WORTH_PAGING <= are_kept.len() {
        return (0, Pages::default());
    }
    let pages = Pages::new(&are_kept);
    pages.spans(0..numbers.len()).for_each(|(span, place)| numbers.copy_within(span, place));
    numbers.truncate(pages.before(numbers.len()));
    (filler, pages)
}

impl FromIterator<f64> for Packed {
    fn from_iter<I: IntoIterator<Item = f64>>(numbers: I) -> Self {
        Vec::from_iter(numbers).into()
    }
}

impl PartialEq for Packed {
    fn eq(&self, other: &Self) -> bool {
        let (mut rooms, length) = ([Vec::new(), Vec::new()], self.len());
        let are_same = |first: usize| {
            let ([ours, theirs], range) = (&mut rooms, first..length.min(first + 1024));
            bytemuck::cast_slice::<_, u64>(self.read(range.clone(), ours))
                == bytemuck::cast_slice::<_, u64>(other.read(range, theirs))
        };
        length == other.len() && (self.is(other) || (0..length).step_by(1024).all(are_same))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plain, narrow, paged, both, and nothing but filler, at lengths that end within a page and with it.
    fn specimens() -> impl Iterator<Item = Vec<f64>> {
        let kinds: [fn(usize) -> f64; 5] = [
            |k| 0.1 * k as f64,
            |k| -(k as f64),
            |k| if k % 70 < 50 { f64::NEG_INFINITY } else { 0.1 * k as f64 },
            |k| if k % 90 > 20 { 0.1 } else { k as f64 },
            |_| -0.0,
        ];
        [0, 3, 16, 160, 203].into_iter().flat_map(move |length| kinds.map(|kind| (0..length).map(kind).collect()))
    }

    fn bits(numbers: &[f64]) -> &[u64] {
        bytemuck::cast_slice(numbers)
    }

    fn stored(packed: &Packed) -> bytes::Bytes {
        let mut to = ArrayWriter::default();
        packed.write(&mut to);
        to.after([0; 8]).slice(8..)
    }

    #[test]
    fn every_part_has_the_bits_that_were_given() {
        for numbers in specimens() {
            let packed = Packed::take(&mut ArrayReader(stored(&numbers.clone().into()))).unwrap();
            assert_eq!(bits(&Vec::from_iter(packed.iter())), bits(&numbers));
            let (backwards, mut gathered) = (Vec::from_iter((0..numbers.len() as u32).rev()), vec![7.0]);
            packed.gather(&backwards, &mut gathered);
            assert!(bits(&gathered).iter().rev().eq(bits(&numbers)));
            assert_eq!(packed.all(f64::is_finite), numbers.iter().all(|it| it.is_finite()));
            for (start, end) in (0..=numbers.len()).flat_map(|end| (0..=end).map(move |start| (start, end))) {
                assert_eq!(bits(packed.read(start..end, &mut vec![7.0; 5])), bits(&numbers[start..end]));
                let mut others = vec![3.0; end - start];
                packed.take_from(&mut others, start..end);
                assert!(others.iter().zip(&numbers[start..]).all(|(&other, number)| other == 3.0 - number));
            }
        }
    }

    #[test]
    fn a_plain_array_of_an_older_format_is_equal_to_its_packed_form_and_is_stored_as_it_was() {
        for numbers in specimens() {
            let plain = ArrayWriter::default().push(&numbers).after([0; 8]).slice(8..);
            let old = Packed::take(&mut ArrayReader(plain.clone())).unwrap();
            assert!(stored(&old) == plain && old == Packed::from(numbers.clone()));
            assert!(numbers.is_empty() || old != numbers.iter().map(|it| -it).collect());
        }
    }

    #[test]
    fn absent_cells_take_next_to_nothing_and_float32_takes_half() {
        let size = |number: fn(usize) -> f64| stored(&(0..16_000).map(number).collect()).len().div_ceil(1000);
        assert_eq!([size(|k| 0.1 * k as f64), size(|k| k as f64), size(|_| 0.1)], [129, 65, 5]);
    }

    #[test]
    fn a_damaged_one_is_refused_or_can_be_read_whole() {
        for bytes in specimens().map(|numbers| stored(&numbers.into())) {
            for (at, change) in (0..bytes.len().min(120)).flat_map(|at| [(at, 1), (at, 16)]) {
                let mut damaged = bytes.to_vec();
                damaged[at] ^= change;
                if let Some(packed) = Packed::take(&mut ArrayReader(damaged.into())) {
                    assert_eq!(bits(&Vec::from_iter(packed.iter())), bits(&packed.whole()));
                }
            }
        }
    }
}
