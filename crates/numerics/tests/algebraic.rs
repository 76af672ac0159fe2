//! What algebraic multigrid promises on one matrix.

use freewheel_numerics::{
    ConjugateResiduals, Csr,
    algebraic::{Multigrid, Strength, Transfer, coarsen},
};

const SIDE: u32 = 96;

/// A number in `0..1` with no pattern.
fn noise(seed: u32) -> f64 {
    let mixed = u64::from(seed).wrapping_add(1).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    ((mixed ^ mixed >> 29).wrapping_mul(0xBF58_476D_1CE4_E5B9) >> 11) as f64 / (1u64 << 53) as f64
}

/// Flow on a square, which leaks along its first row. `pull(from, to)` is how strongly a cell follows its neighbour.
fn square(pull: impl Fn([u32; 2], [u32; 2]) -> f64) -> Csr {
    let mut entries: Vec<_> = (0..SIDE).map(|i| (i, i, 1.0)).collect();
    for (row, column) in (0..SIDE * SIDE).map(|i| (i / SIDE, i % SIDE)) {
        for next in [[row + 1, column], [row, column + 1]].into_iter().filter(|next| next[0].max(next[1]) < SIDE) {
            for (from, to) in [([row, column], next), (next, [row, column])] {
                let (i, j) = (from[0] * SIDE + from[1], to[0] * SIDE + to[1]);
                entries.extend([(i, i, pull(from, to)), (i, j, -pull(from, to))]);
            }
        }
    }
    Csr::from_triplets((SIDE * SIDE) as usize, (SIDE * SIDE) as usize, entries)
}

/// Squares of six cells, a third of which conduct `contrast` times better.
fn patchy(contrast: f64) -> Csr {
    let resistance =
        |[row, column]: [u32; 2]| if noise(row / 6 * SIDE + column / 6) < 0.33 { 1.0 / contrast } else { 1.0 };
    square(|from, to| 2.0 / (resistance(from) + resistance(to)))
}

/// Upwind transport away from the first row, on a winding path.
fn transport() -> Csr {
    square(|from, to| {
        let velocity = [1.0, (f64::from(from[0]) / 9.0).sin()];
        let along = |axis: usize| velocity[axis] * (f64::from(from[axis]) - f64::from(to[axis]));
        0.01 + (along(0) + along(1)).max(0.0)
    })
}

fn mapped(a: &Csr, entry: impl Fn(usize, usize, f64) -> f64) -> Csr {
    let rows = (0..a.height()).flat_map(|i| a.entries(i).map(move |(j, value)| (i, j, value)));
    let entries = rows.map(|(i, j, value)| (i as u32, j as u32, entry(i, j, value)));
    Csr::from_triplets(a.height(), a.width, entries.filter(|entry| entry.2 != 0.0))
}

fn largest(values: impl Iterator<Item = f64>) -> f64 {
    values.map(f64::abs).max_by(f64::total_cmp).unwrap_or(0.0)
}

/// How many plain cycles find a known solution of some `size` to six digits. Gives up at 100.
fn cycles(a: &Csr, size: f64) -> usize {
    let solution: Vec<f64> = (0..a.height() as u32).map(|i| size * (1.0 + noise(i))).collect();
    let [mut b, mut x, mut r] = [(); 3].map(|()| vec![0.0; a.height()]);
    a.view().multiply(&solution, &mut b);
    let mut multigrid = Multigrid::new(a.view());
    let is_enough = |_: &usize| {
        a.view().residual(&b, &x, &mut r);
        multigrid.correct(&r, &mut x);
        largest(x.iter().zip(&solution).map(|(x, solution)| x - solution)) < 1e-6 * size
    };
    (1..100).find(is_enough).unwrap_or(100)
}

#[test]
fn a_contrast_of_a_million_costs_few_more_cycles() {
    let [even, uneven] = [1.0, 1e6].map(|contrast| cycles(&patchy(contrast), 1.0));
    assert!(even <= 12 && uneven <= 25, "{even} and {uneven} cycles");
}

#[test]
fn transport_converges_in_conservative_form_too() {
    let counts = [cycles(&transport(), 1.0), cycles(&transport().view().transpose(), 1.0)];
    assert!(counts.iter().all(|&count| count <= 15), "{counts:?} cycles");
}

