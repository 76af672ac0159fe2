//! PETSc's binary files, as `MatView` and `VecView` write them: big-endian, with 32- or 64-bit integers.

use bytes::Bytes;

use super::numbers::{Kind, Numbers};
use crate::{Result, error::ensure, matrix::Matrix, storage::Scratch};

const MATRIX: u64 = 1_211_216;
const VECTOR: u64 = 1_211_214;

/// The objects in a file that are still to be read.
pub(super) struct Objects {
    rest: Bytes,
    integer_width: usize,
}

impl Objects {
    /// `None` unless the bytes begin with a matrix or a vector.
    pub fn recognise(bytes: &Bytes) -> Option<Self> {
        let with = |integer_width| Self { rest: bytes.clone(), integer_width };
        [4, 8].into_iter().find(|&width| matches!(with(width).integer(), Ok(MATRIX | VECTOR))).map(with)
    }

    pub fn matrix(&mut self, threads: usize) -> Result<Matrix> {
        ensure!(self.integer()? == MATRIX, "the file begins with a vector, where a matrix was expected");
        let (rows, columns, entries) = (self.integer()?, self.integer()?, self.integer()?);
        ensure!(entries != u64::MAX, "the matrix is stored densely; convert it to AIJ before saving it");
        let (lengths, indices) = (self.take(Kind::Signed, rows)?, self.take(Kind::Signed, entries)?);
        let values = self.take(Kind::Float, entries)?;
        let mut starts = Scratch::<u64>::new(Matrix::check_shape(rows, columns, values.len())? + 1)?;
        let mut end = 0u64;
        for (row, next) in starts[1..].iter_mut().enumerate() {
            end = end.saturating_add(lengths.integer(row));
            *next = end;
        }
        ensure!(end == entries, "the rows' lengths do not add up to the {entries} entries that the header gives");
        self.check_end("matrix")?;
        Matrix::compressed(starts.freeze(), indices.to_indices(threads)?, values.to_values(threads)?, threads)
    }

    /// The next object, if it is a vector.
    pub fn vector(&mut self) -> Result<Option<Numbers>> {
        if self.rest.is_empty() || self.integer()? != VECTOR {
            return Ok(None);
        }
        let length = self.integer()?;
        let values = self.take(Kind::Float, length)?;
        self.check_end("vector").map(|()| Some(values))
    }

    /// Wider scalars leave bytes over, and would be read as nonsense.
    fn check_end(&self, object: &str) -> Result<()> {
        ensure!(
            self.rest.is_empty() || Self::recognise(&self.rest).is_some(),
            "something unknown follows the {object}; only real, double-precision files can be read"
        );
        Ok(())
    }

    fn integer(&mut self) -> Result<u64> {
        Ok(self.take(Kind::Signed, 1)?.integer(0))
    }

    fn take(&mut self, kind: Kind, count: u64) -> Result<Numbers> {
        let width = if kind == Kind::Float { 8 } else { self.integer_width };
        let (needed, left) = (count.saturating_mul(width as u64), self.rest.len());
        ensure!(
            needed <= left as u64,
            "the file is cut short: {count} numbers should follow, and {left} bytes are left; write or copy it again"
        );
        Ok(Numbers { bytes: self.rest.split_to(needed as usize), kind, width, big_endian: true })
    }
}
