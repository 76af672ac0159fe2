//! What can be found from one block's own rows.

use serde::{Deserialize, Serialize};

use super::{
    Balance, Signs,
    parts::{Forest, Group},
};
use crate::Patch;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BlockFindings {
    pub(super) signs: Signs,
    pub(super) is_rescaled: bool,
    pub(super) rows: Balance,
    /// The balance of the columns in which no other block has entries. The others are the `border`.
    pub(super) columns: Balance,
    pub(super) border: Vec<BorderColumn>,
    pub(super) groups: Vec<Group>,
    /// Each leads from a group to one that its rows involve.
    pub(super) links: Vec<(u32, u32)>,
    /// From a group to another block's column, with the weight that it puts there.
    pub(super) reaches: Vec<(u32, u64, f64)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct BorderColumn {
    pub id: u64,
    pub group: u32,
    pub diagonal: f64,
    pub rest: f64,
}

impl BlockFindings {
    pub fn of(patch: &Patch) -> Self {
        let (own, remedy) = (patch.own_rows(), patch.remedy.as_ref());
        let weight = |row: usize, column: usize, entry: f64| {
            (entry * remedy.map_or(1.0, |remedy| remedy.row_scale(row) * remedy.column_scale(column))).abs()
        };
        let (group_of, groups) = group(patch);
        let is_rescaled =
            remedy.is_some_and(|it| it.row_scales.iter().chain(&*it.column_scales).any(|scale| scale.abs() != 1.0));
        let (mut found, mut column_sums) = (Self { groups, is_rescaled, ..Self::default() }, vec![0.0; own]);

        for (row, &group) in group_of.iter().enumerate() {
            let (diagonal, mut rest) = (patch.diagonal(row), 0.0);
            found.signs.nonzeros += 1;
            found.signs.negative_diagonals += u64::from(diagonal < 0.0);
            for (column, entry) in couplings(patch, row) {
                found.signs.nonzeros += 1;
                found.signs.like_couplings += u64::from((entry < 0.0) == (diagonal < 0.0));
                let weight = weight(row, column, entry);
                rest += weight;
                if column < own {
                    column_sums[column] += weight;
                    found.links.extend((group_of[column] != group).then_some((group, group_of[column])));
                } else {
                    found.reaches.push((group, patch.ids[column], weight));
                }
            }
            let is_tied = found.rows.include(patch.ids[row], weight(row, row, diagonal), rest);
            found.groups[group as usize].has_tied_row |= is_tied;
        }
        found.links.sort_unstable();
        found.links.dedup();

        let mut is_shared = vec![false; own];
        let exports = patch.neighbours.iter().flat_map(|neighbour| neighbour.exports[0].iter());
        exports.for_each(|&point| is_shared[point as usize] = true);
        for (column, rest) in column_sums.into_iter().enumerate() {
            let (id, group, diagonal) =
                (patch.ids[column], group_of[column], weight(column, column, patch.diagonal(column)));
            if is_shared[column] {
                found.border.push(BorderColumn { id, group, diagonal, rest });
            } else {
                found.groups[group as usize].has_tied_column |= found.columns.include(id, diagonal, rest);
            }
        }
        found
    }
}

fn couplings(patch: &Patch, row: usize) -> impl Iterator<Item = (usize, f64)> {
    let (columns, entries) = patch.row(row);
    let entries = columns.iter().map(|&column| column as usize).zip(entries.iter().copied());
    entries.filter(move |&(column, entry)| column != row && entry != 0.0)
}

/// Joins the rows that involve each other, and gives each row's group.
fn group(patch: &Patch) -> (Vec<u32>, Vec<Group>) {
    let (own, mut forest) = (patch.own_rows(), Forest::new(patch.own_rows()));
    for row in 0..own {
        for (column, _) in couplings(patch, row).filter(|&(column, _)| column < row) {
            // A row's entries are in order of id, so even a hub's row is soon searched.
            let (columns, entries) = patch.row(column);
            let back = columns.binary_search_by_key(&patch.ids[row], |&point| patch.ids[point as usize]);
            if back.is_ok_and(|at| entries[at] != 0.0) {
                forest.join(row, column);
            }
        }
    }
    let (mut group_of, mut groups) = (vec![0; own], Vec::<Group>::new());
    for row in 0..own {
        let root = forest.root(row);
        group_of[row] = if root == row { groups.len() as u32 } else { group_of[root] };
        groups.extend((root == row).then(|| Group { first_row: patch.ids[row], ..Group::default() }));
        groups[group_of[row] as usize].rows += 1;
    }
    (group_of, groups)
}
