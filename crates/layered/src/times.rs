//! A model's time steps, from numbers or from dates.

use freewheel_model::Result;
use serde::{Deserialize, Serialize};

use crate::{
    axis::coordinate,
    calendar::{Calendar, DAY, ambiguity},
    invalid,
    periods::Periods,
    store::{Store, Variable},
    units,
};

/// CF's names for the units that have one length in every calendar.
const UNITS: [(&str, f64); 7] = [
    ("days", DAY),
    ("hours", 3600.0),
    ("minutes", 60.0),
    ("seconds", 1.0),
    ("milliseconds", 1e-3),
    ("microseconds", 1e-6),
    ("nanoseconds", 1e-9),
];
/// No longer unit has one length.
const WEEK: f64 = 7.0 * DAY;
/// The part of a step by which its bounds may miss its neighbour's.
pub(crate) const ROUNDING: f64 = 1e-4;
/// A date's year has sixteen bits.
const LAST_DAY: f64 = 65_000.0 * 360.0;

/// All in the unit that `k` is in. A steady model has no steps.
#[derive(Default)]
pub(crate) struct Times {
    /// From the start of the first step.
    pub ends: Vec<f64>,
    /// Steps between dates that are equally far apart have the very same.
    pub durations: Vec<f64>,
    /// It is empty if all are.
    pub is_transient: Vec<bool>,
    pub dates: Option<Dates>,
    pub periods: Option<Periods>,
    /// Where the first step begins, by the store's own numbers. It is 0 with dates.
    start: f64,
}

/// The attributes by which CF's conventions make dates of a model's times.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dates {
    /// Such as `days since 2020-01-01T00:00:00`.
    pub units: String,
    pub calendar: String,
}

/// What [`Dates`] say. The numbers are seconds.
#[derive(Clone, Copy)]
struct Clock {
    calendar: Calendar,
    epoch: f64,
    tick: f64,
    /// How far the epoch's time zone is ahead of UTC.
    ahead: f64,
}

impl Dates {
    /// A time as ISO 8601 has it.
    pub fn at(&self, time: f64) -> String {
        self.clock().map_or_else(|| time.to_string(), |clock| clock.calendar.format(clock.seconds(time)))
    }

    /// How many months of its time zone have passed at a time, since the year 0.
    pub(crate) fn months_at(&self, time: f64) -> Option<i64> {
        let clock = self.clock()?;
        let [year, month, _] = clock.calendar.date(((clock.seconds(time) + clock.ahead) / DAY).floor() as i64);
        Some(12 * year + month - 1)
    }

    fn clock(&self) -> Option<Clock> {
        let (units, calendar) = (self.units.to_lowercase(), Calendar::named(&self.calendar)?);
        let (unit, epoch) = units.split_once("since")?;
        let is_even = |&tick: &f64| match calendar {
            Calendar::Even(360) => tick <= 30.0 * DAY,
            Calendar::Even(365) if unit.contains("common_year") => true,
            _ => tick <= WEEK,
        };
        let [local, ahead] = calendar.parse_local(epoch)?;
        Some(Clock { calendar, epoch: local - ahead, tick: units::seconds_in(unit).filter(is_even)?, ahead })
    }
}

impl Clock {
    fn of(variable: &Variable) -> Result<Self> {
        let calendar = Some(variable.text("calendar")).filter(|it| !it.is_empty()).unwrap_or("standard");
        let (name, units) = (&variable.name, units::unit_of(variable));
        Dates { units: units.into(), calendar: calendar.into() }.clock().ok_or_else(|| {
            invalid!(
                "{name} must be dates as xarray saves them, in units such as \"days since 2020-01-31\" and one of CF's \
                 calendars, but has {units:?} and {calendar:?}"
            )
        })
    }

    fn seconds(self, ticks: f64) -> f64 {
        self.epoch + convert(ticks, self.tick, 1.0)
    }

    /// Those of the same date in another calendar, if that has it.
    fn seconds_in(self, calendar: Calendar, ticks: f64) -> Option<f64> {
        let seconds = Some(self.seconds(ticks)).filter(|it| (0.0..LAST_DAY * DAY).contains(it))?;
        calendar.parse(&self.calendar.format(seconds))
    }

    fn ticks(self, seconds: f64) -> f64 {
        convert(seconds - self.epoch, 1.0, self.tick)
    }

