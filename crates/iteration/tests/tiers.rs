//! The tiers in simulated time: what delays, guesses and faults may cost.

mod rehearsal;

use freewheel_iteration::{Channel, Method, Payload, UnitId, Update};
use freewheel_model::{Gallery, Layout, Parts, SiteShare};
use rehearsal::{Fleet, Rehearsal, basin, block, line, survives_any_losses};

const TIERED: [Method; 2] = [Method::GridTiers, Method::Tiers];
/// A sweep of a worker takes about a quarter of the delay between sites, as it does in the nightly solve.
const FLEET: Fleet = Fleet {
    workers_a_site: 2,
    slowdown: 1.0,
    stall_s: 0.0,
    delay_s: 0.04,
    mbit_s: 200.0,
    row_s: Some(2e-6),
    times_upper: false,
};

fn parts() -> Parts {
    basin(80, 12)
}

/// A run that is stopped when its residual is under 1e-5.
fn halfway(parts: &Parts, method: Method) -> Rehearsal {
    let mut rehearsal = Rehearsal::new(parts, method, FLEET);
    assert!(rehearsal.solve(1e-5, 3.0).residual <= 1e-5, "{method}");
    rehearsal
}

fn top(site: u32) -> UnitId {
    UnitId { tier: 1, index: site }
}

#[test]
fn another_night_needs_no_set_up() {
    for method in TIERED {
        let parts = parts();
        let mut rehearsal = Rehearsal::new(&parts, method, FLEET);
        let first = rehearsal.solve(1e-8, 3.0);
        assert!(first.residual <= 1e-8 && first.set_up_bytes > 0, "{method}: {first:?}");
        rehearsal.begin(Gallery::basin(80, 3).on_night(1).parts(&parts.layout).rhs, |_| None);
        let second = rehearsal.solve(1e-8, 3.0);
        assert!(second.residual <= 1e-8 && second.set_up_bytes == 0, "{method}: {second:?}");
    }
}

/// Blocks this small use many coarse points that they do not hold. The parent's values there must not come back in a share.
#[test]
fn tiny_blocks_do_not_run_away_behind_a_slow_link() {
    for (side, seed, blocks) in [(5, 840235, 6), (5, 758465, 6), (4, 758465, 12), (6, 840235, 12), (10, 840235, 12)] {
        let gallery: Gallery = format!("basin:side={side},seed={seed},climate=wet").parse().unwrap();
        let layout = gallery.layout(&SiteShare::equal(["a", "b", "c"].map(String::from)), Some(blocks)).unwrap();
        let fleet = Fleet { row_s: Some(2e-5), ..FLEET };
        let outcome = Rehearsal::new(&gallery.parts(&layout), Method::Tiers, fleet).solve(1e-8, 2.0);
        assert!(outcome.residual <= 1e-8, "side {side}, seed {seed}: {outcome:?}");
    }
}

#[test]
fn an_accord_reaches_every_block_and_closes_the_steps_between_them() {
    for method in TIERED {
        let mut rehearsal = halfway(&parts(), method);
        let mut gains = Vec::from_iter((1..=3).map(|occasion| {
            let ready = |rehearsal: &mut Rehearsal| {
                rehearsal.members.values_mut().filter_map(|it| it.unit.seek_accord(occasion).then_some(())).count()
            };
            let at_the_call = rehearsal.residual();
            assert_eq!(ready(&mut rehearsal), 0, "no unit is ready before the tops have swapped offers");
            let has_reached_all = (0..40).any(|_| {
                rehearsal.run_for(FLEET.delay_s / 10.0);
                ready(&mut rehearsal) == rehearsal.members.len()
            });
            assert!(has_reached_all, "{method}");
            // With a step, the few rows between the sites have most of the squared residual.
            let has_a_step = |it: &mut Rehearsal| it.residual_between_sites().powi(2) > it.residual().powi(2) / 2.0;
            let agreed = rehearsal.residual();
            assert!(!has_a_step(&mut rehearsal) && 3.0 * agreed < at_the_call, "{method}: {agreed:e} {at_the_call:e}");
            // An occasion that no top has heard of leaves the blocks with their live values again.
            rehearsal.members.values_mut().take(12).for_each(|block| _ = block.unit.seek_accord(0));
            assert!(has_a_step(&mut rehearsal), "{method}: there was none to close");
            rehearsal.residual() / agreed
        }));
        // The live values have had a crossing longer to improve, and still lose.
        gains.sort_by(f64::total_cmp);
        assert!(gains[1] > 1.0, "{method}: {gains:?}");
    }
}

