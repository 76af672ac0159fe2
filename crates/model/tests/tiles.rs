//! The rows of a grid as the tile of an aquifer.

use freewheel_model::{
    BlockId, Cutting, Gallery, Layout, Patch,
    groundwater::{
        Beside,
        tile::{Boundary, Rows, Tile},
    },
};

#[test]
fn a_tile_has_the_rows_of_its_patch() {
    for name in ["basin:side=40", "wetland:side=40", "ragged:side=40"] {
        let model = name.parse::<Gallery>().unwrap();
        let layout = model.cut(&Cutting { blocks: Some(4), ..Cutting::default() }).unwrap();
        let stored = model.patch(&layout, BlockId(1));
        let patch = Patch::decode(stored.with_values(stored.sparse().values.to_vec()).encode()).unwrap();
        assert!(stored.stored_tile().is_some() && patch.stored_tile().is_none());
        let (tile, withdrawals) = patch.tile(layout.grid.unwrap()).expect(name);
        let (beside, count, mut points) = (Beside::new(&tile.columns), tile.columns.len(), vec![0; tile.cells()]);
        tile.for_each_point(|cell, point| points[cell] = point as u32);
        let mut rows = Rows::new(&tile, &beside, &withdrawals);
        tile.for_each_point(|cell, point| {
            if point < patch.stored_rows() {
                let (read, (columns, entries)) = (rows.equation(cell / count, cell % count), patch.row(point));
                assert!(read.cells().iter().map(|&cell| &points[cell as usize]).eq(columns), "{name}");
                assert!(read.entries().iter().zip(entries).all(|(a, b)| (a - b).abs() <= 1e-15 * b.abs()), "{name}");
            }
        });
    }
}

#[test]
fn a_difference_gives_the_other_tile_in_few_bytes_and_a_damaged_one_does_no_harm() {
    let model = "wetland:side=24".parse::<Gallery>().unwrap();
    let patch = model.patch(&model.cut(&Cutting { blocks: Some(1), ..Cutting::default() }).unwrap(), BlockId(0));
    let (tile, _) = patch.stored_tile().unwrap();
    let raised = |it: Boundary| Boundary { stage: it.stage + 0.3, floor: it.floor + 0.3, ..it };
    // Every seventh goes, and every seventh comes twice.
    let copies = |(at, it)| std::iter::repeat_n(raised(it), [0, 1, 1, 2, 1, 1, 1][at % 7]);
    let boundaries = Vec::from_iter(tile.boundaries.iter().enumerate().flat_map(copies));
    let other = Tile { boundaries: boundaries.clone().into(), ..Tile::clone(tile) };
    let difference = tile.difference_to(&other).unwrap();
    let read = tile.with_difference(&difference).unwrap();
    assert!(read == other && read.check_against(tile).is_ok() && read.east.is(&tile.east));
    assert!(boundaries.len() > 100 && difference.len() < 16 * boundaries.len(), "{}", difference.len());

    for at in 0..difference.len() {
        assert!(tile.with_difference(&difference[..at]).is_none());
        let mut damaged = difference.clone();
        damaged[at] ^= 0x44;
        if let Some(read) = tile.with_difference(&damaged) {
            assert_eq!(read.check_against(tile).is_ok(), read.check(&patch.within).is_ok());
        }
    }
}

#[test]
fn a_layout_of_format_11_keeps_its_legend_and_has_its_tiles_made_plain() {
    let model = "wetland:side=40".parse::<Gallery>().unwrap();
    let mut layout = model.cut(&Cutting { blocks: Some(1), ..Cutting::default() }).unwrap();
    (layout.legend.bulk.tables, layout.is_fitted, layout.contents.are_packed) = (3, true, true);
    let [whole, newer] = [postcard::to_stdvec(&layout).unwrap(), postcard::to_stdvec(&layout.contents).unwrap()];
    let old = postcard::from_bytes::<Layout>(whole.strip_suffix(&*newer).unwrap()).unwrap();
    assert_eq!((old.legend.bulk.tables, old.is_fitted), (3, true));
    assert_eq!(postcard::to_stdvec(&old.legend.bulk).unwrap().len(), 5, "a legend cannot grow");

    let [plain, packed] = [&old, &layout].map(|layout| model.patch(layout, BlockId(0)));
    let is_packed = |patch: &Patch| patch.encode().windows(6).any(|bytes| bytes == b"PACKED");
    assert_eq!([&plain, &packed].map(is_packed), [false, true]);
    assert!(plain.stored_tile() == packed.stored_tile());
}
