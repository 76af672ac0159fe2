//! What a store's map projections say: the units of `y`, `x` and heights, the earth's figure, and where the map is centred.
//!
//! Each spelling has a module, and all give one [`System`]. Nothing else looks into a projection's text.

mod codes;
mod json;
mod wkt;
mod words;

use freewheel_model::MapOrigin;
use serde_json::{Map, Value};

use crate::store::Store;

/// The attributes that hold one, in small letters.
const KEYS: [&str; 14] = [
    "grid_mapping_name",
    "crs_wkt",
    "spatial_ref",
    "esri_pe_string",
    "crs",
    "_crs",
    "epsg",
    "epsg_code",
    "proj4",
    "proj4_params",
    "proj:code",
    "proj:epsg",
    "proj:wkt2",
    "proj:projjson",
];

/// These may be about something else, and count only if they are understood.
const LOOSE_KEYS: &str = "projection proj srs pyproj_srs wkt esri_wkt coordinate_system crs_proj4 proj4_str proj4_string proj4string \
                          proj4text proj_params proj_str proj_string";

/// Parts of CF's names for projections whose axes are lengths.
const CF_MAPS: [&str; 6] = ["mercator", "conic", "azimuthal", "cylindrical", "stereographic", "sinusoidal"];
/// The same for degrees.
const CF_GLOBES: [&str; 4] = ["latitude_longitude", "longlat", "latlon", "lonlat"];

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Axes {
    Degrees,
    /// Such as grads.
    OtherAngles,
    /// With their unit in metres, if that is stated.
    Lengths(Option<f64>),
    #[default]
    Unknown,
}

impl Axes {
    /// `unit` is in radians.
    fn of_angles(unit: f64) -> Self {
        if (unit.to_degrees() - 1.0).abs() < 1e-4 { Self::Degrees } else { Self::OtherAngles }
    }
}

/// As much of a coordinate reference system as matters to a model.
#[derive(Default)]
pub(crate) struct System {
    pub axes: Axes,
    /// The semi-major axis in metres, and the inverse of the flattening, which is 0 for a sphere.
    pub figure: Option<[f64; 2]>,
    /// The unit of heights in metres, if it has heights.
    pub heights: Option<f64>,
    pub origin: Option<MapOrigin>,
    /// EPSG's.
    pub code: Option<u32>,
    /// If it is well-known text, or a known code.
    pub wkt: Option<String>,
    /// Whether it may state a figure, or heights, in a way that is not understood. No default may then stand in.
    pub has_unread_figure: bool,
    pub has_unread_heights: bool,
}

impl System {
    /// `heights` is `None` if it has none, and else their unit, if that is understood.
    fn with_heights_of(self, heights: Option<Option<f64>>) -> Self {
        match heights {
            Some(heights) => Self { heights, has_unread_heights: heights.is_none(), ..self },
            None => self,
        }
    }

    /// Text or JSON that is damaged, or of a kind that is not known.
    fn unread() -> Self {
        Self { has_unread_figure: true, has_unread_heights: true, ..Self::default() }
    }

    pub fn of_text(text: &str) -> Self {
        let small = text.to_lowercase();
        let has = |names: &[&str]| names.iter().any(|name| small.contains(name));
        if text.starts_with('{') {
            serde_json::from_str(text).ok().and_then(|it| json::system(&it)).unwrap_or_else(Self::unread)
        } else if text.contains('[') {
            wkt::Node::parse(text).map_or_else(Self::unread, |it| Self { wkt: Some(text.into()), ..it.system() })
        } else if let Some(system) = words::system(&small).or_else(|| codes::among(&small)) {
            system
        } else if has(&CF_GLOBES) {
            Self { axes: Axes::Degrees, ..Self::default() }
        } else {
            Self { axes: if has(&CF_MAPS) { Axes::Lengths(None) } else { Axes::Unknown }, ..Self::default() }
        }
    }
}

pub(crate) struct Projection {
    /// As it was written.
    text: String,
    pub system: System,
}

impl Projection {
    /// All that a store or any of its variables states.
    pub fn all(store: &Store) -> impl Iterator<Item = Self> {
        store.all_attributes().flat_map(Self::among)
    }

    pub fn among(attributes: &Map<String, Value>) -> impl Iterator<Item = Self> {
        attributes.iter().filter_map(|(key, value)| match key.to_lowercase().as_str() {
            key if KEYS.contains(&key) => Self::of(value),
            // That of a climate is a year.
            "projection" if value.is_number() || value.as_str().is_some_and(|it| it.parse::<f64>().is_ok()) => None,
            key if LOOSE_KEYS.split(' ').any(|it| it == key) => {
                Self::of(value).filter(|it| it.system.axes != Axes::Unknown)
            }
            _ => None,
        })
    }

    /// That which a variable holds as its own, as rioxarray's `spatial_ref` does.
    pub fn held_in(attributes: &Map<String, Value>) -> Option<Self> {
        ["crs_wkt", "spatial_ref", "epsg_code"].into_iter().find_map(|key| Self::of(attributes.get(key)?))
    }

    fn of(value: &Value) -> Option<Self> {
        // GDAL's Zarr gives several spellings of one, rasterio's words may be a table, and some writers put a text in a list.
        let inner = ["wkt", "projjson", "url"].into_iter().find_map(|key| value.get(key));
        let text = match inner.or(value.get(0)).unwrap_or(value) {
            Value::String(text) => text.trim().to_owned(),
            Value::Object(words) if words.contains_key("proj") || words.contains_key("init") => {
                let word = |(key, value): (&String, &Value)| format!("+{key}={} ", value.to_string().trim_matches('"'));
                words.iter().map(word).collect()
            }
            other => other.to_string(),
        };
        let is_empty = ["", "null", "none"].iter().any(|it| text.eq_ignore_ascii_case(it));
        (!is_empty).then(|| Self { system: System::of_text(&text), text })
    }

    /// The start of it, for a message.
    pub fn quoted(&self) -> String {
        self.text.chars().take(50).collect()
    }
}

/// Whether an attribute of this name may hold a projection.
pub(crate) fn may_be_under(key: &str) -> bool {
    KEYS.into_iter().chain(LOOSE_KEYS.split(' ')).any(|it| it.eq_ignore_ascii_case(key))
}

/// [`System::figure`], from the inverse of the flattening or else from the flattening.
fn figure(axis: f64, inverse: Option<f64>, flattening: Option<f64>) -> [f64; 2] {
    [axis, inverse.or(flattening.filter(|&it| it != 0.0).map(f64::recip)).unwrap_or(0.0)]
}

/// The well-known text of a variable's projection, for axes in units of `size` metres, if its own are in others.
pub(crate) fn in_unit(attributes: &Map<String, Value>, size: f64) -> Option<String> {
    let System { axes: Axes::Lengths(Some(own)), wkt, .. } = Projection::held_in(attributes)?.system else {
        return None;
    };
    // "ft" may mean any foot.
    wkt::Node::parse(&wkt.filter(|_| (own / size - 1.0).abs() > 1e-4)?)?.in_unit(size)
}

/// Whether two variables have the attributes of one projection: the same, or the same text, or text of the same EPSG code.
pub(crate) fn are_same(one: &Map<String, Value>, other: &Map<String, Value>) -> bool {
    let identity = |map| {
        let Projection { text, system } = Projection::held_in(map)?;
        Some(system.code.map_or_else(|| text.to_lowercase().replace(char::is_whitespace, ""), |code| code.to_string()))
    };
    one == other || identity(one).is_some_and(|it| Some(it) == identity(other))
}