    /// One step before the first of these ticks, if they are a whole number of months apart, or evenly.
    fn before(self, ticks: &[f64]) -> Option<f64> {
        let (&first, &second, calendar) = (ticks.first()?, ticks.get(1)?, self.calendar);
        // The ends of months are a day before their starts.
        let by_months = |shift: f64| {
            let [one, two] = [first, second].map(|it| self.seconds(it) + shift);
            let [[year, month, day], next] = [one, two].map(|it| calendar.date(it.div_euclid(DAY) as i64));
            let months = 12 * (next[0] - year) + next[1] - month;
            let at =
                |step: i64| calendar.day([year, month + step * months, day]) as f64 * DAY + one.rem_euclid(DAY) - shift;
            let fits = (0..).zip(ticks).all(|(step, &it)| (self.seconds(it) - at(step)).abs() < 1e-3);
            (months > 0 && day <= 28 && fits).then(|| self.ticks(at(-1)))
        };
        let is_even = ticks.windows(2).all(|pair| ((pair[1] - pair[0]) / (second - first) - 1.0).abs() < 1e-6);
        [self.ahead + DAY, self.ahead, DAY, 0.0]
            .into_iter()
            .find_map(by_months)
            .or(is_even.then_some(first - (second - first)))
    }
}

/// Refuses an epoch that programs read in different ways. A model that is stored keeps the dates that it has.
pub(crate) fn check_epochs(store: &Store) -> Result<()> {
    let Some(time) = store.get("time").filter(|it| !it.is_scalar() && units::is_dated(it)) else { return Ok(()) };
    let of_periods = store.get("period").map_or("", |it| it.text("bounds"));
    let bounded = if of_periods.is_empty() { "" } else { "period" };
    let names = ["time", time.text("bounds"), "start_time", "period_start", "period_end", of_periods, bounded];
    for variable in names.into_iter().filter_map(|name| store.get(name)) {
        let (name, units) = (&variable.name, units::unit_of(variable));
        if let Some(why) = units.to_lowercase().split_once("since").and_then(|(_, epoch)| ambiguity(epoch)) {
            return Err(invalid!("{name} is in {units:?}, but {why}"));
        }
    }
    Ok(())
}

/// Whether a `start_time` such as 20200101 only says on which date the times are 0, of which this is the `first`.
fn is_a_date_in_digits(start: &Variable, first: f64) -> bool {
    let is_date =
        |it: f64| (1e7..1e8).contains(&it) && it.fract() == 0.0 && Calendar::Standard.parse(&it.to_string()).is_some();
    first < 1e7 && units::unit_of(start).is_empty() && start.list("", 1).is_ok_and(|it| is_date(it[0]))
}

/// The seconds in the unit that durations are saved in.
fn tick_of(durations: &Variable) -> Result<f64> {
    let (name, unit) = (&durations.name, units::unit_of(durations));
    let tick = units::seconds_in(unit).filter(|&tick| tick <= WEEK);
    tick.ok_or_else(|| invalid!("{name} has durations in {unit:?}; save them in days or a shorter unit"))
}

/// The seconds in the unit to which durations are converted.
fn unit_of_k(store: &Store) -> Result<f64> {
    let stated = units::stated(store, &Default::default())?.time.map(|unit| unit.size);
    stated.filter(|&size| size <= WEEK).ok_or_else(|| {
        invalid!(
            "time must be in the unit that k is in, and durations do not say which that is; give k an attribute \
                     units, such as \"m/d\", with a time from seconds to weeks, or give time as numbers"
        )
    })
}

/// So many dates of a variable along an axis, as ISO 8601 has them, or durations in seconds.
pub(crate) fn as_text(dates: &Variable, axis: &str, count: u64) -> Result<Vec<String>> {
    if units::is_duration(dates) {
        let tick = tick_of(dates)?;
        return Ok(dates.list(axis, count)?.into_iter().map(|it| format!("{} s", convert(it, tick, 1.0))).collect());
    }
    let clock = Clock::of(dates)?;
    let text = |ticks| match clock.seconds(ticks) {
        seconds if (0.0..LAST_DAY * DAY).contains(&seconds) => clock.calendar.format(seconds),
        _ => "NaT".into(),
    };
    Ok(dates.list(axis, count)?.into_iter().map(text).collect())
}

/// Between two units. It is exact where one is a whole number of the other.
fn convert(time: f64, from: f64, to: f64) -> f64 {
    let whole = |ratio: f64| if (ratio.round() / ratio - 1.0).abs() < 1e-12 { ratio.round() } else { ratio };
    if from >= to { time * whole(from / to) } else { time / whole(to / from) }
}

