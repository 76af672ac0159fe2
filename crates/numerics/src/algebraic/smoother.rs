//! Gauss-Seidel by colours, sixteen rows at a time, in four bytes an entry.
//!
//! A sweep is bound by memory and by mispredicted ends of rows, so rows of one colour and like length are stored side by
//! side in *slices* (Kreutzer et al., 2014). A word holds a column in its low bits and a weight in the rest. What
//! rounding and the dropping of small entries take from a row is put on its diagonal, so the row keeps its sum. That
//! changes how well the smoother smooths, a little, and nothing else: residuals never come from here.

use multiversion::multiversion;

use super::gather::{AHEAD, Gather, WIDTH, gathering};
use crate::{CsrView, csr::prefetch, headroom};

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
    height: usize,
    column_mask: i32,
    is_symmetric: bool,
}

#[derive(Default)]
struct Pass {
    slices: Vec<Slice>,
    words: Vec<[i32; LANES]>,
    /// Of each slice's diagonals.
    inverses: Vec<[f64; LANES]>,
    /// Those and the slices' scales as they were built, once any ground has been added.
    ungrounded: Vec<([f64; LANES], [f32; LANES])>,
}

/// `z[row] = step + scale · Σ word · z[column]`, for each lane, where the step is the residual over the diagonal.
struct Slice {
    rows: [u32; LANES],
    scales: [f32; LANES],
    steps: [f32; LANES],
    length: u32,
}

/// A row on its way into a slice.
#[derive(Clone, Copy)]
struct PackedRow {
    row: u32,
    inverse: f64,
    scale: f32,
    start: u32,
    length: u32,
    key: u16,
}

