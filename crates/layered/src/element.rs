//! The types of number that an array may hold.

use half::f16;
use zarrs::{
    array::{DataType, data_type},
    plugin::ExtensionName,
};

/// Each with its size in bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Element {
    Float(usize),
    Signed(usize),
    Unsigned(usize),
}

use Element::{Float, Signed, Unsigned};

/// With NumPy's name and Zarr's.
fn all() -> [(Element, &'static str, DataType); 12] {
    [
        (Float(8), "<f8", data_type::float64()),
        (Float(4), "<f4", data_type::float32()),
        (Float(2), "<f2", data_type::float16()),
        (Signed(8), "<i8", data_type::int64()),
        (Signed(4), "<i4", data_type::int32()),
        (Signed(2), "<i2", data_type::int16()),
        (Signed(1), "|i1", data_type::int8()),
        (Unsigned(8), "<u8", data_type::uint64()),
        (Unsigned(4), "<u4", data_type::uint32()),
        (Unsigned(2), "<u2", data_type::uint16()),
        (Unsigned(1), "|u1", data_type::uint8()),
        (Unsigned(1), "|b1", data_type::bool()),
    ]
}

impl Element {
    pub fn of_zarr(kind: &DataType) -> Option<Self> {
        all().into_iter().find(|(.., own)| own == kind).map(|(element, ..)| element)
    }

    pub fn of_numpy(name: &str) -> Option<Self> {
        all()
            .into_iter()
            .find(|(element, short, long)| {
                // A single byte has no order.
                let orders = if element.size() == 1 { "<=|>" } else { "<=|" };
                short[1..] == *name.strip_prefix(|it| orders.contains(it)).unwrap_or(name)
                    || long.name_v3().is_some_and(|long| long == name)
            })
            .map(|(element, ..)| element)
    }

    pub fn size(self) -> usize {
        let (Float(size) | Signed(size) | Unsigned(size)) = self;
        size
    }

    pub fn is_float(self) -> bool {
        matches!(self, Float(_))
    }

    pub fn with_sign(self, is_signed: bool) -> Self {
        match self {
            Float(_) => self,
            _ if is_signed => Signed(self.size()),
            _ => Unsigned(self.size()),
        }
    }

    /// What a number becomes in this type. Integers wrap round, as NumPy's do.
    pub fn nearest(self, number: f64) -> f64 {
        self.number(&self.bytes(number))
    }

    /// The one that these bytes begin with.
    pub fn number(self, bytes: &[u8]) -> f64 {
        let mut read = [0.0];
        self.read(bytes, &mut read);
        read[0]
    }

    /// The number is in the first [`Self::size`] of them.
    pub fn bytes(self, number: f64) -> [u8; 8] {
        let bits = match self {
            Float(2) => f16::from_f64(number).to_bits().into(),
            Float(4) => (number as f32).to_bits().into(),
            Float(_) => number.to_bits(),
            Signed(_) | Unsigned(_) => number as i128 as u64,
        };
        bits.to_le_bytes()
    }

    /// Reads as many numbers as there are bytes and room for.
    pub fn read(self, bytes: &[u8], numbers: &mut [f64]) {
        fn each<const N: usize>(bytes: &[u8], numbers: &mut [f64], number: impl Fn([u8; N]) -> f64) {
            numbers.iter_mut().zip(bytes.as_chunks().0).for_each(|(place, &bytes)| *place = number(bytes));
        }
        match self {
            Float(2) => each(bytes, numbers, |it| f16::from_le_bytes(it).into()),
            Float(4) => each(bytes, numbers, |it| f32::from_le_bytes(it).into()),
            Float(_) => each(bytes, numbers, f64::from_le_bytes),
            Signed(1) => each(bytes, numbers, |it| i8::from_le_bytes(it).into()),
            Signed(2) => each(bytes, numbers, |it| i16::from_le_bytes(it).into()),
            Signed(4) => each(bytes, numbers, |it| i32::from_le_bytes(it).into()),
            Signed(_) => each(bytes, numbers, |it| i64::from_le_bytes(it) as f64),
            Unsigned(1) => each(bytes, numbers, |it| u8::from_le_bytes(it).into()),
            Unsigned(2) => each(bytes, numbers, |it| u16::from_le_bytes(it).into()),
            Unsigned(4) => each(bytes, numbers, |it| u32::from_le_bytes(it).into()),
            Unsigned(_) => each(bytes, numbers, |it| u64::from_le_bytes(it) as f64),
        }
    }
}
