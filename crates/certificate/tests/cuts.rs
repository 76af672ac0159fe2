//! What a tally accepts and what it refuses, on a chain of twelve unknowns cut into three blocks.

use std::{collections::BTreeMap, sync::Arc};

use freewheel_certificate::{
    BadBorder, Certificate, CountedTwice, Criterion, Equations, Frozen, Residual, Tally, Territory, Tolerance, Void,
};
use freewheel_model::{
    BlockId, Entries, Gallery, Hash, Layout, Patch, SiteShare, Slab, System,
    groundwater::{Reservoir, Reservoirs},
};

const ROWS: usize = 12;

fn certify(residual: Residual, tolerance: Tolerance) -> Option<Certificate> {
    Criterion::from(tolerance).certify(residual)
}

/// `scale · (3 xᵢ − xᵢ₋₁ − xᵢ₊₁)`.
fn multiply(scale: f64, x: &[f64]) -> Vec<f64> {
    let at = |i: usize| x.get(i).copied().unwrap_or(0.0);
    (0..ROWS).map(|i| scale * (3.0 * x[i] - at(i.wrapping_sub(1)) - at(i + 1))).collect()
}

fn solution() -> Vec<f64> {
    (0..ROWS).map(|i| (i * i % 7) as f64 + 1.0).collect()
}

struct Chain(Vec<Equations>, Layout);

impl Chain {
    fn new(scale: f64, rhs: Vec<f64>) -> Self {
        let couplings = (1..ROWS as u32).flat_map(|i| [(i, i - 1, -scale), (i - 1, i, -scale)]);
        let entries: Vec<_> = (0..ROWS as u32).map(|i| (i, i, 3.0 * scale)).chain(couplings).collect();
        let owners: Vec<_> = (0..ROWS as u32).map(|row| row / 4).collect();
        let parts = System::from_triplets(&entries, rhs).unwrap().cut_by(&owners, 1).unwrap().parts().unwrap();
        let equations = parts.patches.into_iter().zip(parts.rhs).map(|(patch, rhs)| {
            let (patch_hash, rhs_hash) = (Hash::of(&patch.encode()), Hash::of(rhs.bytes()));
            Equations::new(&Territory::Anywhere, Arc::new(patch), patch_hash, rhs, rhs_hash)
        });
        Self(equations.collect(), parts.layout)
    }

    fn solvable(scale: f64) -> Self {
        Self::new(scale, multiply(scale, &solution()))
    }

    /// The tally of one block that has the values of `own`, and borders from neighbours that have those of `around`.
    fn tally(&self, block: usize, own: &[f64], around: &[f64]) -> Tally {
        let freeze = |block: usize, x: &[f64]| Frozen::new(self.0[block].clone(), x[4 * block..][..4].to_vec().into());
        let border = |from: BlockId| {
            let (_, values) = freeze(from.index(), around).borders().find(|(to, _)| to.index() == block).unwrap();
            (from, values)
        };
        let frozen = freeze(block, own);
        frozen.tally(&frozen.adjacent().map(border).collect()).unwrap()
    }

    fn sum(&self, tallies: impl IntoIterator<Item = Tally>) -> Result<Residual, Void> {
        let mut sum = Tally::default();
        tallies.into_iter().for_each(|tally| sum.merge(&tally).unwrap());
        let (rows, rhs): (Vec<_>, Vec<_>) = self.0.iter().map(|block| (block.patch_hash, block.rhs_hash)).unzip();
        sum.residual(&self.1, &rows, &rhs)
    }

    fn residual(&self, x: &[f64]) -> Residual {
        self.sum((0..3).map(|block| self.tally(block, x, x))).unwrap()
    }
}

fn solution_off_by(row: usize, error: f64) -> Vec<f64> {
    let mut x = solution();
    x[row] += error;
    x
}

