//! Within its reach, a cell's outflow never rises with its neighbour's head, and never jumps.

use freewheel_model::kind::{
    Kind, Row,
    groundwater::{Beyond, Extent, Groundwater, Term},
};
use proptest::prelude::*;

fn extents() -> impl Strategy<Value = Extent> {
    (-3.0..1.0, 0.5..5.0).prop_map(|(bottom, thickness)| Extent { bottom, thickness })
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
        (any::<bool>(), -1.0..1.0, -1.0..1.0).prop_map(move |(is_upper, top, lip)| Term::Fall {
            beyond,
            conductance: 1.0,
            is_upper,
            top,
            lip,
            dries: false
        }),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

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
