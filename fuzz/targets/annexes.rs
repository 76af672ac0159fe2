//! What is stored beside a block's rows: the annexes of earlier formats, and the list of its own rows.
#![no_main]

use std::sync::LazyLock;

use freewheel_layered::Intake;
use freewheel_model::{
    BlockId, Gallery, Hash, Patch, SiteShare, StoredRhs,
    groundwater::{InactiveRows, Reservoirs},
};
use freewheel_protocol::{BlobName, DatasetId, RowList};

static PATCH: LazyLock<Patch> = LazyLock::new(|| {
    let model = Gallery::Ragged { side: 5, seed: 1, night: 0 };
    model.patch(&model.layout(&SiteShare::equal(["a"]), Some(2)).unwrap(), BlockId(1))
});

libfuzzer_sys::fuzz_target!(|input: (Vec<(u16, u8)>, &[u8])| {
    let (edits, annex) = input;
    let (rows, ones) = (PATCH.encode_with_annex(annex), vec![1.0; PATCH.stored_rows()]);
    let _ = (Intake::of(&rows), InactiveRows::of(&rows, &StoredRhs::encode(&ones, &[], &[], None)));
    if let Some(reservoirs) = Reservoirs::of(&Patch::decode(rows.clone()).unwrap(), &rows) {
        let _ = reservoirs.hold(&ones).and_then(|held| reservoirs.rhs_after(&ones, &held));
    }

    let name = BlobName { dataset: DatasetId(1), block: PATCH.block, hash: Hash::of(&rows) };
    let (_, list) = RowList::blob_of(name, rows).unwrap();
    assert_eq!(*RowList::numbers(name.hash, &list).unwrap(), PATCH.ids[..PATCH.own_rows()]);
    let _ = RowList::numbers(name.hash, &freewheel_fuzz::edited(&list, &edits));
});
