//! Where the rows with terms lie in a frame, and their evaluation at the frame's `x`.

use std::{ops::Range, sync::Arc};

use freewheel_model::{
    Equation, Patch,
    kind::{Kind, Row, TermsCursor},
};
use freewheel_numerics::grid::{Cell, Shape};

use crate::hierarchy::layered::cells::{Cells, passage};

/// A cell of a grid has six neighbours at most.
const MOST_ENTRIES: usize = 7;
/// Stands for a face that a cell lacks. The slope there is always zero.
const NO_ENTRY: u8 = MOST_ENTRIES as u8;
const NONE: u32 = u32::MAX;

/// A row with terms.
pub(super) struct Site {
    point: u32,
    /// The slot of each entry's unknown. Those beyond the frame, which only the ring has, get the row's own.
    slots: [u32; MOST_ENTRIES],
    entries: [f64; MOST_ENTRIES],
    length: u8,
    /// Its layer of its square of the coarsest level.
    pub square: u32,
    own: u8,
    /// The entries below, to the east and to the south.
    faces: [u8; 3],
    /// How many layers down the one below is.
    drop: u8,
    pub zone: Zone,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Zone {
    Inside,
    /// It has a face on the tile's border.
    Border,
    /// Its value is given, and only its conductances count.
    Ring,
}

pub(in crate::hierarchy::layered) struct Sites {
    patch: Arc<Patch>,
    /// That of the diagonals.
    sign: f64,
    pub(super) all: Vec<Site>,
    /// For each slot, its place in `all` if its row has terms.
    of_slots: Vec<u32>,
    width: usize,
    pub(super) squares: usize,
}

/// The sites' equations. Borrowing their numbers once costs much less than doing so for each row.
pub(super) struct Equations<'a> {
    kind: &'static dyn Kind,
    sign: f64,
    terms: TermsCursor<'a>,
    b: &'a [f64],
}

/// A row's slopes, as conductances.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Slopes {
    pub ground: f32,
    /// Below, to the east and to the south.
    faces: [f32; 3],
    /// To all its neighbours.
    pub links: f32,
}

impl Slopes {
    /// How hard the ground holds the cell's surroundings, which is no harder than its links allow.
    #[inline]
    pub fn hold(self) -> f32 {
        self.ground * (self.links / (self.ground + self.links).max(f32::MIN_POSITIVE))
    }
}

impl Site {
    pub fn slot(&self) -> usize {
        self.slots[usize::from(self.own)] as usize
    }

    fn entries(&self) -> &[f64] {
        &self.entries[..self.length.into()]
    }

    #[inline(always)]
    fn unknowns(&self, x: &[f64]) -> [f64; MOST_ENTRIES] {
        let mut near = [0.0; MOST_ENTRIES];
        near.iter_mut().zip(&self.slots).for_each(|(near, &slot)| *near = x[slot as usize]);
        near
    }
}

impl Sites {
    /// `None` if the system is linear. The frame has so many columns, of `width` slots each.
    pub fn new(cells: &Cells, shape: &Shape, columns: usize, width: usize) -> Option<Self> {
        let (patch, grid) = (&cells.patch, cells.grid);
        patch.terms.as_ref()?;
        let lines = shape.reach().map(|reach| reach.start() / shape.spacing..reach.end() / shape.spacing + 1);
        let (ids, own_rows, layers) = (&**patch.cells(), patch.own_rows(), i64::from(grid.layers));
        let (mut all, mut of_slots) = (Vec::new(), vec![NONE; columns * width]);
        let mut equations = patch.equations();
        for (point, slot) in cells.placed().filter(|&(point, _)| patch.has_terms(point)) {
            let Equation { columns: neighbours, nonlinear: Some((_, row)), .. } = equations.at(point) else { continue };
            let (down, across, layer) = grid.cell(ids[point]);
            let (entries, length) =
                (std::array::from_fn(|at| *row.entries.get(at).unwrap_or(&0.0)), neighbours.len() as u8);
            let [first, second] =
                [(down, &lines[0]), (across, &lines[1])].map(|(at, lines)| at / shape.spacing - lines.start);
            let zone = match neighbours.iter().any(|&j| ((j as usize) < own_rows) != (point < own_rows)) {
                true => Zone::Border,
                false if shape.is_on_ring([down, across]) => Zone::Ring,
                false => Zone::Inside,
            };
            let square = (first * lines[1].len() as u32 + second) * width as u32 + layer;
            let (slots, faces) = ([slot as u32; MOST_ENTRIES], [NO_ENTRY; 3]);
            let mut site =
                Site { point: point as u32, slots, entries, length, square, own: row.own as u8, faces, drop: 1, zone };
            for (entry, &j) in neighbours.iter().enumerate() {
                site.slots[entry] = cells.slot_of(j).unwrap_or(slot as u32);
                match ids[j as usize].wrapping_sub(ids[point]) as i64 {
                    step if step > layers => site.faces[2] = entry as u8,
                    step if step == layers => site.faces[1] = entry as u8,
                    step @ 1.. => (site.faces[0], site.drop) = (entry as u8, step as u8),
                    _ => {}
                }
            }
            of_slots[slot] = all.len() as u32;
            all.push(site);
        }
        all.shrink_to_fit();
        let squares = lines[0].len() * lines[1].len() * width;
        Some(Self { patch: Arc::clone(patch), sign: cells.sign, all, of_slots, width, squares })
    }

