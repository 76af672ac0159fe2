//! What a job has found so far, and must not lose when its driver is replaced.

use freewheel_certificate::{Amplification, Clearance, Criterion, Enclosure, Residual, Tolerance};
use serde::{Deserialize, Serialize};

use crate::Levelling;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Findings<V> {
    /// The vector that the user gave to start from.
    pub guess: Option<V>,
    /// If the tolerance is relative to it: the least that the starting residual can be, once that has been measured.
    pub start: Option<f64>,
    /// The smallest residual that was worth telling of.
    pub best: Option<Residual>,
    /// The best solution that is stored.
    pub checkpoint: Option<Checkpoint<V>>,
    /// Present while the checkpoint's error is being bounded, by fences or by a tailored witness.
    pub enclosing: Option<Enclosing<V>>,
    /// The best stored attempt at the witness that is being sought.
    pub attempt: Option<Checkpoint<V>>,
    /// Present once an aquifer's free levels are being put right.
    pub levelling: Option<Levelling<V>>,
    /// These two belong to the model, and serve every later job on it. Not every amplification needs a witness.
    pub amplification: Option<Amplification>,
    pub witness: Option<V>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint<V> {
    pub vector: V,
    pub residual_norm: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enclosing<V> {
    /// The fences' shift, or the tailored witness's unit.
    pub shift: f64,
    /// The latest stored step towards a fence.
    pub origin: Option<Checkpoint<V>>,
    pub above: Option<Clearance>,
    pub enclosure: Option<Enclosure>,
    /// The fences that have been proved. Up to format 10 none was kept.
    pub fence_above: Option<V>,
    pub fence_below: Option<V>,
}

impl<V> Enclosing<V> {
    pub fn fences(self) -> impl Iterator<Item = V> {
        self.fence_above.into_iter().chain(self.fence_below)
    }
}

impl<V> Default for Findings<V> {
    fn default() -> Self {
        let (guess, start, best, checkpoint, enclosing, attempt, levelling, amplification, witness) =
            Default::default();
        Self { guess, start, best, checkpoint, enclosing, attempt, levelling, amplification, witness }
    }
}

impl<V: Copy> Findings<V> {
    /// A tolerance, with what has been proved that bears on it.
    pub fn criterion(&self, tolerance: Tolerance) -> Criterion {
        let enclosure = self.enclosing.and_then(|enclosing| enclosing.enclosure);
        Criterion { tolerance, start: self.start, amplification: self.amplification, enclosure }
    }
}
