//! Forward and back substitution with a supernodal Cholesky factor, for one vector.
//!
//! `faer`'s own makes a matrix product for each supernode. Most have only a few columns, and then the call costs more than
//! the arithmetic.

use faer::{perm::PermRef, sparse::linalg::cholesky::supernodal::SymbolicSupernodalCholesky};

/// Turns a right-hand side into its solution. `values` are those of the factor.
pub(crate) fn solve(
    factor: &SymbolicSupernodalCholesky<u32>,
    order: PermRef<'_, u32>,
    values: &[f64],
    vector: &mut [f64],
) {
    let mut x = Vec::from_iter(order.arrays().0.iter().map(|&i| vector[i as usize]));
    // A supernode is some consecutive columns that have the same rows `below` them. It is stored as one dense block.
    let supernodes = (0..factor.n_supernodes()).map(|s| {
        let own = factor.supernode_begin()[s] as usize..factor.supernode_end()[s] as usize;
        let (below, block) = (factor.supernode(s).pattern(), &values[factor.col_ptr_for_val()[s] as usize..]);
        let height = own.len() + below.len();
        (block[..own.len() * height].chunks_exact(height), own, below)
    });
    let mut near = Vec::new();
    for (columns, own, below) in supernodes.clone() {
        near.clear();
        near.extend_from_slice(&x[own.clone()]);
        near.resize(own.len() + below.len(), 0.0);
        for (j, column) in columns.enumerate() {
            let value = near[j] / column[j];
            x[own.start + j] = value;
            near[j + 1..].iter_mut().zip(&column[j + 1..]).for_each(|(near, entry)| *near -= entry * value);
        }
        below.iter().zip(&near[own.len()..]).for_each(|(&i, change)| x[i as usize] += change);
    }
    for (columns, own, below) in supernodes.rev() {
        near.clear();
        near.extend_from_slice(&x[own.clone()]);
        near.extend(below.iter().map(|&i| x[i as usize]));
        for (j, column) in columns.enumerate().rev() {
            near[j] = (near[j] - dot(&column[j + 1..], &near[j + 1..])) / column[j];
            x[own.start + j] = near[j];
        }
    }
    order.arrays().0.iter().zip(x).for_each(|(&i, value)| vector[i as usize] = value);
}

#[inline(always)]
fn dot(a: &[f64], b: &[f64]) -> f64 {
    let ((a, a_rest), (b, b_rest), mut sums) = (a.as_chunks::<4>(), b.as_chunks::<4>(), [0.0; 4]);
    a.iter().zip(b).for_each(|(a, b)| (0..4).for_each(|k| sums[k] += a[k] * b[k]));
    a_rest.iter().zip(b_rest).map(|(a, b)| a * b).sum::<f64>() + ((sums[0] + sums[2]) + (sums[1] + sums[3]))
}
