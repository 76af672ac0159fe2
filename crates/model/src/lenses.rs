//! Telling from a few windows of a grid whether its ground is full of lenses.
//!
//! Multigrid on a grid keeps a whole column of cells for each body that its coarse lines miss. Where such bodies are
//! everywhere it would find that out in its set-up and give up, so those models go straight to the algebraic hierarchy.
//! This is only advice: a wrong answer costs time, and nothing else.

use crate::{Grid, Result, Tile};

/// So many windows along each side, of this many places each way.
const WINDOWS: u32 = 3;
const SIDE: u32 = 40;
/// A face between two cells of one layer is *sharp* if one conducts this many times better than the other.
const SHARP: f64 = 1e3;
/// Frames keep whole columns, so what counts is the part of the faces between places that are sharp in any layer. It is a
/// fifth among thin channels, where frames are still the quicker, and a third among lenses, where they are not.
const MOST_SHARP_FACES: f64 = 0.28;

/// A few windows that are spread over a grid.
pub fn sample(grid: Grid) -> impl Iterator<Item = Tile> {
    let stretch = |length: u32, k: u32| {
        let first = length.saturating_sub(SIDE) / (WINDOWS + 1) * (k + 1);
        first..length.min(first + SIDE)
    };
    (0..WINDOWS * WINDOWS)
        .map(move |k| Tile { rows: stretch(grid.rows, k / WINDOWS), columns: stretch(grid.columns, k % WINDOWS) })
}

/// `read` gives the conductivity of each cell of a window, or anything in proportion, in order of row number. An inactive
/// cell may have 0 or NaN. A grid that is smaller than the windows together is too small to judge, or to matter.
pub fn has_lenses(grid: Grid, mut read: impl FnMut(&Tile) -> Result<Vec<f64>>) -> Result<bool> {
    if grid.rows.min(grid.columns) < WINDOWS * SIDE {
        return Ok(false);
    }
    let (mut faces, mut sharp) = (0.0, 0.0);
    for window in sample(grid) {
        let cells = read(&window)?;
        let columns = Vec::from_iter(cells.chunks_exact(grid.layers as usize));
        let along_rows = columns.chunks_exact(SIDE as usize).flat_map(|row| row.iter().zip(&row[1..]));
        for (here, there) in along_rows.chain(columns.iter().zip(&columns[SIDE as usize..])) {
            let mut pairs = here.iter().zip(*there).filter(|&(&a, &b)| a > 0.0 && b > 0.0).peekable();
            faces += f64::from(pairs.peek().is_some());
            sharp += f64::from(pairs.any(|(&a, &b)| a.max(b) > SHARP * a.min(b)));
        }
    }
    Ok(sharp > MOST_SHARP_FACES * faces)
}
