//! Keeping the heads of a column that can run dry above its *floor*, the level under which no water leaves it.
//!
//! The floors are a lower solution of the equations, so raising a head to its floor never takes it further from the answer.
//! Under its floor almost nothing holds a head, and each block that has the cell would leave it somewhere else.
//!
//! A coarse point in a column that has dried has lost its links. But on a tile's border it still gets its part of what two blocks differ
//! by, since the weights there cannot change. The tier above would move it by miles, so its owner *ties* it to where it is.

use std::ops::Range;

use freewheel_groundwater::{
    Packed,
    laws::{NEARLY_DRY, either, lesser},
    tile::Role,
};

use crate::hierarchy::layered::{
    Layered,
    cells::{Cells, NO_SLOT},
};

/// A tie is this part of the links that the point had when it was wet.
const TIE: f64 = 1e-2;
const BOTTOMLESS: f64 = f64::NEG_INFINITY;
/// So many numbers are unpacked at a time.
const AT_ONCE: usize = 1024;

/// Both are empty if no column can run dry.
#[derive(Default)]
pub(super) struct Floors {
    of_columns: Packed,
    /// For each coarse point: the value under which it is tied, and how hard.
    ties: Vec<(f64, f64)>,
}

impl Floors {
    /// `links` are those of each coarse point, or 0 if it is another block's.
    pub fn new(
        Layered { frame, cells: cells @ Cells { tile, b, first_slots, .. }, .. }: &Layered,
        links: &[f64],
    ) -> Self {
        if tile.supports.cell.is_empty() {
            return Self::default();
        }
        let mut of_columns = vec![f64::INFINITY; tile.columns.len()];
        let (mut room, count) = (Vec::new(), tile.columns.len());
        for (layer, b) in b.iter().enumerate() {
            let mut taken = vec![0.0; AT_ONCE];
            for (first, floors) in (0..).step_by(AT_ONCE).zip(of_columns.chunks_mut(AT_ONCE)) {
                let (some, roles) = (first..first + floors.len(), &tile.roles[layer * count + first..]);
                taken.fill(0.0);
                b.take_from(&mut taken, &some);
                let bottoms =
                    tile.table(layer).map_or(&[BOTTOMLESS; AT_ONCE][..], |it| it.bottom.read(some, &mut room));
                for (((floor, &bottom), &taken), &role) in floors.iter_mut().zip(bottoms).zip(&taken).zip(roles) {
                    // A confined cell's bottom is −∞, and what the right-hand side takes, it takes at any head.
                    let level = either(taken <= 0.0, bottom, BOTTOMLESS);
                    *floor = lesser(either(role >= Role::Linear as u8, level, f64::INFINITY), *floor);
                }
            }
        }
        let mut start = 0;
        let mut lower = |cell: u32, level: f64| {
            if !(start..start + count).contains(&(cell as usize)) {
                start = cell as usize / count * count;
            }
            of_columns[cell as usize - start] = lesser(level, of_columns[cell as usize - start]);
        };
        for (first, listed) in (0..).step_by(AT_ONCE).zip(tile.boundaries.cell.chunks(AT_ONCE)) {
            let stages = tile.boundaries.stage.read(first..first + listed.len(), &mut room);
            listed.iter().zip(stages).for_each(|(&cell, &stage)| lower(cell, stage));
        }
        tile.evapotranspiration.iter().for_each(|it| lower(it.cell, it.surface - it.depth));
        for (floor, &first) in of_columns.iter_mut().zip(first_slots) {
            *floor = if floor.is_finite() && first != NO_SLOT { *floor } else { BOTTOMLESS };
        }
        let tie = |((layer, column), links): ((usize, usize), &f64)| {
            let thickness = tile.table(layer).map_or(0.0, |table| table.thickness.at(column));
            (of_columns[column] + NEARLY_DRY * thickness, TIE * links)
        };
        Self { ties: cells.coarse_cells(frame).zip(links).map(tie).collect(), of_columns: of_columns.into() }
    }

    #[inline(always)]
    pub fn of(&self, column: usize) -> f64 {
        self.of_columns.get(column).unwrap_or(BOTTOMLESS)
    }

    /// Raises the heads of some columns, but for those on the ring.
    pub fn lift(&self, cells: &Cells, columns: impl Iterator<Item = usize>, x: &mut [f64]) {
        let floors = columns.map_while(|column| Some((column, self.of_columns.get(column)?)));
        for (column, floor) in floors.filter(|it| it.1.is_finite()) {
            for layer in 0..cells.tile.layers {
                let head = &mut x[cells.slot(layer, column)];
                if *head < floor
                    && cells.role(layer, column) == Role::Convertible
                    && !cells.shape.is_on_ring(cells.tile.columns.place(column))
                {
                    *head = floor;
                }
            }
        }
    }

    /// Those of some columns, if any can run dry.
    pub fn of_some<'a>(&'a self, columns: Range<usize>, room: &'a mut Vec<f64>) -> Option<&'a [f64]> {
        (!self.of_columns.is_empty()).then(|| self.of_columns.read(columns, room))
    }

    /// Adds to `low` those of some columns whose `heads` in a layer are under their `floors`.
    pub fn find_low(
        cells: &Cells,
        layer: usize,
        columns: Range<usize>,
        [heads, floors]: [&[f64]; 2],
        low: &mut Vec<usize>,
    ) {
        let roles = &cells.tile.roles[cells.tile.layer(layer)][columns.clone()];
        let are_low = || {
            let cells = heads.iter().zip(floors).zip(roles);
            cells.map(|((head, floor), &role)| (head < floor) & (role == Role::Convertible as u8))
        };
        if are_low().fold(false, |any, it| any | it) {
            low.extend(columns.zip(are_low()).filter(|it| it.1).map(|it| it.0));
        }
    }

    /// The coarse points that are dry at these values, each with its tie.
    pub fn tied_points(&self, values: &[f64]) -> impl Iterator<Item = (usize, f64)> {
        let points = self.ties.iter().zip(values).enumerate();
        points.filter_map(|(point, (&(dry_level, tie), &value))| (value < dry_level).then_some((point, tie)))
    }
}
