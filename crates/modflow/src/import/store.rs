//! Writes what was read as the variables of a layered model, which docs/models.md lists.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    path::Path,
};

use freewheel_layered::{ModelWriter, seal};
use freewheel_model::sync_name;

use super::{
    Ground, History, Model,
    ground::Storage,
    stresses::{Kind, Package},
};
use crate::{Error, Result, interruption};

const OF_CELLS: &[&str] = &["layer", "y", "x"];
const OF_COLUMNS: &[&str] = &["y", "x"];

/// The store appears whole, or not at all.
pub(super) fn write(path: &Path, fill: impl FnOnce(&str) -> freewheel_model::Result<()>) -> Result<()> {
    let failed = |error: &dyn std::fmt::Display| Error::Failed(format!("cannot write {}: {error}", path.display()));
    let _writing = interruption::defer();
    let beside = tempfile::tempdir_in(path.parent().unwrap_or(path)).map_err(|error| failed(&error))?;
    let draft = beside.path().join("store");
    let draft = draft.to_str().ok_or_else(|| failed(&"its path is not UTF-8"))?;
    fill(draft).map_err(|error| failed(&error))?;
    interruption::check().map_err(|error| failed(&error))?;
    fs::rename(draft, path).and_then(|()| sync_name(path)).map_err(|error| failed(&error))
}

pub(super) fn write_variables(
    path: &str,
    model: Model,
    ground: &Ground,
    storage: Option<Storage>,
    history: &History,
    packages: &[Package],
) -> freewheel_model::Result<()> {
    let History { times, changes, .. } = history;
    let mut kinds = BTreeSet::from_iter(changes.iter().flat_map(|(_, stresses)| stresses.0.keys().copied()));
    // A steady store must name some boundary, if only one that is nowhere.
    if history.has_island && kinds.iter().all(|kind| kind.is_passive()) {
        kinds.insert(Kind::FixedHead);
    }
    let wells = BTreeSet::from_iter(
        changes.iter().filter_map(|(_, it)| it.0.get(&Kind::Well)).flat_map(|it| it.keys().copied()),
    );
    let [layers, rows, columns] = ground.shape;
    let kinds = Vec::from_iter(kinds);
    let groups = Vec::from_iter(kinds.chunk_by(|one, other| one.variables() == other.variables()));
    let dimension =
        |systems: &[Kind]| systems[0].system().filter(|_| systems.len() > 1).map(|(dimension, _)| dimension);
    let mut sizes = vec![("layer", layers), ("y", rows), ("x", columns), ("well", wells.len()), ("time", times.len())];
    // Stresses that hold for several steps are written once.
    let has_periods = (2..times.len()).contains(&changes.len());
    sizes.push(("period", changes.len()));
    sizes.extend(groups.iter().filter_map(|systems| Some((dimension(systems)?, systems.len()))));
    let store =
        ModelWriter::create(path, &sizes, &["dy", "dx", "step_period"][..2 + usize::from(has_periods)], units(model))?;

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
    let [k_y, k] = [0, 1].map(|axis| Vec::from_iter((0..ground.cells.len()).map(|node| ground.k_along(node, axis))));
    let mut by_node = vec![("k", &k), ("k_vertical", &ground.k_vertical), ("initial_head", &ground.initial_head)];
    by_node.extend((k_y != k).then_some(("k_y", &k_y)));
    if !times.is_empty() {
        store.write("time", &["time"], times)?;
    }
    let period_of = |step| changes.partition_point(|&(first, _)| first <= step) - 1;
    if has_periods {
        store.write("step_period", &["time"], &Vec::from_iter((0..times.len()).map(|step| period_of(step) as f64)))?;
    }
    if history.is_transient.contains(&false) {
        store.write("transient", &["time"], &Vec::from_iter(history.is_transient.iter().map(|&it| f64::from(it))))?;
    }
    by_node.extend(ground.convertible.contains(&1.0).then_some(("convertible", &ground.convertible)));
    if let Some(Storage { specific_storage, specific_yield }) = &storage {
        by_node.extend([("specific_storage", specific_storage), ("specific_yield", specific_yield)]);
    } else if !times.is_empty() {
        ["specific_storage", "specific_yield"].into_iter().try_for_each(|name| store.write(name, &[], &[0.0]))?;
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
    let at_step = |kind, step| changes[period_of(step)].1.0.get(&kind).unwrap_or(&none);
    for systems in groups {
        let mut dimensions = Vec::from_iter(dimension(systems));
        if let [dimension] = dimensions[..] {
            let name = |(_, (package, repeat)): (_, (usize, usize))| match &packages[package].name {
                name if repeat == 0 => name.clone(),
                name => format!("{name} ({})", repeat + 1),
            };
            store.write_names(dimension, Vec::from_iter(systems.iter().filter_map(|kind| kind.system()).map(name)))?;
        }
        dimensions.extend(match systems[0] {
            Kind::Well => &["well"],
            kind if kind.is_areal() => OF_COLUMNS,
            _ => OF_CELLS,
        });
        for (at, (name, _)) in systems[0].variables().iter().enumerate() {
            let entries = |kind, step| at_step(kind, step).iter().map(move |(&node, values)| (node, values[at]));
            let of_system = |kind, step| match kind {
                Kind::Well => wells.iter().map(|node| at_step(kind, step).get(node).map_or(0.0, |it| it[0])).collect(),
                Kind::Recharge => spread(ground, rows * columns, 0.0, entries(kind, step)),
                Kind::Evapotranspiration => spread(ground, rows * columns, f64::NAN, entries(kind, step)),
                _ => spread(ground, ground.active.len(), f64::NAN, entries(kind, step)),
            };
            let values = |step| Vec::from_iter(systems.iter().flat_map(|&kind| of_system(kind, step)));
            // What does not vary along time is read only once.
            if changes.iter().all(|&(step, _)| systems.iter().all(|&kind| entries(kind, step).eq(entries(kind, 0)))) {
                store.write(name, &dimensions, &values(0))?;
            } else if has_periods {
                store.write_in_time(name, &[&["period"], &*dimensions].concat(), |period| values(changes[period].0))?;
            } else {
                store.write_in_time(name, &[&["time"], &*dimensions].concat(), values)?;
            }
        }
    }
    if history.is_fitted(ground) {
        // The mark is read from the store, in which only a seal tells a chunk of fill values from one that was lost.
        seal(path)?;
        store.mark_as_fitted()?;
    }
    seal(path).map(drop)
}

/// `LENGTH_UNITS` and `TIME_UNITS`, where they are given.
fn units(model: Model) -> [Option<&'static str>; 2] {
    let named = |code: i32, names: &[&'static str]| names.get(usize::try_from(code - 1).ok()?).copied();
    let time = model.variables.value("TDIS/ITMUNI").unwrap_or(0);
    [
        named(model.integer("DIS/LENUNI"), &["feet", "meters", "centimeters"]),
        named(time, &["seconds", "minutes", "hours", "days", "years"]),
    ]
}

/// From nodes to the first `length` cells: those of all layers, or of one layer for the whole of each column.
fn spread(ground: &Ground, length: usize, empty: f64, entries: impl Iterator<Item = (usize, f64)>) -> Vec<f64> {
    let mut values = vec![empty; length];
    entries.for_each(|(node, value)| values[ground.cells[node] % length] = value);
    values
}
