//! Guessing a time step's heads from those of the steps before.
//!
//! Most heads change smoothly, and a cubic foretells them to a few digits more than a line. But for some days after a drain has switched
//! or the stresses have changed, it is far worse. So each cell has its own order: it sums its backward differences for as long as they shrink.

use freewheel_model::Slab;
use multiversion::multiversion;

/// The first, second and third backward differences of a block's heads, as far as it has seen enough steps.
#[derive(Default)]
pub struct Trend {
    /// Those that are not known yet are NaN.
    differences: [Vec<f32>; 3],
}

impl Trend {
    /// Takes the heads of one more step and of the step `before` it, and guesses the next.
    pub fn extend(&mut self, heads: &[f64], before: &[f64]) -> Slab<f64> {
        self.differences.iter_mut().for_each(|it| it.resize(heads.len(), f32::NAN));
        let [first, second, third] = &mut self.differences;
        let mut guess = heads.to_vec();
        extend(&mut guess, before, first, second, third);
        guess.into()
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn extend(heads: &mut [f64], before: &[f64], first: &mut [f32], second: &mut [f32], third: &mut [f32]) {
    for ((head, before), ((first, second), third)) in
        heads.iter_mut().zip(before).zip(first.iter_mut().zip(second).zip(third))
    {
        let change = *head - before;
        let a = change as f32;
        let b = a - *first;
        let c = b - *second;
        let d = c - *third;
        (*first, *second, *third) = (a, b, c);
        let if_under = |term: f32, last: f32, rest: f32| if term.abs() < last.abs() { term + rest } else { 0.0 };
        *head += change + f64::from(if_under(b, a, if_under(c, b, if_under(d, c, 0.0))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn last_guess(heads: impl Fn(f64) -> f64) -> f64 {
        let mut trend = Trend::default();
        (1..=6).map(f64::from).map(|day| trend.extend(&[heads(day)], &[heads(day - 1.0)])[0]).fold(0.0, |_, it| it)
    }

    #[test]
    fn a_smooth_head_is_foretold_far_better_than_by_a_line() {
        let heads = |day: f64| 100.0 + (-day / 20.0).exp();
        assert!((last_guess(heads) - heads(7.0)).abs() < 1e-2 * (2.0 * heads(6.0) - heads(5.0) - heads(7.0)).abs());
    }

    #[test]
    fn a_head_that_has_just_turned_goes_on_in_a_line() {
        assert_eq!(last_guess(|day| (day - 5.0).abs()), 2.0);
    }
}
