//! Gaussian elimination of a sparse M-matrix in double-double numbers. Such a matrix needs no pivoting, so the order is chosen once, by least degree.

use std::collections::{BTreeMap, BTreeSet};

use qd::Quad;

pub(super) struct Elimination {
    /// The place of each entry off the diagonal, by row and column. The diagonal comes first.
    places: BTreeMap<[usize; 2], usize>,
    pivots: Vec<Pivot>,
    pub entries: usize,
    /// The products that one factorisation takes.
    pub work: usize,
}

struct Pivot {
    node: usize,
    /// Each later node that it is joined to, with the places of their entries in its column and in its row.
    later: Vec<[usize; 3]>,
    /// The place of the entry between each two of those.
    targets: Vec<u32>,
}

impl Elimination {
    /// Returns `None` if a factorisation would take more than `most_work`.
    pub fn new(nodes: usize, pairs: impl Iterator<Item = [usize; 2]>, most_work: usize) -> Option<Self> {
        let mut joined = vec![BTreeSet::new(); nodes];
        pairs.for_each(|[one, other]| _ = (joined[one].insert(other), joined[other].insert(one)));
        let mut queue = BTreeSet::from_iter((0..nodes).map(|node| (joined[node].len(), node)));
        let mut this = Self { places: BTreeMap::new(), pivots: Vec::new(), entries: nodes, work: 0 };
        while let Some((degree, node)) = queue.pop_first() {
            this.work += (degree + 1).pow(2);
            if this.work > most_work {
                return None;
            }
            let (others, mut pivot) =
                (std::mem::take(&mut joined[node]), Pivot { node, later: vec![], targets: vec![] });
            for &other in &others {
                queue.remove(&(joined[other].len(), other));
                joined[other].extend(&others);
                joined[other].retain(|&it| it != node && it != other);
                queue.insert((joined[other].len(), other));
                pivot.later.push([other, this.place(other, node), this.place(node, other)]);
                pivot.targets.extend(others.iter().map(|&column| this.place(other, column) as u32));
            }
            this.pivots.push(pivot);
        }
        Some(this)
    }

    pub fn place(&mut self, row: usize, column: usize) -> usize {
        if row == column {
            return row;
        }
        *self.places.entry([row, column]).or_insert_with(|| {
            self.entries += 1;
            self.entries - 1
        })
    }

    /// Leaves the reciprocal of each pivot on the diagonal.
    pub fn factor(&self, matrix: &mut [Quad]) {
        for Pivot { node, later, targets } in &self.pivots {
            matrix[*node] = matrix[*node].recip();
            for (&[_, below, _], targets) in later.iter().zip(targets.chunks(later.len().max(1))) {
                if matrix[below].0 != 0.0 {
                    let factor = matrix[below] * matrix[*node];
                    matrix[below] = factor;
                    for (&[_, _, beside], &target) in later.iter().zip(targets) {
                        if matrix[beside].0 != 0.0 {
                            let product = factor * matrix[beside];
                            matrix[target as usize] -= product;
                        }
                    }
                }
            }
        }
    }

    /// Replaces `x` by the solution for it, and returns the size of its largest entry.
    pub fn solve(&self, factors: &[Quad], x: &mut [Quad]) -> f64 {
        for Pivot { node, later, .. } in &self.pivots {
            let known = x[*node];
            later
                .iter()
                .filter(|it| factors[it[1]].0 != 0.0)
                .for_each(|&[other, below, _]| x[other] -= factors[below] * known);
        }
        for Pivot { node, later, .. } in self.pivots.iter().rev() {
            let later = later.iter().filter(|it| factors[it[2]].0 != 0.0);
            x[*node] =
                later.fold(x[*node], |sum, &[other, _, beside]| sum - factors[beside] * x[other]) * factors[*node];
        }
        x.iter().fold(0.0, |most, it| if it.0.is_nan() { f64::INFINITY } else { most.max(it.0.abs()) })
    }
}
