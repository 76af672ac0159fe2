//! The one level that `P` and the patch's cycle have in common.
//!
//! The two want different things at the patch's edge. `P` must not feel it, or it would fail to carry a constant. The
//! cycle solves for a correction that is 0 on the ring, and needs interpolation that fades toward it. On the finest level,
//! which is half of all the work, only the outermost rows differ, so it is shared. Below it the cycle goes its own way:
//! sharing more levels cost more in sweeps than it saved in set-up.

use freewheel_numerics::{Csr, algebraic::Interpolation};

use super::rows::Rows;

pub(super) struct Finest {
    pub interpolation: Interpolation,
    /// Each row that fades, with the weight that it has lost for each unit of its tie to the ring.
    pub faded: Vec<(u32, f64)>,
    /// The Galerkin product of the patch's matrix, tied to the ring.
    pub coarse_matrix: Csr,
}

impl Finest {
    /// `inner` is the product of the couplings between own rows, which never fade.
    pub fn new(rows: &Rows, mut interpolation: Interpolation, inner: &Csr) -> Self {
        let mut faded = Vec::new();
        for (i, tie) in rows.ties().filter(|&(i, tie)| i >= rows.patch.own_rows() && tie > 0.0) {
            if interpolation.points().binary_search(&(i as u32)).is_err() {
                let diagonal = rows.view().entries(i).find(|&(j, _)| j == i).map_or(0.0, |(_, value)| value);
                let before = interpolation.row_sum(i);
                interpolation.shrink_row(i, (1.0 - tie / diagonal).max(0.0));
                faded.push((i as u32, (before - interpolation.row_sum(i)) / tie));
            }
        }
        let coarse_matrix = inner.view().sum(interpolation.galerkin(rows.outer(false).view()).view());
        Self { interpolation, faded, coarse_matrix }
    }
}
