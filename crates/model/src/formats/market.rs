//! Matrix Market text (Boisvert, Pozo and Remington 1996), parsed by many threads at once.

use super::{
    numbers::Numbers,
    text::{data_lines, integer, lines, located, pieces, real},
};
use crate::{
    Result,
    error::{ensure, invalid},
    matrix::{Entry, Matrix},
    parallel,
    storage::Scratch,
};

/// Fortran puts a space before the banner, and `printf` makes one `%` of its two.
pub(super) fn has_banner(text: &[u8]) -> bool {
    let first = words(&text[..text.len().min(200)]).next().unwrap_or_default();
    first.eq_ignore_ascii_case(b"%%MatrixMarket") || first.eq_ignore_ascii_case(b"%MatrixMarket")
}

/// Whether it begins as a dense vector does after its header, which is how `numpy.savetxt` writes one.
pub(super) fn is_bare_column(text: &[u8]) -> bool {
    data_lines(&text[end_of_heading(text)..]).next().is_some_and(|(_, line)| real(line.trim_ascii()).is_some())
}

/// pandas and R put a column's name above it. One value too few betrays a missing one that was taken for a name.
fn end_of_heading(text: &[u8]) -> usize {
    let is_name =
        |line: &[u8]| line.iter().find(|&&it| it != b'"').is_some_and(u8::is_ascii_alphabetic) && real(line).is_none();
    data_lines(text).next().filter(|(_, line)| is_name(line.trim_ascii())).map_or(0, |(start, line)| start + line.len())
}

pub(super) fn read_matrix(text: &[u8], threads: usize) -> Result<Matrix> {
    let table = Table::parse(text, threads)?;
    let rows = Matrix::check_shape(table.header.rows, table.header.columns, table.values.len())?;
    if let Some([row, column]) = table.listed_with_its_mirror()?.map(|place| place.map(|index| index + 1)) {
        return Err(invalid!(
            "line 1 says symmetric, so one entry stands for both ({row}, {column}) and ({column}, {row}), but the file \
             lists both; if it holds the whole matrix, change `symmetric` to `general`"
        ));
    }
    Matrix::from_entries(rows, table.entries(), threads)
}

/// A sparse vector's length is not bounded by its file's, so it is refused above `longest`.
pub(super) fn read_vector(text: &[u8], longest: usize, threads: usize) -> Result<Numbers> {
    let table = Table::parse(text, threads)?;
    let Header { rows, columns, .. } = table.header;
    ensure!(rows == 1 || columns == 1, "a vector has one column, but this has {rows} rows and {columns} columns");
    let length = (rows * columns) as usize;
    ensure!(
        length <= longest.max(table.values.len()),
        "the vector has {length} values, but {longest} at most can be used"
    );
    let mut vector = Scratch::<f64>::new(length)?;
    table.entries().for_each(|(row, column, value)| vector[(row + column) as usize] += value);
    Ok(vector.freeze().into())
}

#[derive(Clone, Copy)]
struct Header {
    rows: u64,
    columns: u64,
    entries: u64,
    dense: bool,
    /// Whether entries have no value, and are all 1.
    pattern: bool,
    /// Whether only one triangle is stored.
    symmetric: bool,
}

struct Table {
    header: Header,
    /// Counting from 0.
    places: Scratch<[u32; 2]>,
    values: Scratch<f64>,
}

impl Header {
    /// The header, and how many bytes it takes.
    fn parse(text: &[u8]) -> Result<(Self, usize)> {
        if !has_banner(text) {
            let body = end_of_heading(text);
            let first = body + data_lines(&text[body..]).next().map_or(0, |(start, _)| start);
            let column = text[first..].trim_ascii_end();
            if let Some(gap) = ["\n\n", "\n\r\n"].iter().find_map(|gap| memchr::memmem::find(column, gap.as_bytes())) {
                return Err(located(invalid!("expected a number"), text, first + gap + 1));
            }
            let rows = data_lines(column).count() as u64;
            ensure!(rows <= Matrix::MAX_ROWS, "{rows} rows are too many for one file");
            return Ok((Self { rows, columns: 1, entries: rows, dense: true, pattern: false, symmetric: false }, body));
        }
        let (_, banner) = lines(text.trim_ascii_start()).next().unwrap_or_default();
        let banner = String::from_utf8_lossy(&banner[..banner.len().min(200)]).to_lowercase();
        let [_, "matrix", format, field, symmetry] = banner.split_whitespace().collect::<Vec<_>>()[..] else {
            return Err(invalid!("line 1 should read like `%%MatrixMarket matrix coordinate real general`"));
        };
        let dense = format == "array";
        ensure!(dense || format == "coordinate", "line 1: the format is coordinate or array, not {format:?}");
        ensure!(
            matches!((field, dense), ("real" | "double" | "integer" | "unsigned-integer", _) | ("pattern", false)),
            "line 1: the entries are {field:?}, and only real systems can be solved"
        );
        let symmetric = match symmetry {
            "general" => false,
            "symmetric" | "hermitian" => true,
            "skew-symmetric" => {
                return Err(invalid!("a skew-symmetric matrix has a zero diagonal, and cannot be relaxed"));
            }
            _ => return Err(invalid!("line 1: the symmetry is general or symmetric, not {symmetry:?}")),
        };

        let (start, line) = data_lines(text).next().ok_or_else(|| invalid!("the file ends before it gives a size"))?;
        let sizes: Option<Vec<u64>> = words(line).take(4).map(integer).collect();
        let (rows, columns, entries) = match (sizes.as_deref(), dense) {
            (Some(&[rows, columns, entries]), false) => (rows, columns, entries),
            (Some(&[rows, columns]), true) if symmetric => (rows, columns, rows.saturating_mul(rows + 1) / 2),
            (Some(&[rows, columns]), true) => (rows, columns, rows.saturating_mul(columns)),
            _ => return Err(located(invalid!("expected the numbers of rows, columns and entries"), text, start)),
        };
        ensure!(rows.max(columns) <= Matrix::MAX_ROWS, "{rows} rows by {columns} columns are too many for one file");
        ensure!(!symmetric || rows == columns, "a symmetric matrix cannot have {rows} rows and {columns} columns");
        Ok((Self { rows, columns, entries, dense, pattern: field == "pattern", symmetric }, start + line.len()))
    }

