//! The tiers on aggregates, in simulated time.

mod rehearsal;

use freewheel_iteration::{Method, UnitId};
use freewheel_model::{Cutting, Flow, Gallery, Parts, SiteShare, System};
use freewheel_numerics::Csr;
use rehearsal::{Fleet, Rehearsal, block, transport};

const FLEET: Fleet = Fleet {
    workers_a_site: 2,
    slowdown: 1.0,
    stall_s: 0.0,
    delay_s: 0.01,
    mbit_s: 200.0,
    row_s: Some(2e-6),
    times_upper: false,
};

/// A run on a gyre that is stopped when its residual is under 1e-5.
fn halfway(parts: &Parts) -> Rehearsal {
    let mut rehearsal = Rehearsal::new(parts, Method::FlowTiers, FLEET);
    assert!(rehearsal.solve(1e-5, 5.0).residual <= 1e-5);
    rehearsal
}

/// A ring of 3,000 cells, each fed by the one before, with `entries` added.
fn ring(entries: impl IntoIterator<Item = (u32, u32, f64)>) -> Parts {
    let upwind = (0..3000).flat_map(|i| [(i, i, 1.001), (i, (i + 2999) % 3000, -1.0)]);
    let a = Csr::from_triplets(3000, 3000, upwind.chain(entries));
    let system = System::from_csr(&a.starts, &a.columns, &a.values, (0..3000).map(|i| f64::from(i % 7)).collect());
    system.unwrap().cut(&Cutting { blocks: Some(3), overlap: Some(2), ..Cutting::default() }).unwrap().parts().unwrap()
}

#[test]
fn only_a_large_flow_starts_on_aggregates() {
    let first = |side, flow| {
        let gallery = Gallery::Transport { side, seed: 1, flow, night: 0 };
        Method::ladder(&gallery.layout(&SiteShare::equal(["here"]), None).unwrap())[0]
    };
    assert_eq!(first(1000, Flow::Gyre), Method::FlowTiers);
    assert_eq!([first(100, Flow::Gyre), first(1000, Flow::Seepage)], [Method::Tiers; 2]);
}

#[test]
fn every_flow_converges_with_any_overlap() {
    for (flow, overlap) in Flow::ALL.into_iter().zip([1, 8, 2, 4]) {
        let gallery = Gallery::Transport { side: 48, seed: 2, flow, night: 0 };
        let mut layout = gallery.layout(&SiteShare::equal(["north", "south"]), Some(8)).unwrap();
        layout.overlap = overlap;
        let outcome = Rehearsal::new(&gallery.parts(&layout), Method::FlowTiers, FLEET).solve(1e-10, 10.0);
        assert!(outcome.residual <= 1e-10, "{flow}: {outcome:?}");
    }
}

#[test]
fn a_gyre_is_solved_before_plain_relaxation_has_gained_two_digits() {
    let parts = transport(64, Flow::Gyre, 12);
    let tiers = Rehearsal::new(&parts, Method::FlowTiers, FLEET).solve(1e-8, 10.0);
    let plain = Rehearsal::new(&parts, Method::Plain, FLEET).solve(1e-8, tiers.seconds);
    assert!(tiers.residual <= 1e-8 && plain.residual > 1e-2, "{tiers:?} {plain:?}");
}

#[test]
fn a_good_guess_is_not_spoilt() {
    let parts = transport(48, Flow::Gyre, 6);
    let answer = halfway(&parts).values();
    let mut rehearsal = Rehearsal::new(&parts, Method::FlowTiers, FLEET);
    rehearsal.begin(parts.rhs.clone(), |block| Some(answer[block].clone()));
    assert!(rehearsal.worst_residual_over(0.6) < 1e-4);
    assert!(rehearsal.solve(1e-8, 5.0).residual <= 1e-8);
}

#[test]
fn blocks_and_tops_may_be_lost_or_silent() {
    let (parts, top) = (transport(48, Flow::Gyre, 6), UnitId { tier: 1, index: 1 });
    for units in [&[block(2)][..], &[top], &[block(2), block(3), top]] {
        let mut rehearsal = halfway(&parts);
        rehearsal.pause(units[0], 1.0);
        assert!(rehearsal.worst_residual_over(0.9) < 1e-2, "{units:?}");
        rehearsal.lose(units, 0.05);
        let outcome = rehearsal.solve(1e-8, 10.0);
        assert!(outcome.residual <= 1e-8, "{units:?}: {outcome:?}");
    }
}

#[test]
fn middle_blocks_take_aggregates_too() {
    let fleet = Fleet { workers_a_site: 8, ..FLEET };
    let mut rehearsal = Rehearsal::new(&transport(90, Flow::Meanders, 225), Method::FlowTiers, fleet);
    assert!(rehearsal.members.keys().any(|unit| unit.tier == 2));
    let outcome = rehearsal.solve(1e-8, 10.0);
    assert!(outcome.residual <= 1e-8, "{outcome:?}");
}

#[test]
fn inactive_cells_do_not_fill_the_top_but_a_push_is_refused() {
    let is_unsuited = |parts: Parts| {
        let mut rehearsal = Rehearsal::new(&parts, Method::FlowTiers, FLEET);
        let is_solved = rehearsal.solve(1e-8, 1.0).residual <= 1e-8;
        let is_unsuited = rehearsal.members.values().any(|member| member.is_unsuited);
        assert!(is_solved || is_unsuited);
        is_unsuited
    };
    assert!(!is_unsuited(ring((1..2000).map(|i| (i, i - 1, 1.0)))));
    assert!(is_unsuited(ring((1..2000).map(|i| (i - 1, i, 0.4)))));
}
