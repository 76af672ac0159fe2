//! What a variable's stored numbers stand for: which are missing, and how the rest are unpacked.
//!
//! This alone decides that, under the conventions of NetCDF, CF, GDAL and Zarr. Python hands over NetCDF files and datasets
//! with their attributes, and does not judge them. A value that two conventions read differently is *doubtful*, and is
//! refused where it is met (journal/missing-values.md).

use std::ops::RangeInclusive;

use base64::{Engine, prelude::BASE64_STANDARD};
use freewheel_model::Result;
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::{element::Element, invalid};

/// The attributes that name missing values, in small letters and without underscores.
const MARKERS: [&str; 6] = ["fillvalue", "missingvalue", "nodata", "nodatavalue", "nodatavals", "gdalnodata"];

/// For these a missing value is no error and does not act as 0 does, so nothing later would show a mistake.
const MAY_BE_NONE: [&str; 6] =
    ["fixed_head", "river_stage", "drain_elevation", "general_head", "barrier_x", "barrier_y"];

/// In these a 0 is a number, even if it is the fill value of a store of version 2.
const ZERO_IS_USUAL: [&str; 6] = ["layer", "y", "x", "recharge", "convertible", "transient"];

/// For these a missing value acts as 0 does, or is refused with the advice to give 0.
const RATES: [&str; 2] = ["recharge", "evapotranspiration_rate"];
const FLAGS: [&str; 3] = ["active", "convertible", "upstream_weighting"];

/// The numbers that a head could be, in any unit. All others look like markers.
const PLAUSIBLE: [RangeInclusive<f64>; 2] = [-9998.99..=-1000.0, -998.99..=999_998.0];

/// What NetCDF writes for a masked float, of either precision, if the variable has no `_FillValue`.
const DEFAULT_FILL: f64 = 9.969_209_968_386_869e36;

/// An array's own fill value, which every chunk that was never written is full of.
#[derive(Clone, Copy)]
pub(crate) enum Fill {
    /// xarray keeps `_FillValue` here. zarr-python puts 0 here unasked.
    OfVersion2(Option<f64>),
    /// xarray reads it as a number, and GDAL as missing.
    OfVersion3(f64),
}

/// The attribute `freewheel_source`, by which Python says how a variable was stored before it came into memory.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Source {
    /// Whether it is from a NetCDF file, and had no `_FillValue` there.
    has_default_fill: bool,
    /// NumPy's name for its type there.
    dtype: Option<String>,
    /// The scale and the offset that xarray has applied already. Attributes are still of the packed numbers.
    unpacked_by: Option<[f64; 2]>,
    /// Whether it was so unpacked from integers with a `_FillValue` of NaN, which xarray forgets.
    had_nan_for_fill: bool,
    /// Whether it has got other values since it was unpacked.
    is_changed: bool,
}

pub(crate) struct Decoding {
    pub element: Element,
    /// Whether zeros are missing only because that is the fill value of a store of version 2.
    pub loses_zeros: bool,
    /// These four are of stored numbers, before they are unpacked.
    missing: Vec<RangeInclusive<f64>>,
    valid: RangeInclusive<f64>,
    doubtful: Vec<Doubt>,
    doubtful_if_invalid: Vec<Doubt>,
    /// These two are from its [`Source`].
    original: Element,
    unpacked_by: Option<[f64; 2]>,
    packing: Option<[f64; 2]>,
}

/// Stored numbers, and the refusal of any of them.
type Doubt = (RangeInclusive<f64>, String);

const ALL: RangeInclusive<f64> = f64::NEG_INFINITY..=f64::INFINITY;