#[test]
fn a_time_step_is_certified_only_from_the_very_heads_that_were_pinned() {
    const CAPACITY: f64 = 0.5;
    let (x, past) = (solution(), Vec::from_iter((0..ROWS).map(|i| i as f64)));
    let chain = Chain::new(1.0, multiply(1.0, &x).iter().zip(&past).map(|(b, head)| b - CAPACITY * head).collect());
    let blobs = |heads: &[f64]| Vec::from_iter(heads.chunks(4).map(|own| Slab::from(own.to_vec()).bytes().clone()));
    let residual_after = |used: &[f64]| {
        let step = chain.0.iter().zip(blobs(used)).map(|(block, heads)| {
            let (mut reservoirs, hash) = (Reservoirs::default(), Hash::of(&heads));
            block.rhs.iter().for_each(|_| reservoirs.push(Reservoir { elastic: CAPACITY, water_table: None }));
            block.clone().after(&block.patch.encode_with_annex(&reservoirs.annex()), heads, hash, false).unwrap()
        });
        let (step, mut sum) = (Chain(step.collect(), chain.1.clone()), Tally::default());
        (0..3).for_each(|block| sum.merge(&step.tally(block, &x, &x)).unwrap());
        let (rows, forcing): (Vec<_>, Vec<_>) = chain.0.iter().map(|block| (block.patch_hash, block.rhs_hash)).unzip();
        let pinned = Vec::from_iter(blobs(&past).iter().map(|heads| Hash::of(heads)));
        sum.residual(&chain.1, &rows, &Equations::rhs_hashes(&forcing, Some(&pinned)))
    };
    assert_eq!(residual_after(&past).unwrap().norm, 0.0);

    let mut nearly = past.clone();
    nearly[5] = nearly[5].next_up();
    assert_eq!(residual_after(&nearly), Err(Void::WrongInput));
}

#[test]
fn the_residual_is_that_of_the_whole_vector() {
    // Row 4 is on a border, so its error shows in two blocks: as −1.5 in its own row, and +0.5 in each beside it.
    let residual = Chain::solvable(1.0).residual(&solution_off_by(4, 0.5));
    assert!((residual.norm - 2.75f64.sqrt()).abs() < 1e-14);
    assert_eq!((residual.rows, residual.worst_row, residual.worst_residual, residual.imbalance), (12, 4, -1.5, -0.5));
    assert_eq!(certify(residual, Tolerance::relative(1e-8)), None);
}

#[test]
fn a_solution_is_certified_and_a_near_miss_is_not_at_any_scale() {
    for scale in [1e-200, 1.0, 1e200] {
        let chain = Chain::solvable(scale);
        assert!(
            certify(chain.residual(&solution_off_by(7, 1e-9)), Tolerance::relative(1e-8)).is_some(),
            "at {scale:e}"
        );
        assert!(
            certify(chain.residual(&solution_off_by(7, 1e-6)), Tolerance::relative(1e-8)).is_none(),
            "at {scale:e}"
        );
    }
}

#[test]
fn blocks_that_each_see_a_zero_residual_in_different_vectors_make_a_void_snapshot() {
    // Block 0 has solved its rows exactly, against a value of row 4 that block 1 never froze.
    let chain = Chain::solvable(1.0);
    let mut stale = solution();
    [1.0, 3.0, 8.0, 21.0, 55.0].iter().enumerate().for_each(|(row, error)| stale[row] += error);
    let tallies = [
        chain.tally(0, &stale, &stale),
        chain.tally(1, &solution(), &solution()),
        chain.tally(2, &solution(), &solution()),
    ];
    assert_eq!(chain.sum(tallies), Err(Void::MixedBorders));
}

#[test]
fn every_block_is_counted_exactly_once() {
    let (chain, x) = (Chain::solvable(1.0), solution());
    assert_eq!(chain.sum([0, 2].map(|block| chain.tally(block, &x, &x))), Err(Void::Incomplete));
    assert_eq!(chain.tally(1, &x, &x).merge(&chain.tally(1, &x, &x)), Err(CountedTwice(BlockId(1))));
}

