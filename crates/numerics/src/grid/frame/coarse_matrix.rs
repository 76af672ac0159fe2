//! One tile's part of the coarse matrix, as a network on the frame's coarse points.

use super::{Shape, points::Points};
use crate::grid::{coarsening::Rim, network::Network};

/// The detail gives way when the coarse values move, so the Galerkin product is stiffer than what it stands for. A top
/// that believed it would misjudge the other sites, and learn better only a crossing later. So each level's product is
/// scaled by this.
const SOFTNESS_A_LEVEL: f32 = 0.95;

/// Every term of a row is a multiple of its *grain*, a power of 2 that is at most this part of its links. The row's diagonal and its sum are
/// then exact. The tier above would take a rounding of those for ground, which draws water in proportion to the height above the datum.
const GRAIN: f64 = 16.0 * f64::EPSILON;

/// Two points and the conductance between them.
type Link = (u32, u32, f32);

#[derive(Clone, Debug, Default, PartialEq)]
pub struct CoarseMatrix {
    sideways: Vec<Link>,
    upright: Vec<Link>,
    ground: Vec<(u32, f32)>,
    /// For each of those, its slot on the coarsest level and its margin.
    sources: Vec<(u32, f32)>,
    /// By point.
    grains: Vec<f64>,
    softness: f32,
}

impl CoarseMatrix {
    /// What lies on the tile's border comes from the tile's own part of that, and the rest from the `whole` coarsest level.
    pub(super) fn new<const N: usize>(whole: &Network<N>, on_border: &Rim<N>, shape: &Shape, points: &Points) -> Self {
        let softness = (0..shape.depth()).fold(1.0, |softness, _| softness * SOFTNESS_A_LEVEL);
        let (places, mut matrix) = (&whole.plan.places, Self { softness, ..Self::default() });
        for i in (0..whole.len()).filter(|&i| shape.touches(places[i])) {
            let links = Vec::from_iter(on_border.links_in_tile(whole, shape, i));
            let [_, below] = on_border.upright_in_tile(whole, i);
            for (layer, point) in (0..N).filter_map(|layer| Some((layer, points.of(i * N + layer)?))) {
                let link = |other: usize, conductance: f32| {
                    let other = points.of(other).filter(|&other| other != point && conductance > 0.0)?;
                    Some((point, other, softness * conductance))
                };
                let (level, below) = (|| links.iter().map(|&(j, it)| (j, it.0[layer])), below.0[layer]);
                matrix.sideways.extend(level().filter(|&(j, _)| i < j).filter_map(|(j, it)| link(j * N + layer, it)));
                matrix.upright.extend(link(i * N + (layer + 1) % N, below));
                // The margin covers the rounding of a row's sum by the tier above, and gives every point a diagonal.
                let margin = 1e-14 * (below + level().map(|(_, it)| it).sum::<f32>()) + 1e-32;
                matrix.ground.push((point, 0.0));
                matrix.sources.push(((i * N + layer) as u32, margin));
            }
        }
        matrix.round_links();
        matrix.follow_ground(whole, on_border);
        matrix
    }

    fn round_links(&mut self) {
        let ends = self.sideways.iter().chain(&self.upright).map(|&(i, j, _)| i.max(j));
        let points = ends.chain(self.ground.iter().map(|it| it.0)).max().map_or(0, |last| last as usize + 1);
        let [sideways, upright] = self.sideways_and_upright(points);
        let power_of_2 = |size: f64| f64::from_bits(size.max(f64::MIN_POSITIVE).to_bits() & f64::INFINITY.to_bits());
        self.grains = sideways.iter().zip(upright).map(|(one, other)| power_of_2(GRAIN * (one + other))).collect();
        for (i, j, conductance) in self.sideways.iter_mut().chain(&mut self.upright) {
            *conductance = rounded_up(*conductance, self.grains[*i as usize].max(self.grains[*j as usize]));
        }
    }

    pub(super) fn follow_ground<const N: usize>(&mut self, whole: &Network<N>, on_border: &Rim<N>) {
        for ((point, ground), &(slot, margin)) in self.ground.iter_mut().zip(&self.sources) {
            let given = on_border.upright_in_tile(whole, slot as usize / N)[0].0[slot as usize % N];
            *ground = rounded_up(self.softness * given + margin, self.grains[*point as usize]);
        }
    }

    /// The sum of each row, for so many points.
    pub fn ground(&self, points: usize) -> Vec<f64> {
        let mut ground = vec![0.0; points];
        self.ground.iter().for_each(|&(i, conductance)| ground[i as usize] += f64::from(conductance));
        ground
    }

    /// The sums of each point's links of either sort, for so many points.
    pub fn sideways_and_upright(&self, points: usize) -> [Vec<f64>; 2] {
        [&self.sideways, &self.upright].map(|links| {
            let mut sums = vec![0.0; points];
            for &(i, j, conductance) in links {
                [i, j].into_iter().for_each(|end| sums[end as usize] += f64::from(conductance));
            }
            sums
        })
    }

    /// The entries as (row, column, value), for so many points.
    pub fn entries(&self, points: usize) -> Vec<(u32, u32, f64)> {
        let mut entries = Vec::from_iter((0..).zip(self.ground(points)).map(|(i, ground)| (i, i, ground)));
        for &(i, j, conductance) in self.sideways.iter().chain(&self.upright) {
            let conductance = f64::from(conductance);
            entries[i as usize].2 += conductance;
            entries[j as usize].2 += conductance;
            entries.extend([(i, j, -conductance), (j, i, -conductance)]);
        }
        entries.retain(|&(_, _, value)| value != 0.0);
        entries
    }

    /// About the squared residual that interpolating these coarse values leaves on the cells between them. A sideways
    /// flow is spread over a line of `spacing` cells at each of as many steps, and any other over the whole area.
    pub(super) fn roughness(&self, u: &[f64], spacing: u32) -> f64 {
        let squared = |links: &[Link]| links.iter().map(|&link| flow(link, u).powi(2)).sum::<f64>();
        let grounded = self.ground.iter().map(|&(i, conductance)| (f64::from(conductance) * u[i as usize]).powi(2));
        squared(&self.sideways) + (squared(&self.upright) + grounded.sum::<f64>()) / f64::from(spacing.pow(2))
    }

    /// `y += C u`.
    pub fn add_product(&self, y: &mut [f64], u: &[f64]) {
        for &(i, conductance) in &self.ground {
            y[i as usize] += f64::from(conductance) * u[i as usize];
        }
        for &link @ (i, j, _) in self.sideways.iter().chain(&self.upright) {
            let flow = flow(link, u);
            y[i as usize] += flow;
            y[j as usize] -= flow;
        }
    }
}

fn rounded_up(conductance: f32, grain: f64) -> f32 {
    let grains = f64::from(conductance) / grain;
    if grains.is_finite() { (grains.ceil() * grain) as f32 } else { conductance }
}

#[inline]
fn flow((i, j, conductance): Link, u: &[f64]) -> f64 {
    f64::from(conductance) * (u[i as usize] - u[j as usize])
}
