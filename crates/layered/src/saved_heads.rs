//! Reading back heads that were exported, or a model's initial ones, for a simulation to start from.

use freewheel_model::{Layout, Origin, Result, Tile};

use crate::{
    Aquifer, Change, Intake, Reading,
    axis::coordinate,
    invalid,
    store::{Store, Variable, wide},
    units,
};

const INITIAL: &str = "initial_head";
const FIXED: &str = "fixed_head";

/// A variable of a store, at its last time if it has times.
pub struct SavedHeads {
    store: Store,
    variable: &'static str,
    layers: usize,
}

impl SavedHeads {
    /// Refuses a store with other coordinates than the model's, or one that says that it is not certified.
    pub fn open(path: &str, model: &Origin) -> Result<Self> {
        let aquifer = Aquifer::reopen_grid(model)?;
        let store = Store::open_beside(path, &aquifer.store.units())?;
        store.check_has_every_chunk()?;
        let head = store.get("head").ok_or_else(|| invalid!("{path} has no variable head"))?;
        head.check_axes(&["y", "x", "layer", "time"])?;
        for (axis, own) in [("y", &aquifer.y.centres), ("x", &aquifer.x.centres), ("layer", &aquifer.layers)] {
            if head.length(axis).is_none() || coordinate(&store, axis)? != *own {
                return Err(invalid!("the head in {path} does not have the model's coordinate {axis}"));
            }
        }
        store.check_lengths(|dimension| dimension != "time")?;
        units::check_length(head, &aquifer.store)?;
        let certified =
            store.attributes.get("certified").map(|it| it.as_array().and_then(|all| all.last()).unwrap_or(it));
        if certified.is_some_and(|it| *it == 0 || *it == false) {
            return Err(invalid!("the heads in {path} are not certified"));
        }
        Ok(Self { layers: aquifer.layers.len(), store, variable: "head" })
    }

    /// A transient model's own `initial_head`, as a job with these changes has it.
    pub fn initial(layout: &Layout, changes: &[Change]) -> Result<Self> {
        let changes = Vec::from_iter(changes.iter().filter(|it| Self::depend_on(it)).cloned());
        let aquifer = Aquifer::reopen_grid(layout.origin.as_ref().ok_or_else(Intake::absent)?)?;
        let aquifer = aquifer.changed(layout, &[], &changes, &Default::default())?;
        Ok(Self { layers: aquifer.layers.len(), store: aquifer.store, variable: INITIAL })
    }

    /// Whether a change moves the heads that a model starts from.
    pub fn depend_on(change: &Change) -> bool {
        [INITIAL, FIXED].contains(&change.variable.as_str())
    }

    /// By row, then column, then layer.
    pub fn window(&self, tile: &Tile) -> Result<Vec<f64>> {
        let read = |variable: &Variable, time: u64| {
            let (y, x) = (wide(&tile.rows), wide(&tile.columns));
            variable.read([("y", y), ("x", x), ("layer", 0..self.layers as u64), ("time", time..time + 1)])
        };
        let (head, is_initial) = (self.store.require(self.variable)?, self.variable == INITIAL);
        let field = read(head, head.length("time").unwrap_or(1).max(1) - 1)?;
        let of_model = |name| self.store.get(name).filter(|_| is_initial).map(|it| read(it, 0)).transpose();
        let (fixed, active) = (of_model(FIXED)?, of_model("active")?);
        // A cell that stores no water needs no initial head, and whatever stands under a fixed head means nothing.
        let at = &|cell| match (fixed.as_ref().map(|it| it.at(cell)), field.at(cell)) {
            _ if active.as_ref().is_some_and(|it| it.at(cell) == 0.0) => 0.0,
            (Some(fixed), _) if fixed.is_finite() => fixed,
            (_, head) if head.is_finite() || !is_initial => head,
            _ => 0.0,
        };
        let places = (0..tile.rows.len()).flat_map(|row| (0..tile.columns.len()).map(move |column| (row, column)));
        Ok(places.flat_map(|(row, column)| (0..self.layers).map(move |layer| at([row, column, layer, 0]))).collect())
    }

    /// Of its own store, and of the fields that change it.
    pub fn readings(&self) -> Result<Vec<Reading>> {
        let own = Reading::of(&self.store, |name| name == self.variable);
        let fields = self.store.fields().map(|(store, read)| Reading::of(store, |name| name == read));
        [own].into_iter().chain(fields).map(|it| it.map(Reading::of_a_part)).collect()
    }
}
