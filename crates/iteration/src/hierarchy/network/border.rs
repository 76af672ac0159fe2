//! Where a block meets its neighbours: the links that cross its border, its ring, and its part of the coarse matrix.
//!
//! Two neighbours each have their own values for both ends of a link between them, and so their own idea of the flow.
//! The tier above must see one flow, or water would not be conserved. That flow is a sum of a term from each block, so
//! neither needs the other's values to form its share.

use bytes::Bytes;
use freewheel_model::Slab;
use freewheel_numerics::{Csr, algebraic::thinned};

use super::{parcel::Parcel, used_overlap, used_rows};
use crate::hierarchy::{CoarsePart, CoarsePoint, descent::Descent, numbering::Numbering};

/// When coarse values move, the detail gives way, so the system is softer than its coarse matrix says. Other sites would
/// hear of that only a crossing later.
const SOFTENING: f64 = 0.9;

/// What a block has sent its neighbours.
pub(super) struct Offer {
    coarse_points: Vec<CoarsePoint>,
    parcels: Vec<Parcel>,
}

impl Offer {
    /// Also returns a message for each neighbour.
    pub fn new(descent: &Descent, parents: &[u32]) -> (Self, Vec<Bytes>) {
        let (patch, coarse_points) = (&descent.rows.patch, descent.coarse_points());
        let parcel = |shells: &[Slab<u32>]| {
            let points = shells[0].iter().chain(shells[used_overlap(patch)].iter());
            Parcel::new(descent, &coarse_points, points.map(|&point| parents[point as usize]).collect())
        };
        let parcels: Vec<_> = patch.neighbours.iter().map(|neighbour| parcel(&neighbour.exports)).collect();
        let message = |parcel| postcard::to_stdvec(parcel).expect("numbers can be written").into();
        let messages = parcels.iter().map(message).collect();
        (Self { coarse_points, parcels }, messages)
    }
}

/// A link from an own point to a neighbour's.
struct Crossing {
    points: [u32; 2],
    /// Their rows of [`Border::p`].
    rows: [u32; 2],
    conductance: f64,
}

pub(super) struct Border {
    /// The rows of `P` that have been sent or heard.
    pub p: Csr<f32>,
    /// For each neighbour, the rows of the own points on its ring.
    pub exports: Vec<Vec<u32>>,
    /// The row of each point of the ring.
    pub ring: Vec<u32>,
    crossings: Vec<Crossing>,
    /// The block's part of the coarse matrix.
    matrix: Csr,
}

