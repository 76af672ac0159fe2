//! How a tile differs from another of the same cells, in few bytes. A job's forcing says in this way what it changes.
//!
//! Each array is given by its length, and by the exclusive or with the other tile's, in groups of 64 numbers. A group has the bytes that
//! each of its numbers takes, the low bits that none of them needs, a bit for each number that differs, and those. A list first
//! says which records have gone and in which cells there are new ones, so that each of the others is held against its former self.

use bytemuck::Pod;
use freewheel_numerics::Slab;

use super::{Boundaries, Role, Stores, Tile, WaterTable};
use crate::Packed;

const GROUP: usize = 64;

/// One way through the arrays, which serves both to write a difference and to read one. Each call turns an array of the tile that
/// is known into the other tile's, and only the writer looks at what is `wanted`.
pub(super) trait Coder {
    const IS_WRITER: bool;

    /// Whether the next array differs. Only the writer asks whether it is the same.
    fn differs(&mut self, is_same: impl FnOnce() -> bool) -> Option<bool>;

    /// The writer returns no numbers, since it has them.
    fn change<T: Pod + Send>(&mut self, known: &[T], wanted: &[T]) -> Option<Vec<T>>;

    fn array<T: Pod + Send>(&mut self, known: &mut Slab<T>, wanted: &Slab<T>) -> Option<()> {
        if self.differs(|| std::ptr::eq(&**known, &**wanted) || known.bytes() == wanted.bytes())? {
            let numbers = self.change(known, wanted)?;
            *known = if Self::IS_WRITER { wanted.clone() } else { numbers.into() };
        }
        Some(())
    }

    fn packed(&mut self, known: &mut Packed, wanted: &Packed) -> Option<()> {
        if self.differs(|| known == wanted)? {
            let numbers =
                self.change(&known.whole(), &if Self::IS_WRITER { wanted.whole() } else { Default::default() })?;
            *known = if Self::IS_WRITER { wanted.clone() } else { numbers.into() };
        }
        Some(())
    }

    /// Returns each record's former place, which is past the end for a new one. With no places, all stay where they were.
    fn cells(&mut self, known: &mut Slab<u32>, wanted: &Slab<u32>) -> Option<Option<Vec<u32>>> {
        let (gone, new) = if known.bytes() == wanted.bytes() { Default::default() } else { unmatched(known, wanted) };
        let [mut places_gone, mut new_cells] = Default::default();
        self.array(&mut places_gone, &gone.into())?;
        self.array(&mut new_cells, &new.into())?;
        if places_gone.is_empty() && new_cells.is_empty() {
            return Some(None);
        }
        let mut gone = places_gone.iter().peekable();
        let kept = known.iter().copied().zip(0..).filter(|(_, place)| gone.next_if_eq(&place).is_none());
        let mut records = Vec::from_iter(kept.chain(new_cells.iter().map(|&cell| (cell, u32::MAX))));
        records.sort_by_key(|&(cell, _)| cell);
        *known = records.iter().map(|&(cell, _)| cell).collect();
        Some(Some(records.into_iter().map(|(_, place)| place).collect()))
    }
}

/// The places in the first of two sorted lists that the second lacks, and the cells of the second that the first lacks.
fn unmatched(known: &[u32], wanted: &[u32]) -> (Vec<u32>, Vec<u32>) {
    let (mut gone, mut new, mut wanted) = (Vec::new(), Vec::new(), wanted.iter().copied().peekable());
    for (place, cell) in (0..).zip(known) {
        new.extend(std::iter::from_fn(|| wanted.next_if(|other| other < cell)));
        gone.extend(wanted.next_if_eq(cell).is_none().then_some(place));
    }
    new.extend(wanted);
    (gone, new)
}

#[inline(always)]
fn bits<T: Pod>(number: T) -> u64 {
    let mut bytes = [0; 8];
    bytes[..size_of::<T>()].copy_from_slice(bytemuck::bytes_of(&number));
    u64::from_le_bytes(bytes)
}

