//! Noticing where the water on a tile's border does not come to rest.
//!
//! A cell's *stir* is the flow that its move in a sweep stands for, with that of any move which the local solves had to undo.

use freewheel_numerics::grid::Place;

use super::{
    super::{System, excerpt::Excerpt},
    Neighbour,
    stacks::round,
};

/// A spell has so many sweeps, and a round trip to the neighbours.
const SPELL: u32 = 3;
/// A neighbour that is at rest may be long in answering, so a spell ends after so many sweeps even without a round trip.
const LONGEST_SPELL: u32 = 60;
/// A stretch stalls if its stir is this part of the last spell's, and this part of the worst stretch's, and more than the block's own residual.
const SLOW: f64 = 0.3;
const LEAST_OF_WORST: f64 = 0.1;
/// A stir that wanders or goes round a cycle has good spells too. But it sets no record, and may go so many spells longer without one.
const WANDERINGS: u32 = 2;
/// On easy ground the tier above is more likely to be late than wrong, so a stall must last so many spells more.
const SPELLS_ON_EASY_GROUND: u32 = 3;
/// Under so many roundings, a stir is no trouble.
const FLOOR: f64 = 1e4;
/// The border is judged in stretches of 16 columns.
const SHIFT: u32 = 4;

struct Cell {
    place: Place,
    slot: usize,
    conductance: f64,
    bottom: f64,
    /// Whether the block across the border goes first in taking a body on.
    is_junior: bool,
    /// After the last sweep, and after this one's cycle.
    former: f64,
    cycled: f64,
    /// In this spell.
    stir: f64,
}

#[derive(Clone, Copy, Default)]
struct Stretch {
    /// In the last spell.
    stir: Option<f64>,
    /// The last stir that was a gain on all before it, and how many spells have passed since.
    record: Option<f64>,
    wanderings: u32,
    /// For how many spells running it has stalled, and how often that has been reported.
    stalls: u32,
    reports: u32,
}

pub(super) struct Watch {
    /// By stretches.
    cells: Vec<Cell>,
    stretches: Vec<Stretch>,
    sweeps: u32,
    has_been_answered: bool,
    is_suspicious: bool,
    /// The sum over the spell of the norms of the block's own residual.
    residual: f64,
}

fn stretch(cell: &Cell) -> Place {
    cell.place.map(|it| it >> SHIFT)
}

impl Watch {
    pub fn new(system: &System, neighbours: &[Neighbour], x: &[f64], excerpt: &mut Excerpt) -> Self {
        let (shape, mut found, mut cells) = (system.shape, Vec::new(), Vec::new());
        for (column, place) in system.tile.columns.places().enumerate().filter(|it| system.is_free[it.0]) {
            let outside = round(place).into_iter().filter(|&it| !shape.owns(it) && shape.owns(place));
            let across = outside.filter_map(|it| neighbours.iter().find(|other| other.shape.owns(it)));
            found.extend(across.map(|it| it.is_senior).max().map(|is_junior| (column as u32, place, is_junior)));
        }
        excerpt.copy_faces(system, &Vec::from_iter(found.iter().map(|it| it.0)));
        for (&(_, place, is_junior), column) in found.iter().zip(&excerpt.columns[1..]) {
            cells.extend(column.rows().map(|row| {
                let (slot, bottom) = (excerpt.slots[row] as usize, excerpt.bottoms[row]);
                let [east, south, _] = excerpt.conductances.each_ref().map(|it| it[row]);
                let former = x[slot].max(bottom);
                Cell { place, slot, conductance: east + south, bottom, is_junior, former, cycled: former, stir: 0.0 }
            }));
        }
        cells.sort_by_key(stretch);
        let stretches = vec![Stretch::default(); cells.chunk_by(|a, b| stretch(a) == stretch(b)).count()];
        Self { cells, stretches, sweeps: 0, has_been_answered: false, is_suspicious: false, residual: 0.0 }
    }

