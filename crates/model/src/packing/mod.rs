//! The form in which blobs are written and sent: without their zeros, and without the bits that nearby numbers share.
//!
//! A job waits while its right-hand side and its result are synced on two machines. The first is mostly zeros, and the
//! second has been [trimmed](Trimmer). Packing loses nothing, and a blob's hash is always that of its plain bytes.
//!
//! Each group of 64 words becomes a mask of those that are not zero, and then those as offsets from the least, in the
//! fewest bits that hold them all: frame of reference (Goldstein, Ramakrishnan and Shaft 1998).

mod group;
mod trim;

use bytes::Bytes;
use group::GROUP;
pub use trim::Trimmer;

use crate::Hash;

const GROUP_BYTES: usize = GROUP * size_of::<u64>();
/// Unpacking costs a copy, so a blob stays plain unless a sample of its groups shrinks to this share.
const WORTH_PACKING: f64 = 0.7;
/// One group in so many is sampled.
const SAMPLE_STRIDE: usize = 37;
/// Enough at a time for the hash to use all its lanes, and little enough to stay in the cache.
const HASHED_AT_ONCE: usize = 64 << 10;

/// A blob, packed if that makes it shorter and otherwise plain.
#[derive(Clone, Debug)]
pub struct Packed {
    pub bytes: Bytes,
    pub plain_length: usize,
}

impl From<Bytes> for Packed {
    /// Leaves them plain.
    fn from(bytes: Bytes) -> Self {
        Self { plain_length: bytes.len(), bytes }
    }
}

impl Packed {
    pub fn new(plain: Bytes) -> Self {
        let (groups, tail) = (plain.as_chunks().0.as_chunks().0, plain.as_chunks::<GROUP_BYTES>().1);
        let pack = |stride: usize, capacity: usize| {
            let mut bytes = Vec::with_capacity(capacity);
            groups.iter().step_by(stride).for_each(|group| group::pack(group, &mut bytes));
            bytes
        };
        let share = pack(SAMPLE_STRIDE, 0).len() as f64 / (groups.len().div_ceil(SAMPLE_STRIDE) * GROUP_BYTES) as f64;
        if !(share <= WORTH_PACKING) {
            return plain.into();
        }
        let mut bytes = pack(1, (1.2 * share * plain.len() as f64) as usize + GROUP_BYTES);
        bytes.extend_from_slice(tail);
        if bytes.len() < plain.len() { Self { bytes: bytes.into(), plain_length: plain.len() } } else { plain.into() }
    }

    /// `None` if it is malformed.
    pub fn unpack(self) -> Option<Bytes> {
        if self.is_plain() {
            return Some(self.bytes);
        }
        let mut plain = Vec::with_capacity(self.plain_length);
        self.read(|piece| plain.extend_from_slice(piece)).map(|()| plain.into())
    }

    /// Whether the plain bytes have this hash. It takes no memory for them.
    pub fn matches(&self, hash: Hash) -> bool {
        if self.is_plain() {
            return Hash::of(&self.bytes) == hash;
        }
        let mut hasher = blake3::Hasher::new();
        let is_well_formed = self.read(|piece| _ = hasher.update(piece)).is_some();
        is_well_formed && Hash(hasher.finalize().into()) == hash
    }

    fn is_plain(&self) -> bool {
        self.bytes.len() == self.plain_length
    }

    /// Hands over the plain bytes piece by piece. `None` if the packed ones are malformed.
    fn read(&self, mut take: impl FnMut(&[u8])) -> Option<()> {
        let (mut rest, mut groups_left) = (&self.bytes[..], self.plain_length / GROUP_BYTES);
        let mut buffer = vec![[0; GROUP]; HASHED_AT_ONCE / GROUP_BYTES];
        while groups_left > 0 {
            let piece = &mut buffer[..groups_left.min(HASHED_AT_ONCE / GROUP_BYTES)];
            piece.iter_mut().try_for_each(|words| group::unpack(&mut rest, words))?;
            groups_left -= piece.len();
            take(bytemuck::cast_slice(piece.as_flattened()));
        }
        (rest.len() == self.plain_length % GROUP_BYTES).then(|| take(rest))
    }
}
