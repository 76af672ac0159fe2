//! A residual as if in twice the precision (Ogita, Rump and Oishi, 2005), for when its own rounding is most of it.
//!
//! Corrections from an ordinary residual leave `x` wandering by `A⁻¹` times that rounding. One vector's residual never
//! shows this. But where blocks overlap, each copy wanders its own way, and the vector that joins them has steps at its
//! seams. Corrections from this residual bring every copy to the same last digits.

use multiversion::multiversion;

use crate::CsrView;

/// `r = b − A x`, rounded once.
#[multiversion(targets("x86_64+fma"))]
pub fn compensated_residual(a: CsrView<'_>, b: &[f64], x: &[f64], r: &mut [f64]) {
    for (i, (r, &b)) in r.iter_mut().zip(b).enumerate() {
        let (mut sum, mut lost) = (b, 0.0);
        for (j, value) in a.entries(i) {
            let term = -value * x[j];
            let next = sum + term;
            let taken = next - sum;
            lost += (-value).mul_add(x[j], -term) + ((sum - (next - taken)) + (term - taken));
            sum = next;
        }
        *r = sum + lost;
    }
}
