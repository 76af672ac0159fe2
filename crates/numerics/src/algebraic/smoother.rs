//! Gauss-Seidel by colours, sixteen rows at a time, in four bytes an entry.
//!
//! A sweep is bound by memory and by mispredicted ends of rows, so rows of one colour and like length are stored side by
//! side in *slices* (Kreutzer et al., 2014). A word holds a column in its low bits and a weight in the rest. What
//! rounding and the dropping of small entries take from a row is put on its diagonal, so the row keeps its sum. That
//! changes how well the smoother smooths, a little, and nothing else: residuals never come from here.

use multiversion::multiversion;

use crate::{CsrView, headroom};

const LANES: usize = 16;
/// Rows are sorted by colour within windows of this many, so a sweep still passes over the vector only once.
const WINDOW: usize = 4096;
/// Entries under this part of their row's largest are dropped.
const NEGLIGIBLE: f64 = 0.005;
/// Without symmetry, only a dominant diagonal makes Gauss-Seidel converge. So a row's positive entries are then dropped
/// too, if they add up to this part of its diagonal.
const MOST_POSITIVE: f64 = 0.4;
/// Half for the fine rows and half for the coarse ones.
const COLOURS: usize = 32;
/// Longer rows are not told apart when sorting.
const LENGTHS: usize = 64;

pub struct Smoother {
    /// The fine rows, and then the coarse ones.
    passes: [Pass; 2],
    inverse_diagonal: Vec<f64>,
    column_mask: i32,
    is_symmetric: bool,
    /// The inverse diagonal and the slices' scales as they were built, once any ground has been added.
    ungrounded: Option<(Vec<f64>, Vec<[f32; LANES]>)>,
}

struct Pass {
    slices: Vec<Slice>,
    words: Vec<[i32; LANES]>,
}

/// `z[row] = r[row] / diagonal + scale · Σ word · z[column]`, for each lane.
struct Slice {
    rows: [u32; LANES],
    scales: [f32; LANES],
    length: u32,
}

/// A row on its way into a slice.
#[derive(Clone, Copy)]
struct PackedRow {
    row: u32,
    scale: f32,
    start: u32,
    length: u32,
    key: u16,
}

impl Smoother {
    /// Columns past the last row are ignored. The `coarse_points` are relaxed last: the level below has just given them
    /// better values than their neighbours have.
    pub fn new(a: CsrView, coarse_points: &[u32], is_symmetric: bool) -> Self {
        let height = a.height();
        let column_bits = (height + 1).next_power_of_two().ilog2();
        assert!(column_bits <= 28, "a level of {height} points leaves no room for weights");
        let mut smoother = Self {
            passes: [height - coarse_points.len(), coarse_points.len()].map(|rows| Pass {
                slices: Vec::with_capacity(rows / LANES + height / WINDOW + 1),
                words: Vec::with_capacity(a.nonzeros() / LANES * rows / height.max(1) * 5 / 4),
            }),
            inverse_diagonal: Vec::with_capacity(height),
            is_symmetric,
            ungrounded: None,
            column_mask: (1 << column_bits) - 1,
        };
        // Each point's colour as a bit, or 0 if it has none yet.
        let mut colours = vec![0u32; height];
        let (mut rows, mut sorted, mut words) = (Vec::new(), Vec::new(), Vec::new());
        let mut coarse_points = coarse_points.iter().peekable();
        for first in (0..height).step_by(WINDOW) {
            let window = first..height.min(first + WINDOW);
            headroom::expect(2 * size_of::<i32>() * (a.starts[window.end] - a.starts[first]) as usize);
            words.resize(words.len().max((a.starts[window.end] - a.starts[first]) as usize + 1), 0);
            rows.clear();
            let mut end = 0;
            for i in window {
                let (scale, length) = smoother.pack(a, i, &mut words[end..]);
                let column = |word: &i32| (word & smoother.column_mask) as usize;
                let taken = words[end..end + length].iter().fold(0, |taken, word| taken | colours[column(word)]);
                let lowest = if coarse_points.next_if_eq(&&(i as u32)).is_some() { COLOURS / 2 } else { 0 };
                let colour = lowest + (taken >> lowest).trailing_ones() as usize % (COLOURS / 2);
                colours[i] = 1 << colour;
                // Lengths rise in one colour and fall in the next, so that a slice of two colours wastes little.
                let rank = length.min(LENGTHS - 1) ^ (colour % 2 * (LENGTHS - 1));
                let key = (colour * LENGTHS + rank) as u16;
                rows.push(PackedRow { row: i as u32, scale, start: end as u32, length: length as u32, key });
                end += length;
            }
            counting_sort(&rows, &mut sorted);
            let (fine, coarse) =
                sorted.split_at(sorted.partition_point(|row| usize::from(row.key) < COLOURS / 2 * LENGTHS));
            for (pass, rows) in smoother.passes.iter_mut().zip([fine, coarse]) {
                rows.chunks(LANES).for_each(|rows| pass.push_slice(rows, &words, height));
            }
        }
        smoother
    }

