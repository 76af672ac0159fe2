//! The true sizes of cells whose `y` and `x` are latitude and longitude.

use freewheel_model::{Result, StatedUnits};
use serde_json::Value;

use crate::{Axis, invalid, projection::Projection, store::Store, units};

/// Its semi-major axis in metres, and its flattening.
pub(crate) const WGS_84: [f64; 2] = [6_378_137.0, 1.0 / 298.257_223_563];

pub(crate) struct Globe {
    /// The semi-major axis, in the model's unit of length, and the flattening.
    pub ellipsoid: [f64; 2],
    /// At the middle of each row, the lengths of a degree of latitude and of longitude.
    pub degrees: Vec<[f64; 2]>,
}

impl Globe {
    /// Unless the grid is in lengths. `of_model` are the units of the stored model, if this store is a night for one.
    pub fn of(store: &Store, [y, x]: [&Axis; 2], of_model: &StatedUnits) -> Result<Option<Self>> {
        if !units::is_angle(store, "y") || !units::is_angle(store, "x") {
            return Ok(None);
        }
        // Coordinates may have been rounded.
        let is_on_earth = |(centre, width): (&f64, &f64)| centre.abs() + 0.49 * width <= 90.0;
        if !y.centres.iter().zip(&y.widths).all(is_on_earth) || x.widths.iter().sum::<f64>() > 360.0 + x.widths[0] / 2.0
        {
            return Err(invalid!(
                "by their attributes or their map projection y and x are in degrees, but the cells reach past a pole or \
                 more than once round the earth; if they are lengths, correct their attribute units"
            ));
        }
        Self::on(ellipsoid(store)?.unwrap_or(WGS_84), store, y, of_model).map(Some)
    }

    pub fn on([axis, flattening]: [f64; 2], store: &Store, y: &Axis, of_model: &StatedUnits) -> Result<Self> {
        let unit = units::stated(store, of_model)?.length;
        let (axis, eccentricity_squared) = (axis / unit.map_or(1.0, |unit| unit.size), flattening * (2.0 - flattening));
        let degrees = |latitude: &f64| {
            // Neighbouring blocks must get the same bits, on any machine.
            let (sine, cosine) = libm::sincos(latitude.to_radians());
            let shrinking = 1.0 - eccentricity_squared * sine * sine;
            let across = axis / shrinking.sqrt();
            [across * (1.0 - eccentricity_squared) / shrinking, across * cosine].map(f64::to_radians)
        };
        Ok(Self { ellipsoid: [axis, flattening], degrees: y.centres.iter().map(degrees).collect() })
    }
}

/// Whether two ellipsoids are within a millimetre of each other.
pub(crate) fn are_alike(one: [f64; 2], other: [f64; 2]) -> bool {
    (one[0] / other[0] - 1.0).abs() < 1e-10 && (one[1] - other[1]).abs() < 1e-10
}

/// By CF's attributes of the map projection, or else by its well-known text, or else by any other that the store states.
pub(crate) fn ellipsoid(store: &Store) -> Result<Option<[f64; 2]>> {
    let map = store.projection();
    let number = |key| map?.get(key).and_then(Value::as_f64);
    let radius = number("semi_major_axis").or(number("earth_radius"));
    // Up to format 8 the others were not read. GRS 80 is WGS 84 to a tenth of a millimetre, so such a model stays the same.
    let other = || Projection::all(store).filter(|_| radius.is_none()).find_map(|it| it.system.figure);
    let other = || other().filter(|&[axis, inverse]| !are_alike([axis, inverse.recip()], WGS_84));
    let figure = map.and_then(Projection::held_in).and_then(|it| it.system.figure).or_else(other);
    let in_text = |place: usize| figure.map(|it| it[place]);
    let Some(axis) = radius.or(in_text(0)) else { return Ok(None) };
    let inverse = number("inverse_flattening").or(in_text(1)).filter(|&it| it != 0.0);
    let flattening = inverse.map(f64::recip).or(number("semi_minor_axis").map(|it| 1.0 - it / axis)).unwrap_or(0.0);
    if (1e5..1e8).contains(&axis) && (0.0..0.1).contains(&flattening) {
        return Ok(Some([axis, flattening]));
    }
    Err(invalid!(
        "the map projection gives the earth a radius of {axis} m and a flattening of {flattening}; correct it"
    ))
}
