//! The pieces of a result, and the geometry of its grid, as they travel between workers and to a client.
#![no_main]

use freewheel_layered::results::{Geometry, Piece, Variable, WellFlows};
use freewheel_model::{Grid, Tile};

libfuzzer_sys::fuzz_target!(|input: (Vec<(u16, u8)>, &[u8])| {
    let (edits, bytes) = input;
    let (grid, window) = (Grid { rows: 2, columns: 2, layers: 1 }, Tile { rows: 0..2, columns: 0..2 });
    let valid = Piece::encode(&[Piece::of_cells(grid, &window, &[0, 3], [(Variable::Head, 0, &[1.0, 2.0][..])])]);
    assert!(Piece::decode(valid.clone()).is_some_and(|pieces| Piece::encode(&pieces) == valid));
    for damaged in [freewheel_fuzz::edited(&valid, &edits), [&valid[..8], bytes].concat()] {
        if let Some(pieces) = Piece::decode(damaged.into()) {
            WellFlows::of(&pieces);
            assert_eq!(Piece::decode(Piece::encode(&pieces)).map(|again| again.len()), Some(pieces.len()));
        }
    }
    if let Ok(geometry) = Geometry::decode(bytes) {
        Geometry::decode(&geometry.encode()).unwrap();
    }
});
