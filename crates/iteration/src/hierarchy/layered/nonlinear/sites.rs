//! Where the rows with terms lie in a frame. Rows that are alike are kept in groups, each of which is evaluated as one batch.

use std::collections::BTreeMap;

use freewheel_model::{
    Patch,
    kind::{Batch, FoldedRow, FoldedRows, LANES, Lanes, Terms},
};
use freewheel_numerics::grid::Shape;

use crate::hierarchy::layered::cells::Cells;

pub(super) const MOST_ENTRIES: usize = Batch::MOST_ENTRIES;
/// Stands for a face that a cell lacks. The slope there is always zero.
const NO_ENTRY: u8 = MOST_ENTRIES as u8;
const NONE: u32 = u32::MAX;

pub(in crate::hierarchy::layered) struct Sites {
    /// Folded.
    pub(super) terms: Terms,
    /// That of the diagonals.
    pub(super) sign: f64,
    /// Roughly in order of slot. The *site* in lane `l` of group `g` has the number `g * LANES + l`.
    pub(super) groups: Vec<Group>,
    /// Each group's rows in the patch.
    points: Vec<[u32; LANES]>,
    /// For each slot, its site's number if its row has terms.
    of_slots: Vec<u32>,
    /// How many slots a column has.
    pub(super) width: usize,
    pub(super) squares: usize,
}

/// Rows that are alike. The lanes beyond its `count` repeat the first.
#[derive(Clone, Default)]
#[repr(align(64))]
pub(super) struct Group {
    pub likeness: Likeness,
    pub count: u8,
    pub terms: [FoldedRow; LANES],
    /// The present run's right-hand side.
    pub b: Lanes,
    /// The slot of each entry's unknown. Those beyond the frame, which only the ring has, get the row's own.
    pub slots: [[u32; LANES]; MOST_ENTRIES],
    pub entries: [Lanes; MOST_ENTRIES],
    /// Each row's layer of its square of the coarsest level.
    pub squares: [u32; LANES],
}

/// What the rows of a group have in common.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Likeness {
    form: u32,
    /// How many entries a row has, and which is its own.
    pub length: u8,
    pub own: u8,
    /// The entries below, to the east and to the south.
    pub faces: [u8; 3],
    /// How many layers down the one below is.
    pub drop: u8,
    pub zone: Zone,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Zone {
    #[default]
    Inside,
    /// It has a face on the tile's border.
    Border,
    /// Its value is given, and only its conductances count.
    Ring,
}

impl Group {
    #[inline(always)]
    pub fn own_slots(&self) -> &[u32; LANES] {
        &self.slots[usize::from(self.likeness.own)]
    }

    /// The lanes that hold sites.
    #[inline(always)]
    pub fn lanes(&self) -> std::ops::Range<usize> {
        0..usize::from(self.count).min(LANES)
    }
}

impl Sites {
    /// `None` if the system is linear. The frame has so many columns, of `width` slots each.
    pub fn new(cells: &Cells, shape: &Shape, columns: usize, width: usize) -> Option<Self> {
        let (patch, grid) = (&*cells.patch, cells.grid);
        let terms = patch.terms.as_ref()?.folded();
        let folded = terms.folded_rows().expect("they have just been folded");
        let placed = || cells.placed().filter_map(|(point, slot)| Some((point, slot, folded.find(point)?)));
        let (ids, mut rows) = (patch.cells(), patch.cursor());

        // Rows are read in order of points, which is quick, and grouped in order of slots, as the frame's vectors are.
        let (mut of_slots, mut sorts) = (vec![NONE; columns * width], Sorts::default());
        for (point, slot, row) in placed() {
            let (down, across, _) = grid.cell(ids[point]);
            let usual = if shape.is_on_ring([down, across]) { Zone::Ring } else { Zone::Inside };
            let of_entries = Likeness::of((patch, ids), grid.layers, point, rows.row(point).0, usual);
            of_slots[slot] = sorts.number(Likeness { form: folded.form(row), ..of_entries });
        }
        let mut groups = sorts.group(&mut of_slots);
        let mut points = vec![[0; LANES]; groups.len()];

        let lines = shape.reach().map(|reach| reach.start() / shape.spacing..reach.end() / shape.spacing + 1);
        for (point, slot, row) in placed() {
            let ((down, across, layer), (neighbours, entries)) = (grid.cell(ids[point]), rows.row(point));
            let [first, second] =
                [(down, &lines[0]), (across, &lines[1])].map(|(at, lines)| at / shape.spacing - lines.start);
            let (number, lane) = (of_slots[slot] as usize / LANES, of_slots[slot] as usize % LANES);
            let group = &mut groups[number];
            let spare = if lane == 0 { group.lanes().end..LANES } else { 0..0 };
            for lane in [lane].into_iter().chain(spare) {
                (points[number][lane], group.terms[lane]) = (point as u32, row);
                group.squares[lane] = (first * lines[1].len() as u32 + second) * width as u32 + layer;
                for (at, (&j, &entry)) in neighbours.iter().zip(entries).enumerate() {
                    (group.slots[at][lane], group.entries[at][lane]) = (cells.slot_of(j).unwrap_or(slot as u32), entry);
                }
            }
        }
        let squares = lines[0].len() * lines[1].len() * width;
        Some(Self { terms, sign: cells.sign, groups, points, of_slots, width, squares })
    }

