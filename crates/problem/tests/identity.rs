//! Whatever changes a job's equations changes its problem's identity, and nothing else does.

use std::collections::BTreeMap;

use freewheel_model::Hash;
use freewheel_problem::{Problem, Submission};
use freewheel_protocol::ProblemId;
use freewheel_wire::json::{Model, Past};
use serde_json::{Value, json};

fn hash(text: &str) -> Hash {
    Hash::of(text.as_bytes())
}

fn model(rows: &str, rhs: &str) -> Model {
    let model = json!({
        "id": 1, "name": "valley", "unknowns": 8, "active": 8, "nonzeros": 20, "blocks": 1, "face_rule": "capped",
        "has_flows": true, "matrix_hash": hash(rows), "rhs_hash": hash(rhs),
    });
    serde_json::from_value(model).unwrap()
}

fn asking(mut request: Value) -> Submission {
    request.as_object_mut().unwrap().entry("model").or_insert("valley".into());
    Submission { request: serde_json::from_value(request).unwrap(), ..Submission::default() }
}

/// The store at `/a` holds `contents`, and `/b` holds something else.
fn id_with(submission: &Submission, model: &Model, contents: &str) -> ProblemId {
    let hashed = [("/a".into(), hash(contents)), ("/b".into(), hash("other"))].into();
    Problem::new(submission, model, &hashed).unwrap().id()
}

fn id(submission: &Submission) -> ProblemId {
    id_with(submission, &model("rows", "rhs"), "rain")
}

fn first_step_from(past: Past) -> Submission {
    Submission { past: Some(past), ..asking(json!({"time_step": 0})) }
}

#[test]
fn each_input_changes_the_identity() {
    let step = |duration, capacity| json!({"duration": duration, "storage": [{"capacity": capacity}]});
    let requests = [
        json!({}),
        json!({"night": 1}),
        json!({"night": 2}),
        json!({"gallery": "basin:side=8,night=1"}),
        json!({"gallery": "basin:side=8,night=2"}),
        json!({"rhs": {"dataset": 5, "blocks": [hash("one")]}}),
        json!({"rhs": {"dataset": 5, "blocks": [hash("two")]}}),
        json!({"stresses": "/a"}),
        json!({"stresses": "/b"}),
        json!({"time_step": 0}),
        json!({"time_step": 1, "from_job": 7}),
        json!({"time_step": 1, "from_job": 8}),
        json!({"time_step": 2, "from_job": 7}),
        json!({"step": step(30, 2), "from_job": 7}),
        json!({"step": step(30, 2), "from_job": 8}),
        json!({"step": step(31, 2), "from_job": 7}),
        json!({"step": step(30, 3), "from_job": 7}),
        json!({"edits": [{"row": 1, "add": 2}]}),
        json!({"edits": [{"row": 2, "add": 2}]}),
        json!({"edits": [{"column": 1, "add": 2}]}),
        json!({"edits": [{"layer": 1, "add": 2}]}),
        json!({"edits": [{"unknown": 1, "add": 2}]}),
        json!({"edits": [{"row": 1, "add": 2.000000000000001}]}),
        json!({"edits": [{"row": 1, "set": 2}]}),
        json!({"edits": [{"row": 1, "scale": 2}]}),
        json!({"edits": [{"row": 1, "add_diagonal": 2}]}),
        json!({"edits": [{"row": 1, "scale_couplings": 2}]}),
        json!({"edits": [{"add": 1}, {"scale": 2}]}),
        json!({"edits": [{"scale": 2}, {"add": 1}]}),
        json!({"conductivity": [{"factor": 2}]}),
        json!({"conductivity": [{"factor": 3}]}),
        json!({"conductivity": [{"factor": 2, "layer": 1}]}),
        json!({"conductivity": [{"field": "/a"}]}),
        json!({"changes": [{"variable": "k", "scale": 2}]}),
        json!({"changes": [{"variable": "k", "scale": 3}]}),
        json!({"changes": [{"variable": "k", "set": 2}]}),
        json!({"changes": [{"variable": "k", "scale": 2, "layer": 1}]}),
        json!({"changes": [{"variable": "recharge", "scale": 2}]}),
    ];
    let grown = |recharge| {
        let origin = json!({
            "store": "/model", "is_sealed": true, "variables": {"recharge": hash(recharge)}, "plan": hash(""), "layers": [1],
        });
        Submission { grown: serde_json::from_value(origin).unwrap(), ..asking(json!({"time_step": 0})) }
    };
    let pasts = [Past::InitialHeads, Past::Job(7), Past::Job(8), Past::Store("/a".into()), Past::Store("/b".into())];
    let of_series = pasts.map(first_step_from).into_iter().chain([grown("dry"), grown("wet")]);
    let mut seen = BTreeMap::new();
    for submission in requests.map(asking).into_iter().chain(of_series) {
        let ids = [("rows", "rhs"), ("other", "rhs"), ("rows", "other")]
            .map(|(rows, rhs)| id_with(&submission, &model(rows, rhs), "rain"));
        for ProblemId(id) in ids {
            let earlier = seen.insert(id, submission.clone());
            assert!(earlier.is_none(), "{submission:?} is taken for {earlier:?}");
        }
    }
}

#[test]
fn a_store_counts_by_what_it_holds() {
    let requests = [
        json!({"stresses": "/a"}),
        json!({"conductivity": [{"field": "/a"}]}),
        json!({"changes": [{"variable": "k", "scale": "/a"}]}),
    ];
    let model = model("rows", "rhs");
    for submission in requests.map(asking).into_iter().chain([first_step_from(Past::Store("/a".into()))]) {
        assert_ne!(id_with(&submission, &model, "rain"), id_with(&submission, &model, "drought"), "{submission:?}");
        assert!(Problem::new(&submission, &model, &BTreeMap::new()).is_none(), "{submission:?} needs no hash");
    }
}

#[test]
fn keys_guesses_and_options_do_not_count_and_nor_does_where_the_model_lies() {
    let wishes =
        json!({"model": "2", "night": 1, "key": "k", "follows": 9, "from_job": 7, "rtol": 1e-3, "priority": "low"});
    let twin = Model { id: 2, ..model("rows", "rhs") };
    assert_eq!(id_with(&asking(wishes), &twin, "rain"), id(&asking(json!({"night": 1}))));
}

/// Records keep these hashes. With another, a repeat would be known only while the build makes the same bytes.
#[test]
fn the_identity_is_the_same_in_every_build() {
    let everything = json!({
        "stresses": "/a",
        "edits": [{"row": [1, 3], "add": 2}],
        "conductivity": [{"factor": 2, "field": "/b"}],
        "changes": [{"variable": "k", "layer": 1, "scale": 2}],
        "step": {"duration": 30, "storage": [{"capacity": 2}]},
        "from_job": 7,
    });
    assert_eq!(format!("{:.16}", id(&asking(everything)).0), "5d42e133eb4fa22d");
}
