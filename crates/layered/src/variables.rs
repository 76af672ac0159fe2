//! The variables that a model may have, and the dimensions along which each may vary.

use freewheel_model::{Origin, Result, groundwater::Exchange};

use crate::{boundaries::KINDS, invalid, store::Store};

const OF_COLUMNS: &[&str] = &["y", "x"];
pub(crate) const OF_CELLS: &[&str] = &["y", "x", "layer"];
const OF_COLUMNS_IN_TIME: &[&str] = &["y", "x", "time"];
const OF_CELLS_IN_TIME: &[&str] = &["y", "x", "layer", "time"];
const OF_WELLS_IN_TIME: &[&str] = &["well", "time"];
const OF_OBSERVATIONS: &[&str] = &["observation"];

/// These label a model even if they are not saved as coordinates.
pub(crate) const LABELS: [&str; 6] =
    ["well_name", "observation_name", "start_time", "step_period", "period_start", "period_end"];

/// Variables that come all together or not at all, and the dimensions along which they may vary.
const VARIABLES: &[(&[&str], &[&str])] = &[
    (&["top"], OF_COLUMNS),
    (&["bottom", "k"], OF_CELLS),
    (&["k_y"], OF_CELLS),
    (&["k_vertical"], OF_CELLS),
    (&["active"], OF_CELLS),
    (&["convertible"], OF_CELLS),
    (&["upstream_weighting"], &[]),
    (&[Origin::FITTED], &[]),
    // It is accepted, but every dry cell seals whatever it says.
    (&["dry_cells_seal"], &[]),
    (&["initial_head"], OF_CELLS),
    (&["specific_storage"], OF_CELLS),
    (&["specific_yield"], OF_CELLS),
    (&["transient"], &["time"]),
    (&["recharge"], OF_COLUMNS_IN_TIME),
    (&["evapotranspiration_rate", "evapotranspiration_surface", "evapotranspiration_depth"], OF_COLUMNS_IN_TIME),
    (&["fixed_head"], OF_CELLS_IN_TIME),
    (&["barrier_x"], OF_CELLS_IN_TIME),
    (&["barrier_y"], OF_CELLS_IN_TIME),
    (KINDS[0].variables, &["y", "x", "layer", "time", KINDS[0].dimension]),
    (KINDS[1].variables, &["y", "x", "layer", "time", KINDS[1].dimension]),
    (KINDS[2].variables, &["y", "x", "layer", "time", KINDS[2].dimension]),
    (&["well_y", "well_x", "well_rate"], OF_WELLS_IN_TIME),
    (&["well_layer"], OF_WELLS_IN_TIME),
    (&["well_screen_top", "well_screen_bottom"], OF_WELLS_IN_TIME),
    (&["observation_y", "observation_x"], OF_OBSERVATIONS),
    (&["observation_layer"], OF_OBSERVATIONS),
    (&["observation_screen_top", "observation_screen_bottom"], OF_OBSERVATIONS),
];

pub(crate) fn is_stress(name: &str) -> bool {
    name == "recharge" || name.starts_with("well_") && is_known(name)
}

/// Whether it is of a boundary, which a night may replace.
pub(crate) fn is_boundary(name: &str) -> bool {
    name == "fixed_head" || exchange_of(name).is_some()
}

/// That of a boundary which changes no face.
pub(crate) fn exchange_of(name: &str) -> Option<Exchange> {
    let of_a_system = KINDS.iter().find(|kind| kind.variables.contains(&name)).map(|kind| kind.exchange);
    of_a_system.or((name.starts_with("evapotranspiration_") && is_known(name)).then_some(Exchange::Evapotranspiration))
}

/// Those that a job may [change](crate::Change). The others say which cells and wells there are, and what equations they have.
pub(crate) fn changeable() -> impl Iterator<Item = &'static str> {
    let is_fixed = |name: &str| {
        ["active", "convertible", "upstream_weighting", "dry_cells_seal", "transient", Origin::FITTED].contains(&name)
            || name != "well_rate" && ["well_", "observation_"].iter().any(|table| name.starts_with(table))
    };
    VARIABLES.iter().flat_map(|(names, _)| names.iter().copied()).filter(move |name| !is_fixed(name))
}

pub(crate) fn axes_of(name: &str) -> &'static [&'static str] {
    VARIABLES.iter().find(|(names, _)| names.contains(&name)).map_or(&[], |(_, axes)| axes)
}

/// Whether it is a variable that the rows are assembled from.
pub(crate) fn is_of_the_aquifer(name: &str) -> bool {
    !is_stress(name)
        && !name.starts_with("observation_")
        && name != "transient"
        && VARIABLES.iter().any(|(names, _)| names.contains(&name))
}

/// Whether a variable of this name is read as a part of a model.
pub(crate) fn is_known(name: &str) -> bool {
    ["dx", "dy"].contains(&name) || VARIABLES.iter().any(|(names, _)| names.contains(&name))
}

/// Other coordinates only label a model, but whoever gives one of these and no `active` expects it to be obeyed.
pub(crate) fn check_mask(store: &Store) -> Result<()> {
    let is_mask = |name: &&String| ["active", "ibound", "idomain", "mask"].contains(&name.to_lowercase().as_str());
    match store.folder.variables.iter().find(is_mask).filter(|_| store.get("active").is_none()) {
        Some(name) => Err(invalid!("the coordinate {name} would be ignored; rename it to active, or drop it")),
        None => Ok(()),
    }
}

/// Nothing may be ignored, not even a misspelt name. A night may have only some of a boundary's variables.
pub(crate) fn check_variables(store: &Store, is_of_a_night: bool) -> Result<()> {
    let unknown: Vec<_> = store.data().filter(|name| !is_known(name)).collect();
    if !unknown.is_empty() {
        let unknown = unknown.join(", ");
        return Err(invalid!("not supported: the variables {unknown}; drop them, or see docs/models.md for names"));
    }
    for (names, axes) in VARIABLES.iter().filter(|(names, _)| names.iter().any(|name| store.get(name).is_some())) {
        let mut needed = names.iter().filter(|name| !(is_of_a_night && is_boundary(name)) || store.get(name).is_some());
        needed.try_for_each(|name| store.require(name)?.check_axes(axes))?;
    }
    for kind in ["well", "observation"] {
        let has = |column| store.get(&format!("{kind}_{column}")).is_some();
        if has("layer") || has("screen_top") {
            store.require(&format!("{kind}_y"))?;
        } else if has("y") {
            return Err(invalid!(
                "the model needs a variable {kind}_layer, or {kind}_screen_top and {kind}_screen_bottom"
            ));
        }
    }
    Ok(())
}
