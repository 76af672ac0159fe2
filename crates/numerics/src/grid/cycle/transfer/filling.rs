//! From the weights that set-up has found to squares.

use super::{AHEAD, Listed, Strip, Transfer, WHOLE};
use crate::grid::{
    Shape,
    coarsening::{Coarsening, Status},
    network::{Column, Layers, Plan, along},
    vectorised, written_out,
};

/// A square as it is filled.
#[derive(Clone, Copy)]
struct Square<const N: usize> {
    fine: [u32; 4],
    /// Those of its two sides, and of its middle.
    weights: [Column<N>; 8],
    present: Layers,
}

impl<const N: usize> Transfer<N> {
    /// `present` are the cells of the `fine` level that are linked to any other.
    pub fn new(fine: &Plan, present: &[Layers], coarsening: &Coarsening<N>, shape: &Shape) -> Self {
        let (coarse, bands) = (coarsening.plan.places.len(), coarsening.plan.bands.len());
        let weights = [(); 4].map(|()| Vec::with_capacity(coarse + 4 * bands));
        let mut transfer = Self { weights, starts: vec![[0; 2]], fine: fine.places.len(), coarse, ..Self::default() };
        fill(&mut transfer, fine, present, coarsening, shape);
        transfer.present.resize(transfer.weights[0].len() * N / 8 + 8, 0);
        transfer.strips.shrink_to_fit();
        transfer.weights.iter_mut().for_each(Vec::shrink_to_fit);
        transfer.present.shrink_to_fit();
        transfer.listed.shrink_to_fit();
        transfer
    }

    /// Adds a square to the last part, but for its weights.
    #[inline(always)]
    fn push(&mut self, number: usize, square: &Square<N>, coarse: [[u32; 2]; 2]) {
        let (first, fine) = (number, square.fine);
        if self.present.len() < first * N / 8 + 8 {
            self.present.resize(2 * self.present.len() + 64, 0);
        }
        let bytes = self.present[first * N / 8..].first_chunk_mut().expect("there is room");
        *bytes = (u64::from_le_bytes(*bytes) | square.present.0 << (first * N % 8)).to_le_bytes();
        let new = Strip { first: first as u32, length: 1, fine, coarse };
        let is_whole = !fine.contains(&(self.fine as u32)) & !coarse.as_flattened().contains(&(self.coarse as u32));
        match self.strips[self.starts[self.starts.len() - 1][0] as usize..].last_mut() {
            Some(last) if is_whole && last.part(last.length as usize..last.length as usize + 1) == new => {
                last.length += 1
            }
            _ => self.strips.push(new),
        }
    }
}

/// A tiny sum is never rounded far up: its cell is held fast, and may have a huge residual.
#[inline(always)]
fn root_of<const N: usize, const W: usize>(sum: Column<N, W>) -> Column<N, W> {
    let root = sum.sqrt() * WHOLE;
    (root - (Column::all(0.5) - root * 0.03).max(Column::ZERO)).max(Column::ZERO).rounded()
}

/// Makes whole numbers of the fractions that some weights are of their sum, and returns the root of that.
#[inline(always)]
fn round<const N: usize, const W: usize>(weights: &mut [Column<N, W>]) -> Column<N, W> {
    let [mut sum, mut so_far, mut given] = [Column::ZERO; 3];
    for &weight in &*weights {
        sum += weight;
    }
    let scale = Column::all(WHOLE) / sum.nonzero();
    for weight in weights {
        so_far += *weight;
        *weight = (so_far * scale).max(Column::ZERO).rounded() - given;
        given += *weight;
    }
    root_of(sum)
}

