//! Layouts from the wire. One that validates must be safe to make blocks from.
#![no_main]

use freewheel_model::{Gallery, Layout, SiteShare};

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<(u16, u8)>)| {
    let (ragged, mesh) =
        (Gallery::Ragged { side: 9, seed: 1, night: 0 }, Gallery::Mesh { side: 17, seed: 1, night: 0 });
    let model = &[Gallery::basin(5, 1), ragged, mesh][usize::from(input.0) % 3];
    let valid = postcard::to_stdvec(&model.layout(&SiteShare::equal(["a", "b"]), Some(4)).unwrap()).unwrap();
    let Ok(layout) = postcard::from_bytes::<Layout>(&freewheel_fuzz::edited(&valid, &input.1)) else { return };
    if layout.validate().and_then(|()| model.fits(&layout)).is_ok() {
        let block = layout.block_ids().last().expect("a valid layout has a block");
        assert_eq!(model.patch(&layout, block).stored_rows(), model.rhs(&layout, block).len());
    }
});
