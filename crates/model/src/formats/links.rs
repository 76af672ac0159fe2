//! Lists of links: NumPy arrays with two columns, or text with a pair on each line, as the SNAP collection has them.

use std::io::{self, BufWriter, Write};

use bytes::Bytes;

use super::{
    npy::{self, Npy},
    numbers::Numbers,
    text::{data_lines, integer, line_number, pieces},
};
use crate::{
    Result,
    error::{ensure, invalid},
    parallel,
    storage::Scratch,
};

/// The links' ends, and whether all the sources come before all the targets.
pub(crate) fn read(bytes: Bytes, threads: usize) -> Result<(Numbers, bool)> {
    let bytes = super::unpacked(bytes)?;
    if !bytes.starts_with(npy::MAGIC) {
        return Ok((parse(&bytes, threads)?, false));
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
        !text.starts_with(super::market::MAGIC) && !text.starts_with(super::npz::MAGIC),
        "this is a matrix and not a list of links; for weighted links, give the damped matrix M with --fixed-point"
    );
    let pieces = pieces(text, 0);
    let counts = parallel::map(threads, pieces.clone(), |piece| data_lines(&text[piece]).count());
    let mut ends = Scratch::<u32>::new(2 * counts.iter().sum::<usize>())?;
    let outputs = parallel::split(ends.as_chunks_mut().0, counts);
    parallel::try_map(threads, pieces.into_iter().zip(outputs), |(piece, links)| {
        for ((start, line), link) in data_lines(&text[piece.clone()]).zip(links) {
            *link = pair(line).ok_or_else(|| {
                let line = line_number(text, piece.start + start);
                invalid!("line {line}: expected two page numbers under 2³², from and to, and nothing else")
            })?;
        }
        Ok(())
    })?;
    Ok(ends.freeze().into())
}

fn pair(line: &[u8]) -> Option<[u32; 2]> {
    let mut words = line.split(|&byte| byte == b',' || byte.is_ascii_whitespace()).filter(|word| !word.is_empty());
    let mut page = || u32::try_from(integer(words.next()?)?).ok();
    let link = [page()?, page()?];
    words.next().is_none().then_some(link)
}
