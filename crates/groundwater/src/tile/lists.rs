//! What only some cells have. A list is one array for each field, in order of cell, and a cell may come any number of times.

use freewheel_numerics::{ArrayReader, ArrayWriter, Slab};

use super::difference::{Coder, follow};
use crate::terms::{Beyond, Extent, Term};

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
            $(pub $field: Slab<$Type>),+
        }

        impl $List {
            #[inline(always)]
            pub fn get(&self, at: usize) -> $Record {
                $Record { cell: self.cell[at], $($field: self.$field[at]),+ }
            }

            pub fn iter(&self) -> impl Iterator<Item = $Record> {
                let (cell, $($field),+) = (&*self.cell, $(&*self.$field),+);
                (0..cell.len()).map(move |at| $Record { cell: cell[at], $($field: $field[at]),+ })
            }

            pub fn write<'a>(&'a self, to: &mut ArrayWriter<'a>) {
                to.push(&self.cell)$(.push(&self.$field))+;
            }

            pub fn read(from: &mut ArrayReader) -> Option<Self> {
                let list = Self { cell: from.take()?, $($field: from.take()?),+ };
                list.is_whole().then_some(list)
            }

            fn is_whole(&self) -> bool {
                [$(self.$field.len()),+].iter().all(|&length| length == self.cell.len())
            }

            #[allow(dead_code, reason = "a forcing has its withdrawals whole")]
            pub(super) fn follow(&mut self, wanted: &Self, coder: &mut impl Coder) -> Option<()> {
                let places = coder.cells(&mut self.cell, &wanted.cell)?;
                $(follow(&mut self.$field, places.as_deref());
                coder.array(&mut self.$field, &wanted.$field)?;)+
                self.is_whole().then_some(())
            }
        }

        /// Those of one cell keep their order.
        impl From<Vec<$Record>> for $List {
            fn from(mut records: Vec<$Record>) -> Self {
                records.sort_by_key(|record| record.cell);
                Self {
                    cell: records.iter().map(|record| record.cell).collect(),
                    $($field: records.iter().map(|record| record.$field).collect()),+
                }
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
