//! Single cells, for solving those that a step by their slopes has taken too far: the *strays*.

use std::ops::Range;

use multiversion::multiversion;

use super::{
    Window, cut,
    faces::or_linear,
    lists::{List, Lists, to_fixed_head},
};
use crate::{
    Tile,
    laws::{
        self, Boundary, Evapotranspiration, Extent, Loss, NEARLY_DRY, SEALED, Side, Store, Support, greater, lesser,
    },
    tile::{NO_COLUMN, Role, WaterTable, Withdrawals},
};

/// Conductances are in proportion to a wet thickness, which may change by this part of itself before the cell has strayed.
const DRIFT: f64 = 0.1;
/// A stray is relaxed until its step crosses no switch, but no more than so many times.
const MOST_STEPS: usize = 12;
const CONFINED: Extent = Extent { bottom: f64::NEG_INFINITY, thickness: 1.0 };

pub struct Singles<'a> {
    lists: Lists<'a>,
    beside: &'a [[u32; 4]],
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

/// One cell's equation, with its neighbours' heads held.
pub struct Single<'a> {
    tile: &'a Tile,
    wells: &'a [f64],
    pub extent: Extent,
    /// The conductance to the nearest active cell above and beneath, and its head.
    upright: [[f64; 2]; 2],
    /// For each of the four sides: the full conductance, the two halves, a barrier, and the head, bottom and thickness beyond.
    sides: [[f64; 4]; 7],
    /// Elastic, pores and the datum.
    store: Option<[f64; 3]>,
    /// Conductances, stages and floors.
    boundaries: [&'a [f64]; 3],
    weakest_link: f64,
    ramps: Range<usize>,
    supports: Range<usize>,
    fixed_faces: Range<usize>,
}

