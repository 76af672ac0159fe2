//! `aquifer.npz`: a groundwater model on any grid, as tables with a row for each cell, face and stress.
//!
//! docs/groundwater.md lists the columns. Only `cells` and `faces` must be there.

use std::{collections::BTreeMap, fs::File, path::Path};

use super::npz::{Archive, members_of, write_members};
use crate::{
    Error, Origin, Result, Slab,
    error::{ensure, invalid},
    groundwater::{Cell, Connection, Direction, Face, Formulation, Storage, Stress, Unstructured},
    kind::index_below,
    mix,
    storage::read_file,
    sync_name,
};

const MEMBERS: [&str; 11] = [
    "formulation",
    Origin::FITTED,
    "cells",
    "faces",
    "recharge",
    "wells",
    "rivers",
    "drains",
    "general_heads",
    "evapotranspiration",
    "storage",
];
const TABLES: &[&str] = MEMBERS.split_at(2).1;

impl Unstructured {
    /// What it is called in its folder.
    pub const FILE: &str = "aquifer.npz";

    pub fn open(folder: &Path) -> Result<Self> {
        let path = folder.join(Self::FILE);
        let bytes = read_file(&path)?;
        let read = || {
            // A table with a misspelt name would be a stress that is left out in silence.
            if let Some(name) = members_of(bytes.clone())?.into_iter().find(|name| !MEMBERS.contains(&name.as_str())) {
                return Err(invalid!("there is no table called {name}; there are {}", TABLES.join(", ")));
            }
            read(&Archive::open(bytes, &MEMBERS, "numpy.savez", 1)?)
        };
        read().map_err(|error| error.within(path.display()))
    }

    /// Makes a folder that has these tables, each with its number of columns, and syncs them. If it [`is_fitted`](Origin::FITTED), it
    /// opens only with these values.
    pub fn save(
        folder: &Path,
        formulation: &str,
        mut tables: BTreeMap<&str, (usize, Vec<f64>)>,
        is_fitted: bool,
    ) -> Result<()> {
        if is_fitted {
            let sum = checksum(|name| Ok(tables.get(name).cloned().unwrap_or_default().1))?;
            tables.insert(Origin::FITTED, (1, vec![sum]));
        }
        let (path, word) = (folder.join(Self::FILE), format!("|S{}", formulation.len()));
        let table = |(name, (columns, all)): (_, (usize, Vec<f64>))| {
            (name, [all.len() / columns, columns].map(|it| it as u64), Slab::from(all))
        };
        let tables = Vec::from_iter(tables.into_iter().map(table));
        let mut members =
            Vec::from_iter(tables.iter().map(|(name, shape, all)| (*name, "<f8", &shape[..], &all.bytes()[..])));
        members.push(("formulation", &word, &[], formulation.as_bytes()));
        let write = || {
            let file = std::fs::create_dir(folder).and_then(|()| File::create_new(&path))?;
            write_members(&members, file.try_clone()?)?;
            file.sync_all().and_then(|()| sync_name(&path))
        };
        write().map_err(|cause| Error::Io { path, cause })
    }
}

