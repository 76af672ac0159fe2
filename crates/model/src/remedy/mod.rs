//! Turning an awkward system into an equivalent one that suits multigrid.
//!
//! Multigrid takes errors to be smooth, which they are if the matrix's rows and columns sum to little or more. A matrix
//! whose equations or unknowns are in odd units lacks that, and is given [`Scales`] that restore it. A part whose rows,
//! or whose columns, all sum to zero is singular, and is given a *pin*. So is an island of a layered model.
//!
//! The stored rows stay exactly as they were given. A remedy is only advice to the method: no certificate rests on it.
//! One only asks more of a vector for it, namely that each island's water budget closes.

mod drained;
mod drift;
mod initial;
mod part;
mod pins;
mod sample;
mod scales;
mod stationary;
mod whole;

use std::collections::BTreeMap;

pub use drained::DrainedPart;
pub use drift::Drift;
pub use initial::InitialHeads;
pub use part::ClosedPart;
pub(crate) use sample::{is_advective, is_diffusive};
pub(crate) use scales::Scales;
pub(crate) use whole::{Held, Levels};

use crate::{
    Patch, Slab,
    matrix::{Matrix, Survey},
};

/// What a block knows of the remedy. With `W` and `V` for the scales, it may solve `(W A V) y = W b` for `x = V y`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Remedy {
    /// A factor for each stored row, or none.
    pub row_scales: Slab<f64>,
    /// A factor for each point, or none.
    pub column_scales: Slab<f64>,
    /// Stored rows whose diagonals may be doubled. If the system has solutions, that picks the one that is 0 there.
    pub pins: Slab<u32>,
    /// Where each pin of an aquifer is held, unless in a time step. A matrix has none, and its pins are held at the guess.
    pub levels: Slab<f64>,
    /// The part that each pin holds. Earlier versions stored none.
    pub parts: Vec<ClosedPart>,
    /// For each own row, the number of its island, or 0. Empty if the block has no part of any.
    pub islands: Slab<u32>,
    /// Those of them that are drained, by their numbers.
    pub drained: BTreeMap<u32, DrainedPart>,
    /// Of a nonlinear aquifer. Formats before 5 stored none.
    pub initial_heads: InitialHeads,
}

impl Remedy {
    /// The remedy for the comparison matrix, whose diagonal is positive already.
    pub fn unsigned(&self) -> Self {
        let unsigned = |scales: &[f64]| scales.iter().map(|scale| scale.abs()).collect();
        let (row_scales, column_scales) = (unsigned(&self.row_scales), unsigned(&self.column_scales));
        Self { row_scales, column_scales, ..self.clone() }
    }

    pub fn row_scale(&self, row: usize) -> f64 {
        self.row_scales.get(row).copied().unwrap_or(1.0)
    }

    pub fn column_scale(&self, point: usize) -> f64 {
        self.column_scales.get(point).copied().unwrap_or(1.0)
    }

    /// `None` if it says nothing at all.
    pub fn if_needed(self) -> Option<Self> {
        (self != Self::default()).then_some(self)
    }

    /// A block may have such a one only because others have pins.
    pub fn does_nothing(&self) -> bool {
        self.row_scales.is_empty() && self.pins.is_empty()
    }

    /// The pins that have a level, each with that.
    pub fn levels(&self) -> impl Iterator<Item = (u32, f64)> {
        self.pins.iter().copied().zip(self.levels.iter().copied())
    }

    /// Of an own row. Where none is stored, the level of its pin or of its drained island stands in.
    pub fn initial_head(&self, row: usize) -> Option<f64> {
        let of_pin = || self.levels.get(self.pins.binary_search(&(row as u32)).ok()?).copied();
        let of_island = || Some(self.drained.get(self.islands.get(row)?)?.level);
        self.initial_heads.at(row).or_else(of_pin).or_else(of_island)
    }

    /// With only the pins whose places in the list pass this test.
    pub(crate) fn keeping(&self, stays: impl Fn(usize) -> bool) -> Self {
        let kept = Vec::from_iter((0..self.pins.len()).filter(|&at| stays(at)));
        Self {
            pins: kept.iter().map(|&at| self.pins[at]).collect(),
            levels: kept.iter().filter_map(|&at| self.levels.get(at).copied()).collect(),
            parts: kept.iter().filter_map(|&at| self.parts.get(at).cloned()).collect(),
            ..self.clone()
        }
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
        self.scales.is_none() && self.pins.parts.is_empty()
    }

    pub fn is_all_closed(&self) -> bool {
        self.pins.is_all_closed
    }

    pub fn remedy(&self, patch: &Patch) -> Option<Remedy> {
        let (points, stored) = (&patch.ids[..], &patch.ids[..patch.stored_rows()]);
        let gather = |ids: &[u64], side: fn(&Scales) -> &[f64]| {
            ids.iter().map(|&id| self.scales.as_ref().map_or(1.0, |scales| side(scales)[id as usize])).collect()
        };
        let pinned = |(point, &row)| Some((point, self.pins.parts.get(&(row as u32))?.clone()));
        let (pins, parts): (Vec<u32>, _) = (0..).zip(stored).filter_map(pinned).unzip();
        (!self.is_empty()).then(|| Remedy {
            row_scales: gather(stored, |scales| &scales.rows),
            column_scales: gather(points, |scales| &scales.columns),
            pins: pins.into(),
            levels: Slab::default(),
            parts,
            ..Remedy::default()
        })
    }
}
