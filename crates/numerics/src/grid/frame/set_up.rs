//! From a frame's cells to its levels, and to its tile's part of the coarse matrix.

use super::{Frame, Shape, border::Border};
use crate::grid::{
    CoarseMatrix,
    field::Field,
    galerkin,
    krylov::{Krylov, Patience},
    level::{Level, Smoothing},
    multigrid::{Multigrid, Stage, knob},
    pages::Pages,
    stencil::{BELOW, DIAGONAL, EAST, FACES, SOUTH, Stencil},
    weights,
};

/// Single precision adds this fraction to each diagonal, so that its rounding cannot make a level indefinite.
const STIFFENING: f32 = 2.0 * f32::EPSILON;

/// A cell's diagonal entry, which is positive, and its couplings to the three cells after it. All zero if it is inactive.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Cell {
    pub diagonal: f64,
    pub below: f64,
    pub east: f64,
    pub south: f64,
}

impl Frame {
    /// `read` is asked for the cells under each (row, column) of the frame, but for the ring's last row and column.
    pub fn new(shape: Shape, read: impl FnMut(usize, usize, &mut [Cell])) -> Self {
        let extent = shape.extent();
        let (mut pages, mut scratch) = (Pages::expecting(84 * extent.padded()), Pages::expecting(18 * extent.padded()));
        let a = finest(&shape, read, &mut pages);

        let (mut interpolations, mut exact) = (Vec::new(), Vec::<Stencil<f64>>::new());
        for level in 0..shape.depth() {
            let fine = exact.last().unwrap_or(&a);
            let p = weights::interpolation(fine, &shape.ring_lines(level), &mut pages);
            let coarse = galerkin::coarser(fine, &p, &mut scratch);
            interpolations.push(p);
            exact.push(coarse);
        }
        let mut levels = Vec::new();
        for (level, a) in exact.iter().enumerate() {
            let mut a = a.rounded::<f32>(&mut pages);
            for row in 0..a.extent().rows {
                a.entries.row_mut(DIAGONAL, row).iter_mut().for_each(|diagonal| *diagonal *= 1.0 + STIFFENING);
            }
            levels.push(Level::new(a, &shape.ring_lines(level + 1), &mut pages));
        }
        let matrix = CoarseMatrix::cut_from(exact.last().expect("there is a coarser level"), &shape);

        let border = Border::new(&shape, &a, &interpolations);
        let own_residuals = levels.iter().map(|level| Field::zeros(level.extent(), 1, &mut pages)).collect();
        let mut own_columns = vec![0.0; 2 * extent.run()];
        for column in shape.columns.inner() {
            (0..extent.layers).for_each(|layer| own_columns[extent.in_row(column, layer)] = 1.0);
        }
        let (p, bottom) = (interpolations.remove(0), levels.pop().expect("there is a coarser level"));
        let stage = |((level, p), depth): ((Level<f32>, _), usize)| Stage {
            smoothing: Smoothing {
                sweeps: if depth == 1 { knob("S1", 2) } else { knob("S2", 2) },
                omega: if depth < 3 { 1.3 } else { 1.0 },
            },
            asks_twice: depth == 1 && knob("W1", 1) == 1,
            krylov: (depth == 2).then(|| {
                Krylov::new(
                    level.extent(),
                    Patience { reduction: knob("RED2", 25) as f64 / 100.0, steps: 10 },
                    &mut pages,
                )
            }),
            level,
            p,
        };
        let stages = levels.into_iter().zip(interpolations).zip(1..).map(stage).collect();
        let ring: Vec<_> = shape.ring().into_iter().map(|place| shape.local(place)).collect();
        Self {
            fine: Level::new(a, &shape.ring_lines(0), &mut pages),
            p,
            coarser: Multigrid { stages, bottom },
            coarse: vec![0.0; shape.coarse_extent().cells()],
            ring_detail: vec![0.0; ring.len() * extent.layers],
            ring,
            own_columns,
            own_residuals,
            border,
            matrix,
            shape,
        }
    }
}

/// The ring's cells are coupled only inwards, and have no leak.
fn finest(shape: &Shape, mut read: impl FnMut(usize, usize, &mut [Cell]), pages: &mut Pages) -> Stencil<f64> {
    let (extent, ring) = (shape.extent(), shape.ring_lines(0));
    let mut a = Stencil::zeros(extent, FACES, pages);
    let mut cells = vec![Cell::default(); extent.columns * extent.layers];
    let is_after = |lines: &[usize], line: usize| line > 0 && lines.last() == Some(&line);
    for row in (0..extent.rows).filter(|&row| !is_after(&ring.rows, row)) {
        for (column, line) in cells.chunks_exact_mut(extent.layers).enumerate() {
            if !is_after(&ring.columns, column) {
                read(shape.rows.all.start + row, shape.columns.all.start + column, line);
            }
            match (ring.rows.contains(&row), ring.columns.contains(&column)) {
                (false, false) => {}
                (true, true) => line.fill(Cell::default()),
                (true, false) => line.iter_mut().for_each(|cell| *cell = Cell { south: cell.south, ..Cell::default() }),
                (false, true) => line.iter_mut().for_each(|cell| *cell = Cell { east: cell.east, ..Cell::default() }),
            }
        }
        let mut store = |plane, entry: fn(&Cell) -> f64| {
            let runs = a.entries.row_mut(plane, row).chunks_exact_mut(extent.stride());
            for (i, layer) in runs.enumerate() {
                let cells = cells.get(i..).unwrap_or_default().iter().step_by(2 * extent.layers);
                layer.iter_mut().zip(cells).for_each(|(out, cell)| *out = entry(cell));
            }
        };
        store(DIAGONAL, |cell| cell.diagonal);
        store(BELOW, |cell| cell.below);
        store(EAST, |cell| cell.east);
        store(SOUTH, |cell| cell.south);
    }
    for (row, column) in shape.ring().into_iter().map(|place| shape.local(place)) {
        for layer in 0..extent.layers {
            let mut sum = a.entries.get(EAST, row, column, layer) + a.entries.get(SOUTH, row, column, layer);
            sum += column.checked_sub(1).map_or(0.0, |west| a.entries.get(EAST, row, west, layer));
            sum += row.checked_sub(1).map_or(0.0, |north| a.entries.get(SOUTH, north, column, layer));
            *a.entries.get_mut(DIAGONAL, row, column, layer) = -sum;
        }
    }
    a
}
