//! Where to pin a closed part through which something drifts.
//!
//! Such a part is a Markov chain, and its stationary distribution may fall by a factor at every step upstream. A pin where that is
//! next to nothing holds nothing: it leaves the matrix all but singular, or makes the unknowns downstream huge.

use std::collections::BTreeSet;

use super::stationary::{Link, busiest};
use crate::matrix::Matrix;

/// No one link counts for more than this logarithm, not even one that acts only one way.
const STEEPEST_LINK: f64 = 40.0;
/// A row passes on all that it gets. An estimate by which one link brings it this logarithm more is of no use.
const WORST_EXCESS: f64 = 3.0;
/// A link that is under this part of both its rows' diagonals is *faint*. It says little of where the flow gathers, and mixes nothing,
/// so it is taken only to rows that no other leads to.
const FAINT: f64 = 1e-3;

/// Estimates the distribution by detailed balance, along a tree of the links. That is exact unless the drift goes round in circles.
#[derive(Default)]
pub struct Drift(Vec<Option<Logarithms>>);

/// Of a row's share of the distribution, and of what then flows through it.
#[derive(Clone, Copy)]
struct Logarithms {
    share: f64,
    flow: f64,
}

impl Drift {
    /// Where to pin the part whose firmest row is given, if anywhere.
    ///
    /// Either the part's rows sum to zero or its columns do. `row` gives the entries of each of the matrix's `rows`.
    pub fn pin<Entries: Iterator<Item = (usize, f64)>>(
        &mut self,
        rows: usize,
        row: impl Fn(usize) -> Entries,
        firmest: usize,
        rows_sum_to_zero: bool,
    ) -> Option<usize> {
        // A wrong pin does less harm where the undetermined vector is level, and only a pin can keep that level.
        self.busiest_row(rows, row, firmest, rows_sum_to_zero).or(rows_sum_to_zero.then_some(firmest))
    }

    /// The row through which most flows, in the part that has the row `first`. It is `None` if the estimate contradicts itself.
    pub(super) fn busiest_row<Entries: Iterator<Item = (usize, f64)>>(
        &mut self,
        rows: usize,
        row: impl Fn(usize) -> Entries,
        first: usize,
        rows_sum_to_zero: bool,
    ) -> Option<usize> {
        let mut is_sound = true;
        let size = |i, j| row(i).find(|&(column, _)| column == j).map_or(0.0, |(_, value)| value.abs());
        let with_share = |i, share| Logarithms { share, flow: share + libm::log(size(i, i)) };
        self.0.resize(rows, None);
        let (mut reached, mut done) = (vec![(first, *self.0[first].insert(with_share(first, 0.0)))], 0);
        let mut with_faint_links = Vec::new();
        while let Some((i, own)) = reached.get(done).copied().or_else(|| with_faint_links.pop()) {
            let (is_first_visit, mut has_left_any) = (done < reached.len(), false);
            for (j, value) in row(i).filter(|&(j, value)| j != i && value != 0.0) {
                let may_wait = is_first_visit && self.0[j].is_none();
                if may_wait && value.abs() < FAINT * size(j, j).min(libm::exp(own.flow - own.share)) {
                    has_left_any = true;
                    continue;
                }
                let other = *self.0[j].get_or_insert_with(|| {
                    let rise = libm::log(value.abs() / size(j, i)).clamp(-STEEPEST_LINK, STEEPEST_LINK);
                    let other = with_share(j, if rows_sum_to_zero { own.share + rise } else { own.share - rise });
                    reached.push((j, other));
                    other
                });
                let (from, to) = if rows_sum_to_zero { (own, other) } else { (other, own) };
                is_sound &= !(from.share + libm::log(value.abs()) > to.flow + WORST_EXCESS);
            }
            with_faint_links.extend(has_left_any.then_some((i, own)));
            done += usize::from(is_first_visit);
        }
        let busiest = reached.into_iter().max_by(|(_, one), (_, other)| one.flow.total_cmp(&other.flow));
        busiest.map(|(row, _)| row).filter(|_| is_sound)
    }
}

/// Where most flows in the part that has the row `first`, if the tree's estimate is of no use. That is so wherever the rates are uneven.
pub(super) fn busiest_by_aggregation(matrix: &Matrix, first: u32, rows_sum_to_zero: bool) -> Option<u32> {
    // No mesh has so many rows so near. A small world mixes fast, so a pin only slows its solve.
    let (members, radius) = reached(matrix, first);
    (members.len() <= (2 * radius + 1).saturating_pow(3)).then_some(())?;
    // It is no chain if some link has the diagonal's sign.
    let sign = diagonal(matrix, first).signum();
    let is_a_rate = |row| matrix.row(row).all(|(column, value)| (value * sign > 0.0) == (column == row));
    members.iter().all(|&row| is_a_rate(row) && diagonal(matrix, row) != 0.0).then_some(())?;
    let mut links = Vec::new();
    for (own, &row) in (0..).zip(&members) {
        for (column, value) in matrix.row(row).filter(|&(_, value)| value != 0.0) {
            let other = members.binary_search(&column).ok()? as u32;
            let (from, to) = if rows_sum_to_zero { (own, other) } else { (other, own) };
            links.push(Link { from, to, rate: value.abs() });
        }
    }
    Some(members[busiest(members.len(), links)])
}

/// The rows that links lead to, in order, and the most steps that any takes.
fn reached(matrix: &Matrix, first: u32) -> (Vec<u32>, usize) {
    let (mut members, mut shell, mut radius) = (BTreeSet::from([first]), vec![first], 0);
    let mut behind_faint_links = Vec::new();
    while !shell.is_empty() {
        for row in std::mem::take(&mut shell) {
            let own = diagonal(matrix, row).abs();
            for (column, value) in matrix.row(row).filter(|&(_, value)| value != 0.0) {
                let is_faint_beside = |diagonal: f64| value.abs() < FAINT * diagonal.abs();
                if is_faint_beside(own) && !members.contains(&column) && is_faint_beside(diagonal(matrix, column)) {
                    behind_faint_links.push(column);
                } else if members.insert(column) {
                    shell.push(column);
                }
            }
        }
        if shell.is_empty() {
            shell.extend(behind_faint_links.drain(..).filter(|&it| members.insert(it)));
        }
        radius += 1;
    }
    (Vec::from_iter(members), radius)
}

fn diagonal(matrix: &Matrix, row: u32) -> f64 {
    matrix.row(row).find(|&(column, _)| column == row).map_or(0.0, |(_, value)| value)
}
