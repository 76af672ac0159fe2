//! What the fuzz targets share.

use freewheel_model::{Cutting, Patch, SiteShare, System};

/// Reads a matrix file. Whatever is accepted must also cut into patches that pass their own checks.
pub fn read_and_cut(file: Vec<u8>) {
    // The error about an empty right-hand side says how long one should be.
    let zeros = |length: &str| format!("%%MatrixMarket matrix coordinate real general\n{length} 1 0\n");
    let read = |length: &str| System::from_bytes(file.clone().into(), Some(zeros(length).into()), 1);
    let system = read("0").or_else(|error| read(rows_named_in(&error.to_string()).ok_or(())?).map_err(drop));
    let _ = System::from_bytes(file.clone().into(), None, 1);
    let Ok(system) = system else { return };

    let cutting =
        Cutting { sites: SiteShare::equal(["a", "b"]), blocks: Some(3), overlap: None, workers: 1, threads: 1 };
    let input = system.cut(&cutting).expect("any system can be cut");
    for block in input.layout().block_ids() {
        let patch = input.patch(block).expect("the block is small");
        Patch::decode(patch.encode()).and_then(|patch| patch.fits(input.layout())).expect("the patch is sound");
        assert_eq!(input.rhs(block).len(), patch.stored_rows());
    }
}

fn rows_named_in(error: &str) -> Option<&str> {
    error.split_once("but the matrix has ")?.1.split(' ').next()
}

/// Overwrites some bytes of something valid, which reaches deeper than bytes made from nothing.
pub fn edited(valid: &[u8], edits: &[(u16, u8)]) -> Vec<u8> {
    let mut bytes = valid.to_vec();
    edits.iter().for_each(|&(at, byte)| bytes[usize::from(at) % valid.len()] = byte);
    bytes
}
