//! The archives of `scipy.sparse.save_npz`, in any of its five formats. An uncompressed CSR matrix is used in place.

use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, BufWriter, Cursor, Read, Write},
};

use bytes::Bytes;
use zip::{CompressionMethod, ZipArchive, ZipWriter, write::SimpleFileOptions};

use super::{
    npy::{self, Npy},
    numbers::Numbers,
};
use crate::{
    Result,
    error::{ensure, invalid},
    matrix::Matrix,
    parallel,
    storage::{Scratch, tabulate},
};

pub(super) const MAGIC: &[u8] = b"PK";
const MEMBERS: [&str; 8] = ["format", "shape", "data", "indices", "indptr", "row", "col", "offsets"];

pub(super) fn read(bytes: Bytes, threads: usize) -> Result<Matrix> {
    let archive = Archive::open(bytes, &MEMBERS, "scipy.sparse.save_npz", threads)?;
    let (data, shape) = (archive.get("data")?, archive.indices("shape")?);
    let values = data.numbers().map_err(|error| error.within("data.npy"))?;
    ensure!(shape.len() == 2, "a matrix has 2 dimensions, but this has {}", shape.len());
    let rows = Matrix::check_shape(shape.integer(0), shape.integer(1), values.len())?;

    let format = archive.word("format")?;
    match &format[..] {
        "csr" => archive.compressed(rows, values, threads),
        "csc" => archive
            .compressed(rows, values, threads)
            .map_err(|error| error.within("read as its transpose"))?
            .transposed(threads),
        "coo" => archive.coordinates(rows, values, threads),
        "dia" => archive.diagonals(rows, values, threads),
        "bsr" => archive.small_blocks(rows, threads),
        _ => Err(invalid!("the sparse format {format:?} is unknown; save A.tocsr()")),
    }
}

pub(crate) fn write(matrix: &Matrix, file: File) -> io::Result<()> {
    let (rows, entries) = (matrix.rows() as u64, matrix.starts.get(matrix.rows()));
    // SciPy copies the indices unless both arrays have the narrowest type that holds them.
    let narrow = entries <= i32::MAX as u64;
    let narrowed = tabulate(if narrow { matrix.rows() + 1 } else { 0 }, 1, |row| matrix.starts.get(row) as u32);
    let narrowed = narrowed.map_err(io::Error::other)?;
    let (start_type, starts) = if narrow { ("<i4", narrowed.bytes()) } else { ("<i8", matrix.starts.bytes()) };
    let members: [(&str, &str, &[u64], &[u8]); 5] = [
        ("format", "|S3", &[], b"csr"),
        ("shape", "<i8", &[2], &[rows.to_le_bytes(); 2].concat()),
        ("indptr", start_type, &[rows + 1], starts),
        ("indices", "<i4", &[entries], &matrix.columns.bytes()[..4 * entries as usize]),
        ("data", "<f8", &[entries], &matrix.values.bytes()[..8 * entries as usize]),
    ];
    write_members(&members, file)
}

/// Each is a name, a type, a shape and the elements.
pub(super) fn write_members(members: &[(&str, &str, &[u64], &[u8])], file: File) -> io::Result<()> {
    let mut archive = ZipWriter::new(BufWriter::new(file));
    let options = SimpleFileOptions::default().compression_method(CompressionMethod::Stored).large_file(true);
    for (name, descr, shape, elements) in members {
        archive.start_file(format!("{name}.npy"), options)?;
        archive.write_all(&npy::header(descr, shape))?;
        archive.write_all(elements)?;
    }
    archive.finish()?.flush()
}

/// The names of all the arrays in an archive.
pub(super) fn members_of(bytes: Bytes) -> Result<Vec<String>> {
    let zip = ZipArchive::new(Cursor::new(bytes)).map_err(damaged)?;
    zip.file_names().map(|name| Ok(name.map_err(damaged)?.trim_end_matches(".npy").to_owned())).collect()
}

pub(super) struct Archive {
    members: BTreeMap<&'static str, Npy>,
    /// The function that writes such archives.
    writer: &'static str,
}

