//! The bound on the rounding of one capped face, whose peak is found by a square root or by Newton's steps.

use dashu_ratio::RBig;
use freewheel_model::kind::{
    Row,
    groundwater::{Beyond, Extent, FaceRule, Term},
};
use freewheel_simulator::Dice;

use crate::{formulas::Equation, rational::exactly};

/// Two cells with anything from a film to a flood in them, on even ground or at a cliff, and their heads.
fn draw(dice: &mut Dice) -> ([Term; 2], [f64; 2]) {
    let (level, units) = (dice.pick(&[0.0, 20.0, 4000.0]), dice.pick(&[1.0, 1.0, 1e-100, 1e100]));
    let step = dice.pick(&[0.0, 1.0, -1.0]) * dice.scale(1e-3, 1e3);
    let [own, extent] = [level, level + step].map(|bottom| Extent::new(bottom, dice.scale(0.01, 1e3)));
    let [near, far, wall] = [0.95, 0.95, 0.5].map(|it| f64::from(dice.chance(it)) * units * dice.scale(1e-6, 1e6));
    let far = if near == 0.0 { units } else { far };
    let heads = [own, extent].map(|cell| {
        let parts = [0.0, 1e-14, 1.0, dice.scale(1e-16, 1.0), dice.between(-1.0, 2.0), dice.between(0.0, 1.0)];
        cell.bottom + cell.thickness * dice.pick(&parts)
    });
    ([Term::Cell(own), Term::Face { beyond: Beyond::Entry(1), extent, near, far, wall }], heads)
}

#[test]
fn a_faces_flow_is_within_its_bound_of_the_exact_peak_and_that_bound_is_close() {
    let (mut dice, mut capped) = (Dice::new(1), [0; 2]);
    for _ in 0..6000 {
        let ((terms, mut heads), mut numbers) = (draw(&mut dice), Vec::new());
        terms.iter().for_each(|term| term.write(&mut numbers));
        let row = Row { entries: &[1.0, -1.0], own: 0, terms: &numbers };
        let is_capped =
            |x: [f64; 2]| terms[1].flow(row, &x).out.value() != FaceRule::Uncapped.kind().value(row, &x).value();
        // Some capped faces are moved to the very float at which the cap sets in.
        if is_capped(heads) && heads[0] > heads[1] && dice.chance(0.6) {
            let mut free = heads[0];
            for _ in 0..120 {
                let middle = free.midpoint(heads[1]);
                *if is_capped([heads[0], middle]) { &mut heads[1] } else { &mut free } = middle;
            }
            heads[1] = dice.pick(&[heads[1], free]);
        }
        let (found, x, zero) = (terms[1].flow(row, &heads).out, heads.map(exactly), RBig::ZERO);
        let exact = Equation { terms: &numbers, entries: vec![&zero; 2], x: x.iter().collect(), own: 0 };
        let error = exact.value("groundwater") - exactly(found.value());
        assert!(error.sqr() <= exactly(found.error()).sqr(), "{terms:?} at {heads:?}: {found:?}");

        // Where the water is deep enough for its own rounding not to count, the peak costs a few more roundings.
        let (high, size) =
            (heads[0].max(heads[1]), heads[0].abs() + heads[1].abs() + numbers[1].abs() + numbers[11].abs());
        let depth = high - numbers[1].max(numbers[11]);
        if is_capped(heads) && depth > 1e-6 {
            assert!(
                found.error() - FaceRule::Uncapped.kind().value(row, &heads).error()
                    <= 200.0 * f64::EPSILON * (1.0 + size / depth) * found.value().abs(),
                "{terms:?} at {heads:?}: {found:?}"
            );
            capped[usize::from(numbers[15] > 0.0)] += 1;
        }
    }
    assert!(capped.iter().all(|&count| count > 300), "capped with no barrier, and with one: {capped:?}");
}
