//! Which dry cells cast doubt on a solution.

use freewheel_model::kind::{
    HigherRoot, Kind, Row,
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
