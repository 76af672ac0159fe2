//! Blocks are even, compact and repeatable, and a grid is recognised only when it is one.

mod common;

use std::collections::BTreeSet;

use common::{Triplets, box_edges, graph_system, three_sites};
use freewheel_model::{Cutting, Grid, Hash, Layout, Parts, Patch, SiteShare, System, Tile, default_blocks};
use proptest::prelude::*;

fn cut(system: &System, blocks: u32) -> Parts {
    system.cut(&Cutting { sites: three_sites(), blocks: Some(blocks), ..Cutting::default() }).unwrap().parts().unwrap()
}

/// The count must not be a multiple of 7919.
fn shuffled(count: u32, edges: Triplets) -> System {
    let moved = |row: u32| (u64::from(row) * 7919 % u64::from(count)) as u32;
    graph_system(count, edges.into_iter().map(|(a, b, weight)| (moved(a), moved(b), weight)))
}

fn unevenness(layout: &Layout) -> f64 {
    let largest = layout.blocks.iter().map(|block| block.rows).max().unwrap();
    f64::from(largest) * layout.blocks.len() as f64 / layout.unknowns as f64
}

fn border(parts: &Parts) -> usize {
    parts.patches.iter().map(|patch| patch.shell(1).len()).sum()
}

proptest! {
    #[test]
    fn any_grid_is_covered_by_as_many_tiles_as_it_has_room_for(
        rows in 1..40u32, columns in 1..40u32, blocks in 1..300u32, shares in proptest::collection::vec(0.01..9.0, 1..5),
    ) {
        let sites: Vec<_> = shares.iter().enumerate().map(|(site, &share)| SiteShare { name: site.to_string(), share }).collect();
        let layout = Layout::tiled(Grid { rows, columns, layers: 2 }, &sites, blocks, 1).unwrap();
        let mut places: Vec<_> = layout.blocks.iter().flat_map(|block| block.tile.as_ref().unwrap().places()).collect();
        places.sort();
        assert!(places.into_iter().eq(Tile { rows: 0..rows, columns: 0..columns }.places()));
        let room = rows.max(columns).saturating_sub(sites.len() as u32) * rows.min(columns);
        prop_assert!((blocks.min(room)..=blocks).contains(&(layout.blocks.len() as u32)));
    }
}

#[test]
fn tiles_are_even_and_square_and_close_ids_are_close() {
    for (side, blocks) in [(1732, 96), (1000, 37), (15_812, 8000)] {
        let layout = Layout::tiled(Grid { rows: side, columns: side, layers: 8 }, &three_sites(), blocks, 8).unwrap();
        // Edges move to multiples of 16, which costs a little: without that, tiles are even to a tenth.
        assert!(unevenness(&layout) < 1.11);
        let tiles: Vec<_> = layout.blocks.iter().map(|block| block.tile.clone().unwrap()).collect();
        assert!(tiles.iter().all(|tile| (0.6..1.7).contains(&(tile.rows.len() as f64 / tile.columns.len() as f64))));
        let step = |pair: &[Tile]| pair[0].distance(pair[1].rows.start, pair[1].columns.start) as usize;
        let mean_side = (layout.grid.unwrap().whole().area() / tiles.len() as u64).isqrt() as usize;
        let leaps = tiles.windows(2).filter(|pair| step(pair) > 3 * mean_side).count();
        assert!(leaps <= 2, "only a new site may start far away, but there are {leaps} leaps");
    }
}

#[test]
fn sites_hold_their_shares() {
    let sites = [("large", 3.0), ("small", 1.0)].map(|(name, share)| SiteShare { name: name.into(), share });
    let edges = box_edges([200, 200, 1], [1.0; 3]);
    for system in [graph_system(40_000, edges.clone()), shuffled(40_000, edges)] {
        let input = system.cut(&Cutting { sites: sites.to_vec(), blocks: Some(8), ..Cutting::default() }).unwrap();
        let rows: u32 = input.layout().blocks_at("small").map(|block| input.layout().block(block).rows).sum();
        assert!((9_000..11_000).contains(&rows), "{rows}");
    }
}

