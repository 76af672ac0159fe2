//! What the fuzz targets share.

use freewheel_model::{Cutting, Patch, SiteShare, System};

/// Reads a matrix file. Whatever is accepted must also cut into patches that pass their own checks.
pub fn read_and_cut(file: Vec<u8>) {
    // The error about an empty right-hand side says how long one should be.
    let zeros = |length: &str| format!("%%MatrixMarket matrix coordinate real general\n{length} 1 0\n");
    let read = |length: &str| System::from_bytes(file.clone().into(), Some(zeros(length).into()), 1);
    let system = read("0").or_else(|error| read(rows_named_in(&error.to_string()).ok_or(())?).map_err(drop));
    let _ = System::from_bytes(file.clone().into(), None, 1);
    system.iter().for_each(cut_and_evaluate);
}

pub fn cut_and_evaluate(system: &System) {
    let cutting = Cutting { sites: SiteShare::equal(["a", "b"]), blocks: Some(3), threads: 1, ..Cutting::default() };
    let input = system.cut(&cutting).expect("any system can be cut");
    for block in input.layout().block_ids() {
        let patch = input.patch(block).expect("the block is small");
        Patch::decode(patch.encode()).and_then(|patch| patch.fits(input.layout())).expect("the patch is sound");
        assert_eq!(input.rhs(block).len(), patch.stored_rows());
        evaluate(&patch);
    }
}

/// Does with each nonlinear row what the methods would.
pub fn evaluate(patch: &Patch) {
    for (kind, row) in (0..patch.stored_rows()).filter_map(|point| patch.nonlinear_row(point)) {
        let (x, mut room) = (vec![kind.start(row); row.entries.len()], vec![0.0; row.entries.len()]);
        kind.slopes(row, &x, &mut room);
        std::hint::black_box((kind.value(row, &x), kind.margin(row), kind.relax(row, 1.0, &x, &mut room)));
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

/// Edited, and perhaps cut to a length.
pub fn damaged(valid: &[u8], edits: &[(u16, u8)], length: Option<u16>) -> Vec<u8> {
    let mut bytes = edited(valid, edits);
    bytes.truncate(length.map_or(valid.len(), usize::from));
    bytes
}
