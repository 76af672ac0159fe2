//! Giving a tile other rivers, drains, general heads or evapotranspiration, without the aquifer that it was assembled from.
//!
//! The outcome is bit for bit what [assembly](Tile::assemble) would give, or else there is none. A tile has forgotten the
//! conductivities that a new support needs, and which cell is to be named in a refusal is also left to assembly.

use std::iter::Peekable;

use super::{At, Boundary, Evapotranspiration, Ground, Role, Stores, Tile, assembly::NO_FLOOR};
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
        let (count, is_replaced) = (self.columns.len(), |it: u8| replaced.iter().any(|&other| other as u8 == it));
        let replaces_evapotranspiration = replaced.contains(&Exchange::Evapotranspiration);
        let (footings, mut is_covered) = (self.footings(), vec![false; count]);
        let (mut old_leaks, mut old_boundaries) = (self.leaks.iter().peekable(), self.boundaries.iter().peekable());
        let mut old_evapotranspiration = self.evapotranspiration.iter().peekable();
        let mut boundaries = Vec::with_capacity(self.boundaries.cell.len() + ground.count_boundaries() / 8);
        let (mut leaks, mut evapotranspiration, mut new_roles) = (Vec::new(), Vec::new(), Vec::new());
        let mut own = Records::default();
        for layer in 0..self.layers {
            for (column, [row, x]) in self.columns.places().enumerate() {
                let (cell, at) = (layer * count + column, [row, x, layer as u32]);
                let mut role = self.role(cell);
                if matches!(role, Role::Inactive | Role::Halo) {
                    continue;
                }
                let (mut is_changed, mut was_held) = (false, false);
                own.boundaries.clear();
                let mut meet_old = |it: Boundary| {
                    was_held |= it.holds();
                    if is_replaced(it.exchange) { is_changed = true } else { own.boundaries.push(it) }
                };
                take(&mut old_leaks, |it| it.cell as usize == cell).for_each(&mut meet_old);
                take(&mut old_boundaries, |it| it.cell as usize == cell).for_each(meet_old);
                own.evapotranspiration = old_evapotranspiration.next_if(|it| it.cell as usize == cell);
                is_changed |= own.evapotranspiration.take_if(|_| replaces_evapotranspiration).is_some();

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
                if is_changed {
                    own.boundaries.sort_by_key(|it| it.exchange);
                    let settled = self.settle(cell, &own, was_held)?;
                    if std::mem::replace(&mut role, settled) != settled {
                        let needs_datum = role == Role::Confined && self.storage.is_some();
                        new_roles.push((cell, role, if needs_datum { initial_head(at)? } else { 0.0 }));
                    }
                }
                let list = if role == Role::Linear { &mut leaks } else { &mut boundaries };
                own.boundaries.iter().for_each(|&it| list.push(it));
                evapotranspiration.extend(own.evapotranspiration);
            }
        }
        let (leaks, boundaries, evapotranspiration) = (leaks.into(), boundaries.into(), evapotranspiration.into());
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

#[inline(always)]
fn take<I: Iterator>(records: &mut Peekable<I>, fits: impl Fn(&I::Item) -> bool) -> impl Iterator<Item = I::Item> {
    std::iter::from_fn(move || records.next_if(&fits))
}
