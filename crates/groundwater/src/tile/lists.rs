//! What only some cells have. A list is one array for each field, in order of cell, and a cell may come any number of times.

use std::{borrow::Cow, ops::Range};

use bytemuck::Pod;
use freewheel_numerics::{ArrayReader, ArrayWriter, Slab};

use super::difference::Coder;
use crate::{
    Packed,
    terms::{Beyond, Extent, Term},
};

/// A type that a list has a field of.
pub trait Number {
    type Array;
}

impl Number for f64 {
    type Array = Packed;
}

impl Number for u16 {
    type Array = Slab<u16>;
}

impl Number for u8 {
    type Array = Slab<u8>;
}

/// The array of one of a list's fields.
trait Field<T: Copy + Default>: FromIterator<T> + From<Vec<T>> {
    fn values(&self) -> Cow<'_, [T]>;
    fn value(&self, at: usize) -> Option<T>;
    fn store<'a>(&'a self, to: &mut ArrayWriter<'a>);
    fn open(from: &mut ArrayReader) -> Option<Self>;
    fn unpack(&mut self) {}
    fn code(&mut self, wanted: &Self, coder: &mut impl Coder) -> Option<()>;

    fn spliced<R>(&self, splice: &Splice<R>, field: impl Fn(&R) -> T) -> Self {
        let (old, mut new, mut done) = (self.values(), splice.records.iter().map(field), 0);
        let mut values = Vec::with_capacity(old.len() + splice.records.len());
        for (gone, count) in &splice.places {
            values.extend_from_slice(&old[done..gone.start]);
            values.extend(new.by_ref().take(*count));
            done = gone.end;
        }
        values.extend_from_slice(&old[done..]);
        values.shrink_to_fit();
        values.into()
    }

    /// Moves it to its records' new [places](Coder::cells).
    fn rearrange(&mut self, places: Option<&[u32]>) {
        if let Some(places) = places {
            *self = places.iter().map(|&place| self.value(place as usize).unwrap_or_default()).collect();
        }
    }
}

impl<T: Pod + Send + Default> Field<T> for Slab<T> {
    fn values(&self) -> Cow<'_, [T]> {
        Cow::Borrowed(self)
    }

    #[inline(always)]
    fn value(&self, at: usize) -> Option<T> {
        self.get(at).copied()
    }

    fn store<'a>(&'a self, to: &mut ArrayWriter<'a>) {
        to.push(self);
    }

    fn open(from: &mut ArrayReader) -> Option<Self> {
        from.take()
    }

    fn code(&mut self, wanted: &Self, coder: &mut impl Coder) -> Option<()> {
        coder.array(self, wanted)
    }
}

impl Field<f64> for Packed {
    fn values(&self) -> Cow<'_, [f64]> {
        self.whole()
    }

    #[inline(always)]
    fn value(&self, at: usize) -> Option<f64> {
        self.get(at)
    }

    fn store<'a>(&'a self, to: &mut ArrayWriter<'a>) {
        self.write(to);
    }

    fn open(from: &mut ArrayReader) -> Option<Self> {
        Self::take(from)
    }

    fn unpack(&mut self) {
        *self = self.unpacked();
    }

    fn code(&mut self, wanted: &Self, coder: &mut impl Coder) -> Option<()> {
        coder.packed(self, wanted)
    }
}

/// Records that take the places of some of a list's.
pub(super) struct Splice<R> {
    /// In order: the places that go, and how many records come there.
    places: Vec<(Range<usize>, usize)>,
    records: Vec<R>,
}

impl<R: Copy> Splice<R> {
    pub fn new() -> Self {
        Self { places: Vec::new(), records: Vec::new() }
    }

    #[inline]
    pub fn replace(&mut self, gone: Range<usize>, records: &[R]) {
        match self.places.last_mut() {
            _ if gone.is_empty() && records.is_empty() => {}
            Some((last, count)) if last.end == gone.start => (last.end, *count) = (gone.end, *count + records.len()),
            _ => self.places.push((gone, records.len())),
        }
        self.records.extend_from_slice(records);
    }
}

/// The runs of some records that lie in one layer each, from the top layer down.
fn by_layer<R>(mut records: &[R], columns: usize, cell: impl Fn(&R) -> usize) -> Vec<&[R]> {
    let (mut pieces, layer) = (Vec::new(), |piece: &[R]| cell(&piece[0]) / columns);
    while !records.is_empty() {
        let cells = layer(records) * columns..(layer(records) + 1) * columns;
        pieces.extend(records.split_off(..records.iter().take_while(|it| cells.contains(&cell(it))).count()));
    }
    pieces.sort_by_key(|piece| layer(piece));
    pieces
}

fn gather<R, T>(pieces: &[&[R]], field: impl Fn(&R) -> T) -> Vec<T> {
    let mut values = Vec::with_capacity(pieces.iter().map(|piece| piece.len()).sum());
    pieces.iter().for_each(|piece| values.extend(piece.iter().map(&field)));
    values
}

