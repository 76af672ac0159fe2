//! The links of a level below the finest, by runs of columns, with no index for each.

use std::ops::Range;

use crate::grid::{
    network::{Bundle, Column, Link, Network, along, compass::EIGHT, fetch},
    vectorised, written_out,
};

/// Columns that follow each other, as do their neighbours in each direction. One that lacks a neighbour is a run by itself.
#[derive(Clone, Copy)]
pub(super) struct Run {
    first: u32,
    length: u32,
    beside: [u32; EIGHT],
}

/// Each band has four *parts*, as its [colours](crate::grid::network::Band) are numbered. Extra columns are in no run.
pub(super) struct Links<const N: usize> {
    runs: Vec<Run>,
    /// Where each part starts, in the runs and in the list.
    starts: Vec<[u32; 2]>,
    /// The edges along the ways of each column and of the void, [shortened](Column::shortened) two by two.
    ways: [Vec<Column<N>>; 2],
    /// As in a [`Network`].
    listed: Vec<Link>,
    edges: Vec<Column<N>>,
}

/// What lies round a run.
pub(super) struct Around<'a, const N: usize> {
    pub first: usize,
    pub count: usize,
    held: [&'a [Column<N>]; 2],
    /// What holds the edge from behind, along each way.
    behind: [&'a [Column<N>]; 4],
    heads: [&'a [Column<N>]; EIGHT],
}

impl<const N: usize> Links<N> {
    pub fn new(a: &Network<N>) -> Self {
        let (void, (beside, starts, listed)) = (a.len() as u32, a.structure());
        let (beside, first_listed) = (beside.as_chunks::<EIGHT>().0, EIGHT / 2 * (a.len() + 1));
        let mut links = Self {
            runs: Vec::new(),
            starts: vec![[0; 2]],
            ways: [(); 2].map(|()| vec![Column::ZERO; a.len() + 1]),
            listed: listed.iter().map(|&link| Link { edge: link.edge - first_listed as u32, ..link }).collect(),
            edges: a.edges[first_listed..].to_vec(),
        };
        for (band, colour) in a.plan.bands.iter().flat_map(|band| (0..4).map(move |colour| (band, colour))) {
            let (columns, mut first) = (band.colour(colour), band.colour(colour).start as u32);
            let goes_on = |last: &[u32; EIGHT], next: &[u32; EIGHT]| {
                last.iter().zip(next).fold(true, |all, (&last, &next)| all & (last + 1 == next) & (next != void))
            };
            for run in beside[columns.clone()].chunk_by(goes_on).filter(|_| columns != band.extra()) {
                links.runs.push(Run { first, length: run.len() as u32, beside: run[0] });
                first += run.len() as u32;
            }
            links.starts.push([links.runs.len() as u32, starts[columns.end]]);
        }
        links.runs.shrink_to_fit();
        shorten(&mut links.ways, a);
        links
    }

    /// The runs of some parts, among the heads `x`.
    #[inline(always)]
    pub fn runs<'a>(&'a self, parts: Range<usize>, x: &'a [Column<N>]) -> impl Iterator<Item = Around<'a, N>> {
        let [level, slanting] = [&self.ways[0][..], &self.ways[1][..]];
        self.runs[self.starts[parts.start][0] as usize..self.starts[parts.end][0] as usize].iter().map(
            #[inline(always)]
            move |&Run { first, length, beside: [a, b, c, d, e, f, g, h] }| {
                let of = |array: &'a [Column<N>], from: u32| &array[from as usize..][..length as usize];
                Around {
                    first: first as usize,
                    count: length as usize,
                    held: [of(level, first), of(slanting, first)],
                    behind: [of(level, b), of(level, d), of(slanting, f), of(slanting, h)],
                    heads: [of(x, a), of(x, b), of(x, c), of(x, d), of(x, e), of(x, f), of(x, g), of(x, h)],
                }
            },
        )
    }

    /// The listed links of some parts: from which column, to which, and the conductance. They come in the order of the first.
    #[inline(always)]
    pub fn listed(&self, parts: Range<usize>) -> impl Iterator<Item = (usize, usize, Column<N>)> {
        let (listed, edges) =
            (self.starts[parts.start][1] as usize..self.starts[parts.end][1] as usize, &self.edges[..]);
        self.listed[listed].iter().map(move |link| (link.from as usize, link.to as usize, edges[link.edge as usize]))
    }
}

impl<const N: usize> Around<'_, N> {
    /// The sum of a `term` of each link's conductance and the head at its far end.
    #[inline(always)]
    pub fn sum<const W: usize>(
        &self,
        at: Bundle<N, W>,
        term: impl Fn(Column<N, W>, Column<N, W>) -> Column<N, W>,
    ) -> Column<N, W> {
        let mut halves = [at.all(-0.0); 2];
        written_out!([0, 1, 2, 3], |way| {
            halves[0] += term(at.get(self.held[way / 2]).lengthened()[way % 2], at.get(self.heads[2 * way]));
            halves[1] += term(at.get(self.behind[way]).lengthened()[way % 2], at.get(self.heads[2 * way + 1]));
        });
        halves[0] + halves[1]
    }

    /// Starts to fetch the edges of a later column.
    #[inline(always)]
    pub fn fetch(&self, k: usize) {
        fetch(self.held[0], k);
        fetch(self.held[1], k);
    }
}

vectorised! {
    across:
    fn shorten<const N: usize>(ways: &mut [Vec<Column<N>>; 2], a: &Network<N>) {
        let (edges, [level, slanting]) = (&a.edges.as_chunks::<4>().0[..a.len()], ways);
        along!(edges.len(), |at| {
            at.set(level, at.gather(|i| edges[i][0]).shortened(at.gather(|i| edges[i][1])));
            at.set(slanting, at.gather(|i| edges[i][2]).shortened(at.gather(|i| edges[i][3])));
        });
    }
}
