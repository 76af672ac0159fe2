//! A job's changes to the variables of a layered model. They are made as each window is read, so the job has the very equations
//! of a store that was changed in the same way.

use std::{ops::Range, sync::Arc};

use freewheel_model::{BlockId, Hash, Layout, Multiplier, Result, Span, StatedUnits, Zone, limit};
use serde::{Deserialize, Serialize};

use crate::{
    Aquifer, Input, Sent,
    axis::coordinate,
    boundaries::KINDS,
    inputs::is_input,
    invalid,
    periods::Periods,
    store::{Field, Store, wide},
    times, units,
    variables::{axes_of, changeable, is_known},
};

/// These are NaN where there is no such boundary, and a number that is set for a zone makes no new one.
const OF_PLACES: [&str; 7] = [
    "river_stage",
    "drain_elevation",
    "general_head",
    "fixed_head",
    "barrier_x",
    "barrier_y",
    "evapotranspiration_rate",
];
/// A model that lacks one of these has `k` for it.
const LIKE_K: [&str; 2] = ["k_y", "k_vertical"];

/// The limit that is given by a name, until the store has been read.
const ALL: Span = Span::Between(0, u64::MAX);

/// One change to one variable, as a user writes it. It has one of `set`, `scale` and `add`, and any limits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Change {
    pub variable: String,
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    row: Option<Span>,
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    column: Option<Span>,
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    layer: Option<Span>,
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    step: Option<Span>,
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    period: Option<Name>,
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    system: Option<Name>,
    #[serde(default, deserialize_with = "limit", skip_serializing_if = "Option::is_none")]
    well: Option<Name>,
    #[serde(skip_serializing_if = "Option::is_none")]
    set: Option<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    scale: Option<Amount>,
    #[serde(skip_serializing_if = "Option::is_none")]
    add: Option<Amount>,
}

/// Of a system, a well or a stress period.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "a name must be text or a number")]
pub enum Name {
    Text(String),
    Number(f64),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, expecting = "`set`, `scale` and `add` take a number, or the path of a Zarr store")]
enum Amount {
    Number(f64),
    Field(String),
    Sent(Sent),
}

#[derive(Clone, Copy, PartialEq)]
enum Operation {
    Set,
    /// Only where there is a value.
    Replace,
    Scale,
    Add,
}

/// A change that fits its model. Its amount is its number, times any field.
pub(crate) struct Adjustment {
    operation: Operation,
    limits: Vec<(&'static str, Range<u64>)>,
    /// If it is limited to a period: that, and the period of each step.
    period: Option<(u64, Arc<[u64]>)>,
    number: f64,
    /// A store, and its variable.
    pub field: Option<(Store, String)>,
    /// In place of both, with its variable.
    sent: Option<(Sent, String)>,
}

impl Name {
    /// Its place among the names of some `kind`, such as `river_system`.
    pub fn among(&self, names: &[String], kind: &str) -> Result<usize> {
        let text = match self {
            Self::Text(text) => text.clone(),
            Self::Number(number) => number.to_string(),
        };
        let mut places = names.iter().enumerate().filter(|(_, name)| **name == text);
        match (places.next(), places.next()) {
            (Some((place, _)), None) => Ok(place),
            (Some(_), _) => Err(invalid!("the model has more than one {kind} {text:?}")),
            _ if names.is_empty() => Err(invalid!("the model names no {kind}, and so has no {text:?}")),
            _ => Err(invalid!("the model has no {kind} {text:?}; its first are {:?}", &names[..names.len().min(8)])),
        }
    }
}

impl Change {
    /// The path of the store that it takes its amounts from.
    pub fn field(&self) -> Option<&String> {
        let mut amounts = [&self.set, &self.scale, &self.add].into_iter().flatten();
        amounts.find_map(|amount| if let Amount::Field(path) = amount { Some(path) } else { None })
    }

    pub fn field_mut(&mut self) -> Option<&mut String> {
        let mut amounts = [&mut self.set, &mut self.scale, &mut self.add].into_iter().flatten();
        amounts.find_map(|amount| if let Amount::Field(path) = amount { Some(path) } else { None })
    }

