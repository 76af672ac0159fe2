//! Lists of links, as text or as NumPy arrays. Any that is accepted must give a system to rank its pages.
#![no_main]

use freewheel_model::{Links, System};

libfuzzer_sys::fuzz_target!(|file: &[u8]| {
    let Ok(links) = Links::from_bytes(file.to_vec().into(), [None, Some(false), Some(true)][file.len() % 3], 1) else { return };
    if links.pages() < 1000 {
        freewheel_fuzz::cut_and_evaluate(&System::pagerank(&links, 0.85, None, 1).expect("any graph can be ranked"));
    }
});
