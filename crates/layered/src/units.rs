//! Refusing a store whose own attributes say that it is not in one unit of length and one of time.
//!
//! Nothing is converted, since xarray keeps an attribute through the arithmetic that outdates it. A unit that is not
//! stated, or not known here, is taken on trust.

use freewheel_model::{Result, StatedUnit, StatedUnits};
use serde_json::Value;

use crate::{
    axis::coordinate,
    calendar::DAY,
    invalid,
    store::{Store, Variable},
    variables::is_known,
};

/// Each unit's size, and its spellings in the singular.
type Units = &'static [(f64, &'static [&'static str])];

/// A measure of volume counts as the side of its cube. Weather services give a millimetre of water as a kilogram on a square metre.
const LENGTHS: Units = &[
    (1.0, &["m", "meter", "metre"]),
    (1e-3, &["mm", "millimeter", "millimetre", "kg"]),
    (1e-2, &["cm", "centimeter", "centimetre"]),
    (1e3, &["km", "kilometer", "kilometre"]),
    (0.3048, &["ft", "foot", "feet", "cfs", "cfd"]),
    (0.0254, &["in", "inch", "inches"]),
    (0.1, &["l", "liter", "litre"]),
    (10.0, &["ml", "megaliter", "megalitre"]),
    (0.156, &["gal", "gallon", "gpm", "gpd"]),
    (15.6, &["mgal", "mgd"]),
    (10.7, &["acre"]),
];
const TIMES: Units = &[
    (1e-9, &["nanosecond"]),
    (1e-6, &["microsecond"]),
    (1e-3, &["millisecond"]),
    (1.0, &["s", "sec", "second", "cfs"]),
    (60.0, &["min", "minute", "gpm"]),
    (3600.0, &["h", "hr", "hour"]),
    (DAY, &["d", "day", "cfd", "gpd", "mgd"]),
    (30.0 * DAY, &["month"]),
    (365.0 * DAY, &["a", "y", "yr", "year"]),
];
/// These are units only beside one of the other kind, as in `in/d`, `L/s` and `m/a`, but not in `L/T`.
const VAGUE: [&str; 4] = ["in", "l", "a", "y"];

/// How the names of maps in degrees begin: in CF, in both versions of WKT, in PROJ and by EPSG.
const GEOGRAPHIC: [&str; 7] =
    ["latitude_longitude", "rotated_latitude", "geogcs[", "geogcrs[", "+proj=longlat", "epsg:4326", "+init=epsg:4326"];

/// `of_model` are the units of the stored model, if this store is a night for one.
pub(crate) fn check(store: &Store, of_model: &StatedUnits) -> Result<()> {
    for [axis, other] in [["y", "x"], ["x", "y"]].into_iter().filter(|[axis, _]| is_angle(store, axis)) {
        let units = store.require(axis)?.text("units").to_lowercase();
        if !units.contains("deg") && ["radian", "arc"].iter().any(|word| units.contains(word)) {
            return Err(invalid!("{axis} is in {units:?}; give latitude and longitude in degrees"));
        } else if store.get(other).is_some() && !is_angle(store, other) {
            return Err(invalid!(
                "by its attributes or its map projection {axis} is in degrees, but {other} is not; correct the attribute \
                 units of one of them"
            ));
        }
    }
    stated(store, of_model)?;
    match Vec::from_iter(store.variables().filter(is_timed).filter(|it| unit_among(TIMES, it).is_some()))[..] {
        [time] if time.name == "time" => check_is_no_duration(store, time),
        _ => Ok(()),
    }
}

/// The one unit of each kind that the store and the model state.
pub(crate) fn stated(store: &Store, of_model: &StatedUnits) -> Result<StatedUnits> {
    let measured = store.variables().filter(is_read).filter(|it| it.name != "time");
    let stated = StatedUnits {
        length: agreed(of_model.length.as_ref(), measured, "length", LENGTHS)?,
        time: agreed(of_model.time.as_ref(), store.variables().filter(is_timed), "time", TIMES)?,
        are_unrecorded: false,
    };
    match stated.time.as_ref().or(stated.length.as_ref()).filter(|_| of_model.are_unrecorded) {
        Some(StatedUnit { statement, .. }) => Err(invalid!(
            "{statement}, but an earlier version stored the model with no record of its units; load the model again"
        )),
        None => Ok(stated),
    }
}

/// Of one variable from outside a model's store.
pub(crate) fn check_length(variable: &Variable, model: &Store) -> Result<()> {
    let own = stated(model, &StatedUnits::default())?.length;
    agreed(own.as_ref(), std::iter::once(variable), "length", LENGTHS).map(drop)
}

fn is_read(it: &&Variable) -> bool {
    is_known(&it.name) || ["y", "x", "time"].iter().any(|axis| it.dimensions == [*axis] && it.name == *axis)
}

fn is_timed(it: &&Variable) -> bool {
    let is_named_so = ["k", "k_y", "k_vertical", "recharge", "time"].contains(&it.name.as_str())
        || ["_rate", "_conductance"].iter().any(|end| it.name.ends_with(end));
    is_named_so && is_read(it) && !is_dated(it)
}

/// The unit in which dates are saved says nothing of the model's.
pub(crate) fn is_dated(variable: &Variable) -> bool {
    variable.text("units").contains("since")
}

pub(crate) fn seconds_in(unit: &str) -> Option<f64> {
    size_in(TIMES, unit)
}

/// Until 2025.6 xarray saved durations as plain integers, in the largest unit up to days in which all are whole.
fn check_is_no_duration(store: &Store, time: &Variable) -> Result<()> {
    let (unit, size) = (time.text("units"), unit_among(TIMES, time).unwrap_or(DAY));
    let Some((larger, _)) = TIMES.iter().find(|&&(larger, _)| size < larger && larger <= DAY) else { return Ok(()) };
    let is_so_saved = ["hours", "minutes", "seconds"].iter().any(|end| unit.ends_with(end)) && time.holds_integers();
    if is_so_saved && coordinate(store, "time")?.iter().any(|time| time % (larger / size).round() != 0.0) {
        return Err(invalid!(
            "time is in whole {unit}, as an old xarray saves durations whatever unit k is in; give k the attribute units, \
             or save time as floats in the unit of k"
        ));
    }
    Ok(())
}

fn agreed<'a>(
    of_model: Option<&StatedUnit>,
    variables: impl Iterator<Item = &'a Variable>,
    kind: &str,
    known: Units,
) -> Result<Option<StatedUnit>> {
    let of_model = of_model.map(|it| StatedUnit { statement: format!("the stored model's {}", it.statement), ..*it });
    let mut stated = of_model.into_iter().chain(variables.filter_map(|it| {
        // It goes into the model's record, which must stay small.
        let statement = format!("{} is in {:?}", it.name, String::from_iter(it.text("units").chars().take(80)));
        Some(StatedUnit { size: unit_among(known, it).filter(|size| size.is_finite())?, statement })
    }));
    let Some(one) = stated.next() else { return Ok(None) };
    // A surveyor's foot is two millionths longer.
    let Some(other) = stated.find(|other| (other.size / one.size - 1.0).abs() > 1e-5) else { return Ok(Some(one)) };
    let [one, other] = [one.statement, other.statement];
    Err(invalid!(
        "{one}, but {other}, and a model must have one unit of {kind}; convert the values, and correct the attribute units"
    ))
}

