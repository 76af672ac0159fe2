//! A cell's outflow never rises with its neighbour's head, never falls with its own, and never jumps. So its reach has no end.

use freewheel_model::kind::{
    Kind, Row,
    groundwater::{Beyond, Extent, Fall, Groundwater, Term, Upper},
};
use proptest::prelude::*;

fn extents() -> impl Strategy<Value = Extent> {
    (-3.0..1.0, 0.5..5.0).prop_map(|(bottom, thickness)| Extent { bottom, thickness })
}

fn terms() -> impl Strategy<Value = Term> {
    let beyond = Beyond::Entry(1);
    prop_oneof![
        (extents(), 0.01..1.0, 0.01..9.0, prop_oneof![Just(0.0), 0.0..1.0, 1.0..1e4])
            .prop_map(move |(extent, near, far, wall)| Term::Face { beyond, extent, near, far, wall }),
        extents().prop_map(move |extent| Term::Upstream { beyond, extent, conductance: 1.0 }),
        (any::<bool>(), -1.0..1.0, -1.0..1.0).prop_map(move |(is_upper, top, lip)| {
            let upper = Upper::Confined { thickness_below: 0.0 };
            Term::Fall { beyond, is_upper, fall: Fall { conductance: 1.0, top, lip, upper } }
        }),
    ]
}

#[test]
fn a_fall_that_is_written_upside_down_jumps_and_so_has_no_reach() {
    let fall = Fall { conductance: 1.0, top: 0.0, lip: -3.0, upper: Upper::Confined { thickness_below: 2.0 } };
    let mut numbers = Vec::new();
    Term::Fall { beyond: Beyond::Entry(1), is_upper: true, fall }.write(&mut numbers);
    let row = Row { entries: &[1.0, -1.0], own: 0, terms: &numbers };
    assert_eq!([-3.0, -3.0 - 1e-9].map(|lower| Groundwater.value(row, &[-4.0, lower]).value()), [-1.0, 0.0]);
    assert_eq!(Groundwater.reach(row, &[-4.0, -3.0]), 0.0);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    /// Its slopes are bounded, so a jump would show as a change that is too large for the step.
    #[test]
    fn a_fall_that_fails_as_a_cell_dries_is_as_smooth_and_takes_nothing_from_a_dry_cell(
        (is_upper, dries) in any::<(bool, bool)>(),
        gap in prop_oneof![Just(0.0), 0.0..1.0],
        heads in [-4.0..4.0, -4.0..4.0],
    ) {
        let upper = if dries { Upper::Convertible } else { Upper::Confined { thickness_below: 2.0 } };
        let (fall, mut numbers) = (Fall { conductance: 1.0, top: 0.0, lip: gap, upper }, Vec::new());
        Term::Fall { beyond: Beyond::Entry(1), is_upper, fall }.write(&mut numbers);
        let row = Row { entries: &[1.0, -1.0], own: 0, terms: &numbers };
        let (reach, outflow) = (Groundwater.reach(row, &heads).min(4.0), |x: [f64; 2]| Groundwater.value(row, &x).value());
        for step in -50..50 {
            let [low, high] = [step, step + 1].map(|step| heads[1] + f64::from(step) / 50.1 * reach);
            prop_assert!(outflow([heads[0], high]) <= outflow([heads[0], low]) + 1e-12);
        }
        for switch in [fall.top, fall.lip] {
            let [own, other] = if is_upper { [heads[0], switch] } else { [switch, heads[1]] };
            let across = if is_upper { outflow([own, other - 1e-9]) } else { outflow([own - 1e-9, other]) };
            prop_assert!((outflow([own, other]) - across).abs() < 1e-8);
        }
        let is_dry = if is_upper { dries && heads[0] < 0.0 } else { heads[0] < -2.0 };
        prop_assert!(!is_dry || outflow(heads) <= 0.0);
    }

    #[test]
    fn outflow_falls_smoothly_as_the_neighbour_rises(
        (own, term) in (extents(), terms()),
        heads in [-4.0..4.0, -4.0..4.0],
    ) {
        let mut numbers = Vec::new();
        [Term::Cell(own), term].into_iter().for_each(|term| term.write(&mut numbers));
        let row = Row { entries: &[1.0, -1.0], own: 0, terms: &numbers };
        prop_assert_eq!(Groundwater.reach(row, &heads), f64::INFINITY);

        let (outflow, [here, there]) = (|x: [f64; 2]| Groundwater.value(row, &x), heads);
        for step in -200..200 {
            let [low, high] = [step, step + 1].map(|step| f64::from(step) / 30.0);
            let changes = [outflow([here, low]) - outflow([here, high]), outflow([high, there]) - outflow([low, there])];
            for change in changes {
                prop_assert!((-change).least() <= 0.0);
                prop_assert!(change.least() <= high - low + 1e-12 || !matches!(term, Term::Fall { .. }), "a fall jumps");
            }
        }

        let mut derivatives = [0.0; 2];
        Groundwater.derivatives(row, &heads, &mut derivatives);
        for (derivative, [by_own, by_other]) in derivatives.into_iter().zip([[1.0, 0.0], [0.0, 1.0]]) {
            let slope = |by: f64| (outflow([here + by * by_own, there + by * by_other]) - outflow(heads)).value() / by;
            prop_assert!([1e-9, -1e-9].iter().any(|&by| (slope(by) - derivative).abs() < 1e-2 * (0.1 + derivative.abs())));
        }
    }
}
