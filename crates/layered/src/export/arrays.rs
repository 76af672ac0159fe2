//! The arrays of an export, described under xarray's conventions, and their chunks.

use std::sync::Arc;

use bytes::Bytes;
use freewheel_model::{Result, Slab};
use serde_json::{Value, json};
use zarrs::{
    array::{Array, ArrayBytes, CodecOptions},
    storage::{ReadableStorageTraits, store::MemoryStore},
};

use crate::{
    invalid,
    results::{Label, Values, Variable},
};

/// The description of a label, and the name and the contents of its one chunk.
pub(super) fn label(Label { dimensions, values, attributes, .. }: Label) -> (Value, String, Vec<u8>) {
    let (names, shape): (Vec<_>, Vec<_>) = dimensions.into_iter().map(|(name, length)| (name, length as u32)).unzip();
    let mut description = array(&names, &shape, &shape);
    description["attributes"] = attributes.into();
    let bytes = match values {
        Values::Numbers(values) => values.iter().flat_map(|value| value.to_le_bytes()).collect(),
        Values::Integers(values) => {
            (description["data_type"], description["fill_value"]) = ("int64".into(), 0.into());
            values.iter().flat_map(|value| value.to_le_bytes()).collect()
        }
        Values::Texts(texts) => {
            (description["data_type"], description["fill_value"]) = ("string".into(), "".into());
            description["codecs"] = json!([{ "name": "vlen-utf8", "configuration": {} }]);
            let count = |count: usize| (count as u32).to_le_bytes().into_iter();
            count(texts.len()).chain(texts.iter().flat_map(|text| count(text.len()).chain(text.bytes()))).collect()
        }
    };
    (description, format!("c{}", "/0".repeat(shape.len())), bytes)
}

/// The description of a variable, without its attributes.
pub(super) fn raster(variable: Variable, dimensions: &[&str], shape: &[u32], chunk: &[u32]) -> Value {
    let (mut description, mut size) = (array(dimensions, shape, chunk), 8);
    if variable == Variable::Dry {
        (description["data_type"], description["fill_value"], size) = ("bool".into(), false.into(), 1);
    } else if !variable.fill().is_nan() {
        description["fill_value"] = variable.fill().into();
    }
    let blosc = json!({ "cname": "lz4", "clevel": 5, "shuffle": "shuffle", "typesize": size, "blocksize": 0 });
    description["codecs"] = json!([description["codecs"][0], { "name": "blosc", "configuration": blosc }]);
    description
}

/// A chunk's file, unless it holds only the fill value. `zarrs` would write it neither durably nor to an object store.
pub(super) fn encode(variable: Variable, values: Vec<f64>) -> Result<Option<Bytes>> {
    encode_with(variable, values, CodecOptions::default())
}

/// The file of a chunk that holds only the fill value.
pub(super) fn encode_blank(variable: Variable, values: Vec<f64>) -> Result<Option<Bytes>> {
    encode_with(variable, values, CodecOptions::default().with_store_empty_chunks(true))
}

fn encode_with(variable: Variable, values: Vec<f64>, options: CodecOptions) -> Result<Option<Bytes>> {
    let shape = [values.len() as u32];
    let bytes = match variable {
        Variable::Dry => values.iter().map(|&flag| flag as u8).collect(),
        _ => Slab::from(values).bytes().clone(),
    };
    let encode = || -> Result<_, Box<dyn std::error::Error>> {
        let (memory, description) = (Arc::new(MemoryStore::new()), raster(variable, &["cell"], &shape, &shape));
        let array = Array::new_with_metadata(memory.clone(), "/", serde_json::from_value(description)?)?;
        array.store_chunk_opt(&[0], ArrayBytes::from(&bytes[..]), &options.with_concurrent_target(1))?;
        Ok(memory.get(&array.chunk_key(&[0]))?)
    };
    encode().map_err(|why| invalid!("cannot encode a chunk: {why}"))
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
