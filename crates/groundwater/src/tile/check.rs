//! Everything that a stored tile promises, checked, so that its kernels and its [rows](super::Rows) are the same equations.

use std::cell::LazyCell;

use super::{NO_COLUMN, Role, Tile, WaterTable, Withdrawals};
use crate::{Exchange, Packed, terms::Term};

type Verdict = Result<(), &'static str>;

fn ensure(holds: bool, flaw: &'static str) -> Verdict {
    holds.then_some(()).ok_or(flaw)
}

/// Never stops early, so that it vectorises.
#[inline(always)]
fn all<T: Copy>(numbers: &[T], holds: impl Fn(T) -> bool) -> bool {
    numbers.iter().fold(true, |all, &number| all & holds(number))
}

#[inline(always)]
fn is_amount(number: f64) -> bool {
    (0.0..f64::INFINITY).contains(&number)
}

impl Tile {
    /// `within[k]` points lie at distance `k` or less from the block, and those at the last distance are the halo. Returns the
    /// columns in order of their points.
    pub fn check(&self, within: &[u32]) -> Result<Vec<u32>, &'static str> {
        let (columns, cells) = (&self.columns, self.cells());
        let are_rows = columns.starts.first() == Some(&0)
            && columns.starts.is_sorted()
            && columns.starts.last() == Some(&(columns.len() as u32))
            && columns.first_row.checked_add(columns.starts.len() as u32).is_some()
            && columns.rows().all(|row| columns.x[columns.of_row(row)].is_sorted_by(|a, b| a < b));
        ensure(are_rows && columns.first_points.len() == columns.len(), "its columns are miscounted")?;
        let lengths = [self.roles.len(), self.east.len(), self.south.len(), self.below.len()];
        ensure(lengths == [cells; 4] && (1..1 << 31).contains(&cells), "its cells are miscounted")?;
        ensure(all(&self.roles, |role| role <= Role::Convertible as u8), "a cell has no known role")?;
        let (order, distances) = self.check_points(within)?;
        let beside = columns.beside();
        let is_near = |(sides, &own): (&[u32; 4], &u8)| {
            sides.iter().all(|&other| distances.get(other as usize).is_none_or(|&theirs| theirs <= own + 1))
        };
        ensure(beside.iter().zip(&distances).all(is_near), "a row's columns are out of reach")?;
        self.check_faces(&beside)?;
        self.check_tables(&beside)?;
        self.check_lists().map(|()| order)
    }

    /// The same, of one that has the active cells of a tile that is `known` to be sound. What they share is not read again.
    pub fn check_against(&self, known: &Self) -> Verdict {
        let faces = [(&self.east, &known.east), (&self.south, &known.south), (&self.below, &known.below)];
        ensure(faces.iter().all(|(own, _)| own.len() == self.cells()), "its cells are miscounted")?;
        ensure(all(&self.roles, |role| role <= Role::Convertible as u8), "a cell has no known role")?;
        let (has_its_roles, beside) = (self.roles == known.roles, LazyCell::new(|| self.columns.beside()));
        if !has_its_roles || !faces.iter().all(|(own, known)| own.is(known)) {
            self.check_faces(&beside)?;
        }
        if !has_its_roles || self.tables != known.tables || self.storage != known.storage {
            self.check_tables(&beside)?;
        }
        self.check_lists()
    }

    /// The same order, of one that was just [assembled](Self::assemble) and so needs no check.
    pub fn order(&self, within: &[u32]) -> Result<Vec<u32>, &'static str> {
        Ok(self.check_points(within)?.0)
    }

    /// Also returns each column's distance.
    fn check_points(&self, within: &[u32]) -> Result<(Vec<u32>, Vec<u8>), &'static str> {
        const MISCOUNTED: &str = "its points are miscounted";
        let (count, roles) = (self.columns.len(), &*self.roles);
        let (mut depths, mut halos) = (vec![0_u32; count], vec![0_u32; count]);
        for layer in roles.chunks(count) {
            for ((depth, halo), &role) in depths.iter_mut().zip(&mut halos).zip(layer) {
                *depth += u32::from(role != Role::Inactive as u8);
                *halo += u32::from(role == Role::Halo as u8);
            }
        }
        ensure(within.is_sorted() && within[0] > 0 && within.len() < 255, MISCOUNTED)?;
        // Within each distance the points go on from column to column.
        let mut next = Vec::from_iter([0].into_iter().chain(within.iter().copied()).take(within.len()));
        let (mut shells, mut distances) = (vec![Vec::new(); within.len()], Vec::with_capacity(count));
        for (((column, &first), depth), halo) in (0..).zip(&*self.columns.first_points).zip(depths).zip(halos) {
            let distance = if first < within[0] { 0 } else { within.partition_point(|&end| end <= first) };
            let is_halo = distance + 1 == within.len();
            ensure(next.get(distance) == Some(&first) && depth > 0 && halo == depth * u32::from(is_halo), MISCOUNTED)?;
            next[distance] = first.saturating_add(depth);
            shells[distance].push(column);
            distances.push(distance as u8);
        }
        ensure(next == within, MISCOUNTED).map(|()| (shells.concat(), distances))
    }

    fn check_faces(&self, beside: &[[u32; 4]]) -> Verdict {
        let (count, roles) = (beside.len(), &*self.roles);
        ensure(
            [&self.east, &self.south, &self.below].into_iter().all(|it| it.all(is_amount)),
            "a conductance is negative or not finite",
        )?;
        let is_open = |role: u8| (role == Role::Halo as u8) | (role >= Role::Linear as u8);
        // For each column, whether its cell can be joined, and whether the one across a face can.
        let [mut here, mut across, mut beneath] = [(); 3].map(|()| vec![false; count]);
        let (sides, mut is_sound) = ([2, 3].map(|side| Vec::from_iter(beside.iter().map(|it| it[side]))), true);
        let mut room = Vec::new();
        for cells in (0..self.layers).rev().map(|layer| self.layer(layer)) {
            here.iter_mut().zip(&roles[cells.clone()]).for_each(|(here, &role)| *here = is_open(role));
            let mut join = |faces: &Packed, across: &[bool]| {
                let ends = here.iter().zip(across).zip(faces.read(cells.clone(), &mut room));
                is_sound &= ends.fold(true, |all, ((&here, &across), &face)| all & ((face == 0.0) | (here & across)));
            };
            for (faces, side) in [&self.east, &self.south].into_iter().zip(&sides) {
                across.iter_mut().zip(side).for_each(|(it, &other)| *it = here.get(other as usize) == Some(&true));
                join(faces, &across);
            }
            join(&self.below, &beneath);
            for ((beneath, &here), &role) in beneath.iter_mut().zip(&here).zip(&roles[cells]) {
                *beneath = here | (*beneath & (role == Role::Inactive as u8));
            }
        }
        ensure(is_sound, "a face leads to no free cell")
    }

    fn check_tables(&self, beside: &[[u32; 4]]) -> Verdict {
        const MISFIT: &str = "a water table does not fit its cells";
        let (count, is_transient) = (beside.len(), self.storage.is_some());
        ensure(
            self.tables.is_sorted_by(|a, b| a.layer < b.layer) && self.tables.iter().all(|it| it.layer < self.layers),
            MISFIT,
        )?;
        for layer in 0..self.layers {
            let (first, roles) = (self.layer(layer).start, &self.roles[self.layer(layer)]);
            let Some(WaterTable { bottom, thickness, half_x, half_y, wall_east, wall_south, pores, .. }) =
                self.table(layer)
            else {
                ensure(all(roles, |role| role != Role::Convertible as u8), MISFIT)?;
                continue;
            };
            let is_whole = [bottom, thickness, half_x, half_y].iter().all(|it| it.len() == count)
                && [wall_east, wall_south].iter().all(|it| [0, count].contains(&it.len()))
                && pores.len() == if is_transient { count } else { 0 };
            let is_physical = bottom.all(|it| it < f64::INFINITY)
                && [thickness, half_x, half_y].iter().all(|it| it.all(|it| is_amount(it) & (it > 0.0)))
                && [wall_east, wall_south, pores].iter().all(|it| all(it, is_amount));
            ensure(is_whole && is_physical, MISFIT)?;
            let bottom = &*bottom.whole();
            let has_table_beside = |column: usize| {
                let sides = beside[column].into_iter().zip([&self.south, &self.east, &self.east, &self.south]);
                sides.filter(|it| it.0 != NO_COLUMN).any(|(other, faces)| {
                    bottom[other as usize].is_finite() && faces.at(first + column.min(other as usize)) != 0.0
                })
            };
            let fits = |(column, &role): (usize, &u8)| {
                (role < Role::Linear as u8 || bottom[column].is_finite() == (role == Role::Convertible as u8))
                    && (role != Role::Linear as u8 || !has_table_beside(column))
            };
            ensure(roles.iter().enumerate().all(fits), MISFIT)?;
        }
        let Some(stores) = &self.storage else { return Ok(()) };
        let is_sound = [stores.elastic.len(), stores.datum.len()] == [self.cells(); 2]
            && all(&stores.elastic, is_amount)
            && all(&stores.datum, f64::is_finite)
            && stores.datum.iter().zip(&*self.roles).all(|(&datum, &role)| datum == 0.0 || role != Role::Linear as u8);
        ensure(is_sound, "its storage does not fit its cells")
    }

    /// Whether a list's cells are in order, and have such roles.
    fn has_cells(&self, cells: &[u32], fits: impl Fn(Role) -> bool) -> bool {
        cells.is_sorted()
            && cells.last().is_none_or(|&last| (last as usize) < self.cells())
            && cells.iter().all(|&cell| fits(self.role(cell as usize)))
    }

    fn check_lists(&self) -> Verdict {
        let Self { held, leaks, boundaries, evapotranspiration, supports, fixed_faces, .. } = self;
        let is_held = |role| matches!(role, Role::Fixed | Role::Isolated);
        let held_cells =
            self.roles.iter().filter(|&&role| (role == Role::Fixed as u8) | (role == Role::Isolated as u8));
        let are_placed = self.has_cells(&held.cell, is_held)
            && held.cell.is_sorted_by(|a, b| a < b)
            && held.cell.len() == held_cells.count()
            && self.has_cells(&leaks.cell, |role| role == Role::Linear)
            && [&boundaries.cell, &evapotranspiration.cell, &supports.cell, &fixed_faces.cell]
                .iter()
                .all(|cells| self.has_cells(cells, Role::has_terms))
            && supports
                .cell
                .iter()
                .chain(&*fixed_faces.cell)
                .all(|&cell| self.table(cell as usize / self.columns.len()).is_some());
        ensure(are_placed, "a boundary is not in a cell that can have it")?;
        let are_physical = held.iter().all(|it| it.weight.is_normal() && it.head.is_finite())
            && leaks.floor.all(|floor| floor == f64::NEG_INFINITY)
            && leaks
                .iter()
                .chain(boundaries.iter())
                .all(|it| it.term().is_physical() && Exchange::of(it.exchange).is_some())
            && evapotranspiration.iter().all(|it| it.term().is_physical())
            && supports.iter().all(|it| it.term().is_physical())
            && fixed_faces.iter().all(|it| {
                it.head.is_finite() && [false, true].map(|rule| it.term(rule)).into_iter().all(Term::is_physical)
            });
        ensure(are_physical, "a boundary has a value that is negative or not finite, or a floor above its stage")
    }

    pub fn check_withdrawals(&self, withdrawals: &Withdrawals) -> Verdict {
        let is_sound = self.has_cells(&withdrawals.cell, |role| role == Role::Convertible)
            && withdrawals.iter().all(|it| it.term().is_physical() && Exchange::of(it.exchange).is_some());
        ensure(is_sound, "a withdrawal is not a rate from a water table")
    }
}