/// Declares a record, and the list of such records.
macro_rules! list {
    ($(#[$doc:meta])* $List:ident of $Record:ident { $($(#[$field_doc:meta])* $field:ident: $Type:ty),+ $(,)? }) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, PartialEq)]
        pub struct $Record {
            pub cell: u32,
            $($(#[$field_doc])* pub $field: $Type),+
        }

        #[doc = concat!("A list of [`", stringify!($Record), "`].")]
        #[derive(Clone, Debug, Default, PartialEq)]
        pub struct $List {
            pub cell: Slab<u32>,
            $(pub $field: <$Type as Number>::Array),+
        }

        impl $List {
            #[inline(always)]
            pub fn get(&self, at: usize) -> $Record {
                $Record { cell: self.cell[at], $($field: self.$field.value(at).unwrap_or_default()),+ }
            }

            pub fn iter(&self) -> impl Iterator<Item = $Record> {
                (0..self.cell.len()).map(#[inline(always)] |at| self.get(at))
            }

            pub fn write<'a>(&'a self, to: &mut ArrayWriter<'a>) {
                to.push(&self.cell);
                $(self.$field.store(to);)+
            }

            pub fn read(from: &mut ArrayReader) -> Option<Self> {
                let list = Self { cell: from.take()?, $($field: Field::open(from)?),+ };
                list.is_whole().then_some(list)
            }

            pub fn unpacked(mut self) -> Self {
                $(self.$field.unpack();)+
                self
            }

            fn is_whole(&self) -> bool {
                [$(self.$field.len()),+].iter().all(|&length| length == self.cell.len())
            }

            #[allow(dead_code, reason = "a forcing has its withdrawals whole")]
            pub(super) fn follow(&mut self, wanted: &Self, coder: &mut impl Coder) -> Option<()> {
                let places = coder.cells(&mut self.cell, &wanted.cell)?;
                $(self.$field.rearrange(places.as_deref());
                self.$field.code(&wanted.$field, coder)?;)+
                self.is_whole().then_some(())
            }
        }

        /// Those of one cell keep their order.
        impl From<Vec<$Record>> for $List {
            fn from(mut records: Vec<$Record>) -> Self {
                records.sort_by_key(|record| record.cell);
                Self::of_pieces(&[&records])
            }
        }

        impl $List {
            /// Of records that are in order within each layer of so many columns, however the layers alternate.
            #[allow(dead_code, reason = "a forcing has its withdrawals whole")]
            pub(super) fn in_layers(records: Vec<$Record>, columns: usize) -> Self {
                Self::of_pieces(&by_layer(&records, columns, |record| record.cell as usize))
            }

            #[allow(dead_code, reason = "only boundaries are relisted")]
            pub(super) fn spliced(&self, splice: &Splice<$Record>) -> Self {
                if splice.places.is_empty() {
                    return self.clone();
                }
                Self { cell: self.cell.spliced(splice, |it| it.cell), $($field: self.$field.spliced(splice, |it| it.$field)),+ }
            }

            fn of_pieces(pieces: &[&[$Record]]) -> Self {
                Self { cell: gather(pieces, |it| it.cell).into(), $($field: gather(pieces, |it| it.$field).into()),+ }
            }
        }
    };
}

list! {
    /// A cell whose equation is `weight · h = b`, where the model's own `b` is `weight · head`.
    HeldCells of HeldCell { weight: f64, head: f64 }
}

list! {
    /// A river, a drain, a general head, or a face to a fixed head that no water table changes.
    Boundaries of Boundary {
        conductance: f64,
        stage: f64,
        /// −∞ if it never switches off.
        floor: f64,
        /// An [`Exchange`](crate::Exchange).
        exchange: u8,
        /// Which of the model's systems of that exchange it belongs to.
        system: u16,
    }
}

list! {
    /// See [`Term::Evapotranspiration`].
    Evapotranspirations of Evapotranspiration { rate: f64, surface: f64, depth: f64 }
}

list! {
    /// See [`Term::Support`].
    Supports of Support { conductance: f64, level: f64 }
}

list! {
    /// A side that follows the water table, and leads to a fixed head. See [`Term::Face`] and [`Term::Upstream`].
    FixedFaces of FixedFace {
        head: f64,
        /// This and the next are the fixed cell's.
        bottom: f64,
        thickness: f64,
        /// With both cells wet through.
        conductance: f64,
        near: f64,
        far: f64,
        wall: f64,
    }
}

list! {
    /// What a well or negative recharge takes from a convertible cell. See [`Term::Well`].
    Withdrawals of Withdrawal {
        rate: f64,
        /// An [`Exchange`](crate::Exchange).
        exchange: u8,
    }
}

impl Boundary {
    #[inline(always)]
    pub fn term(self) -> Term {
        let Self { conductance, stage, floor, exchange, .. } = self;
        Term::Boundary { conductance, stage, floor, label: exchange.into() }
    }
}

impl Evapotranspiration {
    #[inline(always)]
    pub fn term(self) -> Term {
        Term::Evapotranspiration { rate: self.rate, surface: self.surface, depth: self.depth }
    }
}

impl Support {
    #[inline(always)]
    pub fn term(self) -> Term {
        Term::Support { conductance: self.conductance, level: self.level }
    }
}

impl FixedFace {
    #[inline(always)]
    pub fn term(self, is_upstream: bool) -> Term {
        let Self { head, bottom, thickness, conductance, near, far, wall, .. } = self;
        let (beyond, extent) = (Beyond::Fixed(head), Extent::new(bottom, thickness));
        if is_upstream {
            Term::Upstream { beyond, extent, conductance }
        } else {
            Term::Face { beyond, extent, near, far, wall }
        }
    }
}

impl Withdrawal {
    #[inline(always)]
    pub fn term(self) -> Term {
        Term::Well { rate: self.rate }
    }
}