impl Times {
    /// Of a store whose `periods` have been [spread](Periods::spread).
    pub fn read(store: &Store, periods: Option<Periods>) -> Result<Self> {
        let times = Self::of_coordinate(store)?;
        let flags = store.get("transient").map_or(Ok(Vec::new()), |it| it.list("time", times.ends.len() as u64))?;
        if flags.iter().any(|flag| flag.is_nan()) {
            return Err(invalid!("transient lacks a value for some step; give true or false for each"));
        }
        Ok(Self { is_transient: flags.into_iter().map(|flag| flag > 0.0).collect(), periods, ..times })
    }

    /// A time since the start, as the store would give it.
    pub fn moment(&self, time: f64) -> String {
        self.dates.as_ref().map_or_else(|| (self.start + time).to_string(), |dates| dates.at(time))
    }

    /// For a message.
    pub fn describe(&self, step: usize) -> String {
        let before = step.checked_sub(1).map_or(0.0, |before| self.ends[before]);
        format!("step {step}, from {} to {},", self.moment(before), self.moment(self.ends[step]))
    }

    /// A variable's dates, durations or numbers as times since the start. If it states no unit, it has that of its `parent`.
    pub fn moments(&self, store: &Store, given: &Variable, parent: &Variable, values: Vec<f64>) -> Result<Vec<f64>> {
        let (name, stated) = (&given.name, if units::unit_of(given).is_empty() { parent } else { given });
        if !values.iter().all(|it| it.is_finite()) {
            return Err(invalid!("{name} lacks a value"));
        }
        match (self.dates.as_ref().and_then(Dates::clock), units::is_dated(stated)) {
            (Some(clock), true) => {
                let own = Clock::of(stated)?;
                let moment = |ticks| Some(clock.ticks(own.seconds_in(clock.calendar, ticks)?));
                let all = values.into_iter().map(moment).collect::<Option<_>>();
                all.ok_or_else(|| invalid!("{name} has a value that is no date in the calendar of time"))
            }
            (None, false) => {
                let time = store.require("time")?;
                let [own, usual] = [stated, time].map(|it| units::seconds_in(units::unit_of(it)));
                let [from, to] = match own {
                    Some(own) if usual != Some(own) || units::is_duration(time) => [own, unit_of_k(store)?],
                    _ => [1.0; 2],
                };
                Ok(values.into_iter().map(|it| convert(it, from, to) - self.start).collect())
            }
            (Some(_), false) => Err(invalid!("time is dates, so {name} must be dates too")),
            (None, true) => Err(invalid!("{name} is dates, so time must be dates too")),
        }
    }

    /// With no flags and no periods.
    pub fn of_coordinate(store: &Store) -> Result<Self> {
        let (mut ends, time) = (coordinate(store, "time")?, store.require("time")?);
        if units::is_dated(time) {
            return Self::of_dates(store, time, ends);
        }
        let (mut source, mut zero) = (time, 0.0);
        if let Some(bounds) = bounds_of(store, time)? {
            let [own, usual] = [bounds, time].map(|it| units::seconds_in(units::unit_of(it)));
            // Durations are saved in a unit of xarray's choice, which says nothing of plain numbers beside them.
            let are_plain = !units::is_duration(bounds) && !units::is_dated(bounds) && own.is_none();
            if are_plain || units::is_duration(bounds) && own.is_some() {
                source = bounds;
            } else if units::is_dated(bounds) || own.is_some() && own != usual {
                return Err(invalid!("{} must be in the units of time", bounds.name));
            }
            let edges = edges(bounds, ends.len())?;
            (ends, zero) = (edges[1..].iter().map(|end| end - edges[0]).collect(), edges[0]);
        } else if let Some(start) = store.get("start_time").filter(|it| !units::is_dated(it) && it.holds_numbers())
            && !is_a_date_in_digits(start, ends[0])
        {
            let [own, usual] = [start, time].map(|it| units::seconds_in(units::unit_of(it)));
            let start = match (start.list("", 1)?[0], own, usual) {
                (ticks, Some(own), Some(usual)) if units::is_duration(start) => convert(ticks, own, usual),
                (ticks, None, Some(usual)) if units::is_duration(time) => convert(ticks, unit_of_k(store)?, usual),
                (ticks, ..) if own.is_none() || own == usual => ticks,
                _ => return Err(invalid!("start_time must be in the units of time")),
            };
            if start >= ends[0] {
                return Err(invalid!(
                    "start_time is {start}, which is not before the first time; correct it, or drop it"
                ));
            }
            ends.iter_mut().for_each(|end| *end -= start);
            zero = start;
        }
        if !ends[0].is_finite() || ends[0] <= 0.0 || !ends.is_sorted_by(|a, b| a < b) {
            return Err(invalid!(
                "time must be rising numbers above 0: the end of each step, in the unit that k is in. Or give dates"
            ));
        }
        let mut durations = Vec::from_iter(steps(0.0, &ends));
        if units::is_duration(source) {
            let unit = unit_of_k(store)?;
            let tick = tick_of(source)?;
            ends.iter_mut()
                .chain(&mut durations)
                .chain([&mut zero])
                .for_each(|time| *time = convert(*time, tick, unit));
        }
        Ok(Self { durations, ends, start: zero, ..Self::default() })
    }

