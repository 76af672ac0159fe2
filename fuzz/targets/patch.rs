//! Stored patches. One that is accepted must be safe to index, and must have only one stored form.
#![no_main]

use std::sync::LazyLock;

use freewheel_model::{Gallery, Layout, Parts, Patch, SiteShare};

static VALID: LazyLock<[Parts; 5]> = LazyLock::new(|| {
    let (model, sites) = (Gallery::Cube { side: 3, seed: 1, night: 0 }, SiteShare::equal(["a"]));
    let tiles = model.parts(&Layout { overlap: 1, ..model.layout(&sites, Some(3)).unwrap() });
    let owners: Vec<_> = (0..27).map(|row| row / 7).collect();
    let others =
        ["wetland:side=2", "fishery:side=3,horizon=10", "ragged:side=4"].map(|name| name.parse::<Gallery>().unwrap());
    let [wetland, fishery, ragged] = others.map(|model| model.parts(&model.layout(&sites, Some(2)).unwrap()));
    [tiles, model.system(1).unwrap().cut_by(&owners, 1).unwrap().parts().unwrap(), wetland, fishery, ragged]
});

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<(u16, u8)>, &[u8])| {
    let Parts { layout, patches, .. } = &VALID[usize::from(input.0) % VALID.len()];
    for bytes in [freewheel_fuzz::edited(&patches[0].encode(), &input.1), [b"FWPATCH\x01", input.2].concat()] {
        let Ok(patch) = Patch::decode(bytes.clone().into()) else { continue };
        assert_eq!(patch.encode_with_annex(Patch::annex(&bytes.clone().into()).as_deref().unwrap_or(&[])), bytes);
        let lists = patch.neighbours.iter().flat_map(|neighbour| neighbour.imports.iter().chain(&neighbour.exports));
        let columns = (0..patch.stored_rows()).flat_map(|point| patch.row(point).0);
        assert!(lists.flat_map(|list| list.iter()).chain(columns).all(|&point| (point as usize) < patch.ids.len()));
        let _ = patch.fits(layout);
        freewheel_fuzz::evaluate(&patch);
    }
});