impl Coder for Vec<u8> {
    const IS_WRITER: bool = true;

    fn differs(&mut self, is_same: impl FnOnce() -> bool) -> Option<bool> {
        let differs = !is_same();
        self.push(differs.into());
        Some(differs)
    }

    fn change<T: Pod + Send>(&mut self, known: &[T], wanted: &[T]) -> Option<Vec<T>> {
        self.extend((wanted.len() as u32).to_le_bytes());
        for (first, group) in (0..).step_by(GROUP).zip(wanted.chunks(GROUP)) {
            let mut changes = [0; GROUP];
            changes.iter_mut().zip(group).for_each(|(change, &number)| *change = bits(number));
            let former = known.get(first..).unwrap_or(&[]);
            changes[..group.len()].iter_mut().zip(former).for_each(|(change, &number)| *change ^= bits(number));
            let any = changes.iter().fold(0, |any, change| any | change);
            if any == 0 {
                self.push(0);
                continue;
            }
            let shift = any.trailing_zeros();
            let width = ((any >> shift).ilog2() / 8 + 1) as usize;
            self.extend([width as u8, shift as u8]);
            self.extend(changes.iter().rev().fold(0, |mask, &change| mask << 1 | u64::from(change != 0)).to_le_bytes());
            for change in changes.into_iter().filter(|&change| change != 0) {
                self.extend_from_slice(&(change >> shift).to_le_bytes());
                self.truncate(self.len() - 8 + width);
            }
        }
        Some(Vec::new())
    }
}

impl Coder for &[u8] {
    const IS_WRITER: bool = false;

    fn differs(&mut self, _: impl FnOnce() -> bool) -> Option<bool> {
        Some(*self.split_off_first()? != 0)
    }

    fn change<T: Pod + Send>(&mut self, known: &[T], _: &[T]) -> Option<Vec<T>> {
        let length = take(self, 4)? as usize;
        (length.div_ceil(GROUP) <= self.len()).then_some(())?;
        let mut numbers = known[..length.min(known.len())].to_vec();
        numbers.resize(length, T::zeroed());
        for group in numbers.chunks_mut(GROUP) {
            let width = take(self, 1).filter(|&width| width <= 8)? as usize;
            if width == 0 {
                continue;
            }
            let (shift, mut mask) = (take(self, 1).filter(|&shift| shift < 64)?, take(self, 8)?);
            while mask != 0 {
                let number = group.get_mut(mask.trailing_zeros() as usize)?;
                let changed = bits(*number) ^ take(self, width)? << shift;
                *number = bytemuck::pod_read_unaligned(&changed.to_le_bytes()[..size_of::<T>()]);
                mask &= mask - 1;
            }
        }
        Some(numbers)
    }
}

/// A number of 1 to 8 bytes.
#[inline(always)]
fn take(bytes: &mut &[u8], width: usize) -> Option<u64> {
    let ahead = bytes.first_chunk().map(|&word| u64::from_le_bytes(word) & u64::MAX >> (64 - 8 * width));
    let own = bytes.split_off(..width)?;
    Some(ahead.unwrap_or_else(|| own.iter().rev().fold(0, |number, &byte| number << 8 | u64::from(byte))))
}

/// A drain's floor is its stage, and would otherwise be stored twice. So such floors are coded as NaN, which no floor is.
fn follow_boundaries<C: Coder>(known: &mut Boundaries, wanted: &Boundaries, coder: &mut C) -> Option<()> {
    fn with_floors(list: &Boundaries, floor: impl Fn(f64, f64) -> f64) -> Boundaries {
        let mut floors = list.floor.whole().into_owned();
        floors.iter_mut().zip(&*list.stage.whole()).for_each(|(it, &stage)| *it = floor(*it, stage));
        Boundaries { floor: floors.into(), ..list.clone() }
    }
    let mark = |list| with_floors(list, |floor, stage| if bits(floor) == bits(stage) { f64::NAN } else { floor });
    let mut marked = mark(known);
    if C::IS_WRITER {
        return marked.follow(&mark(wanted), coder);
    }
    marked.follow(wanted, coder)?;
    let other = with_floors(&marked, |floor, stage| if floor.is_nan() { stage } else { floor });
    *known = if other.floor == known.floor { Boundaries { floor: known.floor.clone(), ..other } } else { other };
    Some(())
}

