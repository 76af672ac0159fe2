//! The arrays of an export, described under xarray's conventions.

use freewheel_model::{Grid, Layout, Result};
use serde_json::{Value, json};

use crate::Aquifer;

/// Each one's name, dimension and values. A grid that did not come from Zarr has its cells counted from 0.
pub(super) fn coordinates(layout: &Layout, grid: Grid) -> Result<Vec<(&'static str, &'static str, Vec<f64>)>> {
    let Some(origin) = &layout.origin else {
        let counted = |(name, length): (_, u32)| (name, name, (0..length).map(f64::from).collect());
        return Ok([("layer", grid.layers), ("y", grid.rows), ("x", grid.columns)].map(counted).into());
    };
    let Aquifer { y, x, layers, .. } = Aquifer::reopen_grid(origin)?;
    let (y, x) = ([("y", "y", y.centres), ("dy", "y", y.widths)], [("x", "x", x.centres), ("dx", "x", x.widths)]);
    Ok([("layer", "layer", layers)].into_iter().chain(y).chain(x).collect())
}

/// By rioxarray's name.
pub(super) const PROJECTION: &str = "spatial_ref";

/// The description of the model's map projection, if it has one. It is all attributes, and has no chunk.
pub(super) fn projection(layout: &Layout) -> Result<Option<Value>> {
    let aquifer = layout.origin.as_ref().map(Aquifer::reopen_grid).transpose()?;
    Ok(aquifer.and_then(|aquifer| {
        let (mut description, mut attributes) = (array(&[], &[], &[]), aquifer.store.projection()?.clone());
        attributes.retain(|key, _| !key.starts_with('_'));
        attributes.insert("coordinates".into(), PROJECTION.into());
        (description["data_type"], description["fill_value"]) = ("int64".into(), 0.into());
        description["attributes"] = attributes.into();
        Some(description)
    }))
}

/// The description of a coordinate, and its one chunk.
pub(super) fn list(name: &str, dimension: &str, values: Vec<f64>) -> (Value, Vec<u8>) {
    let mut description = array(&[dimension], &[values.len() as u32], &[values.len() as u32]);
    if name == "layer" && values.iter().all(|&value| value as i64 as f64 == value) {
        (description["data_type"], description["fill_value"]) = ("int64".into(), 0.into());
        return (description, values.iter().flat_map(|&value| (value as i64).to_le_bytes()).collect());
    } else if name != dimension {
        // This makes xarray take the widths for coordinates, and not for data.
        description["attributes"] = json!({ "coordinates": name });
    }
    (description, values.iter().flat_map(|value| value.to_le_bytes()).collect())
}

/// The description of an array of doubles.
pub(super) fn array(dimensions: &[&str], shape: &[u32], chunk: &[u32]) -> Value {
    json!({
        "zarr_format": 3, "node_type": "array", "data_type": "float64", "fill_value": "NaN",
        "shape": shape, "dimension_names": dimensions, "attributes": {},
        "chunk_grid": { "name": "regular", "configuration": { "chunk_shape": chunk } },
        "chunk_key_encoding": { "name": "default", "configuration": { "separator": "/" } },
        "codecs": [{ "name": "bytes", "configuration": { "endian": "little" } }],
    })
}