#[test]
fn a_grid_is_recognised_only_if_it_keeps_the_contract() {
    let grid_of = |shape: [u32; 3], extra: &[(u32, u32, f64)]| {
        cut(&graph_system(shape.iter().product(), [&box_edges(shape, [1.0; 3]), extra].concat()), 4).layout.grid
    };
    assert_eq!(grid_of([20, 30, 4], &[]), Some(Grid { rows: 20, columns: 30, layers: 4 }));
    assert_eq!(grid_of([20, 30, 1], &[]), Some(Grid { rows: 20, columns: 30, layers: 1 }));
    assert_eq!(grid_of([20, 20, 20], &[]), Some(Grid { rows: 20, columns: 20, layers: 20 }));
    assert_eq!(grid_of([20, 30, 4], &[(3, 4, 1.0)]), None, "from the bottom of one column to the top of the next");
    assert_eq!(grid_of([20, 30, 4], &[(116, 120, 1.0)]), None, "from the end of one row to the start of the next");
    assert_eq!(grid_of([20, 30, 4], &[(0, 2, 1.0)]), None, "past a layer");
}

#[test]
fn a_grid_numbered_layer_by_layer_is_cut_through_its_layers() {
    let parts = cut(&graph_system(14_400, box_edges([4, 60, 60], [1.0; 3])), 9);
    let grid = Grid { rows: 60, columns: 60, layers: 4 };
    assert_eq!((parts.layout.grid, parts.layout.underlying), (None, Some(grid)));
    assert_eq!(border(&parts), (2 * 4 * 60 + 16) * 4, "both sides of four lines and the corners, through four layers");

    let twin = cut(&graph_system(14_400, box_edges([60, 60, 4], [1.0; 3])), 9);
    for (patch, twin) in parts.patches.iter().zip(&twin.patches) {
        Patch::decode(patch.encode()).unwrap().fits(&parts.layout).unwrap();
        assert!(patch.ids.iter().map(|id| id % 3600 * 4 + id / 3600).eq(patch.cells().iter().copied()));
        assert_eq!(BTreeSet::from_iter(patch.cells().iter()), BTreeSet::from_iter(twin.ids.iter()));
    }
}

#[test]
fn a_shuffled_grid_is_cut_almost_as_well_as_by_tiles_and_the_same_by_any_number_of_threads() {
    let edges = box_edges([200, 200, 4], [1.0; 3]);
    let (tiles, system) = (cut(&graph_system(160_000, edges.clone()), 12), shuffled(160_000, edges));
    let with = |threads| {
        let cutting = Cutting { sites: three_sites(), blocks: Some(12), threads, ..Cutting::default() };
        system.cut(&cutting).unwrap().parts().unwrap()
    };
    let parts = with(1);
    assert!(unevenness(&parts.layout) < 1.1);
    assert!(border(&parts) < border(&tiles) * 5 / 4, "{} against {}", border(&parts), border(&tiles));
    assert_eq!(parts.patches, with(5).patches);
}

#[test]
fn cuts_avoid_strong_couplings() {
    let system = shuffled(384, box_edges([16, 24, 1], [1e-3, 1e3, 0.0]));
    let (halves, mut strong) = (system.cut(&Cutting { blocks: Some(2), ..Cutting::default() }).unwrap(), 0);
    let patch = &halves.parts().unwrap().patches[0];
    for (columns, values) in (0..patch.own_rows()).map(|point| patch.row(point)) {
        strong +=
            columns.iter().zip(values).filter(|&(&column, &value)| column >= patch.within[0] && value == -1e3).count();
    }
    assert_eq!(strong, 0, "the shortest cut would cross 16");
}

