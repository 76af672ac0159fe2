//! Small forecasts. Their seconds are simulated, and the claims leave room for the part that is timed.

use std::process::Command;

use serde_json::Value;

/// Twelve blocks of full size on six machines.
fn forecast(flags: &[&str]) -> Value {
    let scenario = ["--side=612", "--blocks=12", "--workers=6"];
    let output = Command::new(env!("CARGO_BIN_EXE_freewheel-forecast")).args(scenario).args(flags).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let job: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(job["certified"], true);
    job
}

#[test] // T1502
fn the_miniature_is_solved_by_the_method_of_the_full_size() {
    assert_eq!(forecast(&[])["method"], "grid-tiers");
}

#[test]
fn a_job_takes_at_least_as_long_as_its_links_and_its_cores_need() {
    let seconds = |job: &Value| job["simulated_seconds"].as_f64().unwrap();
    let narrow = forecast(&["--mbit=4"]);
    let megabytes = |class: &str| narrow["meters"]["link_megabytes"][class].as_f64().unwrap();
    // One border is 612 × 8 values, and it must cross at its full size although the miniature's is an eleventh of that.
    assert!(megabytes("Snapshot") > 0.035);
    assert!(seconds(&narrow) > megabytes("Rings") / 0.5);
    assert!(seconds(&forecast(&["--cores-a-machine=0.05"])) > 2.0 * seconds(&forecast(&[])));
}

/// A job and a power cut, on two tiny blocks for each worker.
fn large_fleet(workers: u32) -> [Value; 2] {
    let sizes = [format!("--workers={workers}"), format!("--blocks={}", 2 * workers)];
    // Dear sweeps are few.
    let prices = concat!(env!("CARGO_TARGET_TMPDIR"), "/dear-sweeps.json");
    let mut dear: Value = serde_json::from_str(include_str!("../prices.json")).unwrap();
    dear["sweep_ms"][0] = 900.into();
    std::fs::write(prices, dear.to_string()).unwrap();
    let flags = [
        "--side=6400",
        "--shrink=40",
        &format!("--prices={prices}"),
        "--method=gauss-seidel",
        "--rtol=0.9",
        "--power-cut",
    ];
    let output = Command::new(env!("CARGO_BIN_EXE_freewheel-forecast")).args(sizes).args(flags).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let mut lines = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    [(); 2].map(|()| lines.next().unwrap().unwrap())
}

#[test]
fn sites_with_deputies_solve_and_replace_a_lead_and_no_traffic_grows_with_their_square() {
    let [small, large] = [180, 720].map(large_fleet);
    for [job, _] in [&small, &large] {
        assert_eq!(job["certified"], true);
    }
    for (line, figure) in [(0, "start/store_megabytes"), (0, "load/lead_megabytes"), (1, "lead_megabytes")] {
        let [small, large] = [&small, &large].map(|it| it[line].pointer(&format!("/burdens/{figure}")).unwrap());
        assert!(large.as_f64().unwrap() < 7.0 * small.as_f64().unwrap(), "{figure}: from {small} to {large}");
    }
}
