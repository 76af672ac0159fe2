//! Ground on which the nonlinear tiers' linear model misleads, in simulated time, so that the sweeps can be bounded.

mod rehearsal;

use freewheel_iteration::{Channel, Fan, Method};
use freewheel_model::{Cutting, SiteShare};
use rehearsal::{Fleet, Prices, Rehearsal, Staging, Store, block};

const PLAN: &[&str] = &["y", "x"];
const CELLS: &[&str] = &["y", "x", "layer"];

/// Smooth, irregular, and between about −2 and 2.
fn waves(y: f64, x: f64, length: f64) -> f64 {
    let [y, x] = [y / length, x / length];
    (x + 0.7 * y).sin() + (1.3 * y - 0.4 * x + 2.0).sin() * (0.5 + (0.61 * x).cos() / 2.0) + 0.3 * (2.9 * x + y).sin()
}

fn only_if(condition: bool, value: f64) -> f64 {
    if condition { value } else { f64::NAN }
}

/// Land with a drain in every cell of its surface, and layers down to these depths.
fn drained(side: usize, depths: &[f64], conductance: f64, top: fn(f64, f64) -> f64) -> Store {
    Store::new(side, depths.len())
        .with("top", PLAN, |[y, x, _]| top(y, x))
        .with("bottom", CELLS, |[y, x, layer]| top(y, x) - depths[layer as usize])
        .with("drain_elevation", CELLS, |[y, x, layer]| only_if(layer == 0.0, top(y, x)))
        .with("drain_conductance", &[], |_| conductance)
}

fn rehearsal(store: &Store, blocks: u32) -> Rehearsal {
    let parts = store.parts(blocks);
    assert_eq!(Method::ladder(&parts.layout)[0], Method::NonlinearTiers, "{blocks} blocks");
    // A round of sweeps takes about 20 ms.
    let row_s = Some(0.02 * f64::from(blocks.min(4)) / parts.layout.active() as f64);
    let fleet = Fleet { workers_a_site: 4, slowdown: 1.0, row_s, ..Fleet::default() };
    Rehearsal::new(&parts, Method::NonlinearTiers, fleet)
}

fn assert_solved_within(sweeps: f64, store: &Store, cuts: &[u32]) {
    for &blocks in cuts {
        let outcome = rehearsal(store, blocks).solve(1e-7, 0.05 * sweeps);
        assert!(outcome.residual <= 1e-7 && outcome.sweeps <= sweeps, "{blocks} blocks: {outcome:?}");
    }
}

fn sheet_on_a_slope(upstream_weighting: bool) -> Store {
    drained(80, &[5.0], 1e3, |y, x| 300.0 - 2.0 * x + 6.0 * waves(y, x, 9.0))
        .with("k", PLAN, |[y, x, _]| 30.0 * waves(x, y, 3.0).exp())
        .with("convertible", &[], |_| 1.0)
        .with("upstream_weighting", &[], |_| upstream_weighting.into())
        .with("recharge", &[], |_| 5e-5)
}

#[test]
fn a_thin_sheet_of_water_runs_down_a_long_slope() {
    for upstream_weighting in [false, true] {
        assert_solved_within(60.0, &sheet_on_a_slope(upstream_weighting), &[1, 9]);
    }
}

#[test]
fn a_block_that_is_lost_from_that_slope_costs_only_time() {
    let mut rehearsal = rehearsal(&sheet_on_a_slope(false), 9);
    assert!(rehearsal.solve(1e-3, 2.0).residual <= 1e-3);
    rehearsal.lose(&rehearsal.hosted_with(block(4)), 0.1);
    let outcome = rehearsal.solve(1e-7, 4.0);
    assert!(outcome.residual <= 1e-7, "{outcome:?}");
}

