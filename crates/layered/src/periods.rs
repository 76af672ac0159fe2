//! Stress periods. A variable along `period` is read as one along `time`, in which each step has its period's values. So nothing
//! else needs to know of them.

use std::{collections::BTreeMap, sync::Arc};

use freewheel_model::Result;

use crate::{
    changes::labels,
    invalid,
    store::{Store, Variable},
    times::{ROUNDING, Times, bounds_of},
    variables::{axes_of, is_known},
};

const ADVICE: &str =
    "give step_period (time), which names each step's period, or period_end (period), at which each period ends";

pub(crate) struct Periods {
    /// For each step, its place along `period`.
    pub of_steps: Arc<[u64]>,
    /// From the coordinate. With none, they count from 0.
    pub labels: Vec<String>,
}

impl Periods {
    /// Has whatever lies along `period` read by step. `None` if no variable of the model does.
    pub fn spread(store: &mut Store) -> Result<Option<Self>> {
        let along = Vec::from_iter(store.variables().filter(|it| is_known(&it.name) && it.length("period").is_some()));
        let Some(first) = along.iter().find(|it| axes_of(&it.name).contains(&"time")) else { return Ok(None) };
        if let Some(both) = along.iter().find(|it| it.length("time").is_some()) {
            return Err(invalid!("{} may vary along time or along period, but not along both", both.name));
        } else if store.get("time").is_none_or(Variable::is_scalar) {
            return Err(invalid!(
                "{} varies along period, but the model has no coordinate time; give the end of each step, and {}",
                first.name,
                ADVICE.trim_start_matches("give ")
            ));
        }
        store.check_lengths(|_| true)?;
        let (times, count) = (Times::of_coordinate(store)?, store.length("period").unwrap_or(0));
        let labels = labels(store, "period", "period", count)?;
        let of_steps = match (store.get("step_period"), spans(store, &times, count)?) {
            (Some(named), _) => by_labels(store, named, &labels, &times)?,
            (None, Some(spans)) => by_spans(&spans, &labels, &times)?,
            (None, None) => {
                return Err(invalid!("{} varies along period, but nothing says when; {ADVICE}", first.name));
            }
        };
        let periods = Self { of_steps: of_steps.into(), labels };
        store.read_by_step(&periods.of_steps);
        Ok(Some(periods))
    }

    /// The same for the variable of a field, which must have these periods if it lies along any.
    pub fn spread_field(own: Option<&Self>, field: &mut Store, name: &str, path: &str) -> Result<()> {
        let Some(count) = field.get(name).and_then(|it| it.length("period").filter(|_| it.length("time").is_none()))
        else {
            return Ok(());
        };
        let own = own.ok_or_else(|| invalid!("{path} varies along period, but the model has no periods"))?;
        let is_labelled = field.get("period").is_some();
        if count != own.labels.len() as u64 || is_labelled && labels(field, "period", "period", count)? != own.labels {
            return Err(invalid!("{path} has another coordinate period than the model"));
        }
        field.check_lengths(|_| true)?;
        field.read_by_step(&own.of_steps);
        Ok(())
    }
}

fn by_labels(store: &Store, named: &Variable, all: &[String], times: &Times) -> Result<Vec<u64>> {
    if named.dimensions != ["time"] {
        return Err(invalid!("step_period must lie along time, and name the period of each step"));
    } else if let Some(other) = ["period_start", "period_end"].into_iter().find(|it| store.get(it).is_some()) {
        return Err(invalid!("step_period and {other} both say which period a step is in; drop one of them"));
    }
    let mut places = BTreeMap::new();
    if let Some((_, twice)) = (0..).zip(all).find(|&(at, label)| places.insert(label, at).is_some()) {
        return Err(invalid!("the coordinate period has {twice} twice; give each period a label of its own"));
    }
    let place = |(step, label)| {
        places.get(&label).copied().ok_or_else(|| {
            let known = match (store.get("period"), all) {
                (Some(_), [first, .., last] | [first @ last]) => format!("the periods are {first} to {last}"),
                _ => format!("with no coordinate period, the {} periods count from 0", all.len()),
            };
            invalid!("{} has no period: its step_period is {label}, and {known}", times.describe(step))
        })
    };
    labels(store, "step_period", "time", times.ends.len() as u64)?.into_iter().enumerate().map(place).collect()
}

