//! Immutable arrays of numbers that are also their own stored form, so that nothing is parsed or copied.

use std::{fmt, marker::PhantomData, ops::Deref};

use bytemuck::Pod;
use bytes::Bytes;

#[cfg(target_endian = "big")]
compile_error!("stored arrays are little-endian, and are used in place");

/// A shared, immutable `[T]`. Cloning it is cheap.
#[derive(Clone, PartialEq)]
pub struct Slab<T> {
    bytes: Bytes,
    element: PhantomData<T>,
}

impl<T: Pod + Send> Slab<T> {
    /// Views bytes as numbers, copying them only if they are misaligned. `None` if the last number is cut short.
    pub fn from_bytes(bytes: Bytes) -> Option<Self> {
        if !bytes.len().is_multiple_of(size_of::<T>()) {
            return None;
        }
        if bytemuck::try_cast_slice::<u8, T>(&bytes).is_ok() {
            return Some(Self { bytes, element: PhantomData });
        }
        Some(bytes.chunks_exact(size_of::<T>()).map(bytemuck::pod_read_unaligned).collect())
    }

    /// Takes off the first `length` numbers, without copying them.
    pub fn split_to(&mut self, length: usize) -> Self {
        Self { bytes: self.bytes.split_to(length * size_of::<T>()), element: PhantomData }
    }

    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

impl<T: Pod + Send> Default for Slab<T> {
    fn default() -> Self {
        Vec::new().into()
    }
}

impl<T: Pod + Send> From<Vec<T>> for Slab<T> {
    fn from(numbers: Vec<T>) -> Self {
        struct Owner<T>(Vec<T>);
        impl<T: Pod> AsRef<[u8]> for Owner<T> {
            fn as_ref(&self) -> &[u8] {
                bytemuck::cast_slice(&self.0)
            }
        }
        Self { bytes: Bytes::from_owner(Owner(numbers)), element: PhantomData }
    }
}

impl<T: Pod + Send> FromIterator<T> for Slab<T> {
    fn from_iter<I: IntoIterator<Item = T>>(numbers: I) -> Self {
        Vec::from_iter(numbers).into()
    }
}

impl<T: Pod> Deref for Slab<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        let start = if self.bytes.is_empty() { std::ptr::dangling() } else { self.bytes.as_ptr().cast() };
        // SAFETY: any bits are a `T`, and every way to make a slab sees to it that its bytes are aligned, if it has any.
        unsafe { std::slice::from_raw_parts(start, self.bytes.len() / size_of::<T>()) }
    }
}

impl<T: Pod> fmt::Debug for Slab<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "[{}; {}]", std::any::type_name::<T>(), self.len())
    }
}
