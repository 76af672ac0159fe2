//! The nonlinear tiers in simulated time: one run, in which every block takes its own slopes as it goes.

mod rehearsal;

use freewheel_iteration::{Channel, Method, Payload, Start, UnitId, Update};
use freewheel_model::{
    Gallery, Parts, Patch, SiteShare, Slab,
    groundwater::Exchange,
    kind::{Kind, Nonlinear, Rounded, Row, Terms},
};
use rehearsal::{Fleet, Rehearsal, basin, block, survives_any_losses};

const METHOD: Method = Method::NonlinearTiers;
/// A sweep of a worker takes about a quarter of the delay between sites.
const FLEET: Fleet = Fleet {
    workers_a_site: 2,
    slowdown: 1.0,
    stall_s: 0.0,
    delay_s: 0.04,
    mbit_s: 200.0,
    row_s: Some(2e-6),
    times_upper: false,
};

fn wetland(side: u32, blocks: u32, night: u32) -> Parts {
    let gallery = Gallery::Wetland { side, seed: 3, night };
    gallery.parts(&gallery.layout(&SiteShare::equal(["north", "middle", "south"]), Some(blocks)).unwrap())
}

fn solved_to(tolerance: f64, parts: &Parts) -> Rehearsal {
    let mut rehearsal = Rehearsal::new(parts, METHOD, FLEET);
    let outcome = rehearsal.solve(tolerance, 5.0);
    assert!(outcome.residual <= tolerance, "{outcome:?}");
    rehearsal
}

fn top(site: u32) -> UnitId {
    UnitId { tier: 1, index: site }
}

#[test]
fn switches_cost_less_than_twice_the_sweeps_of_a_linear_solve() {
    let parts = wetland(96, 12, 0);
    assert_eq!(Method::ladder(&parts.layout)[..2], [METHOD, Method::GridTiers]);
    let linear = Rehearsal::new(&basin(96, 12), Method::GridTiers, FLEET).solve(1e-9, 5.0);
    let nonlinear = solved_to(1e-6, &parts).solve(1e-6, 5.0);
    assert!(nonlinear.sweeps < 2.0 * linear.sweeps, "{nonlinear:?} {linear:?}");
}

#[test]
fn they_expand_neither_a_tiles_stencils_nor_its_terms() {
    let parts = wetland(64, 4, 0);
    solved_to(1e-6, &parts);
    assert!(!parts.patches.iter().any(|it| it.entries.is_expanded() || it.terms.as_ref().unwrap().is_expanded()));
}

#[test]
fn another_night_needs_no_set_up_with_or_without_the_last_nights_heads() {
    let mut rehearsal = solved_to(1e-6, &wetland(96, 12, 0));
    let (heads, rhs) = (rehearsal.values(), wetland(96, 12, 1).rhs);
    for is_warm in [false, true] {
        rehearsal.begin(rhs.clone(), |block| is_warm.then(|| heads[block].clone()));
        let outcome = rehearsal.solve(1e-6, 5.0);
        assert!(outcome.residual <= 1e-6 && outcome.set_up_bytes == 0, "{outcome:?}");
    }
}

#[test]
fn blocks_that_resume_send_their_guess_only_to_those_that_do_not() {
    const GUESS: Channel = Channel::Start(0);
    let (first, next) = (wetland(96, 12, 0), wetland(96, 12, 1));
    let neighbours = |block: usize| first.patches[block].neighbours.len();
    let (all, mut sweeps) = ((0..12).map(neighbours).sum::<usize>(), Vec::new());
    for (waiting, edges) in [(0..12, all), (0..0, 0), (5..6, 2 * neighbours(5))] {
        let mut rehearsal = solved_to(1e-6, &first);
        let heads = rehearsal.values();
        rehearsal.begin_resuming(next.rhs.clone(), |block| Some(heads[block].clone()), |it| !waiting.contains(&it));
        let outcome = rehearsal.solve(1e-6, 5.0);
        assert!(outcome.residual <= 1e-6, "{outcome:?}");
        assert_eq!(rehearsal.edges_between_blocks(GUESS), edges);
        sweeps.push(outcome.sweeps);
    }
    assert!(sweeps.iter().all(|&it| it < 1.3 * sweeps[0]), "{sweeps:?}");

    // A run that has gone far from its checkpoint has nothing to resume from.
    let mut rehearsal = solved_to(1e-6, &first);
    let heads = rehearsal.values();
    rehearsal.begin_resuming(next.rhs, |block| Some(heads[block].iter().map(|it| it + 1.0).collect()), |_| true);
    assert!(rehearsal.solve(1e-6, 5.0).residual <= 1e-6);
    assert_eq!(rehearsal.edges_between_blocks(GUESS), all);
}

