//! What fences and tailored witnesses prove and what they refuse, on a chain of twelve unknowns cut into three blocks.

use std::{collections::BTreeMap, sync::Arc};

use freewheel_certificate::{
    Clearance, Criterion, Enclosure, Equations, Fence, Frozen, Residual, Side, Tally, Territory, Tolerance, Void,
};
use freewheel_model::{Hash, Layout, Slab, System};

/// `3 xᵢ + coupling · (xᵢ₋₁ + xᵢ₊₁) = bᵢ`, whose solution is all ones.
struct Chain(Vec<Equations>, Layout);

const SOLUTION: [f64; 12] = [1.0; 12];

fn part(x: &[f64], block: usize) -> Slab<f64> {
    x[4 * block..][..4].to_vec().into()
}

fn solution_off_by(row: usize, error: f64) -> [f64; 12] {
    std::array::from_fn(|at| if at == row { 1.0 + error } else { 1.0 })
}

impl Chain {
    fn new(coupling: f64) -> Self {
        let couplings = (1..12).flat_map(|i| [(i, i - 1, coupling), (i - 1, i, coupling)]);
        let entries = Vec::from_iter((0..12).map(|i| (i, i, 3.0)).chain(couplings));
        let rhs = (0..12).map(|i| 3.0 + coupling * if i % 11 == 0 { 1.0 } else { 2.0 }).collect();
        let owners = Vec::from_iter((0..12).map(|row| row / 4));
        let parts = System::from_triplets(&entries, rhs).unwrap().cut_by(&owners, 1).unwrap().parts().unwrap();
        let equations = parts.patches.into_iter().zip(parts.rhs).map(|(patch, rhs)| {
            let (patch_hash, rhs_hash) = (Hash::of(&patch.encode()), Hash::of(rhs.bytes()));
            Equations::new(&Territory::Anywhere, Arc::new(patch), patch_hash, rhs, rhs_hash)
        });
        Self(equations.collect(), parts.layout)
    }

    fn tally(&self, x: &[f64], pose: impl Fn(usize, &Equations) -> Equations) -> Tally {
        let frozen = Vec::from_iter((0..3).map(|block| Frozen::new(pose(block, &self.0[block]), part(x, block))));
        let mut sum = Tally::default();
        for (block, own) in frozen.iter().enumerate() {
            let border = |from: usize| frozen[from].borders().find(|(to, _)| to.index() == block).unwrap().1;
            let borders = BTreeMap::from_iter(own.adjacent().map(|from| (from, border(from.index()))));
            sum.merge(&own.tally(&borders).unwrap()).unwrap();
        }
        sum
    }

    fn pinned(&self, centre: &[f64]) -> [Vec<Hash>; 3] {
        let (rows, rhs) = self.0.iter().map(|block| (block.patch_hash, block.rhs_hash)).unzip();
        [rows, rhs, (0..3).map(|block| Hash::of(part(centre, block).bytes())).collect()]
    }

    fn residual(&self, x: &[f64]) -> Residual {
        let [rows, rhs, _] = self.pinned(x);
        self.tally(x, |_, equations| equations.clone()).residual(&self.1, &rows, &rhs).unwrap()
    }

    /// Of a vector that is `level` everywhere.
    fn fence(&self, side: Side, level: f64, centre: &[f64]) -> Option<Clearance> {
        let (fence, [rows, rhs, hashes]) = (Fence { side, shift: 0.01 }, self.pinned(centre));
        let tally = self.tally(&[level; 12], |block, equations| equations.shifted(fence, part(centre, block)));
        tally.fence(&self.1, fence, [&rows, &rhs, &hashes]).unwrap().1
    }

    fn tailored(&self, v: &[f64], used: &[f64], pinned: &[f64]) -> Result<Option<Enclosure>, Void> {
        let (unit, [rows, rhs, hashes]) = (0.001, self.pinned(pinned));
        let tally = self.tally(v, |block, equations| equations.tailored(part(used, block), unit));
        Ok(tally.tailored(&self.1, unit, [&rows, &rhs, &hashes])?.1)
    }
}

#[test]
fn two_fences_bound_the_error_of_their_centre_and_of_no_other_vector() {
    let (chain, centre) = (Chain::new(-1.0), solution_off_by(4, 0.05));
    let [below, above] =
        [(Side::Below, 0.9), (Side::Above, 1.1)].map(|(side, at)| chain.fence(side, at, &centre).unwrap());
    let enclosure = Enclosure::between(below, above);
    let criterion = Criterion { enclosure, ..Tolerance::of(None, None, None, None, Some(0.2)).into() };
    assert!((criterion.error_bound(&chain.residual(&centre)).unwrap() - 0.15).abs() < 1e-9);
    assert!(criterion.certify(chain.residual(&centre)).is_some());
    assert!(criterion.certify(chain.residual(&solution_off_by(4, 0.06))).is_none());

    assert_eq!(Enclosure::between(above, above), None);
    assert_eq!(Enclosure::between(chain.fence(Side::Below, 0.9, &SOLUTION).unwrap(), above), None);
}

#[test]
fn a_fence_must_be_beyond_both_the_centre_and_the_solution_by_more_than_rounding() {
    let chain = Chain::new(-1.0);
    assert!(chain.fence(Side::Above, 1.01, &solution_off_by(7, 0.02)).is_none());
    assert!(chain.fence(Side::Above, 0.99, &[0.98; 12]).is_none());
    assert!(chain.fence(Side::Above, 1.0 + 4.0 * f64::EPSILON, &SOLUTION).is_none());
    assert!(chain.fence(Side::Above, 1.0 + 1e-13, &SOLUTION).is_some());
}

#[test]
fn fences_prove_nothing_where_a_row_rises_with_its_neighbours() {
    let chain = Chain::new(1.0);
    let [below, above] =
        [(Side::Below, 0.9), (Side::Above, 1.1)].map(|(side, at)| chain.fence(side, at, &SOLUTION).unwrap());
    assert_eq!(Enclosure::between(below, above), None);
}

#[test]
fn a_witness_bounds_a_centre_only_if_it_was_tailored_to_it() {
    // The error is in a block's last row, so that the next block sees it only by its border.
    let (chain, centre) = (Chain::new(-1.0), solution_off_by(3, 0.05));
    let solve = |rhs: [f64; 12]| {
        let mut v = [0.0; 14];
        (0..200).flat_map(|_| 1..=12).for_each(|i| v[i] = (rhs[i - 1] + v[i - 1] + v[i + 1]) / 3.0);
        v[1..=12].to_vec()
    };
    let plain = solve([3.0; 12]);
    let tailored = solve([3.0, 3.0, 53.0, 153.0, 53.0, 3.0, 3.0, 3.0, 3.0, 3.0, 3.0, 3.0]);
    assert_eq!(chain.tailored(&plain, &centre, &centre), Ok(None));
    assert!((0.05..0.1).contains(&chain.tailored(&tailored, &centre, &centre).unwrap().unwrap().radius));
    assert_eq!(chain.tailored(&plain, &SOLUTION, &centre), Err(Void::WrongInput));
}
