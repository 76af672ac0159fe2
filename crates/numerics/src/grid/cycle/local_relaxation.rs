//! Local relaxation (Bai and Brandt, 1987): solving round the few columns that hold nearly all of a frame's residual.
//!
//! Nearly everywhere a cycle leaves a quarter of the error. Along a thin channel that runs askew to the coarse lines it leaves a half, and such
//! places soon are the whole norm. So they are solved by conjugate gradients, with all else held. That only lowers the error's energy, so it
//! needs no message and no inner product beyond the block.

use super::{Finest, Restricted, finest::add_products};
use crate::grid::{
    network::{Column, Marks, along, fetch, solve_ladders, substituted},
    vectorised,
};

/// A region grows round this part of the columns, which have most residual...
const WORST: f64 = 0.005;
/// ...as far as that is over this part of the frame's norm. It grows by so many columns.
const LEAST_OF_NORM: f32 = 2e-3;
const MARGIN: usize = 3;
/// Its solve ends after so many steps, or once this part of the squared residual is left.
const MOST_STEPS: usize = 20;
const ENOUGH: f64 = 1e-3;

/// The links of so many columns are on their way from memory, as a region grows.
const AHEAD: usize = 6;

const OUTSIDE: u32 = u32::MAX;
/// One column in so many is counted, to tell what is outstanding.
const SAMPLED: usize = 13;

/// The columns that are solved for, the first colour first.
struct Region<const N: usize> {
    columns: Vec<u32>,
    /// Each one's neighbours, as columns of the frame and as places here. A place past the last is held.
    beside: Vec<[u32; 4]>,
    places: Vec<[u32; 4]>,
    links: Vec<[Column<N>; 4]>,
    below: Vec<Column<N>>,
    inverse_pivots: Vec<Column<N>>,
    first_colour: usize,
}

impl<const N: usize> Finest<N> {
    /// Keeps the residual and its restrictions true. Takes the residual's norm on the tile, and returns what its square has lost.
    /// The `held` columns, which are in order, stay as they are.
    pub fn relax_locally(
        &self,
        x: &mut [[f64; N]],
        r: &mut [Column<N>],
        restricted: Restricted<N>,
        norm: f32,
        held: &[u32],
    ) -> f64 {
        let mut seeds = if norm.is_normal() { worst(self, r, norm) } else { Vec::new() };
        seeds.retain(|i| held.binary_search(i).is_err());
        if seeds.is_empty() {
            return 0.0;
        }
        let region = self.region(seeds, held);
        let z = solve(&region, r);
        // Where each column whose residual will change has its present one, counting from 1.
        let (mut numbers, mut before) = (vec![0; self.runs.len() + 1], vec![Column::ZERO]);
        let mut marks = Marks::none(self.runs.len());
        for i in region.columns.iter().chain(region.beside.as_flattened()).map(|&i| i as usize) {
            if i < self.runs.len() && numbers[i] == 0 {
                numbers[i] = before.len() as u32;
                before.push(r[i]);
                marks.0[i] = 1;
            }
        }
        apply(self, &region, z, x, r);
        let mut lost = [0.0; N];
        for i in self.own.iter().flat_map(|own| marks.stretches(own.clone())).flatten() {
            let before = before[numbers[i] as usize];
            (before - r[i]).add_products(before + r[i], &mut lost);
        }
        for i in marks.stretches(0..self.runs.len()).flatten() {
            before[numbers[i] as usize] = r[i] - before[numbers[i] as usize];
        }
        restrict(self, (&marks, &numbers), &before, restricted);
        lost.iter().sum()
    }

