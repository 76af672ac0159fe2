//! Which couplings are *strong*: those along which smooth errors vary slowly (Ruge and Stüben, 1987).

use crate::{Csr, CsrView};

/// A point interpolates along couplings down to this part of its strongest. The usual quarter, which still serves for
/// choosing coarse points, costs a quarter more cycles here.
const FELT: f64 = 0.1;
/// Relaxation alone settles a row whose sum is this part of its diagonal.
const DOMINANT: f64 = 0.9;
/// So it does a whole matrix, where every row's sum is this part.
const DOMINANT_THROUGHOUT: f64 = 0.14;

/// The couplings that matter. Only negative entries count: a hierarchy that trusted the others blew up.
pub struct Strength {
    /// `−a_ij / a_ii`, for those that are felt.
    pub(super) pulls: Csr<f32>,
    /// `Σ_j a_ij / a_ii`.
    pub(super) leaks: Vec<f32>,
    /// `Aᵀ` and its couplings, unless A is symmetric.
    pub(super) transposed: Option<Box<(Csr, Strength)>>,
}

impl Strength {
    /// Columns past the last row are folded onto the diagonal, as if the system were sealed there.
    /// `transposed` is given unless `a` is symmetric.
    pub fn of(a: CsrView, transposed: Option<Csr>) -> Self {
        Self::unless_held(a, transposed, &[])
    }

    /// The rows that are held count as fixed heads.
    pub fn holding(a: CsrView, is_symmetric: bool, is_held: &[bool]) -> Self {
        Self::unless_held(a, (!is_symmetric).then(|| a.transpose()), is_held)
    }

    fn unless_held(a: CsrView, transposed: Option<Csr>, is_held: &[bool]) -> Self {
        let height = a.height();
        let (mut pulls, mut leaks) =
            (Csr::with_capacity(height, height, a.nonzeros() / 16), Vec::with_capacity(height));
        for i in 0..height {
            let (mut diagonal, mut sum, mut least) = (0.0, 0.0, 0.0);
            for (j, value) in a.entries(i).take(if is_held.get(i) == Some(&true) { 0 } else { usize::MAX }) {
                sum += value;
                diagonal += if (j == i) | (j >= height) { value } else { 0.0 };
                least = if (j < height) & (value < least) { value } else { least };
            }
            let is_coupled = diagonal > 0.0 && least < 0.0 && sum < DOMINANT * diagonal;
            if is_coupled {
                let (felt, scale) = (FELT * least, -1.0 / diagonal);
                let pull =
                    |(j, value): (usize, f64)| (j as u32, (value * scale) as f32, (value <= felt) & (j < height));
                pulls.make_room(a.row(i).0.len(), i, height);
                pulls.push_wanted(a.row(i).0.len(), a.entries(i).map(pull));
            }
            leaks.push(if is_coupled { (sum / diagonal) as f32 } else { 1.0 });
            pulls.end_row();
        }
        let with_strength = |a: Csr| {
            let strength = Self::unless_held(a.view(), None, is_held);
            Box::new((a, strength))
        };
        Self { pulls, leaks, transposed: transposed.map(with_strength) }
    }

    /// Whether relaxation alone settles a point, as it does a fixed head.
    #[inline]
    pub(super) fn is_settled(&self, point: usize) -> bool {
        self.leaks[point] == 1.0
    }

    pub fn points(&self) -> usize {
        self.leaks.len()
    }
}

/// Whether the diagonal so dominates every row, or every column, that relaxation needs no coarse level. Columns past
/// the last row count toward the rows.
pub fn is_dominant(a: CsrView, is_symmetric: bool) -> bool {
    is_dominant_by(DOMINANT_THROUGHOUT, a, is_symmetric)
}

/// The same, with some other part of the diagonal to spare.
pub fn is_dominant_by(spare: f64, a: CsrView, is_symmetric: bool) -> bool {
    let margin = |i: usize, j: usize, value: f64| value.abs() * if i == j { 1.0 - spare } else { -1.0 };
    let by_columns = || {
        let mut margins = vec![0.0; a.width];
        (0..a.height()).for_each(|i| a.entries(i).for_each(|(j, value)| margins[j] += margin(i, j, value)));
        margins[..a.height()].iter().all(|&margin| margin >= 0.0)
    };
    (0..a.height()).all(|i| a.entries(i).map(|(j, value)| margin(i, j, value)).sum::<f64>() >= 0.0)
        || !is_symmetric && by_columns()
}