impl Border {
    /// Takes in the neighbours' rows. `None` if a message is malformed.
    pub fn new(descent: &Descent, offer: Offer, heard: &[Bytes]) -> Option<(Self, CoarsePart)> {
        let (patch, a) = (&descent.rows.patch, used_rows(&descent.rows));
        let (own, overlap) = (patch.own_rows(), used_overlap(patch));
        let (mut numbering, mut p) = (Numbering::starting_with(offer.coarse_points), Csr::new(0));
        let (mut exports, mut ring, mut crossings) = (Vec::new(), vec![0; a.width - a.height()], Vec::new());
        let mut adjacent = vec![None; patch.within[1] as usize - own];
        (heard.len() == patch.neighbours.len()).then_some(())?;
        for ((neighbour, sent), message) in patch.neighbours.iter().zip(&offer.parcels).zip(heard) {
            let count = |shells: &[Slab<u32>]| shells[0].len() + shells[overlap].len();
            let mut own_rows = sent.unpack(count(&neighbour.exports), &mut numbering, &mut p)?;
            let parcel: Parcel = postcard::from_bytes(message).ok()?;
            let mut their_rows = parcel.unpack(count(&neighbour.imports), &mut numbering, &mut p)?.into_iter();
            let (next_to, on_ring) = (neighbour.imports[0].iter(), neighbour.imports[overlap].iter());
            next_to.clone().for_each(|&j| adjacent[j as usize - own] = their_rows.next());
            on_ring.zip(their_rows).for_each(|(&j, row)| ring[j as usize - a.height()] = row);
            exports.push(own_rows.split_off(neighbour.exports[0].len()));
            for (&i, row) in neighbour.exports[0].iter().zip(own_rows) {
                for (j, value) in a.entries(i as usize).filter(|&(j, _)| j >= own) {
                    let crossing = |other| Crossing { points: [i, j as u32], rows: [row, other], conductance: -value };
                    crossings.extend(adjacent[j - own].map(crossing));
                }
            }
            next_to.for_each(|&j| adjacent[j as usize - own] = None);
        }

        let points = numbering.points;
        p.width = points.len();
        let inner = descent.matrices.inner.as_ref().expect("there is a level");
        let mut inner = Csr { width: points.len(), ..inner.clone() };
        inner.starts.resize(points.len() + 1, inner.columns.len() as u32);
        // The block has no value of its own for a coarse point that its descent did not keep, and uses the parent's. That
        // drops out of the share only if the crossings that touch the point are in the matrix exactly as they are.
        // Otherwise the parent's answer comes back to it in the share, and the two can run away.
        let is_held =
            |crossing: &&Crossing| p.entries(crossing.rows[1] as usize).all(|(j, _)| j < descent.points.len());
        let (held, exact): (Vec<_>, Vec<_>) = crossings.iter().partition(is_held);
        let mut softened = thinned(inner.view().sum(half_the_crossings(&held, &p).view()).view());
        softened.values.iter_mut().for_each(|value| *value *= SOFTENING);
        let matrix = softened.view().sum(half_the_crossings(&exact, &p).view());
        let entries = (0..points.len()).flat_map(|i| matrix.entries(i).map(move |(j, v)| (i as u32, j as u32, v)));
        let coarse = CoarsePart { entries: entries.collect(), points };
        Some((Self { p, exports, ring, crossings, matrix }, coarse))
    }

    /// How many coarse points the block uses.
    pub fn coarse_points(&self) -> usize {
        self.matrix.height()
    }

    /// Each of the rows of `P` times some coarse values.
    pub fn interpolated(&self, coarse: &[f64]) -> Vec<f64> {
        (0..self.p.height()).map(|row| self.p.view().dot(row, coarse)).collect()
    }

    /// Turns the restricted residual of `x` on the own rows into the block's share. `smooth` is [`Self::interpolated`]
    /// from the `coarse` values that go with `x`.
    pub fn complete(&self, share: &mut [f64], x: &[f64], coarse: &[f64], smooth: &[f64]) {
        let mut gains = vec![0.0; self.p.height()];
        for &Crossing { points, rows, conductance } in &self.crossings {
            let ([here, there], rows) = (points.map(|point| x[point as usize]), rows.map(|row| row as usize));
            // The residual holds this block's own idea of the flow. In its place go `conductance (here − middle)` from this
            // block and the like from the neighbour, whose `middle`s cancel against the coarse matrix.
            let middle = 0.5 * (smooth[rows[0]] + smooth[rows[1]]);
            gains[rows[0]] += conductance * (middle - there);
            gains[rows[1]] += conductance * (here - middle);
        }
        self.p.view().add_transposed(&gains, share);
        share.iter_mut().enumerate().for_each(|(i, share)| *share += self.matrix.view().outflow(i, coarse));
    }
}

/// The crossings' part of the coarse matrix, halved, since the neighbours have them too. So each block's part is
/// symmetric and positive by itself.
fn half_the_crossings(crossings: &[&Crossing], p: &Csr<f32>) -> Csr {
    let entries = crossings.iter().flat_map(|&&Crossing { rows: [i, j], conductance, .. }| {
        let half = 0.5 * conductance;
        [(i, i, half), (j, j, half), (i, j, -half), (j, i, -half)]
    });
    let flows = Csr::from_triplets(p.height(), p.height(), entries).view().product(p.view());
    p.view().transpose().view().product(flows.view())
}
