//! A matrix applied as a water balance: `(A u)ᵢ = leakᵢ uᵢ + Σⱼ Aᵢⱼ (uⱼ − uᵢ)`, where the leak is the row's sum.
//!
//! The plain product rounds in proportion to the heads, and each error is water from nowhere, which a coarse solve
//! magnifies by the condition number. This form rounds in proportion to the flows.
//!
//! Rows of like length are stored side by side, and in six bytes an entry wherever that loses nothing.

use super::{
    gather::{AHEAD, Gather, WIDTH, gathering},
    stiffening::Link,
};
use crate::{CsrView, csr::prefetch, headroom};

/// Rows are sorted by length within windows of this many.
const WINDOW: usize = 256;

pub struct Balance {
    narrow: Slices<i16, f32>,
    wide: Slices<i32, f64>,
    row_sums: Vec<f64>,
    /// Empty until some is added.
    ground: Vec<f64>,
    links: Vec<Link>,
}

/// Spare lanes repeat the last row, and spare entries lead from a row to itself.
#[derive(Default)]
struct Slices<O, T> {
    /// Each slice's rows, and how many steps it has.
    rows: Vec<([u32; WIDTH], u32)>,
    /// Each column less its row, and the weights.
    steps: Vec<([O; WIDTH], [T; WIDTH])>,
}

impl Balance {
    /// `a` must be square.
    pub fn new(a: CsrView) -> Self {
        let height = a.height();
        assert!(height <= i32::MAX as usize && a.columns.iter().all(|&j| (j as usize) < height));
        headroom::expect(a.nonzeros() * (size_of::<u32>() + size_of::<f64>()));
        let (mut narrow, mut wide) = (Slices::default(), Slices::default());
        narrow.steps.reserve(a.nonzeros() / WIDTH);
        let (mut row_sums, mut keys) = (Vec::with_capacity(height), Vec::with_capacity(WINDOW));
        for first in (0..height).step_by(WINDOW) {
            keys.clear();
            for i in first..height.min(first + WINDOW) {
                let (mut sum, mut length, mut is_wide) = (0.0, 0, false);
                for (j, value) in a.entries(i) {
                    (sum, length) = (sum + value, length + u64::from(j != i));
                    is_wide |= (j != i) & (f64::from(value as f32) != value) | (i.abs_diff(j) > i16::MAX as usize);
                }
                row_sums.push(sum);
                keys.extend((length > 0).then_some(u64::from(is_wide) << 63 | length << 32 | i as u64));
            }
            keys.sort_unstable();
            let (of_narrow, of_wide) = keys.split_at(keys.partition_point(|key| key >> 63 == 0));
            of_narrow
                .chunks(WIDTH)
                .for_each(|keys| narrow.push(a, keys, |offset, value| (offset as i16, value as f32)));
            of_wide.chunks(WIDTH).for_each(|keys| wide.push(a, keys, |offset, value| (offset, value)));
        }
        Self { narrow, wide, row_sums, ground: Vec::new(), links: Vec::new() }
    }

    /// Adds `ground` to the diagonal that it was made with.
    pub fn set_ground(&mut self, ground: &[f64]) {
        ground.clone_into(&mut self.ground);
    }

    /// Adds `links` to the matrix that it was made with.
    pub fn set_links(&mut self, links: Vec<Link>) {
        self.links = links;
    }

    /// `sum = b + A u`.
    pub fn add_to(&self, b: &[f64], u: &[f64], sum: &mut [f64]) {
        self.apply(b, 1.0, u, sum);
    }

    /// `residual = b − A u`.
    pub fn residual(&self, b: &[f64], u: &[f64], residual: &mut [f64]) {
        self.apply(b, -1.0, u, residual);
    }

