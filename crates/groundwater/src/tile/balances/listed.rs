//! The items that one of a tile's lists has for the cells of a batch, each at its cell's place.

use freewheel_numerics::prefetch;

use super::{BATCH, Batched, band::Selection, places};
use crate::{Packed, terms::Term, tile::runs::count_while};

/// With fewer cells than this, it is quicker to visit them one by one.
const FEW: u32 = 12;

/// Some places of a batch.
#[derive(Clone, Copy)]
pub(super) struct Presence {
    pub flags: Batched<bool>,
    pub bits: u128,
}

/// Each cell's first item, or each cell's second, and so on. Where it has none, the fields mean nothing.
#[derive(Clone, Copy)]
pub(super) struct Round<const FIELDS: usize> {
    pub presence: Presence,
    pub fields: [Batched<f64>; FIELDS],
}

pub(super) struct Listed<'a, const FIELDS: usize> {
    cells: &'a [u32],
    fields: [&'a Packed; FIELDS],
    /// For each layer that has been read, the first item that has not.
    next: Vec<Option<usize>>,
    rooms: [Vec<f64>; FIELDS],
    /// The first `count` are those of the batch.
    rounds: Vec<Round<FIELDS>>,
    count: usize,
}

/// Which terms are visited, and how.
#[derive(Clone, Copy)]
pub(super) enum Visit {
    /// Every place, whether it has one or not, unless few do. The compiler can then take several at a time.
    InLanes,
    /// Only those at these places.
    OneByOne(u128),
}

impl Presence {
    pub const NONE: Self = Self { flags: Batched::of(false), bits: 0 };

    #[inline(always)]
    pub fn visit(&self, how: Visit, term: impl Fn(usize) -> Term, visit: &mut impl FnMut(usize, bool, Term)) {
        let bits = match how {
            Visit::InLanes if self.bits.count_ones() >= FEW => {
                for at in 0..BATCH {
                    visit(at, self.flags[at], term(at));
                }
                return;
            }
            Visit::InLanes => self.bits,
            Visit::OneByOne(bits) => self.bits & bits,
        };
        for at in places(bits) {
            visit(at, true, term(at));
        }
    }
}

impl<'a, const FIELDS: usize> Listed<'a, FIELDS> {
    pub fn new(cells: &'a [u32], fields: [&'a Packed; FIELDS], layers: usize) -> Self {
        let rooms = [const { Vec::new() }; FIELDS];
        Self { cells, fields, next: vec![None; layers], rooms, rounds: Vec::new(), count: 0 }
    }

    #[inline(always)]
    pub fn rounds(&self) -> &[Round<FIELDS>] {
        &self.rounds[..self.count]
    }

    /// The batches of a layer must come in order.
    #[inline(always)]
    pub fn read(&mut self, layer: usize, batch: &Selection) {
        let (cells, first) = (self.cells, batch.cells.start);
        let before =
            |from: usize, end: usize| from + count_while(cells.len() - from, |k| (cells[from + k] as usize) < end);
        let start = before(self.next[layer].unwrap_or(0), first);
        let end = before(start, batch.cells.end);
        (self.next[layer], self.count) = (Some(end), 0);
        if start < end {
            self.spread(start, &cells[start..end], batch);
        }
    }

    #[inline(never)]
    fn spread(&mut self, start: usize, cells: &[u32], batch: &Selection) {
        let (mut rooms, items) = (self.rooms.iter_mut(), start..start + cells.len());
        let values = self.fields.map(|it| &it.read(items.clone(), rooms.next().expect("each has one"))[..cells.len()]);
        // The next batch has about as many items.
        let next = items.end..items.end + items.len();
        let ahead = self.fields.iter().map(|field| field.memory_of(&next));
        let listed = bytemuck::cast_slice(&self.cells[next.start..next.end.min(self.cells.len())]);
        ahead.chain([listed]).for_each(|bytes| bytes.iter().step_by(64).for_each(|byte| prefetch(byte)));
        let (first_cell, places) = (batch.cells.start, batch.places);
        let (mut last, mut depth, mut rounds) = (u32::MAX, 0, &mut self.rounds[..0]);
        for (item, &cell) in cells.iter().enumerate() {
            (last, depth) = (cell, std::hint::select_unpredictable(cell == last, depth + 1, 0));
            if depth >= rounds.len() {
                if depth == self.rounds.len() {
                    self.rounds.push(Round { presence: Presence::NONE, fields: [Batched::of(1.0); FIELDS] });
                }
                rounds = &mut self.rounds[..=depth];
                rounds[depth].presence = Presence::NONE;
            }
            // The item of a cell that is in no batch lands beyond the last place.
            let (round, at) = (&mut rounds[depth], usize::from(places[cell as usize - first_cell]).min(BATCH));
            round.presence.flags.0[at] = true;
            for (field, values) in round.fields.iter_mut().zip(values) {
                field.0[at] = values[item];
            }
        }
        rounds.iter_mut().for_each(|round| round.presence.bits = round.presence.flags.bits());
        self.count = rounds.len();
    }

    #[inline(always)]
    pub fn visit(&self, how: Visit, term: impl Fn([f64; FIELDS]) -> Term, visit: &mut impl FnMut(usize, bool, Term)) {
        for Round { presence, fields } in self.rounds() {
            presence.visit(
                how,
                #[inline(always)]
                |at| {
                    let mut values = [0.0; FIELDS];
                    (0..FIELDS).for_each(|field| values[field] = fields[field][at]);
                    term(values)
                },
                visit,
            );
        }
    }
}
