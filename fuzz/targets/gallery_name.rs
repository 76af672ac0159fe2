//! Gallery models written as text.
#![no_main]

use freewheel_model::{Gallery, SiteShare};

libfuzzer_sys::fuzz_target!(|input: (u8, u16, &str)| {
    let (name, blocks, text) = input;
    let _ = text.parse::<Gallery>();
    let name = Gallery::NAMES[usize::from(name) % Gallery::NAMES.len()];
    let Ok(model) = format!("{name}:side={text}").parse::<Gallery>() else { return };
    assert_eq!(model.to_string().parse::<Gallery>().unwrap(), model);
    // Its columns are counted one by one, so a large one takes long.
    if matches!(model, Gallery::Ragged { side: 500.., .. }) {
        return;
    }
    if let Ok(layout) = model.layout(&SiteShare::equal(["a", "b", "c"]), Some(u32::from(blocks) % 500)) {
        layout.validate().and_then(|()| model.fits(&layout)).unwrap();
    }
});
