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
pub(crate) fn read(bytes: Bytes, threads: usize) -> Result<(Numbers, bool)> {
    let (is_marked, bytes) = (super::has_mark(&bytes), super::unpacked(bytes)?);
    if !bytes.starts_with(npy::MAGIC) {
        let links = parse(&bytes, threads)?;
        return check_first_line(&bytes, is_marked).map(|()| (links, false));
    }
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

fn parse(text: &[u8], threads: usize) -> Result<Numbers> {
    ensure!(
        !super::market::has_banner(text) && !text.starts_with(super::npz::MAGIC),
        "this is a matrix and not a list of links; for weighted links, give the damped matrix M with --fixed-point"
    );
    let heading = filled_lines(text).next().filter(|(_, line)| is_heading(line));
    let pieces = pieces(text, heading.map_or(0, |(start, line)| start + line.len()));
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

/// pandas calls columns that have no names `0` and `1`. Only if asked does it write spaces or a spreadsheet's byte-order mark. With
/// those the line is a link if the rest, in order, leave its very gap: they lead to page 0 but not on, and from page 1 but not to it.
/// A spreadsheet puts no number in quotes.
fn check_first_line(text: &[u8], is_marked: bool) -> Result<()> {
    let first = filled_lines(text).next().filter(|&(start, line)| start == 0 && two_words(line) == Some([b"0", b"1"]));
    let Some((_, first)) = first else { return Ok(()) };
    let rest = || filled_lines(text).skip(1).filter_map(|(_, line)| pair(line));
    let ends_at = |page| [0, 1].map(|end| rest().any(|link| link[end] == page));
    let fills_a_gap = || rest().is_sorted() && [0, 1].map(ends_at) == [[false, true], [true, false]];
    ensure!(
        (is_marked || first.contains(&b' ')) && !first.contains(&b'"') && fills_a_gap(),
        "line 1 may be a link from page 0 to page 1, or the heading that pandas gives columns with no names; if it is a \
         link, put the line `from,to` above it, and if not, put that in its place"
    );
    Ok(())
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
