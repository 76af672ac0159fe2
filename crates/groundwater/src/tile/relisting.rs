//! Giving a tile other rivers, drains, general heads or evapotranspiration, without the aquifer that it was assembled from.
//!
//! The outcome is bit for bit what [assembly](Tile::assemble) would give, or else there is none. A tile has forgotten the
//! conductivities that a new support needs, and which cell is to be named in a refusal is also left to assembly.

use std::ops::Range;

use super::{At, Boundary, Evapotranspiration, Ground, Role, Stores, Tile, assembly::NO_FLOOR, lists::Splice};
use crate::{Exchange, Formulation, Stress, ground::highest_support};

/// No sum of a cell's conductances overflows if each is under this.
const LARGEST: f64 = 1e300;

/// What a column's supports, which lie under all its outlets, allow.
#[derive(Clone, Copy)]
struct Footing {
    /// An outlet that draws down below this would lower one.
    level: f64,
    /// Whether one has been lowered, by an outlet that may now have risen or gone.
    is_lowered: bool,
}

/// The records of one cell.
#[derive(Default)]
struct Records {
    boundaries: Vec<Boundary>,
    evapotranspiration: Option<Evapotranspiration>,
}

impl Tile {
    /// With the `ground`'s stresses in place of all those of the `replaced` exchanges. It must have no others, and is asked only for
    /// those and for its widths. `initial_head` is asked about a cell with storage that gets its first boundary with a floor.
    pub fn relisted(
        &self,
        ground: &impl Ground,
        replaced: &[Exchange],
        initial_head: impl Fn(At) -> Option<f64>,
    ) -> Option<Self> {
        let (count, mask) = (self.columns.len(), replaced.iter().fold(0_u32, |mask, &it| mask | 1 << it as u8));
        let is_replaced = |exchange: u8| mask >> exchange & 1 == 1;
        let replaces_evapotranspiration = is_replaced(Exchange::Evapotranspiration as u8);
        let (footings, mut is_covered, roles) = (self.footings(), vec![false; count], &*self.roles);
        let mut cursors = [&self.leaks.cell, &self.boundaries.cell, &self.evapotranspiration.cell].map(|it| (&**it, 0));
        let exchanges = [&*self.leaks.exchange, &*self.boundaries.exchange];
        let (mut leaks, mut boundaries, mut evapotranspiration) = (Splice::new(), Splice::new(), Splice::new());
        let (mut own, mut new_roles) = (Records::default(), Vec::new());
        for (layer, row) in (0..self.layers).flat_map(|layer| self.columns.rows().map(move |row| (layer, row))) {
            let columns = self.columns.of_row(row);
            for (column, &x) in columns.clone().zip(&self.columns.x[columns]) {
                let (cell, at) = (layer * count + column, [row, x, layer as u32]);
                let role = Role::of(roles[cell]);
                if matches!(role, Role::Inactive | Role::Halo) {
                    continue;
                }
                let [of_leaks, of_boundaries, of_evapotranspiration] = cursors.each_mut().map(|it| advance(it, cell));
                let mut is_changed = exchanges[0][of_leaks.clone()].iter().any(|&it| is_replaced(it))
                    || exchanges[1][of_boundaries.clone()].iter().any(|&it| is_replaced(it))
                    || replaces_evapotranspiration && !of_evapotranspiration.is_empty();

                let footing = footings.get(column).copied().unwrap_or(Footing::NONE);
                let (is_surface, mut is_sound) = (!std::mem::replace(&mut is_covered[column], true), true);
                ground.stresses(at, is_surface, |stress, system| {
                    is_sound &= stress.draws_down_to() >= footing.level;
                    if role != Role::Fixed {
                        is_changed = true;
                        is_sound &= self.record(ground, at, cell, stress, system, &mut own).is_some();
                    }
                });
                // What a fixed head had before is in no list.
                (is_sound && !(footing.is_lowered && (is_changed || role == Role::Fixed))).then_some(())?;
                if !is_changed {
                    continue;
                }

                let old = of_leaks.clone().map(|it| self.leaks.get(it));
                let mut was_held = false;
                for it in old.chain(of_boundaries.clone().map(|it| self.boundaries.get(it))) {
                    was_held |= it.holds();
                    own.boundaries.extend(Some(it).filter(|it| !is_replaced(it.exchange)));
                }
                own.boundaries.sort_by_key(|it| it.exchange);
                if replaces_evapotranspiration {
                    evapotranspiration.replace(of_evapotranspiration, own.evapotranspiration.as_slice());
                } else {
                    own.evapotranspiration = of_evapotranspiration.last().map(|it| self.evapotranspiration.get(it));
                }
                let settled = self.settle(cell, &own, was_held)?;
                if settled != role {
                    let needs_datum = settled == Role::Confined && self.storage.is_some();
                    new_roles.push((cell, settled, if needs_datum { initial_head(at)? } else { 0.0 }));
                }
                let (linear, others) =
                    own.boundaries.split_at(if settled == Role::Linear { own.boundaries.len() } else { 0 });
                leaks.replace(of_leaks, linear);
                boundaries.replace(of_boundaries, others);
                own.boundaries.clear();
                own.evapotranspiration = None;
            }
        }
        let (leaks, boundaries) = (self.leaks.spliced(&leaks), self.boundaries.spliced(&boundaries));
        let evapotranspiration = self.evapotranspiration.spliced(&evapotranspiration);
        Some(Self { leaks, boundaries, evapotranspiration, ..self.clone() }.with_roles(&new_roles))
    }