    /// `b` has a value for each stored row.
    pub(super) fn set_rhs(&mut self, b: &[f64]) {
        for (group, points) in self.groups.iter_mut().zip(&self.points) {
            group.b = points.map(|point| b[point as usize]);
        }
    }

    /// Those of all the sites. Some come more than once.
    pub(super) fn slots(&self) -> impl Iterator<Item = usize> {
        self.groups.iter().flat_map(Group::own_slots).map(|&slot| slot as usize)
    }

    pub(super) fn folded_rows(&self) -> FoldedRows<'_> {
        self.terms.folded_rows().expect("sites have folded terms")
    }

    pub(super) fn slots_of(&self, column: usize) -> std::ops::Range<usize> {
        column * self.width..(column + 1) * self.width
    }

    /// The number of the site in a slot.
    #[inline]
    pub(super) fn at(&self, slot: usize) -> Option<usize> {
        Some(self.of_slots[slot]).filter(|&site| site != NONE).map(|site| site as usize)
    }

    /// A site's group and lane.
    #[inline(always)]
    pub(super) fn get(&self, site: usize) -> (&Group, usize) {
        (&self.groups[site / LANES], site % LANES)
    }

    /// Adds the sites that lie above these, and puts each column's together, from the top down.
    ///
    /// A column's cells are tied far more to each other than to those beside them. One that is solved against another which a
    /// cycle has flung far away follows it there, however it was restrained itself.
    pub(super) fn by_columns(&self, sites: Vec<usize>) -> Vec<usize> {
        let slot = |&site: &usize| self.get(site).0.own_slots()[site % LANES] as usize;
        let column = |slot: usize| slot - slot % self.width..slot - slot % self.width + self.width;
        if !sites.iter().map(slot).any(|own| column(own).any(|slot| slot != own && self.at(slot).is_some())) {
            return sites;
        }
        let mut slots = Vec::from_iter(sites.iter().map(slot).flat_map(|slot| column(slot).start..=slot));
        slots.sort_unstable();
        slots.dedup();
        slots.into_iter().filter_map(|slot| self.at(slot)).collect()
    }

    /// Sets `x` to where the kind would have it start. A linear row starts where the last row with terms before it does.
    pub(super) fn start(&self, x: &mut [f64]) {
        let mut equations = self.equations();
        for (number, group) in self.groups.iter().enumerate() {
            for lane in group.lanes() {
                x[group.own_slots()[lane] as usize] = equations.single(number * LANES + lane).start();
            }
        }
        let mut last = (0..x.len()).find(|&slot| self.at(slot).is_some()).map_or(0.0, |slot| x[slot]);
        for (slot, x) in x.iter_mut().enumerate() {
            last = if self.at(slot).is_some() { *x } else { last };
            *x = last;
        }
    }
}

impl Likeness {
    /// Of a row with these `neighbours`, but for its form. It is in the `usual` zone unless it is on the border.
    #[inline]
    fn of((patch, ids): (&Patch, &[u64]), layers: u32, point: usize, neighbours: &[u32], usual: Zone) -> Self {
        let (own_rows, layers) = (patch.own_rows(), i64::from(layers));
        let is_on_border = neighbours.iter().any(|&j| ((j as usize) < own_rows) != (point < own_rows));
        let (length, zone) = (neighbours.len() as u8, if is_on_border { Zone::Border } else { usual });
        let mut likeness = Self { form: 0, length, own: 0, faces: [NO_ENTRY; 3], drop: 1, zone };
        for (entry, &j) in (0..).zip(neighbours) {
            match ids[j as usize].wrapping_sub(ids[point]) as i64 {
                0 => likeness.own = entry,
                step if step > layers => likeness.faces[2] = entry,
                step if step == layers => likeness.faces[1] = entry,
                step @ 1.. => (likeness.faces[0], likeness.drop) = (entry, step as u8),
                _ => {}
            }
        }
        likeness
    }
}

/// The different likenesses of a frame's rows, numbered, and how many rows have each.
#[derive(Default)]
struct Sorts {
    all: Vec<(Likeness, usize)>,
    numbers: BTreeMap<Likeness, u32>,
    latest: u32,
}

impl Sorts {
    #[inline]
    fn number(&mut self, likeness: Likeness) -> u32 {
        if self.all.get(self.latest as usize).is_none_or(|&(latest, _)| latest != likeness) {
            self.latest = *self.numbers.entry(likeness).or_insert_with(|| {
                self.all.push((likeness, 0));
                self.all.len() as u32 - 1
            });
        }
        self.all[self.latest as usize].1 += 1;
        self.latest
    }

    /// Turns each slot's sort into its site's number. The groups' rows are yet to be filled in.
    fn group(self, of_slots: &mut [u32]) -> Vec<Group> {
        let mut groups = Vec::<Group>::with_capacity(self.all.iter().map(|(_, rows)| rows.div_ceil(LANES)).sum());
        let mut next_sites = vec![0; self.all.len()];
        for of_slot in of_slots.iter_mut().filter(|sort| **sort != NONE) {
            let (next, (likeness, _)) = (&mut next_sites[*of_slot as usize], self.all[*of_slot as usize]);
            if *next % LANES == 0 {
                *next = groups.len() * LANES;
                groups.push(Group { likeness, ..Group::default() });
            }
            groups[*next / LANES].count += 1;
            (*of_slot, *next) = (*next as u32, *next + 1);
        }
        groups
    }
}
