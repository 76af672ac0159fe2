//! Which combinations of a full set of directions are worth keeping.
//!
//! They are those that A shrinks most: its nearly singular vectors, which take a Krylov method longest to find, and which a
//! restart would have to find again (Morgan, 2002; Baglama and Reichel, 2005). The directions' images are orthonormal, so
//! these are the leading eigenvectors of the directions' own Gram matrix. The latest correction is kept too (de Sturler,
//! 1996). Every block does this for itself, and gets the same bits.

use super::{add, dot};

/// Steps of subspace iteration. It starts from the combinations that were kept last time, which come first.
const STEPS: usize = 6;
/// So many values of each vector fit in the cache together.
const CHUNK: usize = 256;

/// The lower triangle of the vectors' inner products, row by row.
pub(super) fn gram(vectors: &[&[f64]]) -> Vec<f64> {
    let (mut triangle, length) = (vec![0.0; place(vectors.len(), 0)], vectors[0].len());
    for chunk in (0..length).step_by(CHUNK).map(|first| first..length.min(first + CHUNK)) {
        for (i, j) in (0..vectors.len()).flat_map(|i| (0..=i).map(move |j| (i, j))) {
            triangle[place(i, j)] += dot(&vectors[i][chunk.clone()], &vectors[j][chunk.clone()]);
        }
    }
    triangle
}

fn place(i: usize, j: usize) -> usize {
    i.max(j) * (i.max(j) + 1) / 2 + i.min(j)
}

/// Orthonormal combinations, about half as many as there are directions, given their [`gram`] and the `correction`'s.
pub(super) fn worth_keeping(triangle: &[f64], correction: Vec<f64>) -> Vec<Vec<f64>> {
    let count = correction.len();
    if triangle.len() != place(count, 0) {
        return Vec::new();
    }
    let trace: f64 = (0..count).map(|i| triangle[place(i, i)]).sum();
    let matrix = |entry: &dyn Fn(usize, usize) -> f64, height| {
        Vec::from_iter((0..height).map(|i| Vec::from_iter((0..count).map(|j| entry(i, j)))))
    };
    let (gram, mut kept) =
        (matrix(&|i, j| triangle[place(i, j)] / trace, count), matrix(&|i, j| f64::from(i == j), count / 2));
    for _ in 0..STEPS {
        kept = orthonormal(kept.iter().map(|weights| gram.iter().map(|row| dot(row, weights)).collect()));
    }
    orthonormal(kept.into_iter().chain([correction]))
}

/// Gram-Schmidt, twice over. A vector that adds nothing but rounding is left out.
fn orthonormal(vectors: impl Iterator<Item = Vec<f64>>) -> Vec<Vec<f64>> {
    let mut basis: Vec<Vec<f64>> = Vec::new();
    for mut vector in vectors {
        let [once, twice] = [(); 2].map(|()| {
            for old in &basis {
                let overlap = dot(&vector, old);
                add(&mut vector, -overlap, old);
            }
            dot(&vector, &vector)
        });
        if twice.is_normal() && twice > 0.5 * once {
            basis.push(vector.iter().map(|value| value / twice.sqrt()).collect());
        }
    }
    basis
}

/// Overwrites the first vectors with combinations of them all.
pub(super) fn combine(mut vectors: Vec<&mut [f64]>, combinations: &[Vec<f64>]) {
    let (mut sums, length) = (vec![[0.0; CHUNK]; combinations.len()], vectors[0].len());
    for chunk in (0..length).step_by(CHUNK).map(|first| first..length.min(first + CHUNK)) {
        for (sum, weights) in sums.iter_mut().zip(combinations) {
            sum.fill(0.0);
            weights.iter().zip(&vectors).for_each(|(&weight, vector)| add(sum, weight, &vector[chunk.clone()]));
        }
        for (vector, sum) in vectors.iter_mut().zip(&sums) {
            vector[chunk.clone()].copy_from_slice(&sum[..chunk.len()]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_combinations_are_kept_and_so_is_the_correction() {
        // Four mixtures of four axes, of which two are long.
        let mut vectors =
            [[1., 1., 1., 1.], [1., -1., 1., -1.], [1., 1., -1., -1.], [1., -1., -1., 1.]].map(|signs: [f64; 4]| {
                Vec::from_iter(signs.iter().zip([90.0, 70.0, 1.0, 2.0]).map(|(sign, size)| sign * size))
            });
        let kept = worth_keeping(&gram(&vectors.each_ref().map(|vector| &vector[..])), vec![1.0, 1.0, -1.0, -1.0]);
        combine(vectors.iter_mut().map(|vector| &mut vector[..]).collect(), &kept);
        assert_eq!(kept.len(), 3);
        assert!(vectors[..2].iter().all(|vector| vector[2].hypot(vector[3]) < 1e-9), "{vectors:?}");
        assert!((vectors[2][2] - 2.0).abs() < 1e-9, "{vectors:?}");
    }
}
