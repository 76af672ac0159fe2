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

    /// Word by word with another that is as long, and the hash of the outcome's plain bytes if `hashes`. Any last bytes that make
    /// no word are the other's. It goes piece by piece, so the plain bytes stay in the cache. `None` if either is malformed.
    pub fn combined(
        &self,
        other: &Self,
        hashes: bool,
        combine: impl Fn(u64, u64) -> u64,
    ) -> Option<(Self, Option<Hash>)> {
        let plain_length = Some(self.plain_length).filter(|&length| length == other.plain_length)?;
        let (mut own, mut others) = (Pieces::of(self), Pieces::of(other));
        let likely_length = if other.is_plain() { plain_length / 4 } else { self.bytes.len() + other.bytes.len() };
        let (mut bytes, mut hasher) = (Vec::with_capacity(likely_length), hashes.then(blake3::Hasher::new));
        let mut piece = Vec::new();
        loop {
            let (own, others) = (own.next()?, others.next()?);
            let ((own, _), (others, odd)) = (own.as_chunks(), others.as_chunks());
            let word = |(&own, &other)| combine(u64::from_le_bytes(own), u64::from_le_bytes(other)).to_le_bytes();
            piece.clear();
            piece.extend(own.iter().zip(others).map(word));
            hasher.iter_mut().for_each(|hasher| _ = hasher.update(piece.as_flattened()).update(odd));
            let (groups, tail) = piece.as_chunks();
            groups.iter().for_each(|group| group::pack(group, &mut bytes));
            if groups.is_empty() {
                bytes.extend(tail.as_flattened().iter().chain(odd));
                break;
            }
        }
        let (packed, hash) = (Self { bytes: bytes.into(), plain_length }, hasher.map(|it| Hash(it.finalize().into())));
        if packed.bytes.len() < plain_length {
            return Some((packed, hash));
        }
        let mut plain = Vec::with_capacity(plain_length);
        packed.read(|piece| plain.extend_from_slice(piece)).map(|()| (Bytes::from(plain).into(), hash))
    }

    /// Hands over the plain bytes piece by piece, taking them for packed whatever their length. `None` if they are malformed.
    fn read(&self, mut take: impl FnMut(&[u8])) -> Option<()> {
        let mut pieces = Pieces { is_plain: false, ..Pieces::of(self) };
        loop {
            let piece = pieces.next()?;
            take(piece);
            if piece.len() < GROUP_BYTES {
                return Some(());
            }
        }
    }
}

/// A blob's plain bytes: some whole groups at a time, and last what makes no group.
struct Pieces<'a> {
    rest: &'a [u8],
    is_plain: bool,
    bytes_left: usize,
    buffer: Vec<[u64; GROUP]>,
}

impl<'a> Pieces<'a> {
    fn of(blob: &'a Packed) -> Self {
        Self { rest: &blob.bytes, is_plain: blob.is_plain(), bytes_left: blob.plain_length, buffer: Vec::new() }
    }

    /// `None` if the blob is malformed.
    fn next(&mut self) -> Option<&[u8]> {
        let groups = self.bytes_left.min(HASHED_AT_ONCE) / GROUP_BYTES;
        self.bytes_left -= groups * GROUP_BYTES;
        if groups == 0 {
            return Some(self.rest).filter(|rest| rest.len() == self.bytes_left);
        } else if self.is_plain {
            return self.rest.split_off(..groups * GROUP_BYTES);
        }
        self.buffer.resize(groups, [0; GROUP]);
        self.buffer.iter_mut().try_for_each(|words| group::unpack(&mut self.rest, words))?;
        Some(bytemuck::cast_slice(self.buffer.as_flattened()))
    }
}