/// When each period begins and ends, as the model's times count, unless the store does not say.
fn spans(store: &Store, times: &Times, count: u64) -> Result<Option<Vec<[f64; 2]>>> {
    let read = |name| {
        let given = store.get(name).map(|it| {
            (it.dimensions == ["period"]).then_some(()).ok_or_else(|| invalid!("{name} must lie along period"))?;
            times.moments(store, it, it, it.list("period", count)?)
        });
        given.transpose()
    };
    if store.get("step_period").is_some() {
        return Ok(None);
    }
    let (starts, ends) = match (read("period_start")?, read("period_end")?, store.get("period")) {
        (Some(starts), Some(ends), _) => (starts, ends),
        (None, Some(ends), _) => ([f64::NEG_INFINITY].into_iter().chain(ends.iter().copied()).collect(), ends),
        (Some(_), None, _) => return Err(invalid!("period_start needs a period_end, at which each period ends")),
        (None, None, None) => return Ok(None),
        (None, None, Some(period)) => {
            let Some(bounds) = bounds_of(store, period)? else { return Ok(None) };
            let sides = bounds.dimensions.iter().find(|it| *it != "period").map_or("", String::as_str);
            let field = bounds.read([("period", 0..count), (sides, 0..2)])?;
            let side = |side| (0..count as usize).map(|period| field.at([period, side])).collect();
            (times.moments(store, bounds, period, side(0))?, times.moments(store, bounds, period, side(1))?)
        }
    };
    Ok(Some(starts.into_iter().zip(ends).map(<[f64; 2]>::from).collect()))
}

fn by_spans(spans: &[[f64; 2]], labels: &[String], times: &Times) -> Result<Vec<u64>> {
    let slack = ROUNDING * times.durations.iter().copied().fold(f64::INFINITY, f64::min);
    for (at, &[start, end]) in spans.iter().enumerate() {
        let (label, [from, to]) = (&labels[at], [start, end].map(|it| times.moment(it)));
        if start >= end {
            return Err(invalid!("period {label} ends at {to}, which is not after it begins at {from}"));
        }
        let Some(before) = at.checked_sub(1).filter(|&it| (start - spans[it][1]).abs() > slack) else { continue };
        let flaw = if start < spans[before][1] { "overlap" } else { "leave a gap" };
        return Err(invalid!(
            "the periods {flaw}: period {} ends at {}, and period {label} begins at {from}; each must begin where the one \
             before it ends",
            labels[before],
            times.moment(spans[before][1])
        ));
    }
    let place = |(step, (&end, length)): (usize, (&f64, &f64))| {
        let (start, slack) = (end - length, ROUNDING * length);
        let at = spans.partition_point(|&[_, its_end]| its_end < end - slack);
        match spans.get(at) {
            Some(&[its_start, _]) if its_start <= start + slack => Ok(at as u64),
            Some(&[its_start, _]) if at > 0 => Err(invalid!(
                "{} lies in two periods, since period {} begins at {}; add a time there, or move the period",
                times.describe(step),
                labels[at],
                times.moment(its_start)
            )),
            Some(&[its_start, _]) => {
                Err(invalid!("{} has no period: the first begins at {}", times.describe(step), times.moment(its_start)))
            }
            None => {
                let last = spans
                    .last()
                    .map_or("there is none".into(), |it| format!("the last ends at {}", times.moment(it[1])));
                Err(invalid!("{} has no period: {last}", times.describe(step)))
            }
        }
    };
    times.ends.iter().zip(&times.durations).enumerate().map(place).collect()
}
