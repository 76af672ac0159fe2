//! A NumPy array of any shape.

use std::path::Path;

use super::{npy::Npy, numbers::Numbers};
use crate::{Result, storage::read_file};

pub struct Shaped {
    pub shape: Vec<u64>,
    numbers: Numbers,
    is_in_fortran_order: bool,
}

impl Shaped {
    pub fn open(path: &Path) -> Result<Self> {
        let of = |it: Npy| Ok(Self { numbers: it.numbers()?, is_in_fortran_order: it.fortran_order, shape: it.shape });
        Npy::parse(read_file(path)?).and_then(of).map_err(|error| error.within(path.display()))
    }

    #[inline]
    pub fn at(&self, index: &[usize]) -> f64 {
        let (axes, step) = (index.iter().zip(&self.shape), |at: usize, (index, &length)| at * length as usize + index);
        self.numbers.value(if self.is_in_fortran_order { axes.rfold(0, step) } else { axes.fold(0, step) })
    }
}
