//! What etcd's gateway sends back, and the catalog's records in it.
#![no_main]

use freewheel_protocol::{Catalog, Entry, keys};

const VALID: &str = r#"{"header":{"member_id":"7","revision":"12"},"succeeded":true,"leader":"7","responses":[
    {"response_put":{}},{"response_range":{"kvs":[{"key":"L2E=","mod_revision":"3","value":"eHl6"}]}}],
    "members":[{"ID":"7","peerURLs":["https://127.0.0.1:2380"]}]}"#;

libfuzzer_sys::fuzz_target!(|input: (Vec<(u16, u8)>, Vec<u8>)| {
    let (edits, bytes) = input;
    freewheel_node::fuzzing::etcd_answer(&freewheel_fuzz::edited(VALID.as_bytes(), &edits));
    freewheel_node::fuzzing::etcd_answer(&bytes);
    for prefix in [keys::MODELS, keys::JOBS, keys::LAYOUTS, keys::MANIFESTS] {
        Catalog::decode(&[Entry { key: format!("{prefix}1"), value: bytes.clone().into(), revision: 1 }]).ok();
    }
});
