//! The fast kernels against plain sparse matrices, and the whole method in lockstep.

use super::{
    coarsening::{Interpolation, RingLines, galerkin, weights},
    cycle::{Level, Smoothing},
    kernels::Number,
    storage::{BELOW, DIAGONAL, EAST, FACES, Field, SOUTH, Stencil},
    *,
};
use crate::{Csr, algebraic};

fn random(seed: usize) -> f64 {
    let z = (seed as u64 + 1).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    let z = (z ^ z >> 30).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    ((z ^ z >> 27).wrapping_mul(0x94D0_49BB_1331_11EB) >> 11) as f64 / (1_u64 << 53) as f64
}

fn randoms(length: usize) -> Vec<f64> {
    (0..length).map(|i| random(7 * i + length) - 0.3).collect()
}

/// An aquifer with a river along its first column, given each cell's conductivity. Zero makes a cell inactive.
struct Aquifer {
    extent: Extent,
    cells: Vec<Cell>,
}

impl Aquifer {
    fn new(extent: Extent, conductivity: impl Fn(usize, usize, usize) -> f64) -> Self {
        let mut cells = vec![Cell::default(); extent.cells()];
        for ((row, column), layer) in extent.places().flat_map(|place| (0..extent.layers).map(move |l| (place, l))) {
            let (here, k) = (extent.index(row, column, layer), conductivity(row, column, layer));
            let mut couple = |row, column, layer| {
                if row == extent.rows || column == extent.columns || layer == extent.layers {
                    return 0.0;
                }
                let conductance = 2.0 / (1.0 / k + 1.0 / conductivity(row, column, layer));
                cells[here].diagonal += conductance;
                cells[extent.index(row, column, layer)].diagonal += conductance;
                -conductance
            };
            let faces =
                (couple(row, column, layer + 1), couple(row, column + 1, layer), couple(row + 1, column, layer));
            (cells[here].below, cells[here].east, cells[here].south) = faces;
            cells[here].diagonal += if column == 0 && layer == 0 { k } else { 0.0 };
        }
        Self { extent, cells }
    }

    /// Every third layer is a clay.
    fn layered(rows: usize, columns: usize, layers: usize) -> Self {
        let extent = Extent { rows, columns, layers };
        let mean = |layer| if layer % 3 == 1 { 1e-4 } else { 1.0 };
        Self::new(extent, |row, column, layer| mean(layer) * (1.0 + 4.0 * random(extent.index(row, column, layer))))
    }

    fn stencil(&self) -> Stencil<f64> {
        let mut a = Stencil::zeros(self.extent, FACES);
        for ((row, column), line) in self.extent.places().zip(self.cells.chunks(self.extent.layers)) {
            for (layer, &Cell { diagonal, below, east, south }) in line.iter().enumerate() {
                for (plane, value) in [(DIAGONAL, diagonal), (BELOW, below), (EAST, east), (SOUTH, south)] {
                    *a.entries.get_mut(plane, row, column, layer) = value;
                }
            }
        }
        a
    }

    fn line<'a, T>(&self, all: &'a [T], row: usize, column: usize) -> &'a [T] {
        &all[self.extent.index(row, column, 0)..][..self.extent.layers]
    }

    /// How many sweeps in lockstep reach a relative residual, on square tiles.
    fn sweeps(&self, tile: usize, spacing: usize, tolerance: f64) -> usize {
        let (extent, a) = (self.extent, sparse(&self.stencil()));
        let active = |(value, cell): (f64, &Cell)| if cell.diagonal > 0.0 { value } else { 0.0 };
        let b = product(&a, &Vec::from_iter(randoms(extent.cells()).into_iter().zip(&self.cells).map(active)));
        let cuts = |length: usize| (0..length).step_by(tile).map(move |start| start..length.min(start + tile));
        let shapes = cuts(extent.rows).flat_map(|rows| {
            cuts(extent.columns).map(move |columns| Shape::new(extent, rows.clone(), columns, spacing))
        });
        let read_a = |row, column, line: &mut [Cell]| line.copy_from_slice(self.line(&self.cells, row, column));
        let read_b = |row, column, line: &mut [f64]| line.copy_from_slice(self.line(&b, row, column));
        let mut frames: Vec<Frame> = shapes.map(|shape| Frame::new(shape, read_a)).collect();
        frames.iter_mut().for_each(|frame| frame.begin(read_b));

        let coarse = (0..spacing.ilog2()).fold(extent, |extent, _| extent.coarser());
        let own_cells = |shape: &Shape| window(coarse, shape.rows.own_coarse(), shape.columns.own_coarse());
        let entries = frames.iter().flat_map(|frame| {
            let cells = own_cells(frame.shape());
            let entries = frame.matrix().entries().into_iter();
            entries.map(move |(i, j, value)| (cells[i as usize] as u32, cells[j as usize] as u32, value))
        });
        let c = Csr::from_triplets(coarse.cells(), coarse.cells(), entries);
        let mut top = algebraic::Multigrid::new(c.view());
        let (mut u, mut x) = (vec![0.0; coarse.cells()], vec![0.0; b.len()]);
        for sweeps in 1..100 {
            let mut load = vec![0.0; u.len()];
            for frame in &mut frames {
                own_cells(frame.shape()).into_iter().zip(frame.share()).for_each(|(cell, share)| load[cell] += share);
            }
            for _ in 0..5 {
                let residual = Vec::from_iter(load.iter().zip(product(&c, &u)).map(|(load, image)| load - image));
                top.correct(&residual, &mut u);
            }
            for i in 0..frames.len() {
                for (index, place) in frames[i].shape().ring().into_iter().enumerate() {
                    let owner = frames.iter().find(|frame| frame.shape().owns(place)).unwrap();
                    let detail = Vec::from_iter(owner.detail(place));
                    frames[i].ring_detail(index).copy_from_slice(&detail);
                }
            }
            for frame in &mut frames {
                let Shape { rows, columns, .. } = frame.shape().clone();
                let u = Vec::from_iter(window(coarse, rows.coarse(), columns.coarse()).into_iter().map(|cell| u[cell]));
                frame.sweep(&u, read_a, read_b);
                window(extent, rows.own, columns.own)
                    .into_iter()
                    .zip(frame.values(&u))
                    .for_each(|(cell, value)| x[cell] = value);
            }
            if distance(&product(&a, &x), &b) <= tolerance {
                return sweeps;
            }
        }
        usize::MAX
    }
}

