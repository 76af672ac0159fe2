//! The grid is found in a matrix whose inactive cells were removed, or is taken from the user, and the matrix is cut into tiles.

mod common;

use std::collections::BTreeMap;

use common::{assert_faithful, box_edges, graph_system, three_sites};
use freewheel_model::{Cutting, Gallery, Hash, Input, System};

/// A layer, a row and a column.
type Cell = [u32; 3];
type Order = fn(&Cell) -> Cell;

const BY_LAYERS: Order = |&cell| cell;
const BY_COLUMNS: Order = |&[layer, row, column]| [row, column, layer];

fn chance(seed: u64, cell: Cell) -> f64 {
    let hash = Hash::of(&[&seed.to_le_bytes(), bytemuck::bytes_of(&cell)].concat());
    f64::from(u16::from_le_bytes([hash.0[0], hash.0[1]])) / 65536.0
}

/// The active cells of the gallery's ragged basin, with its islands, capes and bedrock.
fn coast(side: u32, seed: u64) -> Vec<Cell> {
    let model = Gallery::Ragged { side, seed, night: 0 };
    let layout = model.layout(&three_sites(), Some(1)).unwrap();
    let cell = |&id: &u64| layout.grid.map(|grid| grid.cell(id)).map(|(row, column, layer)| [layer, row, column]);
    model.parts(&layout).patches[0].ids.iter().filter_map(cell).collect()
}

/// Couples each cell to those beside it, and to the next below it that there is, wherever `is_open` from the first allows.
fn system_of(cells: &[Cell], is_open: impl Fn(Cell, Cell) -> bool) -> System {
    let rows = BTreeMap::from_iter(cells.iter().copied().zip(0..));
    let mut edges = Vec::new();
    for (&cell @ [layer, row, column], &from) in &rows {
        let below = (layer + 1..8).map(|layer| [layer, row, column]).find(|cell| rows.contains_key(cell));
        for other in [[layer, row + 1, column], [layer, row, column + 1]].into_iter().chain(below) {
            edges.extend(rows.get(&other).filter(|_| is_open(cell, other)).map(|&to| (from, to, 1.0)));
        }
    }
    graph_system(cells.len() as u32, edges)
}

fn cut(system: &System, blocks: u32) -> Input {
    system.cut(&Cutting { sites: three_sites(), blocks: Some(blocks), ..Cutting::default() }).unwrap()
}

/// How many of 30 coasts are recognised, with all but a few rows in their true layers.
fn recognised(order: Order, keeps: impl Fn(u64, Cell) -> bool, is_open: impl Fn(u64, Cell, Cell) -> bool) -> usize {
    let is_recognised = |&seed: &u64| {
        let mut cells = Vec::from_iter(coast(48, seed).into_iter().filter(|&cell| keeps(seed, cell)));
        cells.sort_by_key(order);
        let parts = cut(&system_of(&cells, |from, to| is_open(seed, from, to)), 1).parts().unwrap();
        parts.layout.underlying.is_some_and(|grid| {
            let found = parts.patches[0].cells().iter().map(|&cell| grid.cell(cell).2);
            found.zip(&cells).filter(|(layer, cell)| *layer != cell[0]).count() * 20 < cells.len()
        })
    };
    (0..30).filter(is_recognised).count()
}

#[test]
fn coasts_are_recognised_in_modflows_order_and_in_ours() {
    // By columns, a cliff looks like a cape of one layer, and now and then a coast has both.
    for (order, least) in [(BY_LAYERS, 30), (BY_COLUMNS, 28)] {
        let (all, open) = (|_, _| true, |_, _, _| true);
        let one_layer = |_, [layer, ..]: Cell| layer == 0;
        let thin_margins =
            |_, [layer, row, column]: Cell| layer == 0 || row.abs_diff(24) + column.abs_diff(24) < 22 - layer;
        let pinched =
            |seed, [layer, row, column]: Cell| layer % 3 != 1 || chance(seed, [layer, row / 5, column / 5]) < 0.6;
        let walls = |seed, from: Cell, to: Cell| {
            from[0] != to[0] || chance(seed, [to[2] - from[2], from[1] / 9, from[2]]) > 0.03
        };
        let fixed_heads = |seed, from: Cell, to| from[0] > 0 || chance(seed, from).min(chance(seed, to)) > 0.02;
        let found = [
            recognised(order, all, open),
            recognised(order, one_layer, open),
            recognised(order, thin_margins, open),
            recognised(order, pinched, open),
            recognised(order, all, walls),
            recognised(order, all, fixed_heads),
        ];
        assert!(found.iter().all(|&found| found >= least), "{found:?}");
    }
}

#[test]
fn a_recognised_grid_is_cut_faithfully_into_tiles() {
    for order in [BY_LAYERS, BY_COLUMNS] {
        let mut cells = Vec::from_iter(coast(24, 3).into_iter().filter(|&cell| cell[0] != 2 || chance(1, cell) < 0.7));
        cells.sort_by_key(order);
        let system = system_of(&cells, |_, _| true);
        let parts = cut(&system, 5).parts().unwrap();
        assert!(parts.layout.underlying.is_some() && parts.layout.unknowns == cells.len() as u64);
        assert_faithful(&parts, &system);
    }
}

#[test]
fn a_matrix_that_is_nearly_a_grid_is_cut_by_its_graph() {
    let edges = box_edges([20, 30, 4], [1.0; 3]);
    for extra in [(5, 1700, 1.0), (116, 120, 1.0), (0, 2, 1.0)] {
        assert_eq!(cut(&graph_system(2400, [&edges[..], &[extra]].concat()), 4).layout().any_grid(), None);
    }
}

#[test]
fn cells_that_are_given_may_come_in_any_order_but_must_fit_the_matrix() {
    let mut cells = coast(24, 1);
    cells.sort_by(|&a, &b| chance(7, a).total_cmp(&chance(7, b)));
    let system = system_of(&cells, |_, _| true);
    assert_eq!(cut(&system, 5).layout().any_grid(), None);
    let parts = cut(&system.clone().with_cells(2, |row| cells[row]).unwrap(), 5).parts().unwrap();
    assert_eq!(parts.layout.underlying.map(|grid| grid.layers), Some(8));
    assert_faithful(&parts, &system);

    let complaint =
        |cell| system.clone().with_cells(2, |row| if row == 9 { cell } else { cells[row] }).unwrap_err().to_string();
    assert!(complaint([0, 99, 99]).contains("share no face"));
    assert!(complaint([0, u32::MAX, 0]).contains("too large"));
    let pair = graph_system(2, []).with_cells(1, |_| [0, 1, 2]).unwrap_err().to_string();
    assert!(pair.contains("rows 0 and 1 are both given the cell (layer 0, row 1, column 2)"), "{pair}");
}
