//! The residual of a row with very many entries, such as a constraint on a sum.
//!
//! The usual bound on rounding grows with a row's length, so one such row may be all of it. Half of that bound is for our own
//! additions, which are compensated here. The rest is for whoever checks, in any order, and has to stay.

/// From this many entries on, a row is worth the extra work.
pub(crate) const LONG: usize = 1000;

/// `rhs` less the `products`, and the bound on its rounding.
pub(crate) fn residual(rhs: f64, products: impl ExactSizeIterator<Item = f64>, underflow: f64) -> (f64, f64) {
    const UNIT: f64 = f64::EPSILON / 2.0;
    let (count, mut sum, mut lost, mut magnitude) = (products.len() as f64, rhs, 0.0, rhs.abs());
    // Sum2 of Ogita, Rump and Oishi (2005), which loses at most u |r| + (k u)² m, where m is the magnitude.
    for product in products {
        let next = sum - product;
        let taken = next - sum;
        lost += (sum - (next - taken)) - (product + taken);
        (sum, magnitude) = (next, magnitude + product.abs());
    }
    let residual = sum + lost;
    // As in `linear_rounding`, no partial sum exceeds (m + |r|)/2. So each of a checker's k additions loses at most half a unit
    // in the last place of that. The products lose u m for us, and again for the checker. With k under 2³², the factors of
    // 1.001 cover the higher orders.
    let largest_sum = 1.001 * (magnitude + residual.abs()) / 2.0;
    let power_of_two = f64::from_bits(largest_sum.to_bits() >> 52 << 52);
    (residual, 1.001 * UNIT * (count * power_of_two + 4.0 * largest_sum) + (count + 1.0) * underflow)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each addition of the worst order loses nearly half a unit in its last place, and all lose it the same way.
    #[test]
    fn the_bound_covers_the_worst_order_and_little_more() {
        let small = 0.99 * f64::EPSILON / 2.0;
        let products = [vec![1.0], vec![small; 10_000], vec![-1.0]].concat();
        let (found, rounding) = residual(0.0, products.iter().copied(), 0.0);
        assert!((found / (-10_000.0 * small) - 1.0).abs() < 1e-9);
        let by_a_checker = -products.iter().sum::<f64>();
        assert!((0.98 * rounding..rounding).contains(&(by_a_checker - found).abs()));
    }
}
