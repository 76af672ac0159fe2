//! A few links that are added to a symmetric matrix after its levels have been built.
//!
//! They are carried from level to level on the weights as they are, at a cost that depends on their number alone.

use super::Interpolation;
use crate::Csr;

/// Two points, and a positive conductance between them. If they are the same, it ties that point to the ground.
pub type Link = (u32, u32, f64);

/// In order, each from its lower end, and with repeats summed.
pub fn merged(links: impl Iterator<Item = Link>) -> Vec<Link> {
    let mut links = Vec::from_iter(links.map(|(i, j, conductance)| (i.min(j), i.max(j), conductance)));
    links.sort_by_key(|&(i, j, _)| (i, j));
    links.dedup_by(|next, first| ((next.0, next.1) == (first.0, first.1)).then(|| first.2 += next.2).is_some());
    links
}

/// What the links add to the diagonal of a matrix of this height.
pub fn diagonals(links: &[Link], height: usize) -> Vec<f64> {
    let mut sums = vec![0.0; height];
    for &(i, j, conductance) in links {
        sums[i as usize] += conductance;
        sums[j as usize] += if i == j { 0.0 } else { conductance };
    }
    sums
}

pub(super) fn matrix(links: &[Link], height: usize) -> Csr {
    let between = links.iter().filter(|(i, j, _)| i != j).flat_map(|&(i, j, c)| [(i, j, -c), (j, i, -c)]);
    Csr::from_triplets(height, height, (0..).zip(diagonals(links, height)).map(|(i, sum)| (i, i, sum)).chain(between))
}

/// Links among the coarse points that are at least as stiff as the Galerkin product, where the weights sum to one.
pub(super) fn coarsened(links: &[Link], p: &Interpolation) -> Vec<Link> {
    let (mut coarse, mut drop) = (Vec::new(), Vec::<(u32, f64)>::new());
    for &(i, j, conductance) in links {
        if i == j {
            coarse.extend(p.entries(i as usize).map(|(k, weight)| (k as u32, k as u32, weight * conductance)));
            continue;
        }
        // The drop along the link, as a combination of coarse values.
        drop.clear();
        drop.extend(p.entries(i as usize).map(|(k, weight)| (k as u32, weight)));
        for (k, weight) in p.entries(j as usize) {
            match drop.iter_mut().find(|term| term.0 == k as u32) {
                Some(term) => term.1 -= weight,
                None => drop.push((k as u32, -weight)),
            }
        }
        for &(high, up) in drop.iter().filter(|term| term.1 > 0.0) {
            coarse.extend(
                drop.iter().filter(|term| term.1 < 0.0).map(|&(low, down)| (high, low, -up * down * conductance)),
            );
        }
    }
    merged(coarse.into_iter())
}