    fn parse_entry(&self, line: &[u8]) -> Result<([u32; 2], f64)> {
        let mut words = words(line);
        let mut index = |name: &str, most: u64| {
            let index = words.next().and_then(integer).filter(|index| (1..=most).contains(index));
            index.map(|index| index as u32 - 1).ok_or_else(|| invalid!("expected a {name} index from 1 to {most}"))
        };
        let place = if self.dense { [0; 2] } else { [index("row", self.rows)?, index("column", self.columns)?] };
        let value = if self.pattern { Some(1.0) } else { words.next().and_then(real) };
        let value = value.ok_or_else(|| invalid!("expected a number"))?;
        ensure!(value.is_finite(), "the value is {value}; every entry must be finite");
        ensure!(words.next().is_none(), "there is more on the line than one entry");
        Ok((place, value))
    }
}

impl Table {
    fn parse(text: &[u8], threads: usize) -> Result<Self> {
        let (header, body) = Header::parse(text)?;
        let pieces = pieces(text, body);
        let counts = parallel::map(threads, pieces.clone(), |piece| data_lines(&text[piece]).count());
        let (found, declared) = (counts.iter().sum::<usize>(), header.entries);
        ensure!(
            found as u64 >= declared,
            "the file is cut short: it has {found} of {declared} entries; write or copy it again"
        );
        ensure!(found as u64 == declared, "the file has {found} entries, but its header says {declared}");
        let last_line = text.rsplit(|&byte| byte == b'\n' || byte == b'\r').next().unwrap_or_default();
        ensure!(
            found == 0 || data_lines(last_line).count() == 0 || last_line.last().is_some_and(u8::is_ascii_whitespace),
            "the file may be cut short within its last number; write or copy it again, or end it with a newline if it is whole"
        );

        let (mut places, mut values) = (Scratch::new(found)?, Scratch::new(found)?);
        let outputs =
            parallel::split(&mut places, counts.clone()).into_iter().zip(parallel::split(&mut values, counts));
        parallel::try_map(threads, pieces.into_iter().zip(outputs), |(piece, (places, values))| {
            for (at, (start, line)) in data_lines(&text[piece.clone()]).enumerate() {
                (places[at], values[at]) =
                    header.parse_entry(line).map_err(|error| located(error, text, piece.start + start))?;
            }
            Ok(())
        })?;
        if header.dense && found > 0 {
            let top = |column| if header.symmetric { column } else { 0 };
            let by_columns = (0..header.columns as u32)
                .flat_map(|column| (top(column)..header.rows as u32).map(move |row| [row, column]));
            places.iter_mut().zip(by_columns).for_each(|(place, next)| *place = next);
        }
        Ok(Self { header, places, values })
    }

    /// A coupling that mirroring would double.
    fn listed_with_its_mirror(&self) -> Result<Option<[u32; 2]>> {
        let listed = self.places.iter().zip(self.values.iter()).filter(|it| *it.1 != 0.0).map(|it| *it.0);
        let upper = listed.clone().filter(|[row, column]| row < column);
        let mut lower = listed.filter(|[row, column]| row > column).peekable();
        if !self.header.symmetric || lower.peek().is_none() {
            return Ok(None);
        }
        let mut mirrors = Scratch::<[u32; 2]>::new(upper.clone().count())?;
        mirrors.iter_mut().zip(upper).for_each(|(mirror, [row, column])| *mirror = [column, row]);
        mirrors.sort_unstable();
        Ok(lower.find(|place| mirrors.binary_search(place).is_ok()))
    }

    fn entries(&self) -> impl Iterator<Item = Entry> + Clone {
        let stored = self.places.iter().zip(self.values.iter()).map(|(&[row, column], &value)| (row, column, value));
        let mirrored = stored.clone().take(if self.header.symmetric { usize::MAX } else { 0 });
        stored.chain(mirrored.filter(|(row, column, _)| row != column).map(|(row, column, value)| (column, row, value)))
    }
}

fn words(line: &[u8]) -> impl Iterator<Item = &[u8]> {
    line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty())
}