fn window(extent: Extent, rows: std::ops::Range<usize>, columns: std::ops::Range<usize>) -> Vec<usize> {
    rows.flat_map(|row| extent.index(row, columns.start, 0)..extent.index(row, columns.end, 0)).collect()
}

fn natural<T: Number>(field: &Field<T>) -> Vec<f64> {
    field.extent.places().flat_map(|(row, column)| field.line(row, column)).map(T::into).collect()
}

fn field<T: Number>(extent: Extent, natural: &[f64]) -> Field<T> {
    let mut field = Field::zeros(extent, 1);
    field.load(natural.iter().copied().map(T::rounded));
    field
}

fn sparse(a: &Stencil<f64>) -> Csr {
    let both = |(plane, i, j, value)| {
        [(i as u32, j as u32, value), (j as u32, i as u32, value)].into_iter().take(1 + usize::from(plane != DIAGONAL))
    };
    Csr::from_triplets(a.extent().cells(), a.extent().cells(), a.stored().flat_map(both))
}

fn sparse_interpolation(p: &Interpolation) -> Csr {
    let (fine, coarse, mut entries) = (p.weights.extent, p.weights.extent.coarser(), Vec::new());
    for ((row, column), layer) in fine.places().flat_map(|place| (0..fine.layers).map(move |layer| (place, layer))) {
        p.for_each_parent([row, column, layer], |i, j, weight| {
            entries.push((fine.index(row, column, layer) as u32, coarse.index(i, j, layer) as u32, weight.into()));
        });
    }
    Csr::from_triplets(fine.cells(), coarse.cells(), entries)
}

fn product(a: &Csr, x: &[f64]) -> Vec<f64> {
    (0..a.height()).map(|i| a.view().dot(i, x)).collect()
}

/// Relative to the second.
fn distance(a: &[f64], b: &[f64]) -> f64 {
    assert_eq!(a.len(), b.len());
    (a.iter().zip(b).map(|(a, b)| (a - b).powi(2)).sum::<f64>() / b.iter().map(|b| b * b).sum::<f64>()).sqrt()
}

/// Three levels each of grids with even and odd sides, around the lengths at which the padding changes.
fn for_each_level(mut check: impl FnMut(&Stencil<f64>, &Interpolation, &Stencil<f64>)) {
    for (rows, columns, layers) in [(9, 13, 4), (12, 14, 3), (1, 30, 2), (7, 1, 5), (10, 141, 1), (5, 29, 8)] {
        let mut a = Aquifer::layered(rows, columns, layers).stencil();
        for _ in 0..3 {
            let p = weights::interpolation(&a, &RingLines::default());
            let coarse = galerkin::coarser(&a, &p);
            check(&a, &p, &coarse);
            a = coarse;
        }
    }
}

#[test]
fn stencils_and_transfers_act_as_their_sparse_matrices() {
    for_each_level(|a, p, coarse| {
        let (x, u, matrix) = (randoms(a.extent().cells()), randoms(coarse.extent().cells()), sparse_interpolation(p));
        let (mut image, mut out) = (field(a.extent(), &[]), field(a.extent(), &[]));
        a.multiply(&mut image, &field(a.extent(), &x));
        assert!(distance(&natural(&image), &product(&sparse(a), &x)) < 1e-13);
        p.prolong_all(&mut out, &field(coarse.extent(), &u));
        assert!(distance(&natural(&out), &product(&matrix, &u)) < 1e-6);
        let mut out = field(coarse.extent(), &[]);
        p.restrict_all(&mut out, &field(a.extent(), &x));
        assert!(distance(&natural(&out), &product(&matrix.view().transpose(), &x)) < 1e-6);
    });
}