impl Smoother {
    /// Columns past the last row are ignored. The `coarse_points` are relaxed last: the level below has just given them
    /// better values than their neighbours have. Those of them that are held are not relaxed at all.
    pub fn new(a: CsrView, coarse_points: &[u32], is_held: impl Fn(usize) -> bool, is_symmetric: bool) -> Self {
        let height = a.height();
        let column_bits = (height + 1).next_power_of_two().ilog2();
        assert!(column_bits <= 28, "a level of {height} points leaves no room for weights");
        let mut smoother = Self {
            passes: [height - coarse_points.len(), coarse_points.len()].map(|rows| Pass {
                slices: Vec::with_capacity(rows / LANES + height / WINDOW + 1),
                words: Vec::with_capacity(a.nonzeros() / LANES * rows / height.max(1) * 5 / 4),
                ..Pass::default()
            }),
            height,
            is_symmetric,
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
                let is_coarse = coarse_points.next_if_eq(&&(i as u32)).is_some();
                if is_coarse && is_held(i) {
                    continue;
                }
                let (inverse, scale, length) = smoother.pack(a, i, &mut words[end..]);
                let column = |word: &i32| (word & smoother.column_mask) as usize;
                let taken = words[end..end + length].iter().fold(0, |taken, word| taken | colours[column(word)]);
                let lowest = if is_coarse { COLOURS / 2 } else { 0 };
                let colour = lowest + (taken >> lowest).trailing_ones() as usize % (COLOURS / 2);
                colours[i] = 1 << colour;
                // Lengths rise in one colour and fall in the next, so that a slice of two colours wastes little.
                let rank = length.min(LENGTHS - 1) ^ (colour % 2 * (LENGTHS - 1));
                let key = (colour * LENGTHS + rank) as u16;
                rows.push(PackedRow { row: i as u32, inverse, scale, start: end as u32, length: length as u32, key });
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

    /// Writes a row's words. Returns the inverse of its diagonal, its scale and its length.
    #[inline]
    fn pack(&self, a: CsrView, i: usize, words: &mut [i32]) -> (f64, f32, usize) {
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
        (inverse, (-inverse / to_word) as f32, length)
    }

    pub fn height(&self) -> usize {
        self.height
    }

    /// Adds `ground` to the diagonal that it was built with, and sets each fine row's built diagonal as a part of its new one.
    /// Each row is first scaled up, to gain what is `added` to its diagonal, unless that is empty. The vectors need one spare place.
    pub(super) fn set_ground(&mut self, ground: &[f64], added: &[f64], parts: &mut [f32]) {
        assert!(ground.len() > self.height && (added.is_empty() || added.len() > self.height));
        for (pass, is_fine) in self.passes.iter_mut().zip([true, false]) {
            let Pass { slices, inverses, ungrounded, .. } = pass;
            if ungrounded.is_empty() {
                ungrounded.extend(inverses.iter().zip(&*slices).map(|(inverses, slice)| (*inverses, slice.scales)));
            }
            gathering(
                #[inline(always)]
                |gather| {
                    for ((slice, inverses), (built, scales)) in slices.iter_mut().zip(inverses).zip(&*ungrounded) {
                        // SAFETY: no row is past the height.
                        let (ground, mut part) = (unsafe { slice.fetch(gather, ground) }, [0.0; LANES]);
                        let mut built = *built;
                        if !added.is_empty() {
                            // SAFETY: as above.
                            let added = unsafe { slice.fetch(gather, added) };
                            (0..LANES).for_each(|lane| built[lane] /= 1.0 + added[lane] * built[lane].abs());
                        }
                        for lane in 0..LANES {
                            let (ground, built) = (ground[lane], built[lane]);
                            // The one point that is left of an island was built with no diagonal, or with rounding of either sign.
                            let has_only_ground = (built <= 0.0) & (ground > f64::MIN_POSITIVE);
                            let added = if ground * built > 0.0 { ground * built } else { 0.0 };
                            let share = 1.0 / if has_only_ground { ground } else { 1.0 + added };
                            inverses[lane] = if has_only_ground { share } else { share * built };
                            part[lane] = if has_only_ground { 0.0 } else { share as f32 };
                            slice.scales[lane] = scales[lane] * part[lane];
                        }
                        if is_fine {
                            slice.rows.iter().zip(part).for_each(|(&row, part)| parts[row as usize] = part);
                        }
                    }
                },
            );
        }
    }

    /// A vector of zeros, long enough for any column that a word could name. Its tail is never touched.
    pub(super) fn vector(&self) -> Vec<f32> {
        vec![0.0; self.column_mask as usize + 1]
    }

    /// The largest change that one relaxation would make from zero. `r` needs one spare place, which must be finite.
    pub(super) fn largest_step(&self, r: &[f64]) -> f64 {
        assert!(r.len() > self.height);
        gathering(
            #[inline(always)]
            |gather| {
                let mut largest = [0.0; LANES];
                for pass in &self.passes {
                    for (slice, inverses) in pass.slices.iter().zip(&pass.inverses) {
                        // SAFETY: no row is past the height.
                        let r = unsafe { slice.fetch(gather, r) };
                        for lane in 0..LANES {
                            let step = (r[lane] * inverses[lane]).abs();
                            largest[lane] = if step > largest[lane] { step } else { largest[lane] };
                        }
                    }
                }
                largest.into_iter().fold(0.0, f64::max)
            },
        )
    }

    /// Makes so many sweeps on `A z = scale · r`. `r` is as above, and `z` is a [`Smoother::vector`].
    pub(super) fn smooth(&mut self, r: &[f64], scale: f64, sweeps: u32, z: &mut [f32]) {
        assert!(r.len() > self.height);
        let mask = self.column_mask;
        // Cut to the mask, the vector needs no further checks of bounds.
        let z = &mut z[..=mask as usize];
        gathering(
            #[inline(always)]
            |gather| {
                for sweep in 0..sweeps {
                    for pass in &mut self.passes {
                        let mut words = &pass.words[..];
                        for (slice, inverses) in pass.slices.iter_mut().zip(&pass.inverses) {
                            if sweep == 0 {
                                // SAFETY: no row is past the height.
                                let r = unsafe { slice.fetch(gather, r) };
                                for lane in 0..LANES {
                                    slice.steps[lane] = (r[lane] * inverses[lane] * scale) as f32;
                                }
                            }
                            let words = words.split_off(..slice.length as usize).expect("a slice has its words");
                            slice.relax(gather, words, mask as u32, z);
                        }
                    }
                }
            },
        );
    }
}

impl Slice {
    /// # Safety
    /// Its rows must lie within the vector.
    #[inline(always)]
    unsafe fn fetch(&self, gather: Gather, from: &[f64]) -> [f64; LANES] {
        let [low, high] = bytemuck::cast(self.rows);
        // SAFETY: the caller vouches for the rows.
        bytemuck::cast(unsafe { [gather.doubles(from, low), gather.doubles(from, high)] })
    }

    #[inline(always)]
    fn relax(&self, gather: Gather, words: &[[i32; LANES]], mask: u32, z: &mut [f32]) {
        assert!((mask as usize) < z.len() && mask <= i32::MAX as u32);
        let mut sums = [0.0f32; LANES];
        for step in words {
            prefetch(std::ptr::from_ref(step).wrapping_byte_add(AHEAD));
            let mut columns = [0; LANES];
            for lane in 0..LANES {
                columns[lane] = step[lane] as u32 & mask;
            }
            let [low, high]: [[u32; WIDTH]; 2] = bytemuck::cast(columns);
            // SAFETY: no column exceeds the mask.
            let values: [f32; LANES] = bytemuck::cast(unsafe { [gather.singles(z, low), gather.singles(z, high)] });
            for lane in 0..LANES {
                sums[lane] += step[lane] as f32 * values[lane];
            }
        }
        sums.iter_mut().zip(&self.steps).zip(&self.scales).for_each(|((sum, step), scale)| *sum = step + scale * *sum);
        for lane in 0..LANES {
            z[(self.rows[lane] & mask) as usize] = sums[lane];
        }
    }
}

impl Pass {
    /// Spare lanes and words point at `z[spare]`, which is always 0.
    fn push_slice(&mut self, rows: &[PackedRow], words: &[i32], spare: usize) {
        let length = rows.iter().map(|row| row.length).max().unwrap_or(0);
        let mut slice = Slice { rows: [spare as u32; LANES], scales: [0.0; LANES], steps: [0.0; LANES], length };
        let mut inverses = [0.0; LANES];
        let first = self.words.len();
        self.words.resize(first + length as usize, [spare as i32; LANES]);
        for (lane, row) in rows.iter().enumerate() {
            (slice.rows[lane], slice.scales[lane], inverses[lane]) = (row.row, row.scale, row.inverse);
            let words = &words[row.start as usize..][..row.length as usize];
            self.words[first..].iter_mut().zip(words).for_each(|(step, &word)| step[lane] = word);
        }
        self.slices.push(slice);
        self.inverses.push(inverses);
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
