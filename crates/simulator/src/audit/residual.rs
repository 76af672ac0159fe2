//! `‖b − A x‖₂` as a user would compute it: from the whole matrix, knowing nothing of borders or tallies.

use bytes::Bytes;

use crate::{Order, Source};

pub(super) struct Recomputed {
    pub x: Vec<f64>,
    pub norm: f64,
    pub rhs_norm: f64,
    /// How far rounding alone could put another such computation from this one.
    pub rounding: f64,
}

pub(super) fn recompute(order: &Order, blobs: &[Bytes]) -> Recomputed {
    let problem = &order.problem;
    let b = match &order.rhs {
        Source::File(vector) => vector.clone(),
        Source::Night(night) => problem.on_night(*night).expect("it is from the gallery").1,
        _ => problem.rhs.clone(),
    };
    let mut x = vec![f64::NAN; b.len()];
    for (patch, blob) in problem.parts.patches.iter().zip(blobs) {
        for (&row, &value) in patch.ids[..patch.own_rows()].iter().zip(blob.as_chunks().0) {
            x[row as usize] = f64::from_le_bytes(value);
        }
    }
    let mut sums = Recomputed { x, norm: 0.0, rhs_norm: 0.0, rounding: 0.0 };
    for (row, b) in problem.matrix.iter().zip(b) {
        let terms = row.iter().map(|&(column, entry)| entry * sums.x[column as usize]);
        let (sum, magnitude) = (terms.clone().sum::<f64>(), b.abs() + terms.map(f64::abs).sum::<f64>());
        sums.norm = sums.norm.hypot(b - sum);
        sums.rhs_norm = sums.rhs_norm.hypot(b);
        sums.rounding = sums.rounding.hypot((row.len() + 1) as f64 * (f64::EPSILON * magnitude + f64::MIN_POSITIVE));
    }
    sums
}
