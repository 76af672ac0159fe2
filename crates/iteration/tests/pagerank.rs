//! PageRank's scale, in simulated time.

mod rehearsal;

use std::sync::Arc;

use freewheel_iteration::{Channel, Method, Payload, Readiness, Start, Update};
use freewheel_model::{Cutting, Parts, SiteShare, Slab, System, Web};
use rehearsal::{Fleet, Rehearsal, block};

fn ranking(local: u32, damping: f64) -> Parts {
    ranking_at(&["north"], local, damping)
}

fn ranking_at(sites: &[&str], local: u32, damping: f64) -> Parts {
    let links = format!("web:pages=40000,local={local}").parse::<Web>().unwrap().links(2).unwrap();
    let cutting = Cutting { sites: SiteShare::equal(sites.iter().copied()), blocks: Some(8), ..Cutting::default() };
    let parts = System::pagerank(&links, damping, None, 2).unwrap().cut(&cutting).unwrap().parts().unwrap();
    assert_eq!(parts.layout.damping, Some(damping));
    parts
}

fn even_fleet() -> Fleet {
    Fleet { workers_a_site: 2, delay_s: 0.0, mbit_s: 1e6, row_s: Some(1e-6), ..Fleet::default() }
}

#[test]
fn the_sum_of_the_scores_holds_nobody_up() {
    let mut parts = ranking(0, 0.99);
    let scaled = Rehearsal::new(&parts, Method::Plain, even_fleet()).solve(1e-8, 10.0);
    parts.layout.damping = None;
    let unscaled = Rehearsal::new(&parts, Method::Plain, even_fleet()).solve(1e-8, 10.0);
    assert!(scaled.residual <= 1e-8 && 2.5 * scaled.sweeps < unscaled.sweeps, "{scaled:?} against {unscaled:?}");
}

#[test]
fn ranks_converge_to_the_last_digits_whatever_the_delays() {
    let sites = ["north", "south"];
    for (sites, delay_s, stall_s) in
        [(&sites[..1], 0.0, 0.0), (&sites[..1], 0.0, 0.3), (&sites, 0.0, 0.0), (&sites, 0.3, 0.0)]
    {
        for local in [0, 80] {
            let fleet = Fleet { delay_s, stall_s, row_s: Some(1e-5), ..Fleet::default() };
            let outcome = Rehearsal::new(&ranking_at(sites, local, 0.85), Method::Plain, fleet).solve(1e-12, 100.0);
            assert!(outcome.residual <= 1e-12, "{outcome:?} with local={local} at {sites:?} on {fleet:?}");
        }
    }
}

/// A residual that stood still or rose would be taken for a stall.
#[test]
fn the_residual_keeps_falling_when_a_link_holds_many_sweeps_and_after_a_loss() {
    for local in [0, 80] {
        let parts = ranking_at(&["north", "south", "east"], local, 0.85);
        let mut rehearsal = Rehearsal::new(&parts, Method::Plain, Fleet { workers_a_site: 3, ..Fleet::default() });
        rehearsal.run_for(0.2);
        rehearsal.lose(&[block(2)], 0.1);
        let mut former = rehearsal.worst_residual_over(0.4);
        while former > 1e-8 {
            let worst = rehearsal.worst_residual_over(0.4);
            assert!(worst < 0.3 * former, "{worst:e} after {former:e} with local={local}");
            former = worst;
        }
    }
}

#[test]
fn surfers_may_jump_to_one_page_and_weights_may_be_negative() {
    let parts = ranking(80, 0.85);
    let mut rehearsal = Rehearsal::new(&parts, Method::Plain, even_fleet());
    let weights: [fn(u64) -> f64; 3] =
        [|page| f64::from(page == 39_999), |page| if page < 9 { -1.0 } else { 1.0 }, |page| (page as f64).cos()];
    for weight in weights {
        let rhs =
            parts.patches.iter().map(|patch| patch.ids[..patch.own_rows()].iter().map(|&id| weight(id)).collect());
        rehearsal.begin(rhs.collect(), |_| None);
        let outcome = rehearsal.solve(1e-8, 10.0);
        assert!(outcome.residual <= 1e-8, "{outcome:?}");
    }
}

#[test]
fn any_guess_leads_to_the_answer() {
    let parts = ranking(80, 0.85);
    let mut rehearsal = Rehearsal::new(&parts, Method::Plain, even_fleet());
    for value in [-5.0, 0.0, 1e-30, 1e30] {
        let guess = |block: usize| Some(Slab::from(vec![value; parts.patches[block].own_rows()]));
        rehearsal.begin(parts.rhs.clone(), guess);
        let outcome = rehearsal.solve(1e-8, 10.0);
        assert!(outcome.residual <= 1e-8, "{outcome:?} from {value}");
    }
}

#[test]
fn a_successor_comes_back_at_the_others_scale_and_spoils_nothing() {
    let mut rehearsal = Rehearsal::new(&ranking(0, 0.85), Method::Plain, even_fleet());
    assert!(rehearsal.solve(1e-10, 10.0).residual <= 1e-10);
    let before = rehearsal.values();
    rehearsal.lose(&[block(2)], 0.01);
    for _ in 0..150 {
        rehearsal.run_for(0.01);
        assert!(rehearsal.values()[5].iter().zip(before[5].iter()).all(|(now, then)| (now / then - 1.0).abs() < 1e-6));
    }
    assert!(rehearsal.residual() <= 1e-8, "{:e}", rehearsal.residual());
}

#[test]
fn a_successor_speaks_once_it_has_settled_even_if_it_hears_nothing_more() {
    let parts = ranking(0, 0.85);
    let (layout, patch) = (Arc::new(parts.layout.clone()), Arc::new(parts.patches[0].clone()));
    let mut unit = Method::Plain.unit(layout, block(0), Some(Arc::clone(&patch)));
    unit.begin(Start { rhs: Some(parts.rhs[0].clone()), late: true, ..Start::default() });
    let answer = (Channel::Start(2), Payload::Values(vec![].into()));
    for neighbour in &patch.neighbours {
        unit.receive(Update { peer: neighbour.block.into(), channel: answer.0, payload: answer.1.clone() });
    }
    let mut said = Vec::new();
    while !said.iter().any(|update: &Update| update.channel == Channel::Ring) {
        assert_eq!(unit.readiness(), Readiness::Fresh);
        unit.step(&mut said);
    }
    assert_eq!(unit.readiness(), Readiness::Stale);
}
