//! The names of systems, wells and observations, in any of the types of text that NumPy has.

use std::sync::Arc;

use freewheel_model::Result;
use serde_json::json;
use zarrs::{
    array::{Array, ArrayBytes},
    plugin::ExtensionName,
};

use crate::{
    boundaries::KINDS,
    element::Element,
    folder::Folder,
    invalid, memory,
    store::{Store, Variable},
};

/// A name as it is decoded, and as it is kept.
const BYTES_PER_NAME: u64 = 100;

/// Opens names that `zarrs` would not: strings of bytes, and in version 2 strings of one length that have no fill value.
pub(crate) fn open(folder: &Arc<Folder>, name: &str) -> Option<Array<Folder>> {
    let is_of_a_table = ["well", "observation", "period", "step_period"].contains(&name.trim_end_matches("_name"));
    if !is_of_a_table && !KINDS.iter().any(|kind| kind.dimension == name) {
        return None;
    }
    let read = |file| folder.description(name, file);
    let mut array = read("zarr.json").or_else(|| read(".zarray"))?;
    if let Some(kind) = array["dtype"].as_str().map(|kind| kind.replace("|S", "|V")) {
        array["fill_value"] = match kind.strip_prefix("|V") {
            Some(length) => json!(vec![0; length.parse::<u16>().ok()?.into()]),
            None => json!(""),
        };
        (array["dtype"], array["attributes"]) = (json!(kind), read(".zattrs")?);
    } else if array["data_type"]["name"] == "null_terminated_bytes" {
        let length = u16::try_from(array["data_type"]["configuration"]["length_bytes"].as_u64()?).ok()?;
        (array["data_type"], array["fill_value"]) =
            (json!(format!("r{}", 8 * u32::from(length))), json!(vec![0; length.into()]));
    }
    Array::new_with_metadata(folder.clone(), &format!("/{name}"), serde_json::from_value(array).ok()?).ok()
}

impl Store {
    /// What a variable calls so many places along a dimension. If the store lacks it, they are counted from 0.
    pub fn names(&self, variable: &str, dimension: &str, count: u64) -> Result<Vec<String>> {
        memory::check_one(format_args!("the names in {variable}"), count.saturating_mul(BYTES_PER_NAME))?;
        let fits = |it: &&Variable| it.check_axes(&[dimension]).is_ok() && it.length(dimension).unwrap_or(1) == count;
        match self.get(variable).filter(fits) {
            Some(names) => {
                let order = names.order(dimension);
                let mut stored =
                    names.names(count as usize).map_err(|why| invalid!("cannot read {variable}: {why}"))?;
                Ok((0..stored.len() as u64).map(|at| std::mem::take(&mut stored[order.place(at) as usize])).collect())
            }
            None => Ok((0..count).map(|at| at.to_string()).collect()),
        }
    }
}

impl Variable {
    /// All of it as text. A number is a name too, and none is missing.
    fn names(&self, count: usize) -> Result<Vec<String>, Box<dyn std::error::Error>> {
        let (kind, chunk) = (self.array.data_type(), self.chunk_values().max(count) as u64);
        let size = kind.fixed_size().unwrap_or(BYTES_PER_NAME as usize).max(1);
        memory::check_one("a chunk", chunk.saturating_mul(size as u64))?;
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).trim_end_matches('\0').to_owned();
        let wide_text = |bytes: &[u8]| {
            let letters = bytes.as_chunks().0.iter().filter_map(|&it| char::from_u32(u32::from_ne_bytes(it)));
            letters.take_while(|&it| it != '\0').collect()
        };
        Ok(match (self.array.retrieve_array_subset(&self.array.subset_all())?, Element::of_zarr(kind)) {
            (ArrayBytes::Fixed(bytes), Some(number)) => {
                bytes.chunks(size).map(|it| number.number(it).to_string()).collect()
            }
            (ArrayBytes::Fixed(bytes), _) if kind.name_v3().is_some_and(|name| name.contains("utf32")) => {
                bytes.chunks(size).map(wide_text).collect()
            }
            (ArrayBytes::Fixed(bytes), _) => bytes.chunks(size).map(text).collect(),
            (varying, _) => {
                let (bytes, offsets) = varying.into_variable()?.into_parts();
                offsets.windows(2).map(|ends| text(&bytes[ends[0]..ends[1]])).collect()
            }
        })
    }
}
