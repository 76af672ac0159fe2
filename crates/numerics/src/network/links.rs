//! A network, in four bytes a link.

use multiversion::multiversion;

use super::level::most_slots;
use crate::{Csr, CsrView};

/// The strongest link of the finest level is scaled to this, which leaves room for the sums on coarser levels.
const STRONGEST: f64 = 1.0 / (1 << 20) as f64;

/// How a link is packed: the far end in the low bits, and in the rest a floating-point conductance between 0 and 2, with
/// as many digits as fit. Both ends of a link round it alike, so a rounded network conserves water exactly.
#[derive(Clone, Copy)]
pub(super) struct Format {
    pub mask: u32,
}

impl Format {
    pub fn for_points(points: usize) -> Self {
        assert!(points <= Network::MOST_POINTS, "{points} points leave no room for conductances");
        Self { mask: (most_slots(points) + 1).next_power_of_two() as u32 - 1 }
    }

    #[inline(always)]
    pub fn pack(self, point: u32, conductance: f32) -> u32 {
        ((conductance.to_bits().min(1.0_f32.to_bits()) << 2) + self.mask / 2) & !self.mask | point
    }

    #[inline(always)]
    pub fn point(self, word: u32) -> usize {
        (word & self.mask) as usize
    }

    #[inline(always)]
    pub fn conductance(self, word: u32) -> f32 {
        f32::from_bits((word & !self.mask) >> 2)
    }
}

pub struct Network {
    pub(super) format: Format,
    /// Point `i` has the links `words[starts[i]..starts[i + 1]]`.
    pub(super) starts: Vec<u32>,
    pub(super) words: Vec<u32>,
    /// Each point's conductance to ground.
    pub(super) grounds: Vec<f64>,
    /// Each point's conductance to points outside the network, which a cycle holds still as it does the ground.
    pub(super) ties: Vec<f32>,
    /// The sum of the conductances of each point's links.
    pub(super) degrees: Vec<f32>,
    /// All conductances are multiples of this.
    pub(super) unit: f64,
}

impl Network {
    /// With more, a conductance would keep fewer than three binary digits.
    pub const MOST_POINTS: usize = 3 << 20;

    /// The network of a symmetric matrix with a positive diagonal. Columns past the last row are outside it.
    ///
    /// A positive coupling is left out, and so is a negative sum of a row. Either makes the network stiffer than the
    /// matrix, so its corrections fall short and never overshoot.
    pub fn of(a: CsrView) -> Self {
        let height = a.height();
        let unit = strongest_link(&a.values[..a.starts[height] as usize]).max(1e-290) / STRONGEST;
        let mut network = Self::with_capacity(height, a.nonzeros(), unit);
        let (format, scale) = (network.format, -1.0 / unit);
        let mut end = 0;
        for i in 0..height {
            let (mut sum, mut tie, mut degree) = (0.0, 0.0, 0.0);
            for (j, value) in a.entries(i) {
                let conductance = (value * scale) as f32;
                let (word, is_link) = (format.pack(j as u32 & format.mask, conductance), conductance > 0.0);
                network.words[end] = word;
                end += usize::from(is_link & (j < height));
                degree += if is_link & (j < height) { format.conductance(word) } else { 0.0 };
                tie += if is_link & (j >= height) { conductance } else { 0.0 };
                sum += value;
            }
            network.end_point(end, degree, (-sum * scale).max(0.0), tie);
        }
        network
    }

    pub(super) fn with_capacity(points: usize, links: usize, unit: f64) -> Self {
        let mut starts = Vec::with_capacity(points + 1);
        starts.push(0);
        let (grounds, ties, degrees) =
            (Vec::with_capacity(points), Vec::with_capacity(points), Vec::with_capacity(points));
        Self { format: Format::for_points(points), starts, words: vec![0; links + 1], grounds, ties, degrees, unit }
    }

    /// Adds a point whose links have been written, up to the word `end`.
    #[inline(always)]
    pub(super) fn end_point(&mut self, end: usize, degree: f32, ground: f64, tie: f32) {
        self.starts.push(end as u32);
        self.degrees.push(degree);
        self.grounds.push(ground);
        self.ties.push(tie);
    }

    pub fn points(&self) -> usize {
        self.grounds.len()
    }

    #[inline(always)]
    pub(super) fn words(&self, point: usize) -> &[u32] {
        &self.words[self.starts[point] as usize..self.starts[point + 1] as usize]
    }

    /// A point's links, as (far end, conductance) pairs.
    #[inline(always)]
    pub(super) fn links(&self, point: usize) -> impl Iterator<Item = (usize, f32)> {
        let format = self.format;
        self.words(point).iter().map(move |&word| (format.point(word), format.conductance(word)))
    }

    #[inline(always)]
    pub(super) fn diagonal(&self, point: usize) -> f64 {
        f64::from(self.degrees[point] + self.ties[point]) + self.grounds[point]
    }

    /// The conductance from a point to all that a cycle holds still.
    pub(super) fn held(&self, point: usize) -> f64 {
        self.grounds[point] + f64::from(self.ties[point])
    }

    /// The matrix in the network's own unit, with the ties on its diagonal.
    pub(super) fn matrix(&self) -> Csr {
        let mut matrix = Csr::with_capacity(self.points(), self.points(), self.words.len() + self.points());
        (0..self.points()).for_each(|i| _ = self.write_row(i, (1.0, self.held(i)), |_| true, &mut matrix));
        matrix
    }

    /// The matrix without the ties, as the sum of two: that of the first `own` points by themselves, and all the rest.
    /// Both have an empty row after those of the points.
    pub fn sealed_matrices(&self, own: usize) -> [Csr; 2] {
        let (points, own_links) = (self.points(), self.starts[own] as usize);
        let mut inner = Csr::with_capacity(points + 1, points + 1, own_links + own);
        let mut outer = Csr::with_capacity(points + 1, points + 1, 2 * (self.starts[points] as usize - own_links));
        for i in 0..own {
            if self.write_row(i, (self.unit, self.grounds[i]), |j| j < own, &mut inner) {
                outer.end_row();
            } else {
                self.write_row(i, (self.unit, 0.0), |j| j >= own, &mut outer);
            }
        }
        (own..points).for_each(|i| _ = self.write_row(i, (self.unit, self.grounds[i]), |_| true, &mut outer));
        outer.end_row();
        (own..=points).for_each(|_| inner.end_row());
        [inner, outer]
    }

    /// Adds a row with some ground and some of a point's links, and says whether those were all of them.
    #[inline(always)]
    fn write_row(
        &self,
        i: usize,
        (unit, ground): (f64, f64),
        is_wanted: impl Fn(usize) -> bool,
        matrix: &mut Csr,
    ) -> bool {
        let (mut diagonal, start) = (ground * unit, matrix.columns.len());
        let entries = self.links(i).map(|(j, conductance)| {
            let conductance = f64::from(conductance) * unit;
            diagonal += if is_wanted(j) { conductance } else { 0.0 };
            (j as u32, -conductance, is_wanted(j))
        });
        matrix.push_wanted(self.words(i).len(), entries);
        let is_whole = matrix.columns.len() - start == self.words(i).len();
        matrix.push(i as u32, diagonal);
        matrix.end_row();
        is_whole
    }
}

/// The size of the most negative value, or 0.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512bw+avx512dq", "x86_64+avx2"))]
fn strongest_link(values: &[f64]) -> f64 {
    // As unsigned integers, negative numbers come last and in order of size.
    -f64::from_bits(values.iter().fold((-0.0_f64).to_bits(), |most, value| value.to_bits().max(most)))
}
