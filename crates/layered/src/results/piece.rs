//! One block's part of a result in one window. It is what travels between workers.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use freewheel_model::{Grid, Slab, Tile};
use freewheel_numerics::{ArrayReader, ArrayWriter};
use serde::{Deserialize, Serialize};

use super::Variable;

const MAGIC: [u8; 8] = *b"fwpieces";

#[derive(Debug, Serialize, Deserialize)]
pub struct Piece {
    pub window: Tile,
    /// How many of the block's active cells lie there.
    pub cells: u64,
    pub(super) rasters: Vec<Raster>,
    /// What each well gives each of its cells.
    pub(super) taps: Vec<Tap>,
    pub(super) well_names: BTreeMap<u32, String>,
}

/// One variable over a window's cells, which come by layer, row and column.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Raster {
    pub variable: Variable,
    /// Of storage, 0 is the elastic part and 1 that of the pores.
    pub system: u16,
    /// The cell of each value, of which it may have several. If this is empty, every cell has one.
    #[serde(skip)]
    pub cells: Slab<u32>,
    #[serde(skip)]
    pub values: Slab<f64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Tap {
    pub cell: u32,
    pub well: u32,
    pub rate: f64,
}

/// What each well gives the aquifer, by its place along the dimension `well`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct WellFlows {
    pub rates: BTreeMap<u32, f64>,
    pub names: BTreeMap<u32, String>,
}

impl Piece {
    /// From some variables and their systems, with a value for each of these unknowns. Those outside the window are left out.
    pub fn of_cells<'a>(
        grid: Grid,
        window: &Tile,
        ids: &[u64],
        variables: impl IntoIterator<Item = (Variable, u16, &'a [f64])>,
    ) -> Self {
        let (area, mut cells) = (window.area() as usize, 0);
        let mut raster = |(variable, system, given): (Variable, u16, &[f64])| {
            let (layers, stride) = if variable.has_layers() { (grid.layers as usize, area) } else { (1, 0) };
            let (mut values, mut column, mut place) = (vec![variable.fill(); layers * area], 0..0, None);
            cells = 0;
            for (id, &value) in ids.iter().zip(given) {
                if !column.contains(id) {
                    let (row, x, _) = grid.cell(*id);
                    column = grid.top(row, x)..grid.top(row, x + 1);
                    place = window.contains(row, x).then(|| window.index(row, x));
                } else if stride == 0 {
                    // A column has the value of its highest cell.
                    cells += u64::from(place.is_some());
                    continue;
                }
                if let Some(place) = place {
                    (values[(id - column.start) as usize * stride + place], cells) = (value, cells + 1);
                }
            }
            Raster { variable, system, cells: Slab::default(), values: values.into() }
        };
        let rasters = variables.into_iter().map(&mut raster).collect();
        Self { window: window.clone(), cells, rasters, taps: Vec::new(), well_names: BTreeMap::new() }
    }

    /// Each that it has, with its system.
    pub fn variables(&self) -> impl Iterator<Item = (Variable, u16)> {
        self.rasters.iter().map(|raster| (raster.variable, raster.system))
    }

    /// A variable over so many layers of a `canvas` that holds these pieces: each of some systems in turn, or the sum of all.
    pub fn paint(
        pieces: &[Self],
        variable: Variable,
        systems: Option<Range<u16>>,
        canvas: &Tile,
        layers: u32,
    ) -> Vec<f64> {
        let (area, layers) = (canvas.area() as usize, if variable.has_layers() { layers as usize } else { 1 });
        let mut painted = vec![variable.fill(); systems.as_ref().map_or(1, Range::len) * layers * area];
        for (piece, raster) in pieces.iter().flat_map(|piece| piece.rasters.iter().map(move |raster| (piece, raster))) {
            let sheet = systems.clone().map_or(Some(0), |mut systems| systems.position(|it| it == raster.system));
            let Some(sheet) = sheet.filter(|_| raster.variable == variable) else { continue };
            let at = |cell| {
                let [row, column, layer] = piece.locate(cell);
                (sheet * layers + layer as usize) * area + canvas.index(row, column)
            };
            if raster.cells.is_empty() {
                let width = piece.window.columns.len().max(1);
                for (first, line) in (0..).step_by(width).zip(raster.values.chunks(width)) {
                    painted[at(first)..][..width].copy_from_slice(line);
                }
            }
            raster.cells.iter().zip(&*raster.values).for_each(|(&cell, value)| painted[at(cell)] += value);
        }
        painted
    }

    /// The row, the column and the layer of one of its cells, in the whole grid.
    #[inline]
    pub(super) fn locate(&self, cell: u32) -> [u32; 3] {
        let Tile { rows, columns } = &self.window;
        let (line, width, height) = (cell / columns.len() as u32, columns.len() as u32, rows.len() as u32);
        [rows.start + line % height, columns.start + cell % width, line / height]
    }

    pub fn encode(pieces: &[Self]) -> Bytes {
        let (header, mut arrays) = (postcard::to_stdvec(pieces).expect("they are plain data"), ArrayWriter::default());
        arrays.push(&header);
        for raster in pieces.iter().flat_map(|piece| &piece.rasters) {
            arrays.push(&raster.cells).push(&raster.values);
        }
        arrays.after(MAGIC)
    }

    pub fn decode(bytes: Bytes) -> Option<Vec<Self>> {
        let mut arrays = bytes.starts_with(&MAGIC).then(|| ArrayReader(bytes.slice(MAGIC.len()..)))?;
        let mut pieces: Vec<Self> = postcard::from_bytes(&arrays.take::<u8>()?).ok()?;
        for raster in pieces.iter_mut().flat_map(|piece| &mut piece.rasters) {
            (raster.cells, raster.values) = (arrays.take()?, arrays.take()?);
        }
        Some(pieces)
    }
}

impl WellFlows {
    pub fn of(pieces: &[Piece]) -> Self {
        let mut all = Self::default();
        for piece in pieces {
            piece.taps.iter().for_each(|tap| *all.rates.entry(tap.well).or_default() += tap.rate);
            all.names.extend(piece.well_names.clone());
        }
        all
    }

    /// A well lies in one column, and so in one piece.
    pub fn merge(&mut self, other: Self) {
        self.rates.extend(other.rates);
        self.names.extend(other.names);
    }

    /// Its rate for each well of a `table`.
    pub(crate) fn along(&self, table: &Self) -> Vec<f64> {
        table.rates.keys().map(|well| self.rates.get(well).copied().unwrap_or(0.0)).collect()
    }
}
