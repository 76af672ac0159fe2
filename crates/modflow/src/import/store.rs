//! Writes what was read as the variables of a layered model, which docs/python.md lists.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use freewheel_layered::{ModelWriter, seal};
use freewheel_model::sync_name;

use super::{Ground, History, ground::Storage, stresses::Kind};
use crate::{Error, Result, interruption};

const OF_CELLS: &[&str] = &["layer", "y", "x"];
const OF_COLUMNS: &[&str] = &["y", "x"];

/// The store appears whole, or not at all.
pub(super) fn write(path: &Path, ground: &Ground, storage: Option<Storage>, history: &History) -> Result<()> {
    let failed = |error: &dyn std::fmt::Display| Error::Failed(format!("cannot write {}: {error}", path.display()));
    let _writing = interruption::defer();
    let beside = tempfile::tempdir_in(path.parent().unwrap_or(path)).map_err(|error| failed(&error))?;
    let draft = beside.path().join("store");
    let draft = draft.to_str().ok_or_else(|| failed(&"its path is not UTF-8"))?;
    let written = write_variables(draft, ground, storage, history).and_then(|()| seal(draft));
    written.map_err(|error| failed(&error))?;
    interruption::check().map_err(|error| failed(&error))?;
    fs::rename(draft, path).and_then(|()| sync_name(path)).map_err(|error| failed(&error))
}

fn write_variables(
    path: &str,
    ground: &Ground,
    storage: Option<Storage>,
    history: &History,
) -> freewheel_model::Result<()> {
    let History { times, changes, .. } = history;
    let kinds = BTreeSet::from_iter(changes.iter().flat_map(|(_, stresses)| stresses.0.keys().copied()));
    let wells = BTreeSet::from_iter(
        changes.iter().filter_map(|(_, it)| it.0.get(&Kind::Well)).flat_map(|it| it.keys().copied()),
    );
    let [layers, rows, columns] = ground.shape;
    let sizes = [("layer", layers), ("y", rows), ("x", columns), ("well", wells.len()), ("time", times.len())];
    let store = ModelWriter::create(path, &sizes, &["dy", "dx"])?;

    store.write("layer", &["layer"], &Vec::from_iter((1..=layers).map(|layer| layer as f64)))?;
    for (axis, [centres, widths]) in [("y", &ground.y), ("x", &ground.x)] {
        store.write(axis, &[axis], centres)?;
        store.write(&format!("d{axis}"), &[axis], widths)?;
    }
    store.write("top", OF_COLUMNS, &ground.top)?;
    store.write("bottom", OF_CELLS, &ground.bottom)?;
    store.write("upstream_weighting", &[], &[ground.is_newton.into()])?;
    if ground.active.iter().any(|&active| active != 1.0) {
        store.write("active", OF_CELLS, &ground.active)?;
    }
    let mut by_node =
        vec![("k", &ground.k), ("k_vertical", &ground.k_vertical), ("initial_head", &ground.initial_head)];
    by_node.extend(ground.convertible.contains(&1.0).then_some(("convertible", &ground.convertible)));
    if let Some(Storage { specific_storage, specific_yield }) = &storage {
        store.write("time", &["time"], times)?;
        by_node.extend([("specific_storage", specific_storage), ("specific_yield", specific_yield)]);
    }
    for (name, values) in by_node {
        let empty = if name == "convertible" { 0.0 } else { f64::NAN };
        store.write(name, OF_CELLS, &spread(ground, ground.active.len(), empty, values.iter().copied().enumerate()))?;
    }

    if !wells.is_empty() {
        let along = |axis: usize, label: &dyn Fn(usize) -> f64| {
            Vec::from_iter(wells.iter().map(|&node| label(ground.place(node)[axis])))
        };
        store.write("well_layer", &["well"], &along(0, &|layer| (layer + 1) as f64))?;
        store.write("well_y", &["well"], &along(1, &|row| ground.y[0][row]))?;
        store.write("well_x", &["well"], &along(2, &|column| ground.x[0][column]))?;
    }
    let none = BTreeMap::new();
    for kind in kinds {
        let at_step =
            |step| changes[changes.partition_point(|&(first, _)| first <= step) - 1].1.0.get(&kind).unwrap_or(&none);
        let dimensions = if kind == Kind::Well {
            &["well"]
        } else if kind.is_areal() {
            OF_COLUMNS
        } else {
            OF_CELLS
        };
        for (at, (name, _)) in kind.variables().iter().enumerate() {
            let entries = |step| at_step(step).iter().map(move |(&node, values)| (node, values[at]));
            let values = |step| match kind {
                Kind::Well => {
                    wells.iter().map(|node| at_step(step).get(node).map_or(0.0, |values| values[0])).collect()
                }
                Kind::Recharge => spread(ground, rows * columns, 0.0, entries(step)),
                Kind::Evapotranspiration => spread(ground, rows * columns, f64::NAN, entries(step)),
                _ => spread(ground, ground.active.len(), f64::NAN, entries(step)),
            };
            // Steps can share their rows and their set-up only if no boundary varies along time.
            if changes.iter().all(|&(step, _)| entries(step).eq(entries(0))) {
                store.write(name, dimensions, &values(0))?;
            } else {
                store.write_in_time(name, dimensions, values)?;
            }
        }
    }
    Ok(())
}

/// From nodes to the first `length` cells: those of all layers, or of one layer for the whole of each column.
fn spread(ground: &Ground, length: usize, empty: f64, entries: impl Iterator<Item = (usize, f64)>) -> Vec<f64> {
    let mut values = vec![empty; length];
    entries.for_each(|(node, value)| values[ground.cells[node] % length] = value);
    values
}
