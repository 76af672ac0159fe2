//! PROJ's JSON, which has the parts of version 2 of well-known text.

use serde_json::Value;

use super::{Axes, System, codes};
use crate::map_origin::{self, MERIDIANS};

/// `None` if it is no such JSON.
pub(super) fn system(json: &Value) -> Option<System> {
    let parts = parts(json);
    let is_vertical = |part: &&&Value| part["type"].as_str().is_some_and(|it| it.ends_with("VerticalCRS"));
    let map = parts.iter().find(|part| !is_vertical(part))?;
    let axis = |part: &Value, at: usize| part["coordinate_system"]["axis"].get(at).map(|axis| size(&axis["unit"]));
    let heights = parts.iter().find(is_vertical).map(|part| axis(part, 0).flatten()).or(axis(map, 2));
    let unit = &map.pointer("/coordinate_system/axis/0")?["unit"];
    let axes = match unit.as_str().or(unit["type"].as_str()) {
        _ if map["coordinate_system"]["axis"][0]["direction"] == "geocentricX" => Axes::Unknown,
        Some("metre" | "LinearUnit") => Axes::Lengths(size(unit)),
        Some("degree" | "AngularUnit") => size(unit).map_or(Axes::OtherAngles, Axes::of_angles),
        _ => Axes::Unknown,
    };
    let code = map["id"]["code"].as_u64().filter(|_| map["id"]["authority"] == "EPSG");
    let known = code.and_then(|code| codes::system(code.try_into().ok()?)).unwrap_or_default();
    let (figure, origin) = (known.figure.or_else(|| figure(map)), origin(map).or(known.origin));
    Some(System { axes, figure, origin, heights: None, ..known }.with_heights_of(heights))
}

/// The single systems in it. Of a bound system, that is the one which it transforms from.
fn parts(json: &Value) -> Vec<&Value> {
    match (json.get("source_crs").or(json.get("crs")), json["components"].as_array()) {
        (Some(source), _) => parts(source),
        (_, Some(components)) => components.iter().flat_map(parts).collect(),
        _ => vec![json],
    }
}

/// In metres or radians.
fn size(unit: &Value) -> Option<f64> {
    match unit.as_str() {
        Some("metre") => Some(1.0),
        Some("degree") => Some(1.0_f64.to_radians()),
        _ => unit["conversion_factor"].as_f64(),
    }
}

fn datum(map: &Value) -> Option<&Value> {
    map.get("datum").or(map.get("datum_ensemble")).or_else(|| datum(map.get("base_crs")?))
}

fn figure(map: &Value) -> Option<[f64; 2]> {
    let ellipsoid = &datum(map)?["ellipsoid"];
    let length = |key: &str| {
        let length = ellipsoid.get(key)?;
        length.as_f64().or_else(|| Some(length["value"].as_f64()? * size(&length["unit"])?))
    };
    let axis = length("radius").or(length("semi_major_axis"))?;
    Some(super::figure(
        axis,
        ellipsoid["inverse_flattening"].as_f64(),
        length("semi_minor_axis").map(|it| 1.0 - it / axis),
    ))
}

/// Only for longitudes in degrees from Greenwich.
fn origin(map: &Value) -> Option<freewheel_model::MapOrigin> {
    let parameters = map["conversion"]["parameters"].as_array()?;
    let named = |name: &str| {
        parameters.iter().find(|it| it["name"].as_str().map(map_origin::plain_name).is_some_and(|it| it == name))
    };
    let meridian = MERIDIANS
        .into_iter()
        .find_map(named)
        .filter(|it| size(&it["unit"]).map(Axes::of_angles) == Some(Axes::Degrees))?;
    let is_from_greenwich = datum(map)?.get("prime_meridian").is_none_or(|it| it["longitude"] == 0);
    let northing = named("false_northing").and_then(|it| it["value"].as_f64());
    Some(map_origin::at(meridian["value"].as_f64().filter(|_| is_from_greenwich)?, northing))
}