    /// Sets an input to the values in these sheets.
    pub fn to_sent(Input { variable, system, .. }: &Input, sent: Vec<(BlockId, Hash)>) -> Self {
        let (row, column, layer, step, period, well, scale, add) = Default::default();
        let system = system.as_ref().map(|(_, name)| Name::Text(name.clone()));
        let set = Some(Amount::Sent(Sent { sent, sheets: None }));
        Self { variable: variable.clone(), row, column, layer, step, period, system, well, set, scale, add }
    }

    pub fn is_sent(&self) -> bool {
        matches!(self.set, Some(Amount::Sent(_)))
    }

    /// With its variable.
    pub fn sent_mut(&mut self) -> Option<(&str, &mut Sent)> {
        if let Some(Amount::Sent(sent)) = &mut self.set { Some((&self.variable, sent)) } else { None }
    }

    /// All that can be told without the model's store.
    pub fn check(&self, layout: &Layout) -> Result<()> {
        self.within(layout).map(drop)
    }

    fn within(&self, layout: &Layout) -> Result<Adjustment> {
        let &Self { ref variable, row, column, layer, step, .. } = self;
        let origin = layout.origin.as_ref();
        let origin =
            origin.ok_or_else(|| invalid!("only a model from Zarr takes `changes`; for others, use `edits`"))?;
        if !changeable().any(|name| name == variable) {
            return Err(invalid!(
                "{variable:?} cannot be changed; choose one of {}",
                Vec::from_iter(changeable()).join(", ")
            ));
        } else if !origin.variables.contains_key(variable) && !LIKE_K.contains(&variable.as_str()) {
            return Err(invalid!("the model has no {variable} to change"));
        }
        let (operation, amount) = match (&self.set, &self.scale, &self.add) {
            (Some(it @ Amount::Number(_)), None, None) if OF_PLACES.contains(&variable.as_str()) => {
                (Operation::Replace, it)
            }
            (Some(it), None, None) => (Operation::Set, it),
            (None, Some(it), None) => (Operation::Scale, it),
            (None, None, Some(it)) => (Operation::Add, it),
            _ => return Err(invalid!("a change to {variable} needs exactly one of `set`, `scale` and `add`")),
        };
        Zone { row, column, layer, unknown: None }.within(layout)?;
        let kind = KINDS.iter().find(|kind| kind.variables.contains(&variable.as_str()));
        let system = self.system.as_ref().map(|name| {
            let place = kind.map(|kind| name.among(layout.legend.systems(kind.exchange), kind.dimension));
            place.unwrap_or(Ok(0)).map(|place| Span::One(place as u64))
        });
        let given = [
            ("row", "y", row),
            ("column", "x", column),
            ("layer", "layer", layer),
            ("step", if origin.step.is_some() { "time" } else { "" }, step),
            ("period", if origin.step.is_some() { "time" } else { "" }, self.period.as_ref().map(|_| ALL)),
            ("system", kind.map_or("", |kind| kind.dimension), system.transpose()?),
            ("well", "well", self.well.as_ref().map(|_| ALL)),
        ];
        let mut limits = Vec::new();
        for (name, axis, span) in given.into_iter().filter_map(|(name, axis, span)| Some((name, axis, span?))) {
            if !axes_of(variable).contains(&axis) {
                return Err(invalid!("this model's {variable} has no {name}s, so a change to it takes no `{name}`"));
            }
            limits.push((axis, span.within(name, u64::MAX)?));
        }
        let number = if let Amount::Number(number) = *amount { number } else { 1.0 };
        let sent = if let Amount::Sent(sent) = amount { Some((sent.clone(), variable.clone())) } else { None };
        if sent.is_some() && !(operation == Operation::Set && is_input(variable)) {
            return Err(invalid!("values that were sent can only `set` a stress or the storage"));
        }
        Ok(Adjustment { operation, limits, period: None, number, field: None, sent })
    }
}

impl Aquifer {
    /// The same with a job's `changes`, and then with its factors on all the conductivities. `units` are the model's, which no field may contradict.
    pub fn changed(
        mut self,
        layout: &Layout,
        multipliers: &[Multiplier],
        changes: &[Change],
        units: &StatedUnits,
    ) -> Result<Self> {
        let to = |name| changes.iter().filter(move |change| change.variable == name);
        for name in LIKE_K {
            if !self.has(name) && to(name).next().is_some() {
                self.store.copy("k", name)?;
                to("k").try_for_each(|change| self.change_variable(layout, name, change, units))?;
            }
        }
        changes.iter().try_for_each(|change| self.change_variable(layout, &change.variable, change, units))?;
        self.multiply(multipliers).map(|()| self)
    }

