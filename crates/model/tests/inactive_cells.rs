//! A grid's inactive cells are in no patch, and its tiles hold all the others at an even cost.

mod common;

use std::collections::BTreeSet;

use common::three_sites;
use freewheel_model::{BlockId, Census, Cutting, Gallery, Grid, Layout, Patch, SiteShare, Tile, TilePoints};
use proptest::{collection::vec, prelude::*};

fn cut(grid: Grid, cutting: &Cutting, is_active: impl Fn(u32, u32, u32) -> bool + Sync) -> Layout {
    let census = Census::take(grid, 2, |window| Ok(Census::count(grid, window, &is_active))).unwrap();
    Layout::of_census(&census, cutting).unwrap()
}

fn among_three_sites(blocks: u32) -> Cutting {
    Cutting { sites: three_sites(), blocks: Some(blocks), ..Cutting::default() }
}

fn tiles(layout: &Layout) -> impl Iterator<Item = &Tile> {
    layout.blocks.iter().map(|block| block.tile.as_ref().unwrap())
}

/// A winding valley across a square, deepest along its middle. It fills about a seventh of the box.
fn valley(side: u32) -> impl Fn(u32, u32, u32) -> bool + Sync {
    let middle =
        Vec::from_iter((0..side).map(|at| f64::from(at) / f64::from(side)).map(|x| x + 0.15 * (8.0 * x).sin()));
    move |row, column, layer| {
        let inland = 0.1 - (f64::from(row) / f64::from(side) - middle[column as usize]).abs();
        inland > 0.01 * f64::from(layer)
    }
}

proptest! {
    #[test]
    fn any_active_cells_are_each_in_one_block_and_no_others_are(
        shape in [1..30u32, 1..30u32, 1..4u32], chances in vec(0..100u8, 2700), density in 1..100u8,
        blocks in 1..60u32, shares in vec(0.01..9.0, 1..5),
    ) {
        let grid = Grid { rows: shape[0], columns: shape[1], layers: shape[2] };
        let active = BTreeSet::from_iter((0..grid.cells()).filter(|&cell| cell == 0 || chances[cell as usize] < density));
        let is_active = |row, column, layer| active.contains(&(grid.top(row, column) + u64::from(layer)));
        let sites = shares.iter().enumerate().map(|(site, &share)| SiteShare { name: site.to_string(), share }).collect();
        let layout = cut(grid, &Cutting { sites, blocks: Some(blocks), ..Cutting::default() }, is_active);

        let mut owned = Vec::new();
        for block in layout.block_ids() {
            let patch = TilePoints::of_active(&layout, block, is_active).patch(|_, _, _| [0., 0., 0., 1., 0., 0., 0.]);
            Patch::decode(patch.encode()).unwrap().fits(&layout).unwrap();
            owned.extend_from_slice(&patch.ids[..patch.own_rows()]);
        }
        owned.sort_unstable();
        prop_assert!(owned.iter().eq(&active));
        let places = BTreeSet::from_iter(active.iter().map(|cell| cell / u64::from(grid.layers))).len();
        prop_assert!(!layout.has_holes() || layout.blocks.len() == places.min(blocks as usize));
    }
}

#[test]
fn a_valley_is_cut_into_even_square_tiles_on_coarse_lines_that_leave_most_of_the_box_out() {
    let grid = Grid { rows: 2400, columns: 2400, layers: 3 };
    let layout = cut(grid, &among_three_sites(48), valley(2400));
    assert!(layout.active() * 5 < layout.unknowns && layout.blocks.len() == 48 && layout.overlap == 17);
    assert!(tiles(&layout).all(|tile| (tile.rows.start | tile.columns.start) % 16 == 0));
    assert!(tiles(&layout).map(Tile::area).sum::<u64>() * 3 < layout.active() * 3 / 2);
    assert!(tiles(&layout).all(|tile| (0.33..3.0).contains(&(tile.rows.len() as f64 / tile.columns.len() as f64))));

    let cost = |block| f64::from(layout.block(block).cost) / layout.active() as f64;
    assert!(layout.block_ids().all(|block| cost(block) * 48.0 < 1.2));
    for site in &layout.sites {
        assert!((0.31..0.36).contains(&layout.blocks_at(site).map(cost).sum::<f64>()), "{site}");
    }
    assert_eq!(layout, cut(grid, &Cutting { threads: 1, ..among_three_sites(48) }, valley(2400)));
}

