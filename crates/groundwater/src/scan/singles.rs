//! A tile's cells one at a time, for solving those that a step by their slopes has taken too far: the *strays*.

use std::ops::Range;

use multiversion::multiversion;
use smallvec::SmallVec;

use super::{
    Beside, Window, cut,
    lists::{List, Listed, Lists},
    single::{Single, crosses, drifts, may_drift, ramp},
};
use crate::{
    Tile,
    laws::{Boundary, Extent, NEARLY_DRY, Store, Support, greater},
    tile::{NO_COLUMN, Role, WaterTable, Withdrawals},
};

const CONFINED: Extent = Extent { bottom: f64::NEG_INFINITY, thickness: 1.0 };

pub struct Singles<'a> {
    lists: Lists<'a>,
    beside: &'a Beside,
    roles: &'a [u8],
    tables: Vec<Option<&'a WaterTable>>,
    /// For a row's bottoms and thicknesses.
    rooms: [Vec<f64>; 2],
}

impl<'a> Singles<'a> {
    pub fn new(tile: &'a Tile, beside: &'a Beside, window: &'a Window, withdrawals: &'a Withdrawals) -> Self {
        let (lists, tables) =
            (Lists::new(tile, window, withdrawals), (0..tile.layers).map(|it| tile.table(it)).collect());
        Self { lists, beside, roles: &tile.roles, tables, rooms: Default::default() }
    }

    /// Sets a layer's bit in the marks of some columns, where its cell strays in moving between two heads. Returns whether any does.
    pub fn mark_strays(
        &mut self,
        layer: usize,
        columns: Range<usize>,
        [from, to]: [&[f64]; 2],
        marks: &mut [u64],
    ) -> bool {
        let (tile, cells) = (self.lists.tile, super::shifted(&columns, layer * self.beside.count()));
        let (bit, mut any, lists, [first, second]) = (1 << layer, 0, &mut self.lists, &mut self.rooms);
        if let Some(table) = self.tables[layer] {
            let (bottom, thickness) =
                (table.bottom.read(columns.clone(), first), table.thickness.read(columns, second));
            any |= mark_drifts(marks, bit, [from, to, bottom, thickness], tile.storage.is_some());
            for (_, k) in lists.placed(List::Withdrawals, layer, &cells) {
                let mark = u64::from(crosses(bottom[k] + NEARLY_DRY * thickness[k], from[k], to[k])) * bit;
                (marks[k], any) = (marks[k] | mark, any | mark);
            }
        }
        let (listed, [floors]) = lists.fields(List::Boundaries, layer, &cells, [&tile.boundaries.floor]);
        any |= mark_crossings(marks, bit, [from, to], listed, floors, |head, floor| head < floor);
        let (listed, [levels]) = lists.fields(List::Supports, layer, &cells, [&tile.supports.level]);
        any |= mark_crossings(marks, bit, [from, to], listed, levels, |head, level| head <= level);
        let ramps = [&tile.evapotranspiration.surface, &tile.evapotranspiration.depth];
        let (listed, [surfaces, depths]) = lists.fields(List::Evapotranspiration, layer, &cells, ramps);
        first.splice(.., surfaces.iter().zip(depths).map(|(surface, depth)| surface - depth));
        for switches in [surfaces, first] {
            any |= mark_crossings(marks, bit, [from, to], listed, switches, |head, switch| head < switch);
        }
        any != 0
    }

    /// Where a cell's head should go, when slopes taken at `from` would send it `to`.
    #[inline]
    pub fn restrain(&mut self, layer: usize, column: usize, from: f64, to: f64) -> f64 {
        let (extent, cell) = (self.extent(layer, column), layer * self.beside.count() + column);
        let ramps = self.lists.find_one(List::Evapotranspiration, layer, cell);
        let to = ramps.fold(to, |to, at| ramp(self.lists.tile, at).restrain(from, to));
        extent.restrain(from, to, || !self.lists.find_one(List::Supports, layer, cell).is_empty())
    }

    #[inline(always)]
    pub fn extent(&self, layer: usize, column: usize) -> Extent {
        let extent = |it: &WaterTable| Extent { bottom: it.bottom.at(column), thickness: it.thickness.at(column) };
        self.tables[layer].map_or(CONFINED, extent)
    }