vectorised! {
    across:
    fn fill<const N: usize>(p: &mut Transfer<N>, fine: &Plan, present: &[Layers], coarsening: &Coarsening<N>, shape: &Shape) {
        let (level, within, [down, across]) = (fine.spacing.ilog2(), fine.spacing - 1, shape.reach());
        let empty = Square { fine: [p.fine as u32; 4], weights: [Column::<N>::ZERO; 8], present: Layers(0) };
        let number = |x: u32| ((x - across.start()) >> (level + 1)) as usize;
        let (mut row, mut listed, places) = (vec![empty; number(*across.end()) + 1], [Vec::new(), Vec::new()], &coarsening.plan.places[..]);
        let is_corner = |&i: &u32| (places[i as usize][0] | places[i as usize][1]) & (2 * within + 1) == 0;
        // Only the finest level's residual is restricted in two parts, and the others' strips are better whole.
        let is_in_tile = |place| level == 0 && shape.owns(place);
        let corners_of = |band: usize| {
            let mut corners = vec![places.len() as u32; number(*across.end()) + 2];
            let all = coarsening.plan.band(band).all();
            (all.start as u32..all.end as u32).filter(is_corner).for_each(|i| corners[number(places[i as usize][1])] = i);
            corners
        };
        let (mut lower, mut fractions, mut weights_in_order) = (corners_of(0), Vec::new(), Vec::new());
        for (band, top) in (0..coarsening.plan.bands.len()).zip(down.step_by(2 << level)) {
            let upper = std::mem::replace(&mut lower, corners_of(band + 1));
            let columns = fine.band(2 * band).all().start..fine.band(2 * band + 1).all().end;
            for (i, &place @ [y, x]) in columns.clone().zip(&fine.places[columns]) {
                let (parents, weights) = coarsening.p.entries(i);
                coarsening.p.fetch(i & !63, 8 * AHEAD + (i & 63));
                let (square, is_in_square) = (&mut row[number(x)], (y | x) & within == 0);
                let k = (2 * (y >> level & 1) + (x >> level & 1)) as usize;
                if is_in_square {
                    square.fine[k] = i as u32;
                }
                match (k, coarsening.status[i]) {
                    (0, _) if is_in_square => square.present = present[i],
                    (3, Status::Regular) => square.weights[4..].copy_from_slice(weights),
                    (_, Status::Regular) => square.weights[2 * k - 2..2 * k].copy_from_slice(weights),
                    _ if is_in_square && parents.iter().all(is_corner) => {
                        for (&coarse, &weight) in parents.iter().zip(weights) {
                            let corner = 2 * usize::from(places[coarse as usize][0] > y) + usize::from(places[coarse as usize][1] > x);
                            square.weights[2 * k - 2 + if k == 3 { corner } else { corner.min(1) }] = weight;
                        }
                    }
                    _ => {
                        weights.clone_into(&mut fractions);
                        let root = round(&mut fractions);
                        for (&coarse, fraction) in parents.iter().zip(&fractions) {
                            listed[usize::from(is_in_tile(place))].push(Listed { fine: i as u32, coarse, pair: fraction.paired(root) });
                        }
                    }
                }
            }
            weights_in_order.clear();
            for (is_own, listed) in [false, true].into_iter().zip(&mut listed) {
                for ((k, square), x) in row.iter_mut().enumerate().zip(across.clone().step_by(2 << level)) {
                    if square.fine != empty.fine && is_in_tile([top, x]) == is_own {
                        p.push(p.weights[0].len() + weights_in_order.len(), square, [[upper[k], upper[k + 1]], [lower[k], lower[k + 1]]]);
                        weights_in_order.push(square.weights);
                        *square = empty;
                    }
                }
                p.listed.append(listed);
                p.starts.push([p.strips.len() as u32, p.listed.len() as u32]);
            }
            let first = p.weights[0].len();
            p.weights.iter_mut().for_each(|pairs| pairs.resize(first + weights_in_order.len(), Column::ZERO));
            along!(weights_in_order.len(), |at| {
                let mut all = [at.all(0.0); 8];
                written_out!([0, 1, 2, 3, 4, 5, 6, 7], |k| all[k] = at.gather(|square| weights_in_order[square][k]));
                let roots = [round(&mut all[..2]), round(&mut all[2..4]), round(&mut all[4..])];
                let pairs = [all[1].paired(roots[0]), all[3].paired(roots[1]), all[7].paired(roots[2]), all[5].paired(all[6])];
                written_out!([0, 1, 2, 3], |k| at.after(first).set(&mut p.weights[k], pairs[k]));
            });
        }
    }
}
