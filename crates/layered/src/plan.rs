//! A grid as it is seen from above, and whether a night lies on its model's.

use freewheel_model::{Hash, Result, Slab, StatedUnits};

use crate::{
    Axis,
    axis::coordinate,
    globe::{Globe, are_alike, ellipsoid},
    store::Store,
    units,
};

pub(crate) struct Plan {
    pub y: Axis,
    pub x: Axis,
    /// Present if `y` and `x` are in degrees.
    pub globe: Option<Globe>,
}

impl Plan {
    /// `of_model` are the units of the stored model, if this store is a night for one.
    pub fn read(store: &Store, of_model: &StatedUnits) -> Result<Self> {
        let (y, x) = (Axis::read(store, "y")?, Axis::read(store, "x")?);
        Ok(Self { globe: Globe::of(store, [&y, &x], of_model)?, y, x })
    }

    /// Whether a night has these centres, but for rounding, and contradicts nothing else. Taking a few variables from a
    /// model leaves its widths and its projection behind, unless they are coordinates.
    pub fn agrees_with(&self, night: &Store, of_model: &StatedUnits) -> bool {
        let has_axis = |name: &str, axis: &Axis| {
            let are_near = |theirs: Vec<f64>, own: &[f64]| {
                let is_near = |((theirs, own), width): ((&f64, &f64), &f64)| {
                    (theirs - own).abs() <= (f64::from(f32::EPSILON) * own.abs()).clamp(1e-6 * width, 0.25 * width)
                };
                theirs.len() == own.len() && theirs.iter().zip(own).zip(&axis.widths).all(is_near)
            };
            let widths = night.get(&format!("d{name}")).map(|it| it.list(name, axis.widths.len() as u64));
            let are_own = |widths: Vec<f64>| are_near(widths.into_iter().map(f64::abs).collect(), &axis.widths);
            // As in xarray, an axis with no labels goes by position.
            let is_bare = night.get(name).is_none()
                && night
                    .length(name)
                    .is_none_or(|length| length == axis.centres.len() as u64 && !is_placed_otherwise(night, name));
            (is_bare || coordinate(night, name).is_ok_and(|centres| are_near(centres, &axis.centres)))
                && widths.is_none_or(|widths| widths.is_ok_and(are_own))
        };
        let has_figure = match &self.globe {
            None => !units::is_angle(night, "y"),
            Some(own) => {
                let is_own =
                    |it| Globe::on(it, night, &self.y, of_model).is_ok_and(|it| are_alike(it.ellipsoid, own.ellipsoid));
                !units::is_in_lengths(night) && ellipsoid(night).is_ok_and(|stated| stated.is_none_or(is_own))
            }
        };
        has_axis("y", &self.y) && has_axis("x", &self.x) && has_figure
    }
}

/// Whether a store with no coordinate for this axis says where its cells are by a transform or by another label, or has
/// a coordinate for its other axis, and so may have lost this one.
fn is_placed_otherwise(store: &Store, axis: &str) -> bool {
    let is_a_label = |name: &str| !crate::variables::is_known(name) && name != "multiplier";
    store.all_attributes().flatten().any(|(key, _)| key.to_lowercase().ends_with("transform"))
        || store.variables().any(|it| it.length(axis).is_some() && is_a_label(&it.name))
        || ["y", "x"].iter().any(|other| store.get(other).is_some())
}

pub(crate) fn hash(y: &Axis, x: &Axis, globe: Option<&Globe>) -> Hash {
    let lists = [&y.centres[..], &y.widths, &x.centres, &x.widths];
    let lists = lists.into_iter().chain(globe.map(|globe| &globe.ellipsoid[..]));
    Hash::of_list(&Vec::from_iter(lists.map(|list| Hash::of(Slab::from(list.to_vec()).bytes()))))
}
