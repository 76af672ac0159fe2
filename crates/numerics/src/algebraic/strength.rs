//! Which couplings are *strong*: those along which smooth errors vary slowly (Ruge and Stüben, 1987).

use crate::{Csr, CsrView};

/// A coupling is strong if it is at least this part of the row's strongest.
const THRESHOLD: f64 = 0.25;
/// Relaxation alone settles a row whose sum is this part of its diagonal.
const DOMINANT: f64 = 0.9;

/// The strong couplings of a matrix, each row divided by its diagonal.
pub struct Strength {
    /// `−a_ij / a_ii`. Only positive ones count: a hierarchy that trusted the others blew up.
    pub(super) pulls: Csr<f32>,
    /// `Σ_j a_ij / a_ii`.
    pub(super) leaks: Vec<f32>,
}

impl Strength {
    /// Columns past the last row are folded onto the diagonal, as if the system were sealed there.
    pub fn of(a: CsrView) -> Self {
        let height = a.height();
        let (mut columns, mut values) = (vec![0; a.nonzeros() + 1], vec![0.0; a.nonzeros() + 1]);
        let (mut starts, mut leaks) = (Vec::with_capacity(height + 1), Vec::with_capacity(height));
        let mut end = 0;
        starts.push(0);
        for i in 0..height {
            let (mut diagonal, mut sum, mut least) = (0.0, 0.0, 0.0);
            for (j, value) in a.entries(i) {
                sum += value;
                diagonal += if (j == i) | (j >= height) { value } else { 0.0 };
                least = if j < height && value < least { value } else { least };
            }
            let usable = diagonal > 0.0 && least < 0.0 && sum < DOMINANT * diagonal;
            if usable {
                let (bar, scale) = (THRESHOLD * least, -1.0 / diagonal);
                for (j, value) in a.entries(i) {
                    // Always written, and kept only if strong: the branch would be unpredictable.
                    (columns[end], values[end]) = (j as u32, (value * scale) as f32);
                    end += usize::from((value <= bar) & (j < height));
                }
            }
            leaks.push(if usable { (sum / diagonal) as f32 } else { 1.0 });
            starts.push(end as u32);
        }
        columns.truncate(end);
        values.truncate(end);
        Self { pulls: Csr { width: height, starts, columns, values }, leaks }
    }

    /// The points on which `point` strongly depends.
    #[inline]
    pub fn sources(&self, point: usize) -> &[u32] {
        &self.pulls.columns[self.pulls.starts[point] as usize..self.pulls.starts[point + 1] as usize]
    }

    pub fn points(&self) -> usize {
        self.leaks.len()
    }
}
