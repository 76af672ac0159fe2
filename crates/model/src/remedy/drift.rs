//! Where to pin a closed part through which something drifts.
//!
//! Such a part is a Markov chain, and its stationary distribution may fall by a factor at every step upstream. A pin where that is
//! next to nothing holds nothing: it leaves the matrix all but singular, or makes the unknowns downstream huge.

use crate::matrix::Matrix;

/// No one link counts for more than this logarithm, not even one that acts only one way.
const STEEPEST_LINK: f64 = 40.0;
/// A row passes on all that it gets. An estimate by which one link brings it this logarithm more is of no use.
const WORST_EXCESS: f64 = 3.0;
/// Each goes to and fro.
const SWEEPS: usize = 50;
/// A row that starts with this share leaves the others next to none.
const LUMP: f64 = 1e30;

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
        self.busiest_row(rows, row, firmest, rows_sum_to_zero).ok().or(rows_sum_to_zero.then_some(firmest))
    }

    /// The row through which most flows, in the part that has the row `first`. It is an `Err` if the estimate contradicts itself.
    pub(super) fn busiest_row<Entries: Iterator<Item = (usize, f64)>>(
        &mut self,
        rows: usize,
        row: impl Fn(usize) -> Entries,
        first: usize,
        rows_sum_to_zero: bool,
    ) -> Result<usize, usize> {
        let mut is_sound = true;
        let size = |i, j| row(i).find(|&(column, _)| column == j).map_or(0.0, |(_, value)| value.abs());
        let with_share = |i, share| Logarithms { share, flow: share + libm::log(size(i, i)) };
        self.0.resize(rows, None);
        let (mut reached, mut done) = (vec![(first, *self.0[first].insert(with_share(first, 0.0)))], 0);
        while let Some(&(i, own)) = reached.get(done) {
            for (j, value) in row(i).filter(|&(j, value)| j != i && value != 0.0) {
                let other = *self.0[j].get_or_insert_with(|| {
                    let rise = libm::log(value.abs() / size(j, i)).clamp(-STEEPEST_LINK, STEEPEST_LINK);
                    let other = with_share(j, if rows_sum_to_zero { own.share + rise } else { own.share - rise });
                    reached.push((j, other));
                    other
                });
                let (from, to) = if rows_sum_to_zero { (own, other) } else { (other, own) };
                is_sound &= !(from.share + libm::log(value.abs()) > to.flow + WORST_EXCESS);
            }
            done += 1;
        }
        let busiest = reached.into_iter().max_by(|(_, one), (_, other)| one.flow.total_cmp(&other.flow));
        let busiest = busiest.map_or(first, |(row, _)| row);
        if is_sound { Ok(busiest) } else { Err(busiest) }
    }
}

/// Where most flows after some sweeps of Gauss-Seidel, in the part that has the row `first`.
///
/// Rates that are merely uneven contradict the tree's estimate too, and sweeps need no detailed balance. But they carry the flow only so far,
/// and a long current leaves it in some eddy on the way. So they start from the tree's `guess`, and evenly only if it comes to no rest from there.
pub(super) fn busiest_after_sweeps(
    matrix: &Matrix,
    first: u32,
    guess: u32,
    rows_sum_to_zero: bool,
    shares: &mut Vec<f64>,
) -> Option<u32> {
    shares.resize(matrix.rows(), 0.0);
    let (mut members, mut done) = (vec![first], 0);
    shares[first as usize] = 1.0;
    let (mut radius, mut end_of_shell) = (0_usize, 1);
    while let Some(&row) = members.get(done) {
        let linked = matrix.row(row).filter(|&(_, value)| value != 0.0).map(|(column, _)| column);
        members.extend(linked.filter(|&column| std::mem::replace(&mut shares[column as usize], 1.0) == 0.0));
        done += 1;
        if done == end_of_shell {
            (radius, end_of_shell) = (radius + 1, members.len());
        }
    }
    // No mesh has so many rows so near. A small world mixes fast, so a pin only slows its solve, and sweeps of it are dear.
    (members.len() <= (2 * radius + 1).saturating_pow(3)).then_some(())?;
    // It is no chain if some link has the diagonal's sign.
    let sign = diagonal(matrix, first).signum();
    let is_a_rate = |row| matrix.row(row).all(|(column, value)| (value * sign > 0.0) == (column == row));
    members.iter().all(|&row| is_a_rate(row) && diagonal(matrix, row) != 0.0).then_some(())?;
    let mut from = |start| sweep(matrix, &members, start, rows_sum_to_zero, shares);
    from(Some(guess)).filter(|&row| from(Some(row)) == Some(row)).or_else(|| from(None))
}

/// The busiest of a chain's `members` after the sweeps. These start with nearly all in one row, or else evenly.
fn sweep(
    matrix: &Matrix,
    members: &[u32],
    start: Option<u32>,
    rows_sum_to_zero: bool,
    shares: &mut [f64],
) -> Option<u32> {
    members.iter().for_each(|&row| shares[row as usize] = if Some(row) == start { LUMP } else { 1.0 });
    let diagonal = |row| diagonal(matrix, row);
    let sweeps = || (0..SWEEPS).flat_map(|_| members.iter().chain(members.iter().rev()));
    if rows_sum_to_zero {
        // A row then says where its flow goes, and not whence it comes. So each in turn hands on all that it has.
        let mut busiest = (0.0, members[0]);
        for (turn, &row) in sweeps().enumerate() {
            let (flow, diagonal) = (std::mem::take(&mut shares[row as usize]), diagonal(row));
            let links = matrix.row(row).filter(|&(column, value)| column != row && value != 0.0);
            links.for_each(|(column, value)| shares[column as usize] -= flow * value / diagonal);
            if turn >= 2 * (SWEEPS - 1) * members.len() && flow > busiest.0 {
                busiest = (flow, row);
            }
        }
        return Some(busiest.1);
    }
    for &row in sweeps() {
        let links = matrix.row(row).filter(|&(column, _)| column != row);
        let inflow: f64 = links.map(|(column, value)| -value * shares[column as usize]).sum();
        shares[row as usize] = inflow / diagonal(row);
    }
    let flows = members.iter().map(|&row| (shares[row as usize] * diagonal(row).abs(), row));
    flows.max_by(|one, other| one.0.total_cmp(&other.0)).filter(|(flow, _)| flow.is_finite()).map(|(_, row)| row)
}

fn diagonal(matrix: &Matrix, row: u32) -> f64 {
    matrix.row(row).find(|&(column, _)| column == row).map_or(0.0, |(_, value)| value)
}
