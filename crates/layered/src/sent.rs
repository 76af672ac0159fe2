//! Values that a client has sent for a variable, in place of the store's. This is how a coupled model's stresses get in.
//!
//! Each block has a *sheet* with those in its window. A job's [change](crate::Change) names the sheets by their hashes.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use freewheel_model::{BlockId, Hash, Layout, Result, Slab, Tile};
use freewheel_numerics::{ArrayReader, ArrayWriter};
use serde::{Deserialize, Serialize};

use crate::{
    invalid,
    store::{Field, wide},
    variables::axes_of,
};

const MAGIC: [u8; 8] = *b"FWSHEETS";
/// The last is the fastest. A sheet has one place along each that its variable lacks.
const AXES: [&str; 4] = ["layer", "y", "x", "well"];

/// The amount of a change.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Sent {
    /// In order of block. One in whose window nothing is set has none. The wells' one sheet counts as the first block's.
    pub sent: Vec<(BlockId, Hash)>,
    /// Those of the blocks that are being made.
    #[serde(skip)]
    pub sheets: Option<Arc<[Sheet]>>,
}

/// A box of values, which are NaN where the store's stay.
#[derive(Clone, Debug, PartialEq)]
pub struct Sheet {
    ranges: [Range<u64>; 4],
    values: Slab<f64>,
}

fn length(range: &Range<u64>) -> usize {
    range.end.saturating_sub(range.start) as usize
}

fn is_of_wells(variable: &str) -> bool {
    axes_of(variable).contains(&"well")
}

impl Sheet {
    /// Each block's, from a variable's values in a window by layer, row and column, or from those of all wells.
    pub fn cut(layout: &Layout, variable: &str, window: &Tile, values: &[f64]) -> Result<Vec<(BlockId, Self)>> {
        if is_of_wells(variable) {
            let ranges = [0..1, 0..1, 0..1, 0..values.len() as u64];
            let sheet = || (BlockId(0), Self { ranges, values: values.to_vec().into() });
            return Ok(Vec::from_iter(values.iter().any(|it| !it.is_nan()).then(sheet)));
        }
        let grid = layout.grid.ok_or_else(|| invalid!("this model is not a grid"))?;
        let layers = if axes_of(variable).contains(&"layer") { grid.layers as usize } else { 1 };
        let area = window.area() as usize;
        if values.len() != layers * area {
            return Err(invalid!("{variable} needs {} values, and not {}", layers * area, values.len()));
        }
        let of_block = |block| {
            let part = grid.around(layout.tile(block)?.1, layout.overlap + 1).intersection(window);
            (part.area() > 0).then_some(())?;
            let line = |layer: usize, row| {
                &values[layer * area + window.index(row, part.columns.start)..][..part.columns.len()]
            };
            let has_any = |&layer: &usize| part.rows.clone().any(|row| line(layer, row).iter().any(|it| !it.is_nan()));
            let (highest, lowest) = ((0..layers).find(has_any)?, (0..layers).rfind(has_any)?);
            let mut own = Vec::with_capacity((lowest + 1 - highest) * part.area() as usize);
            for layer in highest..=lowest {
                part.rows.clone().for_each(|row| own.extend_from_slice(line(layer, row)));
            }
            let ranges = [highest as u64..lowest as u64 + 1, wide(&part.rows), wide(&part.columns), 0..1];
            Some((block, Self { ranges, values: own.into() }))
        };
        Ok(layout.block_ids().filter_map(of_block).collect())
    }

    pub fn encode(&self) -> Bytes {
        let (ends, mut arrays) = (self.ranges.clone().map(|it| [it.start, it.end]), ArrayWriter::default());
        arrays.push(ends.as_flattened()).push(&self.values);
        arrays.after(MAGIC)
    }

    pub fn decode(bytes: Bytes) -> Result<Self> {
        let read = || {
            let mut arrays = bytes.starts_with(&MAGIC).then(|| ArrayReader(bytes.slice(MAGIC.len()..)))?;
            let (ends, values) = (arrays.take::<u64>().filter(|it| it.len() == 8)?, arrays.take::<f64>()?);
            let ranges: [_; 4] = std::array::from_fn(|axis| ends[2 * axis]..ends[2 * axis + 1]);
            let count = ranges.iter().try_fold(1_usize, |count, range| count.checked_mul(length(range)))?;
            (count == values.len()).then_some(Self { ranges, values })
        };
        read().ok_or_else(|| invalid!("the values that were sent are damaged"))
    }

    /// Copies what it has within the `wanted` ranges to an array over those. That is made when it is first needed.
    fn paint(&self, wanted: &[Range<u64>; 4], canvas: &mut Vec<f64>) {
        let part: [_; 4] = std::array::from_fn(|axis| {
            wanted[axis].start.max(self.ranges[axis].start)..wanted[axis].end.min(self.ranges[axis].end)
        });
        if part.iter().any(Range::is_empty) {
            return;
        }
        canvas.resize(wanted.iter().map(length).product(), f64::NAN);
        let place = |within: &[Range<u64>; 4], at: [u64; 4]| {
            within.iter().zip(at).fold(0, |place, (range, at)| place * length(range) + (at - range.start) as usize)
        };
        let [layers, rows, columns, wells] = part;
        // Whole lines lie together, since no variable has both columns and wells.
        let run = if [wanted, &self.ranges].iter().all(|it| it[3] == wells) { length(&columns) } else { 1 };
        let run = run * length(&wells);
        for first in layers.flat_map(|layer| rows.clone().map(move |row| [layer, row, columns.start, wells.start])) {
            canvas[place(wanted, first)..][..run].copy_from_slice(&self.values[place(&self.ranges, first)..][..run]);
        }
    }
}

impl Sent {
    /// The sheets of a variable that the making of some blocks reads.
    pub fn needed(&self, variable: &str, is_made: impl Fn(BlockId) -> bool) -> Vec<(BlockId, Hash)> {
        self.sent.iter().copied().filter(|&(block, _)| is_of_wells(variable) || is_made(block)).collect()
    }

    /// What is set in a window that is read along these axes, and elsewhere NaN. `None` if nothing is.
    pub(crate) fn read<const N: usize>(
        &self,
        variable: &str,
        axes: &[(&str, Range<u64>); N],
    ) -> Result<Option<Field<N>>> {
        let gone = || invalid!("this needs the {variable} that was sent with the job, which is not kept");
        let sheets = self.sheets.as_ref().ok_or_else(gone)?;
        let (mut wanted, mut strides, mut stride) = ([0..1, 0..1, 0..1, 0..1], [0; N], 1);
        for (name, range) in AXES.iter().zip(&mut wanted).rev().filter(|(name, _)| axes_of(variable).contains(name)) {
            let axis = axes.iter().position(|(read, _)| read == name).ok_or_else(gone)?;
            (*range, strides[axis]) = (axes[axis].1.clone(), stride);
            stride *= length(range);
        }
        let mut canvas = Vec::new();
        sheets.iter().for_each(|sheet| sheet.paint(&wanted, &mut canvas));
        Ok((!canvas.is_empty()).then(|| Field::new(canvas, strides)))
    }
}