#[test]
fn blocks_know_the_equilibrated_size_of_their_right_hand_side_and_see_their_residual_fall() {
    let parts = wetland(96, 4, 0);
    let mut rehearsal = solved_to(1e-3, &parts);
    let early = rehearsal.members[&block(0)].unit.equilibrated();
    assert!(rehearsal.solve(1e-6, 5.0).residual <= 1e-6);
    let late = rehearsal.members[&block(0)].unit.equilibrated();
    assert!(0.0 < late.residual_squared && late.residual_squared < 1e-4 * early.residual_squared, "{early:?} {late:?}");

    let (patch, mut equations) = (&parts.patches[0], parts.patches[0].equations());
    let of_zero = |row: usize| {
        let equation = equations.at(row);
        let zeros = vec![0.0; equation.entries.len()];
        let value = equation.nonlinear.map_or(0.0, |(kind, terms)| kind.value(terms, &zeros).value());
        ((parts.rhs[0][row] - value) / equation.entries.iter().fold(0.0, |most, it| it.abs().max(most))).powi(2)
    };
    let ratio = late.rhs_squared / (0..patch.own_rows()).map(of_zero).sum::<f64>();
    assert!((0.99..1.01).contains(&ratio), "{ratio}");
}

#[test]
fn nor_do_other_withdrawals_from_the_water_table() {
    let parts = wetland(96, 12, 0);
    let mut rehearsal = solved_to(1e-6, &parts);
    let before = rehearsal.values()[0][0];
    rehearsal.begin(parts.rhs.clone(), |_| None);
    for ((member, patch), rhs) in rehearsal.members.values_mut().zip(&parts.patches).zip(&parts.rhs) {
        let well = (patch.ids.at(0) == parts.patches[0].ids.at(0)).then_some((0, Exchange::Wells, 1e4));
        let patch = Some(patch.loaded_with(&Vec::from_iter(well.into_iter().chain(patch.pumps()))).unwrap().into());
        member.unit.begin(Start { rhs: Some(rhs.clone()), patch, ..Start::default() });
    }
    assert_eq!(rehearsal.solve(1e-6, 2.0).set_up_bytes, 0);
    assert!(rehearsal.values()[0][0] < before - 0.1);
}

#[test]
fn blocks_that_wait_long_for_a_top_relax_without_expanding_their_tiles() {
    let parts = wetland(48, 6, 0);
    let mut rehearsal = Rehearsal::new(&parts, METHOD, FLEET);
    let start = rehearsal.values();
    (0..3).for_each(|site| rehearsal.pause(top(site), 100.0));
    rehearsal.run_for(20.0);
    assert!(rehearsal.values() != start);
    assert!(!parts.patches.iter().any(|it| it.entries.is_expanded() || it.terms.as_ref().unwrap().is_expanded()));
}

#[test]
fn a_good_guess_is_not_spoilt_and_a_wild_or_partial_one_does_no_harm() {
    let parts = wetland(64, 6, 0);
    let mut rehearsal = solved_to(1e-5, &parts);
    let heads = rehearsal.values();
    rehearsal.begin(parts.rhs.clone(), |block| Some(heads[block].clone()));
    assert!(rehearsal.worst_residual_over(0.6) < 1e-3);
    for (rise, every) in [(-30.0, 1), (500.0, 1), (0.0, 2)] {
        let guess = |block: usize| block.is_multiple_of(every).then(|| heads[block].iter().map(|h| h + rise).collect());
        rehearsal.begin(parts.rhs.clone(), guess);
        let outcome = rehearsal.solve(1e-6, 10.0);
        assert!(outcome.residual <= 1e-6, "{rise} m too high in one block of {every}: {outcome:?}");
    }
}

