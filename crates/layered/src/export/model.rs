//! Writes a layered model's own variables as a new Zarr store, from one process.

use std::{collections::BTreeMap, sync::Arc};

use freewheel_model::{Origin, Result};
use serde_json::{Value, json};
use zarrs::{
    array::{Array, ArraySubset, Element},
    storage::{ListableStorageTraits, ReadableStorageTraits, store::MemoryStore},
};

use super::{DESCRIPTION, arrays::array};
use crate::{fitting, invalid, location::Location, periods::Periods, store::Store, units::OF_MODFLOW};

/// The cells of a chunk along `y` and along `x`: about those of a block's window.
const CHUNK_SIDE: u32 = 256;

pub struct ModelWriter {
    location: Location,
    sizes: BTreeMap<String, u32>,
}

impl ModelWriter {
    /// Takes the size of each dimension, the other variables that are coordinates, and MODFLOW's units of length and time.
    pub fn create(
        store: &str,
        sizes: &[(&str, usize)],
        coordinates: &[&str],
        units: [Option<&str>; 2],
    ) -> Result<Self> {
        let (location, mut attributes) = (Location::create(store)?, json!({ "coordinates": coordinates.join(" ") }));
        for (key, unit) in OF_MODFLOW.into_iter().zip(units).filter(|(_, unit)| unit.is_some()) {
            attributes[key] = json!(unit);
        }
        location.write(
            DESCRIPTION,
            json!({ "zarr_format": 3, "node_type": "group", "attributes": attributes }).to_string(),
        )?;
        Ok(Self { location, sizes: sizes.iter().map(|&(name, size)| (name.into(), size as u32)).collect() })
    }

    /// The last dimension varies fastest in `values`.
    pub fn write(&self, name: &str, dimensions: &[&str], values: &[f64]) -> Result<()> {
        self.write_chunks(name, &self.describe(name, dimensions)?, None, values)
    }

    /// A coordinate of text.
    pub fn write_names(&self, dimension: &str, names: Vec<String>) -> Result<()> {
        let mut description = array(&[dimension], &[names.len() as u32], &[names.len() as u32]);
        (description["data_type"], description["fill_value"]) = (json!("string"), json!(""));
        description["codecs"] = json!([{ "name": "vlen-utf8", "configuration": {} }]);
        self.location.write(&format!("{dimension}/{DESCRIPTION}"), description.to_string())?;
        self.write_chunks(dimension, &description, None, &names)
    }

    /// A variable whose first dimension is `time` or `period`, one step or period after another.
    pub fn write_in_time(&self, name: &str, dimensions: &[&str], of_step: impl Fn(usize) -> Vec<f64>) -> Result<()> {
        let description = self.describe(name, dimensions)?;
        (0..self.sizes[dimensions[0]])
            .try_for_each(|step| self.write_chunks(name, &description, Some(step.into()), &of_step(step as usize)))
    }

    /// Says that the model is right only for the values that have been written.
    pub fn mark_as_fitted(&self) -> Result<()> {
        let mut store = Store::open(&self.location.name, None)?;
        Periods::spread(&mut store)?;
        self.write(Origin::FITTED, &[], &[fitting::checksum(&store)?])
    }

    fn describe(&self, name: &str, dimensions: &[&str]) -> Result<Value> {
        let shape = Vec::from_iter(dimensions.iter().map(|&dimension| self.sizes[dimension]));
        let chunk = Vec::from_iter(dimensions.iter().zip(&shape).map(|(&dimension, &size)| match dimension {
            "y" | "x" if dimensions.len() > 1 => size.min(CHUNK_SIDE),
            _ if dimensions.len() > 1
                && (["time", "period"].contains(&dimension) || dimension.ends_with("_system")) =>
            {
                1
            }
            _ => size,
        }));
        let mut description = array(dimensions, &shape, &chunk);
        let zstd = json!({ "name": "zstd", "configuration": { "level": 1, "checksum": false } });
        description["codecs"] = json!([description["codecs"][0], zstd]);
        self.location.write(&format!("{name}/{DESCRIPTION}"), description.to_string())?;
        Ok(description)
    }

    /// All of a variable, or one step of it. As in an export, `zarrs` only encodes the chunks.
    fn write_chunks(&self, name: &str, description: &Value, step: Option<u64>, values: &[impl Element]) -> Result<()> {
        let write = || -> Result<(), Box<dyn std::error::Error>> {
            let memory = Arc::new(MemoryStore::new());
            let array = Array::new_with_metadata(memory.clone(), "/", serde_json::from_value(description.clone())?)?;
            let mut ranges = array.subset_all().to_ranges();
            step.into_iter().for_each(|step| ranges[0] = step..step + 1);
            array.store_array_subset(&ArraySubset::new_with_ranges(&ranges), values)?;
            for key in memory.list()? {
                self.location.write(&format!("{name}/{}", key.as_str()), memory.get(&key)?.unwrap_or_default())?;
            }
            Ok(())
        };
        write().map_err(|why| invalid!("{name}: {why}"))
    }
}
