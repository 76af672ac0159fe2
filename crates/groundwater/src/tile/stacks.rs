//! Which cells faces join, found a row at a time. [`Links`](super::Links) is the plain reading of the same.

use std::ops::Range;

use multiversion::multiversion;

use super::{Role, Tile, WaterTable, balances::Heads};
use crate::{Packed, terms::Extent};

const INACTIVE: u8 = Role::Inactive as u8;
/// So many columns are read at a time.
const CHUNK: usize = 2048;

/// A *stack* is some cells of one column that are joined to each other from top to bottom. Most columns are one.
pub struct Stacks<'a> {
    tile: &'a Tile,
    within: u32,
    /// By column, its highest. They are numbered in order of their points.
    firsts: Vec<u32>,
    count: usize,
    /// The columns that have several, each with how many more.
    broken: Vec<(usize, u32)>,
}

/// Each column in one layer. Where it has no cell there, its stack is that of the last cell above, or else its first.
struct Layer {
    is_present: Vec<bool>,
    points: Vec<u32>,
    stacks: Vec<u32>,
    /// Its stack is not that of the layer before.
    is_fresh: Vec<bool>,
    /// Only in a layer with a water table.
    heads: Vec<f64>,
}

#[derive(Default)]
struct Room {
    numbers: [Vec<f64>; 5],
    are_new: Vec<bool>,
    are_shores: Vec<bool>,
}

impl<'a> Stacks<'a> {
    /// Of the points that have heads.
    pub fn new(tile: &'a Tile, x: Heads) -> Self {
        assert!(tile.points.is_none());
        let (mut counts, mut room) = (vec![0; tile.columns.len()], Vec::new());
        for layer in 0..tile.layers {
            for (counts, first) in counts.chunks_mut(CHUNK).zip(tile.layer(layer).step_by(CHUNK)) {
                let cells = first..first + counts.len();
                count_ends(counts, &tile.roles[cells.clone()], tile.below.read(cells, &mut room));
            }
        }
        let (own, within) = (x.own.len() as u32, (x.own.len() + x.outside.len()) as u32);
        let (mut firsts, mut count, mut broken) = (vec![0; counts.len()], 0, Vec::new());
        // Within each distance the points go on from column to column.
        for shell in [0..own, own..within] {
            for (column, _) in tile.columns.first_points.iter().enumerate().filter(|(_, it)| shell.contains(it)) {
                (firsts[column], count) = (count, count + counts[column]);
                if counts[column] > 1 {
                    broken.push((column, counts[column] - 1));
                }
            }
        }
        Self { tile, within, firsts, count: count as usize, broken }
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// Calls `join` with enough pairs of stacks to join all that the faces under water would, and `shore` with the points and the extents
    /// of every other face. Returns each stack's first point, and then the number of points.
    pub fn join(
        self,
        x: Heads,
        is_under_water: impl Fn([Extent; 2], [f64; 2]) -> bool,
        mut join: impl FnMut(u32, u32),
        mut shore: impl FnMut([u32; 2], [Extent; 2]),
    ) -> Vec<u32> {
        let Self { tile, within, firsts, count, mut broken } = self;
        let (columns, mut tops) = (tile.columns.len(), vec![within; count + 1]);
        let points = tile.columns.first_points.to_vec();
        firsts.iter().zip(&points).filter(|it| *it.1 < within).for_each(|(&it, &point)| tops[it as usize] = point);
        let noes = || vec![false; columns];
        let mut here = Layer { is_present: noes(), points, stacks: firsts, is_fresh: noes(), heads: Vec::new() };
        // Whether each column's stack is known to be joined to that of the column to its east, and to its south.
        let (mut to_east, mut to_south, mut room) = (noes(), noes(), Room::default());
        let runs = Vec::from_iter(tile.columns.runs(tile.columns.rows()));
        for layer in 0..tile.layers {
            let (first, table, roles) = (tile.layer(layer).start, tile.table(layer), &tile.roles[tile.layer(layer)]);
            here.enter(roles, within);
            if table.is_some() {
                here.heads.clear();
                here.heads.extend(here.points.iter().map(|&point| x.at(point)));
            }
            for is_south in [false, true] {
                for run in &runs {
                    let Range { start, end } = run.columns;
                    let (faces, are_joined, sides) = match (is_south, run.south) {
                        (false, _) => (&tile.east, &mut to_east, (start..end - usize::from(!run.goes_on), start + 1)),
                        (true, Some(south)) => (&tile.south, &mut to_south, (start..end, south)),
                        (true, None) => continue,
                    };
                    let (ours, other) = sides.clone();
                    let are_joined = &mut are_joined[ours.clone()];
                    if !classify(&here, sides, (first, faces), table, &is_under_water, are_joined, &mut room) {
                        continue;
                    }
                    if is_south {
                        pass_over_squares(
                            &mut room.are_new,
                            [&to_south[start..], &to_east[start..], &to_east[other..]],
                        );
                    }
                    for_each_true(&room.are_new, |k| join(here.stacks[start + k], here.stacks[other + k]));
                    if let Some(table) = table {
                        for_each_true(&room.are_shores, |k| {
                            let pair = [start + k, other + k];
                            shore(pair.map(|it| here.points[it]), pair.map(|it| table.extent(it)));
                        });
                    }
                }
            }
            for (column, more) in &mut broken {
                let ends = *more > 0 && here.is_present[*column] && tile.below.at(first + *column) == 0.0;
                here.is_fresh[*column] = ends;
                if ends {
                    (*more, here.stacks[*column]) = (*more - 1, here.stacks[*column] + 1);
                    tops[here.stacks[*column] as usize] = here.points[*column] + 1;
                }
            }
        }
        tops
    }
}

impl Layer {
    fn enter(&mut self, roles: &[u8], within: u32) {
        #[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
        fn descend(points: &mut [u32], is_present: &mut [bool], roles: &[u8], within: u32) {
            for ((point, is_present), &role) in points.iter_mut().zip(is_present).zip(roles) {
                *point += u32::from(*is_present);
                *is_present = (role != INACTIVE) & (*point < within);
            }
        }
        descend(&mut self.points, &mut self.is_present, roles, within);
    }
}

#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn count_ends(counts: &mut [u32], roles: &[u8], below: &[f64]) {
    for ((count, &role), &below) in counts.iter_mut().zip(roles).zip(below) {
        *count += u32::from((role != INACTIVE) & (below == 0.0));
    }
}

