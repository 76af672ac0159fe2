//! The flows that lead to no other free cell, for estimates. They need no faces.

use freewheel_numerics::kind::Rounded;
use multiversion::multiversion;

use super::{
    BATCH, Batched, OuterTerms,
    band::{Band, Selection, Side},
};
use crate::tile::{Tile, Withdrawals};

impl Tile {
    /// The sum over the own cells of the square of what each gains at these heads, or at 0, besides the flows between free cells.
    /// `rhs` has a value for each own cell. What may be mere rounding is left out.
    pub fn squared_outer_flows(&self, withdrawals: &Withdrawals, rhs: &[f64], heads: Option<&[f64]>) -> f64 {
        let (mut terms, mut squares) = (Box::new(OuterTerms::new(self, withdrawals)), Batched::of(0.0));
        Band::for_each(self, rhs.len(), |band| {
            terms.enter(band);
            band.selections().for_each(|cells| add_squares(band, &cells, &mut terms, rhs, heads, &mut squares));
        });
        squares.iter().sum()
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn add_squares(
    band: &Band,
    cells: &Selection,
    terms: &mut OuterTerms,
    rhs: &[f64],
    x: Option<&[f64]>,
    squares: &mut Batched<f64>,
) {
    let (mut roles, mut points) = (Batched::of(0), Batched::of(0));
    cells.copy(&band.roles, Side::Here, &mut roles);
    cells.copy(&band.points, Side::Here, &mut points);
    terms.read(cells, &roles);
    let gather = |values: &[f64], to: &mut Batched<f64>| {
        to.iter_mut().zip(&points[..cells.len]).for_each(|(to, &point)| *to = values[point as usize]);
    };
    let (mut gains, mut errors) = (Batched::of(0.0), Batched::of(0.0));
    gather(rhs, &mut gains);
    if !terms.is_empty() {
        let mut heads = Batched::of(0.0);
        x.inspect(|x| gather(x, &mut heads));
        terms.for_each(
            #[inline(always)]
            |at, is_present, term| {
                let before = Rounded::within(gains[at], errors[at]);
                let after = before - term.outer_loss(terms.extents.at(at), heads[at]);
                let gain = if is_present { after } else { before };
                (gains[at], errors[at]) = (gain.value(), gain.error());
            },
        );
    }
    for at in 0..BATCH {
        squares[at] += Rounded::within(gains[at], errors[at]).least_size().powi(2);
    }
}