    pub(super) fn equations<'a>(&'a self, b: &'a [f64]) -> Equations<'a> {
        let terms = self.patch.terms.as_ref().expect("the system is nonlinear");
        Equations { kind: terms.kind, sign: self.sign, terms: terms.cursor(), b }
    }

    pub(super) fn at(&self, slot: usize) -> Option<usize> {
        Some(self.of_slots[slot]).filter(|&k| k != NONE).map(|k| k as usize)
    }

    /// Sets `x` to where the kind would have it start. A linear row starts where the last row with terms before it does.
    pub(super) fn start(&self, x: &mut [f64]) {
        let mut equations = self.equations(&[]);
        let mut start = |slot| self.at(slot).map(|k| equations.kind.start(equations.row(&self.all[k])));
        let mut last = (0..x.len()).find_map(&mut start).unwrap_or(0.0);
        for (slot, x) in x.iter_mut().enumerate() {
            last = start(slot).unwrap_or(last);
            *x = last;
        }
    }

    /// The cells that stand for a row in the frame: its own, and any that its water passes through on the way down.
    pub(super) fn cells(&self, site: &Site, slopes: Slopes, cells: &mut Vec<(usize, Cell)>) {
        let (Slopes { ground, faces: [below, east, south], .. }, slot) = (slopes, site.slot());
        let mut cell = Cell { ground, east, south, ..Cell::default() };
        for (slot, below) in
            (slot..(slot + 1).next_multiple_of(self.width)).zip(passage(below.into(), site.drop.into()))
        {
            cells.push((slot, Cell { below, ..std::mem::take(&mut cell) }));
        }
    }
}

impl Equations<'_> {
    #[inline(always)]
    fn row<'a>(&'a mut self, site: &'a Site) -> Row<'a> {
        Row { entries: site.entries(), own: site.own.into(), terms: self.terms.of(site.point as usize) }
    }

    /// Slopes that no network could have count as zero.
    #[inline(always)]
    fn conductances(&self, site: &Site, slopes: [f64; MOST_ENTRIES + 1]) -> Slopes {
        let conductance = |slope: f64| ((self.sign * slope) as f32).max(0.0);
        let (ground, [below, east, south]) = (slopes.iter().sum::<f64>(), site.faces);
        let face = |entry: u8| conductance(-slopes[usize::from(entry)]);
        let links = conductance(slopes[usize::from(site.own)] - ground);
        Slopes { ground: conductance(ground), faces: [face(below), face(east), face(south)], links }
    }

    /// The slopes that a frame is set up with: the row's stored entries, less its ground.
    pub fn at_set_up(&self, site: &Site) -> Slopes {
        let (entries, mut slopes) = (site.entries(), [0.0; MOST_ENTRIES + 1]);
        slopes[..entries.len()].copy_from_slice(entries);
        Slopes { ground: 0.0, ..self.conductances(site, slopes) }
    }

    /// A row's residual and its slopes, with the frame's sign.
    #[inline(always)]
    pub fn linearise(&mut self, site: &Site, x: &[f64]) -> (f32, Slopes) {
        let (kind, row, mut slopes) = (self.kind, self.row(site), [0.0; MOST_ENTRIES + 1]);
        let entries = row.entries.len();
        let value = kind.linearise(row, &site.unknowns(x)[..entries], &mut slopes[..entries]);
        ((self.sign * (self.b[site.point as usize] - value)) as f32, self.conductances(site, slopes))
    }

    /// The value that suits a row better, if its neighbours stay.
    pub fn relax(&mut self, site: &Site, x: &[f64]) -> f64 {
        let (kind, b, row, mut room) = (self.kind, self.b[site.point as usize], self.row(site), [0.0; MOST_ENTRIES]);
        let entries = row.entries.len();
        kind.relax(row, b, &site.unknowns(x)[..entries], &mut room[..entries]).0
    }

    pub fn is_in_doubt(&mut self, site: &Site, x: &[f64]) -> bool {
        let (kind, row) = (self.kind, self.row(site));
        kind.trial_for_higher_root(row, &site.unknowns(x)[..row.entries.len()]).is_some()
    }

    /// A value from which relaxing would take the row to a higher root, if it has one.
    pub fn under_higher_root(&mut self, site: &Site, x: &[f64]) -> Option<f64> {
        let (kind, b, row, mut near) = (self.kind, self.b[site.point as usize], self.row(site), site.unknowns(x));
        let near = &mut near[..row.entries.len()];
        near[row.own] = kind.trial_for_higher_root(row, near).filter(|&trial| trial > near[row.own])?;
        (kind.value(row, near).value() < b).then_some(near[row.own])
    }

    pub fn restrain(&mut self, site: &Site, from: f64, to: f64) -> f64 {
        self.kind.restrain(self.row(site), from, to)
    }

    pub fn leeway(&mut self, site: &Site, x: f64) -> Range<f64> {
        self.kind.leeway(self.row(site), x)
    }

    /// The slots that a row involves, and by how much a linear row there falls short when this one's unknown rises by 1.
    pub fn couplings<'a>(&'a self, site: &'a Site) -> impl Iterator<Item = (usize, f64)> {
        site.slots.iter().zip(site.entries()).map(|(&slot, entry)| (slot as usize, self.sign * entry))
    }
}
