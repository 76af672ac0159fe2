//! The rows of a grid as the tile of an aquifer.

use freewheel_model::{BlockId, Cutting, Gallery, Patch, groundwater::tile::Rows};

#[test]
fn a_tile_has_the_rows_of_its_patch() {
    for name in ["basin:side=40", "wetland:side=40", "ragged:side=40"] {
        let model = name.parse::<Gallery>().unwrap();
        let layout = model.cut(&Cutting { blocks: Some(4), ..Cutting::default() }).unwrap();
        let stored = model.patch(&layout, BlockId(1));
        let patch = Patch::decode(stored.with_values(stored.sparse().values.to_vec()).encode()).unwrap();
        assert!(stored.stored_tile().is_some() && patch.stored_tile().is_none());
        let (tile, withdrawals) = patch.tile(layout.grid.unwrap()).expect(name);
        let (beside, count, mut points) = (tile.columns.beside(), tile.columns.len(), vec![0; tile.cells()]);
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
