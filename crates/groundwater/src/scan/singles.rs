//! A tile's cells one at a time, for solving those that a step by their slopes has taken too far: the *strays*.

use std::ops::Range;

use multiversion::multiversion;

use super::{
    Beside, Window, cut,
    lists::{List, Lists},
    single::{Single, crosses, drifts, may_drift, ramp},
};
use crate::{
    Tile,
    laws::{Extent, NEARLY_DRY, Store, greater},
    tile::{NO_COLUMN, Role, WaterTable, Withdrawals},
};

const CONFINED: Extent = Extent { bottom: f64::NEG_INFINITY, thickness: 1.0 };

pub struct Singles<'a> {
    lists: Lists<'a>,
    beside: &'a Beside,
    roles: &'a [u8],
    /// East, south and below.
    faces: [&'a [f64]; 3],
    /// Conductances, stages and floors.
    boundaries: [&'a [f64]; 3],
    tables: Vec<Option<Table<'a>>>,
}

#[derive(Clone, Copy)]
struct Table<'a> {
    bottom: &'a [f64],
    thickness: &'a [f64],
    /// Along x and along y.
    halves: [&'a [f64]; 2],
    walls: [&'a [f64]; 2],
    pores: &'a [f64],
}

impl<'a> Singles<'a> {
    pub fn new(tile: &'a Tile, beside: &'a Beside, window: &'a Window, withdrawals: &'a Withdrawals) -> Self {
        let table = |it: &'a WaterTable| Table {
            bottom: &it.bottom,
            thickness: &it.thickness,
            halves: [&it.half_x, &it.half_y],
            walls: [&it.wall_east, &it.wall_south],
            pores: &it.pores,
        };
        Self {
            lists: Lists::new(tile, window, withdrawals),
            beside,
            roles: &tile.roles,
            faces: [&tile.east, &tile.south, &tile.below],
            boundaries: [&tile.boundaries.conductance, &tile.boundaries.stage, &tile.boundaries.floor],
            tables: (0..tile.layers).map(|layer| tile.table(layer).map(table)).collect(),
        }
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
        let (table, bit, mut any) = (self.tables[layer], 1 << layer, 0);
        let [bottom, thickness] =
            table.map_or([&[][..]; 2], |it| [it.bottom, it.thickness].map(|it| &it[columns.clone()]));
        if table.is_some() {
            any |= mark_drifts(marks, bit, [from, to, bottom, thickness], tile.storage.is_some());
        }
        let (run, rest) = self.lists.run_and_rest(List::Boundaries, layer, &cells);
        any |= mark_crossings(marks, bit, [from, to], &self.boundaries[2][run]);
        let mut mark = |k: usize, switch: f64| {
            let mark = u64::from(crosses(switch, from[k], to[k])) * bit;
            (marks[k], any) = (marks[k] | mark, any | mark);
        };
        rest.for_each(|(at, k)| mark(k, self.boundaries[2][at]));
        for (_, k) in self.lists.placed(List::Withdrawals, layer, &cells).filter(|_| table.is_some()) {
            mark(k, bottom[k] + NEARLY_DRY * thickness[k]);
        }
        let (levels, ramps) = (&*tile.supports.level, &tile.evapotranspiration);
        self.lists.placed(List::Supports, layer, &cells).for_each(|(at, k)| mark(k, levels[at].next_up()));
        let (surfaces, depths) = (&*ramps.surface, &*ramps.depth);
        for (at, k) in self.lists.placed(List::Evapotranspiration, layer, &cells) {
            mark(k, surfaces[at]);
            mark(k, surfaces[at] - depths[at]);
        }
        any != 0
    }

    /// Where a cell's head should go, when slopes taken at `from` would send it `to`.
    #[inline]
    pub fn restrain(&mut self, layer: usize, column: usize, from: f64, to: f64) -> f64 {
        let (extent, cell) = (self.extent(layer, column), layer * self.beside.count() + column);
        let ramps = self.lists.find(List::Evapotranspiration, layer, &(cell..cell + 1));
        let to = ramps.fold(to, |to, at| ramp(self.lists.tile, at).restrain(from, to));
        extent.restrain(from, to, || !self.lists.find(List::Supports, layer, &(cell..cell + 1)).is_empty())
    }

    #[inline(always)]
    pub fn extent(&self, layer: usize, column: usize) -> Extent {
        let table = self.tables[layer].as_ref();
        table.map_or(CONFINED, |table| Extent { bottom: table.bottom[column], thickness: table.thickness[column] })
    }

    /// That of a cell that [has terms](Role::has_terms). `head` is given a layer and a column.
    #[inline]
    pub fn equation(&mut self, layer: usize, column: usize, head: impl Fn(usize, usize) -> f64) -> Single<'a> {
        let (tile, count, [east, south, below]) = (self.lists.tile, self.beside.count(), self.faces);
        let (first, cell, table) = (layer * count, layer * count + column, self.tables[layer].as_ref());
        let is_active = |layer: &usize| self.roles[layer * count + column] != Role::Inactive as u8;
        let above = (0..layer).rfind(is_active).map_or([0.0; 2], |it| [below[it * count + column], head(it, column)]);
        let beneath = (layer + 1..tile.layers).find(is_active).map_or([0.0; 2], |it| [below[cell], head(it, column)]);
        let mut sides = [[0.0; 4], [1.0; 4], [1.0; 4], [0.0; 4], [0.0; 4], [CONFINED.bottom; 4], [1.0; 4]];
        for (side, &other) in self.beside.of(column).iter().enumerate().filter(|&(_, &other)| other != NO_COLUMN) {
            let (other, axis) = (other as usize, usize::from(side % 3 == 0));
            (sides[0][side], sides[4][side]) = ([east, south][axis][first + column.min(other)], head(layer, other));
            if let Some(Table { bottom, thickness, halves, walls, .. }) = table {
                (sides[1][side], sides[2][side]) = (halves[axis][column], halves[axis][other]);
                sides[3][side] = walls[axis].get(column.min(other)).copied().unwrap_or(0.0);
                (sides[5][side], sides[6][side]) = (bottom[other], thickness[other]);
            }
        }
        let pores = table.and_then(|table| table.pores.get(column)).copied().unwrap_or(0.0);
        let store = tile.storage.as_ref().map(|stores| [stores.elastic[cell], pores, stores.datum[cell]]);
        let (extent, cells) = (self.extent(layer, column), &(cell..cell + 1));
        let boundaries = self.lists.find(List::Boundaries, layer, cells);
        let wells = self.lists.find(List::Withdrawals, layer, cells);
        Single {
            tile,
            wells: if wells.is_empty() { &[] } else { &self.lists.withdrawals.rate[wells] },
            extent,
            upright: [above, beneath],
            sides,
            store,
            weakest_link: self.lists.weakest_links[boundaries.clone()].first().map_or(0.0, |&it| it.into()),
            boundaries: self.boundaries.map(|field| &field[boundaries.clone()]),
            ramps: self.lists.find(List::Evapotranspiration, layer, cells),
            supports: self.lists.find(List::Supports, layer, cells),
            fixed_faces: self.lists.find(List::FixedFaces, layer, cells),
        }
    }

    /// Where some cells of a layer start: wet through, and with every boundary switched on. From there the heads mostly fall.
    /// In a time step, where the head was before it.
    pub fn starts(&mut self, layer: usize, columns: Range<usize>) -> Vec<f64> {
        let (tile, cells) = (self.lists.tile, super::shifted(&columns, layer * self.beside.count()));
        let extents = columns.clone().map(|column| self.extent(layer, column));
        let mut heads = Vec::from_iter(extents.map(|extent| extent.bottom + extent.thickness));
        for (at, k) in self.lists.placed(List::Boundaries, layer, &cells) {
            heads[k] = greater(heads[k], self.boundaries[1][at]);
        }
        for (at, k) in self.lists.placed(List::Evapotranspiration, layer, &cells) {
            heads[k] = greater(heads[k], tile.evapotranspiration.surface[at]);
        }
        if let Some(stores) = &tile.storage {
            let stores = stores.elastic[cells.clone()].iter().zip(&stores.datum[cells]);
            for ((head, column), (&elastic, &datum)) in heads.iter_mut().zip(columns).zip(stores) {
                let table = self.tables[layer].filter(|table| table.bottom[column].is_finite());
                let store =
                    table.map(|it| Store { extent: self.extent(layer, column), elastic, pores: it.pores[column] });
                let past = store.map_or(greater(*head, datum), |store| store.head_holding(datum));
                *head = if past.is_finite() { past } else { *head };
            }
        }
        heads.into_iter().map(|head| if head.is_finite() { head } else { 0.0 }).collect()
    }
}

#[multiversion(targets("x86_64+avx2"))]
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

#[multiversion(targets("x86_64+avx2"))]
fn mark_crossings(marks: &mut [u64], bit: u64, [from, to]: [&[f64]; 2], switches: &[f64]) -> u64 {
    let mut any = 0;
    for (((marks, &from), &to), &switch) in marks.iter_mut().zip(from).zip(to).zip(switches) {
        let mark = u64::from(crosses(switch, from, to)).wrapping_neg() & bit;
        (*marks, any) = (*marks | mark, any | mark);
    }
    any
}