#[test]
fn overlap_shrinks_as_the_graph_gets_smaller_in_diameter() {
    let overlap = |system: System| cut(&system, 6).layout.overlap;
    assert_eq!(overlap(shuffled(125_000, box_edges([250, 500, 1], [1.0; 3]))), 8);
    assert!((2..8).contains(&overlap(shuffled(125_000, box_edges([50; 3], [1.0; 3])))));
    let anywhere = |seed: u32| u32::from_le_bytes(*Hash::of(&seed.to_le_bytes()).0.first_chunk().unwrap()) % 125_000;
    let scattered = (0..375_000).map(|edge| (edge / 3, anywhere(edge), 1.0));
    assert_eq!(overlap(graph_system(125_000, scattered)), 0);
}

#[test]
fn hubs_and_isolated_rows_leave_the_work_even() {
    let star = graph_system(30_000, (1..30_000).map(|row| (0, row, 1.0)));
    let dust = graph_system(30_000, (0..3_000).map(|row| (row, row * 7 + 3001, 1.0)));
    for system in [star, dust] {
        let work = |patch: &Patch| 4 * patch.within[0] + patch.sparse().starts[patch.own_rows()];
        let works: Vec<_> = cut(&system, 4).patches.iter().map(work).collect();
        assert!(works.iter().all(|&work| work < works.iter().sum::<u32>() * 3 / 10), "{works:?}");
    }
}

#[test]
fn the_number_of_blocks_suits_the_size() {
    assert_eq!([default_blocks(700, 32), default_blocks(1_000_000, 24), default_blocks(24_000_000, 24)], [1, 24, 96]);
    assert_eq!([432, 1000].map(|cores| default_blocks(2_000_000_000, cores)), [3888, 8000]);
    assert_eq!(cut(&graph_system(5, [(0, 2, 1.0), (0, 3, 1.0)]), 100).layout.blocks.len(), 5);
}

#[test]
fn a_layout_that_contradicts_itself_is_refused() {
    let good = Layout::tiled(Grid { rows: 12, columns: 12, layers: 2 }, &three_sites(), 9, 1).unwrap();
    let damages: [fn(&mut Layout); 7] = [
        |layout| layout.unknowns += 1,
        |layout| layout.overlap = u32::MAX,
        |layout| layout.grid = None,
        |layout| layout.sites.truncate(2),
        |layout| layout.blocks[8].site = 3,
        |layout| layout.blocks.swap(0, 8),
        |layout| layout.blocks[0] = layout.blocks[1].clone(),
    ];
    for damage in damages {
        let mut layout = good.clone();
        damage(&mut layout);
        assert!(layout.validate().is_err(), "{layout:?}");
    }
}

#[test]
fn a_power_law_graph_is_cut_into_even_runs_of_rows_that_import_only_what_they_use() {
    let links = "web:pages=50000".parse::<freewheel_model::Web>().unwrap().links(2).unwrap();
    let system = System::pagerank(&links, 0.85, None, 2).unwrap();
    let Parts { layout, patches, .. } = cut(&system, 7);
    assert!(layout.overlap == 0 && layout.blocks.is_sorted_by(|a, b| a.span.end == b.span.start));
    for patch in &patches {
        Patch::decode(patch.encode()).unwrap().fits(&layout).unwrap();
        assert!(patch.sparse().columns.len() as u64 * 7 < layout.nonzeros * 5 / 4);
        let used: BTreeSet<_> = patch.sparse().columns.iter().collect();
        assert_eq!(used.len(), patch.ids.len());
        for (point, &id) in patch.ids[..patch.own_rows()].iter().enumerate() {
            let (columns, values) = patch.row(point);
            assert!(columns.iter().zip(values).map(|(&j, &value)| (patch.ids[j as usize], value)).eq(system.row(id)));
        }
        for neighbour in &patch.neighbours {
            let other = &patches[neighbour.block.index()];
            let back = other.neighbours.iter().find(|back| back.block == patch.block).unwrap();
            let ids = |patch: &Patch, points: &[u32]| Vec::from_iter(points.iter().map(|&j| patch.ids[j as usize]));
            assert_eq!(ids(patch, &neighbour.imports[0]), ids(other, &back.exports[0]));
        }
    }
}