    /// Writes a row's words, and notes its diagonal. Returns its scale and length.
    #[inline]
    fn pack(&mut self, a: CsrView, i: usize, words: &mut [i32]) -> (f32, usize) {
        let height = a.height();
        let is_coupling = |j: usize| (j != i) & (j < height);
        let (mut sum, mut diagonal, mut largest) = (0.0, 0.0, f64::MIN_POSITIVE.sqrt());
        for (j, value) in a.entries(i) {
            sum += if j < height { value } else { 0.0 };
            diagonal += if j == i { value } else { 0.0 };
            largest = if is_coupling(j) & (value.abs() > largest) { value.abs() } else { largest };
        }
        let positive = || a.entries(i).map(|(j, value)| if is_coupling(j) { value.max(0.0) } else { 0.0 }).sum::<f64>();
        let ceiling = if self.is_symmetric || positive() <= MOST_POSITIVE * diagonal { f64::INFINITY } else { 0.0 };
        let to_word = -f64::from(i32::MAX - 2 * self.column_mask) / largest;
        let (mut length, mut kept) = (0, 0);
        for (j, value) in a.entries(i) {
            let is_kept = is_coupling(j) & (value < ceiling) & (value.abs() >= NEGLIGIBLE * largest);
            // The column's bits are read as part of the weight, so round to the nearest word that ends in them.
            let wanted = ((value * to_word) as i32).wrapping_add(self.column_mask / 2).wrapping_sub(j as i32);
            words[length] = (wanted & !self.column_mask).wrapping_add(j as i32);
            kept += i64::from(words[length]) * i64::from(is_kept);
            length += usize::from(is_kept);
        }
        let lumped = sum - kept as f64 / to_word;
        // A hub has many small entries that matter together: it must not lose its diagonal with them.
        let diagonal = if lumped > 0.5 * diagonal { lumped } else { diagonal };
        let inverse = if diagonal.is_normal() { 1.0 / diagonal } else { 0.0 };
        self.inverse_diagonal.push(inverse);
        ((-inverse / to_word) as f32, length)
    }

    pub fn height(&self) -> usize {
        self.inverse_diagonal.len()
    }

    /// Adds `ground` to the diagonal that it was built with. Returns each row's built diagonal as a part of its new one.
    pub(super) fn set_ground(&mut self, ground: &[f64]) -> Vec<f32> {
        let Self { passes, inverse_diagonal, ungrounded, .. } = self;
        let (inverses, scales) = ungrounded.get_or_insert_with(|| {
            (inverse_diagonal.clone(), passes.iter().flat_map(|pass| &pass.slices).map(|slice| slice.scales).collect())
        });
        let mut parts = Vec::with_capacity(inverses.len());
        for ((inverse, &built), &ground) in inverse_diagonal.iter_mut().zip(&*inverses).zip(ground) {
            // The one point that is left of an island was built with no diagonal, or with rounding of either sign.
            let has_only_ground = built <= 0.0 && ground > f64::MIN_POSITIVE;
            let part = if has_only_ground { 0.0 } else { 1.0 / (1.0 + (ground * built).max(0.0)) };
            *inverse = if has_only_ground { 1.0 / ground } else { part * built };
            parts.push(part as f32);
        }
        for (slice, built) in passes.iter_mut().flat_map(|pass| &mut pass.slices).zip(&*scales) {
            slice.scales =
                std::array::from_fn(|lane| built[lane] * parts.get(slice.rows[lane] as usize).unwrap_or(&0.0));
        }
        parts
    }

