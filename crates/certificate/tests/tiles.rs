//! A tally that reads a tile many rows at a time, against one that reads its rows one by one.

#[path = "../../iteration/tests/rehearsal/stores.rs"]
mod stores;

use std::{
    collections::BTreeMap,
    hash::{DefaultHasher, Hash as _, Hasher},
    sync::Arc,
};

use freewheel_certificate::{Equations, Frozen, Territory};
use freewheel_model::{Hash, Parts};
use serde_json::Value;
use stores::Store;

const CELLS: [&str; 3] = ["y", "x", "layer"];
const PLACES: [&str; 2] = ["y", "x"];

/// From 0 to 1, and the same for the same arguments.
fn dice(seed: u64, name: &str, at: [f64; 3]) -> f64 {
    let mut hasher = DefaultHasher::new();
    (seed, name, at.map(f64::to_bits)).hash(&mut hasher);
    hasher.finish() as f64 / u64::MAX as f64
}

fn bottom(seed: u64, at @ [.., layer]: [f64; 3]) -> f64 {
    -10.0 * layer - 9.0 * dice(seed, "bottom", at) - 0.5
}

/// Each model has some of the features, in some of its cells.
fn random_aquifer(seed: u64) -> Parts {
    let whole = |name| dice(seed, name, [0.0; 3]);
    let size = |name, at| 10_f64.powf(4.0 * dice(seed, name, at) - 2.0);
    let is_at = |name, at, most: f64| dice(seed, name, at) < most * (2.0 * whole(name) - 0.7);
    let some = |name, at, most, value| if is_at(name, at, most) { value } else { f64::NAN };
    let (layers, tables) = (1 + (4.0 * whole("layers")) as usize, 4.0 * whole("tables") - 0.5);
    let mut store = Store::new(12 + (20.0 * whole("side")) as usize, layers)
        .with("top", &PLACES, |_| 0.0)
        .with("bottom", &CELLS, |at| bottom(seed, at))
        .with("k", &CELLS, |at| size("k", at))
        .with("active", &CELLS, |at @ [y, x, layer]| match y % 2.0 == 1.0 && x % 2.0 == 1.0 {
            _ if layer > 0.0 && x > 5.0 + 40.0 * dice(seed, "end", [layer; 3]) => 0.0,
            true if is_at("gap", at, 0.4) => -1.0,
            is_odd => f64::from(!(is_odd && is_at("hole", at, 0.4))),
        })
        .with("convertible", &CELLS, |at| f64::from(at[2] < tables && !is_at("confined", at, 0.3)))
        .with("upstream_weighting", &[], |_| f64::from(whole("upstream") < 0.3))
        .with("recharge", &PLACES, |at| if is_at("arid", at, 2.0) { 0.0 } else { 1e-4 * (size("rain", at) - 0.1) })
        .with("fixed_head", &CELLS, |at| some("fixed", at, 0.03, 1.0))
        .with("general_head", &CELLS, |at| if at[0] == 3.0 { -4.0 } else { f64::NAN })
        .with("general_head_conductance", &CELLS, |at| size("general", at));
    if whole("switches") < 0.8 {
        store = store
            .with("barrier_x", &CELLS, |at| some("wall x", at, 0.2, size("barrier", at)))
            .with("barrier_y", &CELLS, |at| some("wall y", at, 0.2, size("barrier", at)))
            .with("drain_elevation", &CELLS, |at| some("drain", at, 0.5, bottom(seed, at) + 3.0))
            .with("drain_conductance", &CELLS, |at| size("drain's", at))
            .with("river_stage", &CELLS, |at| some("river", at, 0.2, bottom(seed, at) + 4.0))
            .with("river_bottom", &CELLS, |at| bottom(seed, at) + 2.0)
            .with("river_conductance", &CELLS, |at| size("river's", at))
            .with("evapotranspiration_rate", &PLACES, |at| some("plants", at, 0.7, 1e-3))
            .with("evapotranspiration_surface", &PLACES, |_| -1.0)
            .with("evapotranspiration_depth", &PLACES, |_| 3.0);
    }
    if whole("transient") < 0.3 {
        store = store
            .with("time", &["time"], |[step, ..]| 10.0 * (step + 1.0))
            .with("initial_head", &CELLS, |at| bottom(seed, at) + 5.0)
            .with("specific_storage", &CELLS, |at| 1e-5 * size("elastic", at))
            .with("specific_yield", &CELLS, |at| 0.3 * dice(seed, "pores", at));
    }
    store.parts(4)
}

/// Level, flooded, or anything from dry to full.
fn head(seed: u64, kind: u32, [y, x, layer]: [f64; 3]) -> f64 {
    let (bottom, part) = (bottom(seed, [y, x, layer]), dice(seed, "head", [y, x, layer]));
    match kind {
        0 => -6.0,
        1 => 1.0 + part,
        2 if part < 0.2 => bottom + (part - 0.1) * 1e-4,
        _ => bottom + 25.0 * part - 8.0,
    }
}

