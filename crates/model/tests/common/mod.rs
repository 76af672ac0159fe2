//! What a cut system promises, checked by brute force against the whole matrix.
#![allow(dead_code, reason = "each test file uses some of this")]

use freewheel_model::{Layout, Parts, Patch, SiteShare, System};

pub type Triplets = Vec<(u32, u32, f64)>;

pub fn three_sites() -> Vec<SiteShare> {
    SiteShare::equal(["north", "middle", "south"])
}

/// The system of a weighted graph: its Laplacian plus the identity, with each row's number as its right-hand side.
pub fn graph_system(rows: u32, edges: impl IntoIterator<Item = (u32, u32, f64)>) -> System {
    let both_ends =
        |(a, b, weight): (u32, u32, f64)| [(a, b, -weight), (b, a, -weight), (a, a, weight), (b, b, weight)];
    let entries: Triplets = edges.into_iter().flat_map(both_ends).chain((0..rows).map(|row| (row, row, 1.0))).collect();
    System::from_triplets(&entries, (0..rows).map(f64::from).collect()).unwrap()
}

/// The edges of a box of cells, its last axis running fastest, with one weight for each axis.
pub fn box_edges([rows, columns, layers]: [u32; 3], weights: [f64; 3]) -> Triplets {
    let axes = [(columns * layers, rows, weights[0]), (layers, columns, weights[1]), (1, layers, weights[2])];
    let along = |(step, length, weight)| {
        let inner = (0..rows * columns * layers).filter(move |cell| cell / step % length + 1 < length);
        inner.map(move |cell| (cell, cell + step, weight))
    };
    axes.into_iter().flat_map(along).collect()
}

pub fn assert_faithful(parts: &Parts, system: &System) {
    let Parts { layout, patches, rhs } = parts;
    layout.validate().unwrap();
    let mut owners = vec![None; system.unknowns() as usize];
    for patch in patches {
        for &id in &patch.ids[..patch.own_rows()] {
            assert_eq!(owners[id as usize].replace(patch.block), None, "row {id} has one owner");
        }
    }
    for row in (0..system.unknowns()).filter(|&row| owners[row as usize].is_none()) {
        let is_inactive = system.row(row).eq([(row, 1.0)]) && system.rhs().window(row..row + 1) == [0.0];
        assert!(layout.has_holes() && is_inactive, "row {row} has an owner");
    }

    let mut cells = Vec::from_iter(0..system.unknowns());
    for patch in patches {
        patch.ids.iter().zip(patch.cells().iter()).for_each(|(&id, &cell)| cells[id as usize] = cell);
    }
    let distances: Vec<_> = patches.iter().map(|patch| distances(layout, patch, system, &cells)).collect();
    for (patch, rhs) in patches.iter().zip(rhs) {
        assert_eq!(&Patch::decode(patch.encode()).unwrap(), patch);
        patch.fits(layout).unwrap();
        let ids = |points: &[u32]| Vec::from_iter(points.iter().map(|&point| patch.ids[point as usize]));
        let at = |from: usize, distance: usize, owner: Option<_>| -> Vec<u64> {
            let is_owned = |row: usize| owners[row].is_some() && (owner.is_none() || owners[row] == owner);
            let wanted = |row: usize| distances[from][row] == distance && is_owned(row);
            (0..system.unknowns()).filter(|&row| wanted(row as usize)).collect()
        };

        let here = patch.block.index();
        for distance in 0..=patch.overlap() + 1 {
            assert_eq!(ids(&Vec::from_iter(patch.shell(distance))), at(here, distance, None));
        }
        for point in 0..patch.stored_rows() {
            let (columns, values) = patch.row(point);
            assert!(system.row(patch.ids[point]).eq(ids(columns).into_iter().zip(values.iter().copied())));
        }
        assert_eq!(*rhs, system.rhs().gather(&patch.ids[..patch.stored_rows()]));
        for neighbour in &patch.neighbours {
            let there = neighbour.block.index();
            assert!(patches[there].neighbours.iter().any(|back| back.block == patch.block), "the relation is mutual");
            for nearer in 0..=patch.overlap() {
                assert_eq!(ids(&neighbour.imports[nearer]), at(here, nearer + 1, Some(neighbour.block)));
                assert_eq!(ids(&neighbour.exports[nearer]), at(there, nearer + 1, Some(patch.block)));
            }
        }
    }
}

/// Every row's distance from a block, as far as its patch reaches.
fn distances(layout: &Layout, patch: &Patch, system: &System, cells: &[u64]) -> Vec<usize> {
    let rows = 0..system.unknowns();
    if let Some(grid) = layout.any_grid() {
        let tile = layout.block(patch.block).tile.clone().unwrap();
        let gap = |range: std::ops::Range<u32>, at: u64| range.map(|inside| at.abs_diff(inside.into())).min().unwrap();
        let place = |row| cells[row as usize] / u64::from(grid.layers);
        let (places, width) = (rows.map(place), u64::from(grid.columns));
        return places
            .map(|at| gap(tile.rows.clone(), at / width).max(gap(tile.columns.clone(), at % width)) as usize)
            .collect();
    }
    let mut distances = vec![usize::MAX; system.unknowns() as usize];
    patch.ids[..patch.own_rows()].iter().for_each(|&id| distances[id as usize] = 0);
    for distance in 0..=patch.overlap() {
        for (a, b) in
            rows.clone().flat_map(|row| system.row(row).flat_map(move |(column, _)| [(row, column), (column, row)]))
        {
            if distances[a as usize] == distance {
                distances[b as usize] = distances[b as usize].min(distance + 1);
            }
        }
    }
    distances
}
