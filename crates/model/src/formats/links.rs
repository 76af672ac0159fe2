//! Lists of links: NumPy arrays with two columns, or text with a pair on each line, as the SNAP collection has them.

use std::io::{self, BufWriter, Write};

use bytes::Bytes;

use super::{
    npy::{self, Npy},
    numbers::Numbers,
    text::{data_lines, integer, located, pieces},
};
use crate::{
    Result,
    error::{ensure, invalid},
    parallel,
    storage::Scratch,
};

/// The names of columns that leave no doubt which way a link points.
const HEADINGS: [[&str; 2]; 5] =
    [["from", "to"], ["source", "target"], ["source", "destination"], ["src", "dst"], ["FromNodeId", "ToNodeId"]];

/// The links' ends, and whether all the sources come before all the targets.
pub(crate) fn read(bytes: Bytes, has_heading: Option<bool>, threads: usize) -> Result<(Numbers, bool)> {
    let bytes = super::unpacked(bytes)?;
    if !bytes.starts_with(npy::MAGIC) {
        return Ok((parse(&bytes, has_heading, threads)?, false));
    }
    ensure!(has_heading != Some(true), "a NumPy array has no heading; leave out --heading");
    let array = Npy::parse(bytes)?;
    ensure!(
        matches!(array.shape[..], [_, 2]),
        "links need two columns, from and to, but the shape is {:?}",
        array.shape
    );
    Ok((array.numbers()?.integers()?, array.fortran_order))
}

pub(crate) fn write(links: impl ExactSizeIterator<Item = (u32, u32)>, file: impl Write) -> io::Result<()> {
    let mut file = BufWriter::with_capacity(1 << 20, file);
    file.write_all(&npy::header("<u4", &[links.len() as u64, 2]))?;
    for (from, to) in links {
        file.write_all(bytemuck::bytes_of(&[from, to]))?;
    }
    file.flush()
}

fn parse(text: &[u8], has_heading: Option<bool>, threads: usize) -> Result<Numbers> {
    ensure!(
        !super::market::has_banner(text) && !text.starts_with(super::npz::MAGIC),
        "this is a matrix and not a list of links; for weighted links, give the damped matrix M with --fixed-point"
    );
    let pieces = pieces(text, end_of_heading(text, has_heading)?);
    let counts = parallel::map(threads, pieces.clone(), |piece| filled_lines(&text[piece]).count());
    let mut ends = Scratch::<u32>::new(2 * counts.iter().sum::<usize>())?;
    let outputs = parallel::split(ends.as_chunks_mut().0, counts);
    parallel::try_map(threads, pieces.into_iter().zip(outputs), |(piece, links)| {
        for ((start, line), link) in filled_lines(&text[piece.clone()]).zip(links) {
            *link = pair(line).ok_or_else(|| {
                let error = invalid!(
                    "expected two page numbers under 2³², from and to, with all their digits and nothing else"
                );
                located(error, text, piece.start + start)
            })?;
        }
        Ok(())
    })?;
    Ok(ends.freeze().into())
}

/// Where the links begin. pandas names columns `0` and `1`, so only the user can say what a file that begins so means.
fn end_of_heading(text: &[u8], has_heading: Option<bool>) -> Result<usize> {
    let Some((start, line)) = filled_lines(text).next() else { return Ok(0) };
    let is_first = text[..start].iter().all(is_separator);
    let may_be_of_pandas = matches!(two_words(line), Some([b"0", b"1"] | [b"1", b"0"]));
    // NumPy writes a heading as a comment, and the line under it is a link.
    let is_commented_heading = |line: &[u8]| line.trim_ascii_start().strip_prefix(b"#").is_some_and(is_heading);
    let is_named_above = || text[..start].split(|&byte| byte == b'\n').any(is_commented_heading);
    ensure!(
        has_heading != Some(true) || is_first || pair(line).is_none() || may_be_of_pandas && !is_named_above(),
        "the first line under the comments looks like a link, and --heading yes would drop it; if the heading is a comment, \
         say --heading no, and if not, put `from,to` in that line's place"
    );
    ensure!(
        has_heading.is_some() || !(is_first && may_be_of_pandas),
        "the first line may be a link between pages 0 and 1, or the heading that pandas gives columns with no names; say which \
         with --heading no or --heading yes (in Python, PageRank's heading=False or True), or head the list with `from,to`"
    );
    Ok(if has_heading.unwrap_or_else(|| is_heading(line)) { start + line.len() } else { 0 })
}

/// A spreadsheet leaves its separators on an empty row.
fn filled_lines(text: &[u8]) -> impl Iterator<Item = (usize, &[u8])> {
    data_lines(text).filter(|(_, line)| !line.iter().all(is_separator))
}

fn is_separator(byte: &u8) -> bool {
    matches!(byte, b',' | b';') || byte.is_ascii_whitespace()
}

fn two_words(line: &[u8]) -> Option<[&[u8]; 2]> {
    let mut words = line.split(is_separator).filter(|word| !word.is_empty()).map(|word| match word {
        [b'"', quoted @ .., b'"'] if !quoted.is_empty() => quoted,
        _ => word,
    });
    Some([words.next()?, words.next()?]).filter(|_| words.next().is_none())
}

fn is_heading(line: &[u8]) -> bool {
    let names = two_words(line).unwrap_or_default();
    HEADINGS
        .iter()
        .any(|known| known.iter().zip(names).all(|(known, name)| name.eq_ignore_ascii_case(known.as_bytes())))
}

fn pair(line: &[u8]) -> Option<[u32; 2]> {
    let [from, to] = two_words(line)?.map(|word| u32::try_from(integer(word)?).ok());
    Some([from?, to?])
}
