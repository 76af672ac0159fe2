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
