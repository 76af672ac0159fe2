//! A whole vector, in the form that its file gave it.

use std::{ops::Range, path::Path};

use bytes::Bytes;

use super::{npy::Npy, numbers::Numbers};
use crate::{
    Grid, Result, Slab,
    error::{ensure, invalid},
    parallel::{self, CHUNK},
    storage::{Array, read_file},
};

/// Finite numbers from a NumPy, Matrix Market or PETSc file, or from memory. Cloning it is cheap.
#[derive(Clone)]
pub struct Vector(Numbers);

impl Vector {
    /// Where nothing says how long a vector should be, a sparse file may claim no more than this.
    const LONGEST_SPARSE: usize = 1 << 25;

    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        Self::from_bytes(read_file(path)?).map_err(|error| error.within(path.display()))
    }

    /// Opens a vector whose length nothing else fixes, so that an array of several columns would pass for a longer one.
    pub fn open_flat(path: &Path) -> Result<Self> {
        let read = |bytes| {
            let bytes = super::unpacked(bytes)?;
            let shape = Npy::parse(bytes.clone()).map(|array| array.shape).unwrap_or_default();
            ensure!(
                shape.iter().filter(|&&length| length > 1).count() <= 1,
                "the array has the shape {shape:?}, where one vector is expected; save one column of it"
            );
            Self::from_bytes(bytes)
        };
        read(read_file(path)?).map_err(|error| error.within(path.display()))
    }

    /// Opens a vector that must have one value for each of a system's unknowns.
    pub fn open_for(path: impl AsRef<Path>, unknowns: u64) -> Result<Self> {
        let path = path.as_ref();
        Self::read_for(read_file(path)?, unknowns, parallel::all_cores()).map_err(|error| error.within(path.display()))
    }

    /// The same for the cells of a grid. An array that has axes must have them in the order in which those are numbered.
    pub fn open_on(path: &Path, grid: Grid) -> Result<Self> {
        let read = |bytes| {
            let bytes = super::unpacked(bytes)?;
            let shape = Npy::parse(bytes.clone()).map(|array| array.shape).unwrap_or_default();
            let vector = Self::read_for(bytes, grid.cells(), parallel::all_cores())?;
            let long = |lengths: &[u64]| Vec::from_iter(lengths.iter().copied().filter(|&length| length > 1));
            let wanted = [grid.rows, grid.columns, grid.layers].map(u64::from);
            ensure!(
                long(&shape).len() <= 1 || long(&shape) == long(&wanted),
                "the array has the shape {shape:?}, but the cells go by row, column and then layer, which is {wanted:?}; \
                 for one by layer, row and column, save `array.transpose(1, 2, 0).ravel()`"
            );
            Ok(vector)
        };
        read(read_file(path)?).map_err(|error: crate::Error| error.within(path.display()))
    }

    /// Reads the contents of a file.
    pub fn from_bytes(bytes: Bytes) -> Result<Self> {
        let threads = parallel::all_cores();
        Self::new(super::read_vector(bytes, Self::LONGEST_SPARSE, threads)?, threads)
    }

    pub fn from_values(values: Vec<f64>) -> Result<Self> {
        Self::new(Array::<f64>::new(Slab::from(values).bytes().clone()).into(), parallel::all_cores())
    }

    pub(crate) fn read_for(bytes: Bytes, unknowns: u64, threads: usize) -> Result<Self> {
        let vector = Self::new(super::read_vector(bytes, unknowns as usize, threads)?, threads)?;
        vector.check_len(unknowns).map(|()| vector)
    }

    pub(crate) fn new(numbers: Numbers, threads: usize) -> Result<Self> {
        let pieces = parallel::pieces(numbers.len(), 8 * CHUNK);
        let flaws = parallel::map(threads, pieces, |mut piece| piece.find(|&at| !numbers.value(at).is_finite()));
        match flaws.into_iter().flatten().next() {
            Some(at) => {
                Err(invalid!("value {at} (counting from 0) is {}; every value must be finite", numbers.value(at)))
            }
            None => Ok(Self(numbers)),
        }
    }

    pub fn len(&self) -> u64 {
        self.0.len() as u64
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn check_len(&self, unknowns: u64) -> Result<()> {
        let length = self.len();
        ensure!(
            length == unknowns,
            "the vector has {length} values, but the matrix has {unknowns} rows; give one for each row"
        );
        Ok(())
    }

    /// # Panics
    /// If the range is not within the vector.
    pub fn window(&self, range: Range<u64>) -> Vec<f64> {
        range.map(|at| self.0.value(at as usize)).collect()
    }

    /// The values at these row numbers, such as a patch's `ids`.
    ///
    /// # Panics
    /// If one is not within the vector.
    pub fn gather(&self, ids: &[u64]) -> Slab<f64> {
        ids.iter().map(|&at| self.0.value(at as usize)).collect()
    }
}
