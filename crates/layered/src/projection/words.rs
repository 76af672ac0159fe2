//! PROJ's words, such as `+proj=utm +zone=32 +units=us-ft`.

use super::{Axes, System, codes};
use crate::map_origin::{self, SOUTH};

const US_FOOT: f64 = 1200.0 / 3937.0;
/// PROJ's names, in metres. It writes any other unit as a number.
const UNITS: [(&str, f64); 21] = [
    ("m", 1.0),
    ("km", 1e3),
    ("dm", 0.1),
    ("cm", 0.01),
    ("mm", 1e-3),
    ("kmi", 1852.0),
    ("in", 0.0254),
    ("ft", 0.3048),
    ("yd", 0.9144),
    ("mi", 1609.344),
    ("fath", 1.8288),
    ("ch", 20.1168),
    ("link", 0.201168),
    ("us-in", US_FOOT / 12.0),
    ("us-ft", US_FOOT),
    ("us-yd", US_FOOT * 3.0),
    ("us-ch", US_FOOT * 66.0),
    ("us-mi", US_FOOT * 5280.0),
    ("ind-ft", 0.30479841),
    ("ind-yd", 0.91439523),
    ("ind-ch", 20.11669506),
];

/// The radius of PROJ's `sphere`, which no system of EPSG names.
const SPHERE: f64 = 6_370_997.0;

/// Of a text in small letters. `None` if it has no `proj` and no known `init`.
pub(super) fn system(text: &str) -> Option<System> {
    let words = || text.split_whitespace().map(|word| word.trim_start_matches('+'));
    let setting = |key: &str| words().find_map(|word| word.strip_prefix(key)?.strip_prefix('='));
    let number = |key| setting(key)?.parse::<f64>().ok();
    // `None` if it is not stated, and `Some(None)` if it is not understood.
    let unit = |factor, name| match (setting(factor), setting(name)) {
        (None, None) => None,
        (_, name) => Some(number(factor).or_else(|| Some(UNITS.iter().find(|it| Some(it.0) == name)?.1))),
    };
    let (length, heights) = (unit("to_meter", "units"), unit("vto_meter", "vunits"));
    let Some(method) = setting("o_proj").or(setting("proj")) else {
        let mut known = codes::among(setting("init")?)?;
        if let (Axes::Lengths(_), Some(unit)) = (known.axes, length.filter(|&it| known.axes != Axes::Lengths(it))) {
            known = System { axes: Axes::Lengths(unit), wkt: None, code: None, ..known };
        }
        return Some(known.with_heights_of(heights));
    };
    if !["longlat", "latlong", "lonlat", "latlon"].contains(&method) {
        let origin = match method {
            _ if setting("pm").is_some() => None,
            "utm" => {
                let northing = if words().any(|it| it == "south" || it == "south=true") { SOUTH } else { 0.0 };
                number("zone").map(|zone| map_origin::at(6.0 * zone - 183.0, Some(northing)))
            }
            _ => number("lon_0").or(number("lonc")).map(|meridian| map_origin::at(meridian, number("y_0"))),
        };
        let axes =
            length.map_or(Axes::Lengths(Some(1.0)), |unit| unit.map_or(Axes::Unknown, |it| Axes::Lengths(Some(it))));
        return Some(System { axes, origin, ..System::default() }.with_heights_of(heights));
    }
    let name = words().find(|word| word.starts_with("ellps=") || word.starts_with("datum="));
    let figure = match (number("r").or(number("a")), name) {
        (Some(axis), _) => {
            let eccentricity_squared = number("es").or(number("e").map(|it| it * it));
            let flattening = number("f").or(eccentricity_squared.map(|it| 1.0 - (1.0 - it).sqrt()));
            Some(super::figure(axis, number("rf"), flattening.or(number("b").map(|it| 1.0 - it / axis))))
        }
        (_, Some("ellps=sphere")) => Some([SPHERE, 0.0]),
        (_, name) => name.and_then(codes::figure_named),
    };
    let has_unread_figure = figure.is_none() && name.is_some();
    Some(System { axes: Axes::Degrees, figure, has_unread_figure, ..System::default() }.with_heights_of(heights))
}
