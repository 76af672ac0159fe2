//! Multigrid by aggregation, on one matrix.

use freewheel_numerics::{Csr, aggregation::Aggregation};

const SIDE: u32 = 90;

/// Upwind transport toward the north-west of a square, whose cells are numbered in a scrambled order.
fn transport(dispersion: f64, unit: f64) -> Csr {
    let number = |row: u32, column: u32| (row * SIDE + column) * 4001 % (SIDE * SIDE);
    let mut entries = Vec::new();
    for (row, column) in (0..SIDE * SIDE).map(|i| (i / SIDE, i % SIDE)) {
        let (i, north, west) = (number(row, column), row.wrapping_sub(1), column.wrapping_sub(1));
        for (row, column, inflow) in
            [(row + 1, column, 1.0), (row, column + 1, 0.4), (north, column, 0.0), (row, west, 0.0)]
        {
            let pull = unit * (inflow + dispersion);
            entries.push((i, i, pull));
            entries.extend((row < SIDE && column < SIDE).then(|| (i, number(row, column), -pull)));
        }
    }
    Csr::from_triplets((SIDE * SIDE) as usize, (SIDE * SIDE) as usize, entries)
}

/// What is left of a residual after so many cycles.
fn reduction(a: &Csr, cycles: usize) -> f64 {
    let (b, mut x, mut r) = (vec![1.0; a.height()], vec![0.0; a.height()], vec![1.0; a.height()]);
    let mut aggregation = Aggregation::new(a.view(), a.height()).unwrap();
    for _ in 0..cycles {
        aggregation.correct(&r, 1.0, &mut x);
        a.view().residual(&b, &x, &mut r);
    }
    r.iter().fold(0.0, |most, r| r.abs().max(most))
}

#[test]
fn one_cycle_follows_a_pure_flow_to_its_end_in_any_numbering() {
    assert!(reduction(&transport(0.0, 1.0), 1) < 1e-3);
}

#[test]
fn cycles_reach_double_precision_in_any_units() {
    for unit in [1e-100, 1.0, 1e100] {
        assert!(reduction(&transport(0.05, unit), 15) < 1e-11, "in units of {unit:e}");
    }
}

#[test]
fn three_levels_gather_some_tens_of_rows_and_never_mix_own_rows_with_others() {
    let (a, own) =
        (Csr::from_triplets(4000, 4000, (0..4000).flat_map(|i| [(i, i, 1.1), ((i + 1) % 4000, i, -1.0)])), 2501);
    let roots = Aggregation::new(a.view(), own).unwrap().roots(3);
    assert!((40..100).contains(&roots.iter().zip(0..).filter(|&(&root, row)| root == row).count()));
    assert!(roots.iter().enumerate().all(|(row, &root)| (row < own) == ((root as usize) < own)));
}

#[test]
fn a_root_is_upstream_of_its_aggregate() {
    let a = Csr::from_triplets(999, 999, (0..999).map(|i| (i, i, 1.0)).chain((1..999).map(|i| (i - 1, i, -1.0))));
    let roots = Aggregation::new(a.view(), 999).unwrap().roots(2);
    assert!(roots.iter().zip(0..).all(|(&root, row)| root >= row) && roots[0] >= 8, "{roots:?}");
}