impl<'a> Singles<'a> {
    pub fn new(tile: &'a Tile, beside: &'a [[u32; 4]], window: &'a Window, withdrawals: &'a Withdrawals) -> Self {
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

    /// Marks the cells in some columns of a layer that stray in moving between two heads. `marks` come as false.
    pub fn mark_strays(&mut self, layer: usize, columns: Range<usize>, [from, to]: [&[f64]; 2], marks: &mut [bool]) {
        let (tile, cells) = (self.lists.tile, super::shifted(&columns, layer * self.beside.len()));
        if let Some(Table { bottom, thickness, .. }) = self.tables[layer] {
            let (bottom, thickness) = (&bottom[columns.clone()], &thickness[columns]);
            mark_drifts(marks, [from, to, bottom, thickness], tile.storage.is_some());
            for (_, k) in self.lists.placed(List::Withdrawals, layer, &cells) {
                marks[k] |= crosses(bottom[k] + NEARLY_DRY * thickness[k], from[k], to[k]);
            }
        }
        let mut mark = |k: usize, switch: f64| marks[k] |= crosses(switch, from[k], to[k]);
        self.lists.placed(List::Boundaries, layer, &cells).for_each(|(at, k)| mark(k, self.boundaries[2][at]));
        let (levels, ramps) = (&*tile.supports.level, &tile.evapotranspiration);
        self.lists.placed(List::Supports, layer, &cells).for_each(|(at, k)| mark(k, levels[at].next_up()));
        let (surfaces, depths) = (&*ramps.surface, &*ramps.depth);
        for (at, k) in self.lists.placed(List::Evapotranspiration, layer, &cells) {
            mark(k, surfaces[at]);
            mark(k, surfaces[at] - depths[at]);
        }
    }

    /// Where a cell's head should go, when slopes taken at `from` would send it `to`.
    #[inline]
    pub fn restrain(&mut self, layer: usize, column: usize, from: f64, to: f64) -> f64 {
        let (extent, cell) = (self.extent(layer, column), layer * self.beside.len() + column);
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
        let (tile, count, [east, south, below]) = (self.lists.tile, self.beside.len(), self.faces);
        let (first, cell, table) = (layer * count, layer * count + column, self.tables[layer].as_ref());
        let is_active = |layer: &usize| self.roles[layer * count + column] != Role::Inactive as u8;
        let above = (0..layer).rfind(is_active).map_or([0.0; 2], |it| [below[it * count + column], head(it, column)]);
        let beneath = (layer + 1..tile.layers).find(is_active).map_or([0.0; 2], |it| [below[cell], head(it, column)]);
        let mut sides = [[0.0; 4], [1.0; 4], [1.0; 4], [0.0; 4], [0.0; 4], [CONFINED.bottom; 4], [1.0; 4]];
        for (side, &other) in self.beside[column].iter().enumerate().filter(|&(_, &other)| other != NO_COLUMN) {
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
        let (tile, cells) = (self.lists.tile, super::shifted(&columns, layer * self.beside.len()));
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

impl Single<'_> {
    /// The same, had the cells above and beneath risen by so much.
    pub fn loss_after(&self, head: f64, rises: [f64; 2]) -> f64 {
        self.loss(head).rate - (self.upright[0][0] * rises[0] + self.upright[1][0] * rises[1])
    }

    pub fn loss(&self, head: f64) -> Loss {
        let (tile, extent, own) = (self.tile, self.extent, Side::new(self.extent, head));
        let mut sum = through_sides(&self.sides, own, tile.is_upstream);
        self.upright.iter().for_each(|&[conductance, other]| sum += laws::linear(conductance, [head, other]).into());
        match self.store {
            Some([elastic, pores, datum]) if extent.bottom.is_finite() => {
                let held = Store { extent, elastic, pores }.loss(head);
                sum += Loss { rate: held.rate - datum, ..held };
            }
            Some([elastic, _, datum]) => sum += laws::linear(elastic, [head, datum]).into(),
            None => {}
        }
        let [conductances, stages, floors] = self.boundaries;
        for ((&conductance, &stage), &floor) in conductances.iter().zip(stages).zip(floors) {
            sum += Boundary { conductance, stage, floor }.loss(head, self.weakest_link);
        }
        self.ramps.clone().for_each(|at| sum += ramp(tile, at).loss(head));
        for at in self.supports.clone() {
            sum += Support { conductance: tile.supports.conductance[at], level: tile.supports.level[at] }
                .loss(extent, head);
        }
        self.fixed_faces.clone().for_each(|at| sum += to_fixed_head(tile, at, own));
        self.wells.iter().for_each(|&rate| sum += laws::well(rate, extent, head));
        sum
    }

    /// Newton's method from a head, until the cell loses about `b`. A step across a kink may overshoot, and then swing to and fro
    /// for ever, so each stays between the heads that are known to be too low and too high.
    pub fn solve(&self, mut head: f64, b: f64) -> f64 {
        // Each is a head and its residual.
        let (mut low, mut high) = ([f64::NEG_INFINITY, 0.0], [f64::INFINITY, 0.0]);
        for step in 0..MOST_STEPS {
            let loss = self.loss(head);
            let residual = b - loss.rate;
            *if residual > 0.0 { &mut low } else { &mut high } = [head, residual];
            // The inflow to a well that takes nearly all that can reach it hardly grows as its head falls. Slopes cannot say that.
            let by_derivative =
                (!self.wells.is_empty()).then(|| self.restrain(head, head + residual / loss.derivative));
            let to = by_derivative.filter(|to| to.is_finite());
            let to = match to.unwrap_or_else(|| self.restrain(head, head + residual / loss.slope)) {
                to if to == head || !to.is_finite() => break,
                to if low[0] < to && to < high[0] => to,
                // The secant alone can creep, so every other step halves the bracket.
                _ => low[0] + (high[0] - low[0]) * if step % 2 == 1 { low[1] / (low[1] - high[1]) } else { 0.5 },
            };
            if !to.is_finite() || !self.strays(std::mem::replace(&mut head, to), to) {
                break;
            }
        }
        head
    }

    pub fn restrain(&self, from: f64, to: f64) -> f64 {
        let to = self.ramps.clone().fold(to, |to, at| ramp(self.tile, at).restrain(from, to));
        self.extent.restrain(from, to, || !self.supports.is_empty())
    }

    fn strays(&self, from: f64, to: f64) -> bool {
        let (Extent { bottom, thickness }, crosses) = (self.extent, |switch| crosses(switch, from, to));
        drifts(self.extent, from, to, self.store.is_some())
            || self.boundaries[2].iter().any(|&floor| crosses(floor))
            || !self.wells.is_empty() && crosses(bottom + NEARLY_DRY * thickness)
            || self.supports.clone().any(|at| crosses(self.tile.supports.level[at].next_up()))
            || self
                .ramps
                .clone()
                .map(|at| ramp(self.tile, at))
                .any(|it| crosses(it.surface) || crosses(it.surface - it.depth))
    }
}

/// The four sides fill four lanes.
#[multiversion(targets("x86_64+avx2"))]
fn through_sides(
    [full, near, far, wall, heads, bottom, thickness]: &[[f64; 4]; 7],
    own: Side,
    is_upstream: bool,
) -> Loss {
    let (mut found, mut is_plain) = ([[0.0; 4]; 3], true);
    macro_rules! by {
        (|$k:ident, $sides:ident| $law:expr) => {
            for $k in 0..4 {
                let $sides = [own, Side::new(Extent { bottom: bottom[$k], thickness: thickness[$k] }, heads[$k])];
                let loss = Loss::from(or_linear($law, full[$k], $sides));
                (found[0][$k], found[1][$k], found[2][$k]) = (loss.rate, loss.slope, loss.derivative);
                is_plain &= (wall[$k] == 0.0) & !laws::may_be_capped($sides);
            }
        };
    }
    if is_upstream {
        by!(|k, sides| laws::upstream(full[k], sides));
    } else {
        by!(|k, sides| laws::uncapped([near[k], far[k]], 0.0, sides));
    }
    if !is_upstream && !is_plain {
        by!(|k, sides| laws::standard([near[k], far[k]], wall[k], sides));
        let _ = is_plain;
    }
    let [rate, slope, derivative] = found.map(|[north, west, east, south]| (north + west) + (east + south));
    Loss { rate, slope, derivative }
}

#[inline(always)]
fn ramp(tile: &Tile, at: usize) -> Evapotranspiration {
    let ramps = &tile.evapotranspiration;
    Evapotranspiration { rate: ramps.rate[at], surface: ramps.surface[at], depth: ramps.depth[at] }
}

#[inline(always)]
fn crosses(switch: f64, from: f64, to: f64) -> bool {
    (from < switch) != (to < switch)
}

/// Whether a move changes a cell's wet thickness much, or what it stores for each unit of head.
#[inline(always)]
fn drifts(Extent { bottom, thickness }: Extent, from: f64, to: f64, stores: bool) -> bool {
    let (height, next, dry) = (from - bottom, to - bottom, SEALED * thickness);
    let is_thinner = next < (1.0 - DRIFT) * lesser(height, thickness);
    let is_thicker = (height < thickness) & (next > (1.0 + DRIFT) * height);
    let turns = crosses(dry, height, next) | (stores & (crosses(0.0, height, next) | crosses(thickness, height, next)));
    turns | ((height >= dry) & (is_thinner | is_thicker))
}

#[multiversion(targets("x86_64+avx2"))]
fn mark_drifts(marks: &mut [bool], given: [&[f64]; 4], stores: bool) {
    let [from, to, bottom, thickness] = cut(given, marks.len());
    for (k, mark) in marks.iter_mut().enumerate() {
        *mark = drifts(Extent { bottom: bottom[k], thickness: thickness[k] }, from[k], to[k], stores);
    }
}