/// Each of these once swung for ever: the first by leaping over the drains, and the others on levels that were built while some cell was dry.
#[test]
fn a_guess_that_leaves_every_cell_dry_is_recovered_from() {
    for seed in [4602_u64, 5254, 5640, 7162] {
        let mut state = seed.wrapping_mul(0x9E37_79B9_7F4A_7C15) | 1;
        let mut draws = std::iter::repeat_with(|| {
            state ^= state << 13;
            state ^= state >> 7;
            state ^= state << 17;
            (state >> 11) as f64 / (1_u64 << 53) as f64
        });
        let [_, _, side, sites, blocks, workers, delay, row] = std::array::from_fn(|_| draws.next().unwrap());
        let (gallery, sites) =
            (Gallery::Wetland { side: 16 + (13.0 * side) as u32, seed, night: 0 }, 1 + (3.0 * sites) as u32);
        let shares = SiteShare::equal((0..sites).map(|site| format!("s{site}")));
        let parts = gallery.parts(&gallery.layout(&shares, Some(sites + (5.0 * blocks) as u32)).unwrap());
        let (delay_s, row_s) = (0.002 * 30_f64.powf(delay), Some(2e-6 * 5_f64.powf(row)));
        let fleet = Fleet { workers_a_site: 1 + (4.0 * workers) as usize, delay_s, row_s, mbit_s: 10.0, ..FLEET };
        let near_zero = |patch: &Patch| draws.by_ref().take(patch.own_rows()).map(|draw| 2.0 * draw - 1.0).collect();
        let guesses: Vec<Slab<f64>> = parts.patches.iter().map(near_zero).collect();
        let mut rehearsal = Rehearsal::new(&parts, METHOD, fleet);
        rehearsal.begin(parts.rhs.clone(), |block| Some(guesses[block].clone()));
        let outcome = rehearsal.solve(1e-2, 6.0);
        assert!(outcome.residual <= 1e-2, "seed {seed}: {outcome:?}");
    }
}

/// A dead band on the shares once held this run at 7e-8.
#[test]
fn nothing_but_rounding_holds_up_the_last_digits() {
    let gallery: Gallery = "wetland:side=300".parse().unwrap();
    let parts = gallery.parts(&gallery.layout(&SiteShare::equal(["a", "b", "c"]), Some(24)).unwrap());
    let outcome = Rehearsal::new(&parts, METHOD, Fleet { row_s: Some(400e-9), ..FLEET }).solve(1.5e-8, 4.2);
    assert!(outcome.residual <= 1.5e-8, "{outcome:?}");
}

#[test]
fn blocks_far_from_one_that_is_held_still_go_on_converging() {
    let parts = wetland(160, 25, 0);
    let mut rehearsal = Rehearsal::new(&parts, METHOD, FLEET);
    while rehearsal.members[&block(0)].sweeps < 2 {
        rehearsal.run_for(0.01);
    }
    rehearsal.pause(block(0), 1e3);
    let is_near = |index: usize| parts.patches[0].neighbours.iter().any(|near| near.block.index() == index);
    let far = |rehearsal: &mut Rehearsal| {
        let residuals = rehearsal.residuals_of_blocks().into_iter().enumerate().skip(1);
        residuals.filter(|&(index, _)| !is_near(index)).map(|(_, residual)| residual).fold(0.0, f64::max)
    };
    let before = far(&mut rehearsal);
    rehearsal.run_for(3.0);
    let after = far(&mut rehearsal);
    assert!(after < 1e-4 * before && rehearsal.residual() > 1e-2, "from {before:e} to {after:e}");
}

#[test]
fn successors_do_not_throw_the_others_back() {
    let parts = wetland(80, 12, 0);
    for lost in [&[block(5)][..], &[block(3), block(4), block(5)], &[top(1)], &[block(5), top(1)], &[top(0), top(1)]] {
        let mut rehearsal = solved_to(1e-3, &parts);
        let answer = rehearsal.values();
        rehearsal.lose(lost, 0.05);
        let mut drift: f64 = 0.0;
        for _ in 0..60 {
            rehearsal.run_for(0.01);
            let blocks = (0..).zip(rehearsal.values().into_iter().zip(&answer));
            for (_, (now, before)) in blocks.filter(|&(index, _)| !lost.contains(&block(index))) {
                drift = now.iter().zip(before.iter()).fold(drift, |drift, (a, b)| drift.max((a - b).abs()));
            }
        }
        assert!(drift < 0.05, "losing {lost:?} moved a head by {drift} m");
        let outcome = rehearsal.solve(1e-6, 5.0);
        assert!(outcome.residual <= 1e-6, "losing {lost:?}: {outcome:?}");
    }
}

#[test]
fn any_units_may_be_lost_together_at_any_time() {
    survives_any_losses(&wetland(48, 6, 0), METHOD, FLEET, 24, 1e-6);
}