/// Sums may differ by their order. Anything else is some one row's, and must be the very same.
fn assert_agree(name: &str, found: &Value, expected: &Value, scale: f64) {
    const SUMS: [&str; 9] =
        ["small", "middling", "large", "imbalance", "turnover", "grain", "gain", "allowance", "total"];
    const OF_BUDGETS: [&str; 9] = [
        "falling",
        "rising",
        "at_stake",
        "most_taken",
        "most_given",
        "most_leaked",
        "saturated",
        "most_spilt",
        "trapped",
    ];
    let is_sum = |key: &str| SUMS.contains(&key) || OF_BUDGETS.contains(&key);
    match (found, expected) {
        (Value::Object(found), Value::Object(expected)) if found.len() == expected.len() => {
            expected.iter().for_each(|(key, value)| assert_agree(&format!("{name}.{key}"), &found[key], value, scale));
        }
        (Value::Array(found), Value::Array(expected)) if found.len() == expected.len() => {
            found.iter().zip(expected).for_each(|(found, expected)| assert_agree(name, found, expected, scale));
        }
        (Value::Number(found), Value::Number(expected)) if name.split('.').any(is_sum) => {
            let [found, expected] = [found, expected].map(|number| number.as_f64().unwrap());
            let cancels = name.ends_with("imbalance") || name.ends_with("gain");
            let limit = 1e-12 * if cancels { scale } else { expected };
            assert!((found - expected).abs() <= limit, "{name}: {found} is not {expected}");
        }
        // A tile also counts a confined cell that is tied to one beside it, which can only lead to a survey.
        _ if name.ends_with("faintest_supply") => {
            let [found, expected] = [found, expected].map(|it| it.as_f64().unwrap_or(f64::INFINITY));
            assert!(found <= expected, "{name}: {found} is over {expected}");
        }
        // Rows may tie for the worst.
        _ if name.contains("worst") => {
            assert!(name.ends_with("row") || found.as_f64().map(f64::abs) == expected.as_f64().map(f64::abs), "{name}");
        }
        _ => assert_eq!(found, expected, "{name}"),
    }
}

#[test]
fn a_tile_has_the_tally_of_its_rows() {
    let seeds = std::env::var("FREEWHEEL_AQUIFERS").map_or(120, |count| count.parse().unwrap());
    let (mut trickling, mut failing) = (0, 0);
    for seed in 0..seeds {
        let Parts { layout, patches, rhs } = random_aquifer(seed);
        let grid = layout.grid.unwrap();
        for kind in 0..4 {
            let frozen = |is_in_lanes: bool| {
                Vec::from_iter(patches.iter().zip(&rhs).map(|(patch, rhs)| {
                    let (territory, hash) = (Territory::of(&layout, patch.block), Hash::of(b""));
                    let equations = Equations::new(&territory, Arc::new(patch.clone()), hash, rhs.clone(), hash);
                    let equations = if is_in_lanes { equations } else { equations.row_by_row() };
                    assert!(patch.stored_tile().is_some());
                    let places = patch.ids[..patch.own_rows()].iter().map(|&id| grid.cell(id));
                    let heads = places.map(|(y, x, layer)| head(seed, kind, [y, x, layer].map(f64::from)));
                    Frozen::new(equations.balancing_water(true), heads.collect())
                }))
            };
            let (in_lanes, one_by_one) = (frozen(true), frozen(false));
            for (block, (found, expected)) in layout.block_ids().zip(in_lanes.iter().zip(&one_by_one)) {
                let sent =
                    layout.block_ids().zip(&in_lanes).flat_map(|(from, it)| it.borders().map(move |it| (from, it)));
                let borders = BTreeMap::from_iter(sent.filter(|(_, it)| it.0 == block).map(|(from, it)| (from, it.1)));
                let [found, expected] = [found, expected]
                    .map(|it| serde_json::to_string(&it.tally(&borders).unwrap()).unwrap().parse::<Value>().unwrap());
                let sums = &expected["sums"];
                let scale = sums["total"]["computed"].as_f64().unwrap()
                    + expected["flows"]["setting"]["turnover"].as_f64().unwrap();
                assert_agree(&format!("seed {seed}, heads {kind}, block {block}: tally"), &found, &expected, scale);
                trickling += u32::from(sums["trickle"]["middling"] != 0.0);
                failing += u32::from(sums["failing_cells"] != 0);
            }
        }
    }
    assert!(trickling > 0 && failing > 0, "{trickling} tallies had a trickle, and {failing} a failing cell");
}

#[test]
fn trimming_a_tile_adds_a_fair_part_of_the_noise_allowed() {
    let (noise, mut squares, mut rows) = (1e-10, 0.0, 0);
    for patch in (0..40).flat_map(|seed| random_aquifer(seed).patches) {
        let exact = Vec::from_iter((0..patch.own_rows()).map(|row| 0.01 + 0.001 * (row as f64).sin()));
        let mut trimmed = exact.clone();
        freewheel_model::Trimmer::new(&patch).trim(&mut trimmed, noise);
        let change = |&j: &u32| trimmed.get(j as usize).map_or(0.0, |trimmed| trimmed - exact[j as usize]);
        for (columns, entries) in (0..exact.len()).map(|row| patch.row(row)) {
            squares += columns.iter().map(change).zip(entries).map(|(change, it)| change * it).sum::<f64>().powi(2);
        }
        rows += exact.len();
    }
    let added = (squares / rows as f64).sqrt();
    assert!((0.3 * noise..noise).contains(&added), "{added:e}");
}
