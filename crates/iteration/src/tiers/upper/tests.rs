//! A middle block over one large child, whose links change.

use freewheel_model::BlockId;
use freewheel_numerics::Csr;

use super::{
    condensation::{Condensation, squared_norm},
    parts::Parts,
    solver::Solver,
    stall::{Spell, Stall},
    union::{Piece, Union, summed},
};
use crate::{
    hierarchy::{CoarsePart, CoarsePoint, Entries, Thirds},
    tiers::revision::Links,
};

const SIDE: u32 = 150;
const POINTS: usize = (SIDE * SIDE) as usize;
const ODD_POINT: u32 = 70 * SIDE + 70;

/// A grid in which the links of one point are scaled.
fn grid(scale: f64) -> Entries {
    grid_of(|i, j| if i == ODD_POINT || j == ODD_POINT { scale } else { 1.0 })
}

fn grid_of(conductance: impl Fn(u32, u32) -> f64) -> Entries {
    let links = (0..SIDE * SIDE).flat_map(|i| [(i, i + 1), (i, i + SIDE)]);
    let within = links.filter(|&(i, j)| j < SIDE * SIDE && (j % SIDE != 0 || j != i + 1));
    let entries = within.flat_map(|(i, j)| {
        let c = conductance(i, j);
        [(i, i, c), (j, j, c), (i, j, -c), (j, i, -c)]
    });
    entries.chain((0..SIDE).map(|i| (i, i, 1.0))).collect()
}

fn solver() -> Solver {
    let points = (0..POINTS as u64).map(|id| CoarsePoint { id, owner: BlockId(0) }).collect();
    let pieces = vec![Piece::new(CoarsePart { points, entries: grid(1.0) }).unwrap()];
    let a = Csr::clone(&pieces[0].matrix);
    let children = Parts::new(Union::of(&pieces), pieces, &a, true);
    let (condensation, sketch) = Condensation::new(a, vec![false; POINTS], true);
    Solver::new(children, condensation, &sketch, false, None)
}

/// Returns whether the solver built its levels again.
fn revise(solver: &mut Solver, scale: f64) -> bool {
    assert!(solver.children.revise(0, Links { entries: Some(grid(scale)), ..Links::default() }));
    solver.follow_links().is_some_and(|revision| revision.links().unwrap().entries.is_some())
}

/// The squared residual that is left after some shares from a child with these links.
fn left(solver: &mut Solver, scale: f64) -> f64 {
    let (a, mut residual) = (summed(POINTS, grid(scale).iter().copied()), vec![0.0; POINTS]);
    for _ in 0..12 {
        a.view().residual(&vec![1.0; POINTS], &solver.u, &mut residual);
        let of_child = Thirds::write(&residual, &solver.u, &vec![0.0; POINTS]);
        for _ in 0..3 {
            let (share, _) = solver.descend([of_child.clone().into()]);
            solver.ascend_within(&share, &solver.condensation.at_kept(&solver.u));
        }
    }
    squared_norm(&residual)
}

#[test]
fn links_that_grow_are_followed_without_building_again() {
    assert!(left(&mut solver(), 5.0) > 1.0, "the old matrix is too soft");
    let mut solver = solver();
    assert!(!revise(&mut solver, 5.0));
    let left = left(&mut solver, 5.0);
    assert!(left < 1e-6, "{left}");
}

#[test]
fn a_misfit_is_borne_until_it_creeps_and_the_tier_above_is_urged_only_if_that_goes_on() {
    let mut solver = solver();
    assert!(!revise(&mut solver, 1e-4));
    for urgency in 0..2 {
        solver.children.judge(Spell::CreepsAt(ODD_POINT));
        let told = solver.follow_links().unwrap().links().unwrap();
        assert_eq!((told.entries.is_some(), told.urgency), (true, Some(urgency)));
    }
    assert!(left(&mut solver, 1e-4) < 1e-6);
}

#[test]
fn only_values_that_hardly_slow_down_creep() {
    for (rate, creeps) in [(0.9_f64, true), (0.4, false)] {
        let mut stall = Stall::default();
        let verdicts = Vec::from_iter((0..12).filter_map(|round| stall.note(1, 1, &[1.0, 1.0 + rate.powi(round)])));
        assert!(!verdicts.is_empty() && verdicts.iter().all(|it| matches!(it, Spell::CreepsAt(1)) == creeps));
    }
}

/// The links of a small square range over a factor of a thousand, and `wetted` of ten are a hundred times stronger.
fn rough_link(wetted: u32, i: u32, j: u32) -> f64 {
    let dice = (i + 7 * j).wrapping_mul(0x9E37_79B9).rotate_left(13).wrapping_mul(0x85EB_CA6B) >> 16;
    let is_rough = (70..82).contains(&(i / SIDE)) && (70..82).contains(&(i % SIDE));
    if is_rough { 0.1_f64.powi((dice % 4) as i32) * if dice / 4 % 10 < wetted { 100.0 } else { 1.0 } } else { 1.0 }
}

#[test]
fn levels_on_which_the_cycles_diverge_are_built_again() {
    for is_told in [false, true] {
        let (mut solver, [dry, wet]) = (solver(), [0, 2].map(|it| grid_of(|i, j| rough_link(it, i, j))));
        assert!(solver.children.revise(0, Links { entries: Some(dry.clone()), ..Links::default() }));
        solver.children.judge(Spell::CreepsAt(ODD_POINT));
        solver.follow_links();
        solver.children.judge(Spell::Brisk);
        // A block sends its new matrix, and a middle block only the links that have grown.
        let grown = dry.iter().zip(&wet).filter(|(old, new)| old.0 < old.1 && new.2 < old.2);
        let added = grown.map(|(old, new)| (old.0, old.1, old.2 - new.2)).collect();
        let links = match is_told {
            true => Links { entries: Some(dry), added, ..Links::default() },
            false => Links { entries: Some(wet.clone()), ..Links::default() },
        };
        assert!(solver.children.revise(0, links));
        let (a, zeros, mut residual) = (summed(POINTS, wet.into_iter()), vec![0.0; POINTS], vec![0.0; POINTS]);
        for _ in 0..40 {
            solver.follow_links();
            a.view().residual(&vec![1.0; POINTS], &solver.u, &mut residual);
            let (share, _) = solver.descend([Thirds::write(&residual, &solver.u, &zeros).into()]);
            solver.ascend_within(&share, &solver.condensation.at_kept(&solver.u));
        }
        assert!(squared_norm(&residual) < 1e-12, "{}", squared_norm(&residual));
    }
}
