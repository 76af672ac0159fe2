//! Telling which way each of a matrix's couplings runs, from nothing but the order of the rows.
//!
//! Draw a coupling as an arc between its two row numbers. If the cells are numbered along one axis, then the next and then
//! the last, two arcs along the same axis never nest, and an arc encloses only those along faster axes. That stays true
//! whatever cells are removed. So the *height* of an arc, which is the deepest nest of arcs under it, nearly always names
//! its axis. This is a queue layout (Heath and Rosenberg 1992), read backwards.
//!
//! An arc is too low if it happens to enclose none along the next faster axis, as at the tip of a cape or where there is only
//! one layer. Its direction is then only a guess, to be used if the sure ones leave its ends unrelated.

use crate::{
    matrix::Matrix,
    parallel::{self, CHUNK},
};

/// A row's couplings to later rows, the nearest first.
pub(super) type Links = [Option<Link>; 3];

#[derive(Clone, Copy)]
pub(super) struct Link {
    pub to: u32,
    height: u8,
    pub direction: Direction,
    pub trust: Trust,
}

/// How far a link's direction is to be believed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Trust {
    Sure,
    Likely,
    /// It runs east or down.
    Doubtful,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Direction {
    Down,
    East,
    South,
}

/// `None` if the matrix, whose pattern must be symmetric, cannot be a grid in either of the usual orders.
pub(super) fn of(matrix: &Matrix, threads: usize) -> Option<Vec<Links>> {
    let mut links = vec![[None; 3]; matrix.rows()];
    let read = parallel::map(threads, links.chunks_mut(CHUNK).enumerate(), |(piece, links)| {
        ((piece * CHUNK) as u32..).zip(links).all(|(row, links)| {
            let mut later = matrix.row(row).filter(|&(to, _)| to > row);
            let link = |(to, _)| Link { to, height: 0, direction: Direction::Down, trust: Trust::Sure };
            links.fill_with(|| later.next().map(link));
            later.next().is_none()
        })
    });
    (!read.contains(&false) && measure_heights(&mut links)).then_some(())?;
    if is_by_layers(&links) {
        orient_by_layers(&mut links)
    } else {
        orient_by_columns(&mut links)
    }
    Some(links)
}

/// An arc between rows that are not consecutive is at least 1 high, since it cannot run along the fastest axis.
fn measure_heights(links: &mut [Links]) -> bool {
    // The nearest end of an arc that is at least 1 high, and starts at this row or later.
    let mut nearest = u32::MAX;
    links.iter_mut().enumerate().rev().all(|(row, links)| {
        let mut least = 0;
        links.iter_mut().flatten().all(|link| {
            link.height = if nearest <= link.to { 2 } else { u8::from(link.to as usize > row + 1) };
            nearest = if link.height > 0 { nearest.min(link.to) } else { nearest };
            link.height >= std::mem::replace(&mut least, link.height + 1)
        })
    })
}

/// Whether the slowest axis is the one with few cells along it, rather than the fastest. So it is if there are only two.
fn is_by_layers(links: &[Links]) -> bool {
    let (mut runs, mut highest, mut their_length) = (links.len() as f64, 0.0, 0.0);
    for (row, link) in (0..).zip(links).flat_map(|(row, links)| links.iter().flatten().map(move |link| (row, link))) {
        match link.height {
            0 => runs -= 1.0,
            1 => {}
            _ => (highest, their_length) = (highest + 1.0, their_length + f64::from(link.to - row)),
        }
    }
    let [along_fastest, along_slowest] = [runs, their_length / highest].map(|across| links.len() as f64 / across);
    highest == 0.0 || along_fastest > along_slowest
}

/// For rows that go by column, then by row of the grid and then by layer, as in MODFLOW.
fn orient_by_layers(links: &mut [Links]) {
    let mut south_until = 0;
    for link in links.iter_mut().flat_map(|links| links.iter_mut().rev().flatten()) {
        link.direction = [Direction::East, Direction::South, Direction::Down][usize::from(link.height)];
        // The last cell of a line may lie just north of the first of the next, but then no other arc joins those lines.
        link.trust = if link.height > 0 || link.to <= south_until { Trust::Sure } else { Trust::Likely };
        if link.direction == Direction::South {
            south_until = link.to.max(south_until);
        }
    }
}

/// For rows that go by layer, then by column and then by row of the grid, as a [`Grid`](crate::Grid)'s cells do.
fn orient_by_columns(links: &mut [Links]) {
    let (mut south_until, mut east_until) = (0, 0);
    for links in links {
        for link in links.iter_mut().rev().flatten() {
            (link.direction, link.trust) = match link.height {
                2 => (Direction::South, Trust::Sure),
                1 if link.to <= south_until => (Direction::East, Trust::Sure),
                1 => (Direction::South, Trust::Likely),
                _ if link.to <= east_until => (Direction::Down, Trust::Sure),
                _ => (Direction::East, Trust::Doubtful),
            };
            match (link.direction, link.trust) {
                (Direction::South, Trust::Sure) => south_until = link.to.max(south_until),
                (Direction::East, Trust::Sure) => east_until = link.to.max(east_until),
                _ => {}
            }
        }
    }
}