#[test]
fn a_block_that_used_another_right_hand_side_voids_the_snapshot() {
    let (chain, other, x) = (Chain::solvable(1.0), Chain::new(1.0, vec![1.0; ROWS]), solution());
    assert_eq!(
        chain.sum([chain.tally(0, &x, &x), other.tally(1, &x, &x), chain.tally(2, &x, &x)]),
        Err(Void::WrongInput)
    );
}

#[test]
fn a_missing_border_gives_no_tally() {
    let frozen = Frozen::new(Chain::solvable(1.0).0[0].clone(), vec![0.0; 4].into());
    assert_eq!(frozen.tally(&BTreeMap::new()), Err(BadBorder(BlockId(1))));
}

#[test]
fn what_is_not_a_number_is_never_certified() {
    let generous = Tolerance { relative: 0.5, absolute: f64::MAX, ..Tolerance::default() };
    for error in [f64::NAN, f64::INFINITY] {
        assert_eq!(certify(Chain::solvable(1.0).residual(&solution_off_by(5, error)), generous), None);
    }
}

#[test]
fn a_computed_residual_of_zero_does_not_meet_a_tolerance_below_rounding() {
    let residual = Chain::solvable(1.0).residual(&solution());
    assert_eq!(residual.norm, 0.0);
    assert_eq!(certify(residual, Tolerance::relative(1e-16)), None);
}

#[test]
fn zero_is_certified_for_a_right_hand_side_of_zero() {
    assert!(certify(Chain::new(1.0, vec![0.0; ROWS]).residual(&[0.0; ROWS]), Tolerance::relative(1e-8)).is_some());
}

#[test]
fn a_tile_of_stencils_tallies_to_the_bit_as_its_sparse_rows_do_and_is_not_expanded() {
    let model: Gallery = "ragged:side=30".parse().unwrap();
    let layout = model.layout(&SiteShare::equal(["a"]), Some(1)).unwrap();
    let (block, hash) = (BlockId(0), Hash::of(b""));
    let tile = model.patch(&layout, block);
    let [folded, sparse] = [true, false].map(|symmetric| {
        let patch = Arc::new(match symmetric {
            true => tile.with_values(tile.sparse().values.to_vec()),
            false => Patch { entries: Entries::Sparse(tile.sparse().clone()), ..tile.clone() },
        });
        let equations =
            Equations::new(&Territory::of(&layout, block), patch.clone(), hash, model.rhs(&layout, block), hash);
        let heads = (0..patch.own_rows()).map(|row| (row as f64).sin()).collect();
        let tally = Frozen::new(equations.balancing_water(true), heads).tally(&BTreeMap::new()).unwrap();
        assert_eq!(patch.entries.is_expanded(), !symmetric);
        tally.residual(&layout, &[hash], &[hash]).unwrap()
    });
    assert_eq!(folded, sparse);
}

#[test]
fn equations_inherit_no_proof_of_ownership_from_another_patch_or_territory() {
    let (model, sites) = ("ragged:side=30".parse::<Gallery>().unwrap(), SiteShare::equal(["a"]));
    let [whole, halves] = [1, 2].map(|blocks| model.layout(&sites, Some(blocks)).unwrap());
    let (block, hash) = (BlockId(0), Hash::of(b""));
    let [all, half] = [&whole, &halves].map(|layout| Arc::new(model.patch(layout, block)));
    let pose = |former, patch: &Arc<Patch>, layout| {
        let rhs = vec![1.0; patch.stored_rows()].into();
        Equations::succeeding(former, &Territory::of(layout, block), patch.clone(), hash, rhs, hash)
    };
    let is_one_system = |former| {
        let frozen = Frozen::new(pose(Some(former), &all, &whole), vec![0.0; all.own_rows()].into());
        frozen.tally(&BTreeMap::new()).unwrap().residual(&whole, &[hash], &[hash]).is_ok()
    };
    for (patch, layout) in [(&all, &whole), (&half, &whole), (&all, &halves)] {
        assert!(is_one_system(pose(None, patch, layout)));
    }
}