#[test]
fn thin_soil_on_tight_rock_dries_and_fills_without_swinging() {
    let store = drained(64, &[4.0, 24.0, 124.0], 1e4, |y, x| 500.0 + 40.0 * waves(y, x, 7.0).abs())
        .with("k", CELLS, |[y, x, layer]| [10.0, 0.02, 1e-3][layer as usize] * waves(x + 9.0 * layer, y, 2.0).exp())
        .with("convertible", &["layer"], |[layer, ..]| (layer == 0.0).into())
        .with("recharge", &[], |_| 2e-4);
    assert_solved_within(60.0, &store, &[1, 4, 40]);
}

#[test]
fn a_water_table_that_cuts_across_many_layers_is_not_held_back_by_the_films_where_it_does() {
    let depths = Vec::from_iter((1..=12).map(|layer| 4.0 * f64::from(layer)));
    let store = drained(64, &depths, 1e3, |y, x| 100.0 + 8.0 * waves(y, x, 6.0) + 0.3 * x)
        .with("k", CELLS, |[y, x, layer]| 10.0 * waves(x + 9.0 * layer, y, 4.0).exp())
        .with("convertible", &[], |_| 1.0)
        .with("recharge", &[], |_| 5e-5);
    assert_solved_within(29.0, &store, &[1]);
}

#[test]
fn films_on_a_clay_are_solved_while_the_aquifer_under_it_is_held() {
    let store = drained(80, &[5.0, 15.0, 75.0], 1e3, |y, x| 300.0 - 2.0 * x + 6.0 * waves(y, x, 9.0))
        .with("k", CELLS, |[y, x, layer]| [30.0, 2e-5, 15.0][layer as usize] * waves(x + 9.0 * layer, y, 3.0).exp())
        .with("convertible", &["layer"], |[layer, ..]| (layer == 0.0).into())
        .with("recharge", &[], |_| 3e-4);
    assert_solved_within(45.0, &store, &[1, 4]);
}

#[test]
fn hundreds_of_islets_are_each_held_by_the_sea() {
    let store = Store::new(120, 1)
        .with("active", PLAN, |[y, x, _]| (x < 20.0 || waves(y * y, x * x, 1.7) > 0.5).into())
        .with("top", &[], |_| 2.0)
        .with("bottom", PLAN, |[y, x, _]| 10.0 * waves(y, x, 5.0) - 100.0)
        .with("k", PLAN, |[y, x, _]| 8.0 * waves(x, y, 3.0).exp())
        .with("convertible", &[], |_| 1.0)
        .with("general_head", &[], |_| 0.0)
        .with("general_head_conductance", &[], |_| 400.0)
        .with("recharge", &[], |_| 5e-4);
    assert_solved_within(30.0, &store, &[1, 4]);
}

/// Lenses of gravel in tight rock, under stiff drains.
fn rolling_land() -> Store {
    drained(160, &[5.0, 50.0], 1e6, |y, x| 800.0 + 15.0 * waves(y, x, 14.0))
        .with("k", PLAN, |[y, x, _]| 10.0_f64.powf(waves(x, y, 11.0).round()))
        .with("recharge", &[], |_| 2e-5)
}

#[test]
fn most_drains_turn_off_within_a_cold_starts_first_sweeps() {
    assert_solved_within(27.0, &rolling_land(), &[1]);
}

#[test]
fn a_run_that_is_given_up_while_the_drains_open_leaves_the_next_the_true_equations() {
    let mut rehearsal = rehearsal(&rolling_land(), 4);
    assert!(rehearsal.solve(1e-7, 2.0).residual <= 1e-7);
    let (answer, rhs) = (rehearsal.values(), rolling_land().parts(4).rhs);
    rehearsal.begin(rhs.clone(), |_| None);
    while rehearsal.members[&block(0)].sweeps < 2 {
        rehearsal.run_for(0.005);
    }
    rehearsal.begin(rhs, |block| Some(answer[block].clone()));
    assert!(rehearsal.worst_residual_over(0.3) <= 1e-5);
}

fn hills(side: usize) -> Store {
    drained(side, &[20.0], 1e3, |y, x| 100.0 + 15.0 * waves(y, x, 16.0))
        .with("k", PLAN, |[y, x, _]| 5.0 * waves(x, y, 5.0).exp())
        .with("convertible", &[], |_| 1.0)
        .with("recharge", &[], |_| 1e-4)
}

