//! A hierarchy for any matrix in any numbering, on which neighbours agree by exchanging one bit a point.
//!
//! Each block runs classical multigrid's set-up on its whole patch, as if the patch were sealed. At each level it
//! chooses which of its *own* points are coarse, and hears its neighbours' choices for the rest. Two neighbours thus
//! interpolate from the same points with nearly the same matrices, and get nearly the same weights where they meet.
//!
//! A row of `P` is, by definition, what its owner computed. One last exchange passes on the few rows that others need
//! exactly. So the solution is a fixed point whatever the blocks chose, and only the way there rests on how well they
//! agree. No block ever talks to any but its patch's neighbours.
//!
//! If A is not symmetric, residuals are restricted by an `R` of their own, and `Pᵀ` should be read as `Rᵀ` throughout.

mod border;
mod descent;
mod finest;
mod sweep;

use std::sync::Arc;

use bytes::Bytes;
use freewheel_model::{Layout, Patch};

use self::{border::Border, descent::Descent, sweep::Sweeper};
use super::{Progress, SetUp};

/// A coarse point costs a parent about as much as eight rows cost a block. With this many rows to a coarse point for
/// each block, a parent's cycle takes half as long as a block's sweep.
const RATIO_FOR_EACH_BLOCK: f64 = 16.0;
/// Beyond this, coarse points lie further apart than the overlap is wide, and sweeps are lost.
const LARGEST_RATIO: f64 = 400.0;
/// A block keeps about this many coarse points at least, so that they stand for its inside and not just its border.
const FEWEST_COARSE_POINTS: f64 = 20.0;

pub fn set_up(layout: &Layout, patch: Arc<Patch>) -> Box<dyn SetUp> {
    let blocks = layout.blocks.len() as f64;
    let ratio = (RATIO_FOR_EACH_BLOCK * blocks).min(layout.active() as f64 / blocks / FEWEST_COARSE_POINTS);
    Box::new(Stage::Start { patch, is_symmetric: layout.symmetric, ratio: ratio.min(LARGEST_RATIO) })
}

enum Stage {
    /// Aiming at one coarse point for every `ratio` rows.
    Start {
        patch: Arc<Patch>,
        ratio: f64,
        is_symmetric: bool,
    },
    /// The next level's own coarse points are chosen, and the neighbours' are awaited.
    Choosing(Descent),
    /// The rows of `P` on the neighbours' borders are awaited.
    Joining(Descent, Border),
    Finishing(Descent, Border),
    Over,
}

impl SetUp for Stage {
    fn advance(&mut self, heard: &[Bytes]) -> Progress {
        let next = std::mem::replace(self, Self::Over).next(heard);
        let progress;
        (*self, progress) = next.unwrap_or((Self::Over, Progress::Failed));
        progress
    }
}

impl Stage {
    fn next(self, heard: &[Bytes]) -> Option<(Self, Progress)> {
        Some(match self {
            Self::Start { patch, ratio, is_symmetric } => Self::speak(Descent::new(patch, ratio, is_symmetric)),
            Self::Choosing(mut descent) => {
                descent.descend(heard)?;
                Self::speak(descent)
            }
            Self::Joining(descent, mut border) => {
                border.join(&descent, heard)?;
                let part = border.coarse_part();
                (Self::Finishing(descent, border), Progress::Coarse(part))
            }
            Self::Finishing(descent, border) => (Self::Over, Progress::Done(Box::new(Sweeper::new(descent, border)))),
            Self::Over => return None,
        })
    }

    fn speak(mut descent: Descent) -> (Self, Progress) {
        if descent.exchanges_left > 0 {
            let choices = descent.choose();
            (Self::Choosing(descent), Progress::Exchange(choices))
        } else {
            let (border, rows) = Border::new(&descent);
            (Self::Joining(descent, border), Progress::Exchange(rows))
        }
    }
}
