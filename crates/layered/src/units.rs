//! Refusing a store whose own attributes say that it is not in one unit of length and one of time.
//!
//! Nothing is converted, since xarray keeps an attribute through the arithmetic that outdates it. A unit that is not
//! stated, or not known here, is taken on trust.

use freewheel_model::Result;
use serde_json::Value;

use crate::{
    aquifer::is_known,
    axis::coordinate,
    invalid,
    store::{Store, Variable},
};

/// The spellings of each unit, in the singular. Weather services give a millimetre of water as a kilogram on a square metre.
const LENGTHS: &[&[&str]] = &[
    &["m", "meter", "metre"],
    &["mm", "millimeter", "millimetre", "kg"],
    &["cm", "centimeter", "centimetre"],
    &["km", "kilometer", "kilometre"],
    &["ft", "foot", "feet"],
];
const TIMES: &[&[&str]] =
    &[&["s", "sec", "second"], &["min", "minute"], &["h", "hr", "hour"], &["d", "day"], &["month"], &["yr", "year"]];

/// How the names of maps in degrees begin: in CF, in both versions of WKT, in PROJ and by EPSG.
const GEOGRAPHIC: [&str; 7] =
    ["latitude_longitude", "rotated_latitude", "geogcs[", "geogcrs[", "+proj=longlat", "epsg:4326", "+init=epsg:4326"];

pub(crate) fn check(store: &Store) -> Result<()> {
    if let Some(axis) = ["y", "x"].into_iter().find(|axis| is_angle(store, axis)) {
        return Err(invalid!(
            "by its attributes or its map projection {axis} is in degrees, which are no lengths; reproject the model, as \
             with `rio.reproject`, or correct the attribute units of {axis}"
        ));
    }
    let is_read = |it: &&Variable| {
        is_known(&it.name) || ["y", "x", "time"].iter().any(|axis| it.dimensions == [*axis] && it.name == *axis)
    };
    let is_timed = |it: &&Variable| {
        ["k", "k_vertical", "recharge", "time"].contains(&it.name.as_str())
            || ["_rate", "_conductance"].iter().any(|end| it.name.ends_with(end))
    };
    check_agree(store.variables().filter(is_read), "length", LENGTHS)?;
    check_agree(store.variables().filter(is_read).filter(is_timed), "time", TIMES)
}

fn check_agree<'a>(variables: impl Iterator<Item = &'a Variable>, kind: &str, known: &[&[&str]]) -> Result<()> {
    let mut stated = variables.filter_map(|variable| Some((variable, unit_among(known, variable)?)));
    let Some((one, unit)) = stated.next() else { return Ok(()) };
    let Some((other, _)) = stated.find(|&(_, other)| other != unit) else { return Ok(()) };
    let [one, other] = [one, other].map(|it| format!("{} is in {:?}", it.name, it.text("units")));
    Err(invalid!(
        "{one}, but {other}, and a model must have one unit of {kind}; convert the values, and correct the attribute units"
    ))
}

/// The first of these that a variable's units mention.
fn unit_among(known: &[&[&str]], variable: &Variable) -> Option<usize> {
    let is_spelt = |word: &str, spellings: &[&str]| {
        spellings.contains(&word) || word.len() > 2 && word.strip_suffix('s').is_some_and(|it| spellings.contains(&it))
    };
    let units = variable.text("units").to_lowercase();
    units.split(|it: char| !it.is_alphabetic()).find_map(|word| known.iter().position(|unit| is_spelt(word, unit)))
}

fn is_angle(store: &Store, name: &str) -> bool {
    let Some(axis) = store.get(name).filter(|axis| unit_among(LENGTHS, axis).is_none()) else { return false };
    let says = |key, words: &[&str]| words.iter().any(|word| axis.text(key).to_lowercase().contains(word));
    let is_geographic = |map: &Value| {
        let text = map.get("wkt").unwrap_or(map).as_str().unwrap_or_default().to_lowercase();
        GEOGRAPHIC.iter().any(|start| text.starts_with(start))
    };
    let keys = ["grid_mapping_name", "crs_wkt", "spatial_ref", "crs", "_CRS", "proj:code"];
    let mut maps = store.all_attributes().flat_map(|attributes| keys.map(|key| attributes.get(key))).flatten();
    let is_named_so = ["standard_name", "long_name"].into_iter().any(|key| says(key, &["latitude", "longitude"]));
    // Names and projections outlive a conversion by hand, so they count only for numbers that could be degrees.
    let could_be = || coordinate(store, name).is_ok_and(|centres| centres.iter().all(|centre| centre.abs() <= 360.0));
    says("units", &["deg", "°", "radian", "arc"]) || (is_named_so || maps.any(is_geographic)) && could_be()
}
