//! Refusing a store whose own attributes say that it is not in one unit of length and one of time.
//!
//! Nothing is converted, since xarray keeps an attribute through the arithmetic that outdates it. A unit that is not
//! stated is taken to be that of the rest. One that is not understood is refused.

use freewheel_model::{Result, StatedUnit, StatedUnits};

use crate::{
    axis::coordinate,
    calendar::DAY,
    invalid, map_origin,
    measure::{self, LENGTH, Powers, Sizes, TIME},
    projection::{Axes, Projection, System},
    store::{Store, Variable},
    times::Times,
    variables::is_known,
};

/// What the units of an axis in angles mention.
const ANGLES: [&str; 4] = ["deg", "°", "radian", "arc"];

/// The attributes of an imported store that have its units of length and of time. On a variable they would pass to
/// whatever is made in its likeness.
pub(crate) const OF_MODFLOW: [&str; 2] = ["modflow_length_units", "modflow_time_units"];

/// The attribute of written heads that has their unit in metres. As `units` it would pass to any rate that is made in
/// their likeness.
pub(crate) const OF_RESULTS: &str = "metres_per_unit";

/// `of_model` are the units of the stored model, if this store is a night for one, which may be `in_degrees` though the night does not say so.
pub(crate) fn check(store: &Store, of_model: &StatedUnits, in_degrees: bool) -> Result<()> {
    all_read(store).try_for_each(|variable| check_is_understood(variable, store, in_degrees))?;
    all_read(store).try_for_each(|variable| check_is_no_total(variable, store))?;
    check_projections(store)?;
    check_projections_are_read(store)?;
    for [axis, other] in [["y", "x"], ["x", "y"]].into_iter().filter(|[axis, _]| is_angle(store, axis)) {
        let units = unit_of(store.require(axis)?).to_lowercase();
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
    match Vec::from_iter(all_read(store).filter(|it| time_of(it).is_some()))[..] {
        [time] if time.name == "time" => check_is_no_duration(store, time),
        _ => Ok(()),
    }
}

/// The one unit of each kind that the store and the model state.
pub(crate) fn stated(store: &Store, of_model: &StatedUnits) -> Result<StatedUnits> {
    let read = || all_read(store);
    let [length, time] = [0, 1].map(|kind| {
        let text = store.attributes.get(OF_MODFLOW[kind])?.as_str()?;
        let size = measure::sizes(text, [LENGTH, TIME][kind])?[kind]?;
        Some(StatedUnit { size, statement: format!("attribute {} is {text:?}", OF_MODFLOW[kind]) })
    });
    let stated = StatedUnits {
        length: agreed(
            of_model.length.as_ref(),
            read().filter_map(length_of).chain(length_of_map(store)).chain(length_of_heights(store)).chain(length),
            "length",
        )?,
        time: agreed(of_model.time.as_ref(), read().filter_map(time_of).chain(time), "time")?,
        map_origins: map_origin::all(store),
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
    check_is_understood(variable, model, false)?;
    let as_exported = || {
        let size = variable.array.attributes().get(OF_RESULTS)?.as_f64()?;
        Some(StatedUnit { size, statement: format!("{} was solved in units of {size} m", variable.name) })
    };
    agreed(own.as_ref(), length_of(variable).or_else(as_exported).into_iter(), "length").map(drop)
}

/// Refuses what has its heads in another unit of length than a model's `own`.
pub fn check_same_length(name: &str, given: &StatedUnits, own: &StatedUnits) -> Result<()> {
    let given = given.length.as_ref().map(|it| StatedUnit { statement: format!("in {name} {}", it.statement), ..*it });
    agreed(own.length.as_ref(), given.into_iter(), "length").map(drop)
}

/// Other units on a factor are those of whatever gave it its shape.
pub(crate) fn check_is_a_factor(variable: &Variable) -> Result<()> {
    if says(unit_of(variable), &["%", "‰", "percent", "per cent", "pct", "log"]) {
        return Err(invalid!("{}; give plain factors, and drop the attribute units", statement(variable)));
    }
    Ok(())
}

/// The variables whose units count.
fn all_read(store: &Store) -> impl Iterator<Item = &Variable> {
    store.variables().filter(move |it| {
        let is_axis = |axis: &str| {
            it.dimensions == [axis]
                && it.name.eq_ignore_ascii_case(axis)
                && store.get(axis).is_some_and(|own| own.name == it.name)
        };
        is_known(&it.name) || ["y", "x", "time"].into_iter().any(is_axis)
    })
}

/// What a variable measures, with an example of a unit. Flags, counts, fractions, dates and durations have none.
fn quantity(variable: &Variable) -> Option<(Powers, &'static str)> {
    Some(match variable.name.as_str() {
        "time" if is_dated(variable) || is_duration(variable) => return None,
        "active" | "convertible" | "upstream_weighting" | "dry_cells_seal" | "transient" => return None,
        "specific_yield" | "well_layer" | "observation_layer" => return None,
        "time" => (TIME, "days"),
        "k" | "k_y" | "k_vertical" | "recharge" | "evapotranspiration_rate" => ([1, -1], "m/d"),
        "well_rate" => ([3, -1], "m3/d"),
        "specific_storage" => ([-1, 0], "1/m"),
        "barrier_x" | "barrier_y" => ([0, -1], "1/d"),
        name if name.ends_with("_conductance") => ([2, -1], "m2/d"),
        _ => (LENGTH, "m"),
    })
}

fn sizes(variable: &Variable) -> Option<Sizes> {
    measure::sizes(unit_of(variable), quantity(variable)?.0)
}

/// CF calls it `units`, and others `unit` or `Units`.
pub(crate) fn unit_of(variable: &Variable) -> &str {
    let keys =
        variable.array.attributes().keys().filter(|key| ["unit", "units"].contains(&key.to_lowercase().as_str()));
    ["units"]
        .into_iter()
        .chain(keys.map(String::as_str))
        .map(|key| variable.text(key))
        .find(|it| !it.is_empty())
        .unwrap_or_default()
}

/// By CF, a plain length that is summed over time is the total of its step. That is a rate only if each step is one unit long.
fn check_is_no_total(variable: &Variable, store: &Store) -> Result<()> {
    let is_total = quantity(variable).is_some_and(|([_, time], _)| time < 0)
        && time_of(variable).is_none()
        && sums_over_time(variable.text("cell_methods"));
    let is_a_rate = |times: Times| times.durations.iter().all(|it| (it - 1.0).abs() < 1e-9);
    if is_total && !(variable.length("time").is_some() && Times::of_coordinate(store).is_ok_and(is_a_rate)) {
        return Err(invalid!(
            "by its cell_methods {} is a sum over time; give it for each unit of time, with units such as \"m/d\"",
            variable.name
        ));
    }
    Ok(())
}

/// Several axes may share a method, as in `time: lat: lon: sum`.
fn sums_over_time(cell_methods: &str) -> bool {
    let parts = Vec::from_iter(cell_methods.split(':').map(str::trim));
    let is_axis = |part: &str| !part.starts_with("sum") && part.chars().all(|it| it.is_alphanumeric() || it == '_');
    let methods = (1..parts.len()).filter(|at| parts[at - 1].ends_with("time"));
    methods.filter_map(|at| parts[at..].iter().find(|it| !is_axis(it))).any(|it| it.starts_with("sum"))
}

fn length_of(variable: &Variable) -> Option<StatedUnit> {
    Some(StatedUnit { size: sizes(variable)?[0]?, statement: statement(variable) })
}

fn time_of(variable: &Variable) -> Option<StatedUnit> {
    Some(StatedUnit { size: sizes(variable)?[1]?, statement: statement(variable) })
}

/// It goes into the model's record, which must stay small.
fn statement(variable: &Variable) -> String {
    format!("{} is in {:?}", variable.name, String::from_iter(unit_of(variable).chars().take(80)))
}

fn check_is_understood(variable: &Variable, store: &Store, in_degrees: bool) -> Result<()> {
    if is_an_elevation(variable) && says(variable.text("positive"), &["down"]) {
        return Err(invalid!(
            "{} is positive down; give it as an elevation, and drop the attribute positive",
            variable.name
        ));
    }
    // Places and widths are in degrees too, and whatever is computed from a coordinate inherits its attributes.
    let is_of_the_grid =
        || says(unit_of(variable), &ANGLES) && (in_degrees || ["y", "x"].iter().any(|axis| is_angle(store, axis)));
    let example = match quantity(variable) {
        Some((_, example)) if sizes(variable).is_none() && !is_of_the_grid() => example,
        None if variable.name == "specific_yield" && says(unit_of(variable), &["%", "cent"]) => "1",
        _ => return Ok(()),
    };
    Err(invalid!(
        "{}, which is not known as a unit for it; give it in the model's units, and correct the attribute units to the \
         like of {example:?}",
        statement(variable)
    ))
}

/// An axis that states its own unit overrules a projection, which outlives a conversion by hand.
fn is_left_to_the_map(store: &Store, axis: &str) -> bool {
    store.get(axis).is_some_and(|axis| length_of(axis).is_none() && !says(unit_of(axis), &ANGLES))
}

/// In metres, if one of them states it.
pub(crate) fn length_of_axes(store: &Store) -> Option<f64> {
    ["y", "x"].into_iter().find_map(|axis| Some(length_of(store.get(axis)?)?.size))
}

fn length_of_map(store: &Store) -> Option<StatedUnit> {
    let unit = Projection::all(store).find_map(|map| match map.system.axes {
        Axes::Lengths(size) => size,
        _ => None,
    });
    let size = unit.filter(|_| ["y", "x"].iter().all(|it| is_left_to_the_map(store, it) && !is_angle(store, it)))?;
    Some(StatedUnit { size, statement: format!("by the map projection y and x are in units of {size} m") })
}

/// An elevation that states its own unit overrules a projection, as an axis does. This is for a model's own store.
fn are_heights_left_to_the_map(store: &Store) -> bool {
    let is_stated = all_read(store).any(|it| is_an_elevation(it) && length_of(it).is_some());
    store.get("top").is_some() && !is_stated && !store.ignores_heights
}

fn length_of_heights(store: &Store) -> Option<StatedUnit> {
    let size =
        Projection::all(store).find_map(|map| map.system.heights).filter(|_| are_heights_left_to_the_map(store))?;
    Some(StatedUnit { size, statement: format!("by the map projection top and bottom are in units of {size} m") })
}

/// The same for a night, a field or heads. A projection's heights say nothing of one that has no elevation.
fn length_of_heights_beside(store: &Store) -> Option<StatedUnit> {
    let elevations = || store.variables().filter(|it| is_an_elevation(it) && (is_known(&it.name) || it.name == "head"));
    let is_stated = |it: &Variable| length_of(it).is_some() || it.array.attributes().contains_key(OF_RESULTS);
    let name = &elevations().next().filter(|_| !elevations().any(is_stated))?.name;
    let size = Projection::all(store).find_map(|map| map.system.heights)?;
    Some(StatedUnit { size, statement: format!("by the map projection {name} is in units of {size} m") })
}

fn is_an_elevation(variable: &Variable) -> bool {
    ["top", "bottom", "head", "stage", "elevation", "surface"].iter().any(|end| variable.name.ends_with(end))
}

fn check_projections(store: &Store) -> Result<()> {
    // A night or a field has the cells of its model, whatever their unit.
    let is_a_model = store.get("top").is_some();
    let has_a_length = all_read(store).any(|it| length_of(it).is_some());
    let is_in_doubt =
        |axis: &&str| is_left_to_the_map(store, axis) && (is_a_model && has_a_length || could_be_degrees(store, axis));
    let is_settled = Projection::all(store).any(|map| map.system.axes != Axes::Unknown) || is_angle(store, "y");
    let is_unfit = |map: &Projection| map.system.axes == Axes::OtherAngles || !is_settled;
    match Projection::all(store).find(is_unfit).filter(|_| ["y", "x"].iter().all(is_in_doubt)) {
        Some(map) => Err(invalid!(
            "the map projection {:?} is not known to be in degrees or in lengths; give y and x the attribute units, such \
             as \"degrees\" or \"m\"",
            map.quoted()
        )),
        None => Ok(()),
    }
}

/// Refuses a model whose cells' sizes or whose heights depend on a part of a projection that is not understood.
fn check_projections_are_read(store: &Store) -> Result<()> {
    let is_stated = |has: fn(&System) -> bool| Projection::all(store).any(|map| has(&map.system));
    for map in Projection::all(store).filter(|_| store.get("top").is_some()) {
        let (System { has_unread_figure, has_unread_heights, .. }, quoted) = (&map.system, map.quoted());
        if *has_unread_figure && is_angle(store, "y") && !is_stated(|it| it.figure.is_some()) {
            return Err(invalid!(
                "the ellipsoid of the map projection {quoted:?} is not known; give the projection as well-known text"
            ));
        } else if *has_unread_heights && are_heights_left_to_the_map(store) && !is_stated(|it| it.heights.is_some()) {
            return Err(invalid!(
                "the map projection {quoted:?} may have a unit of height that is not known; give top the attribute units, \
                 such as \"m\""
            ));
        }
    }
    Ok(())
}

impl Store {
    /// Opens a night, a field, zones or heads, for a model that states these units. Refuses one that is on another map.
    pub fn open_beside(path: &str, model: &StatedUnits) -> Result<Self> {
        let store = Self::open(path, None)?;
        map_origin::check_map_origins(&store.folder.location.name, &map_origin::all(&store), &model.map_origins)?;
        let lengths = length_of_map(&store).into_iter().chain(length_of_heights_beside(&store));
        agreed(model.length.as_ref(), lengths, "length").map(|_| store)
    }

    /// What a model's own store states. One that an earlier version loaded may state two units, and then has none.
    pub fn units(&self) -> StatedUnits {
        let only_origins = |_| StatedUnits { map_origins: map_origin::all(self), ..StatedUnits::default() };
        stated(self, &StatedUnits::default()).unwrap_or_else(only_origins)
    }
}

/// The unit in which dates are saved says nothing of the model's.
pub(crate) fn is_dated(variable: &Variable) -> bool {
    says(unit_of(variable), &["since"])
}

/// Nor does that of durations, which xarray marks as such.
pub(crate) fn is_duration(variable: &Variable) -> bool {
    variable.text("dtype").starts_with("timedelta")
}

pub(crate) fn seconds_in(unit: &str) -> Option<f64> {
    measure::sizes(unit, TIME)?[1]
}

/// Until 2025.6 xarray saved durations as plain integers, in the largest unit up to days in which all are whole.
fn check_is_no_duration(store: &Store, time: &Variable) -> Result<()> {
    let (unit, size) = (unit_of(time), time_of(time).map_or(DAY, |unit| unit.size));
    let Some(larger) = [1e-6, 1e-3, 1.0, 60.0, 3600.0, DAY].into_iter().find(|&larger| size < larger) else {
        return Ok(());
    };
    let is_so_saved = ["hours", "minutes", "seconds"].iter().any(|end| unit.ends_with(end)) && time.holds_integers();
    if is_so_saved && coordinate(store, "time")?.iter().any(|time| time % (larger / size).round() != 0.0) {
        return Err(invalid!(
            "time is in whole {unit}, as an old xarray saves durations whatever unit k is in; give k the attribute units, \
             or save time as floats in the unit of k"
        ));
    }
    Ok(())
}

fn agreed(
    of_model: Option<&StatedUnit>,
    own: impl Iterator<Item = StatedUnit>,
    kind: &str,
) -> Result<Option<StatedUnit>> {
    let of_model = of_model.map(|it| StatedUnit { statement: format!("the stored model's {}", it.statement), ..*it });
    let mut stated = of_model.into_iter().chain(own);
    let Some(one) = stated.next() else { return Ok(None) };
    // A surveyor's foot is two millionths longer.
    let Some(other) = stated.find(|other| (other.size / one.size - 1.0).abs() > 1e-5) else { return Ok(Some(one)) };
    let [one, other] = [one.statement, other.statement];
    Err(invalid!(
        "{one}, but {other}, and a model must have one unit of {kind}; convert the values, and correct the attribute units"
    ))
}

fn says(text: &str, words: &[&str]) -> bool {
    words.iter().any(|word| text.to_lowercase().contains(word))
}

fn could_be_degrees(store: &Store, axis: &str) -> bool {
    coordinate(store, axis).is_ok_and(|centres| centres.iter().all(|centre| centre.abs() <= 360.0))
}

pub(crate) fn is_angle(store: &Store, name: &str) -> bool {
    let Some(axis) = store.get(name).filter(|axis| length_of(axis).is_none()) else { return false };
    let is_named_so = !axis.name.eq_ignore_ascii_case(name)
        || ["standard_name", "long_name"].into_iter().any(|key| says(axis.text(key), &["latitude", "longitude"]));
    let is_mapped_so = || Projection::all(store).any(|map| map.system.axes == Axes::Degrees);
    // Names and projections outlive a conversion by hand, so they count only for numbers that could be degrees.
    says(unit_of(axis), &ANGLES) || (is_named_so || is_mapped_so()) && could_be_degrees(store, name)
}

/// Whether a store says that its `y` and `x` are no angles.
pub(crate) fn is_in_lengths(store: &Store) -> bool {
    ["y", "x"].iter().any(|axis| store.get(axis).and_then(length_of).is_some()) || length_of_map(store).is_some()
}
