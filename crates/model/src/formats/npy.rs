//! NumPy's `.npy` arrays (NEP 1): a short Python dictionary, then the elements.

use bytes::Bytes;

use super::numbers::{Kind, Numbers};
use crate::{
    Result,
    error::{ensure, invalid},
};

pub(super) const MAGIC: &[u8] = b"\x93NUMPY";

pub(super) struct Npy {
    pub shape: Vec<u64>,
    pub fortran_order: bool,
    /// The element type, such as `<f8`.
    descr: String,
    pub data: Bytes,
}

impl Npy {
    pub fn parse(bytes: Bytes) -> Result<Self> {
        ensure!(bytes.starts_with(MAGIC), "this is not a NumPy array; write it with numpy.save");
        Self::split(bytes).ok_or_else(|| invalid!("the array's header is cut short or damaged; write the file again"))
    }

    fn split(bytes: Bytes) -> Option<Self> {
        let (start, length) = match bytes[MAGIC.len()..] {
            [1, _, a, b, ..] => (10, u16::from_le_bytes([a, b]) as usize),
            [2 | 3, _, a, b, c, d, ..] => (12, u32::from_le_bytes([a, b, c, d]) as usize),
            _ => return None,
        };
        let header = std::str::from_utf8(bytes.get(start..start + length)?).ok()?.replace('"', "'");
        let after =
            |key: &str| Some(header.split_once(&format!("'{key}'"))?.1.trim_start().strip_prefix(':')?.trim_start());
        let shape = after("shape")?.strip_prefix('(')?.split_once(')')?.0;
        let lengths = shape.split(',').map(|length| length.trim().trim_end_matches('L'));
        Some(Self {
            shape: lengths
                .filter(|length| !length.is_empty())
                .map(|length| length.parse().ok())
                .collect::<Option<_>>()?,
            fortran_order: after("fortran_order")?.starts_with("True"),
            descr: match after("descr")?.strip_prefix('\'') {
                Some(quoted) => quoted.split_once('\'')?.0.into(),
                // A list of named fields.
                None => "record".into(),
            },
            data: bytes.slice(start + length..),
        })
    }

    /// The elements in the order that they are stored in.
    pub fn numbers(&self) -> Result<Numbers> {
        let (kind, width) = match self.descr.trim_start_matches(['<', '>', '|', '=']).as_bytes() {
            [b'f', width @ (b'4' | b'8')] => (Kind::Float, width),
            [b'i', width @ (b'1' | b'2' | b'4' | b'8')] => (Kind::Signed, width),
            [b'u' | b'b', width @ (b'1' | b'2' | b'4' | b'8')] => (Kind::Unsigned, width),
            [b'c', ..] => return Err(invalid!("the numbers are complex, and only real systems can be solved")),
            _ => return Err(invalid!("elements of type {:?} cannot be read; save them as float64", self.descr)),
        };
        let width = usize::from(width - b'0');
        let needed = self.shape.iter().fold(width as u64, |bytes, &length| bytes.saturating_mul(length));
        ensure!(
            needed <= self.data.len() as u64,
            "the file is cut short: an array of shape {:?} needs {needed} bytes, and there are {}; write or copy it again",
            self.shape,
            self.data.len()
        );
        Ok(Numbers { bytes: self.data.slice(..needed as usize), kind, width, big_endian: self.descr.starts_with('>') })
    }

    /// The elements with the last index running fastest.
    pub fn flattened(&self) -> Result<Numbers> {
        ensure!(
            !self.fortran_order || self.shape.iter().filter(|&&length| length > 1).count() <= 1,
            "the array of shape {:?} is in Fortran order; flatten it before saving it",
            self.shape
        );
        self.numbers()
    }
}

/// The bytes that come before the elements. Their number is a multiple of 64.
pub(super) fn header(descr: &str, shape: &[u64]) -> Vec<u8> {
    let shape: String = shape.iter().map(|length| format!("{length},")).collect();
    let dictionary = format!("{{'descr': '{descr}', 'fortran_order': False, 'shape': ({shape}), }}");
    let width = (dictionary.len() + 11).next_multiple_of(64) - 11;
    [MAGIC, &[1, 0], &(width as u16 + 1).to_le_bytes(), format!("{dictionary:width$}\n").as_bytes()].concat()
}