#[test]
fn quick_sweeps_behind_a_slow_link_are_not_taken_for_moves_that_lead_nowhere() {
    let fleet = Fleet { workers_a_site: 3, delay_s: 0.3, ..Fleet::default() };
    let prices = Some(Prices { sweep_s: 0.017, middle_s: 0.015, top_s: 0.025 });
    let staging = Staging { prices, ..Staging::default() };
    let sites = SiteShare::equal(["east", "west"].map(String::from));
    let parts = hills(96).cut(&Cutting { sites, blocks: Some(6), ..Cutting::default() });
    let mut rehearsal = Rehearsal::staged(&parts, Method::NonlinearTiers, fleet, staging);
    let outcome = rehearsal.solve(1e-7, 17.0 * fleet.delay_s);
    assert!(outcome.residual <= 1e-7, "{outcome:?}");
}

#[test]
fn nor_are_quick_sweeps_under_a_slow_top() {
    let prices = Some(Prices { sweep_s: 0.015, middle_s: 0.03, top_s: 0.3 });
    let staging = Staging { fan: Fan { blocks: 4, middles: 8 }, prices, ..Staging::default() };
    let fleet = Fleet { workers_a_site: 16, ..Fleet::default() };
    let outcome = Rehearsal::staged(&hills(128).parts(16), Method::NonlinearTiers, fleet, staging).solve(1e-7, 12.0);
    assert!(outcome.residual <= 1e-7, "{outcome:?}");
}

#[test]
fn a_tight_clay_under_gravel_is_not_lost_in_the_rounding_of_a_slow_link() {
    let conductivities = [300.0, 1e-11, 1e-11, 1e-11];
    let land = drained(96, &[100.0, 120.0, 140.0, 160.0], 1e3, |y, x| 100.0 + 5.0 * waves(y, x, 16.0))
        .with("k", CELLS, |[y, x, layer]| conductivities[layer as usize] * waves(x, y + 9.0 * layer, 5.0).exp())
        .with("recharge", &[], |_| 1e-3);
    let sites = SiteShare::equal(["east", "west"].map(String::from));
    let parts = land.cut(&Cutting { sites, blocks: Some(6), ..Cutting::default() });
    let prices = Some(Prices { sweep_s: 0.01, middle_s: 0.005, top_s: 0.005 });
    let (fleet, staging) = (Fleet { workers_a_site: 3, ..Fleet::default() }, Staging { prices, ..Staging::default() });
    let outcome = Rehearsal::staged(&parts, Method::NonlinearTiers, fleet, staging).solve(1e-9, 1.2);
    assert!(outcome.residual <= 1e-9, "{outcome:?}");
}

#[test]
fn blocks_under_middle_blocks_begin_while_their_top_is_away() {
    let (parts, prices) = (rolling_land().parts(16), Some(Prices { sweep_s: 0.005, middle_s: 0.002, top_s: 0.002 }));
    let staging = Staging { fan: Fan { blocks: 8, middles: 8 }, prices, ..Staging::default() };
    let fleet = Fleet { workers_a_site: 4, ..Fleet::default() };
    let mut rehearsal = Rehearsal::staged(&parts, Method::NonlinearTiers, fleet, staging);
    let top = *rehearsal.members.keys().last().unwrap();
    rehearsal.pause(top, 1.0);
    rehearsal.run_for(0.9);
    assert!(rehearsal.members[&top].sweeps == 0 && (0..16).all(|it| rehearsal.members[&block(it)].sweeps >= 5));
    let outcome = rehearsal.solve(1e-7, 1.7);
    assert!(outcome.residual <= 1e-7, "{outcome:?}");
}

