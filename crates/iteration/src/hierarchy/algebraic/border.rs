//! The rows of `P` and `R` that neighbours need exactly, and a block's part of the coarse matrix.

use std::collections::BTreeMap;

use bytes::Bytes;
use freewheel_model::{Neighbour, Patch};
use freewheel_numerics::Csr;
use serde::{Deserialize, Serialize};

use crate::hierarchy::{CoarsePart, CoarsePoint, descent::Descent, numbering::Numbering};

/// Some rows, as they travel.
#[derive(Serialize, Deserialize)]
struct Parcel {
    points: Vec<CoarsePoint>,
    /// `R` for the sender's rows next to the receiver.
    adjacent: Vec<Vec<(u32, f64)>>,
    /// `P` for the sender's rows on the receiver's ring.
    ring: Vec<Vec<(u32, f64)>>,
    /// Without overlap, the receiver lacks the entries of A from the adjacent rows to its own: here they are, with each
    /// of its rows named by its place among those next to the sender.
    couplings: Vec<(u32, u32, f64)>,
}

pub(super) struct Border {
    /// The patch's coarse points, and after them any others that neighbours' rows interpolate from.
    pub points: Vec<CoarsePoint>,
    /// For each neighbour, `P` on the own rows that lie on its ring.
    pub exports: Vec<Csr>,
    /// `P` on the ring.
    pub ring: Csr,
    /// `R` on the points at distance 1.
    pub adjacent: Csr,
    /// A from those points to the own rows.
    pub couplings: Csr,
    /// `Rᵀ A[:, own] P[own]`.
    pub product: Csr,
}

impl Border {
    /// Also returns a message for each neighbour.
    pub fn new(descent: &Descent) -> (Self, Vec<Bytes>) {
        let patch = &descent.rows.patch;
        let points = descent.coarse_points();
        let (mut exports, mut messages) = (Vec::new(), Vec::new());
        for neighbour in &patch.neighbours {
            let adjacent = descent.restriction(&neighbour.exports[0]);
            let ring = descent.interpolation(&neighbour.exports[patch.overlap()]);
            let mut used = Numbering::default();
            let mut places = vec![None; points.len()];
            let mut place = |j: usize| *places[j].get_or_insert_with(|| used.of(points[j]));
            let mut pack = |p: &Csr| -> Vec<Vec<_>> {
                (0..p.height()).map(|i| p.entries(i).map(|(j, weight)| (place(j), weight)).collect()).collect()
            };
            let couplings = if patch.overlap() == 0 { couplings_to(neighbour, descent) } else { Vec::new() };
            let parcel = Parcel { adjacent: pack(&adjacent), ring: pack(&ring), couplings, points: used.points };
            messages.push(postcard::to_stdvec(&parcel).expect("numbers can be written").into());
            exports.push(ring);
        }
        let empty = || Csr::new(0);
        (Self { points, exports, ring: empty(), adjacent: empty(), couplings: empty(), product: empty() }, messages)
    }

    /// Takes in the neighbours' rows. `None` if a message is malformed.
    pub fn join(&mut self, descent: &Descent, heard: &[Bytes]) -> Option<()> {
        let patch: &Patch = &descent.rows.patch;
        let (own, stored, near) = (patch.own_rows(), patch.stored_rows(), patch.within[1] as usize);
        let mut numbering = Numbering::starting_with(std::mem::take(&mut self.points));
        let (mut adjacent, mut ring) = (vec![Vec::new(); near - own], vec![Vec::new(); patch.ids.len() - stored]);
        let mut couplings = Vec::new();
        (heard.len() == patch.neighbours.len()).then_some(())?;
        for (neighbour, message) in patch.neighbours.iter().zip(heard) {
            let parcel: Parcel = postcard::from_bytes(message).ok()?;
            let numbers: Vec<u32> = parcel.points.iter().map(|&point| numbering.of(point)).collect();
            let unpack = |rows: Vec<Vec<(u32, f64)>>, points: &[u32], first: usize, into: &mut [Vec<_>]| {
                (rows.len() == points.len()).then_some(())?;
                for (mut row, &point) in rows.into_iter().zip(points) {
                    row.iter_mut().try_for_each(|(j, _)| numbers.get(*j as usize).map(|&number| *j = number))?;
                    into[point as usize - first] = row;
                }
                Some(())
            };
            unpack(parcel.adjacent, &neighbour.imports[0], own, &mut adjacent)?;
            unpack(parcel.ring, &neighbour.imports[patch.overlap()], stored, &mut ring)?;
            for (i, j, value) in parcel.couplings {
                let (i, j) = (neighbour.imports[0].get(i as usize)?, neighbour.exports[0].get(j as usize)?);
                couplings.push((i - own as u32, *j, value));
            }
        }
        for i in own..near.min(stored) {
            let inward = descent.rows.view().entries(i).filter(|&(j, _)| j < own);
            couplings.extend(inward.map(|(j, value)| ((i - own) as u32, j as u32, value)));
        }
        self.points = numbering.points;
        self.adjacent = from_rows(self.points.len(), adjacent);
        self.ring = from_rows(self.points.len(), ring);
        self.couplings = Csr::from_triplets(near - own, own, couplings);
        self.product = self.multiply(descent);
        Some(())
    }

    /// To the product between own rows, adds that of what flows across the border.
    fn multiply(&self, descent: &Descent) -> Csr {
        let mut touched = self.couplings.columns.clone();
        touched.sort_unstable();
        touched.dedup();
        let place = |j: &u32| touched.partition_point(|point| point < j) as u32;
        let columns = self.couplings.columns.iter().map(place).collect();
        let couplings = Csr { width: touched.len(), columns, ..self.couplings.clone() };
        let flows = couplings.view().product(descent.interpolation(&touched).view());
        let across = self.adjacent.view().transpose().view().product(flows.view());

        let mut inner =
            Csr { width: descent.points.len(), ..descent.matrices.inner.clone().expect("there is a level") };
        inner.starts.resize(self.points.len() + 1, inner.columns.len() as u32);
        inner.view().sum(across.view())
    }

    pub fn coarse_part(&self) -> CoarsePart {
        CoarsePart { points: self.points.clone(), entries: triplets(&self.product).collect() }
    }
}

fn couplings_to(neighbour: &Neighbour, descent: &Descent) -> Vec<(u32, u32, f64)> {
    let places: BTreeMap<u32, u32> = neighbour.imports[0].iter().copied().zip(0..).collect();
    let mut couplings = Vec::new();
    for (&point, i) in neighbour.exports[0].iter().zip(0..) {
        let entries = descent.rows.view().entries(point as usize);
        couplings.extend(entries.filter_map(|(j, value)| Some((i, *places.get(&(j as u32))?, value))));
    }
    couplings
}

fn from_rows(width: usize, rows: Vec<Vec<(u32, f64)>>) -> Csr {
    let mut matrix = Csr::with_capacity(width, rows.len(), rows.iter().map(Vec::len).sum());
    for row in rows {
        row.into_iter().for_each(|(j, value)| matrix.push(j, value));
        matrix.end_row();
    }
    matrix
}

fn triplets(a: &Csr) -> impl Iterator<Item = (u32, u32, f64)> {
    (0..a.height()).flat_map(|i| a.entries(i).map(move |(j, value)| (i as u32, j as u32, value)))
}
