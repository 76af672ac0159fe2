//! The contents of a file: a *parcel* of one blob or of several.
//!
//! The blobs' packed bytes come first, end to end. Then comes an entry for each, and last how many there are. Nothing
//! here is trusted: a blob counts only if it matches its hash.

use std::{
    fs::File,
    io::{self, ErrorKind, Seek, SeekFrom, Write},
    os::unix::fs::FileExt,
};

use freewheel_model::{Hash, Packed};
use freewheel_protocol::BlobName;

use super::{MAX_BLOB_BYTES, direct};

pub const MOST_BLOBS: usize = 64;
/// Up to this size a file goes through the cache, where it is one write to the disk and not a body and a tail.
const CACHED_BYTES: usize = 256 << 10;
const NUMBER_BYTES: usize = size_of::<u32>();
/// A hash, the packed length and the plain one.
const ENTRY_BYTES: usize = size_of::<Hash>() + 2 * NUMBER_BYTES;

pub fn write(file: &mut File, blobs: &[(BlobName, Packed)]) -> io::Result<()> {
    let mut index = Vec::new();
    for (name, Packed { bytes, plain_length }) in blobs {
        index.extend(name.hash.0);
        index.extend([bytes.len(), *plain_length].into_iter().flat_map(|length| (length as u32).to_le_bytes()));
    }
    index.extend((blobs.len() as u32).to_le_bytes());
    match blobs {
        [(_, only)] if only.bytes.len() > CACHED_BYTES => {
            direct::write(file, &only.bytes).and_then(|()| file.write_all(&index))
        }
        _ => {
            let whole = Vec::from_iter(blobs.iter().map(|(_, blob)| &blob.bytes[..]).chain([&index[..]])).concat();
            if whole.len() > CACHED_BYTES { direct::write(file, &whole) } else { file.write_all(&whole) }
        }
    }
}

/// Copied, not mapped: a mapped file could change after it had been checked.
pub fn read(file: &mut File, hash: Hash) -> io::Result<Packed> {
    let corrupt = || io::Error::new(ErrorKind::InvalidData, "it does not match its hash");
    let mut end = file.metadata()?.len();
    let mut take_from_end = |length: usize| {
        end = end.checked_sub(length as u64).ok_or_else(corrupt)?;
        let mut bytes = vec![0; length];
        file.read_exact_at(&mut bytes, end).map(|()| bytes)
    };
    let count = Some(number(&take_from_end(NUMBER_BYTES)?)).filter(|&count| count <= MOST_BLOBS).ok_or_else(corrupt)?;
    let index = take_from_end(count * ENTRY_BYTES)?;

    let mut start = 0;
    for (found, lengths) in index.chunks(ENTRY_BYTES).map(|entry| entry.split_at(size_of::<Hash>())) {
        let (length, plain_length) = (number(lengths), number(&lengths[NUMBER_BYTES..]));
        if found == hash.0 && length <= MAX_BLOB_BYTES && start + length as u64 <= end {
            file.seek(SeekFrom::Start(start))?;
            let blob = Packed { bytes: direct::read(file, length)?, plain_length };
            return if blob.matches(hash) { Ok(blob) } else { Err(corrupt()) };
        }
        start += length as u64;
    }
    Err(corrupt())
}

fn number(bytes: &[u8]) -> usize {
    u32::from_le_bytes(*bytes.first_chunk().expect("the index is cut to size")) as usize
}