    /// A vector of zeros, long enough for any column that a word could name. Its tail is never touched.
    pub(super) fn vector(&self) -> Vec<f32> {
        vec![0.0; self.column_mask as usize + 1]
    }

    /// The largest change that one relaxation would make from zero.
    pub(super) fn largest_step(&self, r: &[f64]) -> f64 {
        largest_product(r, &self.inverse_diagonal)
    }

    /// `steps = scale · r / diagonal`.
    pub(super) fn divide(&self, r: &[f64], scale: f64, steps: &mut [f32]) {
        for ((step, r), inverse) in steps.iter_mut().zip(r).zip(&self.inverse_diagonal) {
            *step = (r * inverse * scale) as f32;
        }
    }

    /// One sweep on `A z = r`, given [`Smoother::divide`]'s steps.
    pub(super) fn sweep(&self, steps: &[f32], z: &mut [f32]) {
        self.passes.iter().for_each(|pass| sweep(&pass.slices, &pass.words, self.column_mask as u32, steps, z));
    }
}

impl Pass {
    /// Spare lanes and words point at `z[spare]`, which is always 0.
    fn push_slice(&mut self, rows: &[PackedRow], words: &[i32], spare: usize) {
        let length = rows.iter().map(|row| row.length).max().unwrap_or(0);
        let mut slice = Slice { rows: [spare as u32; LANES], scales: [0.0; LANES], length };
        let first = self.words.len();
        self.words.resize(first + length as usize, [spare as i32; LANES]);
        for (lane, row) in rows.iter().enumerate() {
            (slice.rows[lane], slice.scales[lane]) = (row.row, row.scale);
            let words = &words[row.start as usize..][..row.length as usize];
            self.words[first..].iter_mut().zip(words).for_each(|(step, &word)| step[lane] = word);
        }
        self.slices.push(slice);
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn sweep(slices: &[Slice], mut words: &[[i32; LANES]], mask: u32, steps: &[f32], z: &mut [f32]) {
    // Cut to the mask, the vectors need no further checks of bounds.
    let (steps, z) = (&steps[..=mask as usize], &mut z[..=mask as usize]);
    for slice in slices {
        let mut sums = [0.0f32; LANES];
        for step in words.split_off(..slice.length as usize).expect("a slice has its words") {
            for lane in 0..LANES {
                sums[lane] += step[lane] as f32 * z[(step[lane] as u32 & mask) as usize];
            }
        }
        for ((&row, scale), sum) in slice.rows.iter().zip(slice.scales).zip(sums) {
            z[(row & mask) as usize] = steps[(row & mask) as usize] + scale * sum;
        }
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
pub(crate) fn largest_product(a: &[f64], b: &[f64]) -> f64 {
    // As integers, which order the same way and may be compared in any order.
    f64::from_bits(a.iter().zip(b).fold(0, |largest, (a, b)| (a * b).abs().to_bits().max(largest)))
}

fn counting_sort(rows: &[PackedRow], sorted: &mut Vec<PackedRow>) {
    let mut starts = [0u16; COLOURS * LENGTHS + 1];
    rows.iter().for_each(|row| starts[usize::from(row.key) + 1] += 1);
    (1..starts.len()).for_each(|key| starts[key] += starts[key - 1]);
    rows.clone_into(sorted);
    for row in rows {
        let start = &mut starts[usize::from(row.key)];
        sorted[usize::from(*start)] = *row;
        *start += 1;
    }
}