impl Decoding {
    pub fn of(name: &str, stored: Element, fill: Fill, attributes: &Map<String, Value>) -> Result<Self> {
        let source = attributes.get("freewheel_source").map(Source::deserialize).transpose();
        let source =
            source.map_err(|why| invalid!("the freewheel_source of {name} is damaged: {why}"))?.unwrap_or_default();
        let original = source.dtype.as_deref().and_then(Element::of_numpy).unwrap_or(stored);
        let is_unsigned = attributes.get("_Unsigned").map(|it| it.to_string().to_lowercase().contains("true"));
        let [element, meant] = [stored, original].map(|it| is_unsigned.map_or(it, |is| it.with_sign(!is)));
        let attributes = Attributes { name, all: attributes, reinterpreted_as: (meant != original).then_some(meant) };
        let (packing, unpacked_by) = (attributes.packing()?, source.unpacked_by);
        let any_packing = packing.or(unpacked_by);

        let (mut markers, mut doubtful) = (attributes.markers()?, Vec::new());
        // NCO packs a file from xarray so.
        let has_only_nan = !markers.is_empty() && markers.iter().all(|marker| marker.is_nan());
        if (source.had_nan_for_fill || has_only_nan && packing.is_some() && !stored.is_float()) && may_be_missing(name)
        {
            let refusal = format!(
                "{name} is packed into integers, which cannot hold its _FillValue of NaN, so a packed 0 may have been \
                 missing; pack it again with a number for _FillValue, or drop that attribute if nothing was missing"
            );
            doubtful.push((0.0..=0.0, refusal));
        }
        let mut doubt = |value: f64, why: &str, cure: &str| {
            let refusal = format!(
                "{name} holds {value:?}, which may mean a number or a missing value, since {why}. If it is missing, give \
                 {name} the attribute missing_value={value:?}; if it is a number, {cure}"
            );
            doubtful.push((value..=value, refusal));
        };
        let mut loses_zeros = false;
        match fill {
            Fill::OfVersion2(Some(0.0)) if markers.contains(&0.0) || ZERO_IS_USUAL.contains(&name) => {}
            Fill::OfVersion2(Some(0.0))
                if MAY_BE_NONE.contains(&name) || name.starts_with("well_") || name.starts_with("observation_") =>
            {
                doubt(
                    0.0,
                    "that is its fill value in a Zarr store of version 2",
                    "write it with the fill value NaN or None",
                );
            }
            Fill::OfVersion2(fill) => {
                loses_zeros = fill == Some(0.0);
                markers.extend(fill.map(|it| attributes.reinterpreted(it)));
            }
            // A multiplier's 1 is plainly a number, and markers lie far from 0.
            Fill::OfVersion3(fill) if fill.abs() >= 99.0 || fill.abs() > 0.0 && MAY_BE_NONE.contains(&name) => {
                let why = "that is its array's fill value, and no attribute names it";
                doubt(attributes.reinterpreted(fill), why, "write it with another fill value");
            }
            Fill::OfVersion3(_) => {}
        }
        if let Some(default) = default_fill(original) {
            let default = attributes.reinterpreted(default);
            // Bytes and packed numbers use their whole range. Others keep the marker when a file is converted to Zarr.
            let is_plausible = original.size() == 1 || any_packing.is_some() || meant == Element::Unsigned(2);
            if source.has_default_fill && meant == Element::Unsigned(1) {
                doubt(default, "NetCDF writes that for a masked byte", "give it another _FillValue");
            } else if source.has_default_fill || !is_plausible {
                markers.push(default);
            }
        }
        markers.extend(stored.is_float().then_some(DEFAULT_FILL));

        let (mut valid, is_written_in_floats) = attributes.valid()?;
        // By CF the range is of the packed numbers, and has their type. Some writers give it in the unpacked ones.
        if let Some([scale, offset]) = any_packing.filter(|_| is_written_in_floats && !original.is_float()) {
            let [one, other] = [valid.start(), valid.end()].map(|end| ((end - offset) / scale).round());
            let refusal = format!(
                "{name} is packed into integers, but its valid range is given in floats, so that may be of the packed or \
                 the unpacked values; give it in packed integers, or drop it"
            );
            let (lows, highs) = ([*valid.start(), one.min(other)], [*valid.end(), one.max(other)]);
            valid = lows[0].min(lows[1])..=highs[0].max(highs[1]);
            let below = f64::MIN..=lows[0].max(lows[1]).next_down();
            doubtful.extend([(below, refusal.clone()), (highs[0].min(highs[1]).next_up()..=f64::MAX, refusal)]);
        } else if original.is_float() {
            valid =
                valid.start().min(original.nearest(*valid.start()))..=valid.end().max(original.nearest(*valid.end()));
        }

        let numbers = match any_packing {
            None => unlike_markers(name, original),
            Some(_) if source.is_changed && may_be_missing(name) => vec![ALL],
            Some(_) => Vec::new(),
        };
        let doubtful_if_invalid = doubts_outside(&valid, name, &numbers);

        // A marker for single precision may have been written in double, or the values widened since.
        let forms = |marker: f64| {
            let forms =
                [marker, f64::from(marker as f32), if stored.is_float() { stored.nearest(marker) } else { marker }];
            // One that is out of a type's range must not come to mean 0 or infinity.
            forms.into_iter().filter(move |&form| form == marker || form.is_normal())
        };
        let mut missing = Vec::from_iter(markers.into_iter().flat_map(forms).map(around));
        missing.dedup();
        Ok(Self {
            element,
            loses_zeros,
            missing,
            valid,
            doubtful,
            doubtful_if_invalid,
            original: meant,
            unpacked_by,
            packing,
        })
    }

    /// Whether single precision holds whatever it gives.
    pub fn fits_singles(&self) -> bool {
        self.packing.is_none() && self.element.size() <= if self.element.is_float() { 4 } else { 2 }
    }

