//! Blocks that are each sound, but are not the parts of one system, have no residual.

mod trial;

use freewheel_certificate::{Miscut, Void};
use freewheel_model::{BlockId, BlockInfo, Layout, mix};

#[test]
fn two_blocks_that_own_the_same_row_have_no_residual() {
    let info = BlockInfo { site: 0, rows: 1, cost: 1, span: 0..1, tile: None };
    let layout = Layout { unknowns: 2, sites: vec!["a".into()], blocks: vec![info; 2], ..Layout::default() };
    let patches = [0, 1].map(|block| trial::diagonal(BlockId(block), vec![0]));
    assert!(layout.validate().is_ok() && patches.iter().all(|patch| patch.fits(&layout).is_ok()));
    assert_eq!(trial::tally(&layout, &patches), Err(Void::Miscut(Miscut::Rows)));
}

/// How many of 4,000 random layouts were sound, and how many had each flaw.
fn census(trial: fn(&[u8]) -> Option<Result<(), Miscut>>) -> [usize; 3] {
    let bytes = |seed: u64| Vec::from_iter((0..256).map(|at| mix(seed << 8 | at) as u8));
    let found = Vec::from_iter((0..4_000).filter_map(|seed| trial(&bytes(seed))));
    [Ok(()), Err(Miscut::Rows), Err(Miscut::Halos)].map(|kind| found.iter().filter(|&&it| it == kind).count())
}

#[test]
fn a_cut_of_a_matrix_has_a_residual_exactly_when_it_is_one_system() {
    let counts = census(trial::of_a_matrix);
    assert!(counts.iter().all(|&count| count > 100), "too few of some kind: {counts:?}");
}

#[test]
fn tiles_may_leave_cells_out_but_may_not_share_them() {
    let [sound, shared, _] = census(trial::of_a_grid);
    assert!(sound > 100 && shared > 100, "too few of some kind: {sound} and {shared}");
}