/// Of the faces from some columns to as many others, finds those that join stacks anew, and with a water table those that are shores.
/// Returns false if there can be neither.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn classify(
    here: &Layer,
    sides: (Range<usize>, usize),
    faces: (usize, &Packed),
    table: Option<&WaterTable>,
    is_under_water: &impl Fn([Extent; 2], [f64; 2]) -> bool,
    are_joined: &mut [bool],
    room: &mut Room,
) -> bool {
    let ((ours, other), (first, faces), n) = (sides, faces, are_joined.len());
    let starts = [ours.start, other];
    let Room { numbers: [of_faces, a, b, c, d], are_new, are_shores } = room;
    are_new.resize(n, false);
    let (are_new, mut has_news) = (&mut are_new[..n], table.is_some());
    let (present, fresh) = (starts.map(|it| &here.is_present[it..]), starts.map(|it| &here.is_fresh[it..]));
    let (present, fresh) = ([&present[0][..n], &present[1][..n]], [&fresh[0][..n], &fresh[1][..n]]);
    for k in 0..n {
        are_joined[k] &= !(fresh[0][k] | fresh[1][k]);
        are_new[k] = present[0][k] & present[1][k];
        has_news |= are_new[k] & !are_joined[k];
    }
    if !has_news {
        return false;
    }
    let faces = faces.read(first + ours.start..first + ours.end, of_faces);
    are_new.iter_mut().zip(faces).for_each(|(is_new, &face)| *is_new &= face != 0.0);
    if let Some(WaterTable { bottom, thickness, .. }) = table {
        are_shores.resize(n, false);
        let theirs = other..other + n;
        let bottoms = [&bottom.read(ours.clone(), a)[..n], &bottom.read(theirs.clone(), b)[..n]];
        let thicknesses = [&thickness.read(ours.clone(), c)[..n], &thickness.read(theirs.clone(), d)[..n]];
        let (heads, are_shores) = ([&here.heads[ours][..n], &here.heads[theirs][..n]], &mut are_shores[..n]);
        for k in 0..n {
            let extents =
                [Extent::new(bottoms[0][k], thicknesses[0][k]), Extent::new(bottoms[1][k], thicknesses[1][k])];
            let is_wet = is_under_water(extents, [heads[0][k], heads[1][k]]);
            (are_shores[k], are_new[k]) = (are_new[k] & !is_wet, are_new[k] & is_wet);
        }
    }
    for (is_new, is_joined) in are_new.iter_mut().zip(are_joined) {
        (*is_new, *is_joined) = (*is_new & !*is_joined, *is_new | *is_joined);
    }
    true
}

/// A face to the south tells nothing if the other three sides of the square to its west are joined.
fn pass_over_squares(are_new: &mut [bool], [west, north, south]: [&[bool]; 3]) {
    for (((is_new, west), north), south) in are_new[1..].iter_mut().zip(west).zip(north).zip(south) {
        *is_new &= !(west & north & south);
    }
}

#[inline(always)]
fn for_each_true(flags: &[bool], mut visit: impl FnMut(usize)) {
    let (eights, rest) = flags.as_chunks::<8>();
    for (eight, first) in eights.iter().zip((0..).step_by(8)) {
        let mut bytes = u64::from_le_bytes(eight.map(u8::from));
        while bytes != 0 {
            visit(first + bytes.trailing_zeros() as usize / 8);
            bytes &= bytes - 1;
        }
    }
    (flags.len() - rest.len()..flags.len()).filter(|&k| flags[k]).for_each(visit);
}
