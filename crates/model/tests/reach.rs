//! Within its reach, a cell's outflow never rises with its neighbour's head, and never jumps.

use freewheel_model::kind::{
    Kind, Row,
    groundwater::{Beyond, Extent, Fall, Groundwater, Term, Upper},
};
use proptest::prelude::*;

fn extents() -> impl Strategy<Value = Extent> {
    (-3.0..1.0, 0.5..5.0, any::<bool>()).prop_map(|(bottom, thickness, seals)| Extent { bottom, thickness, seals })
}

fn terms() -> impl Strategy<Value = Term> {
    let beyond = Beyond::Entry(1);
    prop_oneof![
        (extents(), 0.01..1.0, 0.01..9.0, 0.0..1.0).prop_map(move |(extent, near, far, wall)| Term::Face {
            beyond,
            extent,
            near,
            far,
            wall
        }),
        extents().prop_map(move |extent| Term::Upstream { beyond, extent, conductance: 1.0 }),
        (any::<bool>(), -1.0..1.0, -1.0..1.0).prop_map(move |(is_upper, top, lip)| {
            let upper = Upper::Confined { thickness_below: 0.0 };
            Term::Fall { beyond, is_upper, fall: Fall { conductance: 1.0, top, lip, upper } }
        }),
    ]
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
        let [own, other] = if is_upper { [heads[0], 0.0] } else { [0.0, heads[1]] };
        let across_top = if is_upper { outflow([own, other - 1e-9]) } else { outflow([own - 1e-9, other]) };
        prop_assert!(gap > 0.0 || (outflow([own, other]) - across_top).abs() < 1e-8);
        let is_dry = if is_upper { dries && heads[0] < 0.0 } else { heads[0] < -2.0 };
        prop_assert!(!is_dry || outflow(heads) <= 0.0);
    }

    #[test]
    fn outflow_falls_smoothly_as_the_neighbour_rises(
        (own, term) in (extents(), terms()),
        heads in [-4.0..4.0, -4.0..4.0],
        moves in [-1.0..1.0, -1.0..1.0],
    ) {
        let mut numbers = Vec::new();
        [Term::Cell(own), term].into_iter().for_each(|term| term.write(&mut numbers));
        let row = Row { entries: &[1.0, -1.0], own: 0, terms: &numbers };
        let (reach, outflow) = (Groundwater.reach(row, &heads).min(9.0), |x: [f64; 2]| Groundwater.value(row, &x));
        let [here, there]: [f64; 2] = std::array::from_fn(|at| heads[at] + moves[at] * reach);

        let levels = Vec::from_iter((-50..=50).map(|step| heads[1] + f64::from(step) / 50.1 * reach));
        for pair in levels.windows(2) {
            prop_assert!((outflow([here, pair[1]]) - outflow([here, pair[0]])).least() <= 0.0);
        }
        if let Term::Fall { .. } = term {
            let change = (outflow([here, there]) - outflow(heads)).least_size();
            let [by_own, by_other] = [here - heads[0], there - heads[1]];
            // It is linear throughout, in both heads or in one.
            prop_assert!([by_own, by_other, by_own - by_other].iter().any(|linear| (change - linear.abs()).abs() < 1e-9));
        }
    }
}
