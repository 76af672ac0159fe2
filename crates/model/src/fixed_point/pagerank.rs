//! PageRank (Brin and Page, 1998) as a sparse linear system (Del Corso, Gullí and Romani, 2005).
//!
//! A page passes on a part `α` of its score, in equal shares along its links: `x = α P x + c`. A page with no links
//! should send its surfers to `c`, which would make its column dense. But that only adds a multiple of `c`, and so only
//! scales `x`. Its column is therefore left empty, and the ranks are `x` divided by its sum.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use super::Links;
use crate::{
    Result, System, Vector,
    error::ensure,
    matrix::Matrix,
    parallel::{self, CHUNK},
    storage::{Scratch, tabulate},
};

/// A link as `to << 32 | from`, which orders links as the matrix does its entries.
type Key = u64;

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
            sort(keys);
            rows.len() + keys.chunk_by(Key::eq).filter(|repeats| repeats[0] as u32 != (repeats[0] >> 32) as u32).count()
        });
        let matrix = Matrix::written(pages, &lengths, threads, |piece, rows, writer| {
            let degree = |page: u32| f64::from(degrees[page as usize].load(Relaxed));
            let share =
                |repeats: &[Key]| (repeats[0] as u32, damping * repeats.len() as f64 / degree(repeats[0] as u32));
            // 1 less the page's own share. Subtracting that would cancel, and lose more than a certificate allows for.
            let kept = |page, loops: f64| (degree(page) - loops + (1.0 - damping) * loops) / degree(page);
            let mut links = groups[piece].chunk_by(Key::eq).peekable();
            for row in rows.start as u32..rows.end as u32 {
                let diagonal = key(row, row);
                while let Some((from, share)) = links.next_if(|repeats| repeats[0] < diagonal).map(share) {
                    writer.push(from, -share);
                }
                let loops = links.next_if(|repeats| repeats[0] == diagonal);
                writer.push(row, loops.map_or(1.0, |loops| kept(row, loops.len() as f64)));
                while let Some((from, share)) = links.next_if(|repeats| repeats[0] < key(0, row + 1)).map(share) {
                    writer.push(from, -share);
                }
                writer.end_row();
            }
        })?;
        Ok(Self { damping: Some(damping), ..Self::new(matrix, teleport, threads)? })
    }
}

fn key(from: u32, to: u32) -> Key {
    u64::from(to) << 32 | u64::from(from)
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
            *places[to as usize / CHUNK].next().expect("the link was counted") = key(from, to);
        }
    });
    let sizes = (0..groups).map(|group| counts.iter().map(|counts| counts[group]).sum()).collect();
    Ok((keys, sizes, degrees))
}

/// A counting sort of one group by target. If the list was in order of source, that leaves nothing more to do.
fn sort(keys: &mut [Key]) {
    let row = |key: Key| (key >> 32) as usize % CHUNK;
    let mut starts = vec![0; CHUNK + 1];
    keys.iter().for_each(|&key| starts[row(key) + 1] += 1);
    (1..starts.len()).for_each(|row| starts[row] += starts[row - 1]);
    let unsorted = keys.to_vec();
    for key in unsorted {
        keys[starts[row(key)]] = key;
        starts[row(key)] += 1;
    }
    if !keys.is_sorted() {
        keys.chunk_by_mut(|a, b| a >> 32 == b >> 32).for_each(<[Key]>::sort_unstable);
    }
}
