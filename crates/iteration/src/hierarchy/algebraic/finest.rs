//! The one level that `P` and the patch's cycle have in common.
//!
//! The two want different things at the patch's edge. `P` must not feel it, or it would fail to carry a constant. The
//! cycle solves for a correction that is 0 on the ring, and needs interpolation that fades toward it. On the finest level,
//! which is half of all the work, only the outermost rows differ, so it is shared. Below it the cycle goes its own way:
//! sharing more levels cost more in sweeps than it saved in set-up.

use freewheel_numerics::{
    Csr,
    algebraic::{Interpolation, Transfer},
};

use crate::hierarchy::rows::{Rows, Ties};

pub(super) struct Finest {
    /// Each row whose interpolation fades, with the weight that it has lost for each unit of its tie to the ring.
    pub faded: Vec<(u32, f64)>,
    /// The coarse matrix of the patch, tied to the ring, is the sum of these. The couplings between own rows never fade,
    /// so theirs is the descent's, which hands it over when it has done with it.
    pub outer: Csr,
    pub inner: Option<Csr>,
}

impl Finest {
    /// Makes the first `transfer` fade on the overlap.
    pub fn new(rows: &Rows, transfer: &mut Transfer) -> Self {
        let faded = fade(&mut transfer.interpolation, rows, rows.ties());
        if let Some(restriction) = &mut transfer.restriction {
            fade(restriction, rows, rows.column_ties());
        }
        let outer = transfer.galerkin(rows.outer(&[]).view());
        Self { faded, outer, inner: None }
    }
}

/// Takes from each fine row of the overlap the part of its diagonal that is its tie.
fn fade(p: &mut Interpolation, rows: &Rows, mut ties: Ties) -> Vec<(u32, f64)> {
    ties.retain(|&(i, tie)| i as usize >= rows.patch.own_rows() && tie > 0.0 && p.points().binary_search(&i).is_err());
    for (i, tie) in &mut ties {
        let (i, before) = (*i as usize, p.row_sum(*i as usize));
        let diagonal = rows.view().entries(i).find(|&(j, _)| j == i).map_or(0.0, |(_, value)| value);
        p.shrink_row(i, (1.0 - *tie / diagonal).max(0.0));
        *tie = (before - p.row_sum(i)) / *tie;
    }
    ties
}
