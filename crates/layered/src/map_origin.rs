//! Whether two stores mean other places by the same `y` and `x`, as in two zones of UTM.
//!
//! One projection has many spellings, and many datums lie within a metre of each other. So only origins are compared.

use freewheel_model::{MapOrigin, Result};
use serde_json::{Map, Value};

use crate::{invalid, projection::Projection, store::Store};

/// The names of parameters in well-known text and in CF, as [`plain_name`] gives them.
pub(crate) const MERIDIANS: [&str; 8] = [
    "central_meridian",
    "longitude_of_center",
    "longitude_of_origin",
    "longitude_of_natural_origin",
    "longitude_of_false_origin",
    "longitude_of_projection_centre",
    "longitude_of_central_meridian",
    "longitude_of_projection_origin",
];
const NORTHINGS: [&str; 1] = ["false_northing"];
/// The false northing of a southern zone.
pub(crate) const SOUTH: f64 = 1e7;
/// In degrees. A meridian may have been rounded.
const TOLERANCE: f64 = 0.1;

/// Refuses what has this name if its origins contradict the model's `own`.
pub fn check_map_origins(name: &str, given: &[MapOrigin], own: &[MapOrigin]) -> Result<()> {
    if given.is_empty() || own.is_empty() || own.iter().any(|own| given.iter().any(|it| agree(it, own))) {
        return Ok(());
    }
    Err(invalid!(
        "{name} is on another map projection than the model: it is centred on {}, and the model on {}. Reproject it",
        in_words(&given[0]),
        in_words(&own[0])
    ))
}

pub(crate) fn plain_name(parameter: &str) -> String {
    parameter.to_lowercase().replace(' ', "_")
}

pub(crate) fn at(meridian: f64, northing: Option<f64>) -> MapOrigin {
    MapOrigin { meridian, is_southern: northing.filter(|it| [0.0, SOUTH].contains(it)).map(|it| it == SOUTH) }
}

/// Loose attributes outlive a reprojection, so they count only where no variable holds the projection.
pub(crate) fn all(store: &Store) -> Vec<MapOrigin> {
    let stated = |attributes| Projection::among(attributes).filter_map(|it| it.system.origin).chain(of_cf(attributes));
    let all = store.projection().map_or_else(|| store.all_attributes().collect(), |own| vec![own]);
    all.into_iter().flat_map(stated).collect()
}

fn of_cf(attributes: &Map<String, Value>) -> Option<MapOrigin> {
    let number = |names: &[&str]| names.iter().find_map(|name| attributes.get(*name)?.as_f64());
    let is_from_greenwich = number(&["longitude_of_prime_meridian"]).is_none_or(|it| it == 0.0);
    Some(at(number(&MERIDIANS).filter(|_| is_from_greenwich)?, number(&NORTHINGS)))
}

fn agree(origin: &MapOrigin, other: &MapOrigin) -> bool {
    (origin.meridian - other.meridian + TOLERANCE).rem_euclid(360.0) <= 2.0 * TOLERANCE
        && origin.is_southern.zip(other.is_southern).is_none_or(|(own, theirs)| own == theirs)
}

fn in_words(origin: &MapOrigin) -> String {
    format!("longitude {}{}", origin.meridian, if origin.is_southern == Some(true) { " in the south" } else { "" })
}