    /// Turns stored numbers into what they stand for, with NaN for those that are missing.
    pub fn apply(&self, values: &mut [f64]) -> Result<()> {
        if let Some([scale, offset]) = self.unpacked_by {
            let repacked = |&value: &f64| {
                let exact = (value - offset) / scale;
                let packed = if self.original.is_float() { self.original.nearest(exact) } else { exact.round() };
                // One that its old type cannot hold was put there later, and is judged as it is.
                if self.original.nearest(packed) == packed { packed } else { value }
            };
            let mut packed = Vec::from_iter(values.iter().map(repacked));
            self.mask(&mut packed)?;
            values
                .iter_mut()
                .zip(packed)
                .filter(|(_, packed)| packed.is_nan())
                .for_each(|(value, _)| *value = f64::NAN);
        } else {
            self.mask(values)?;
        }
        if let Some([scale, offset]) = self.packing {
            values.iter_mut().for_each(|value| *value = *value * scale + offset);
        }
        Ok(())
    }

    fn mask(&self, values: &mut [f64]) -> Result<()> {
        // NaN, the usual marker, is missing already. The others are rare, so one look for any of them saves a pass for each.
        let ends = self.missing.iter().filter(|it| !it.is_empty()).map(|it| (*it.start(), *it.end()));
        let hull = ends.clone().reduce(|one, other| (one.0.min(other.0), one.1.max(other.1)));
        let is_within = |(low, high): (f64, f64), value: f64| (low <= value) & (value <= high);
        if hull.is_some_and(|hull| values.iter().fold(false, |any, &value| any | is_within(hull, value))) {
            ends.for_each(|ends| blank(values, |value| is_within(ends, value)));
        }
        if self.valid != ALL {
            refuse_any(&self.doubtful_if_invalid, values)?;
            blank(values, |value| !self.valid.contains(&value));
        }
        refuse_any(&self.doubtful, values)
    }
}

fn refuse_any(doubts: &[Doubt], values: &[f64]) -> Result<()> {
    let met = doubts.iter().find(|(doubtful, _)| values.iter().any(|value| doubtful.contains(value)));
    met.map_or(Ok(()), |(_, refusal)| Err(invalid!("{refusal}")))
}

/// xarray gives a raster's valid range to whatever is computed from it. Where a missing value is no error, ordinary numbers
/// would then vanish unnoticed.
fn doubts_outside(valid: &RangeInclusive<f64>, name: &str, numbers: &[RangeInclusive<f64>]) -> Vec<Doubt> {
    let refusal = format!(
        "{name} has values outside its valid range that look like no marker, and xarray passes a range on to whatever is \
         computed from a variable. If they are numbers, drop the attributes valid_range, valid_min and valid_max; if they \
         are missing, make them NaN or name them in missing_value"
    );
    without(numbers, valid).into_iter().map(|range| (range, refusal.clone())).collect()
}

/// The values of a variable that is not packed which only a valid range must not make missing.
fn unlike_markers(name: &str, element: Element) -> Vec<RangeInclusive<f64>> {
    let nines = [-99.0_f64, 99.0, 999.0, 9999.0, 99_999.0].into_iter();
    let nines = nines.flat_map(|whole| [0.0, 0.9, 0.99, 0.999, 0.9999].map(|part| whole + part * whole.signum()));
    let plausible = nines.chain([i16::MAX.into(), u16::MAX.into()]).fold(PLAUSIBLE.to_vec(), |rest, marker| {
        let slack = marker.abs() * f64::from(f32::EPSILON);
        without(&rest, &(marker - slack..=marker + slack))
    });
    match name {
        _ if FLAGS.contains(&name) => vec![1.0..=1.0],
        _ if !may_be_missing(name) => Vec::new(),
        _ if !element.is_float() => without(&plausible, &(-1.0..=0.0)),
        _ if RATES.contains(&name) => without(&plausible, &(0.0..=0.0)),
        _ => plausible,
    }
}

fn without(ranges: &[RangeInclusive<f64>], gap: &RangeInclusive<f64>) -> Vec<RangeInclusive<f64>> {
    let sides = ranges.iter().cloned().map(RangeInclusive::into_inner);
    let sides =
        sides.flat_map(|(low, high)| [low..=high.min(gap.start().next_down()), low.max(gap.end().next_up())..=high]);
    Vec::from_iter(sides.filter(|side| !side.is_empty()))
}

fn may_be_missing(name: &str) -> bool {
    MAY_BE_NONE.contains(&name) || RATES.contains(&name) || FLAGS.contains(&name)
}