fn read(archive: &Archive) -> Result<Unstructured> {
    let formulation = match archive.has("formulation").then(|| archive.word("formulation")).transpose()?.as_deref() {
        None | Some("standard") => Formulation::Standard,
        Some("perched") => Formulation::Perched,
        Some("newton") => Formulation::Newton,
        Some(other) => return Err(invalid!("the formulation is {other:?}, but must be standard, perched or newton")),
    };
    let cell = |[active, top, bottom, area, k_x, k_y, k_z, convertible, fixed_head, initial_head]: [f64; 10]| {
        let (k, fixed_head) = ([k_y, k_x, k_z], Some(fixed_head).filter(|head| !head.is_nan()));
        let cell = Cell { bottom, top, area, k, is_convertible: convertible != 0.0, fixed_head, ..Cell::default() };
        (Some(cell).filter(|_| active != 0.0), initial_head)
    };
    let (cells, initial_heads): (Vec<_>, Vec<_>) = table(archive, "cells")?.into_iter().map(cell).unzip();
    let index = |number: f64| {
        index_below(number, cells.len()).ok_or_else(|| invalid!("there is no cell {number}; they count from 0"))
    };
    let connection = |[first, second, axis, size, near, far, wall]: [f64; 7]| {
        let axis = index_below(axis, 3).ok_or_else(|| invalid!("a face's axis is {axis}, but must be 0, 1 or 2"))?;
        let direction = [Direction::AlongX, Direction::AlongY, Direction::Below][axis];
        Ok(Connection {
            cells: [index(first)?, index(second)?],
            face: Face { direction, size, distances: [near, far], wall },
        })
    };
    let connections = table(archive, "faces")?.into_iter().map(connection).collect::<Result<Vec<_>>>()?;
    let stresses = stresses(archive)?.into_iter().map(|(cell, stress)| Ok((index(cell)?, stress)));
    let stresses = stresses.collect::<Result<_>>()?;
    let is_fitted = archive.has(Origin::FITTED);
    let values = |name: &str| {
        let numbers = archive.has(name).then(|| archive.get(name)?.flattened()).transpose()?;
        Ok(numbers.iter().flat_map(|all| (0..all.len()).map(|at| all.value(at))).collect())
    };
    if is_fitted && table::<1>(archive, Origin::FITTED)? != [[checksum(values)?]] {
        return Err(Origin::misfit());
    }
    let mut aquifer = Unstructured::new(formulation, cells, &initial_heads, &connections, stresses)?;
    aquifer.is_fitted = is_fitted;
    Ok(aquifer)
}

/// Of every table's values, as a whole number that float64 holds exactly.
fn checksum(values: impl Fn(&str) -> Result<Vec<f64>>) -> Result<f64> {
    let mut hash = 0;
    for name in TABLES {
        hash = values(name)?.into_iter().fold(mix(!hash), |hash, value| mix(hash ^ value.to_bits()));
    }
    Ok((hash >> 11) as f64)
}

/// Each with its cell, which is the first column of every table.
fn stresses(archive: &Archive) -> Result<Vec<(f64, Stress)>> {
    fn list<const N: usize>(archive: &Archive, name: &str, make: fn([f64; N]) -> Stress) -> Result<Vec<(f64, Stress)>> {
        let rows = if archive.has(name) { table(archive, name)? } else { Vec::new() };
        Ok(rows.into_iter().map(|row| (row[0], make(row))).collect())
    }
    let lists = [
        list(archive, "recharge", |[_, rate]| Stress::Recharge { rate })?,
        list(archive, "wells", |[_, rate]| Stress::Well { rate })?,
        list(archive, "rivers", |[_, stage, conductance, bottom]| Stress::River { stage, conductance, bottom })?,
        list(archive, "drains", |[_, elevation, conductance]| Stress::Drain { elevation, conductance })?,
        list(archive, "general_heads", |[_, head, conductance]| Stress::GeneralHead { head, conductance })?,
        list(archive, "evapotranspiration", |[_, surface, rate, depth]| Stress::Evapotranspiration {
            rate,
            surface,
            depth,
        })?,
        list(archive, "storage", |[_, coefficient, convertible, specific_yield, past_head, duration]| {
            let specific_yield = (convertible != 0.0).then_some(specific_yield);
            Stress::Storage(Storage { coefficient, specific_yield, past_head, duration })
        })?,
    ];
    Ok(lists.concat())
}

fn table<const COLUMNS: usize>(archive: &Archive, name: &str) -> Result<Vec<[f64; COLUMNS]>> {
    let array = archive.get(name)?;
    let is_table = matches!(array.shape[..], [_, columns] if columns == COLUMNS as u64);
    ensure!(is_table, "{name} has the shape {:?}, but must be a table of {COLUMNS} columns", array.shape);
    let numbers = array.flattened().map_err(|error| error.within(name))?;
    Ok((0..numbers.len() / COLUMNS).map(|row| std::array::from_fn(|at| numbers.value(row * COLUMNS + at))).collect())
}