#[test]
fn middle_blocks_follow_the_slopes_and_survive() {
    let mut rehearsal = Rehearsal::new(&wetland(120, 225, 0), METHOD, Fleet { workers_a_site: 8, ..FLEET });
    assert!(rehearsal.members.keys().any(|unit| unit.tier == 2));
    assert!(rehearsal.solve(1e-3, 4.0).residual <= 1e-3);
    rehearsal.lose(&[block(110), UnitId { tier: 1, index: 2 }, UnitId { tier: 2, index: 1 }], 0.05);
    assert!(rehearsal.solve(1e-6, 8.0).residual <= 1e-6);
}

#[test]
fn long_stalls_and_long_delays_cost_only_time() {
    for fleet in [Fleet { stall_s: 0.5, ..FLEET }, Fleet { delay_s: 0.4, ..FLEET }, Fleet { mbit_s: 1.0, ..FLEET }] {
        let outcome = Rehearsal::new(&wetland(64, 12, 0), METHOD, fleet).solve(1e-6, 30.0);
        assert!(outcome.residual <= 1e-6, "{fleet:?}: {outcome:?}");
    }
}

#[test]
fn an_accord_reaches_every_block_and_closes_the_steps_between_them() {
    let mut rehearsal = solved_to(1e-3, &wetland(80, 12, 0));
    let has_reached_all = (0..40).any(|_| {
        rehearsal.run_for(FLEET.delay_s / 10.0);
        rehearsal.members.values_mut().filter_map(|it| (!it.unit.seek_accord(1)).then_some(())).count() == 0
    });
    let agreed = rehearsal.residual();
    // An occasion that no top has heard of leaves the blocks with their live values again.
    rehearsal.members.values_mut().take(12).for_each(|block| _ = block.unit.seek_accord(0));
    assert!(has_reached_all && agreed < rehearsal.residual(), "{agreed:e} {:e}", rehearsal.residual());
}

#[test]
fn malformed_revisions_are_ignored() {
    let mut rehearsal = solved_to(1e-3, &wetland(48, 6, 0));
    let all: Vec<UnitId> = rehearsal.members.keys().copied().collect();
    // One row, whose entry lies far outside the matrix.
    let outside = [&[1, 1][..], &1_f64.to_le_bytes(), &[0, 1, 0xFE, 0xFF, 0x03], &1_f32.to_le_bytes()].concat();
    for (&to, &peer) in all.iter().flat_map(|to| all.iter().map(move |peer| (to, peer))) {
        let bytes = if (to.index + peer.index) % 2 == 0 { outside.clone() } else { vec![0xFF; 9] };
        let update = Update { peer, channel: Channel::Start(6), payload: Payload::Bytes(bytes.into()) };
        rehearsal.members.get_mut(&to).unwrap().unit.receive(update);
    }
    assert!(rehearsal.solve(1e-6, 5.0).residual <= 1e-6);
}

/// `A x + c x³ = b`. It gives none of the optional advice.
struct Cubic;

impl Kind for Cubic {
    fn name(&self) -> &'static str {
        "cubic"
    }

    fn check(&self, _: Row) -> Result<(), String> {
        Ok(())
    }

    fn value(&self, row: Row, x: &[f64]) -> Rounded {
        let linear: Rounded = row.entries.iter().zip(x).map(|(&entry, &x)| Rounded::exact(entry) * x).sum();
        linear + row.terms[0] * x[row.own].powi(3)
    }

    fn slopes(&self, row: Row, x: &[f64], slopes: &mut [f64]) {
        slopes.copy_from_slice(row.entries);
        slopes[row.own] += 3.0 * row.terms[0] * x[row.own].powi(2);
    }
}

#[test]
fn a_kind_from_outside_is_left_to_newtons_steps() {
    let mut parts = basin(48, 6);
    parts.layout.is_aquifer = false;
    parts.layout.nonlinear = Some(Nonlinear { kind: Cubic.name().into(), margin: 0.0 });
    for patch in &mut parts.patches {
        patch.terms = Some(Terms::tabulate(&Cubic, patch.stored_rows(), |_, terms| terms.push(1e-4)));
    }
    assert_eq!(Method::ladder(&parts.layout)[0], Method::GridTiers);
    let mut rehearsal = Rehearsal::new(&parts, METHOD, FLEET);
    rehearsal.run_for(1.0);
    assert!(rehearsal.members.values().take(6).all(|block| block.is_unsuited));
}