#[test]
fn the_coarse_stencil_is_the_galerkin_product_trimmed_to_a_network() {
    for_each_level(|a, p, coarse| {
        let (p, cells, layers) = (sparse_interpolation(p), coarse.extent().cells(), a.extent().layers);
        let exact = p.view().transpose().view().product(sparse(a).view().product(p.view()).view());
        let mut links = Vec::new();
        for (i, (j, value)) in (0..cells).flat_map(|i| exact.entries(i).map(move |entry| (i, entry))) {
            links.push((i, i, value));
            // The corner of the square that has i's place and j's layer. It is i or j unless the link slants.
            let corner = i - i % layers + j % layers;
            let sides = [(i, corner), (corner, i), (corner, j), (j, corner)];
            links.extend(sides.into_iter().filter(|(i, j)| i != j).map(|(i, j)| (i, j, -value / 2.0)));
        }
        let links =
            Csr::from_triplets(cells, cells, links.into_iter().map(|(i, j, value)| (i as u32, j as u32, value)));
        let u = randoms(cells);
        let flow =
            |i: usize, (j, conductance): (usize, f64)| conductance.max(0.0) * if i == j { u[i] } else { u[i] - u[j] };
        let expected = Vec::from_iter((0..cells).map(|i| links.entries(i).map(|link| flow(i, link)).sum::<f64>()));
        assert!(distance(&product(&sparse(coarse), &u), &expected) < 1e-12);
    });
}

#[test]
fn a_pass_is_gauss_seidel_on_lines_one_colour_after_another() {
    for_each_level(|_, _, a| {
        let (extent, matrix, b) = (a.extent(), sparse(a), randoms(a.extent().cells()));
        let colours = [(0, 0), (0, 1), (1, 1), (1, 0)];
        let mut x = vec![0.0; b.len()];
        for colour in colours.repeat(2) {
            for (row, column) in extent.places().filter(|(row, column)| (row % 2, column % 2) == colour) {
                // Relaxing a line's cells over and over solves it.
                for i in (0..2000).flat_map(|_| extent.index(row, column, 0)..extent.index(row, column + 1, 0)) {
                    let diagonal = matrix.entries(i).find(|&(j, _)| j == i).unwrap().1;
                    x[i] += if diagonal > 0.0 { (b[i] - matrix.view().dot(i, &x)) / diagonal } else { 0.0 };
                }
            }
        }
        let mut level = Level::new(a.rounded(), &RingLines::default());
        let mut residual = field::<f32>(extent, &[]);
        level.b = field(extent, &b);
        let smoothing = Smoothing { sweeps: 2, omega: 1.0 };
        level.pass(None, smoothing, Some(&mut |row, r| residual.row_mut(0, row).copy_from_slice(r)));
        assert!(distance(&natural(&level.x), &x) < 1e-3);
        let image = product(&matrix, &natural(&level.x));
        assert!(distance(&Vec::from_iter(natural(&residual).iter().zip(image).map(|(r, image)| r + image)), &b) < 1e-3);
    });
}

#[test]
fn weights_sum_to_exactly_one_away_from_any_leak() {
    let a = Aquifer::layered(21, 40, 5).stencil();
    let p = sparse_interpolation(&weights::interpolation(&a, &RingLines::default()));
    let sums = product(&p, &vec![1.0; p.width]);
    assert!(window(a.extent(), 0..21, 2..40).into_iter().all(|cell| sums[cell] == 1.0));
}

#[test]
fn tiles_of_any_shape_reach_the_limit_of_double_precision() {
    for (rows, columns, layers, tile, spacing) in
        [(97, 70, 5, 32, 16), (33, 50, 1, 8, 4), (17, 48, 12, 16, 8), (3, 90, 2, 48, 16)]
    {
        let sweeps = Aquifer::layered(rows, columns, layers).sweeps(tile, spacing, 1e-14);
        assert!(sweeps <= 25, "{rows} × {columns} × {layers} took {sweeps} sweeps");
    }
}

#[test]
fn a_thin_oblique_barrier_does_not_stall_the_sweeps() {
    let is_barrier = |row: usize, column: usize| (row as f64 - 0.3 * column as f64 - 40.0).abs() < 1.0;
    let extent = Extent { rows: 128, columns: 128, layers: 2 };
    let sweeps =
        Aquifer::new(extent, |row, column, _| if is_barrier(row, column) { 1e-4 } else { 1.0 }).sweeps(64, 16, 1e-10);
    assert!(sweeps <= 25, "{sweeps} sweeps");
}

#[test]
fn inactive_cells_do_not_stall_the_sweeps() {
    // A bay, a pinched-out layer, and a peninsula between two coarse lines.
    let is_active = |row: usize, column: usize, layer: usize| {
        (column < 60 + row / 3 || row == 37) && (layer != 2 || row + column < 70)
    };
    let extent = Extent { rows: 80, columns: 100, layers: 3 };
    let sweeps =
        Aquifer::new(extent, |row, column, layer| f64::from(is_active(row, column, layer))).sweeps(32, 16, 1e-10);
    assert!(sweeps <= 25, "{sweeps} sweeps");
}