    pub(crate) fn multiply(&mut self, multipliers: &[Multiplier]) -> Result<()> {
        let names = Vec::from_iter(LIKE_K.into_iter().chain(["k"]).filter(|name| self.has(name)));
        for (Multiplier { tile, layers, factor, field }, name) in
            multipliers.iter().flat_map(|it| std::iter::repeat(it).zip(&names))
        {
            let limits = vec![("y", wide(&tile.rows)), ("x", wide(&tile.columns)), ("layer", wide(layers))];
            let mut adjustment = Adjustment {
                operation: Operation::Scale,
                limits,
                period: None,
                number: *factor,
                field: None,
                sent: None,
            };
            adjustment.field = field.as_ref().map(|(path, _)| self.open_field(path, name, &adjustment)).transpose()?;
            self.store.adjustments_of(name)?.push(adjustment.into());
        }
        Ok(())
    }

    fn change_variable(&mut self, layout: &Layout, name: &str, change: &Change, units: &StatedUnits) -> Result<()> {
        let mut adjustment = change.within(layout)?;
        change.step.map(|span| span.within("step", self.steps() as u64)).transpose()?;
        if let Some(well) = &change.well {
            let place = well.among(&self.well_names()?, "well")? as u64;
            adjustment.limits.push(("well", place..place + 1));
        }
        if let Some(period) = &change.period {
            let periods = self.times.periods.as_ref();
            let periods =
                periods.ok_or_else(|| invalid!("this model has no periods, so limit the change by `step`"))?;
            adjustment.period = Some((period.among(&periods.labels, "period")? as u64, periods.of_steps.clone()));
        }
        adjustment.field =
            change.field().map(|path| self.open_field(path, &change.variable, &adjustment)).transpose()?;
        if let Some((store, _)) = adjustment.field.as_ref().filter(|_| adjustment.operation != Operation::Scale) {
            units::check(store, units, self.is_geographic())?;
        }
        self.store.adjustments_of(name).map(|all| all.push(adjustment.into()))
    }