#[test]
fn units_beyond_the_range_of_single_precision_change_nothing() {
    let (a, huge) = (patchy(100.0), 2f64.powi(300));
    assert_eq!(cycles(&mapped(&a, |_, _, value| value * huge), 1.0 / huge), cycles(&a, 1.0));
    assert_eq!(cycles(&mapped(&a, |_, _, value| value / huge), huge), cycles(&a, 1.0));
}

#[test]
fn rows_may_have_either_sign() {
    let a = mapped(&patchy(100.0), |i, _, value| if noise(i as u32) < 0.5 { -value } else { value });
    assert!(cycles(&a, 1.0) <= 20);
}

#[test]
fn fixed_heads_may_be_identity_rows_or_penalties_and_may_part_the_system() {
    let is_fixed = |i: usize| i % SIDE as usize == 40 || noise(i as u32) < 0.002;
    let identities = mapped(&patchy(1.0), |i, j, value| if is_fixed(i) { f64::from(i == j) } else { value });
    let penalties = mapped(&patchy(1.0), |i, j, value| if is_fixed(i) && i == j { 1e50 } else { value });
    let counts = [cycles(&identities, 1.0), cycles(&penalties, 1.0)];
    assert!(counts.iter().all(|&count| count <= 15), "{counts:?} cycles");
}

#[test]
fn tiny_and_diagonal_matrices_take_a_cycle() {
    for rows in [0, 1, 2, 1000] {
        let a = Csr::from_triplets(rows, rows, (0..rows as u32).map(|i| (i, i, noise(i) - 0.5)));
        assert_eq!(cycles(&a, 1.0), 1, "{rows} rows");
    }
}

#[test]
fn a_random_graph_is_not_coarsened_until_it_is_dense() {
    let rows = 30_000;
    let links = (0..12 * rows).flat_map(|k| {
        let (i, j) = (k % rows, (noise(k) * f64::from(rows)) as u32);
        [(i, i, 1.001), (j, j, 1.001), (i, j, -1.0), (j, i, -1.0)]
    });
    let a = Csr::from_triplets(rows as usize, rows as usize, links);
    assert_eq!(Multigrid::new(a.view()).sizes(), [rows as usize]);
}

#[test]
fn the_coarse_matrix_is_exact_for_the_weights_as_stored() {
    let a = transport();
    let strength = Strength::of(a.view(), Some(a.view().transpose()));
    let transfer = Transfer::new(a.view(), &strength, &coarsen(&strength, a.height()));
    let u: Vec<f64> = (0..transfer.interpolation.width() as u32).map(noise).collect();
    let (mut fine, mut coarse) = (vec![0.0; a.height()], vec![0.0; u.len()]);
    a.view().multiply(&transfer.interpolation.interpolated(u.clone()), &mut fine);
    transfer.galerkin(a.view()).view().multiply(&u, &mut coarse);
    assert!(largest(transfer.restriction().restricted(&fine).iter().zip(&coarse).map(|(a, b)| a - b)) < 1e-14);
}

#[test]
fn interpolation_carries_a_constant_exactly_where_nothing_leaks() {
    let a = patchy(1e6);
    let strength = Strength::of(a.view(), None);
    let p = Transfer::new(a.view(), &strength, &coarsen(&strength, a.height())).interpolation;
    assert!((SIDE as usize..a.height()).all(|i| p.row_sum(i) == 1.0));
}

#[test]
fn conjugate_residuals_converge_around_a_cycle_that_diverges() {
    let (a, b) = (transport(), Vec::from_iter((0..SIDE * SIDE).map(noise)));
    let (mut multigrid, mut x, mut r) = (Multigrid::new(a.view()), vec![0.0; b.len()], b.clone());
    let backward = |r: &[f64], z: &mut [f64]| multigrid.correct(&Vec::from_iter(r.iter().map(|r| -3.0 * r)), z);
    ConjugateResiduals::default().improve(a.view(), (&mut x, &mut r), (1e-9, 20), backward);
    a.view().residual(&b, &x, &mut r);
    assert!(largest(r.into_iter()) < 1e-7);
}
