//! Arrays one after another, as stored data has them. Each is a 64-bit count and its elements, padded with zeros to a multiple of
//! 8 bytes, so that reading copies nothing.

use bytemuck::Pod;
use bytes::Bytes;

use crate::Slab;

/// The arrays still to be written.
#[derive(Default)]
pub struct ArrayWriter<'a>(Vec<(usize, &'a [u8])>);

impl<'a> ArrayWriter<'a> {
    pub fn push<T: Pod>(&mut self, elements: &'a [T]) -> &mut Self {
        self.0.push((elements.len(), bytemuck::cast_slice(elements)));
        self
    }

    pub fn after(&self, magic: [u8; 8]) -> Bytes {
        let mut bytes = Vec::with_capacity(8 + self.0.iter().map(|(_, bytes)| 16 + bytes.len()).sum::<usize>());
        bytes.extend(magic);
        for &(count, elements) in &self.0 {
            bytes.extend((count as u64).to_le_bytes());
            bytes.extend_from_slice(elements);
            bytes.resize(bytes.len().next_multiple_of(8), 0);
        }
        bytes.into()
    }
}

/// The bytes still to be read.
pub struct ArrayReader(pub Bytes);

impl ArrayReader {
    pub fn take<T: Pod + Send>(&mut self) -> Option<Slab<T>> {
        let (count, rest) = self.0.split_first_chunk()?;
        let length = usize::try_from(u64::from_le_bytes(*count)).ok()?.checked_mul(size_of::<T>())?;
        let padded = length.checked_next_multiple_of(8)?;
        if rest.get(length..padded)?.iter().any(|&padding| padding != 0) {
            return None;
        }
        Slab::from_bytes(self.0.split_to(8 + padded).slice(8..8 + length))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