    fn apply(&self, b: &[f64], sign: f64, u: &[f64], result: &mut [f64]) {
        let height = self.row_sums.len();
        let (b, u, result) = (&b[..height], &u[..height], &mut result[..height]);
        gathering(
            #[inline(always)]
            |gather| {
                let rows = result.iter_mut().zip(b).zip(u).zip(&self.row_sums);
                if self.ground.is_empty() {
                    rows.for_each(|(((result, b), u), leak)| *result = b + sign * leak * u);
                } else {
                    let rows = rows.zip(&self.ground);
                    rows.for_each(|((((result, b), u), leak), ground)| *result = b + sign * (leak + ground) * u);
                }
                // SAFETY: `new` has seen that every row and column is under the height, to which the vectors are cut.
                unsafe {
                    self.narrow.add_flows(gather, sign, u, result);
                    self.wide.add_flows(gather, sign, u, result);
                }
            },
        );
        for (i, j, conductance) in self.links.iter().map(|&(i, j, c)| (i as usize, j as usize, sign * c)) {
            let flow = conductance * if i == j { u[i] } else { u[i] - u[j] };
            result[i] += flow;
            result[j] -= if i == j { 0.0 } else { flow };
        }
    }
}

impl<O: Copy + Default + Into<i32>, T: Copy + Default + Into<f64>> Slices<O, T> {
    /// The last key has the longest row.
    fn push(&mut self, a: CsrView, keys: &[u64], store: impl Fn(i32, f64) -> (O, T)) {
        let rows = std::array::from_fn(|lane| keys[lane.min(keys.len() - 1)] as u32);
        let (first, length) = (self.steps.len(), (keys[keys.len() - 1] >> 32) as u32 & !(1 << 31));
        self.steps.resize(first + length as usize, Default::default());
        for (lane, &row) in rows.iter().enumerate() {
            let links = a.entries(row as usize).filter(|&(j, _)| j != row as usize);
            for ((j, value), (offsets, weights)) in links.zip(&mut self.steps[first..]) {
                (offsets[lane], weights[lane]) = store(j as i32 - row as i32, value);
            }
        }
        self.rows.push((rows, length));
    }

    /// # Safety
    /// Every row and column must lie within both vectors.
    #[inline(always)]
    unsafe fn add_flows(&self, gather: Gather, sign: f64, u: &[f64], result: &mut [f64]) {
        let mut steps = &self.steps[..];
        for &(rows, length) in &self.rows {
            // SAFETY: the caller vouches for the rows.
            let (here, before) = unsafe { (gather.doubles(u, rows), gather.doubles(result, rows)) };
            let mut flows = [0.0; WIDTH];
            for (offsets, weights) in steps.split_off(..length as usize).expect("a slice has its steps") {
                prefetch(std::ptr::from_ref(offsets).wrapping_byte_add(AHEAD));
                let mut columns = rows;
                (0..WIDTH).for_each(|lane| columns[lane] = rows[lane].wrapping_add_signed(offsets[lane].into()));
                // SAFETY: and for the columns.
                let there = unsafe { gather.doubles(u, columns) };
                for lane in 0..WIDTH {
                    flows[lane] += weights[lane].into() * (there[lane] - here[lane]);
                }
            }
            for lane in 0..WIDTH {
                result[rows[lane] as usize] = before[lane] + sign * flows[lane];
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Csr;

    #[test]
    fn rows_of_any_length_and_precision_agree_with_a_plain_balance() {
        let weight = |i: u32, k: u32| if i.is_multiple_of(3) { 0.1 * f64::from(k) } else { f64::from(k) };
        let entries = (0..700).flat_map(|i| (0..i % 11).map(move |k| (i, (i + 37 * k) % 700, weight(i, k) - 2.0)));
        let (a, u) = (Csr::from_triplets(700, 700, entries), Vec::from_iter((0..700).map(|i| f64::from(i).sin())));
        let (mut balance, mut residual) = (Balance::new(a.view()), vec![0.0; 700]);
        balance.set_ground(&[0.5; 700]);
        balance.residual(&[1.0; 700], &u, &mut residual);
        assert!((0..700).all(|i| (1.0 - 0.5 * u[i] - a.view().outflow(i, &u) - residual[i]).abs() < 1e-13));
    }
}
