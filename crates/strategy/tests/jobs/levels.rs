//! When a run is broken off to survey its water.

#[path = "../../../iteration/tests/rehearsal/stores.rs"]
mod stores;

use std::{collections::BTreeMap, sync::Arc};

use freewheel_certificate::{Equations, Frozen, Residual, Territory, Tolerance};
use freewheel_iteration::Method;
use freewheel_model::{Hash, Layout, Parts};
use freewheel_strategy::{Findings, Next, Purpose, Stage, Strategy};
use stores::Store;

use crate::job::Job;

/// A slope that is still dry, and far from its answer.
fn dry_slope() -> (Layout, Residual) {
    let store = Store::new(12, 1)
        .with("top", &[], |_| 30.0)
        .with("bottom", &["y", "x"], |[_, x, _]| x)
        .with("k", &[], |_| 10.0)
        .with("convertible", &[], |_| 1.0)
        .with("general_head", &["y", "x", "layer"], |[_, x, _]| if x == 0.0 { 5.0 } else { f64::NAN })
        .with("general_head_conductance", &[], |_| 100.0)
        .with("recharge", &[], |_| 1e-4);
    let (Parts { layout, mut patches, mut rhs }, hash) = (store.parts(1), Hash::of(b""));
    let (patch, rhs) = (Arc::new(patches.remove(0)), rhs.remove(0));
    let equations = Equations::new(&Territory::of(&layout, patch.block), patch, hash, rhs, hash);
    let tally = Frozen::new(equations.balancing_water(true), vec![4.0; 144].into()).tally(&BTreeMap::new()).unwrap();
    let residual = tally.residual(&layout, &[hash], &[hash]).unwrap();
    (layout, residual)
}

#[test]
fn a_first_snapshot_with_dry_cells_ends_the_run_only_if_that_has_had_its_sweeps() {
    let (layout, residual) = dry_slope();
    for (sweeps, is_surveyed) in [(30.0, false), (300.0, true)] {
        let (layout, tolerance) = (Arc::new(layout.clone()), Tolerance::relative(1e-8));
        let stage = Stage::solving_by(Method::NonlinearTiers);
        let strategy = Strategy::new(layout, Hash::default(), tolerance, None, Findings::default(), stage);
        let mut job = Job { strategy, snapshots: 0, rounds: 0, sweeps };
        let next = job.shows(residual, Purpose::Status);
        assert_eq!((next != Next::CarryOn, job.strategy.levelling().is_some()), (is_surveyed, is_surveyed));
    }
}
