//! `docs/openapi.json` is what the routes say of themselves.

use std::{env, fs};

#[test]
fn the_committed_description_is_that_of_the_routes() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/openapi.json");
    let description = freewheel_api::openapi().to_pretty_json().unwrap() + "\n";
    if env::var_os("UPDATE_OPENAPI").is_some() {
        fs::write(path, &description).unwrap();
    }
    let advice = "the API has changed; if that was meant, run this test with UPDATE_OPENAPI=1";
    assert!(fs::read_to_string(path).unwrap() == description, "{advice}");
}
