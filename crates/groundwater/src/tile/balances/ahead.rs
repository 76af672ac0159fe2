//! Fetches what the next layer of a band will read, a little at a time. A band's rows are too short for the processor to foresee.

use std::ops::Range;

use freewheel_numerics::prefetch;

use super::band::Band;

const LINE: usize = 64;

/// What is left to fetch of some arrays, each with how much to fetch at a time.
#[derive(Default)]
pub(super) struct Ahead<'a>(Vec<(&'a [u8], usize)>);

impl<'a> Ahead<'a> {
    /// For so many calls of [`fetch`](Self::fetch). The `vectors` are by point, and each layer fetches a share of the next band's.
    pub fn plan(&mut self, band: &Band<'a>, vectors: [&'a [f64]; 2], calls: usize) {
        let (tile, count) = (band.tile, band.tile.columns.len());
        let next_band = band.columns.end..count.min(band.columns.end + band.columns.len());
        let is_last = band.layer + 1 == tile.layers;
        let (layer, columns) = if is_last { (0, next_band) } else { (band.layer + 1, band.columns.clone()) };
        let cells = layer * count + columns.start..layer * count + columns.end;
        self.0.clear();
        let mut add = |bytes: &'a [u8]| self.0.push((bytes, bytes.len().div_ceil(calls * LINE) * LINE));
        [&tile.east, &tile.south, &tile.below].into_iter().for_each(|faces| add(faces.memory_of(&cells)));
        for stores in tile.storage.as_slice() {
            [&stores.elastic, &stores.datum].into_iter().for_each(|it| add(bytemuck::cast_slice(&it[cells.clone()])));
        }
        if let Some(table) = tile.table(layer) {
            let arrays = [&table.bottom, &table.thickness, &table.half_x, &table.half_y];
            arrays[..if tile.is_upstream { 2 } else { 4 }].iter().for_each(|it| add(it.memory_of(&columns)));
        }
        let Range { start, end } = band.own_points;
        let [from, to] =
            [band.layer, band.layer + 1].map(|layer| end + end.saturating_sub(start) * layer / tile.layers);
        vectors.into_iter().for_each(|it| add(bytemuck::cast_slice(&it[from.min(it.len())..to.min(it.len())])));
    }

    #[inline]
    pub fn fetch(&mut self) {
        for (bytes, share) in &mut self.0 {
            let (now, later) = bytes.split_at(bytes.len().min(*share));
            now.iter().step_by(LINE).for_each(|byte| prefetch(byte));
            *bytes = later;
        }
    }
}
