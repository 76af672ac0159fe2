//! Lining a night's store up with its model by the labels of their axes, as xarray would. It is then read in the model's order.

use std::{ops::Range, sync::Arc};

use freewheel_model::{Layout, Origin, Result, StatedUnits};

use crate::{
    Aquifer,
    axis::coordinate,
    boundaries::KINDS,
    invalid,
    plan::{self, Plan},
    store::Store,
    variables::{is_boundary, is_known},
};

/// For each of the model's places along an axis, where a store has it. `None` if that is the same.
#[derive(Clone, Default)]
pub(crate) struct Order(Option<Arc<[u64]>>);

impl Order {
    fn new(places: Vec<u64>) -> Self {
        Self((!places.is_sorted()).then(|| places.into()))
    }

    /// Places may come any number of times, or not at all.
    pub fn of_places(places: Arc<[u64]>) -> Self {
        Self(Some(places))
    }

    /// How many places the model has along an axis of which the store has so many.
    pub fn length(&self, stored: u64) -> u64 {
        self.0.as_ref().map_or(stored, |places| places.len() as u64)
    }

    fn sorting(centres: &[f64], rises: bool) -> Self {
        let mut places = Vec::from_iter(0..centres.len() as u64);
        places.sort_by(|&a, &b| centres[a as usize].total_cmp(&centres[b as usize]));
        if !rises {
            places.reverse();
        }
        Self::new(places)
    }

    /// Labels that are not the wanted ones in any order stay as they are.
    fn matching<T: PartialEq>(labels: &[T], wanted: &[T]) -> Self {
        let mut places = Vec::new();
        for label in wanted.iter().filter(|_| labels.len() == wanted.len() && labels != wanted) {
            places.extend((0..labels.len() as u64).find(|at| labels[*at as usize] == *label && !places.contains(at)));
        }
        if places.len() == labels.len() { Self::new(places) } else { Self::default() }
    }

    pub fn is_other(&self) -> bool {
        self.0.is_some()
    }

    pub fn place(&self, at: u64) -> u64 {
        self.0.as_ref().map_or(at, |places| places[at as usize])
    }

    /// The least range of the store that has all these.
    pub fn hull(&self, range: Range<u64>) -> Range<u64> {
        let Some(places) = &self.0 else { return range };
        let places = &places[range.start as usize..range.end as usize];
        places.iter().min().zip(places.iter().max()).map_or(0..0, |(&first, &last)| first..last + 1)
    }
}

/// An axis with no coordinate goes by position, so any other label along it must be the model's, in the model's order.
fn check_other_labels(night: &Store, origin: &Origin, axis: &str) -> Result<()> {
    let Some(count) = night.length(axis).filter(|&count| count > 1 && night.get(axis).is_none()) else { return Ok(()) };
    for name in night.variables().filter(|it| it.dimensions == [axis] && !is_known(&it.name)).map(|it| &it.name) {
        let model = origin.variables.contains_key(name).then(|| Aquifer::store_of(origin)).transpose()?;
        if model.is_none_or(|it| it.names(name, axis, count).ok() != night.names(name, axis, count).ok()) {
            return Err(invalid!(
                "the night has no coordinate {axis}, and its {name} is not the model's; put it in the model's order and \
                 drop {name}, or rename that to {axis} if the model has that coordinate"
            ));
        }
    }
    Ok(())
}

/// A boundary that was cut out by `.isel(river_system=0)` keeps the labels of that place, even if the axis has no coordinate.
fn check_is_not_cut_out(night: &Store, origin: &Origin) -> Result<()> {
    let boundaries = || night.variables().filter(|it| is_boundary(&it.name));
    let labels = night.variables().filter(|it| it.is_scalar()).map(|it| &it.name);
    let labels = Vec::from_iter(labels.filter(|it| !is_known(it) && origin.variables.contains_key(*it)));
    if labels.is_empty() || boundaries().next().is_none() {
        return Ok(());
    }
    // Without the model's store, no boundary can be replaced at all.
    let Ok(model) = Aquifer::store_of(origin) else { return Ok(()) };
    for axis in ["layer"].into_iter().chain(KINDS.iter().map(|kind| kind.dimension)) {
        let varies = |name: &str| model.get(name).is_some_and(|it| it.length(axis).is_some());
        let cut = boundaries().find(|it| night.get(axis).is_none() && it.length(axis).is_none() && varies(&it.name));
        let Some((cut, count)) = cut.zip(model.length(axis)) else { continue };
        for name in labels.iter().filter(|name| model.get(name).is_some_and(|it| it.dimensions == [axis])) {
            if let (Ok(given), Ok(own)) = (night.names(name, axis, 1), model.names(name, axis, count))
                && own.iter().any(|it| !given.contains(it))
            {
                return Err(invalid!(
                    "the night's {} says that it is of {name} {}, but would replace others too; give it every {axis} of \
                     the model, or drop {name} if it is meant for all",
                    cut.name,
                    given.concat()
                ));
            }
        }
    }
    Ok(())
}

/// Returns the night's plan, which is the model's if it can be. `of_model` reads that, and is called only if the night's own will not do.
pub(crate) fn align(
    night: &mut Store,
    (layout, origin): (&Layout, &Origin),
    units: &StatedUnits,
    of_model: impl FnOnce() -> Option<Plan>,
) -> Result<Plan> {
    if let Ok(layers) = coordinate(night, "layer") {
        night.reorder("layer", Order::matching(&layers, &origin.layers));
    }
    for kind in &KINDS {
        let (axis, wanted) = (kind.dimension, layout.legend.systems(kind.exchange));
        if night.get(axis).and_then(|names| names.length(axis)) == Some(wanted.len() as u64) {
            night.reorder(axis, Order::matching(&night.names(axis, axis, wanted.len() as u64)?, wanted));
        }
    }
    for axis in ["layer"].into_iter().chain(KINDS.iter().map(|kind| kind.dimension)) {
        check_other_labels(night, origin, axis)?;
    }
    check_is_not_cut_out(night, origin)?;
    let stored = ["y", "x"].map(|axis| (axis, coordinate(night, axis).unwrap_or_default()));
    let rises = |centres: &[f64]| centres.first() <= centres.last();
    let turn = |night: &mut Store, ways: [bool; 2]| {
        stored.iter().zip(ways).for_each(|((axis, centres), way)| night.reorder(axis, Order::sorting(centres, way)));
    };
    let [y, x] = stored.each_ref().map(|(_, centres)| rises(centres));
    for ways in [[y, x], [!y, x], [y, !x], [!y, !x]] {
        turn(night, ways);
        match Plan::read(night, units) {
            Ok(own) if plan::hash(&own.y, &own.x, own.globe.as_ref()) == origin.plan => return Ok(own),
            _ => {}
        }
    }
    if let Some(plan) = of_model() {
        turn(night, [&plan.y, &plan.x].map(|axis| rises(&axis.centres)));
        if plan.agrees_with(night, units) {
            return Ok(plan);
        }
    }
    Plan::read(night, units)
}