    /// That of a cell that [has terms](Role::has_terms). `head` is given a layer and a column.
    #[inline]
    pub fn equation(&mut self, layer: usize, column: usize, head: impl Fn(usize, usize) -> f64) -> Single<'a> {
        let (tile @ Tile { east, south, below, .. }, count) = (self.lists.tile, self.beside.count());
        let (first, cell, table) = (layer * count, layer * count + column, self.tables[layer]);
        let is_active = |layer: &usize| self.roles[layer * count + column] != Role::Inactive as u8;
        let above =
            (0..layer).rfind(is_active).map_or([0.0; 2], |it| [below.at(it * count + column), head(it, column)]);
        let beneath =
            (layer + 1..tile.layers).find(is_active).map_or([0.0; 2], |it| [below.at(cell), head(it, column)]);
        let mut sides = [[0.0; 4], [1.0; 4], [1.0; 4], [0.0; 4], [0.0; 4], [CONFINED.bottom; 4], [1.0; 4]];
        for (side, &other) in self.beside.of(column).iter().enumerate().filter(|&(_, &other)| other != NO_COLUMN) {
            let (other, axis) = (other as usize, usize::from(side % 3 == 0));
            (sides[0][side], sides[4][side]) = ([east, south][axis].at(first + column.min(other)), head(layer, other));
            let Some(table) = table else { continue };
            (sides[5][side], sides[6][side]) = (table.bottom.at(other), table.thickness.at(other));
            if !tile.is_upstream {
                let (halves, walls) = [(&table.half_x, &table.wall_east), (&table.half_y, &table.wall_south)][axis];
                (sides[1][side], sides[2][side]) = (halves.at(column), halves.at(other));
                sides[3][side] = walls.get(column.min(other)).copied().unwrap_or(0.0);
            }
        }
        let pores = table.and_then(|table| table.pores.get(column)).copied().unwrap_or(0.0);
        let store = tile.storage.as_ref().map(|stores| [stores.elastic[cell], pores, stores.datum[cell]]);
        let (Tile { boundaries, supports, .. }, extent, lists) = (tile, self.extent(layer, column), &mut self.lists);
        let mut single = Single {
            tile,
            extent,
            upright: [above, beneath],
            sides,
            store,
            weakest_link: 0.0,
            boundaries: SmallVec::new(),
            ramps: SmallVec::new(),
            supports: SmallVec::new(),
            wells: SmallVec::new(),
            fixed_faces: lists.find_one(List::FixedFaces, layer, cell),
        };
        for at in lists.find_one(List::Boundaries, layer, cell) {
            let (conductance, stage, floor) =
                (boundaries.conductance.at(at), boundaries.stage.at(at), boundaries.floor.at(at));
            single.boundaries.push(Boundary { conductance, stage, floor });
            single.weakest_link = lists.weakest_links.at(at);
        }
        for at in lists.find_one(List::Evapotranspiration, layer, cell) {
            single.ramps.push(ramp(tile, at));
        }
        for at in lists.find_one(List::Supports, layer, cell) {
            single.supports.push(Support { conductance: supports.conductance.at(at), level: supports.level.at(at) });
        }
        for at in lists.find_one(List::Withdrawals, layer, cell) {
            single.wells.push(lists.withdrawals.rate.at(at));
        }
        single
    }

    /// Starts to fetch the faces that a cell's equation will read.
    #[inline(always)]
    pub fn prefetch(&self, layer: usize, column: usize) {
        let (tile, first) = (self.lists.tile, layer * self.beside.count());
        let north = (self.beside.of(column)[0] as usize).min(column);
        for (faces, column) in
            [(&tile.east, column), (&tile.south, column), (&tile.south, north), (&tile.below, column)]
        {
            faces.prefetch(first + column);
        }
    }

    /// Where some cells of a layer start: wet through, and with every boundary switched on. From there the heads mostly fall.
    /// In a time step, where the head was before it.
    pub fn starts(&mut self, layer: usize, columns: Range<usize>) -> Vec<f64> {
        let (tile, cells) = (self.lists.tile, super::shifted(&columns, layer * self.beside.count()));
        let extents = columns.clone().map(|column| self.extent(layer, column));
        let mut heads = Vec::from_iter(extents.map(|extent| extent.bottom + extent.thickness));
        for (at, k) in self.lists.placed(List::Boundaries, layer, &cells) {
            heads[k] = greater(heads[k], tile.boundaries.stage.at(at));
        }
        for (at, k) in self.lists.placed(List::Evapotranspiration, layer, &cells) {
            heads[k] = greater(heads[k], tile.evapotranspiration.surface.at(at));
        }
        if let Some(stores) = &tile.storage {
            let stores = stores.elastic[cells.clone()].iter().zip(&stores.datum[cells]);
            for ((head, column), (&elastic, &datum)) in heads.iter_mut().zip(columns).zip(stores) {
                let table = self.tables[layer].filter(|table| table.bottom.at(column).is_finite());
                let store =
                    table.map(|it| Store { extent: self.extent(layer, column), elastic, pores: it.pores[column] });
                let past = store.map_or(greater(*head, datum), |store| store.head_holding(datum));
                *head = if past.is_finite() { past } else { *head };
            }
        }
        heads.into_iter().map(|head| if head.is_finite() { head } else { 0.0 }).collect()
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+avx512bw", "x86_64+avx2"))]
fn mark_drifts(marks: &mut [u64], bit: u64, given: [&[f64]; 4], stores: bool) -> u64 {
    let ([from, to, bottom, thickness], mut any) = (cut(given, marks.len()), 0);
    if (0..marks.len()).fold(0, |any, k| {
        any | u64::from(may_drift(Extent { bottom: bottom[k], thickness: thickness[k] }, from[k], to[k]))
    }) == 0
        && !stores
    {
        return 0;
    }
    for (k, marks) in marks.iter_mut().enumerate() {
        let extent = Extent { bottom: bottom[k], thickness: thickness[k] };
        let mark = u64::from(drifts(extent, from[k], to[k], stores)).wrapping_neg() & bit;
        (*marks, any) = (*marks | mark, any | mark);
    }
    any
}

/// Marks the listed cells that are under their switches at one head, and not at the other.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq+avx512bw", "x86_64+avx2"))]
fn mark_crossings<Test: Fn(f64, f64) -> bool>(
    marks: &mut [u64],
    bit: u64,
    heads: [&[f64]; 2],
    listed: Listed<'_>,
    switches: &[f64],
    is_under: Test,
) -> u64 {
    let ([from, to], mut any) = (cut(heads, marks.len()), 0);
    let crosses = |from, to, switch| is_under(from, switch) != is_under(to, switch);
    if let Some(run) = listed.run() {
        let heads = from[run.clone()].iter().zip(&to[run.clone()]);
        for ((marks, (&from, &to)), &switch) in marks[run].iter_mut().zip(heads).zip(switches) {
            let mark = u64::from(crosses(from, to, switch)).wrapping_neg() & bit;
            (*marks, any) = (*marks | mark, any | mark);
        }
        return any;
    }
    for (k, &switch) in listed.places().zip(switches) {
        if crosses(from[k], to[k], switch) {
            (marks[k], any) = (marks[k] | bit, bit);
        }
    }
    any
}