    /// Factors are called `multiplier`, and other amounts as the variable that they are for.
    fn open_field(&self, path: &str, changed: &str, adjustment: &Adjustment) -> Result<(Store, String)> {
        let (mut store, name) = (
            Store::open_beside(path, &self.store.units())?,
            if adjustment.operation == Operation::Scale { "multiplier" } else { changed },
        );
        if axes_of(changed).contains(&"time") {
            Periods::spread_field(self.times.periods.as_ref(), &mut store, name, path)?;
            if self.times.periods.is_some()
                && adjustment.period.is_none()
                && store.get("period").is_some_and(|it| it.is_scalar())
            {
                return Err(invalid!(
                    "{path} says that it is of one period, but would change others too; limit the change by `period`, or drop \
                     its coordinate period if it is meant for all"
                ));
            }
        }
        let variable = store.get(name).ok_or_else(|| invalid!("{path} needs a variable {name}"))?;
        variable.check_axes(axes_of(changed))?;
        store.check_lengths(|_| true)?;
        if adjustment.operation == Operation::Scale {
            units::check_is_a_factor(variable)?;
        }
        let other = |axis| Err(invalid!("{path} has another coordinate {axis} than the model"));
        for (axis, centres) in [("y", &self.y.centres), ("x", &self.x.centres), ("layer", &self.layers)] {
            if variable.length(axis).is_some() {
                if !are_same(&coordinate(&store, axis)?, centres) {
                    return other(axis);
                }
            } else if (store.folder.variables.contains(axis) || store.get(axis).is_some())
                && axes_of(changed).contains(&axis)
            {
                // `.sel(layer=2)` leaves such a coordinate, whether the field is of that layer or only took its shape from it.
                let (own, zone) = (store.require(axis)?, adjustment.along(axis, 0..centres.len() as u64));
                let own = if own.dimensions.is_empty() { own.list(axis, 1)? } else { coordinate(&store, axis)? };
                if !are_same(&own, centres) && !are_same(&own, &centres[zone]) {
                    return Err(invalid!(
                        "{path} says that it is of {axis} {}, but would multiply others too; give it every {axis} of the model, \
                         with 1 where nothing changes, or drop its coordinate {axis} if it is meant for all",
                        own[0]
                    ));
                }
            }
        }
        for &axis in axes_of(changed).iter().filter(|axis| !["y", "x", "layer"].contains(axis)) {
            let (length, own_length) = (variable.length(axis), self.store.length(axis));
            if length.is_some() && length != own_length {
                return other(axis);
            }
            let Some(own_length) = own_length else { continue };
            let namings = if axis == "well" { vec![axis, "well_name"] } else { vec![axis] };
            let own = namings.iter().map(|naming| labels(&self.store, naming, axis, own_length));
            let (own, zone) = (own.collect::<Result<Vec<_>>>()?, adjustment.along(axis, 0..own_length));
            if axis != "time" && namings.iter().all(|naming| store.get(naming).is_none()) {
                self.check_other_labels((&store, path), axis, length, zone.clone())?;
            }
            for naming in namings.iter().filter_map(|naming| store.get(naming)) {
                let given = labels(&store, &naming.name, axis, naming.length(axis).unwrap_or(1))?;
                if own.iter().any(|own| given == *own || length.is_none() && given == own[zone.clone()]) {
                    continue;
                } else if length.is_some() {
                    return other(&naming.name);
                }
                return Err(invalid!(
                    "{path} says that it is of {axis} {}, but would change others too; limit the change to that one, or drop \
                     its coordinate {} if it is meant for all",
                    given.first().map_or("", String::as_str),
                    naming.name
                ));
            }
        }
        Ok((store, name.into()))
    }

    /// A field that names no wells or systems goes by position, so a label that it shares with the model must agree.
    fn check_other_labels(
        &self,
        (field, path): (&Store, &str),
        axis: &str,
        length: Option<u64>,
        zone: Range<usize>,
    ) -> Result<()> {
        let model: &Store = match &self.store.overlay {
            Some((night, names)) if axis == "well" && names.contains("well_rate") => night,
            _ => &self.store,
        };
        let is_label = |name: &str| !is_known(name) || ["well_y", "well_x"].contains(&name);
        for label in field.variables().filter(|it| is_label(&it.name)) {
            let (name, fits) =
                (&label.name, if length.is_some() { label.dimensions == [axis] } else { label.is_scalar() });
            let own = model.get(name).filter(|it| fits && it.dimensions == [axis]);
            let Some(own) = own.and_then(|it| labels(model, name, axis, it.length(axis)?).ok()) else { continue };
            let Ok(given) = labels(field, name, axis, length.unwrap_or(1)) else { continue };
            let own = if length.is_some() { &own[..] } else { own.get(zone.clone()).unwrap_or_default() };
            let agree = |(one, other): (&String, &String)| {
                one == other || one.parse().is_ok_and(|one| other.parse().is_ok_and(|other| are_same(&[one], &[other])))
            };
            if own.iter().zip(given.iter().cycle()).all(agree) {
                continue;
            } else if length.is_some() {
                return Err(invalid!(
                    "{path} has another {name} than the model; put it in the model's order, or drop {name} if it is so"
                ));
            }
            return Err(invalid!(
                "{path} says that it is of {name} {}, but would change others too; limit the change to that one, or drop \
                 its {name} if it is meant for all",
                given[0]
            ));
        }
        Ok(())
    }
}

/// What a coordinate calls each place along an axis. The numbers that dates are saved as mean nothing in another store.
pub(crate) fn labels(store: &Store, naming: &str, axis: &str, count: u64) -> Result<Vec<String>> {
    match store.get(naming).filter(|it| units::is_dated(it) || units::is_duration(it)) {
        Some(dates) => times::as_text(dates, axis, count),
        None => store.names(naming, axis, count),
    }
}

/// Either may have been saved in single precision.
pub(crate) fn are_same(one: &[f64], other: &[f64]) -> bool {
    let rounds_to = |fine: &[f64], rough: &[f64]| fine.iter().map(|&it| f64::from(it as f32)).eq(rough.iter().copied());
    one == other || rounds_to(one, other) || rounds_to(other, one)
}

type Axes<'a, const N: usize> = [(&'a str, Range<u64>); N];