/// The size of the first of these that a variable's units mention. A length may have a factor: rioxarray's foot is `0.3048 metre`.
fn unit_among(known: Units, variable: &Variable) -> Option<f64> {
    size_in(known, variable.text("units"))
}

fn size_in(known: Units, units: &str) -> Option<f64> {
    let is_spelt = |word: &str, spellings: &[&str]| {
        spellings.contains(&word) || word.len() > 2 && word.strip_suffix('s').is_some_and(|it| spellings.contains(&it))
    };
    let units = units.to_lowercase().replace("s.l", "sea level");
    let first = |known: Units, is_vague| {
        let mut words = units.split(|it: char| !it.is_alphabetic()).filter(|word| VAGUE.contains(word) == is_vague);
        words.find_map(|word| known.iter().find(|(_, spellings)| is_spelt(word, spellings))).map(|&(size, _)| size)
    };
    let factor = units.split_whitespace().next().and_then(|word| word.parse().ok()).unwrap_or(1.0);
    let (factor, others) = if known == LENGTHS { (factor, TIMES) } else { (1.0, LENGTHS) };
    first(known, false).or_else(|| first(others, false).and(first(known, true))).map(|size| factor * size)
}

pub(crate) fn is_angle(store: &Store, name: &str) -> bool {
    let Some(axis) = store.get(name).filter(|axis| unit_among(LENGTHS, axis).is_none()) else { return false };
    let says = |key, words: &[&str]| words.iter().any(|word| axis.text(key).to_lowercase().contains(word));
    let is_geographic = |map: &Value| {
        let text = map.get("wkt").unwrap_or(map).as_str().unwrap_or_default().to_lowercase();
        GEOGRAPHIC.iter().any(|start| text.starts_with(start))
    };
    let keys = ["grid_mapping_name", "crs_wkt", "spatial_ref", "crs", "_CRS", "proj:code"];
    let mut maps = store.all_attributes().flat_map(|attributes| keys.map(|key| attributes.get(key))).flatten();
    let is_named_so = axis.name != name
        || ["standard_name", "long_name"].into_iter().any(|key| says(key, &["latitude", "longitude"]));
    // Names and projections outlive a conversion by hand, so they count only for numbers that could be degrees.
    let could_be = || coordinate(store, name).is_ok_and(|centres| centres.iter().all(|centre| centre.abs() <= 360.0));
    says("units", &["deg", "°", "radian", "arc"]) || (is_named_so || maps.any(is_geographic)) && could_be()
}
