//! Layouts from the wire. One that validates must be safe to make blocks from.
#![no_main]

use freewheel_model::{Gallery, Layout, SiteShare};

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<(u16, u8)>)| {
    let model = if input.0 { Gallery::basin(5, 1) } else { Gallery::Mesh { side: 17, seed: 1, night: 0 } };
    let valid = postcard::to_stdvec(&model.layout(&SiteShare::equal(["a", "b"]), Some(4)).unwrap()).unwrap();
    let Ok(layout) = postcard::from_bytes::<Layout>(&freewheel_fuzz::edited(&valid, &input.1)) else { return };
    if layout.validate().and_then(|()| model.fits(&layout)).is_ok() {
        let block = layout.block_ids().last().expect("a valid layout has a block");
        assert_eq!(model.patch(&layout, block).stored_rows(), model.rhs(&layout, block).len());
    }
});
