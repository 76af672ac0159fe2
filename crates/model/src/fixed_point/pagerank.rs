//! PageRank (Brin and Page, 1998) as a sparse linear system (Del Corso, Gullí and Romani, 2005).
//!
//! A page passes on a part `α` of its score, in equal shares along its links: `x = α P x + c`. A page with no links
//! should send its surfers to `c`, which would make its column dense. But that only adds a multiple of `c`, and so only
//! scales `x`. Its column is therefore left empty, and the ranks are `x` divided by its sum.

use std::{
    iter::from_fn,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use super::Links;
use crate::{
    Result, System, Vector,
    error::ensure,
    matrix::Matrix,
    parallel::{self, CHUNK},
    storage::{Scratch, tabulate},
};

/// A link, as its target's place in its piece of rows, then its source, and then its source's number of links. That
/// orders links as the matrix does its entries, and spares each a search through memory for that number.
type Key = u64;

const DEGREE_BITS: u32 = 18;
const TARGET_SHIFT: u32 = Key::BITS - CHUNK.ilog2();
/// Stands for this many links or more.
const MANY: u32 = (1 << DEGREE_BITS) - 1;

impl System {
    /// The system whose solution, divided by its sum, is the pages' ranks. A link that is repeated counts each time.
    ///
    /// `teleport` weighs the pages to which a surfer jumps, and is 1 for each if absent. It may add pages that no link
    /// names.
    pub fn pagerank(links: &Links, damping: f64, teleport: Option<Vector>, threads: usize) -> Result<Self> {
        ensure!((0.0..1.0).contains(&damping), "the damping is {damping}, but must be at least 0 and less than 1");
        let pages = links.pages().max(teleport.as_ref().map_or(0, |teleport| teleport.len() as usize));
        let ones = || Vector::new(tabulate(pages, threads, |_| 1.0)?.into(), threads);
        let teleport = teleport.map_or_else(ones, Ok)?;

        let (mut keys, sizes, degrees) = group_by_target(links, pages, threads)?;
        let mut groups = parallel::split(&mut keys, sizes);
        let lengths = parallel::map(threads, parallel::pieces(pages, CHUNK).zip(&mut groups), |(rows, keys)| {
            sort(keys, pages);
            let is_coupling = |key: Key| source(key) as usize != rows.start + target(key);
            let couplings = keys.windows(2).map(|pair| usize::from((pair[0] != pair[1]) & is_coupling(pair[0])));
            rows.len() + couplings.sum::<usize>() + usize::from(keys.last().is_some_and(|&key| is_coupling(key)))
        });
        let matrix = Matrix::written(pages, &lengths, threads, |piece, rows, writer| {
            let degree = |key: Key| match key as u32 & MANY {
                MANY => f64::from(degrees[source(key) as usize].load(Relaxed)),
                degree => f64::from(degree),
            };
            let share = |repeats: &[Key]| (source(repeats[0]), damping * repeats.len() as f64 / degree(repeats[0]));
            // 1 less the page's own share. Subtracting that would cancel, and lose more than a certificate allows for.
            let kept = |key, loops: f64| (degree(key) - loops + (1.0 - damping) * loops) / degree(key);
            let mut links = groups[piece].chunk_by(Key::eq).peekable();
            for (place, row) in rows.enumerate() {
                let mut next_before = |end: usize| {
                    links.next_if(|repeats| (target(repeats[0]) == place) & ((source(repeats[0]) as usize) < end))
                };
                from_fn(|| next_before(row)).map(share).for_each(|(from, share)| writer.push(from, -share));
                writer.push(row as u32, next_before(row + 1).map_or(1.0, |loops| kept(loops[0], loops.len() as f64)));
                from_fn(|| next_before(pages)).map(share).for_each(|(from, share)| writer.push(from, -share));
                writer.end_row();
            }
        })?;
        Ok(Self { damping: Some(damping), ..Self::new(matrix, teleport, threads)? })
    }
}

fn key(from: u32, to: u32, degree: u32) -> Key {
    Key::from(to) << TARGET_SHIFT | Key::from(from) << DEGREE_BITS | Key::from(degree.min(MANY))
}

fn source(key: Key) -> u32 {
    (key >> DEGREE_BITS) as u32 & Matrix::MAX_ROWS as u32
}

fn target(key: Key) -> usize {
    (key >> TARGET_SHIFT) as usize
}

/// The links, grouped by the piece of rows that they lead to; each group's size; and each page's number of links.
fn group_by_target(links: &Links, pages: usize, threads: usize) -> Result<(Scratch<Key>, Vec<usize>, Vec<AtomicU32>)> {
    let (groups, shares) = (pages.div_ceil(CHUNK), Vec::from_iter(parallel::shares(links.count(), threads)));
    let degrees: Vec<_> = vec![0; pages].into_iter().map(AtomicU32::new).collect();
    let counts = parallel::map(threads, shares.clone(), |share| {
        // A page's links usually come together, and are then added at once.
        let (mut counts, mut page, mut run) = (vec![0; groups], 0, 0);
        for (from, to) in share.map(|link| links.get(link)) {
            counts[to as usize / CHUNK] += 1;
            if from != page {
                degrees[page as usize].fetch_add(run, Relaxed);
                (page, run) = (from, 0);
            }
            run += 1;
        }
        degrees[page as usize].fetch_add(run, Relaxed);
        counts
    });

    let mut keys = Scratch::<Key>::new(links.count())?;
    let mut places: Vec<Vec<_>> = shares.iter().map(|_| Vec::with_capacity(groups)).collect();
    let lengths = (0..groups).flat_map(|group| counts.iter().map(move |counts| counts[group]));
    for (k, place) in parallel::split(&mut keys, lengths).into_iter().enumerate() {
        places[k % shares.len()].push(place.iter_mut());
    }
    parallel::map(threads, shares.into_iter().zip(places), |(share, mut places)| {
        for (from, to) in share.map(|link| links.get(link)) {
            let key = key(from, to, degrees[from as usize].load(Relaxed));
            *places[to as usize / CHUNK].next().expect("the link was counted") = key;
        }
    });
    let sizes = (0..groups).map(|group| counts.iter().map(|counts| counts[group]).sum()).collect();
    Ok((keys, sizes, degrees))
}

/// A radix sort of one group. If the list was in order of source, only the targets are left to sort by.
fn sort(keys: &mut [Key], pages: usize) {
    const DIGIT_BITS: u32 = 12;
    let mut spare = Vec::new();
    if !keys.is_sorted_by_key(|&key| source(key)) {
        for shift in (0..=pages.ilog2()).step_by(DIGIT_BITS as usize) {
            sort_by_digit(keys, &mut spare, 1 << DIGIT_BITS, |key| (source(key) >> shift) as usize % (1 << DIGIT_BITS));
        }
    }
    sort_by_digit(keys, &mut spare, CHUNK, target);
}

fn sort_by_digit(keys: &mut [Key], spare: &mut Vec<Key>, digits: usize, digit: impl Fn(Key) -> usize) {
    let mut starts = vec![0; digits + 1];
    keys.iter().for_each(|&key| starts[digit(key) + 1] += 1);
    (1..starts.len()).for_each(|next| starts[next] += starts[next - 1]);
    (*keys).clone_into(spare);
    for &key in spare.iter() {
        keys[starts[digit(key)]] = key;
        starts[digit(key)] += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::hash::mix;

    #[test]
    fn the_order_of_the_links_makes_no_difference() {
        let link = |k: u64| [mix(k) % 70_000, (mix(!k) % 265).pow(2)].map(|page| page as u32);
        let mut list = Vec::from_iter((0..100_000).map(link));
        let rows = |list: &[[u32; 2]]| {
            let ends = tabulate(2 * list.len(), 1, |at| list.as_flattened()[at]).unwrap();
            let system = System::pagerank(&Links::new(ends.into(), false, 1).unwrap(), 0.5, None, 2).unwrap();
            Vec::from_iter(system.matrix.all_entries())
        };
        let shuffled = rows(&list);
        list.sort_unstable();
        assert!(shuffled == rows(&list) && shuffled.is_sorted_by(|a, b| (a.0, a.1) < (b.0, b.1)));
    }

    #[test]
    fn a_page_with_more_links_than_a_key_can_count_shares_its_score_among_them_all() {
        let degree = MANY as usize + 5;
        let ends = tabulate(2 * degree, 1, |at| (at % 2 * at.div_ceil(2)) as u32).unwrap();
        let system = System::pagerank(&Links::new(ends.into(), false, 1).unwrap(), 0.5, None, 2).unwrap();
        for page in [1, CHUNK as u64 - 1, CHUNK as u64, degree as u64] {
            assert_eq!(Vec::from_iter(system.row(page)), [(0, -0.5 / degree as f64), (page, 1.0)]);
        }
    }
}