/// A plain with a deep hollow of this radius in its bedrock, round this row and column. Its well asks a thousandth more than the rain that gets there.
fn overdrawn_hollow(centre: f64, radius: f64) -> Store {
    let far = move |y: f64, x: f64| (y - centre).hypot(x - centre) / radius;
    let bottom =
        |far: f64| if far < 1.0 { 20.0 - 400.0 * (1.0 - far).powi(2) } else { 20.0 - (80.0 * (far - 1.0)).min(60.0) };
    let rain = |y: f64, x: f64| if far(y, x) < 0.9 { 2e-2 } else { 0.0 };
    let supply: f64 = (0..128 * 128).map(|it| 1e4 * rain(f64::from(it / 128), f64::from(it % 128))).sum();
    Store::new(128, 1)
        .with("top", &[], |_| 60.0)
        .with("bottom", PLAN, |[y, x, _]| bottom(far(y, x)))
        .with("drain_elevation", CELLS, |[y, x, _]| {
            only_if(far(y, x) > 1.5 && (far(y, x) < 1.75 || x % 20.0 == 0.0), 0.0)
        })
        .with("drain_conductance", &[], |_| 1e4)
        .with("k", &[], |_| 15.0)
        .with("convertible", &[], |_| 1.0)
        .with("upstream_weighting", &[], |_| 1.0)
        .with("recharge", PLAN, |[y, x, _]| if far(y, x) > 1.2 { 2e-4 } else { rain(y, x) })
        .with("well_y", &["well"], |_| 100.0 * centre)
        .with("well_x", &["well"], |_| 100.0 * centre)
        .with("well_layer", &["well"], |_| 0.0)
        .with("well_rate", &["well"], |_| -1.001 * supply)
}

#[test]
fn a_well_that_asks_slightly_too_much_empties_its_hollow() {
    assert_solved_within(45.0, &overdrawn_hollow(30.0, 8.0), &[1, 4]);
}

#[test]
fn four_blocks_copies_of_a_hollow_on_their_corner_come_to_agree() {
    let far = |y: f64, x: f64| (y - 122.0).hypot(x - 122.0);
    let bottom = |far: f64| {
        if far < 16.0 { 20.0 - 400.0 * (1.0 - far / 16.0).powi(2) } else { 20.0 - (5.0 * (far - 16.0)).min(60.0) }
    };
    let is_drained = |y: f64, x: f64| far(y, x) > 24.0 && (far(y, x) < 28.0 || x % 20.0 == 0.0);
    // A well that asks for far more gets 38,548.
    let plain = Store::new(256, 1)
        .with("top", &[], |_| 60.0)
        .with("bottom", PLAN, |[y, x, _]| bottom(far(y, x)))
        .with("drain_elevation", CELLS, |[y, x, _]| only_if(is_drained(y, x), 0.0))
        .with("drain_conductance", &[], |_| 1e4)
        .with("k", &[], |_| 15.0)
        .with("convertible", &[], |_| 1.0)
        .with("upstream_weighting", &[], |_| 1.0)
        .with("recharge", &[], |_| 5e-3)
        .with("well_y", &["well"], |_| 12_200.0)
        .with("well_x", &["well"], |_| 12_200.0)
        .with("well_layer", &["well"], |_| 0.0)
        .with("well_rate", &["well"], |_| -38_590.0);
    assert_solved_within(120.0, &plain, &[4]);
}

#[test]
fn a_hollow_that_no_block_holds_whole_is_emptied_by_one_of_them() {
    assert_solved_within(60.0, &overdrawn_hollow(64.0, 30.0), &[2, 4]);
}

