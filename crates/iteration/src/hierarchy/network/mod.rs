//! A cheap hierarchy for a *network*: a symmetric matrix of conductances, in any numbering and with any contrast.
//!
//! The patch's rows are merged into aggregates of four, which takes no exchange. The patch's cycle goes on merging in
//! the same way. The tier above needs a smoother interpolation than that, or it would misjudge the longest errors. So
//! `P` is classical from the aggregates down, where there is only a quarter of the work.
//!
//! The coarse matrix is not `PᵀA P`, which aggregates make twice too stiff. It need not be: a share is the restricted
//! residual plus the block's part of that matrix times its own coarse values, so the solution is a fixed point for any.

mod border;
mod parcel;
mod sweep;

use std::sync::Arc;

use bytes::Bytes;
use freewheel_model::{Layout, Patch};
use freewheel_numerics::{
    CsrView,
    network::{Aggregates, Cycle, Network},
};

use self::{
    border::{Border, Offer},
    sweep::Sweeper,
};
use super::{
    Progress, SetUp, Staged,
    descent::{self, Descent, Matrices, Start},
    rows::Rows,
};

/// A grid's patches come with more overlap than this, which saves fewer sweeps than it costs.
const WIDEST_OVERLAP: usize = 8;
/// With less, a neighbour could hold some of an aggregate on the border but not the row that stands for it. A channel would
/// then seem to end there.
const NARROWEST_OVERLAP: u32 = 4;
const ROWS_IN_AN_AGGREGATE: f64 = 4.0;
/// With more entries a row, no two points are close enough to merge.
const MOST_ENTRIES_A_ROW: u64 = 10;

/// Whether a system is a sparse network, in blocks that overlap enough and are not huge.
pub fn suits(layout: &Layout) -> bool {
    let is_network =
        layout.symmetric && !layout.non_diffusive && layout.nonzeros <= MOST_ENTRIES_A_ROW * layout.active();
    is_network
        && layout.overlap >= NARROWEST_OVERLAP
        && layout.blocks.iter().all(|block| block.rows as usize <= Network::MOST_POINTS / 3)
}

pub fn set_up(layout: &Layout, patch: Arc<Patch>) -> Box<dyn SetUp> {
    Box::new(Stage::Start { patch, ratio: descent::ratio(layout) })
}

enum Stage {
    /// Aiming at one coarse point for every `ratio` rows.
    Start {
        patch: Arc<Patch>,
        ratio: f64,
    },
    /// The next level's own coarse points are chosen, and the neighbours' are awaited.
    Choosing(Descent, Merged),
    /// The rows of `P` on the neighbours' borders are awaited.
    Joining(Descent, Merged, Offer),
    Finishing(Descent, Merged, Border),
    Over,
}

/// The patch as a network, and its first aggregates.
struct Merged {
    fine: Network,
    parents: Vec<u32>,
    own_aggregates: usize,
    coarse: Network,
}

impl Staged for Stage {
    const OVER: Self = Self::Over;

    fn next(self, heard: &[Bytes]) -> Option<(Self, Progress)> {
        Some(match self {
            Self::Start { patch, ratio } => {
                let (descent, merged) = merge(Rows::new(patch), ratio)?;
                Self::speak(descent, merged)
            }
            Self::Choosing(mut descent, merged) => {
                descent.descend(heard)?;
                Self::speak(descent, merged)
            }
            Self::Joining(descent, merged, offer) => {
                let (border, part) = Border::new(&descent, offer, heard)?;
                (Self::Finishing(descent, merged, border), Progress::Coarse(part))
            }
            Self::Finishing(descent, Merged { fine, parents, own_aggregates, coarse }, border) => {
                let cycle = Cycle::new(fine, &parents, coarse);
                (Self::Over, Progress::Done(Box::new(Sweeper::new(descent, cycle, own_aggregates, border))))
            }
            Self::Over => return None,
        })
    }
}

impl Stage {
    fn speak(mut descent: Descent, merged: Merged) -> (Self, Progress) {
        if descent.exchanges_left > 0 {
            let choices = descent.choose();
            (Self::Choosing(descent, merged), Progress::Exchange(choices))
        } else {
            let (offer, messages) = Offer::new(&descent, &merged.parents);
            (Self::Joining(descent, merged, offer), Progress::Exchange(messages))
        }
    }
}

/// Aggregates the patch, and starts a descent from there. `None` if the patch is too large.
fn merge(rows: Rows, ratio: f64) -> Option<(Descent, Merged)> {
    let a = used_rows(&rows);
    (a.height() <= Network::MOST_POINTS).then_some(())?;
    let fine = Network::of(a);
    let aggregates = Aggregates::careful(&fine, rows.patch.own_rows());
    let coarse = fine.contracted(&aggregates);
    let (mut roots, count) = (aggregates.roots(&fine), aggregates.count() as u32);
    let Aggregates { parents, own, .. } = aggregates;

    // The rows that are in no aggregate belong to one more point, which is never coarse and has no interpolation.
    roots.push(u32::MAX);
    let [inner, outer] = coarse.sealed_matrices(own);
    let start = Start {
        overlap: used_overlap(&rows.patch),
        roots,
        own,
        point_of: |row: u32| Some(parents[row as usize]).filter(|&parent| parent < count),
        matrices: Matrices { inner: Some(inner), outer, column_outer: None },
    };
    let descent = Descent::new(rows, start, ratio, descent::levels_for(ratio / ROWS_IN_AN_AGGREGATE));
    Some((descent, Merged { fine, parents, own_aggregates: own, coarse }))
}

fn used_overlap(patch: &Patch) -> usize {
    patch.overlap().min(WIDEST_OVERLAP)
}

/// The rows within the overlap that is used. The next shell is their ring.
fn used_rows(rows: &Rows) -> CsrView<'_> {
    let (within, overlap) = (&rows.patch.within, used_overlap(&rows.patch));
    CsrView { width: within[overlap + 1] as usize, ..rows.view().top(within[overlap] as usize) }
}