impl Archive {
    pub fn open(bytes: Bytes, wanted: &[&'static str], writer: &'static str, threads: usize) -> Result<Self> {
        let zip = ZipArchive::new(Cursor::new(bytes.clone())).map_err(damaged)?;
        let present = wanted.iter().filter_map(|&name| Some((name, zip.index_for_name(&format!("{name}.npy"))?)));
        let threads = if bytes.len() < 1 << 20 { 1 } else { threads };
        let members = parallel::try_map(threads, present, |(name, index)| {
            let array = extract(zip.clone(), index, &bytes, threads).and_then(Npy::parse);
            Ok((name, array.map_err(|error| error.within(format_args!("{name}.npy")))?))
        })?;
        Ok(Self { members: members.into_iter().collect(), writer })
    }

    pub fn has(&self, name: &str) -> bool {
        self.members.contains_key(name)
    }

    pub fn get(&self, name: &str) -> Result<&Npy> {
        self.members.get(name).ok_or_else(|| invalid!("the archive has no {name}.npy; write it with {}", self.writer))
    }

    /// A short text, stored as bytes or as UTF-32.
    pub fn word(&self, name: &str) -> Result<String> {
        Ok(self.get(name)?.data.iter().take(256).filter(|&&byte| byte != 0).map(|&byte| char::from(byte)).collect())
    }

    pub fn indices(&self, name: &str) -> Result<Numbers> {
        self.get(name)?
            .flattened()
            .and_then(Numbers::integers)
            .map_err(|error| error.within(format_args!("{name}.npy")))
    }

    fn compressed(&self, rows: usize, values: Numbers, threads: usize) -> Result<Matrix> {
        let (starts, columns) = (self.indices("indptr")?, self.indices("indices")?);
        ensure!(
            starts.len() == rows + 1,
            "{rows} rows need {} pointers, but indptr.npy has {}",
            rows + 1,
            starts.len()
        );
        Matrix::compressed(
            starts.to_starts(threads)?,
            columns.to_indices(threads)?,
            values.to_values(threads)?,
            threads,
        )
    }

    fn coordinates(&self, size: usize, values: Numbers, threads: usize) -> Result<Matrix> {
        let (rows, columns) = (self.indices("row")?.to_indices(threads)?, self.indices("col")?.to_indices(threads)?);
        let (count, values) = (values.len(), values.to_values(threads)?);
        ensure!(rows.len() == count && columns.len() == count, "row.npy, col.npy and data.npy differ in length");
        if let Some(entry) = rows.range(0..count).position(|row| row as usize >= size) {
            return Err(invalid!("entry {entry} has a row index outside 0..{size}; indices count from 0"));
        }
        let entries = rows.range(0..count).zip(columns.range(0..count)).zip(values.range(0..count));
        Matrix::from_entries(size, entries.map(|((row, column), value)| (row, column, value)), threads)
    }

    fn diagonals(&self, rows: usize, values: Numbers, threads: usize) -> Result<Matrix> {
        let (data, offsets) = (self.get("data")?, self.indices("offsets")?);
        let count = offsets.len();
        ensure!(matches!(data.shape[..], [first, _] if first == count as u64), "data.npy needs a row for each offset");
        let (length, fortran_order, values) = (data.shape[1] as usize, data.fortran_order, &values);
        let entries = (0..count).flat_map(|diagonal| {
            let offset = offsets.integer(diagonal);
            (0..length.min(rows)).filter_map(move |column| {
                let row = (column as u64).wrapping_sub(offset);
                let at = if fortran_order { column * count + diagonal } else { diagonal * length + column };
                (row < rows as u64).then(|| (row as u32, column as u32, values.value(at)))
            })
        });
        Matrix::from_entries(rows, entries, threads)
    }

    fn small_blocks(&self, rows: usize, threads: usize) -> Result<Matrix> {
        let (data, starts, columns) = (self.get("data")?, self.indices("indptr")?, self.indices("indices")?);
        let [count @ (1..), height @ (1..), width @ (1..)] = data.shape[..] else {
            return Err(invalid!("data.npy of shape {:?} is not a list of blocks", data.shape));
        };
        let (values, block_rows) = (&data.flattened()?, starts.len().saturating_sub(1));
        ensure!(
            block_rows as u64 == rows as u64 / height
                && columns.len() as u64 == count
                && (0..starts.len()).map(|row| starts.integer(row)).chain([count]).is_sorted(),
            "indptr.npy and indices.npy do not match the blocks in data.npy"
        );
        let (starts, columns) = (&starts, &columns);
        let blocks = (0..block_rows)
            .flat_map(|row| (starts.integer(row)..starts.integer(row + 1)).map(move |block| (row, block)));
        let entries = blocks.flat_map(|(row, block)| {
            let left = columns.integer(block as usize).saturating_mul(width);
            (0..height * width).map(move |at| {
                let column = left.saturating_add(at % width).try_into().unwrap_or(u32::MAX);
                (
                    (row as u64 * height + at / width) as u32,
                    column,
                    values.value((block * height * width + at) as usize),
                )
            })
        });
        Matrix::from_entries(rows, entries, threads)
    }
}

fn extract(mut zip: ZipArchive<Cursor<Bytes>>, index: usize, archive: &Bytes, threads: usize) -> Result<Bytes> {
    /// No deflated stream expands by more.
    const MOST_EXPANSION: u64 = 1032;
    let mut member = zip.by_index(index).map_err(damaged)?;
    let size = member.size();
    let bytes = if member.compression() == CompressionMethod::Stored {
        let start = member.data_start().unwrap_or(u64::MAX);
        let end = start.checked_add(size).filter(|&end| end <= archive.len() as u64);
        archive.slice(start as usize..end.ok_or_else(|| damaged("it ends past the file's end"))? as usize)
    } else {
        if size > MOST_EXPANSION * archive.len() as u64 {
            return Err(damaged(format_args!("it claims to hold {size} bytes")));
        }
        let mut bytes = Scratch::<u8>::new(size as usize)?;
        member.read_exact(&mut bytes).map_err(damaged)?;
        bytes.freeze().bytes().clone()
    };
    // Fuzzing could not get past a checksum to the parsers behind it.
    if checksum(&bytes, threads) != member.crc32() && !cfg!(fuzzing) {
        return Err(damaged("its checksum is wrong"));
    }
    Ok(bytes)
}

fn checksum(bytes: &[u8], threads: usize) -> u32 {
    let mut whole = crc32fast::Hasher::new();
    let parts = parallel::map(threads, bytes.chunks(8 << 20), |part| {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(part);
        hasher
    });
    parts.iter().for_each(|part| whole.combine(part));
    whole.finalize()
}

fn damaged(cause: impl std::fmt::Display) -> crate::Error {
    invalid!("the archive is cut short or damaged ({cause}); write or copy it again")
}
