//! A hundred blocks under the tall tree, and at the prices, of thousands.

mod rehearsal;

use freewheel_iteration::{Fan, Method};
use freewheel_model::Parts;
use rehearsal::{Fleet, Prices, Rehearsal, Snapshot, Staging, basin, passing};

const TOLERANCE: f64 = 1e-8;

/// For 32 blocks at each of three sites.
fn snapshots(parts: &Parts, tiers: u8) -> Vec<Snapshot> {
    let (blocks, middles) = [(64, 8), (8, 8), (8, 2)][usize::from(tiers) - 2];
    let prices = Some(Prices { sweep_s: 0.0073, middle_s: 0.015, top_s: 0.025 });
    let (fleet, fan) = (Fleet { workers_a_site: 2, ..Fleet::default() }, Fan { blocks, middles });
    let mut rehearsal = Rehearsal::staged(
        parts,
        Method::ladder(&parts.layout)[0],
        fleet,
        Staging { fan, prices, ..Staging::default() },
    );
    assert_eq!(rehearsal.members.keys().last().unwrap().tier + 1, tiers);
    rehearsal.certify(TOLERANCE, 10.0)
}

fn sweeps(parts: &Parts, tiers: u8) -> f64 {
    passing(&snapshots(parts, tiers), TOLERANCE).expect("a snapshot passes").1
}

#[test]
fn each_tier_costs_few_sweeps() {
    let parts = basin(384, 96);
    let [two, three, four] = [2, 3, 4].map(|tiers| sweeps(&parts, tiers));
    assert!(two <= 14.0 && three <= 16.5 && four <= 19.0, "{two:.1}, {three:.1} and {four:.1} sweeps");
}

#[test]
fn the_estimate_is_within_a_factor_of_three_under_four_tiers() {
    let snapshots = snapshots(&basin(384, 96), 4);
    let is_honest = |it: &Snapshot| (1.0 / 3.0..3.0).contains(&(it.residual / it.estimate));
    assert!(passing(&snapshots, TOLERANCE).is_some() && snapshots.iter().all(is_honest), "{snapshots:?}");
}
