//! Windows that stay in single precision if they were stored so. A block's assembly holds a dozen at once.

use std::ops::Range;

use freewheel_model::Result;

use super::{Field, Variable};
use crate::formula;

pub(crate) enum Compact<const N: usize> {
    Wide(Field<N>),
    Narrow(Field<N, f32>),
}

impl Variable {
    /// The very numbers that [`Self::read`] gives.
    pub fn read_compact<const N: usize>(&self, axes: [(&str, Range<u64>); N]) -> Result<Compact<N>> {
        let is_turned = |(name, range): &(&str, Range<u64>)| self.order(name).is_other() && range.end > range.start + 1;
        let is_as_stored =
            self.adjustments.is_empty() && self.attribute(formula::ATTRIBUTE).is_none() && !axes.iter().any(is_turned);
        if !is_as_stored || !self.decoding().is_ok_and(|it| it.fits_singles()) {
            return self.read(axes).map(Compact::Wide);
        }
        let (window, strides) = self.locate(&axes)?;
        let mut values = vec![0.0; window.num_elements_usize()];
        self.decode(&window, |at, run| values[at..].iter_mut().zip(run).for_each(|(to, &it)| *to = it as f32))?;
        Ok(Compact::Narrow(Field { values, strides }))
    }
}

impl<const N: usize> Compact<N> {
    pub fn constant(value: f64) -> Self {
        Self::Wide(Field::constant(value))
    }

    /// In no memory if all its values are missing, as the fixed heads of an inland block are.
    pub fn shrunk(self) -> Self {
        let is_empty = match &self {
            Self::Wide(field) => field.values.iter().all(|it| it.is_nan()),
            Self::Narrow(field) => field.values.iter().all(|it| it.is_nan()),
        };
        if is_empty { Self::constant(f64::NAN) } else { self }
    }

    #[inline(always)]
    pub fn at(&self, index: [usize; N]) -> f64 {
        match self {
            Self::Wide(field) => field.at(index),
            Self::Narrow(field) => field.at(index),
        }
    }

    /// See [`Field::for_each_given`].
    pub fn for_each_given(&self, shape: [usize; N], visit: impl FnMut([usize; N], f64)) {
        match self {
            Self::Wide(field) => field.for_each_given(shape, visit),
            Self::Narrow(field) => field.for_each_given(shape, visit),
        }
    }
}