impl Adjustment {
    /// Where it applies within a window, counted from the start of that.
    fn along(&self, axis: &str, window: Range<u64>) -> Range<usize> {
        let limits = self.limits.iter().filter(|(name, _)| *name == axis);
        let part = limits.fold(window.clone(), |part, (_, it)| part.start.max(it.start)..part.end.min(it.end));
        // Only one step is read at a time.
        let is_elsewhere = |(own, of_steps): &(u64, Arc<[u64]>)| {
            axis == "time" && !window.clone().any(|step| of_steps.get(step as usize) == Some(own))
        };
        if part.is_empty() || self.period.as_ref().is_some_and(is_elsewhere) {
            return 0..0;
        }
        (part.start - window.start) as usize..(part.end - window.start) as usize
    }

    /// Whether it is known to do in a step what it did in the step before.
    pub fn repeats(&self, step: u32) -> bool {
        let applies = |step: u32| !self.along("time", wide(&(step..step + 1))).is_empty();
        let has_same_field =
            |(store, name): &(Store, String)| store.get(name).is_some_and(|it| it.has_period_of_last(step));
        applies(step) == applies(step - 1) && (!applies(step) || self.field.as_ref().is_none_or(has_same_field))
    }

    /// Makes them all, in order, in a window that has been read along these axes.
    pub fn make_all<const N: usize>(
        all: &[Arc<Self>],
        variable: &str,
        mut values: Field<N>,
        axes: &Axes<N>,
    ) -> Result<Field<N>> {
        let shape = axes.each_ref().map(|(_, window)| (window.end - window.start) as usize);
        let lost = if variable.starts_with("barrier") { f64::NEG_INFINITY } else { f64::INFINITY };
        for run in all.chunk_by(|one, next| [one, next].iter().all(|it| it.operation == Operation::Scale)) {
            if let [one] = run {
                one.make(&mut values, axes, shape, lost)?;
                continue;
            }
            // Factors by layer are so few numbers, and the window is passed over once for all of them.
            let mut factors = Field::constant(1.0);
            run.iter().try_for_each(|it| it.make(&mut factors, axes, shape, f64::NAN))?;
            values.combine(&factors, shape.map(|length| 0..length), shape, |value, factor| {
                unless_lost(value, factor * value, lost)
            });
        }
        Ok(values)
    }

    fn make<const N: usize>(&self, values: &mut Field<N>, axes: &Axes<N>, shape: [usize; N], lost: f64) -> Result<()> {
        let (part, number) = (axes.each_ref().map(|(axis, window)| self.along(axis, window.clone())), self.number);
        if part.iter().any(Range::is_empty) {
            return Ok(());
        }
        if let Some((sent, variable)) = &self.sent {
            let set = |sent| values.combine(&sent, part, shape, |value, it| if it.is_nan() { value } else { it });
            return sent.read(variable, axes).map(|sent| sent.map_or((), set));
        }
        let field = self.field.as_ref().map(|(store, name)| store.require(name)?.read(axes.clone()));
        let field = field.unwrap_or_else(|| Ok(Field::constant(1.0)))?;
        match self.operation {
            Operation::Set => values.combine(&field, part, shape, |_, it| number * it),
            Operation::Replace => {
                values.combine(&field, part, shape, |value, _| if value.is_nan() { value } else { number })
            }
            Operation::Scale => {
                values.combine(&field, part, shape, |value, it| unless_lost(value, number * it * value, lost))
            }
            Operation::Add => {
                values.combine(&field, part, shape, |value, it| unless_lost(value, value + number * it, lost))
            }
        }
        Ok(())
    }
}

/// An amount that is missing must not take a river or the recharge away. It makes the value `lost`, which is refused wherever it is used.
#[inline(always)]
fn unless_lost(before: f64, after: f64, lost: f64) -> f64 {
    if after.is_nan() && !before.is_nan() { lost } else { after }
}
