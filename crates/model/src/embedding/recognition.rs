//! Finding the grid in a matrix whose inactive cells were removed, and whose other cells kept their order.
//!
//! The couplings' [directions] fix each row's place on the map, relative to the rows that it is
//! connected with. Rows that are connected sideways form a *sheet*, and each sheet goes one layer below the deepest that lies on
//! it, which also finds the cells that water passes through. Islands are set side by side. This need not be the user's very grid.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Embedding,
    directions::{self, Direction, Links, Trust},
    offsets::Offsets,
};
use crate::matrix::{Matrix, Survey};

impl Embedding {
    /// `None` if the matrix is no such grid, or too few of its couplings are left for multigrid on grids to suit it.
    pub fn recognise(matrix: &Matrix, survey: &Survey, threads: usize) -> Option<Self> {
        // A tree has three entries in a row, a plane five and a thick grid seven.
        (survey.symmetric_pattern && 2 * survey.nonzeros >= 7 * matrix.rows() as u64).then_some(())?;
        let links = directions::of(matrix, threads)?;
        // A doubtful link crosses flat ground of one layer, or runs down a cliff. Few models have much of both.
        let has_doubts = || links.iter().flatten().flatten().any(|link| link.trust == Trust::Doubtful);
        let with = |doubtful| {
            let mut links = links.clone();
            let places = side_by_side(map(&mut links, doubtful)?, links.len())?;
            let layers = layers(&links)?;
            Self::new(matrix, threads, |row| [places[row][0], places[row][1], layers[row].into()]).ok()
        };
        with(Direction::East).or_else(|| has_doubts().then(|| with(Direction::Down))?)
    }
}

/// Relates the rows' places by the most trusted links first. A link whose ends are related already is corrected.
fn map(links: &mut [Links], doubtful: Direction) -> Option<Offsets<2>> {
    let mut places = Offsets::new(links.len());
    for trust in [Trust::Sure, Trust::Likely, Trust::Doubtful] {
        let mut is_under_another = false;
        for (row, links) in (0..).zip(&mut *links) {
            for link in links.iter_mut().flatten().filter(|link| link.trust == trust) {
                if trust == Trust::Doubtful {
                    link.direction = if is_under_another { Direction::Down } else { doubtful };
                }
                let step = [Direction::South, Direction::East].map(|axis| i32::from(link.direction == axis));
                link.direction = match places.join(row, link.to, step) {
                    [0, 0] => Direction::Down,
                    [0, -1 | 1] => Direction::East,
                    [-1 | 1, 0] => Direction::South,
                    _ => return None,
                };
            }
            is_under_another = links[0].is_some_and(|link| link.direction == Direction::Down);
        }
    }
    Some(places)
}

/// Each row's layer. `None` if the sheets cannot be stacked, or only in more layers than any aquifer has.
fn layers(links: &[Links]) -> Option<Vec<u8>> {
    let all = || (0..).zip(links).flat_map(|(row, links)| links.iter().flatten().map(move |link| (row, link)));
    let mut sheets = Offsets::<0>::new(links.len());
    for (row, link) in all().filter(|(_, link)| link.direction != Direction::Down) {
        sheets.join(row, link.to, []);
    }
    let sheet_of = Vec::from_iter((0..links.len() as u32).map(|row| sheets.find(row).0 as usize));
    // Nearly every link is between the same two sheets as the last one from its sheet was.
    let (mut stacked, mut last_below) = (BTreeSet::new(), vec![u32::MAX; links.len()]);
    for (row, link) in all().filter(|(_, link)| link.direction == Direction::Down) {
        let (upper, lower) = (sheet_of[row as usize], sheet_of[link.to as usize]);
        if std::mem::replace(&mut last_below[upper], lower as u32) != lower as u32 {
            stacked.insert((upper, lower));
        }
    }
    let (mut layer_of, mut is_settled) = (vec![0_u8; links.len()], false);
    while !std::mem::replace(&mut is_settled, true) {
        for &(upper, lower) in &stacked {
            if layer_of[lower] <= layer_of[upper] {
                (layer_of[lower], is_settled) = (layer_of[upper].checked_add(1)?, false);
            }
        }
    }
    Some(sheet_of.into_iter().map(|sheet| layer_of[sheet]).collect())
}

/// Each row's place, once the islands are set on shelves, the tallest first. A row that is coupled to no other is one too.
fn side_by_side(mut places: Offsets<2>, rows: usize) -> Option<Vec<[u32; 2]>> {
    let found = Vec::from_iter((0..rows as u32).map(|row| places.find(row)));
    drop(places);
    // The least and the greatest offset from each island's root, along both axes.
    let mut bounds = BTreeMap::<u32, [[i32; 2]; 2]>::new();
    for run in found.chunk_by(|a, b| a.0 == b.0) {
        let [least, most] = bounds.entry(run[0].0).or_default();
        for (axis, offset) in run.iter().flat_map(|(_, offset)| offset.iter().enumerate()) {
            (least[axis], most[axis]) = (least[axis].min(*offset), most[axis].max(*offset));
        }
    }
    let size = |[least, most]: [[i32; 2]; 2]| [0, 1].map(|axis| u64::from(most[axis].abs_diff(least[axis])) + 1);
    let mut islands = Vec::from_iter(bounds.into_iter().map(|(root, bounds)| (size(bounds), root, bounds[0])));
    islands.sort_by_key(|&([height, _], ..)| std::cmp::Reverse(height));
    let area = islands.iter().fold(0_u64, |area, ([height, width], ..)| area.saturating_add(height * width));
    let shelf = islands.iter().map(|([_, width], ..)| *width).fold(area.isqrt(), u64::max);

    let (mut origins, mut corner, mut next_shelf) = (BTreeMap::new(), [0, 0], 0);
    for ([height, width], root, least) in islands {
        if corner[1] + width > shelf {
            corner = [next_shelf, 0];
        }
        origins.insert(root, [0, 1].map(|axis| corner[axis] as i64 - i64::from(least[axis])));
        (corner[1], next_shelf) = (corner[1] + width, next_shelf.max(corner[0] + height));
    }
    // Thin islands that lie aslant could make a box that takes longer to count than the system to solve.
    (next_shelf.saturating_mul(shelf) <= 64 * rows as u64).then_some(())?;
    let mut places = Vec::with_capacity(rows);
    for run in found.chunk_by(|a, b| a.0 == b.0) {
        let origin = origins[&run[0].0];
        places.extend(run.iter().map(|(_, offset)| [0, 1].map(|axis| (origin[axis] + i64::from(offset[axis])) as u32)));
    }
    Some(places)
}
