//! Reading and writing past the kernel's cache, where the file system allows it.
//!
//! A blob is written once and seldom read, and the worker keeps the ones it uses. A second copy in the cache would only
//! cost the time to find fresh pages for it, which was four fifths of the cost of saving.

use std::{
    fs::File,
    io::{self, ErrorKind, Read, Write},
};

use bytes::Bytes;

/// Direct transfers must begin and end at multiples of this, in memory and in the file.
const ALIGNMENT: usize = 4096;
const CHUNK_BYTES: usize = 1 << 20;

pub fn write(file: &mut File, bytes: &[u8]) -> io::Result<()> {
    let (body, tail) = bytes.split_at(bytes.len() / ALIGNMENT * ALIGNMENT);
    set_direct(file, true);

    let (mut buffer, start) = aligned(body.len().min(CHUNK_BYTES));
    for chunk in body.chunks(CHUNK_BYTES) {
        let copy = &mut buffer[start..start + chunk.len()];
        copy.copy_from_slice(chunk);
        insisting(file, |file, done| file.write(&copy[done..]), chunk.len())?;
    }
    set_direct(file, false);
    file.write_all(tail)
}

pub fn read(file: &mut File, length: usize) -> io::Result<Bytes> {
    let (mut buffer, start) = aligned(length);
    let (body, tail) = buffer[start..start + length].split_at_mut(length / ALIGNMENT * ALIGNMENT);
    let body_length = body.len();
    set_direct(file, true);
    insisting(file, |file, done| file.read(&mut body[done..]), body_length)?;
    set_direct(file, false);
    file.read_exact(tail)?;
    Ok(Bytes::from(buffer).slice(start..start + length))
}

/// Repeats a transfer until `length` bytes are done. If the file system objects to it or to where it begins, goes on through the cache.
fn insisting(
    file: &mut File,
    mut transfer: impl FnMut(&mut File, usize) -> io::Result<usize>,
    length: usize,
) -> io::Result<()> {
    let (mut done, mut direct) = (0, true);
    while done < length {
        match transfer(file, done) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(bytes) => done += bytes,
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if error.kind() == ErrorKind::InvalidInput && std::mem::take(&mut direct) => {
                set_direct(file, false);
            }
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// A buffer, and where in it `length` aligned bytes begin.
fn aligned(length: usize) -> (Vec<u8>, usize) {
    let buffer = vec![0; length + ALIGNMENT];
    let start = buffer.as_ptr().addr().wrapping_neg() % ALIGNMENT;
    (buffer, start)
}

#[cfg(target_os = "linux")]
fn set_direct(file: &File, direct: bool) {
    use std::os::fd::AsRawFd;
    // SAFETY: the descriptor is open, and the call touches no memory.
    unsafe { libc::fcntl(file.as_raw_fd(), libc::F_SETFL, if direct { libc::O_DIRECT } else { 0 }) };
}

/// So that the next read asks the disk.
#[cfg(target_os = "linux")]
pub fn uncache(file: &File) {
    rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed).ok();
}

#[cfg(not(target_os = "linux"))]
pub fn uncache(_file: &File) {}

#[cfg(not(target_os = "linux"))]
fn set_direct(_file: &File, _direct: bool) {}

#[cfg(test)]
mod tests {
    use std::io::Seek;

    use super::*;

    #[test]
    fn any_length_at_any_address_is_read_back_as_written() {
        let (mut buffer, start) = aligned(3 * CHUNK_BYTES);
        buffer.iter_mut().enumerate().for_each(|(at, byte)| *byte = (at % 251) as u8);
        for length in [0, 1, ALIGNMENT - 1, ALIGNMENT, ALIGNMENT + 1, CHUNK_BYTES, 2 * CHUNK_BYTES + 5000] {
            for bytes in [0, 8].map(|offset| &buffer[start + offset..][..length]) {
                let mut file = tempfile::tempfile().unwrap();
                write(&mut file, bytes).and_then(|()| file.rewind()).unwrap();
                assert_eq!(file.metadata().unwrap().len(), length as u64);
                assert!(read(&mut file, length).unwrap() == bytes, "{length} bytes");
            }
        }
    }
}
