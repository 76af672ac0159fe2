//! The shapes of a model's cells, which MODFLOW's grid and budget files and depths to water need. No tile keeps them, so they come from its store.

use std::collections::BTreeMap;

use freewheel_model::{Origin, Result, Tile};
use serde::{Deserialize, Serialize};

use crate::{
    Aquifer, invalid, memory,
    seal::{files_of, hash_of_listed, hash_of_variable, hash_without_strays},
    store::Compact,
};

const VARIABLES: [&str; 4] = ["top", "bottom", "active", "convertible"];

/// Of a window, by row, column and layer.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Geometry {
    pub(super) top: Vec<f64>,
    pub(super) bottom: Vec<f64>,
    /// As MODFLOW's IDOMAIN: 1 if active, −1 if passed through, or else 0.
    pub(super) domain: Vec<i8>,
    pub(super) convertible: Vec<bool>,
}

impl Geometry {
    /// If this `is_last` of the windows that are read, it also sees that the store still has what was loaded.
    pub fn read(origin: &Origin, window: &Tile, is_last: bool) -> Result<Self> {
        let aquifer = Aquifer::reopen_grid(origin)?;
        if window.area() == 0 || aquifer.grid().whole().intersection(window) != *window {
            return Err(invalid!("that window is not within the grid"));
        }
        memory::check_all("the grid's geometry", aquifer.cells_in(window).saturating_mul(48))?;
        let read = |name| aquifer.field(name, window, 0).map(|field| field.unwrap_or(Compact::constant(0.0)));
        let (top, bottom, convertible, active) =
            (read("top")?, read("bottom")?, read("convertible")?, aquifer.mask(window)?);
        let mut geometry = Self::default();
        for (row, column) in window.places() {
            let [row, column] = [row - window.rows.start, column - window.columns.start].map(|at| at as usize);
            geometry.top.push(top.at([row, column, 0, 0]));
            for cell in (0..aquifer.layers.len()).map(|layer| [row, column, layer, 0]) {
                geometry.bottom.push(bottom.at(cell));
                geometry.domain.push(i8::from(active.at(cell) > 0.0) - i8::from(active.at(cell) == -1.0));
                geometry.convertible.push(convertible.at(cell) > 0.0 && active.at(cell) > 0.0);
            }
        }
        VARIABLES.into_iter().filter(|_| is_last).try_for_each(|name| check_unchanged(&aquifer, origin, name))?;
        Ok(geometry)
    }

    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("it is plain data")
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        postcard::from_bytes(bytes).map_err(|why| invalid!("the grid's geometry is damaged: {why}"))
    }

    /// Adds the rows that follow its own.
    pub fn append(&mut self, other: Self) {
        self.top.extend(other.top);
        self.bottom.extend(other.bottom);
        self.domain.extend(other.domain);
        self.convertible.extend(other.convertible);
    }
}

fn check_unchanged(aquifer: &Aquifer, origin: &Origin, name: &str) -> Result<()> {
    let (Some(Some(loaded)), folder) = (origin.variables.get(name), &aquifer.store.folder) else { return Ok(()) };
    let found = match folder.seals.get(name) {
        Some(seal) => [seal.hash, seal.hash_without_strays],
        None => {
            let (mut files, listed) = (BTreeMap::new(), files_of(&folder.location, name)?);
            for file in &listed {
                files.extend(hash_of_listed(&folder.location, name, file, &listed)?.map(|hash| (file.clone(), hash)));
            }
            [hash_of_variable(&files), hash_without_strays(&files)]
        }
    };
    match found.contains(loaded) {
        true => Ok(()),
        false => Err(invalid!(
            "depths and MODFLOW's files need all of the {name} that was loaded, and {} has it no longer",
            origin.store
        )),
    }
}
