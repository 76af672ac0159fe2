//! Arrays in whatever number type a file has.

use bytes::Bytes;

use crate::{
    Result,
    error::ensure,
    storage::{Array, tabulate},
};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Kind {
    Float,
    Signed,
    Unsigned,
}

#[derive(Clone)]
pub(crate) struct Numbers {
    pub bytes: Bytes,
    pub kind: Kind,
    /// 1, 2, 4 or 8 bytes, and 4 or 8 for floats.
    pub width: usize,
    pub big_endian: bool,
}

impl From<Array<f64>> for Numbers {
    fn from(values: Array<f64>) -> Self {
        Self { bytes: values.bytes().clone(), kind: Kind::Float, width: 8, big_endian: false }
    }
}

impl From<Array<u32>> for Numbers {
    fn from(indices: Array<u32>) -> Self {
        Self { bytes: indices.bytes().clone(), kind: Kind::Unsigned, width: 4, big_endian: false }
    }
}

impl Numbers {
    pub fn len(&self) -> usize {
        self.bytes.len() / self.width
    }

    #[inline(always)]
    fn bits(&self, at: usize) -> u64 {
        let bytes = &self.bytes[at * self.width..];
        let bits = match self.width {
            8 => bytemuck::pod_read_unaligned(&bytes[..8]),
            4 => bytemuck::pod_read_unaligned::<u32>(&bytes[..4]).into(),
            2 => bytemuck::pod_read_unaligned::<u16>(&bytes[..2]).into(),
            _ => bytes[0].into(),
        };
        if self.big_endian { u64::swap_bytes(bits) >> (64 - 8 * self.width) } else { bits }
    }

    /// A negative integer comes out too large to be any index.
    #[inline]
    pub fn integer(&self, at: usize) -> u64 {
        let unused = if self.kind == Kind::Signed { 64 - 8 * self.width } else { 0 };
        ((self.bits(at) << unused) as i64 >> unused) as u64
    }

    #[inline]
    pub fn value(&self, at: usize) -> f64 {
        match self.kind {
            Kind::Float if self.width == 8 => f64::from_bits(self.bits(at)),
            Kind::Float => f32::from_bits(self.bits(at) as u32).into(),
            Kind::Signed => self.integer(at) as i64 as f64,
            Kind::Unsigned => self.integer(at) as f64,
        }
    }

    pub fn integers(self) -> Result<Self> {
        ensure!(self.kind != Kind::Float, "indices must be integers, but these are floats");
        Ok(self)
    }

    pub fn to_values(&self, threads: usize) -> Result<Array<f64>> {
        if self.kind == Kind::Float && self.width == 8 && !self.big_endian {
            return Ok(Array::new(self.bytes.clone()));
        }
        tabulate(self.len(), threads, |at| self.value(at))
    }

    pub fn to_indices(&self, threads: usize) -> Result<Array<u32>> {
        if self.width == 4 && !self.big_endian {
            return Ok(Array::new(self.bytes.clone()));
        }
        tabulate(self.len(), threads, |at| self.integer(at).try_into().unwrap_or(u32::MAX))
    }

    pub fn to_starts(&self, threads: usize) -> Result<Array<u64>> {
        tabulate(self.len(), threads, |at| self.integer(at))
    }
}
