//! Which time steps have the very stresses and length of the step before, and so can share its forcing.
//!
//! The answer may be "no" for a step that does repeat, which only costs time. Periods and the hashes of files settle most of it, so
//! values are decoded only where one chunk holds several times.

use std::ops::Range;

use freewheel_model::{Grid, Hash, Layout, Result, StatedUnits, Tile};

use crate::{
    Aquifer, Change, Intake, Reading, Seals,
    boundaries::KINDS,
    results::Timetable,
    store::{Variable, wide},
    variables::{is_of_the_aquifer, is_stress},
};

const VALUES_AT_ONCE: u64 = 4 << 20;
/// With more in a step, one machine would take longer to compare them than a cluster takes to make the forcing.
const MOST_COMPARED: u64 = 4 << 20;
/// The least side of the windows in which values are compared.
const SIDE: u64 = 64;

/// For each of some steps of a model under these changes, its times if it repeats the step before; and what was read to find that.
///
/// Unless the seals are `Trusted`, each file is hashed, so that one which has broken its seal is met by the step that it is for.
pub fn repeats(
    layout: &Layout,
    changes: &[Change],
    steps: Range<u32>,
    seals: Seals,
) -> Result<(Vec<Option<Timetable>>, Reading)> {
    let units = StatedUnits { are_unrecorded: true, ..StatedUnits::default() };
    let aquifer = Aquifer::reopen(layout.origin.as_ref().ok_or_else(Intake::absent)?)?;
    let aquifer = aquifer.changed(layout, &[], changes, &units)?;
    let kind = |step| Some((aquifer.duration(Some(step)).ok()?, aquifer.is_transient(Some(step))));
    // The first step's forcing is stored with the model, and holds the water of the initial heads.
    let may_repeat = |step| step > 1 && kind(step).is_some() && kind(step) == kind(step - 1);
    let mut repeats = Repeats { first: steps.start, are_so: steps.map(may_repeat).collect() };
    let all = Vec::from_iter(aquifer.store.variables().filter(|it| is_stress(&it.name) || is_of_the_aquifer(&it.name)));
    for adjustment in all.iter().flat_map(|it| it.adjustments()) {
        repeats.keep(|step| adjustment.repeats(step));
    }
    for variable in all.into_iter().filter(|it| it.length("time").is_some()) {
        repeats.keep_those_of(variable, aquifer.grid(), seals);
    }
    let (timetable, steps) = (aquifer.timetable(), (repeats.first..).zip(repeats.are_so));
    let times = steps.map(|(step, is_so)| timetable.of_step(step).filter(|_| is_so));
    Ok((times.collect(), Reading::of(&aquifer.store, |_| true)?))
}

struct Repeats {
    first: u32,
    are_so: Vec<bool>,
}

impl Repeats {
    fn keep(&mut self, mut repeats: impl FnMut(u32) -> bool) {
        (self.first..).zip(&mut self.are_so).for_each(|(step, is_so)| *is_so = *is_so && repeats(step));
    }

    /// What cannot be read is left for its step to report.
    fn keep_those_of(&mut self, variable: &Variable, grid: Grid, seals: Seals) {
        let size = variable.array.shape().iter().fold(1, |size, &side| side.saturating_mul(size));
        if variable.order("time").is_other() {
            self.keep(|step| variable.has_period_of_last(step));
        } else if variable.chunk_length("time") == 1 {
            let (mut last, hash) = (None, |step| variable.hash_of_step(&grid.whole(), step, seals).ok().flatten());
            self.keep(|step| {
                let before = last.filter(|&(its, _)| its + 1 == step).map_or_else(|| hash(step - 1), |(_, it)| it);
                before.is_some() && last.insert((step, hash(step))).1 == before
            });
        } else if seals == Seals::Trusted && size / variable.length("time").unwrap_or(1).max(1) > MOST_COMPARED {
            self.keep(|_| false);
        } else {
            let [height, width] = ["y", "x"].map(|axis| variable.chunk_length(axis).max(SIDE) as usize);
            let bands = |axis, side| {
                let length = variable.length(axis).unwrap_or(1);
                (0..length).step_by(side).map(move |start| start..length.min(start + side as u64))
            };
            bands("y", height).for_each(|y| bands("x", width).for_each(|x| self.compare(variable, y.clone(), x)));
        }
    }

    fn compare(&mut self, variable: &Variable, y: Range<u64>, x: Range<u64>) {
        let whole = |axis| (axis, 0..variable.length(axis).unwrap_or(1));
        let [a, b, c] = KINDS.each_ref().map(|kind| whole(kind.dimension));
        let mut axes = [("time", 0..1), ("y", y), ("x", x), whole("layer"), whole("well"), a, b, c];
        let size = axes.iter().fold(1, |size, (_, it)| (it.end - it.start).saturating_mul(size));
        let at_once = (VALUES_AT_ONCE / size.max(1)).max(1) as usize;
        for (first, some) in (u64::from(self.first)..).step_by(at_once).zip(self.are_so.chunks_mut(at_once)) {
            let Some((start, last)) = some.iter().position(|&it| it).zip(some.iter().rposition(|&it| it)) else {
                continue;
            };
            axes[0].1 = first + start as u64 - 1..first + last as u64 + 1;
            let (field, some) = (variable.read_unchanged(&axes), &mut some[start..=last]);
            let count = some.len() + 1;
            for (at, is_so) in some.iter_mut().enumerate() {
                *is_so = *is_so && field.as_ref().is_ok_and(|it| it.repeats_along(0, count, at + 1));
            }
        }
    }
}

impl Variable {
    /// Whether a step reads the same values as the one before, by its having no time or the same period.
    pub(crate) fn has_period_of_last(&self, step: u32) -> bool {
        let place = |step: u32| self.order("time").place(step.into());
        self.length("time").is_none() || place(step) == place(step - 1)
    }

    /// Of the files that hold a step's values within a tile, unless they hold another time's too.
    pub(crate) fn hash_of_step(&self, tile: &Tile, step: u32, seals: Seals) -> Result<Option<Hash>> {
        let is_alone = self.chunk_length("time") == 1 && self.length("time") > Some(step.into());
        is_alone.then(|| self.hash_of_files(tile, step, seals)).transpose()
    }

    /// The same, whatever else they hold.
    pub(crate) fn hash_of_files(&self, tile: &Tile, step: u32, seals: Seals) -> Result<Hash> {
        let folder = self.array.storage();
        let hash = |file: String| Ok(folder.hash(&self.name, &file, seals)?.unwrap_or_default());
        Ok(Hash::of_list(&self.files_of_step(tile, step)?.map(hash).collect::<Result<Vec<_>>>()?))
    }

    pub(crate) fn files_of_step(&self, tile: &Tile, step: u32) -> Result<impl Iterator<Item = String> + use<'_>> {
        self.chunks(&[("y", wide(&tile.rows)), ("x", wide(&tile.columns)), ("time", wide(&(step..step + 1)))])
    }
}