/// It has no branch, so that it is vectorised.
fn blank(values: &mut [f64], is_missing: impl Fn(f64) -> bool) {
    values.iter_mut().for_each(|value| *value = if is_missing(*value) { f64::NAN } else { *value });
}

/// A huge marker is often written with six digits, as GDAL's -3.40282e38 is.
fn around(marker: f64) -> RangeInclusive<f64> {
    let slack = if marker.is_finite() && marker.abs() > 1e15 { 1e-5 * marker.abs() } else { 0.0 };
    marker - slack..=marker + slack
}

/// What NetCDF writes for a masked integer if the variable has no `_FillValue`.
fn default_fill(element: Element) -> Option<f64> {
    let count = 256_f64.powi(element.size() as i32);
    match element {
        Element::Signed(_) => Some(1.0 - count / 2.0),
        Element::Unsigned(_) => Some(count - 1.0),
        Element::Float(_) => None,
    }
}

struct Attributes<'a> {
    /// The variable's.
    name: &'a str,
    all: &'a Map<String, Value>,
    /// The type that `_Unsigned` gives its numbers, and so its markers, if that is another than they are stored in.
    reinterpreted_as: Option<Element>,
}

impl Attributes<'_> {
    fn markers(&self) -> Result<Vec<f64>> {
        let keys = self.all.keys().filter(|key| MARKERS.contains(&key.to_lowercase().replace('_', "").as_str()));
        let markers = keys.map(|key| self.numbers(key)).collect::<Result<Vec<_>>>()?;
        Ok(markers.concat().into_iter().map(|marker| self.reinterpreted(marker)).collect())
    }

    /// Also says whether an end of it is written as a float.
    fn valid(&self) -> Result<(RangeInclusive<f64>, bool)> {
        let [low, high] = self.exactly("valid_range")?.unwrap_or([f64::NAN; 2]).map(|end| self.reinterpreted(end));
        let end = |key| self.exactly(key).map(|end| end.map_or(f64::NAN, |[end]| self.reinterpreted(end)));
        let valid = ALL.start().max(low).max(end("valid_min")?)..=ALL.end().min(high).min(end("valid_max")?);
        if valid.is_empty() {
            return Err(invalid!("the valid range of {} is empty; correct it, or drop it", self.name));
        }
        Ok((
            valid,
            ["valid_range", "valid_min", "valid_max"].iter().flat_map(|key| self.listed(key)).any(Value::is_f64),
        ))
    }

    /// The scale and the offset, unless they change nothing, as those that GIS tools add do not.
    fn packing(&self) -> Result<Option<[f64; 2]>> {
        let ([scale], [offset]) =
            (self.exactly("scale_factor")?.unwrap_or([1.0]), self.exactly("add_offset")?.unwrap_or([0.0]));
        if !scale.is_finite() || !offset.is_finite() {
            return Err(invalid!("the scale_factor and the add_offset of {} must be finite", self.name));
        }
        Ok(Some([scale, offset]).filter(|&packing| packing != [1.0, 0.0]))
    }

    fn reinterpreted(&self, number: f64) -> f64 {
        let fits =
            |it: &Element| [true, false].iter().any(|&is_signed| it.with_sign(is_signed).nearest(number) == number);
        self.reinterpreted_as.filter(fits).map_or(number, |element| element.nearest(number))
    }

    fn exactly<const N: usize>(&self, key: &str) -> Result<Option<[f64; N]>> {
        let numbers = Some(self.numbers(key)?).filter(|numbers| !numbers.is_empty());
        let count = if N == 1 { "one number" } else { "two numbers" };
        numbers
            .map(|it| it.try_into().map_err(|_| invalid!("the attribute {key} of {} must be {count}", self.name)))
            .transpose()
    }

    fn numbers(&self, key: &str) -> Result<Vec<f64>> {
        // xarray writes a float's `_FillValue` in base 64.
        let encoded = |text: &str| Some(f64::from_le_bytes(BASE64_STANDARD.decode(text).ok()?.try_into().ok()?));
        let number = |value: &Value| match value {
            Value::Null | Value::Bool(_) => None,
            Value::String(text) if ["", "none"].contains(&text.trim().to_lowercase().as_str()) => None,
            Value::String(text) => Some(text.trim().parse().ok().or_else(|| encoded(text))),
            other => Some(other.as_f64()),
        };
        let numbers = self.listed(key).iter().filter_map(number).collect::<Option<_>>();
        numbers.ok_or_else(|| invalid!("the attribute {key} of {} is no number; correct it, or drop it", self.name))
    }

    /// An attribute may be a list of values or a single one.
    fn listed(&self, key: &str) -> &[Value] {
        self.all.get(key).map_or(&[], |it| it.as_array().map_or(std::slice::from_ref(it), Vec::as_slice))
    }
}