    fn of_dates(store: &Store, time: &Variable, mut ends: Vec<f64>) -> Result<Self> {
        let stated = units::stated(store, &Default::default())?.time.map(|unit| unit.size);
        let (name, unit) = UNITS.into_iter().find(|&(_, size)| Some(size) == stated).ok_or_else(|| {
            invalid!(
                "time must be rising numbers unless k says which unit it is in, from seconds to days; for dates, give k an \
                 attribute units, such as \"m/d\""
            )
        })?;
        let (clock, mut start) = (Clock::of(time)?, None);
        if let Some(bounds) = bounds_of(store, time)? {
            // By CF they are in the units of time, unless they have their own.
            let own = if units::is_dated(bounds) { Clock::of(bounds)? } else { clock };
            ends = edges(bounds, ends.len())?.into_iter().map(|edge| clock.ticks(own.seconds(edge))).collect();
            start = Some(ends.remove(0));
        } else if let Some(given) = store.get("start_time") {
            let seconds = Clock::of(given)?.seconds_in(clock.calendar, given.list("", 1)?[0]);
            start =
                Some(clock.ticks(seconds.ok_or_else(|| invalid!("start_time is no date in the calendar of time"))?));
        }
        let is_date = |&ticks: &f64| (0.0..LAST_DAY * DAY).contains(&clock.seconds(ticks));
        if !start.iter().chain(&ends).all(is_date) || !start.iter().chain(&ends).is_sorted_by(|a, b| a < b) {
            return Err(invalid!("time must be rising dates, all after any start_time: each is the end of its step"));
        }
        let start = start.or_else(|| clock.before(&ends).filter(is_date)).ok_or_else(|| {
            invalid!(
                "each date in time is the end of a step, and they do not tell when the first begins; give that date, \
                 which is that of initial_head, as start_time"
            )
        })?;
        let units = format!("{name} since {}", clock.calendar.format(clock.seconds(start)));
        let calendar = Some(time.text("calendar")).filter(|it| !it.is_empty()).unwrap_or("standard").into();
        Ok(Self {
            durations: steps(start, &ends).map(|ticks| convert(ticks, clock.tick, unit)).collect(),
            ends: ends.iter().map(|end| convert(end - start, clock.tick, unit)).collect(),
            dates: Some(Dates { units, calendar }),
            ..Self::default()
        })
    }
}

/// Of `time` or `period`.
pub(crate) fn bounds_of<'a>(store: &'a Store, time: &Variable) -> Result<Option<&'a Variable>> {
    match time.text("bounds") {
        "" => Ok(None),
        name if time.name == "period" => store.require(name).map(Some),
        name => store.get(name).map(Some).ok_or_else(|| {
            invalid!(
                "time has its bounds in {name:?}, which the model lacks; add that variable or, if each time is the end \
                 of its step, drop bounds from the attributes and the encoding of time"
            )
        }),
    }
}

/// Where the first of so many steps begins, and where each ends.
fn edges(bounds: &Variable, count: usize) -> Result<Vec<f64>> {
    let sides = bounds.dimensions.iter().find(|it| *it != "time").map_or("", String::as_str);
    let field = bounds.read([("time", 0..count as u64), (sides, 0..2)])?;
    let edges = Vec::from_iter([field.at([0, 0])].into_iter().chain((0..count).map(|step| field.at([step, 1]))));
    let is_joined =
        |step: usize| (field.at([step, 0]) - edges[step]).abs() <= ROUNDING * (edges[step + 1] - edges[step]).abs();
    if !(0..count).all(is_joined) || !edges.iter().all(|edge| edge.is_finite()) {
        return Err(invalid!("in {}, each step must begin where the one before it ends", bounds.name));
    }
    Ok(edges)
}

fn steps(start: f64, ends: &[f64]) -> impl Iterator<Item = f64> {
    ends.iter().scan(start, |before, &end| Some(end - std::mem::replace(before, end)))
}
