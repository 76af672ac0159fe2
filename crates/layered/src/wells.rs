//! A model's wells, and what each gives to or takes from the cells of one block.

use std::{
    collections::BTreeMap,
    sync::{Arc, PoisonError},
};

use freewheel_model::{
    BlockId, Error, Layout, Result, Tile,
    groundwater::{Exchange, Withdrawal},
};

use crate::{
    Aquifer,
    boreholes::Reach,
    location::side_by_side,
    sources::{Sources, Tap},
    store::wide,
    window::Cell,
};

/// A billion cells have millions of wells, and a night's forcing waits for all of them. So their table is read in slices, side by side.
const LEAST_SLICE: u64 = 1 << 16;
const THREADS: usize = 8;

/// Those of one time step.
pub(crate) struct Wells {
    step: u32,
    /// In the order of the table, and within each slice by place.
    slices: Vec<Vec<Well>>,
}

#[derive(Clone, Copy, Debug)]
struct Well {
    /// Its row and column.
    place: [u32; 2],
    reach: Reach,
    rate: f64,
    /// Its place in the table.
    at: u32,
}

impl Wells {
    /// In the order of the table.
    fn within(&self, window: &Tile) -> Vec<&Well> {
        let rows = self.slices.iter().flat_map(|slice| {
            let [start, end] =
                [window.rows.start, window.rows.end].map(|row| slice.partition_point(|it| it.place[0] < row));
            &slice[start..end]
        });
        let mut wells = Vec::from_iter(rows.filter(|well| window.columns.contains(&well.place[1])));
        wells.sort_by_key(|well| well.at);
        wells
    }

    /// The first that lies in no tile.
    fn stray(&self, layout: &Layout) -> Option<&Well> {
        const BAND: u32 = 64;
        let mut bands = BTreeMap::<u32, Vec<&Tile>>::new();
        for tile in layout.blocks.iter().filter_map(|block| block.tile.as_ref()) {
            (tile.rows.start / BAND..tile.rows.end.div_ceil(BAND))
                .for_each(|band| bands.entry(band).or_default().push(tile));
        }
        let mut last = None::<&Tile>;
        let is_stray = |&&Well { place: [y, x], .. }: &&Well| {
            let search = || bands.get(&(y / BAND))?.iter().copied().find(|tile| tile.contains(y, x));
            last = last.filter(|tile| tile.contains(y, x)).or_else(search);
            last.is_none()
        };
        self.slices.iter().flatten().filter(is_stray).min_by_key(|well| well.at)
    }
}

impl Aquifer {
    /// From `well_name` or the coordinate `well`. With neither, the wells are counted from 0.
    pub fn well_names(&self) -> Result<Vec<String>> {
        self.names_in("well")
    }

    /// Of the one at this place in the table, unless they have none.
    pub(crate) fn well_name(&self, at: u32) -> Result<Option<&str>> {
        if self.well_names.get().is_none() {
            _ = self.well_names.set(if self.has(&self.naming("well")) { self.well_names()? } else { Vec::new() });
        }
        Ok(self.well_names.get().and_then(|names| names.get(at as usize)).map(String::as_str))
    }

    pub(crate) fn wells(&self, step: u32) -> Result<Wells> {
        let Some(rates) = self.store.get("well_rate") else { return Ok(Wells { step, slices: Vec::new() }) };
        self.check_room_for_table("well")?;
        let columns = self.store.variables().filter(|it| it.name.starts_with("well_")).chain([rates]);
        // No large chunk is then decoded for each of many slices.
        let chunk = columns.map(|it| it.chunk_length("well")).fold(1, u64::max);
        let (count, length) = (self.length_of("well"), LEAST_SLICE.next_multiple_of(chunk));
        let read = |&first: &u64| {
            let rows = first..count.min(first.saturating_add(length));
            let table = self.rows_of_table("well", rows.clone(), step)?;
            let (rates, mut wells) = (rates.read([("well", rows), ("time", wide(&(step..step + 1)))])?, Vec::new());
            for (at, borehole) in (first as usize..).zip(table) {
                let borehole = borehole?;
                let refuse = |claim| self.named("well", at, &borehole).refuse("well", claim);
                let (place, reach) = self.place(&borehole).map_err(refuse)?;
                wells.push(Well { place, reach, rate: rates.at([wells.len(), 0]), at: at as u32 });
            }
            wells.sort_unstable_by_key(|well| well.place);
            Ok(wells)
        };
        let slices = side_by_side(&Vec::from_iter((0..count).step_by(length as usize)), THREADS, read);
        Ok(Wells { step, slices: slices.into_iter().collect::<Result<_>>()? })
    }

