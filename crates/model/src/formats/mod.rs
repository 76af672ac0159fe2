//! The files that systems come in. A format is known by its first bytes, never by its name.

mod aquifer;
mod columns;
mod links;
mod market;
mod npy;
mod npz;
mod numbers;
mod petsc;
pub(crate) mod process;
mod shaped;
pub(crate) mod terms;
mod text;
mod vector;
mod writer;

use std::io::{self, Read, Write};

use bytes::Bytes;
pub use columns::Columns;
pub(crate) use links::{read as read_links, write as write_links};
pub(crate) use npz::write as write_npz;
pub(crate) use numbers::Numbers;
pub use shaped::Shaped;
pub use vector::Vector;
pub use writer::VectorWriter;

use crate::{
    Error, Result,
    error::{ensure, invalid},
    matrix::Matrix,
    storage,
};

/// The matrix, and the vector that follows it in the same file if there is one.
pub(crate) fn read_matrix(bytes: Bytes, threads: usize) -> Result<(Matrix, Option<Vector>)> {
    let bytes = unpacked(bytes)?;
    if bytes.starts_with(npz::MAGIC) {
        Ok((npz::read(bytes, threads)?, None))
    } else if market::has_banner(&bytes) {
        Ok((market::read_matrix(&bytes, threads)?, None))
    } else if let Some(mut objects) = petsc::Objects::recognise(&bytes) {
        Ok((objects.matrix(threads)?, objects.vector()?.map(|numbers| Vector::new(numbers, threads)).transpose()?))
    } else {
        Err(invalid!("this is not a matrix from scipy.sparse.save_npz, a Matrix Market file or a PETSc binary file"))
    }
}

/// What gives each row's three indices. One that is negative or out of range comes out too large for any grid.
pub(crate) fn read_cells(bytes: Bytes, rows: usize) -> Result<impl Fn(usize) -> [u32; 3] + Sync> {
    let array = npy::Npy::parse(unpacked(bytes)?)?;
    ensure!(
        array.shape == [rows as u64, 3],
        "give a layer, a row and a column for each of the matrix's {rows} rows; this array has the shape {:?}",
        array.shape
    );
    let (indices, [down, along]) = (array.numbers()?.integers()?, if array.fortran_order { [1, rows] } else { [3, 1] });
    Ok(move |row| [0, 1, 2].map(|axis| indices.integer(row * down + axis * along).try_into().unwrap_or(u32::MAX)))
}

fn read_vector(bytes: Bytes, longest: usize, threads: usize) -> Result<numbers::Numbers> {
    let bytes = unpacked(bytes)?;
    if bytes.starts_with(npy::MAGIC) {
        npy::Npy::parse(bytes)?.flattened()
    } else if market::has_banner(&bytes) || market::is_bare_column(&bytes) {
        market::read_vector(&bytes, longest, threads)
    } else if let Some(mut objects) = petsc::Objects::recognise(&bytes) {
        objects.vector()?.ok_or_else(|| invalid!("the file begins with a matrix, where a vector was expected"))
    } else {
        Err(invalid!(
            "this is not a vector from numpy.save, a Matrix Market file, a PETSc binary file or text with one number a line"
        ))
    }
}

/// Inflates a gzip file, and turns text with a byte-order mark into UTF-8 without one. Any other passes through.
fn unpacked(mut bytes: Bytes) -> Result<Bytes> {
    ensure!(!bytes.is_empty(), "the file is empty; write or copy it again");
    if bytes.starts_with(b"\x1f\x8b") {
        bytes = spooled("gzip", flate2::bufread::MultiGzDecoder::new(&bytes[..]))?;
    }
    if has_mark(&bytes) { spooled("text", encoding_rs_io::DecodeReaderBytes::new(&bytes[..])) } else { Ok(bytes) }
}

fn has_mark(text: &[u8]) -> bool {
    matches!(text, [0xef, 0xbb, 0xbf, ..] | [0xff, 0xfe, ..] | [0xfe, 0xff, ..])
}

/// All that a decoder gives, in a temporary file.
fn spooled(format: &str, mut decoder: impl Read) -> Result<Bytes> {
    let damaged =
        |cause: io::Error| invalid!("the {format} file is cut short or damaged ({cause}); write or copy it again");
    let (mut spool, mut buffer) = (tempfile::tempfile().map_err(Error::no_scratch_space)?, vec![0; 1 << 16]);
    while let length @ 1.. = decoder.read(&mut buffer).map_err(damaged)? {
        spool.write_all(&buffer[..length]).map_err(Error::no_scratch_space)?;
    }
    storage::map(&spool).map_err(Error::no_scratch_space)
}
