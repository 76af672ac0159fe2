//! From the weights that set-up has found to squares.

use super::{AHEAD, Listed, Square, Transfer, WHOLE};
use crate::grid::{
    Shape,
    coarsening::Coarsening,
    network::{Column, Layers, Plan},
    vectorised,
};

impl<const N: usize> Transfer<N> {
    /// `present` are the cells of the `fine` level that are linked to any other.
    pub fn new(fine: &Plan, present: &[Layers], coarsening: &Coarsening<N>, shape: &Shape) -> Self {
        let (coarse, bands) = (coarsening.plan.places.len(), coarsening.plan.bands.len());
        let mut transfer = Self {
            squares: Vec::with_capacity(coarse + 4 * bands),
            weights: Vec::with_capacity(coarse + 4 * bands),
            listed: Vec::new(),
            starts: vec![[0; 2]],
            fine: fine.places.len(),
            coarse,
        };
        fill(&mut transfer, fine, present, coarsening, shape);
        transfer.squares.shrink_to_fit();
        transfer.weights.shrink_to_fit();
        transfer.listed.shrink_to_fit();
        transfer
    }
}

/// A tiny sum is never rounded far up: its cell is held fast, and may have a huge residual.
#[inline(always)]
fn root_of<const N: usize>(sum: Column<N>) -> Column<N> {
    let root = sum.sqrt() * WHOLE;
    (root - (Column([0.5; N]) - root * 0.03).max(Column::ZERO)).max(Column::ZERO).rounded()
}

vectorised! {
    fn fill<const N: usize>(p: &mut Transfer<N>, fine: &Plan, present: &[Layers], coarsening: &Coarsening<N>, shape: &Shape) {
        let (level, within, [down, across]) = (fine.spacing.ilog2(), fine.spacing - 1, shape.reach());
        let empty = Square { fine: [p.fine as u32; 4], coarse: [p.coarse as u32; 4], present: Layers(0) };
        let mut row = vec![(empty, [Column::<N>::ZERO; 4]); ((across.end() - across.start()) >> (level + 1)) as usize + 1];
        let (mut listed, places) = ([Vec::new(), Vec::new()], &coarsening.plan.places[..]);
        let is_corner = |&i: &u32| (places[i as usize][0] | places[i as usize][1]) & (2 * within + 1) == 0;
        for (band, top) in (0..coarsening.plan.bands.len()).zip(down.step_by(2 << level)) {
            let columns = fine.band(2 * band).all().start..fine.band(2 * band + 1).all().end;
            for (i, &place @ [y, x]) in columns.clone().zip(&fine.places[columns]) {
                let (parents, weights) = coarsening.p.entries(i);
                coarsening.p.fetch(i & !63, 8 * AHEAD + (i & 63));
                let (square, pairs) = &mut row[((x - across.start()) >> (level + 1)) as usize];
                let k = (2 * (y >> level & 1) + (x >> level & 1)) as usize;
                let is_regular = (y | x) & within == 0 && parents.iter().all(is_corner);
                if is_regular && k == 0 {
                    (square.fine[0], square.coarse[0], square.present) = (i as u32, parents[0], present[i]);
                    continue;
                }
                let [mut sum, mut so_far, mut given] = [Column::ZERO; 3];
                for &weight in weights {
                    sum += weight;
                }
                let (root, scale, mut fractions) = (root_of(sum), Column([WHOLE; N]) / sum.nonzero(), [Column::ZERO; 4]);
                for (&coarse, &weight) in parents.iter().zip(weights) {
                    so_far += weight;
                    let fraction = (so_far * scale).max(Column::ZERO).rounded() - given;
                    given += fraction;
                    if is_regular {
                        let corner = 2 * usize::from(places[coarse as usize][0] > y) + usize::from(places[coarse as usize][1] > x);
                        (square.coarse[corner], fractions[corner]) = (coarse, fraction);
                    } else {
                        listed[usize::from(shape.owns(place))].push(Listed { fine: i as u32, coarse, pair: fraction.paired(root) });
                    }
                }
                if is_regular {
                    (square.fine[k], pairs[k - 1]) = (i as u32, fractions[k].paired(root));
                }
                if is_regular && k == 3 {
                    pairs[3] = fractions[1].paired(fractions[2]);
                }
            }
            for (is_own, listed) in [false, true].into_iter().zip(&mut listed) {
                for ((square, pairs), x) in row.iter_mut().zip(across.clone().step_by(2 << level)) {
                    if square.fine != empty.fine && shape.owns([top, x]) == is_own {
                        p.weights.push(std::mem::replace(pairs, [Column::ZERO; 4]));
                        p.squares.push(std::mem::replace(square, empty));
                    }
                }
                p.listed.append(listed);
                p.starts.push([p.squares.len() as u32, p.listed.len() as u32]);
            }
        }
    }
}