#[test]
fn and_so_it_is_across_a_slow_link_while_any_of_those_blocks_is_lost() {
    let sites = SiteShare::equal(["east", "west"].map(String::from));
    let parts = overdrawn_hollow(64.0, 30.0).cut(&Cutting { sites, blocks: Some(4), ..Cutting::default() });
    let prices = Some(Prices { sweep_s: 0.05, middle_s: 0.01, top_s: 0.01 });
    for lost in [0, 3] {
        let (fleet, staging) =
            (Fleet { workers_a_site: 2, ..Fleet::default() }, Staging { prices, ..Staging::default() });
        let mut rehearsal = Rehearsal::staged(&parts, Method::NonlinearTiers, fleet, staging);
        // That is the channel on which an owner sends its heads.
        for _ in 0..100 {
            if rehearsal.edges_between_blocks(Channel::Start(10)) > 0 {
                break;
            }
            rehearsal.run_for(0.05);
        }
        assert!(rehearsal.edges_between_blocks(Channel::Start(10)) > 0);
        rehearsal.lose(&[block(lost)], 0.2);
        let outcome = rehearsal.solve(1e-7, 12.0);
        assert!(outcome.residual <= 1e-7, "block {lost}: {outcome:?}");
    }
}

/// Rough bedrock under a plain, whose hundreds of wells together ask for most of the rain.
fn pumped_plain(seed: u32) -> Store {
    let dice = move |well: f64, throw: u32| {
        let mixed = (u64::from(seed) << 32 | u64::from(throw) << 24 | well as u64).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        ((mixed ^ mixed >> 29).wrapping_mul(0xBF58_476D_1CE4_E5B9) >> 40) as f64 / f64::from(1 << 24)
    };
    let shift = 37.0 * f64::from(seed);
    let field = move |y: f64, x: f64, length: f64| waves(y + shift, x - 0.6 * shift, length);
    let depth =
        move |y: f64, x: f64| 40.0 * (0.7 * field(y, x, 9.0) + 0.5 * field(x, y, 3.7) + 0.2 * field(y, x, 1.3)).exp();
    let top = move |y: f64, x: f64| 100.0 + 12.0 * field(x, y, 17.0);
    Store::new(128, 1)
        .with("top", PLAN, |[y, x, _]| top(y, x))
        .with("bottom", PLAN, |[y, x, _]| top(y, x) - depth(y, x))
        .with("drain_elevation", CELLS, |[y, x, _]| top(y, x))
        .with("drain_conductance", &[], |_| 1e3)
        .with("k", PLAN, |[y, x, _]| 30.0 * field(y, x, 6.0).exp())
        .with("convertible", &[], |_| 1.0)
        .with("upstream_weighting", &[], |_| 1.0)
        .with("recharge", &[], |_| 2e-4)
        .with_wells(200)
        .with("well_y", &["well"], |[well, ..]| 100.0 * (128.0 * dice(well, 0)).floor())
        .with("well_x", &["well"], |[well, ..]| 100.0 * (128.0 * dice(well, 1)).floor())
        .with("well_layer", &["well"], |_| 0.0)
        .with("well_rate", &["well"], |[well, ..]| -(10.0 + 30.0 * dice(0.0, 3)) * (4.0 * dice(well, 2)).exp())
}

#[test]
fn a_leap_does_not_swing_a_pond_across_its_level_for_ever() {
    assert_solved_within(60.0, &pumped_plain(19), &[4]);
}

#[test]
fn a_block_is_disturbed_by_an_owners_new_heads_though_no_ring_shows_them() {
    // That is the channel on which an owner sends its heads.
    let (core, mut rehearsal) = (Channel::Start(10), rehearsal(&overdrawn_hollow(64.0, 30.0), 2));
    while rehearsal.edges_between_blocks(core) == 0 {
        assert!(rehearsal.members[&block(0)].sweeps < 60);
        rehearsal.run_for(0.005);
    }
    let (reader, stale) = rehearsal.newest_between_blocks(core).unwrap();
    assert!(rehearsal.solve(1e-7, 3.0).residual <= 1e-7);
    let unit = &mut rehearsal.members.get_mut(&reader).unwrap().unit;
    let calm = unit.disturbance().unwrap();
    unit.receive(stale);
    assert!(unit.disturbance().unwrap() > 1e3 * calm, "{calm}");
}

/// N1015 is open, so this is expected to fail.
#[test]
#[should_panic(expected = "9 blocks")]
fn a_body_is_kept_though_it_has_been_solved_to_the_floor() {
    assert_solved_within(50.0, &pumped_plain(4), &[9]);
}
