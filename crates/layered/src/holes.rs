//! Telling a partial copy of a store from one that has a hole.
//!
//! A site's copy may leave out chunks that only other sites read. But Zarr also deletes a chunk that is set to the fill
//! value, and if a user has done that to the copy which they mean, another site's old chunk must not stand in for it. No
//! file says which has happened, so the pattern must: a partial copy is cut down to its site's surroundings, whereas a
//! change takes a patch out of a variable.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use freewheel_model::Tile;
use serde::{Deserialize, Serialize};

/// A chunk's indices along y and x. The chunks of all layers and times there share it.
type Place = [u64; 2];
/// Of cells or of places.
type Rectangle = [RangeInclusive<u64>; 2];

/// Which chunks of one variable a copy has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Coverage {
    /// The number of chunks along each dimension.
    pub counts: Vec<u64>,
    /// For y and for x, if it varies along them: which dimension that is, and the side of a chunk.
    pub axes: [Option<(usize, u64)>; 2],
    /// Whether an absent chunk would make the model unfit, so that nobody can have meant to empty it.
    pub is_never_empty: bool,
    pub held: BTreeSet<String>,
    /// The files that its seal or another copy has, and this one does not.
    pub lacking: BTreeSet<String>,
}

/// The variable and the file of a chunk that seems to have been deleted from a copy whose site reads these windows.
pub(crate) fn find_hole<'a>(copy: &'a BTreeMap<String, Coverage>, windows: &[Tile]) -> Option<(&'a str, &'a str)> {
    let variables = Vec::from_iter(copy.iter().map(|(name, coverage)| (name, Unread::of(coverage, windows))));
    let fullest = variables.iter().map(|(_, it)| it.share(it.held.len())).fold(0.0, f64::max);
    let short = variables.iter().filter(|(_, it)| !it.lacking.is_empty());
    let (partial, doubtful): (Vec<_>, Vec<_>) = short.partition(|(name, it)| {
        // Recharge falls on all the land. It has few chunks only for a sea or for dry days, and is still the one to cut down.
        let is_worth_cutting = *name == "recharge" || !it.is_sparse_beside(fullest);
        it.coverage.is_never_empty || is_worth_cutting && it.lacks_most() && it.keeps_to_its_site()
    });
    let holed = doubtful.iter().find(|(_, it)| !partial.iter().any(|(_, other)| it.is_cut_like(other)));
    holed.map(|(name, it)| (name.as_str(), it.lacking[0].1))
}

/// The chunks of a variable that a site does not read.
struct Unread<'a> {
    coverage: &'a Coverage,
    /// The places that it does read.
    read: Vec<Rectangle>,
    /// How many there could be. Empty ones are in no copy.
    possible: f64,
    held: Vec<Place>,
    lacking: Vec<(Place, &'a str)>,
}

impl<'a> Unread<'a> {
    fn of(coverage: &'a Coverage, windows: &[Tile]) -> Self {
        let cells = |it: &Tile| [&it.rows, &it.columns].map(|it| it.start.into()..=it.end.saturating_sub(1).into());
        let read = Vec::from_iter(windows.iter().map(|window| coverage.places_over(cells(window))));
        let near = BTreeSet::from_iter(read.iter().flat_map(places_in));
        let away = |file: &'a String| Some((coverage.place_of(file).filter(|it| !near.contains(it))?, file.as_str()));
        let [rows, columns] = coverage.axes.map(|axis| axis.map_or(1.0, |(at, _)| coverage.counts[at] as f64));
        let all: f64 = coverage.counts.iter().map(|&count| count as f64).product();
        Self {
            coverage,
            possible: all - all * near.len() as f64 / (rows * columns),
            held: coverage.held.iter().filter_map(away).map(|(place, _)| place).collect(),
            lacking: coverage.lacking.iter().filter_map(away).collect(),
            read,
        }
    }

    fn share(&self, chunks: usize) -> f64 {
        chunks as f64 / self.possible.max(1.0)
    }

    /// A variable with few chunks, such as that of a river, may lose them all to one change. But nobody leaves those out
    /// to save room, and keeps a variable that is twice as full.
    fn is_sparse_beside(&self, fullest: f64) -> bool {
        2.0 * self.share(self.lacking.len()) <= fullest
    }

    /// Nobody leaves out just one chunk.
    fn lacks_most(&self) -> bool {
        self.lacking.len() > self.held.len().max(1)
    }

    /// Whether what it holds is a margin round the windows, or a rectangle that has them in it.
    fn keeps_to_its_site(&self) -> bool {
        let (held, lacking) = (BTreeSet::from_iter(self.held.iter().copied()), self.lacking_places());
        let distance = |&place: &Place| self.read.iter().map(|window| distance(window, place)).min();
        let corners = self.read.iter().flat_map(|[y, x]| [[*y.start(), *x.start()], [*y.end(), *x.end()]]);
        let kept = Vec::from_iter(corners.chain(held.iter().copied()));
        let bounds = [0, 1].map(|axis| {
            let along = || kept.iter().map(|place| place[axis]);
            along().min().unwrap_or(1)..=along().max().unwrap_or(0)
        });
        held.iter().map(distance).max() <= lacking.iter().map(distance).min()
            || !lacking.iter().any(|place| bounds.iter().zip(place).all(|(range, at)| range.contains(at)))
    }

