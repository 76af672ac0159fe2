//! The next coarser matrix: `PᵀA P`, trimmed to a network of positive conductances.
//!
//! A column of `P` is a *hat* on the 3 × 3 places around its coarse place. `A` spreads it over 5 × 5 places and three
//! layers, and the hats of the neighbouring coarse places gather that up, into 27 entries a row.
//!
//! Sixteen of them slant, both sideways and up or down: they are a mass matrix on the vertical flow. Each is the
//! diagonal of a square of four cells, and half of it goes to each side of that square, which changes nothing for heads
//! that are level in either direction (compare Falgout and Schroder, 2014). Conductances that are still negative are
//! dropped, which only stiffens the matrix. That leaves 11 entries a row, and takes fewer sweeps than the exact product
//! does.

use arrayvec::ArrayVec;

use crate::grid::{
    coarsening::{Interpolation, corner},
    kernels::{self, Term, vectorised},
    storage::{BELOW, DIAGONAL, FORWARD, LANES, Offset, Stencil, plane_of},
};

pub(crate) fn coarser(a: &Stencil<f64>, p: &Interpolation) -> Stencil<f64> {
    let (run, stride, rows) = (a.extent().run(), a.extent().stride(), a.extent().coarser().rows as isize);
    let mut coarse = Stencil::coarse(a.extent().coarser());
    let (mut hats, mut network) =
        (Hats(Rolling::new(3, 9, run, stride)), Network(Rolling::new(4, FORWARD.len(), run, stride)));
    let (mut spread, mut entries) = (vec![0.0; (25 + 9) * run], vec![0.0; run]);
    let slot =
        |[row, column, layer]: Offset| if layer == 0 { 5 * row + column + 12 } else { 3 * row + column + 29 } as usize;

    hats.load(p, 0);
    for row in 0..rows {
        hats.load(p, row + 1);
        network.0.clear(row + 1);

        // Symmetry spares the layer above, and the rows to the north in the same layer.
        let mut is_reached = [false; 25 + 9];
        let level = square(2).filter(|&[down, _]| down > -2).map(|[down, across]| [down, across, 0]);
        for cell in level.chain(square(1).map(|[down, across]| [down, across, 1])) {
            let mut terms = ArrayVec::<Term<f64>, 9>::new();
            for [i, j] in square(1) {
                let coupling = a.coupling([2 * row + i, j, 0], [cell[0] - i, cell[1] - j, cell[2]]);
                terms.extend(coupling.map(|coupling| (coupling, hats.at([row, 0, 0], i, j))));
            }
            if !terms.is_empty() {
                is_reached[slot(cell)] = true;
                kernels::sum_products(&mut spread[slot(cell) * run..][..run], &terms);
            }
        }

        let level = FORWARD.into_iter().filter(|offset| offset[2] == 0);
        for offset @ [south, east, layer] in level.chain(square(1).map(|[south, east]| [south, east, 1])) {
            let mut terms = ArrayVec::<Term<f64>, 9>::new();
            for [i, j] in square(1) {
                let cell = [2 * south + i, 2 * east + j, layer];
                if cell[0].abs().max(cell[1].abs()) <= 2 - layer && is_reached[slot(cell)] {
                    terms.push((&spread[slot(cell) * run..][..run], hats.at([row + south, east, layer], i, j)));
                }
            }
            kernels::sum_products(&mut entries, &terms);
            network.add(row, offset, &entries);
        }
        if row > 0 {
            network.finish(row - 1, &mut coarse);
        }
    }
    network.finish(rows - 1, &mut coarse);
    coarse
}

fn square(radius: isize) -> impl Iterator<Item = [isize; 2]> {
    (-radius..=radius).flat_map(move |row| (-radius..=radius).map(move |column| [row, column]))
}

/// Some runs for each of the last few coarse rows, with the cells in the order of their columns, and zeros between
/// runs.
struct Rolling {
    rows: usize,
    planes: usize,
    run: usize,
    stride: usize,
    numbers: Vec<f64>,
}

impl Rolling {
    fn new(rows: usize, planes: usize, run: usize, stride: usize) -> Self {
        Self { rows, planes, run, stride, numbers: vec![0.0; rows * planes * (run + LANES) + 4 * stride] }
    }

