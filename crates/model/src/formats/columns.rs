//! Several right-hand sides, as the columns of one NumPy array.

use std::path::Path;

use super::{Vector, npy, numbers::Numbers};
use crate::{Result, storage::read_file};

/// A column is copied out of the array only when it is asked for.
#[derive(Clone)]
pub struct Columns {
    numbers: Numbers,
    pub rows: u64,
    pub count: usize,
    is_by_column: bool,
}

impl Columns {
    /// `None` unless the file is a NumPy array of two dimensions, neither of length 1.
    pub fn open(path: &Path) -> Result<Option<Self>> {
        let Ok(array) = npy::Npy::parse(read_file(path)?) else { return Ok(None) };
        let [rows @ (2..), count @ (2..)] = array.shape[..] else { return Ok(None) };
        let numbers = array.numbers().map_err(|error| error.within(path.display()))?;
        Ok(Some(Self { numbers, rows, count: count as usize, is_by_column: array.fortran_order }))
    }

    pub fn column(&self, column: usize) -> Result<Vector> {
        let rows = self.rows as usize;
        let at = |row| if self.is_by_column { column * rows + row } else { row * self.count + column };
        let vector = Vector::from_values((0..rows).map(|row| self.numbers.value(at(row))).collect());
        vector.map_err(|error| error.within(format_args!("column {column}")))
    }
}