    fn region(&self, seeds: Vec<u32>, held: &[u32]) -> Region<N> {
        let mut numbers = vec![OUTSIDE; self.runs.len() + 1];
        seeds.iter().chain(held).for_each(|&i| numbers[i as usize] = 0);
        let (mut queue, mut found) = (seeds, [Vec::new(), Vec::new()]);
        for distance in (0..=MARGIN).rev() {
            let front = Vec::from_iter(queue.drain(..).filter_map(|i| Some((i, self.runs.beside(i as usize)?))));
            for (k, &(i, (colour, beside))) in front.iter().enumerate() {
                if let Some(&(i, (_, [_, west, _, north]))) = front.get(k + AHEAD) {
                    [i, west, north].into_iter().for_each(|i| fetch(self.edges.as_chunks::<2>().0, i as usize));
                    fetch(&self.below, i as usize);
                }
                let links =
                    [(i, 0), (beside[1], 0), (i, 1), (beside[3], 1)].map(|(i, k)| self.edges[2 * i as usize + k]);
                let void = self.runs.len() as u32;
                let beside: [u32; 4] = std::array::from_fn(|k| if links[k] == Column::ZERO { void } else { beside[k] });
                found[colour].push((i, beside, links));
                let new = beside.into_iter().filter(|&j| distance > 0 && j != void);
                queue.extend(new.filter(|&j| std::mem::replace(&mut numbers[j as usize], 0) == OUTSIDE));
            }
        }
        let void = self.runs.len() as u32;
        let (first_colour, found) = (found[0].len(), found.concat());
        numbers.fill(found.len() as u32);
        (0..).zip(&found).filter(|(_, it)| it.0 != void).for_each(|(place, it)| numbers[it.0 as usize] = place);
        let mut region = Region {
            columns: found.iter().map(|it| it.0).collect(),
            beside: found.iter().map(|it| it.1).collect(),
            places: found.iter().map(|it| it.1.map(|j| numbers[j as usize])).collect(),
            links: found.iter().map(|it| it.2).collect(),
            below: found.iter().map(|it| self.below[it.0 as usize]).collect(),
            inverse_pivots: Vec::new(),
            first_colour,
        };
        factor(self, &mut region);
        region
    }
}

/// Conjugate gradients. The first colour is eliminated, which halves the steps. With `D` for the columns' own equations and `L`
/// for the links, the second's matrix is `D − Lᵀ D⁻¹ L`, and its preconditioner `D`. `D p` is kept beside `p`, so `D` is never formed.
fn solve<const N: usize>(region: &Region<N>, r: &[Column<N>]) -> Vec<Column<N>> {
    let (first, zeros) = (region.first_colour, || vec![Column::ZERO; region.columns.len() + 1]);
    let mut given = zeros();
    given.iter_mut().zip(&region.columns).for_each(|(given, &i)| *given = *r.get(i as usize).unwrap_or(&Column::ZERO));
    let [mut z, mut p, mut d_p, mut eliminated, mut inflows, mut preconditioned, mut solved] =
        [(); 7].map(|()| zeros());
    let mut left = given.clone();
    relax(region, 0, &z, &mut left, &mut eliminated);
    relax(region, 1, &eliminated, &mut left, &mut preconditioned);
    let (mut rho, mut beta) = (dot(&left[first..], &preconditioned[first..]), 0.0);
    let enough = ENOUGH * rho;
    for _ in 0..MOST_STEPS {
        combine(&mut p[first..], &preconditioned[first..], [beta, 1.0]);
        combine(&mut d_p[first..], &left[first..], [beta, 1.0]);
        inflows.fill(Column::ZERO);
        relax(region, 0, &p, &mut inflows, &mut eliminated);
        relax(region, 1, &eliminated, &mut inflows, &mut solved);
        // These become the matrix times `p`, and `D⁻¹` times that.
        combine(&mut inflows[first..], &d_p[first..], [-1.0, 1.0]);
        combine(&mut solved[first..], &p[first..], [-1.0, 1.0]);
        let alpha = (rho / dot(&p[first..], &inflows[first..])) as f32;
        if !(alpha > 0.0 && alpha.is_finite()) {
            break;
        }
        combine(&mut z[first..], &p[first..], [1.0, alpha]);
        combine(&mut left[first..], &inflows[first..], [1.0, -alpha]);
        combine(&mut preconditioned[first..], &solved[first..], [1.0, -alpha]);
        let former = std::mem::replace(&mut rho, dot(&left[first..], &preconditioned[first..]));
        beta = (rho / former) as f32;
        if !(rho > enough) {
            break;
        }
    }
    relax(region, 0, &z, &mut given, &mut eliminated);
    z[..first].copy_from_slice(&eliminated[..first]);
    z
}