#[test]
fn a_good_guess_is_not_spoilt() {
    for method in TIERED {
        let parts = parts();
        let answer = halfway(&parts, method).values();
        let mut rehearsal = Rehearsal::new(&parts, method, FLEET);
        rehearsal.begin(parts.rhs.clone(), |block| Some(answer[block].clone()));
        assert!(rehearsal.worst_residual_over(0.6) < 1e-4, "{method}");
        assert!(rehearsal.solve(1e-8, 3.0).residual <= 1e-8, "{method}");
    }
}

#[test]
fn a_guess_that_only_some_blocks_have_does_no_harm() {
    for method in TIERED {
        let parts = parts();
        let mut rehearsal = halfway(&parts, method);
        let answer = rehearsal.values();
        rehearsal.begin(parts.rhs.clone(), |block| (block % 2 == 0 && block < 8).then(|| answer[block].clone()));
        assert!(rehearsal.solve(1e-8, 3.0).residual <= 1e-8, "{method}");
    }
}

#[test]
fn successors_do_not_throw_the_others_back() {
    let parts = parts();
    for method in TIERED {
        let undisturbed_s = halfway(&parts, method).solve(1e-8, 3.0).seconds;
        for lost in
            [&[block(5)][..], &[block(3), block(4), block(5)], &[top(1)], &[block(5), top(1)], &[top(0), top(1)]]
        {
            let mut rehearsal = halfway(&parts, method);
            let answer = rehearsal.values();
            rehearsal.lose(lost, 0.05);
            let mut drift: f64 = 0.0;
            for _ in 0..40 {
                rehearsal.run_for(0.01);
                let blocks = (0..).zip(rehearsal.values().into_iter().zip(&answer));
                for (_, (now, before)) in blocks.filter(|&(index, _)| !lost.contains(&block(index))) {
                    drift = now.iter().zip(before.iter()).fold(drift, |drift, (a, b)| drift.max((a - b).abs()));
                }
            }
            assert!(drift < 0.05, "{method}: losing {lost:?} moved a head by {drift} m");
            let outcome = rehearsal.solve(1e-8, undisturbed_s + 1.0);
            assert!(outcome.residual <= 1e-8, "{method}, losing {lost:?}: {outcome:?}");
        }
    }
}

#[test]
fn any_units_may_be_lost_together_at_any_time() {
    let parts = basin(48, 6);
    for method in TIERED {
        survives_any_losses(&parts, method, FLEET, 16, 1e-8);
    }
}

#[test]
fn blocks_keep_stepping_and_stay_bounded_while_a_unit_is_silent() {
    let parts = parts();
    for method in TIERED {
        for silent in [block(5), top(1)] {
            let mut rehearsal = halfway(&parts, method);
            rehearsal.pause(silent, 2.0);
            assert!(rehearsal.worst_residual_over(1.5) < 1e-2, "{method}, {silent}");
            let sweeps = rehearsal.members[&block(6)].sweeps;
            rehearsal.run_for(0.4);
            assert!(rehearsal.members[&block(6)].sweeps > sweeps);
            assert!(rehearsal.solve(1e-8, 6.0).residual <= 1e-8, "{method}, {silent}");
        }
    }
}

#[test]
fn blocks_relax_plainly_while_set_up_is_held_back() {
    let parts = parts();
    for method in TIERED {
        let mut rehearsal = Rehearsal::new(&parts, method, FLEET);
        rehearsal.pause(block(5), 2.0);
        rehearsal.run_for(1.9);
        assert!(rehearsal.values()[6].iter().all(|&head| head != 0.0), "{method}");
        assert!(rehearsal.solve(1e-8, 6.0).residual <= 1e-8, "{method}");
    }
}

#[test]
fn middle_blocks_solve_and_survive() {
    let parts = basin(120, 225);
    let fleet = Fleet { workers_a_site: 8, ..FLEET };
    for method in TIERED {
        let mut rehearsal = Rehearsal::new(&parts, method, fleet);
        assert!(rehearsal.members.keys().any(|unit| unit.tier == 2));
        assert!(rehearsal.solve(1e-4, 4.0).residual <= 1e-4, "{method}");
        let child = block(110);
        rehearsal.lose(&[child, UnitId { tier: 1, index: 2 }, UnitId { tier: 2, index: 1 }], 0.05);
        assert!(rehearsal.solve(1e-8, 8.0).residual <= 1e-8, "{method}");
    }
}

