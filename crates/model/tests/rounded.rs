//! A rounded number's bound holds, by exact rational arithmetic, for any formula at any scale.

use freewheel_model::kind::Rounded;
use num_rational::BigRational;
use proptest::prelude::*;

/// A formula, worked out both ways. It has no exact value once it has divided by zero.
type Formula = (Rounded, Option<BigRational>);

fn numbers() -> impl Strategy<Value = f64> {
    let scaled = (-2.0..2.0, -320..300).prop_map(|(digits, power): (f64, i32)| digits * 10_f64.powi(power));
    // Near neighbours cancel.
    let near_one = (-4..4).prop_map(|steps| 1.0 + f64::from(steps) * f64::EPSILON);
    prop_oneof![3 => -3.0..3.0, 2 => scaled, 2 => near_one, 1 => Just(0.0)]
}

fn formulas() -> impl Strategy<Value = Formula> {
    let given = numbers().prop_map(|number| (Rounded::exact(number), BigRational::from_float(number)));
    given.prop_recursive(4, 24, 3, |part| {
        (0..7, part.clone(), part.clone(), part).prop_map(|(operation, (a, x), (b, y), (c, z))| {
            let both = x.zip(y);
            match operation {
                0 => (a + b, both.map(|(x, y)| x + y)),
                1 => (a - b, both.map(|(x, y)| x - y)),
                2 => (a * b, both.map(|(x, y)| x * y)),
                3 => (a / b, both.filter(|(_, y)| *y != BigRational::default()).map(|(x, y)| x / y)),
                4 => (a.max(b), both.map(|(x, y)| x.max(y))),
                5 => (a.min(b), both.map(|(x, y)| x.min(y))),
                _ => ([a, b, c].into_iter().sum(), both.zip(z).map(|((x, y), z)| x + y + z)),
            }
        })
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn the_exact_value_is_within_any_finite_bound((rounded, exact) in formulas()) {
        if let [Some(value), Some(error)] = [rounded.value(), rounded.error()].map(BigRational::from_float) {
            prop_assert!(exact.is_some_and(|exact| (&value - &error..=&value + &error).contains(&exact)));
        }
    }
}

#[test]
fn a_bound_is_a_few_units_of_the_terms_that_count() {
    let third = Rounded::exact(1.0) / 3.0;
    assert!((third * 3.0 - 1.0).error() <= 4.5 * f64::EPSILON);
    assert_eq!(third.max(third * -1e30), third);
    assert!(Rounded::exact(f64::NAN).max(1.0).error().is_nan());
}
