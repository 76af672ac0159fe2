//! Reporting less ground at the coarse points that creep.
//!
//! Symmetric slopes count the water that runs down a steep face as lost, though it only goes to the next cell. A rough basin has many
//! such faces, and the tier above takes them for ground that holds it. If its wells overdraw it, it then sinks by a few hundredths of
//! the way at each sweep. A leap mends that within one block, but only the tier above can move a basin that spans several.
//!
//! So a point that goes on moving the same way reports less and less of its ground, until it turns. The fixed point stays as it is.

/// A point creeps if it keeps this part of its last move, and the tier above asked for no more than so many times that.
const UNDIMINISHED: f64 = 0.5;
const MOST_ASKED: f64 = 3.3;
/// Its ground is then halved, down to this part. Once it turns, each sweep gives it this many times as much again.
const LEAST_PART: f32 = 0.01;
const STIFFENING: f32 = 3.0;

#[derive(Default)]
pub(super) struct Creep {
    /// For each coarse point: its last move, and the part of its ground that is reported. Empty until the first sweep.
    of_points: Vec<(f64, f32)>,
}

impl Creep {
    /// A sweep was asked to take the coarse values from the first of these to the second, and has left them at the third.
    pub fn note_sweep(&mut self, [before, wanted, after]: [&[f64]; 3]) {
        self.of_points.resize(before.len(), (0.0, 1.0));
        for (point, (last, part)) in self.of_points.iter_mut().enumerate() {
            let (moved, asked) = (after[point] - before[point], wanted[point] - before[point]);
            let kept = moved / std::mem::replace(last, moved);
            if kept > UNDIMINISHED && MOST_ASKED * moved / asked > 1.0 {
                *part = LEAST_PART.max(*part / 2.0);
            } else if !(kept > 0.0) {
                *part = (STIFFENING * *part).min(1.0);
            }
        }
    }

    /// What to report of the ground that the switches add.
    pub fn soften(&self, ground: &[f64]) -> Vec<f64> {
        let parts = self.of_points.iter().map(|it| f64::from(it.1)).chain(std::iter::repeat(1.0));
        ground.iter().zip(parts).map(|(ground, part)| ground * part).collect()
    }
}
