//! One block's part of a flexible minimal-residual method, whose inner products somebody else sums over the blocks.
//!
//! It is conjugate residuals, with two cures for indefinite matrices. After a step that gained little, the next direction
//! comes from the last image and not from the residual, which would only give the same one again (Jiránek and Rozložník,
//! 2010). And when memory is full, the directions are [folded](folding) into half as many: a plain restart forgets so
//! much that it stalls.

use super::{add, dot, folding};

/// A step that removes less than this part of the squared residual has gained little.
const LITTLE: f64 = 0.2;
/// An image that projection shrinks to less than this part of its square is projected once more (Daniel et al., 1976).
const SHRUNKEN: f64 = 0.5;
/// If this little is left, it is the rounding of the projection, and no longer the image of its direction.
const VANISHED: f64 = 1e-14;
/// Once the squared residual has fallen this far, rounding has left it mostly in the span of the old images. New
/// directions would be differences of old ones, each magnifying the errors of the last.
const EXHAUSTED: f64 = 1e-20;

/// `x` and directions have a value for each own row. Residuals and images may go on, over an overlap.
pub struct Subspace {
    x: Vec<f64>,
    residual: Vec<f64>,
    capacity: usize,
    /// Their images are orthonormal, and orthogonal to the residual.
    directions: Vec<Direction>,
    /// The squared residual of all the blocks when there were no directions.
    first_squared: f64,
    /// With the squared size that its image had, if that has been projected once.
    candidate: Option<(Direction, Option<f64>)>,
    is_stagnant: bool,
}

/// What became of a proposed direction. It is the same on every block.
pub enum Absorbed {
    Stepped,
    /// These products must be summed first.
    Pending(Vec<f64>),
    /// No new direction is left. The residual has only been updated, and may have parted from that of `x`, so the next
    /// subspace must begin with the true one.
    Spent,
}

struct Direction {
    z: Vec<f64>,
    /// `A z`.
    image: Vec<f64>,
    /// How far `x` has moved along it since the last fold.
    length: f64,
}

impl Subspace {
    /// Every block must have the same `capacity`, which is how many directions it may hold.
    pub fn new(x: Vec<f64>, residual: Vec<f64>, capacity: usize) -> Self {
        Self { x, residual, capacity, directions: Vec::new(), first_squared: 0.0, candidate: None, is_stagnant: false }
    }

    pub fn x(&self) -> &[f64] {
        &self.x
    }

    pub fn residual(&self) -> &[f64] {
        &self.residual
    }

    /// The squared norm of the residual on the own rows.
    pub fn residual_squared(&self) -> f64 {
        let own = &self.residual[..self.x.len()];
        dot(own, own)
    }

    /// What to precondition for the next direction.
    pub fn source(&self) -> &[f64] {
        self.directions.last().filter(|_| self.is_stagnant).map_or(&self.residual, |last| &last.image)
    }

    /// This block's terms of the inner products that [`Subspace::absorb`] needs, for an image's own rows. A direction
    /// `is_stray` if it did not come from [`Subspace::source`].
    pub fn products(&self, image: &[f64], is_stray: bool) -> Vec<f64> {
        let image = &image[..self.x.len()];
        let others = [image, &self.residual].into_iter().chain(self.directions.iter().map(|old| &old.image[..]));
        [is_stray.into(), self.residual_squared()]
            .into_iter()
            .chain(others.map(|other| dot(image, &other[..image.len()])))
            .collect()
    }

    pub fn propose(&mut self, z: Vec<f64>, image: Vec<f64>) {
        self.candidate = Some((Direction { z, image, length: 0.0 }, None));
    }

    /// Takes the products of the proposed direction, or those that were pending, summed over all blocks.
    pub fn absorb(&mut self, sums: &[f64]) -> Absorbed {
        if self.directions.len() == self.capacity {
            self.fold(sums);
            return Absorbed::Stepped;
        }
        let (Some((mut new, first_size)), Some((&[strays, residual_squared, size, gain], overlaps))) =
            (self.candidate.take(), sums.split_first_chunk())
        else {
            return Absorbed::Stepped;
        };
        if self.directions.is_empty() {
            self.first_squared = residual_squared;
        }
        for (old, overlap) in self.directions.iter().zip(overlaps) {
            new.add(-overlap, old);
        }
        let left = size - dot(overlaps, overlaps);
        if first_size.is_none() && left <= SHRUNKEN * size {
            let products = self.products(&new.image, strays > 0.0);
            self.candidate = Some((new, Some(size)));
            return Absorbed::Pending(products);
        }
        if !(left > VANISHED * first_size.unwrap_or(size) && left.is_normal())
            || residual_squared < EXHAUSTED * self.first_squared
        {
            return Absorbed::Spent;
        }
        let scale = left.sqrt().recip();
        new.z.iter_mut().chain(&mut new.image).for_each(|value| *value *= scale);
        new.length = gain * scale;
        add(&mut self.x, new.length, &new.z);
        add(&mut self.residual, -new.length, &new.image);
        // That a stray direction gains little says nothing against the residual. And where the preconditioner is good,
        // an image is its own next image but for a trifle, so a chain of them would magnify rounding without end.
        self.is_stagnant = strays == 0.0 && new.length * new.length < LITTLE * residual_squared;
        self.directions.push(new);
        if self.directions.len() == self.capacity {
            return Absorbed::Pending(folding::gram(&Vec::from_iter(self.directions.iter().map(|old| &old.z[..]))));
        }
        Absorbed::Stepped
    }

    fn fold(&mut self, gram: &[f64]) {
        let kept = folding::worth_keeping(gram, self.directions.iter().map(|old| old.length).collect());
        folding::combine(self.directions.iter_mut().map(|old| &mut old.z[..]).collect(), &kept);
        folding::combine(self.directions.iter_mut().map(|old| &mut old.image[..]).collect(), &kept);
        self.directions.truncate(kept.len());
        self.directions.iter_mut().for_each(|old| old.length = 0.0);
        self.is_stagnant = false;
    }
}

impl Direction {
    fn add(&mut self, factor: f64, other: &Self) {
        add(&mut self.z, factor, &other.z);
        add(&mut self.image, factor, &other.image);
    }
}