    /// Whether it lacks chunks where the other does, and holds none there.
    fn is_cut_like(&self, other: &Unread) -> bool {
        let cut = other.lacking_places();
        let under = |&place: &Place| places_in(&other.coverage.places_over(self.coverage.cells_of(place)));
        self.lacking_places().iter().any(|place| under(place).any(|it| cut.contains(&it)))
            && !BTreeSet::from_iter(&self.held).into_iter().any(|place| under(place).all(|it| cut.contains(&it)))
    }

    fn lacking_places(&self) -> BTreeSet<Place> {
        self.lacking.iter().map(|&(place, _)| place).collect()
    }
}

impl Coverage {
    /// `None` for a file that is no chunk. One is called `c/0/1/2` in version 3 of Zarr, and `0.1.2` in version 2.
    fn place_of(&self, file: &str) -> Option<Place> {
        let indices = file.split(['/', '.']).skip_while(|&it| it == "c").map(|it| it.parse().ok());
        let indices: Vec<u64> = indices.collect::<Option<_>>()?;
        let fits = indices.len() == self.counts.len() && indices.iter().zip(&self.counts).all(|(at, count)| at < count);
        fits.then(|| self.axes.map(|axis| axis.map_or(0, |(at, _)| indices[at])))
    }

    fn places_over(&self, cells: Rectangle) -> Rectangle {
        [0, 1].map(|axis| {
            let place = |cell: &u64| {
                self.axes[axis].map_or(0, |(at, side)| (cell / side).min(self.counts[at].saturating_sub(1)))
            };
            place(cells[axis].start())..=place(cells[axis].end())
        })
    }

    fn cells_of(&self, place: Place) -> Rectangle {
        [0, 1].map(|axis| {
            let side = self.axes[axis].map_or(u64::MAX, |(_, side)| side);
            place[axis] * side..=(place[axis] * side).saturating_add(side - 1)
        })
    }
}

fn places_in(rectangle: &Rectangle) -> impl Iterator<Item = Place> + use<> {
    let [rows, columns] = rectangle.clone();
    rows.flat_map(move |row| columns.clone().map(move |column| [row, column]))
}

/// In chunks, of which one across a corner counts as one.
fn distance(window: &Rectangle, place: Place) -> u64 {
    let beyond = |axis: usize| place[axis].abs_diff(place[axis].clamp(*window[axis].start(), *window[axis].end()));
    beyond(0).max(beyond(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each map has a row of chunks in each word: `#` is held, `.` is lacking, and `_` is in no copy.
    fn has_hole(windows: &[[u32; 2]], maps: &[(&str, &str)]) -> bool {
        let coverage = |&(name, map): &(&str, &str)| {
            let marks = map.split(' ').enumerate().flat_map(|(y, row)| row.char_indices().map(move |it| (y, it)));
            let files =
                |mark| marks.clone().filter(|it| it.1.1 == mark).map(|(y, (x, _))| format!("c/{y}/{x}")).collect();
            let (counts, axes) = (vec![4, 8], [Some((0, 10)), Some((1, 10))]);
            (name.into(), Coverage { counts, axes, is_never_empty: name == "k", held: files('#'), lacking: files('.') })
        };
        let windows = windows.iter().map(|&[rows, columns]| Tile { rows: 0..10 * rows, columns: 0..10 * columns });
        find_hole(&maps.iter().map(coverage).collect(), &Vec::from_iter(windows)).is_some()
    }

    const WEST: &[[u32; 2]] = &[[4, 3]];
    const WHOLE: &str = "######## ######## ######## ########";
    const ONLY_WEST: &str = "###..... ###..... ###..... ###.....";
    const LESS_A_STRIP: &str = "#######. #######. #######. #######.";

    #[test]
    fn copies_that_are_cut_down_to_their_site_have_no_hole() {
        assert!(!has_hole(WEST, &[("recharge", ONLY_WEST)]));
        assert!(!has_hole(WEST, &[("recharge", ONLY_WEST), ("k", WHOLE)]));
        assert!(!has_hole(WEST, &[("recharge", "#####... #####... #####... #####..."), ("k", WHOLE)]));
        assert!(!has_hole(WEST, &[("recharge", LESS_A_STRIP), ("k", LESS_A_STRIP)]));
        assert!(!has_hole(WEST, &[("recharge", WHOLE), ("k", "####.### ######## ###..### ########")]));
        assert!(!has_hole(WEST, &[("recharge", "###..___ ###..___ ###..___ ###.____"), ("k", WHOLE)]));
        let river = "________ ###..___ ________ ________";
        assert!(!has_hole(WEST, &[("recharge", ONLY_WEST), ("river_stage", river), ("k", WHOLE)]));
        assert!(!has_hole(&[[4, 1], [1, 5]], &[("recharge", "######.. ######.. ##...... ##......")]));
    }

    #[test]
    fn a_patch_that_is_missing_is_a_hole_whatever_else_is_left_out() {
        let patches = ["#######. ######## ######## ########", "######## ###..### ###..### ########", LESS_A_STRIP];
        for recharge in patches.into_iter().chain(["###..... ###..... ###..... ########"]) {
            assert!(has_hole(WEST, &[("recharge", recharge)]));
            assert!(has_hole(WEST, &[("recharge", recharge), ("k", WHOLE)]));
            assert!(has_hole(WEST, &[("recharge", recharge), ("k", ONLY_WEST)]));
            assert!(has_hole(WEST, &[("recharge", recharge), ("evapotranspiration_rate", recharge)]));
        }
        assert!(has_hole(&[[4, 7], [3, 8]], &[("recharge", "######## ######## ######## #######.")]));
        assert!(has_hole(WEST, &[("river_stage", "________ ###..___ ________ ________"), ("k", WHOLE)]));
    }
}
