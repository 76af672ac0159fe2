//! Where to pin a closed part through which something drifts.
//!
//! Such a part is a Markov chain, and its stationary distribution may fall by a factor at every step upstream. A pin where that is
//! next to nothing holds nothing: it leaves the matrix all but singular, or makes the unknowns downstream huge.

/// No one link counts for more than this logarithm, not even one that acts only one way.
const STEEPEST_LINK: f64 = 40.0;
/// A row passes on all that it gets. An estimate by which one link brings it this logarithm more is of no use.
const WORST_EXCESS: f64 = 3.0;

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

    /// The row through which most flows, in the part that has the row `first`, or `None` if the estimate contradicts itself.
    fn busiest_row<Entries: Iterator<Item = (usize, f64)>>(
        &mut self,
        rows: usize,
        row: impl Fn(usize) -> Entries,
        first: usize,
        rows_sum_to_zero: bool,
    ) -> Option<usize> {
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
                if from.share + libm::log(value.abs()) > to.flow + WORST_EXCESS {
                    return None;
                }
            }
            done += 1;
        }
        reached.into_iter().max_by(|(_, one), (_, other)| one.flow.total_cmp(&other.flow)).map(|(row, _)| row)
    }
}
