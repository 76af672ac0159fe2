//! How a part of the coarse matrix differs from the one that a unit's levels were built on.

use freewheel_numerics::{Csr, algebraic::stiffening::Link};

/// A link or a leak that is within this factor of what it was has not grown.
const SAME: f64 = 1.1;
/// The levels no longer fit a point whose links have changed by more than these factors.
const LEAST_LEFT: f64 = 0.4;
const MOST_GROWTH: f64 = 4.0;
/// Less than this part of a point's links is taken for none.
const FAINT: f64 = 1e-6;
/// Less than this part of them may be the rounding of a row's sum.
const ROUNDING: f64 = 1e-12;

#[derive(Default)]
pub(super) struct Growth {
    /// With these added, the old matrix is about as stiff as the new one, or stiffer.
    pub links: Vec<Link>,
    /// How many points the old levels do not fit.
    pub misfits: usize,
}

impl Growth {
    pub fn between(old: &Csr, new: &Csr) -> Self {
        let (mut growth, mut changes) = (Self::default(), vec![[0.0; 2]; old.height()]);
        for i in (0..old.height()).filter(|&i| old.row(i) != new.row(i)) {
            let (before, after) = (strengths(old, i), strengths(new, i));
            let is_misfit = |k: usize| {
                let (before, after) = (before[k] + FAINT * before[0], after[k] + FAINT * before[0]);
                after < LEAST_LEFT * before || after > MOST_GROWTH * before
            };
            growth.misfits += usize::from(is_misfit(0) || is_misfit(1));
            old.entries(i).for_each(|(j, value)| changes[j][0] = -value);
            new.entries(i).for_each(|(j, value)| changes[j][1] = -value);
            changes[i] = [old, new].map(|a| a.row(i).1.iter().sum());
            changes[i][0] += ROUNDING * before[0].max(after[0]);
            for j in old.entries(i).chain(new.entries(i)).map(|(j, _)| j).chain([i]) {
                let [was, is] = std::mem::take(&mut changes[j]);
                if j >= i && is - was > (SAME - 1.0) * was.abs() {
                    growth.links.push((i as u32, j as u32, is - was));
                }
            }
        }
        growth
    }
}

/// The sum of a point's links, and that of all but the two strongest. In thin layers those lead up and down, and hide the others.
pub(super) fn strengths(a: &Csr, i: usize) -> [f64; 2] {
    let links = a.entries(i).filter(|&(j, _)| j != i).map(|(_, value)| value.abs());
    let (first, second, rest) = links.fold((0.0_f64, 0.0_f64, 0.0), |(first, second, rest), link| {
        (first.max(link), second.max(link.min(first)), rest + second.min(link))
    });
    [first + second + rest, rest]
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chain(links: [f64; 3]) -> Csr {
        let entries =
            (0..).zip(links).flat_map(|(i, c)| [(i, i, c), (i + 1, i + 1, c), (i, i + 1, -c), (i + 1, i, -c)]);
        Csr::from_triplets(4, 4, entries)
    }

    #[test]
    fn links_that_grow_are_listed_and_points_that_are_cut_off_are_counted() {
        let growth = Growth::between(&chain([1.0, 1.0, 1.0]), &chain([3.0, 1.05, 1e-3]));
        assert_eq!((growth.links, growth.misfits), (vec![(0, 1, 2.0)], 1));
    }
}