impl Tile {
    /// `None` unless the two have the same active cells and water tables, and both or neither store water.
    pub fn difference_to(&self, other: &Self) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        self.has_cells_of(other).then(|| self.clone().follow(other, &mut bytes))??;
        Some(bytes)
    }

    /// The other tile, which shares every array that is the same. It must be [checked](Self::check_against).
    pub fn with_difference(&self, mut bytes: &[u8]) -> Option<Self> {
        let mut other = self.clone();
        other.follow(self, &mut bytes)?;
        (bytes.is_empty() && self.has_cells_of(&other)).then_some(other)
    }

    fn has_cells_of(&self, other: &Self) -> bool {
        let place = |role: &u8| (*role).min(Role::Fixed as u8);
        let pairs = self.roles.iter().zip(&*other.roles);
        self.columns == other.columns
            && self.roles.len() == other.roles.len()
            && pairs.fold(true, |all, (one, other)| all & (place(one) == place(other)))
            && self.tables.iter().map(|it| it.layer).eq(other.tables.iter().map(|it| it.layer))
            && (self.is_upstream, self.storage.is_some()) == (other.is_upstream, other.storage.is_some())
    }

    fn follow(&mut self, wanted: &Self, coder: &mut impl Coder) -> Option<()> {
        coder.array(&mut self.roles, &wanted.roles)?;
        coder.packed(&mut self.east, &wanted.east)?;
        coder.packed(&mut self.south, &wanted.south)?;
        coder.packed(&mut self.below, &wanted.below)?;
        for (table, wanted) in self.tables.iter_mut().zip(&wanted.tables) {
            let WaterTable { layer: _, bottom, thickness, half_x, half_y, wall_east, wall_south, pores } = table;
            let is_isotropic = half_x == half_y;
            coder.packed(bottom, &wanted.bottom)?;
            coder.packed(thickness, &wanted.thickness)?;
            coder.packed(half_x, &wanted.half_x)?;
            if is_isotropic {
                half_y.clone_from(half_x);
            }
            coder.packed(half_y, &wanted.half_y)?;
            coder.array(wall_east, &wanted.wall_east)?;
            coder.array(wall_south, &wanted.wall_south)?;
            coder.array(pores, &wanted.pores)?;
        }
        self.held.follow(&wanted.held, coder)?;
        self.leaks.follow(&wanted.leaks, coder)?;
        follow_boundaries(&mut self.boundaries, &wanted.boundaries, coder)?;
        self.evapotranspiration.follow(&wanted.evapotranspiration, coder)?;
        self.supports.follow(&wanted.supports, coder)?;
        self.fixed_faces.follow(&wanted.fixed_faces, coder)?;
        for (Stores { elastic, datum }, wanted) in self.storage.iter_mut().zip(&wanted.storage) {
            coder.array(elastic, &wanted.elastic)?;
            coder.array(datum, &wanted.datum)?;
        }
        Some(())
    }

    /// The tile of a time step that is so many times shorter.
    pub fn quickened(mut self, pace: f64) -> Self {
        let scale = |numbers: &mut Slab<f64>| *numbers = numbers.iter().map(|number| number * pace).collect();
        if let Some(Stores { elastic, datum }) = self.storage.as_mut().filter(|_| pace != 1.0) {
            scale(elastic);
            self.tables.iter_mut().for_each(|table| scale(&mut table.pores));
            let is_volume = self.roles.iter().map(|&role| role == Role::Convertible as u8);
            *datum =
                datum.iter().zip(is_volume).map(|(&it, is_volume)| if is_volume { it * pace } else { it }).collect();
        }
        self
    }
}
