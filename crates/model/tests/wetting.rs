//! Which dry cells cast doubt on a solution.

use freewheel_model::kind::{
    HigherRoot, Kind, Presumption, Row,
    groundwater::{Beyond, Extent, Groundwater, Term},
};

/// Of a cell from 0 to 35 m with two others beside it, which is tied far more firmly to a head of -140 m beneath it.
fn doubt_between(left: f64, right: f64) -> HigherRoot {
    let (extent, mut terms) = (Extent::new(0.0, 35.0), Vec::new());
    Term::Cell(extent).write(&mut terms);
    for entry in [1, 2] {
        Term::Face { beyond: Beyond::Entry(entry), extent, near: 0.1, far: 0.1, wall: 0.0 }.write(&mut terms);
    }
    let row = Row { entries: &[1350.0, -175.0, -175.0, -1000.0], own: 0, terms: &terms };
    Groundwater.higher_root(row, 0.0, &mut [-140.0, left, right, -140.0])
}

#[test]
fn a_dry_cell_with_water_on_every_side_is_likely_to_fill_with_the_rock_beneath_it() {
    assert!(doubt_between(10.0, 11.0) == HigherRoot::Likely);
    assert!(doubt_between(10.0, -145.0) == HigherRoot::Possible, "at the foot of a cliff");
    assert!(doubt_between(-1.0, -145.0) == HigherRoot::Absent);
}

#[test]
fn so_are_several_side_by_side_if_water_stands_at_the_rim_of_their_pit() {
    assert!(doubt_between(10.0, -100.0) == HigherRoot::Likely);
    assert!(doubt_between(10.0, -5.0) == HigherRoot::Likely);
    assert!(doubt_between(-1.0, -5.0) == HigherRoot::InAPit, "with no water at its rim");
    let (bottom, rim) = (doubt_between(-139.0, -100.0), doubt_between(10.0, -150.0));
    assert!((bottom, rim) == (HigherRoot::InAPit, HigherRoot::Possible) && bottom.join(rim) == HigherRoot::Likely);
    assert!(doubt_between(-139.0, -138.0) == HigherRoot::Absent, "a shallow dip");
}

#[test]
fn water_that_is_too_thin_for_a_trial_still_casts_doubt_on_a_pit() {
    assert!(doubt_between(0.05, 0.05) == HigherRoot::Likely);
    assert!(doubt_between(0.02, -5.0) == HigherRoot::Likely);
    assert!(doubt_between(0.05, -145.0) == HigherRoot::Possible, "on its rim");
}

/// Of a dry cell with water on all its `sides` but one, which a boundary with this `floor` drains to 5 m under its bottom.
fn presumed_of_a_drained_cell(sides: usize, floor: f64) -> Option<Presumption> {
    let (extent, mut terms) = (Extent::new(0.0, 350.0), Vec::new());
    Term::Cell(extent).write(&mut terms);
    Term::Boundary { conductance: 1000.0, stage: -5.0, floor, label: 0.0 }.write(&mut terms);
    for entry in 1..=sides {
        Term::Face { beyond: Beyond::Entry(entry), extent, near: 0.1, far: 0.1, wall: 0.0 }.write(&mut terms);
    }
    let row = Row { entries: &[4.0, -1.0, -1.0, -1.0, -1.0][..=sides], own: 0, terms: &terms };
    Groundwater.presumption(row, 0.0, &mut [-1.0, -2.0, 19.0, 19.0, 19.0][..=sides])
}

#[test]
fn only_the_sea_is_trusted_to_drain_a_cell_dry_beside_water() {
    let (drain, sea, doubted) = (-5.0, f64::NEG_INFINITY, Some(Presumption::BeyondTrial));
    assert_eq!(presumed_of_a_drained_cell(4, drain), doubted);
    assert_eq!(presumed_of_a_drained_cell(3, drain), doubted, "on the outline");
    assert_eq!(presumed_of_a_drained_cell(4, sea), doubted, "a general head inland");
    assert_ne!(presumed_of_a_drained_cell(3, sea), doubted);
}
