//! A hierarchy for any matrix in any numbering, on which neighbours agree by exchanging one bit a point.
//!
//! Each block runs classical multigrid's set-up on its whole patch, in a *descent*.
//!
//! A row of `P` is, by definition, what its owner computed. One last exchange passes on the few rows that others need
//! exactly. So the solution is a fixed point whatever the blocks chose, and only the way there rests on how well they
//! agree. No block ever talks to any but its patch's neighbours.
//!
//! If A is not symmetric, residuals are restricted by an `R` of their own, and `Pᵀ` should be read as `Rᵀ` throughout.

mod border;
mod finest;
mod sweep;

use std::sync::Arc;

use bytes::Bytes;
use freewheel_model::{DEFAULT_OVERLAP, Layout, Patch};

use self::{border::Border, finest::Finest, sweep::Sweeper};
use super::{
    Progress, SetUp, Staged,
    descent::{self, Descent, Matrices, Start},
    rows::Rows,
};

pub fn set_up(layout: &Layout, patch: Arc<Patch>) -> Box<dyn SetUp> {
    Box::new(Stage::Start { patch, is_symmetric: layout.symmetric, ratio: descent::ratio(layout) })
}

enum Stage {
    /// Aiming at one coarse point for every `ratio` rows.
    Start {
        patch: Arc<Patch>,
        ratio: f64,
        is_symmetric: bool,
    },
    /// The next level's own coarse points are chosen, and the neighbours' are awaited.
    Choosing(Descent, Option<Finest>),
    /// The rows of `P` on the neighbours' borders are awaited.
    Joining(Descent, Finest, Border),
    Finishing(Descent, Finest, Border),
    Over,
}

impl Staged for Stage {
    const OVER: Self = Self::Over;

    fn next(self, heard: &[Bytes]) -> Option<(Self, Progress)> {
        Some(match self {
            Self::Start { patch, ratio, is_symmetric } => {
                let mut descent = descent_from(Rows::new(patch), ratio, is_symmetric);
                let choices = descent.choose();
                (Self::Choosing(descent, None), Progress::Exchange(choices))
            }
            Self::Choosing(mut descent, finest) => {
                let former = descent.descend(heard)?;
                let mut finest = finest.unwrap_or_else(|| Finest::new(&descent.rows, &mut descent.transfers[0]));
                finest.inner = finest.inner.or(former);
                Self::speak(descent, finest)
            }
            Self::Joining(descent, finest, mut border) => {
                border.join(&descent, heard)?;
                let part = border.coarse_part();
                (Self::Finishing(descent, finest, border), Progress::Coarse(part))
            }
            Self::Finishing(descent, finest, border) => {
                (Self::Over, Progress::Done(Box::new(Sweeper::new(descent, finest, border))))
            }
            Self::Over => return None,
        })
    }
}

impl Stage {
    fn speak(mut descent: Descent, finest: Finest) -> (Self, Progress) {
        if descent.exchanges_left > 0 {
            let choices = descent.choose();
            (Self::Choosing(descent, Some(finest)), Progress::Exchange(choices))
        } else {
            let (border, rows) = Border::new(&descent);
            (Self::Joining(descent, finest, border), Progress::Exchange(rows))
        }
    }
}

/// A descent that starts from the patch's rows.
fn descent_from(rows: Rows, ratio: f64, is_symmetric: bool) -> Descent {
    let (own, stored, overlap) = (rows.patch.own_rows(), rows.patch.stored_rows() as u32, rows.patch.overlap());
    // Along a flow, each level doubles the spacing. Once that far outruns the overlap, neighbours' weights part ways.
    // With symmetry that costs sweeps, but without it the method diverges.
    let most_levels = if is_symmetric { u32::MAX } else { 1 + overlap.clamp(1, DEFAULT_OVERLAP as usize).ilog2() };
    let column_outer = (!is_symmetric).then(|| rows.outer(&rows.column_ties()));
    let matrices = Matrices { inner: None, outer: rows.outer(&rows.ties()), column_outer };
    let start = Start { overlap, roots: (0..stored).collect(), own, point_of: Some, matrices };
    Descent::new(rows, start, ratio, descent::levels_for(ratio).min(most_levels))
}
