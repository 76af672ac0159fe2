//! What multigrid by aggregation promises on one network.

use freewheel_numerics::{
    Csr,
    network::{Aggregates, Cycle, Network},
};

const SIDE: u32 = 96;
const POINTS: u32 = SIDE * SIDE;

type Link = (u32, u32, f64);

/// A number in `0..1` with no pattern.
fn noise(seed: u32) -> f64 {
    let mixed = u64::from(seed + 1).wrapping_mul(0xD6E8_FEB8_6659_FD93);
    f64::from(((mixed ^ mixed >> 32).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 40) as u32) / f64::from(1 << 24)
}

/// A square of cells, in which a third of the patches of five by five conduct `contrast` times better than the rest.
fn ground(contrast: f64) -> Vec<Link> {
    let resistance = |i: u32| if noise(i / SIDE / 5 * SIDE + i % SIDE / 5) < 0.33 { 1.0 / contrast } else { 1.0 };
    let faces = (0..POINTS).flat_map(|i| [(i, i + 1), (i, i + SIDE)]);
    let inner = faces.filter(|&(i, j)| j < POINTS && j % SIDE >= i % SIDE);
    inner.map(|(i, j)| (i, j, 2.0 / (resistance(i) + resistance(j)))).collect()
}

fn shore(point: u32) -> f64 {
    f64::from(point < SIDE)
}

/// How many cycles find a known solution of some `size` to five digits. Gives up at 100.
fn cycles(points: u32, links: &[Link], leak: impl Fn(u32) -> f64, size: f64) -> usize {
    let flows = links.iter().flat_map(|&(i, j, c)| [(i, i, c), (j, j, c), (i, j, -c), (j, i, -c)]);
    let a = Csr::from_triplets(points as usize, points as usize, flows.chain((0..points).map(|i| (i, i, leak(i)))));
    let solution = Vec::from_iter((0..points).map(|i| size * (1.0 + noise(i))));
    let (mut b, mut x) = (vec![0.0; a.height()], vec![0.0; a.height()]);
    a.view().multiply(&solution, &mut b);

    let fine = Network::of(a.view());
    let aggregates = Aggregates::careful(&fine, a.height());
    let coarse = fine.contracted(&aggregates);
    let mut cycle = Cycle::new(fine, &aggregates.parents, coarse);
    let is_enough = |_: &usize| {
        cycle.set_residual(a.view(), &b, &x, 0);
        cycle.correct(&vec![0.0; aggregates.count()], &mut x);
        x.iter().zip(&solution).all(|(x, solution)| (x - solution).abs() < 1e-5 * size)
    };
    (1..100).find(is_enough).unwrap_or(100)
}

#[test]
fn a_contrast_of_a_hundred_million_costs_few_more_cycles() {
    let counts = [1.0, 1e4, 1e8].map(|contrast| cycles(POINTS, &ground(contrast), shore, 1.0));
    assert!(counts.iter().all(|&count| count <= 25), "{counts:?} cycles");
}

#[test]
fn units_beyond_the_range_of_single_precision_change_nothing() {
    let in_units = |unit: f64| {
        let links = Vec::from_iter(ground(100.0).into_iter().map(|(i, j, c)| (i, j, unit * c)));
        cycles(POINTS, &links, |i| unit * shore(i), 1.0 / unit)
    };
    assert_eq!([in_units(2_f64.powi(300)), in_units(2_f64.powi(-300))], [in_units(1.0); 2]);
}

#[test]
fn fixed_heads_may_be_penalties_and_may_part_the_system() {
    let penalty = |i: u32| if i % SIDE == 40 || noise(i) < 0.002 { 1e50 } else { 0.0 };
    let count = cycles(POINTS, &ground(1.0), penalty, 1.0);
    assert!(count <= 20, "{count} cycles");
}

#[test]
fn a_network_may_have_no_links_or_only_those_of_a_hub() {
    let star = Vec::from_iter((1..2000).map(|leaf| (0, leaf, 1.0)));
    let counts = [cycles(1, &[], |_| 3.0, 1.0), cycles(2000, &[], noise, 1.0), cycles(2000, &star, |_| 1e-4, 1.0)];
    assert!(counts.iter().all(|&count| count <= 20), "{counts:?} cycles");
}
