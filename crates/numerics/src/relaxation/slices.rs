//! A rough copy of a matrix with rows of any lengths, in four bytes an entry, to be relaxed sixteen rows at a time.
//!
//! As in the smoother, rows of like length lie side by side (Kreutzer et al., 2014), and a word holds a column in its low
//! bits and a weight in the rest. Here the columns go on over the ring, nothing is dropped, and a hub's row is spread
//! over a slice of its own.

use multiversion::multiversion;

use crate::CsrView;

const LANES: usize = 16;
const LONG_ROW: usize = 64;
/// More would leave a weight under seven bits.
const MOST_COLUMN_BITS: u32 = 24;

pub(super) struct Slices {
    slices: Vec<Slice>,
    words: Vec<[i32; LANES]>,
    /// Each window's first slice and first words, and then the ends.
    firsts: Vec<(usize, usize)>,
    /// Also a spare column, whose value is always 0.
    column_mask: u32,
}

/// In each lane, `z[row]` should be `step + scale · Σ word · z[column]`.
struct Slice {
    rows: [u32; LANES],
    scales: [f32; LANES],
    diagonals: [f32; LANES],
    steps: [f32; LANES],
    /// The sign of the row's last change, or 0 if it is never to be over-relaxed.
    signs: [f32; LANES],
    length: u32,
    /// Whether all the words belong to the first lane's row.
    is_spread: bool,
}

impl Slices {
    /// Rows are sorted by length within windows of this many.
    pub const WINDOW: usize = 1024;

    pub fn new(a: CsrView, over_relaxation: f32) -> Option<Self> {
        let column_bits = (a.width + 1).next_power_of_two().ilog2();
        (column_bits <= MOST_COLUMN_BITS).then_some(())?;
        let mut copy = Self {
            slices: Vec::with_capacity(a.height() / LANES * 5 / 4),
            words: Vec::with_capacity(a.nonzeros() / LANES * 5 / 4),
            firsts: vec![(0, 0)],
            column_mask: (1 << column_bits) - 1,
        };
        let mut flow = Flow::new(a.height());
        let mut by_length = vec![Vec::new(); LONG_ROW + 1];
        for first in (0..a.height()).step_by(Self::WINDOW) {
            let window = first..a.height().min(first + Self::WINDOW);
            window.for_each(|i| by_length[a.row(i).0.len().min(LONG_ROW)].push(i as u32));
            let long = std::mem::take(&mut by_length[LONG_ROW]);
            let short: Vec<u32> = by_length.iter_mut().flat_map(|rows| rows.drain(..)).collect();
            for rows in short.chunks(LANES).chain(long.chunks(1)) {
                copy.push(a, rows, &mut flow)?;
            }
            copy.firsts.push((copy.slices.len(), copy.words.len()));
        }
        // A row whose step is passed on too fully within the sweep would start a wave that grows as it goes.
        let passed_on = if flow.rows_are_dominant { flow.by_rows } else { flow.by_columns };
        for slice in &mut copy.slices {
            for ((sign, &row), diagonal) in slice.signs.iter_mut().zip(&slice.rows).zip(slice.diagonals) {
                let passed_on = passed_on.get(row as usize).unwrap_or(&0.0);
                *sign = f32::from(over_relaxation * passed_on < 0.95 * diagonal.abs());
            }
        }
        Some(copy)
    }

    fn push(&mut self, a: CsrView, rows: &[u32], flow: &mut Flow) -> Option<()> {
        let (mask, longest) = (self.column_mask as i32, a.row(rows[rows.len() - 1] as usize).0.len());
        let is_spread = longest >= LONG_ROW;
        let length = if is_spread { (longest - 1).div_ceil(LANES) } else { longest - 1 };
        let ([scales, steps, signs], diagonals) = ([[0.0; LANES]; 3], [1.0; LANES]);
        let mut slice = Slice {
            rows: [self.column_mask; LANES],
            scales,
            diagonals,
            steps,
            signs,
            length: length as u32,
            is_spread,
        };
        let first = self.words.len();
        self.words.resize(first + length, [mask; LANES]);
        let (words, stride) = (self.words[first..].as_flattened_mut(), if is_spread { 1 } else { LANES });
        for (lane, i) in rows.iter().map(|&row| row as usize).enumerate() {
            let (diagonal, largest) = flow.note(a, i);
            let to_word = -f64::from(i32::MAX - 2 * mask) / largest;
            let couplings = a.entries(i).filter(|&(j, _)| j != i);
            for (word, (j, value)) in words.iter_mut().skip(lane).step_by(stride).zip(couplings) {
                // The column's bits are read as part of the weight, so round to the nearest word that ends in them.
                let wanted = ((value * to_word) as i32).wrapping_add(mask / 2).wrapping_sub(j as i32);
                *word = (wanted & !mask).wrapping_add(j as i32);
            }
            (slice.rows[lane], slice.diagonals[lane]) = (i as u32, diagonal as f32);
            slice.scales[lane] = (-1.0 / (to_word * diagonal)) as f32;
            (1e-12..1e12).contains(&diagonal.abs()).then_some(())?;
        }
        rows.iter().for_each(|&row| flow.is_relaxed[row as usize] = true);
        self.slices.push(slice);
        Some(())
    }

