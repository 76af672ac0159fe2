//! Dates and durations in NumPy's own types, as zarr-python saves them. They are read as the integers that xarray would have saved.

use std::sync::Arc;

use serde_json::json;
use zarrs::{array::Array, plugin::ExtensionName};

use crate::folder::Folder;

pub(crate) fn are_in(array: &Array<Folder>) -> bool {
    array.data_type().name_v3().is_some_and(|name| name.starts_with("numpy."))
}

pub(crate) fn open(folder: &Arc<Folder>, name: &str) -> Option<Array<Folder>> {
    let read = |file| folder.description(name, file);
    let mut array = read("zarr.json").or_else(|| read(".zarray"))?;
    let (is_dated, tick) = if let Some(kind) = array["dtype"].as_str().map(String::from) {
        let (kind, tick) = kind.strip_suffix(']')?.split_once("8[")?;
        (array["dtype"], array["attributes"]) = (json!(kind.replace(['M', 'm'], "i8")), read(".zattrs")?);
        (kind.ends_with('M'), tick.to_owned())
    } else {
        let kind = std::mem::replace(&mut array["data_type"], json!("int64"));
        let tick = &kind["configuration"];
        (kind["name"] == "numpy.datetime64", format!("{}{}", tick["scale_factor"].as_u64()?, tick["unit"].as_str()?))
    };
    // To NumPy `m` is a minute and `M` a month.
    let mut names = [("us", "microseconds"), ("m", "minutes"), ("W", "weeks"), ("M", "months")].into_iter();
    let tick = names.find_map(|(short, long)| Some(tick.strip_suffix(short)?.to_owned() + long)).unwrap_or(tick);
    if array["fill_value"].is_string() {
        array["fill_value"] = json!(i64::MIN);
    }
    let mut attributes = array["attributes"].as_object().cloned().unwrap_or_default();
    let added = match is_dated {
        true => [("units", tick + " since 1970-01-01"), ("calendar", "proleptic_gregorian".into())],
        false => [("units", tick), ("dtype", "timedelta64".into())],
    };
    attributes.extend(added.map(|(key, text)| (key.into(), text.into())));
    array["attributes"] = attributes.into();
    Array::new_with_metadata(folder.clone(), &format!("/{name}"), serde_json::from_value(array).ok()?).ok()
}
