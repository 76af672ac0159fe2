//! The coarse matrix `PᵀA P`, a coarse row at a time, in double precision.
//!
//! A column of `P` is a *hat* on the 3 × 3 places around its coarse place. `A` spreads it over 5 × 5 places and three
//! layers, and the hats of the neighbouring coarse places gather that up.

use arrayvec::ArrayVec;

use super::{
    field::Offset,
    interpolation::{Interpolation, corner},
    kernels::{self, Term},
    stencil::{FORWARD, Stencil},
};

/// Overwrites `coarse` with `PᵀA P`.
pub(super) fn multiply(coarse: &mut Stencil<f64>, a: &Stencil<f64>, p: &Interpolation) {
    let (run, stride, extent) = (a.extent().run(), a.extent().stride(), coarse.extent());
    let mut hats = Hats::new(run, stride);
    let mut spread = vec![0.0; 2 * 25 * run];
    let mut entries = vec![0.0; run];
    let slot = |[row, column, layer]: Offset| (25 * layer + 5 * (row + 2) + column + 2) as usize;

    (-1..=0).for_each(|row| hats.load(p, row));
    for row in 0..extent.rows as isize {
        hats.load(p, row + 1);

        // Symmetry spares the layer above.
        let mut is_reached = [false; 2 * 25];
        for layer in 0..extent.layers.min(2) as isize {
            for [down, across] in square(2) {
                let mut terms = ArrayVec::<Term<f64>, 9>::new();
                for [i, j] in square(1).filter(|[i, j]| (down - i).abs() <= 1 && (across - j).abs() <= 1) {
                    let coupling = a.coupling([2 * row + i, j, 0], [down - i, across - j, layer]);
                    terms.extend(coupling.map(|coupling| (coupling, hats.at([row, 0, 0], i, j))));
                }
                if !terms.is_empty() {
                    is_reached[slot([down, across, layer])] = true;
                    kernels::sum_products(&mut spread[slot([down, across, layer]) * run..][..run], &terms);
                }
            }
        }

        for (plane, &[south, east, layer]) in FORWARD[..coarse.planes].iter().enumerate() {
            let mut terms = ArrayVec::<Term<f64>, 9>::new();
            for [i, j] in square(1) {
                let cell = [2 * south + i, 2 * east + j, layer];
                if cell[0].abs() <= 2 && cell[1].abs() <= 2 && is_reached[slot(cell)] {
                    terms.push((&spread[slot(cell) * run..][..run], hats.at([row + south, east, layer], i, j)));
                }
            }
            kernels::sum_products(&mut entries, &terms);
            let out = coarse.entries.row_mut(plane, row as usize);
            out.fill(0.0);
            kernels::add_deinterleaved(out, extent.stride(), &entries, stride);
        }
    }
}

fn square(radius: isize) -> impl Iterator<Item = [isize; 2]> {
    (-radius..=radius).flat_map(move |row| (-radius..=radius).map(move |column| [row, column]))
}

/// The hats of three coarse rows, in double precision: a run for each of their nine places.
struct Hats {
    run: usize,
    stride: usize,
    numbers: Vec<f64>,
}

impl Hats {
    fn new(run: usize, stride: usize) -> Self {
        Self { run, stride, numbers: vec![0.0; 27 * run + 3 * stride] }
    }

    fn start(&self, row: isize, i: isize, j: isize) -> usize {
        self.stride + (9 * row.rem_euclid(3) + 3 * (i + 1) + j + 1) as usize * self.run
    }

    fn load(&mut self, p: &Interpolation, row: isize) {
        for [i, j] in square(1) {
            let (start, fine_row) = (self.start(row, i, j), 2 * row + i);
            let out = &mut self.numbers[start..][..self.run];
            if (0..p.weights.extent.rows as isize).contains(&fine_row) {
                p.widen(out, corner(usize::from(i < 0), usize::from(j < 0)), [fine_row, j, 0]);
            } else {
                out.fill(0.0);
            }
        }
    }

    /// The heights, `i` rows and `j` columns from their middles, of the hats from the coarse cell `first` eastwards.
    fn at(&self, [row, column, layer]: Offset, i: isize, j: isize) -> &[f64] {
        let start = self.start(row, i, j).wrapping_add_signed(layer * self.stride as isize + column);
        &self.numbers[start..][..self.run]
    }
}
