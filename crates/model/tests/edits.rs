//! Edits, judged against the same sums made on the whole matrix.

use std::collections::BTreeMap;

use freewheel_model::{Cutting, Edit, Editor, Gallery, Input, Outline, Patch, TimeStep};
use serde_json::{from_value, json};

const SIDE: u64 = 40;

fn cut(name: &str) -> Input {
    let cutting = Cutting { blocks: Some(9), overlap: Some(3), ..Cutting::default() };
    name.parse::<Gallery>().unwrap().system(1).unwrap().cut(&cutting).unwrap()
}

fn edits(list: serde_json::Value) -> Vec<Edit> {
    from_value(list).unwrap()
}

#[test]
fn every_copy_of_a_row_is_edited_as_the_whole_system_would_be() {
    let input = cut("basin:side=40");
    let list = edits(json!([
        {"row": [5, 30], "column": [10, 20], "layer": [0, 2], "scale_couplings": 0.25},
        {"layer": 0, "scale": 0.5},
        {"row": 13, "column": 14, "layer": 3, "add": -500},
        {"unknown": [100, 200], "add_diagonal": 7},
        {"unknown": 150, "set": 1},
    ]));
    let storage = json!([{"capacity": 2}, {"layer": 0, "capacity": 60}]);
    let step: TimeStep = from_value(json!({"duration": 4, "storage": storage})).unwrap();
    let editor = Editor::new(input.layout(), &list, Some(&step)).unwrap();

    let in_zone = |id: u64| (5..30).contains(&(id / 8 / SIDE)) && (10..20).contains(&(id / 8 % SIDE)) && id % 8 < 2;
    let (rate, past) = (|id: u64| if id.is_multiple_of(8) { 15.0 } else { 0.5 }, |id: u64| (id as f64).cos());
    for block in input.layout().block_ids() {
        let (patch, ids) = (input.patch(block).unwrap(), Outline::of_tile(input.layout(), block).unwrap().ids);
        let edited = Patch::decode(editor.rows(&patch).unwrap().unwrap().encode()).unwrap();
        let before: Vec<_> = ids.iter().map(|&id| past(id)).collect();
        let rhs = editor.rhs(block, &ids, &input.rhs(block), Some(&before)).unwrap();
        for (point, &id) in ids.iter().enumerate() {
            let mut row: BTreeMap<_, _> = input.system().row(id).collect();
            let scaled = row.iter_mut().filter(|(other, _)| **other != id && in_zone(id) && in_zone(**other));
            let taken: f64 = scaled.map(|(_, entry)| 0.75 * std::mem::replace(entry, 0.25 * *entry)).sum();
            *row.get_mut(&id).unwrap() += taken + rate(id) + if (100..200).contains(&id) { 7.0 } else { 0.0 };
            for (found, expected) in edited.row(point).1.iter().zip(row.values()) {
                assert!((found - expected).abs() <= 1e-13 * expected.abs(), "row {id}");
            }
            let b = input.rhs(block)[point] * if id.is_multiple_of(8) { 0.5 } else { 1.0 };
            let b = if id == 150 { 1.0 } else { b - if id == (13 * SIDE + 14) * 8 + 3 { 500.0 } else { 0.0 } };
            assert_eq!(rhs[point], b + rate(id) * past(id), "row {id}");
        }
    }
}

#[test]
fn blocks_that_an_edit_does_not_reach_stay_as_they_are() {
    let input = cut("basin:side=40");
    let list = edits(json!([{"row": [0, 4], "column": [0, 4], "scale_couplings": 9}]));
    let editor = Editor::new(input.layout(), &list, None).unwrap();
    let changed = input.layout().block_ids().filter_map(|block| editor.rows(&input.patch(block).unwrap()).unwrap());
    assert_eq!(changed.count(), 1);
}

#[test]
fn a_tile_has_the_outline_of_its_patch() {
    let input = cut("basin:side=40");
    for block in input.layout().block_ids() {
        assert_eq!(Outline::of_tile(input.layout(), block), Some(Outline::of(&input.patch(block).unwrap())));
    }
}

#[test]
fn a_wrong_edit_is_refused_with_the_reason() {
    for (name, edit, reason) in [
        ("basin:side=40", json!({"row": 40, "add": 1}), "edit 0: there is no row 40"),
        ("basin:side=40", json!({"layer": [3, 3], "add": 1}), "is empty"),
        ("basin:side=40", json!({"scale_couplings": 0}), "positive"),
        ("mesh:side=16", json!({"layer": 0, "add": 1}), "not a grid"),
    ] {
        let refusal = Editor::new(cut(name).layout(), &edits(json!([edit])), None).err().unwrap().to_string();
        assert!(refusal.contains(reason), "{refusal}");
    }
    for edit in [json!({"rows": 1, "add": 1}), json!({"add": 1, "scale": 2}), json!({"row": 1}), json!({"row": -1})] {
        assert!(from_value::<Edit>(edit.clone()).is_err(), "{edit}");
    }
}
