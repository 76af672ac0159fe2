//! A job's forcing, with its withdrawals and its variation of the rows. One that is accepted must be safe to solve with.
#![no_main]

use std::sync::LazyLock;

use bytes::Bytes;
use freewheel_model::{Gallery, Patch, SiteShare, StoredRhs, Variation};

static VALID: LazyLock<(Patch, [Bytes; 3])> = LazyLock::new(|| {
    let [stored, other] = [1, 2].map(|seed| {
        let model = Gallery::Wetland { side: 3, seed, night: 0 };
        model.patch(&model.layout(&SiteShare::equal(["a"]), Some(1)).unwrap(), freewheel_model::BlockId(0))
    });
    let values = Vec::from_iter((0..stored.stored_rows()).map(|row| (row % 3) as f64));
    let [varied, quickened] = [(&other, 1.0), (&stored, 2.0)].map(|(wanted, pace)| {
        StoredRhs::encode(&values, &wanted.pumps(), b"annex", Variation::between(&stored, wanted, pace).as_ref())
    });
    (stored, [varied, quickened, StoredRhs::encode_as_format_5(&values, b"annex")])
});

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<(u16, u8)>)| {
    let ((choice, edits), (stored, valid)) = (input, &*VALID);
    let forced = force(stored, freewheel_fuzz::edited(&valid[usize::from(choice) % valid.len()], &edits).into());
    assert!(forced.is_some() || !edits.is_empty(), "a sound forcing was refused");
    forced.iter().for_each(freewheel_fuzz::evaluate);
});

fn force(stored: &Patch, bytes: Bytes) -> Option<Patch> {
    let StoredRhs { values, pumps, variation, .. } = StoredRhs::decode(bytes, stored.stored_rows())?;
    let varied = variation.map_or_else(|| Ok(stored.clone()), |variation| stored.varied(&variation)).ok()?;
    assert!(values.len() == varied.stored_rows() && *varied.ids == *stored.ids);
    varied.loaded_with(&pumps.unwrap_or_default()).ok()
}