    pub fn note_cycle(&mut self, x: &[f64]) {
        self.cells.iter_mut().for_each(|cell| cell.cycled = x[cell.slot].max(cell.bottom));
    }

    /// Returns the sum of the squared stirs of the cells that `count`.
    pub fn note_sweep(&mut self, x: &[f64], residual_squared: f64, counts: impl Fn(usize) -> bool) -> f64 {
        let mut squared = 0.0;
        for cell in &mut self.cells {
            let head = x[cell.slot].max(cell.bottom);
            let moved = cell.conductance * (head - std::mem::replace(&mut cell.former, head)).abs();
            cell.stir += moved + cell.conductance * (head - cell.cycled).abs();
            squared += if counts(cell.slot) { moved * moved } else { 0.0 };
        }
        (self.sweeps, self.residual) = (self.sweeps + 1, self.residual + residual_squared.sqrt());
        squared
    }

    /// The sum of those of a move from `x` to some `heads`, which are in the order of their slots.
    pub fn squared_stirs(&self, x: &[f64], heads: &[(usize, f64)]) -> f64 {
        let stir = |cell: &Cell| {
            let head = heads[heads.binary_search_by_key(&cell.slot, |it| it.0).ok()?].1;
            Some(cell.conductance * (head.max(cell.bottom) - x[cell.slot].max(cell.bottom)))
        };
        self.cells.iter().filter_map(stir).map(|stir| stir * stir).sum()
    }

    /// Until the neighbours have answered, the same moves are made again and again on any ground. Trouble that soon passes costs no messages.
    pub fn awaits_round_trip(&self) -> bool {
        self.is_suspicious && !self.has_been_answered
    }

    pub fn note_round_trip(&mut self) {
        self.has_been_answered = true;
    }

    /// If a spell has ended, the places that have stalled, the worst first.
    pub fn judge(&mut self, is_on_hard_ground: bool) -> Option<Vec<Place>> {
        (self.sweeps >= if self.awaits_round_trip() { LONGEST_SPELL } else { SPELL }).then_some(())?;
        let (sweeps, residual) = (f64::from(std::mem::take(&mut self.sweeps)), std::mem::take(&mut self.residual));
        let by_stretches = || self.cells.chunk_by(|a, b| stretch(a) == stretch(b));
        let sum = |cells: &[Cell]| cells.iter().map(|cell| cell.stir).sum::<f64>();
        let least = (LEAST_OF_WORST * by_stretches().map(sum).fold(0.0, f64::max)).max(residual);
        let (patience, mut stalled) = (if is_on_hard_ground { 0 } else { SPELLS_ON_EASY_GROUND }, Vec::new());
        for (cells, it) in by_stretches().zip(&mut self.stretches) {
            let rounding = f64::EPSILON * cells.iter().map(|cell| cell.conductance * cell.former.abs()).sum::<f64>();
            let stir = sum(cells) / sweeps;
            let matters = stir > (least / sweeps).max(FLOOR * rounding);
            let is_slow = it.stir.replace(stir).is_some_and(|before| stir > SLOW * before);
            it.stalls = if is_slow && matters { it.stalls + 1 } else { 0 };
            let is_record = it.record.is_none_or(|record| stir < SLOW * record);
            (it.record, it.wanderings) = if is_record { (Some(stir), 0) } else { (it.record, it.wanderings + 1) };
            let worst = cells.iter().max_by(|a, b| a.stir.total_cmp(&b.stir)).expect("a stretch has cells");
            let borne = patience + it.reports + u32::from(worst.is_junior);
            if it.stalls > borne || matters && it.wanderings > borne + WANDERINGS {
                *it = Stretch { stir: it.stir, reports: it.reports + 1, ..Stretch::default() };
                stalled.push((stir, worst.place));
            }
        }
        self.cells.iter_mut().for_each(|cell| cell.stir = 0.0);
        (self.is_suspicious, self.has_been_answered) = (true, false);
        stalled.sort_by(|a, b| b.0.total_cmp(&a.0));
        Some(stalled.into_iter().map(|it| it.1).collect())
    }
}
