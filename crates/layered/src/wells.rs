//! A model's wells, and what each gives to or takes from the cells of one block.

use std::{borrow::Cow, collections::BTreeMap};

use freewheel_model::{
    BlockId, Error, Layout, Result, Tile,
    groundwater::{Exchange, Withdrawal},
};

use crate::{
    Aquifer,
    boreholes::Reach,
    sources::{Sources, Tap},
    store::wide,
    window::Cell,
};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Well {
    /// Its row and column.
    pub place: [u32; 2],
    pub reach: Reach,
    pub rate: f64,
    /// The time step that it was read for.
    step: u32,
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

    /// In the order of their table.
    pub(crate) fn wells(&self, step: u32) -> Result<Vec<Well>> {
        let Some(rates) = self.store.get("well_rate") else { return Ok(Vec::new()) };
        let (table, time) = (self.table("well", step)?, wide(&(step..step + 1)));
        let axes = [("well", 0..table.len() as u64), ("time", time)];
        let rates = rates.read(axes)?;
        let well = |(at, borehole)| match self.place(borehole) {
            Ok((place, reach)) => Ok(Well { place, reach, rate: rates.at([at, 0]), step }),
            Err(claim) => Err(self.named("well", at, borehole).refuse("well", claim)),
        };
        table.iter().enumerate().map(well).collect()
    }

    /// The same, read only once for all the blocks of a load.
    pub(crate) fn wells_to_load(&self, step: u32) -> Result<Cow<'_, [Well]>> {
        if self.loaded_wells.get().is_none() {
            _ = self.loaded_wells.set((step, self.wells(step)?));
        }
        match self.loaded_wells.get() {
            Some((loaded, wells)) if *loaded == step => Ok(wells.into()),
            _ => self.wells(step).map(Cow::Owned),
        }
    }

    /// By cell of a block's window: each well's place in the table, and the cell's share of its rate. Every well must be
    /// open to an active cell.
    pub(crate) fn wells_of(
        &self,
        wells: &[Well],
        layout: &Layout,
        block: BlockId,
        window: &Tile,
        is_active: impl Fn(Cell) -> bool,
    ) -> Result<BTreeMap<Cell, Vec<(u32, f64)>>> {
        // A well that lies in no tile would be in nobody's window, so the first block looks for those.
        if let Some(stray) = (block.index() == 0 && layout.has_holes()).then(|| stray(wells, layout)).flatten() {
            return Err(self.refuse_inactive(stray, &wells[stray]));
        }
        let here = Vec::from_iter(wells.iter().enumerate().filter(|(_, it)| window.contains(it.place[0], it.place[1])));
        let screened = here.iter().filter(|(_, well)| matches!(well.reach, Reach::Screen(_)));
        let (strata, mut found) = (self.strata(screened.map(|(_, well)| well.place))?, BTreeMap::<_, Vec<_>>::new());
        for (at, well @ &Well { place: [row, column], reach, rate, .. }) in here {
            let shares = match reach {
                Reach::Layer(layer) => vec![([row, column, layer], 1.0)],
                Reach::Screen(ends) => strata.as_ref().expect("there is a screen").shares(self, well.place, ends)?,
            };
            if shares.is_empty() || !shares.iter().all(|&(cell, _)| is_active(cell)) {
                return Err(self.refuse_inactive(at, well));
            }
            shares.into_iter().for_each(|(cell, share)| found.entry(cell).or_default().push((at as u32, share * rate)));
        }
        Ok(found)
    }

    fn refuse_inactive(&self, at: usize, &Well { place: [row, column], reach, step, .. }: &Well) -> Error {
        if let Reach::Layer(layer) = reach {
            return self.refuse([row, column, layer], &format!("has {}, but is inactive", self.a_well(at as u32)));
        }
        let refuse = |table: Vec<_>| self.named("well", at, &table[at]).refuse("well", "meets no active cell");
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

/// The first well that lies in no tile.
fn stray(wells: &[Well], layout: &Layout) -> Option<usize> {
    const BAND: u32 = 64;
    let mut bands = BTreeMap::<u32, Vec<&Tile>>::new();
    for tile in layout.blocks.iter().filter_map(|block| block.tile.as_ref()) {
        (tile.rows.start / BAND..tile.rows.end.div_ceil(BAND))
            .for_each(|band| bands.entry(band).or_default().push(tile));
    }
    let is_in_a_tile =
        |[y, x]: [u32; 2]| bands.get(&(y / BAND)).is_some_and(|it| it.iter().any(|tile| tile.contains(y, x)));
    wells.iter().position(|well| !is_in_a_tile(well.place))
}