    pub fn windows(&self) -> usize {
        self.firsts.len() - 1
    }

    /// A vector of zeros, long enough for any column that a word could name.
    pub fn vector(&self) -> Vec<f32> {
        vec![0.0; self.column_mask as usize + 1]
    }

    /// Makes the system `A z = (b − image) / unit`, and returns the largest step that relaxation would make from zero.
    pub fn set_residual(&mut self, b: &[f64], image: &[f64], unit: f64) -> f32 {
        set_residual(&mut self.slices, b, image, unit.recip())
    }

    /// Relaxes one window's rows, by `factor` those that keep their sign. Returns their squared residual.
    pub fn pass(&mut self, window: usize, factor: f32, z: &mut [f32]) -> f64 {
        let ((first, words), (end, _)) = (self.firsts[window], self.firsts[window + 1]);
        pass(&mut self.slices[first..end], &self.words[words..], self.column_mask, factor, z)
    }
}

/// How much of each row's value comes from rows that a sweep has already relaxed, and how much goes to those it has not.
struct Flow {
    is_relaxed: Vec<bool>,
    by_rows: Vec<f32>,
    by_columns: Vec<f32>,
    rows_are_dominant: bool,
}

impl Flow {
    fn new(rows: usize) -> Self {
        // One more stands for all the ring.
        let (is_relaxed, by_rows, by_columns) = (vec![false; rows + 1], vec![0.0; rows], vec![0.0; rows + 1]);
        Self { is_relaxed, by_rows, by_columns, rows_are_dominant: true }
    }

    /// Returns the row's diagonal, and the size of its largest other entry.
    #[inline]
    fn note(&mut self, a: CsrView, i: usize) -> (f64, f64) {
        let (mut diagonal, mut largest, mut size, mut received) = (0.0, f64::MIN_POSITIVE.sqrt(), 0.0, 0.0);
        for (j, value) in a.entries(i) {
            let (coupling, point) = (if j == i { 0.0 } else { value.abs() }, j.min(a.height()));
            let passed_on = coupling as f32 * f32::from(self.is_relaxed[point]);
            self.by_columns[point] += passed_on;
            (size, received) = (size + coupling, received + passed_on);
            largest = if coupling > largest { coupling } else { largest };
            diagonal = if j == i { value } else { diagonal };
        }
        self.by_rows[i] = received;
        self.rows_are_dominant &= size <= diagonal.abs();
        (diagonal, largest)
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn pass(slices: &mut [Slice], mut words: &[[i32; LANES]], mask: u32, factor: f32, z: &mut [f32]) -> f64 {
    // Cut to the mask, the vector needs no further checks of bounds.
    let (z, mut squares) = (&mut z[..=mask as usize], [0.0f32; LANES]);
    for slice in slices {
        let mut sums = [0.0f32; LANES];
        for step in words.split_off(..slice.length as usize).expect("a slice has its words") {
            for lane in 0..LANES {
                sums[lane] += step[lane] as f32 * z[(step[lane] as u32 & mask) as usize];
            }
        }
        if slice.is_spread {
            sums = [sums.iter().sum(); LANES];
        }
        let mut values = [0.0; LANES];
        for lane in 0..LANES {
            values[lane] = z[(slice.rows[lane] & mask) as usize];
        }
        for lane in 0..LANES {
            let change = slice.steps[lane] + slice.scales[lane] * sums[lane] - values[lane];
            values[lane] += if change * slice.signs[lane] > 0.0 { factor * change } else { change };
            slice.signs[lane] = slice.signs[lane].copysign(change);
            squares[lane] += (change * slice.diagonals[lane]) * (change * slice.diagonals[lane]);
        }
        slice.rows.iter().zip(values).for_each(|(&row, value)| z[(row & mask) as usize] = value);
    }
    squares.into_iter().map(f64::from).sum()
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn set_residual(slices: &mut [Slice], b: &[f64], image: &[f64], scale: f64) -> f32 {
    let (b, mut largest) = (&b[..image.len()], [0.0f32; LANES]);
    for slice in slices {
        for lane in 0..LANES {
            let row = slice.rows[lane] as usize;
            slice.steps[lane] = if row < image.len() { ((b[row] - image[row]) * scale) as f32 } else { 0.0 };
        }
        for ((step, diagonal), largest) in slice.steps.iter_mut().zip(slice.diagonals).zip(&mut largest) {
            *step /= diagonal;
            *largest = largest.max(step.abs());
        }
    }
    largest.into_iter().fold(0.0, f32::max)
}
