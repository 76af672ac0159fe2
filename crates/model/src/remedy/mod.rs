//! Turning an awkward system into an equivalent one that suits multigrid.
//!
//! Multigrid takes errors to be smooth, which they are if the matrix's rows and columns sum to little or more. A matrix
//! whose equations or unknowns are in odd units lacks that, and is given [`Scales`] that restore it. A matrix whose rows
//! all sum to zero is singular, and is given a *pin* in each of its parts.
//!
//! The stored rows stay exactly as they were given. A remedy is only advice to the method: no certificate reads it.

mod pins;
mod sample;
mod scales;

pub(crate) use sample::{is_advective, is_diffusive};
pub(crate) use scales::Scales;

use crate::{
    Patch, Slab,
    matrix::{Matrix, Survey},
};

/// What a block knows of the remedy. With `W` and `V` for the scales, it may solve `(W A V) y = W b` for `x = V y`.
#[derive(Clone, Debug, PartialEq)]
pub struct Remedy {
    /// A factor for each stored row.
    pub row_scales: Slab<f64>,
    /// A factor for each point.
    pub column_scales: Slab<f64>,
    /// Stored rows whose diagonals may be doubled. If the system has solutions, that picks the one that is 0 there.
    pub pins: Slab<u32>,
}

impl Remedy {
    /// The remedy for the comparison matrix, whose diagonal is positive already.
    pub fn unsigned(&self) -> Self {
        let unsigned = |scales: &[f64]| scales.iter().map(|scale| scale.abs()).collect();
        let (row_scales, column_scales) = (unsigned(&self.row_scales), unsigned(&self.column_scales));
        Self { row_scales, column_scales, pins: self.pins.clone() }
    }
}

/// The remedy for a whole matrix.
pub(crate) struct Prescription {
    scales: Option<Scales>,
    pins: pins::Pins,
    /// Whether the scaled matrix is symmetric.
    pub symmetric: bool,
}

impl Prescription {
    /// Most matrices need nothing, and a sample of their rows shows it.
    pub fn of(matrix: &Matrix, survey: &Survey) -> Self {
        let scales = Scales::of(matrix, survey);
        let pins = pins::of(matrix);
        Self { symmetric: scales.as_ref().map_or(survey.symmetric, |scales| scales.symmetric), scales, pins }
    }

    pub fn none(survey: &Survey) -> Self {
        Self { scales: None, pins: pins::Pins::default(), symmetric: survey.symmetric }
    }

    pub fn is_empty(&self) -> bool {
        self.scales.is_none() && self.pins.rows.is_empty()
    }

    pub fn is_all_closed(&self) -> bool {
        self.pins.is_all_closed
    }

    pub fn remedy(&self, patch: &Patch) -> Option<Remedy> {
        let (points, stored) = (&patch.ids[..], &patch.ids[..patch.stored_rows()]);
        let gather = |ids: &[u64], side: fn(&Scales) -> &[f64]| {
            ids.iter().map(|&id| self.scales.as_ref().map_or(1.0, |scales| side(scales)[id as usize])).collect()
        };
        let is_pinned = |&point: &u32| self.pins.rows.binary_search(&(stored[point as usize] as u32)).is_ok();
        (!self.is_empty()).then(|| Remedy {
            row_scales: gather(stored, |scales| &scales.rows),
            column_scales: gather(points, |scales| &scales.columns),
            pins: (0..stored.len() as u32).filter(is_pinned).collect(),
        })
    }
}
