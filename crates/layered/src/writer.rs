//! Writes a layered model as a Zarr folder of version 3, under xarray's conventions.

use std::{collections::BTreeMap, path::Path, sync::Arc};

use freewheel_model::Result;
use zarrs::{
    array::{Array, ArrayBuilder, ArraySubset, codec::ZstdCodec, data_type},
    filesystem::FilesystemStore,
    group::GroupBuilder,
};

use crate::invalid;

/// The cells of a chunk along `y` and along `x`: about those of a block's window.
const CHUNK_SIDE: u64 = 256;

pub struct Writer {
    folder: Arc<FilesystemStore>,
    sizes: BTreeMap<String, u64>,
}

impl Writer {
    /// Takes the size of each dimension, and the variables other than the dimensions that are coordinates.
    pub fn create(path: &Path, sizes: &[(&str, usize)], coordinates: &[&str]) -> Result<Self> {
        let folder = Arc::new(FilesystemStore::new(path).map_err(|why| invalid!("{why}"))?);
        let attributes = [("coordinates".to_owned(), coordinates.join(" ").into())].into_iter().collect();
        let group =
            GroupBuilder::new().attributes(attributes).build(folder.clone(), "/").map_err(|why| invalid!("{why}"))?;
        group.store_metadata().map_err(|why| invalid!("{why}"))?;
        Ok(Self { folder, sizes: sizes.iter().map(|&(name, size)| (name.into(), size as u64)).collect() })
    }

    /// The last dimension varies fastest in `values`.
    pub fn write(&self, name: &str, dimensions: &[&str], values: &[f64]) -> Result<()> {
        let array = self.array(name, dimensions)?;
        array.store_array_subset(&array.subset_all(), values).map_err(|why| invalid!("{name}: {why}"))
    }

    /// A variable that also varies along `time`, one step after another.
    pub fn write_in_time(&self, name: &str, dimensions: &[&str], of_step: impl Fn(usize) -> Vec<f64>) -> Result<()> {
        let array = self.array(name, &[&["time"], dimensions].concat())?;
        (0..self.sizes["time"]).try_for_each(|step| {
            let mut ranges = array.subset_all().to_ranges();
            ranges[0] = step..step + 1;
            let stored = array.store_array_subset(&ArraySubset::new_with_ranges(&ranges), &of_step(step as usize)[..]);
            stored.map_err(|why| invalid!("{name}: {why}"))
        })
    }

    fn array(&self, name: &str, dimensions: &[&str]) -> Result<Array<FilesystemStore>> {
        let shape = Vec::from_iter(dimensions.iter().map(|&dimension| self.sizes[dimension]));
        let chunk = Vec::from_iter(dimensions.iter().zip(&shape).map(|(&dimension, &size)| match dimension {
            "y" | "x" if dimensions.len() > 1 => size.min(CHUNK_SIDE),
            "time" if dimensions.len() > 1 => 1,
            _ => size,
        }));
        let array = ArrayBuilder::new(shape, chunk, data_type::float64(), f64::NAN)
            .dimension_names(Some(dimensions.iter().copied()))
            .bytes_to_bytes_codecs(vec![Arc::new(ZstdCodec::new(1, false))])
            .build(self.folder.clone(), &format!("/{name}"))
            .map_err(|why| invalid!("{name}: {why}"))?;
        array.store_metadata().map_err(|why| invalid!("{name}: {why}"))?;
        Ok(array)
    }
}
