//! A batch of rows gives the very numbers that each of its rows gives alone.

use std::array::from_fn;

use freewheel_model::{
    kind::{
        Kind, LANES, Lanes, Terms,
        groundwater::{Beyond, Extent, Fall, Groundwater, Term, Upper},
    },
    mix,
};

/// A cell with a term of every sort. It has a plain entry too, and two terms for one neighbour.
fn terms(mut draw: impl FnMut(f64, f64) -> f64, is_confined: bool, wall: f64) -> Vec<Term> {
    let mut extent = |is_confined| {
        let bottom = if is_confined { f64::NEG_INFINITY } else { draw(-3.0, 1.0) };
        Extent { bottom, thickness: draw(0.5, 5.0) }
    };
    let [own, first, second, third] = [false, is_confined, false, is_confined].map(&mut extent);
    let (stage, wall) = (draw(-1.0, 1.0), wall * draw(0.1, 1.0));
    let fall = Fall { conductance: 0.4, top: -0.2, lip: 0.1, upper: Upper::Convertible };
    vec![
        Term::Cell(own),
        Term::Face { beyond: Beyond::Entry(0), extent: first, near: draw(0.1, 1.0), far: draw(0.1, 9.0), wall },
        Term::Face { beyond: Beyond::Fixed(draw(-1.0, 1.0)), extent: second, near: 0.3, far: 0.7, wall },
        Term::Upstream { beyond: Beyond::Entry(2), extent: third, conductance: draw(0.1, 2.0) },
        Term::Fall { beyond: Beyond::Entry(2), is_upper: true, fall },
        Term::Boundary { conductance: draw(0.1, 9.0), stage, floor: stage - draw(0.1, 1.0), label: 3.0 },
        Term::Support { conductance: draw(0.1, 1.0), level: draw(-1.0, 2.0) },
        Term::Evapotranspiration { rate: draw(0.1, 1.0), surface: draw(0.0, 2.0), depth: draw(0.5, 2.0) },
        Term::Store { extent: own, elastic: draw(0.0, 0.1), pores: draw(0.1, 1.0), past: draw(0.0, 3.0) },
        Term::Well { rate: draw(0.1, 1.0) },
    ]
}

#[test]
fn groundwaters_batches_agree_with_its_rows_to_the_bit() {
    let mut dice = 0;
    let mut draw = |low: f64, high: f64| {
        dice += 1;
        low + (high - low) * (mix(dice) >> 11) as f64 / (1_u64 << 53) as f64
    };
    for trial in 0..400 {
        let all = Terms::tabulate(&Groundwater, LANES, |_, numbers| {
            let terms = terms(&mut draw, trial % 2 == 0, f64::from(trial % 3 == 0));
            terms.into_iter().for_each(|term| term.write(numbers));
        });
        let (all, mut room) = (all.folded(), Vec::new());
        let folded = all.folded_rows().unwrap();
        let rows = from_fn(|row| folded.find(row).unwrap());
        assert!(rows.iter().all(|&row| folded.form(row) == folded.form(rows[0])));

        let entries: [Lanes; 4] = from_fn(|_| from_fn(|_| draw(-2.0, -0.1)));
        let x: [Lanes; 4] = from_fn(|_| from_fn(|_| draw(-4.0, 5.0)));
        let (batch, mut slopes) = (folded.batch(&rows, &entries, 1, &mut room), [[f64::NAN; LANES]; 4]);
        let (values, leeways) =
            (Groundwater.linearise_batch(batch, &x, &mut slopes), Groundwater.leeways(batch, &x[1]));
        batch.for_each_row(|lane, row| {
            assert_eq!(row.terms, all.of(lane));
            let (x, mut alone) = (x.map(|x| x[lane]), [0.0; 4]);
            assert_eq!(values[lane], Groundwater.linearise(row, &x, &mut alone));
            assert_eq!(slopes.map(|slopes| slopes[lane]), alone);
            assert_eq!(leeways.start[lane]..leeways.end[lane], Groundwater.leeway(row, x[1]));
        });
    }
}