#[test]
fn no_tile_spans_the_sea_between_islands() {
    let islands = [(100, 130, 90), (700, 190, 130), (350, 820, 60), (880, 870, 110), (430, 420, 50)];
    let is_land = |row: u32, column: u32, _| {
        islands
            .iter()
            .any(|&(y, x, radius): &(u32, u32, u32)| row.abs_diff(y).pow(2) + column.abs_diff(x).pow(2) < radius.pow(2))
    };
    for blocks in [12, 17, 30] {
        let layout = cut(Grid { rows: 1000, columns: 1000, layers: 1 }, &among_three_sites(blocks), is_land);
        let waste = tiles(&layout).map(Tile::area).sum::<u64>() as f64 / layout.active() as f64;
        // Squares around the islands would cover 1.27 times the land, and plain bisection up to four times.
        assert!(waste < 1.6, "{blocks} blocks cover {waste} times the land");
    }
}

#[test]
fn the_number_of_blocks_follows_the_active_cells_unless_a_tile_would_be_vast() {
    let grid = Grid { rows: 3000, columns: 3000, layers: 1 };
    let blocks = |is_active: fn(u32, u32, u32) -> bool| cut(grid, &Cutting::default(), is_active).blocks.len();
    assert_eq!(blocks(|row, column, _| row < 400 && column < 500), 1);
    assert_eq!(blocks(|row, column, _| row == column), 2);
}

#[test]
fn a_census_of_a_full_box_cuts_it_as_if_none_were_taken() {
    let grid = Grid { rows: 300, columns: 200, layers: 2 };
    assert_eq!(cut(grid, &among_three_sites(10), |_, _, _| true), Layout::of_grid(grid, &three_sites(), 10).unwrap());
}

#[test]
fn a_ragged_layout_or_patch_that_contradicts_itself_is_refused() {
    let model: Gallery = "ragged:side=40".parse().unwrap();
    let good = model.layout(&three_sites(), Some(6)).unwrap();
    let damages: [fn(&mut Layout); 3] = [
        |layout| layout.blocks[0] = layout.blocks[1].clone(),
        |layout| layout.blocks[0].rows = 1 + 8 * layout.blocks[0].tile.as_ref().unwrap().area() as u32,
        |layout| layout.blocks.clear(),
    ];
    for damage in damages {
        let mut layout = good.clone();
        damage(&mut layout);
        assert!(layout.validate().is_err(), "{layout:?}");
    }
    assert!(Gallery::basin(40, 1).fits(&good).is_err(), "the basin has no inactive cell");

    let (other, block) = ("ragged:side=40,seed=2".parse::<Gallery>().unwrap(), BlockId(2));
    assert!(model.patch(&good, block).fits(&good).is_ok() && other.patch(&good, block).fits(&good).is_err());
}

#[test]
fn a_vertical_coupling_passes_through_inactive_cells() {
    let (grid, is_active) = (Grid { rows: 1, columns: 1, layers: 4 }, |_, _, layer| layer % 3 == 0);
    let layout = cut(grid, &Cutting::default(), is_active);
    let stencil = |_, _, layer| if layer == 0 { [0., 0., 0., 2., -1., 0., 0.] } else { [0., 0., -1., 2., 0., 0., 0.] };
    let patch = TilePoints::of_active(&layout, BlockId(0), is_active).patch(stencil);
    assert_eq!((&*patch.ids, &*patch.sparse().columns), (&[0, 3][..], &[0, 1, 0, 1][..]));
    patch.fits(&layout).unwrap();
}
