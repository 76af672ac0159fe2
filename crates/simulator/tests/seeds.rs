//! A slice of the search that `simulate` makes.

use freewheel_simulator::{Statistics, simulate};

#[test]
fn the_first_seeds_keep_every_promise() {
    let run = |first: u64| {
        let seeds = (first..160).step_by(2);
        Vec::from_iter(seeds.map(|seed| simulate(seed).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"))))
    };
    let (even, odd) = std::thread::scope(|scope| {
        let even = scope.spawn(|| run(0));
        (run(1), even.join().unwrap())
    });
    let mut total = Statistics::default();
    even.into_iter().chain(odd).for_each(|statistics| total.include(statistics));
    for what in [
        "reports recomputed",
        "jobs paused",
        "workers drained",
        "jobs certified by tiers",
        "faults: Destroy",
        "faults: Rot",
        "workers that refused a backup",
    ] {
        assert!(total.counts.contains_key(what), "no {what} in any run");
    }
}

#[test]
fn a_seed_replays_frame_for_frame() {
    for seed in 200..208 {
        assert_eq!(simulate(seed).unwrap(), simulate(seed).unwrap());
    }
    assert_ne!(simulate(200).unwrap().fingerprint, simulate(201).unwrap().fingerprint);
}

/// See `journal/bugs-found-by-the-simulator.md`.
#[test]
fn the_seeds_that_once_found_bugs_are_clean() {
    for seed in [
        41, 123, 139, 173, 387, 444, 1196, 1358, 1392, 1487, 3029, 4493, 4757, 5656, 9217, 9505, 15052, 15639, 16569,
        34718, 37844, 41357,
    ] {
        simulate(seed).unwrap_or_else(|breach| panic!("seed {seed}: {breach}"));
    }
}