    /// The same, read only once for all the blocks of a load.
    pub(crate) fn wells_to_load(&self, step: u32) -> Result<Arc<Wells>> {
        let mut loaded = self.loaded_wells.lock().unwrap_or_else(PoisonError::into_inner);
        match loaded.as_ref().filter(|wells| wells.step == step) {
            Some(wells) => Ok(wells.clone()),
            None => Ok(loaded.insert(self.wells(step)?.into()).clone()),
        }
    }

    /// By cell of a block's window: each well's place in the table, and the cell's share of its rate. Every well must be
    /// open to an active cell.
    pub(crate) fn wells_of(
        &self,
        wells: &Wells,
        layout: &Layout,
        block: BlockId,
        window: &Tile,
        is_active: impl Fn(Cell) -> bool,
    ) -> Result<BTreeMap<Cell, Vec<(u32, f64)>>> {
        // A well that lies in no tile would be in nobody's window, so the first block looks for those.
        if let Some(stray) = (block.index() == 0 && layout.has_holes()).then(|| wells.stray(layout)).flatten() {
            return Err(self.refuse_inactive(stray, wells.step));
        }
        let here = wells.within(window);
        let screened = here.iter().filter(|well| matches!(well.reach, Reach::Screen(_)));
        let (strata, mut found) = (self.strata(screened.map(|well| well.place))?, BTreeMap::<_, Vec<_>>::new());
        for well @ &Well { place: [row, column], reach, rate, at } in here {
            let shares = match reach {
                Reach::Layer(layer) => vec![([row, column, layer], 1.0)],
                Reach::Screen(ends) => strata.as_ref().expect("there is a screen").shares(self, well.place, ends)?,
            };
            if shares.is_empty() || !shares.iter().all(|&(cell, _)| is_active(cell)) {
                return Err(self.refuse_inactive(well, wells.step));
            }
            shares.into_iter().for_each(|(cell, share)| found.entry(cell).or_default().push((at, share * rate)));
        }
        Ok(found)
    }

    fn refuse_inactive(&self, &Well { place: [row, column], reach, at, .. }: &Well, step: u32) -> Error {
        if let Reach::Layer(layer) = reach {
            return self.refuse([row, column, layer], &format!("has {}, but is inactive", self.a_well(at)));
        }
        let refuse =
            |table: Vec<_>| self.named("well", at as usize, &table[at as usize]).refuse("well", "meets no active cell");
        self.table("well", step).map_or_else(|error| error, refuse)
    }

    /// What a message calls the one at this place in the table.
    pub(crate) fn a_well(&self, at: u32) -> String {
        self.name_in("well", at as usize).map_or("a well".into(), |name| format!("the well {name:?}"))
    }
}

/// A well that got less than it asked for.
pub struct FailingWell {
    /// Of the whole well. The point is that of the highest cell that fell short.
    pub withdrawal: Withdrawal,
    /// Its place in the table, unless it is an edit or was stored in format 6 or earlier.
    pub well: Option<u32>,
    pub name: Option<String>,
}

impl FailingWell {
    /// From the withdrawals of a block that fell short, and the annex of the forcing that has them.
    pub fn all(short: Vec<Withdrawal>, annex: Option<&[u8]>) -> Vec<Self> {
        let items = annex.and_then(|annex| Sources::decode(annex)?.items).unwrap_or_default();
        let (mut by_point, mut totals) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, f64>::new());
        for tap in items.draws().map(|(tap, draw)| Tap { rate: draw.rate, ..tap }).filter(|tap| tap.rate < 0.0) {
            by_point.entry(tap.point).or_default().push(tap);
            *totals.entry(tap.well).or_default() -= tap.rate;
        }
        let (mut known, mut others) = (BTreeMap::new(), Vec::new());
        for withdrawal @ Withdrawal { point, boundary, asked, got } in short {
            let taps = by_point.get_mut(&point).filter(|_| boundary == Exchange::Wells);
            let is_it = |tap: &Tap| (tap.rate + asked).abs() <= 1e-9 * asked;
            let Some(Tap { well, .. }) = taps.and_then(|taps| Some(taps.remove(taps.iter().position(is_it)?))) else {
                others.push(Self { withdrawal, well: None, name: None });
                continue;
            };
            let whole =
                known.entry(well).or_insert(Withdrawal { asked: totals[&well], got: totals[&well], ..withdrawal });
            whole.got = (whole.got - asked).max(0.0) + got;
        }
        let named = |(well, withdrawal)| Self { withdrawal, well: Some(well), name: items.names.get(&well).cloned() };
        known.into_iter().map(named).chain(others).collect()
    }
}