vectorised! {
    across:
    /// The free columns in which some residual is over a threshold, which a sample sets.
    fn worst<const N: usize>(finest: &Finest<N>, r: &[Column<N>], norm: f32) -> Vec<u32> {
        let (free, size) = (|| finest.runs.bands.iter().map(|band| band.free()), |r: Column<N>| r.max(Column::ZERO - r));
        let (mut threshold, mut sample) = (LEAST_OF_NORM * norm, Vec::new());
        for i in free().flat_map(|columns| columns.step_by(SAMPLED)) {
            if Column([threshold; N]).falls_below(size(r[i])) {
                sample.push(size(r[i]).0.into_iter().fold(0.0, f32::max));
            }
        }
        let room = (WORST * (r.len() / SAMPLED) as f64) as usize;
        if sample.len() > room {
            threshold = *sample.select_nth_unstable_by(room, |one, other| other.total_cmp(one)).1;
        }
        let mut worst = Vec::new();
        for columns in free() {
            let (first, r) = (columns.start, &r[columns]);
            along!(r.len(), |at| {
                let mut over = at.all(threshold).layers_below(at.get(r).max(Column::ZERO - at.get(r)));
                while over != 0 {
                    let k = over.trailing_zeros() as usize / N;
                    worst.push((first + at.first() + k) as u32);
                    over &= u64::MAX.unbounded_shl((N * (k + 1)) as u32);
                }
            });
        }
        worst.truncate(r.len() / 20);
        worst
    }

    fn restrict<const N: usize>(finest: &Finest<N>, which: (&Marks, &[u32]), changes: &[Column<N>], restricted: Restricted<N>) {
        let (marks, numbers) = which;
        for (selection, restricted) in std::hint::black_box(&finest.p.select(marks, true)[..]).iter().zip(restricted) {
            finest.p.restrict_some(
                selection,
                #[inline(always)] |first, room| room.iter_mut().zip(&numbers[first..]).for_each(|(it, &k)| *it = changes[k as usize]),
                restricted,
            );
        }
    }

    fn factor<const N: usize>(finest: &Finest<N>, region: &mut Region<N>) {
        let (ground, mut ladders) = (finest.ground.view(), Vec::with_capacity(2 * region.columns.len()));
        for ((&i, &[a, b, c, d]), &below) in region.columns.iter().zip(&region.links).zip(&region.below) {
            let ground = if (i as usize) < finest.runs.len() { ground.get(i as usize) } else { Column::ZERO };
            ladders.extend([ground + ((a + b) + (c + d)), below]);
        }
        if !ladders.is_empty() {
            solve_ladders(&mut ladders, 2);
        }
        region.inverse_pivots = ladders.into_iter().step_by(2).collect();
    }

    /// Solves each column of one colour, given the other colour's `heads`. Adds what those bring to its `inflows`.
    fn relax<const N: usize>(region: &Region<N>, colour: usize, heads: &[Column<N>], inflows: &mut [Column<N>], solved: &mut [Column<N>]) {
        let places = if colour == 0 { 0..region.first_colour } else { region.first_colour..region.columns.len() };
        for k in places.clone() {
            let ([a, b, c, d], [east, west, south, north]) = (region.links[k], region.places[k].map(|it| it as usize));
            inflows[k] += (a * heads[east] + b * heads[west]) + (c * heads[south] + d * heads[north]);
        }
        let [below, inverse_pivots, inflows] = [&region.below[..], &region.inverse_pivots, inflows].map(|it| &it[places.clone()]);
        let solved = &mut solved[places];
        along!(solved.len(), |at| at.set(solved, substituted(&[at.get(below)], &[at.get(inverse_pivots)], [at.get(inflows)])[0]));
    }

    fn dot<const N: usize>(a: &[Column<N>], b: &[Column<N>]) -> f64 {
        let mut sums = [0.0; 16];
        add_products(a, b, &mut sums);
        sums.iter().sum()
    }

    /// Sets `a` to a weighted sum of itself and `b`.
    fn combine<const N: usize>(a: &mut [Column<N>], b: &[Column<N>], weights: [f32; 2]) {
        along!(a.len(), |at| at.set(a, at.get(a) * weights[0] + at.get(b) * weights[1]));
    }

    /// As a cycle's correction is added, and followed by the residual.
    fn apply<const N: usize>(finest: &Finest<N>, region: &Region<N>, z: Vec<Column<N>>, x: &mut [[f64; N]], r: &mut [Column<N>]) {
        let (mut z, ground, void) = (z, finest.ground.view(), finest.runs.len());
        let columns = || region.columns.iter().map(|&i| i as usize).enumerate().filter(|&(_, i)| i < void);
        for (k, i) in columns() {
            r[i] -= ground.get(i) * z[k];
            z[k] = z[k].add_to(&mut x[i]);
        }
        for (k, i) in columns() {
            let downwards = region.below[k] * (z[k] - z[k].raised(1));
            let mut out = downwards - downwards.lowered(1);
            for side in 0..4 {
                let (place, j) = (region.places[k][side] as usize, region.beside[k][side] as usize);
                let flow = region.links[k][side] * (z[k] - z[place]);
                out += flow;
                if place == region.columns.len() && j < void {
                    r[j] += flow;
                }
            }
            r[i] -= out;
        }
    }
}