    /// Whether each cell that has an equation is held by its storage or is a fixed head, whatever its boundaries.
    pub fn is_held_by_storage(&self) -> bool {
        let Some(Stores { elastic, .. }) = &self.storage else { return false };
        (0..self.layers).all(|layer| {
            let (cells, pores) = (self.layer(layer), self.table(layer).map_or(&[][..], |table| &table.pores));
            self.roles[cells.clone()].iter().zip(&elastic[cells]).enumerate().all(|(column, (&role, &elastic))| {
                role <= Role::Fixed as u8 || elastic > 0.0 || pores.get(column).is_some_and(|&it| it > 0.0)
            })
        })
    }

    /// By column. There are none if it has no supports.
    fn footings(&self) -> Vec<Footing> {
        let formulation = if self.is_upstream { Formulation::Newton } else { Formulation::Standard };
        let mut footings = vec![Footing::NONE; if self.supports.cell.is_empty() { 0 } else { self.columns.len() }];
        for support in self.supports.iter() {
            let [layer, column] = self.locate(support.cell as usize);
            let table = self.table(layer).expect("a support is under a water table");
            let highest = highest_support(table.bottom.at(column), table.thickness.at(column), formulation);
            footings[column].level = footings[column].level.max(highest);
            footings[column].is_lowered |= support.level != highest;
        }
        footings
    }

    /// Adds a stress to its cell's records, unless assembly would refuse it or knows more.
    #[inline(always)]
    fn record(
        &self,
        ground: &impl Ground,
        at: At,
        index: usize,
        stress: Stress,
        system: u16,
        own: &mut Records,
    ) -> Option<()> {
        stress.check().ok()?;
        if let Some(boundary) = Boundary::of(index as u32, stress, system) {
            own.boundaries.push(boundary);
            return (boundary.conductance < LARGEST).then_some(());
        }
        let Stress::Evapotranspiration { rate, depth, .. } = stress else { return None };
        if rate != 0.0 {
            let thickness = || Some(self.table(at[2] as usize)?.thickness.at(index % self.columns.len()));
            let [height, width] = ground.widths([at[0], at[1]]);
            let record = Evapotranspiration::of(
                index as u32,
                stress,
                if depth == 0.0 { thickness()? } else { 0.0 },
                height * width,
            );
            own.evapotranspiration = Some(record.filter(|it| it.rate.max(it.rate / it.depth) < LARGEST)?);
        }
        Some(())
    }

    /// The role of a cell with these records, unless it would gain or lose its support, or its last link.
    #[inline(always)]
    fn settle(&self, cell: usize, own: &Records, was_held: bool) -> Option<Role> {
        let role = Some(self.role(cell)).filter(|role| role.is_free())?;
        (own.boundaries.iter().any(|it| it.conductance > 0.0) || self.is_joined(cell)).then_some(())?;
        if role == Role::Convertible {
            let is_held = own.boundaries.iter().any(|it| it.holds());
            return (is_held == was_held || self.below.at(cell) != 0.0).then_some(role);
        }
        let has_terms = own.evapotranspiration.is_some()
            || own.boundaries.iter().any(|it| it.floor != NO_FLOOR)
            || role == Role::Confined && self.is_beside_a_water_table(cell);
        Some(if has_terms { Role::Confined } else { Role::Linear })
    }

    /// The columns beside a cell to which it has an open face.
    fn open_sides(&self, cell: usize) -> impl Iterator<Item = usize> {
        let [layer, column] = self.locate(cell);
        let [row, x] = self.columns.place(column);
        let sides = [[row.wrapping_sub(1), x], [row, x.wrapping_sub(1)], [row, x + 1], [row + 1, x]];
        sides.into_iter().zip([&self.south, &self.east, &self.east, &self.south]).filter_map(move |(place, faces)| {
            self.columns.at(place).filter(|&other| faces.at(self.layer(layer).start + column.min(other)) != 0.0)
        })
    }

    /// Whether anything but its boundaries holds a cell.
    fn is_joined(&self, cell: usize) -> bool {
        let [layer, column] = self.locate(cell);
        let above =
            (0..layer).rev().map(|it| self.layer(it).start + column).find(|&it| self.role(it) != Role::Inactive);
        let stores = self.reservoir(layer, column).map(|it| it.elastic + it.water_table.map_or(0.0, |it| it.1));
        stores > Some(0.0)
            || [Some(cell), above].into_iter().flatten().any(|it| self.below.at(it) != 0.0)
            || self.fixed_faces.cell.binary_search(&(cell as u32)).is_ok()
            || self.open_sides(cell).next().is_some()
    }

    fn is_beside_a_water_table(&self, cell: usize) -> bool {
        self.table(self.locate(cell)[0]).is_some_and(|table| {
            self.fixed_faces.cell.binary_search(&(cell as u32)).is_ok()
                || self.open_sides(cell).any(|other| table.bottom.at(other).is_finite())
        })
    }

    /// Each cell comes with its role and its [datum](Stores::datum).
    fn with_roles(mut self, changed: &[(usize, Role, f64)]) -> Self {
        if !changed.is_empty() {
            let mut roles = self.roles.to_vec();
            changed.iter().for_each(|&(cell, role, _)| roles[cell] = role as u8);
            self.roles = roles.into();
            if let Some(stores) = &mut self.storage {
                let mut data = stores.datum.to_vec();
                changed.iter().for_each(|&(cell, _, datum)| data[cell] = datum);
                stores.datum = data.into();
            }
        }
        self
    }
}

impl Footing {
    const NONE: Self = Self { level: f64::NEG_INFINITY, is_lowered: false };
}

/// The places of a cell's records in a list, whose earlier cells have all been passed.
#[inline(always)]
fn advance((cells, place): &mut (&[u32], usize), cell: usize) -> Range<usize> {
    let start = *place;
    while cells.get(*place) == Some(&(cell as u32)) {
        *place += 1;
    }
    start..*place
}
