//! A graph like a crawl of the web, for PageRank.
//!
//! Pages come site by site, and sizes of sites and numbers of links follow power laws. Most links stay within their site
//! and favour its first pages. The rest go anywhere and favour a few hubs. Some pages have no links, and some sites none
//! that lead out: traps like those hold the power iteration to its worst rate (Haveliwala and Kamvar, 2003).

use std::{fmt, ops::Range, str::FromStr};

use super::{name::Options, noise::Noise};
use crate::{
    Error, Links, Result,
    error::{ensure, invalid},
    parallel::{self, CHUNK},
    storage::Scratch,
};

const DANGLING: f64 = 0.15;
const TRAPS: f64 = 0.05;
const SMALLEST_SITE: f64 = 8.0;
/// The mean is about twice this.
const FEWEST_LINKS: f64 = 5.0;
const MOST_LINKS: f64 = 1000.0;

/// Written like `web:pages=1000000,seed=1,local=80`. Only the pages must be given.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Web {
    pages: u32,
    seed: u64,
    /// The percentage of links that stay within their site. With none there are no traps either.
    local: u32,
}

impl Web {
    pub const NAME: &str = "web";

    /// All the links, in order of the page that they lead from.
    pub fn links(&self, threads: usize) -> Result<Links> {
        let pieces: Vec<_> = parallel::pieces(self.pages as usize, CHUNK).collect();
        let counts = parallel::map(threads, pieces.clone(), |piece| {
            self.sites(piece).flat_map(|site| site.clone().map(move |page| self.degree(&site, page) as usize)).sum()
        });
        let mut ends = Scratch::<u32>::new(2 * counts.iter().sum::<usize>())?;
        let outputs = parallel::split(ends.as_chunks_mut().0, counts);
        parallel::map(threads, pieces.into_iter().zip(outputs), |(piece, links)| {
            let mut links = links.iter_mut();
            for site in self.sites(piece) {
                for page in site.clone() {
                    (0..self.degree(&site, page)).zip(&mut links).for_each(|(k, link)| {
                        *link = [page, self.target(&site, page, k)];
                    });
                }
            }
        });
        Links::new(ends.freeze().into(), false, threads)
    }

    fn uniform(&self, stream: u64, page: u32, k: u32) -> f64 {
        Noise { seed: self.seed }.uniform(stream, page, k)
    }

    /// No site spans two pieces, so that each piece can be made by itself.
    fn sites(&self, piece: Range<usize>) -> impl Iterator<Item = Range<u32>> {
        let site = move |first: u32| {
            let size = SMALLEST_SITE / (1.0 - self.uniform(0, first, 0));
            first..(f64::from(first) + size).min(piece.end as f64) as u32
        };
        let first = Some(site(piece.start as u32));
        std::iter::successors(first, move |last| Some(site(last.end)).filter(|next| !next.is_empty()))
    }

    fn is_trap(&self, site: &Range<u32>) -> bool {
        self.local > 0 && self.uniform(1, site.start, 0) < TRAPS
    }

    fn degree(&self, site: &Range<u32>, page: u32) -> u32 {
        // The last page has links, so that the list shows how many pages there are.
        let dangles = self.uniform(2, page, 0) < DANGLING && !self.is_trap(site) && page + 1 < self.pages;
        if dangles { 0 } else { (FEWEST_LINKS / (1.0 - self.uniform(3, page, 0)).sqrt()).min(MOST_LINKS) as u32 }
    }

    fn target(&self, site: &Range<u32>, page: u32, k: u32) -> u32 {
        let draw = self.uniform(4, page, k);
        if self.is_trap(site) || 100.0 * self.uniform(5, page, k) < f64::from(self.local) {
            return site.start + (site.len() as f64 * draw * draw) as u32;
        }
        let popularity = (f64::from(self.pages) * draw * draw * draw) as u64;
        Noise { seed: self.seed }.shuffle(popularity, self.pages.into()) as u32
    }
}

impl fmt::Display for Web {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:pages={},seed={},local={}", Self::NAME, self.pages, self.seed, self.local)
    }
}

impl FromStr for Web {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        const MOST_PAGES: u32 = 500_000_000;
        let (name, options) = text.split_once(':').unwrap_or((text, ""));
        ensure!(name == Self::NAME, "the gallery's graph is called `{}`, not `{name}`", Self::NAME);
        let mut options = Options::parse(options)?;
        let pages = options.take("pages")?.ok_or_else(|| invalid!("give the graph a size, as in web:pages=100000"))?;
        let web = Self { pages, seed: options.take("seed")?.unwrap_or(1), local: options.take("local")?.unwrap_or(80) };
        options.finish(name, web)?;
        ensure!((1..=MOST_PAGES).contains(&pages), "the web must have between 1 and {MOST_PAGES} pages, not {pages}");
        ensure!(web.local <= 100, "`local` is a percentage, and cannot be {}", web.local);
        Ok(web)
    }
}
