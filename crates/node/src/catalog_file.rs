//! The catalog as a file: a backup, or a worker's replica. Everything here blocks.
//!
//! A line of text names the cluster and the format. Then come *frames*: a length, a hash, and some writes. A frame that
//! completes a version of the catalog says which. So the file is good up to the last such frame that is sound, whatever
//! a crash has left after it.

use std::{
    fs::File,
    io::{self, BufRead, BufReader, Read, Write},
    path::Path,
};

use freewheel_model::Hash;
use freewheel_protocol::{Backup, Mark, Writes};

use crate::format;

const TITLE: &str = "freewheel catalog of ";
const LONGEST_TITLE: u64 = 128;

/// The part of a file that is good.
#[derive(Clone, Copy)]
pub struct Extent {
    pub cluster: Hash,
    pub format: u32,
    pub mark: Mark,
    pub bytes: u64,
    /// How many of them the first version takes.
    pub first_bytes: u64,
}

pub fn write_title(file: &mut impl Write, cluster: Hash, format: u32) -> io::Result<()> {
    file.write_all(format!("{TITLE}{cluster} format {format}\n").as_bytes())
}

pub fn frame(writes: &Writes, completes: Option<Mark>) -> Vec<u8> {
    let body = postcard::to_stdvec(&(writes, completes)).expect("writes have a binary form");
    [&(body.len() as u64).to_le_bytes()[..], &Hash::of(&body).0, &body].concat()
}

/// Shows `visit` the writes of each sound frame. `None` if they complete no version.
pub fn scan(path: &Path, mut visit: impl FnMut(Writes) -> io::Result<()>) -> io::Result<Option<Extent>> {
    let (mut file, mut title) = (BufReader::new(File::open(path)?), Vec::new());
    let length = file.get_ref().metadata()?.len();
    let mut bytes = file.by_ref().take(LONGEST_TITLE).read_until(b'\n', &mut title)? as u64;
    let Some((cluster, format)) = parse_title(&title) else { return Ok(None) };
    format::check(format, "it").map_err(io::Error::other)?;
    let mut extent: Option<Extent> = None;
    while let Some((size, (writes, completes))) = read_frame(&mut file, length.saturating_sub(bytes))? {
        visit(writes)?;
        bytes += size;
        let first_bytes = extent.map_or(bytes, |extent| extent.first_bytes);
        extent = completes.map(|mark| Extent { cluster, format, mark, bytes, first_bytes });
    }
    Ok(extent)
}

/// For a file that may be about to be replaced, so an error of reading is tried again. `None` if there is no such file either.
pub fn extent_of(path: &Path) -> io::Result<Option<Extent>> {
    let attempt = || match scan(path, |_| Ok(())) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        scanned => scanned,
    };
    attempt().or_else(|_| attempt()).or_else(|_| attempt())
}

/// The entries whose keys are wanted.
pub fn read(path: &Path, is_wanted: impl Fn(&str) -> bool) -> io::Result<Option<Backup>> {
    let mut backup = Backup::default();
    let extent = scan(path, |mut writes| {
        writes.retain(|(key, _)| is_wanted(key));
        backup.apply(writes);
        Ok(())
    })?;
    Ok(extent.map(|Extent { cluster, .. }| Backup { cluster, ..backup }))
}

fn parse_title(title: &[u8]) -> Option<(Hash, u32)> {
    let (cluster, format) = str::from_utf8(title).ok()?.strip_prefix(TITLE)?.trim_end().split_once(" format ")?;
    Some((cluster.parse().ok()?, format.parse().ok()?))
}

type Frame = (Writes, Option<Mark>);

/// With its size, if it is sound and lies within the bytes that are `left`.
fn read_frame(file: &mut impl Read, left: u64) -> io::Result<Option<(u64, Frame)>> {
    let (mut length, mut hash) = ([0; 8], Hash::default());
    let head = (length.len() + hash.0.len()) as u64;
    if left < head {
        return Ok(None);
    }
    file.read_exact(&mut length).and_then(|()| file.read_exact(&mut hash.0))?;
    let length = u64::from_le_bytes(length);
    if length > left - head {
        return Ok(None);
    }
    let mut body = vec![0; length as usize];
    file.read_exact(&mut body)?;
    let frame = (Hash::of(&body) == hash).then(|| postcard::from_bytes(&body).ok()).flatten();
    Ok(frame.map(|frame| (head + length, frame)))
}
