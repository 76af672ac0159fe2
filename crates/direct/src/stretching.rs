//! Matrix stretching (Grcar, 1990), which keeps a few long columns from making LU's factors dense.
//!
//! An unknown that very many rows use is replaced by copies. Each copy serves a few rows that are near each other, and a new
//! row says that it equals the next. The larger system has the same solution, and is singular only if the given one is.

use crate::{
    pattern::{Origin, Pattern},
    pivoted_fill::PivotedFill,
};

/// A column is long if it has more entries than this, and than `LONG_OVER_MEAN` times the mean.
const LONG: usize = 100;
const LONG_OVER_MEAN: usize = 10;
/// Each copy joins so many rows into a clique. With fewer there would be more new unknowns.
const ROWS_PER_COPY: usize = 12;

/// `None` if no column is long, or there is not the memory. The new rows and unknowns come after the given ones.
pub(crate) fn stretched(given: &Pattern) -> Option<Pattern> {
    let size = given.size();
    let mut lengths = vec![0; size];
    (0..size).flat_map(|i| given.row(i)).for_each(|(j, _)| lengths[j as usize] += 1);
    let longest_kept = LONG.max(LONG_OVER_MEAN * lengths.iter().sum::<usize>() / size);
    let is_long = |j: u32| lengths[j as usize] > longest_kept;
    (0..size as u32).any(is_long).then_some(())?;

    // Rows that are eliminated one after another are near each other, however they are numbered.
    let short = Pattern::of_rows((0..size).map(|i| given.row(i).filter(|&(j, _)| !is_long(j))));
    let (_, order) = PivotedFill::with_order(short.columns())?;
    let mut rows = Vec::from_iter((0..size).map(|i| Vec::from_iter(given.row(i))));
    // For each column: the copy that is being used, and by how many rows so far.
    let mut copies = Vec::from_iter((0..size as u32).map(|j| (j, 0)));
    let mut links = Vec::new();
    for i in order {
        for (j, _) in rows[i as usize].iter_mut().filter(|(j, _)| is_long(*j)) {
            let (copy, served) = &mut copies[*j as usize];
            if *served == ROWS_PER_COPY {
                let next = (size + links.len()) as u32;
                links.push(vec![(*copy, Origin::ONE), (next, Origin::MINUS_ONE)]);
                (*copy, *served) = (next, 0);
            }
            (*j, *served) = (*copy, *served + 1);
        }
    }
    Some(Pattern::of_rows(rows.into_iter().chain(links)))
}