    #[inline]
    fn start(&self, plane: usize, [row, column, layer]: Offset) -> usize {
        let first =
            2 * self.stride + (row.rem_euclid(self.rows as isize) as usize * self.planes + plane) * (self.run + LANES);
        first.wrapping_add_signed(layer * self.stride as isize + column)
    }

    #[inline]
    fn run(&self, plane: usize, at: Offset) -> &[f64] {
        &self.numbers[self.start(plane, at)..][..self.run]
    }

    #[inline]
    fn run_mut(&mut self, plane: usize, at: Offset) -> &mut [f64] {
        let start = self.start(plane, at);
        &mut self.numbers[start..][..self.run]
    }

    fn clear(&mut self, row: isize) {
        (0..self.planes).for_each(|plane| self.run_mut(plane, [row, 0, 0]).fill(0.0));
    }
}

/// A plane for each of a hat's nine places.
struct Hats(Rolling);

impl Hats {
    fn plane(i: isize, j: isize) -> usize {
        (3 * i + j + 4) as usize
    }

    fn load(&mut self, p: &Interpolation, row: isize) {
        for [i, j] in square(1) {
            let out = self.0.run_mut(Self::plane(i, j), [row, 0, 0]);
            if (0..p.weights.extent.rows as isize).contains(&(2 * row + i)) {
                p.widen(out, corner(usize::from(i < 0), usize::from(j < 0)), [2 * row + i, j, 0]);
            } else {
                out.fill(0.0);
            }
        }
    }

    /// The heights, `i` rows and `j` columns from their middles, of the hats from the coarse cell `first` eastwards.
    fn at(&self, first: Offset, i: isize, j: isize) -> &[f64] {
        self.0.run(Self::plane(i, j), first)
    }
}

/// The conductances along each forward offset. The first plane's lead to ground.
struct Network(Rolling);

impl Network {
    /// Takes the entries of `PᵀA P` that lead `offset` away from a row's cells.
    fn add(&mut self, row: isize, offset @ [south, east, layer]: Offset, entries: &[f64]) {
        let mut add = |plane, [down, across, layer]: Offset, part| {
            kernels::add_multiple(self.0.run_mut(plane, [row + down, across, layer]), part, entries);
        };
        add(DIAGONAL, [0; 3], 1.0);
        if offset == [0; 3] {
            return;
        }
        add(DIAGONAL, offset, 1.0);
        if let Some((plane, _)) = plane_of(offset) {
            return add(plane, [0; 3], -1.0);
        }
        let (plane, is_forward) = plane_of([south, east, 0]).expect("each level offset has a plane");
        let [down, across] = if is_forward { [0, 0] } else { [south, east] };
        add(plane, [down, across, 0], -0.5);
        add(plane, [down, across, layer], -0.5);
        add(BELOW, [0; 3], -0.5);
        add(BELOW, [south, east, 0], -0.5);
    }

    /// Writes a row, once the next has been added.
    fn finish(&mut self, row: isize, coarse: &mut Stencil<f64>) {
        let (rolling, at) = (&mut self.0, [row, 0, 0]);
        (0..FORWARD.len()).for_each(|plane| drop_negative(rolling.run_mut(plane, at)));
        let mut entries = rolling.run(DIAGONAL, at).to_vec();
        for (plane, [down, across, layer]) in FORWARD.into_iter().enumerate().skip(1) {
            kernels::add_multiple(&mut entries, 1.0, rolling.run(plane, at));
            // Shifted down, a run starts with the wrong plane's last layer.
            let skipped = layer as usize * rolling.stride;
            kernels::add_multiple(&mut entries[skipped..], 1.0, rolling.run(plane, [row - down, -across, 0]));
        }
        let stride = coarse.extent().stride();
        for plane in 0..FORWARD.len() {
            if plane != DIAGONAL {
                entries.fill(0.0);
                kernels::add_multiple(&mut entries, -1.0, rolling.run(plane, at));
            }
            kernels::add_deinterleaved(coarse.entries.row_mut(plane, row as usize), stride, &entries, rolling.stride);
        }
    }
}

vectorised! {
    fn drop_negative(conductances: &mut [f64]) {
        conductances.iter_mut().for_each(|conductance| *conductance = kernels::at_least_zero(*conductance));
    }
}