#[test]
fn a_few_rows_with_drift_are_solved() {
    for (rows, blocks) in [(1, 1), (7, 7), (60, 6), (5000, 9)] {
        let fleet = Fleet { row_s: Some(2e-2 * f64::from(blocks) / f64::from(rows)), ..FLEET };
        let outcome = Rehearsal::new(&line(rows, blocks), Method::Tiers, fleet).solve(1e-8, 10.0);
        assert!(outcome.residual <= 1e-8, "{rows} rows: {outcome:?}");
    }
}

#[test]
fn malformed_payloads_are_ignored() {
    let parts = parts();
    let channels = [Channel::Ring, Channel::Share, Channel::Coarse, Channel::Interim, Channel::Start(3)];
    for method in TIERED {
        let mut rehearsal = halfway(&parts, method);
        let all: Vec<UnitId> = rehearsal.members.keys().copied().collect();
        for (&to, &peer) in all.iter().flat_map(|to| all.iter().map(move |peer| (to, peer))) {
            for channel in channels.into_iter().chain([Channel::Setup(0), Channel::Setup(u16::MAX)]) {
                for payload in [Payload::Values(vec![f64::NAN; 3].into()), Payload::Bytes(vec![0xFF; 9].into())] {
                    rehearsal.members.get_mut(&to).unwrap().unit.receive(Update { peer, channel, payload });
                }
            }
        }
        assert!(rehearsal.solve(1e-8, 3.0).residual <= 1e-8, "{method}");
    }
}

#[test]
fn long_stalls_at_random_cost_only_time() {
    for method in TIERED {
        let outcome = Rehearsal::new(&parts(), method, Fleet { stall_s: 0.5, ..FLEET }).solve(1e-8, 20.0);
        assert!(outcome.residual <= 1e-8, "{method}: {outcome:?}");
    }
}

#[test]
fn lockstep_takes_fewer_sweeps_and_more_time() {
    for (parts, workers_a_site) in [(parts(), 2), (basin(60, 225), 2)] {
        let solve = |method| Rehearsal::new(&parts, method, Fleet { workers_a_site, ..FLEET }).solve(1e-8, 10.0);
        let (lockstep, tiers) = (solve(Method::Lockstep), solve(Method::ladder(&parts.layout)[0]));
        assert!(lockstep.residual <= 1e-8 && tiers.residual <= 1e-8, "{lockstep:?} {tiers:?}");
        assert!(lockstep.sweeps < tiers.sweeps && lockstep.seconds > tiers.seconds, "{lockstep:?} {tiers:?}");
    }
}

#[test]
fn sites_come_to_agree_although_each_rounds_in_its_own_way() {
    // It is poorly drained, so the coarse solve magnifies rounding a thousandfold.
    let gallery = Gallery::basin(61, 337_027).on_night(23);
    let parts = gallery.parts(&gallery.layout(&SiteShare::equal(["a", "b", "c"]), Some(13)).unwrap());
    for method in TIERED {
        let outcome = Rehearsal::new(&parts, method, FLEET).solve(1e-11, 6.0);
        assert!(outcome.residual <= 1e-11, "{method}: {outcome:?}");
    }
}

/// Rounding that makes water is magnified by each body of gravel. It once kept the residual between 2e-11 and 2e-7.
#[test]
fn gravel_in_clay_comes_down_to_the_limit_of_double_precision_and_stays_there() {
    let gallery: Gallery = "channels:side=128,seed=2".parse().unwrap();
    let parts = gallery.parts(&gallery.layout(&SiteShare::equal(["a", "b", "c"]), Some(6)).unwrap());
    let mut rehearsal = Rehearsal::new(&parts, Method::Tiers, Fleet { row_s: Some(5e-7), ..FLEET });
    let outcome = rehearsal.solve(1e-12, 3.0);
    assert!(outcome.residual <= 1e-12, "{outcome:?}");
    assert!(rehearsal.worst_residual_over(1.0) <= 2e-12);
}

/// The tops' sketches of this cut were once thinned until they were too soft, and the residual grew without bound.
#[test]
fn both_algebraic_hierarchies_converge_on_a_cut_where_one_once_ran_away() {
    let mut sites = SiteShare::equal(["north", "middle", "south"]);
    sites.iter_mut().zip([8.0, 5.0, 5.0]).for_each(|(site, share)| site.share = share);
    let gallery = Gallery::basin(114, 760391);
    for non_diffusive in [true, false] {
        let parts = gallery.parts(&Layout { non_diffusive, ..gallery.layout(&sites, Some(18)).unwrap() });
        let outcome = Rehearsal::new(&parts, Method::Tiers, FLEET).solve(1e-8, 3.0);
        assert!(outcome.residual <= 1e-8, "{outcome:?}");
    }
}
