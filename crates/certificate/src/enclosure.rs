//! A bound on the error of a nonlinear system that is no contraction: an exact solution is shut in between two *fences*.
//!
//! Let `u ≤ w` be vectors with `f(u) < b < f(w)`. In the box between them, let each `fᵢ` be continuous, and never rise
//! with any unknown but its own. Then `fᵢ < bᵢ` on the whole face where `xᵢ = uᵢ`, and `fᵢ > bᵢ` on the opposite one. So
//! the box holds a solution (Miranda 1940; for such `f`, Ortega and Rheinboldt 1970, §13.2). Any vector in the box, which we
//! call its *centre*, is within the greater of its distances to the fences.
//!
//! A rough solution of `f(x) = b ± shift · |diag A|` is a fence. It is found and frozen like any other vector, but the
//! proof reads only its [`Clearance`], which is of the true `b`. Nothing is linearised, so switches may turn inside the box.

use freewheel_model::{Hash, Layout, Slab};
use serde::{Deserialize, Serialize};

use crate::{
    Demand, Equations, Quantity, Residual, Size, Tally, Void,
    rows::Rows,
    sums::{lower, raise},
};

/// So that fences can stand clear of a solution that is exactly zero.
const LEAST_SHIFT: f64 = 1e-290;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Side {
    Above,
    Below,
}

/// A fence that is sought.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fence {
    pub side: Side,
    pub shift: f64,
}

/// What a block's values are held against, while they are meant to be a fence.
#[derive(Clone, Debug)]
pub(crate) struct Fencing {
    side: Side,
    pub centre: Slab<f64>,
    true_rhs: Slab<f64>,
}

/// How some rows of a would-be fence stand. Each figure errs on the safe side of rounding.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// Rows that are on the wrong side of the centre, or whose `fᵢ` is not surely on the right side of `bᵢ`.
    failing_rows: u64,
    gap: f64,
    reach: f64,
    least_reaching_row: u64,
}

/// A fence that has been proved.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Clearance {
    pub side: Side,
    /// Its greatest distance from the centre.
    pub gap: f64,
    /// How far from it `f` is known to be [as the proof needs](freewheel_model::kind::Kind::reach), and which row sets that.
    pub reach: f64,
    pub least_reaching_row: u64,
    /// Of the matrix, the right-hand side and the centre together.
    subject_hash: Hash,
}

/// Some exact solution is within `radius` of the one vector, in the one system, that this hash stands for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Enclosure {
    pub radius: f64,
    pub subject_hash: Hash,
}

impl Side {
    /// Reflects any value that is on the other side of the centre. One fence so becomes a very good guess at the other.
    pub fn reflect(self, values: &[f64], centre: &[f64]) -> Slab<f64> {
        let reflected = |(&value, &centre): (&f64, &f64)| {
            if self.sign() * (value - centre) >= 0.0 { value } else { centre - (value - centre) }
        };
        values.iter().zip(centre).map(reflected).collect()
    }

    fn sign(self) -> f64 {
        if self == Self::Above { 1.0 } else { -1.0 }
    }
}

impl Fence {
    /// One that is only to be proved again. Its shift served to find it, and is no part of the proof.
    pub fn found(side: Side) -> Self {
        Self { side, shift: 0.0 }
    }

    /// Fences can stand no nearer than the centre's residual lets them. So that must be as small as its own rounding.
    pub fn demand_on_centre(centre: &Residual) -> Demand {
        Demand { on: Quantity::Error, size: centre.scaled, limit: (2.0 * centre.scaled.rounding).max(LEAST_SHIFT) }
    }

    /// Enough to outweigh the residuals of the centre and of the fence together.
    pub fn shift_around(centre: &Residual) -> f64 {
        2.0 * centre.at_most(centre.scaled).max(LEAST_SHIFT)
    }

    /// A vector that meets this and is no fence shows that more water, say, does not mean higher heads.
    pub fn demand(self, trial: &Residual) -> Demand {
        Demand { on: Quantity::Witness, size: trial.scaled, limit: 0.5 * (self.shift + trial.scaled.rounding) }
    }

    /// Stands in for the hash of a block's shifted right-hand side.
    fn rhs_hash(self, rhs: Hash, centre: Hash) -> Hash {
        Hash::of_list(&[rhs, centre, Hash::of(&self.shift.copysign(self.side.sign()).to_le_bytes())])
    }
}

impl Equations {
    /// `f(x) = b ± shift · |diag A|`. The centre has a value for each own row.
    pub fn shifted(&self, fence: Fence, centre: Slab<f64>) -> Self {
        assert_eq!(centre.len(), self.patch.own_rows());
        let shifted = |(b, diagonal): (&f64, f64)| b + fence.side.sign() * fence.shift * diagonal.abs();
        Self {
            rhs: self.rhs.iter().zip(self.patch.diagonals()).map(shifted).collect(),
            rhs_hash: fence.rhs_hash(self.rhs_hash, Hash::of(centre.bytes())),
            fencing: Some(Fencing { side: fence.side, centre, true_rhs: self.rhs.clone() }),
            ..self.clone()
        }
    }
}

impl Fencing {
    pub fn standing(&self, equations: &Equations, own: &[f64], outside: &[f64]) -> Standing {
        let (rows, sign, mut near) =
            (Rows::new(&equations.patch, &self.true_rhs, own, outside), self.side.sign(), Vec::new());
        let mut standing = Standing { failing_rows: 0, gap: 0.0, reach: f64::MAX, least_reaching_row: 0 };
        let mut cursor = equations.patch.equations();
        for (point, centre) in self.centre.iter().enumerate() {
            let equation = cursor.at(point);
            let row = rows.any(point, equation, &mut near);
            // A difference has the right sign however it is rounded, and NaN fails both tests.
            let gap = sign * (row.value - centre);
            standing.merge(Standing {
                failing_rows: u64::from(!(gap >= 0.0 && -sign * row.residual > row.rounding)),
                gap: gap.next_up(),
                reach: rows.reach(point, equation, &mut near).max(0.0),
                least_reaching_row: point as u64,
            });
        }
        Standing { least_reaching_row: equations.patch.ids.at(standing.least_reaching_row as usize), ..standing }
    }
}

impl Standing {
    pub(crate) fn merge(&mut self, other: Self) {
        self.failing_rows += other.failing_rows;
        raise(&mut self.gap, other.gap);
        if other.reach < self.reach {
            self.least_reaching_row = other.least_reaching_row;
        }
        lower(&mut self.reach, other.reach);
    }
}

impl Tally {
    /// The residual of the shifted equations, and the vector's clearance if it is a fence. Takes each block's pinned hashes.
    pub fn fence(
        &self,
        layout: &Layout,
        fence: Fence,
        pinned: [&[Hash]; 3],
    ) -> Result<(Residual, Option<Clearance>), Void> {
        let [rows, rhs, centre] = pinned;
        let shifted = Vec::from_iter(rhs.iter().zip(centre).map(|(&rhs, &centre)| fence.rhs_hash(rhs, centre)));
        let trial = self.residual(layout, rows, &shifted)?;
        let Standing { failing_rows, gap, reach, least_reaching_row } = self.standing.ok_or(Void::WrongInput)?;
        let subject_hash = Enclosure::subject(pinned);
        let clearance = Clearance { side: fence.side, gap, reach, least_reaching_row, subject_hash };
        Ok((trial, Some(clearance).filter(|_| failing_rows == 0 && trial.is_finite() && gap.is_finite())))
    }
}

impl Enclosure {
    /// Takes each block's hashes of the rows, the right-hand side and the centre.
    pub(crate) fn subject(pinned: [&[Hash]; 3]) -> Hash {
        Hash::of_list(&pinned.map(Hash::of_list))
    }

    /// `None` if the box goes beyond the reach of both.
    pub fn between(below: Clearance, above: Clearance) -> Option<Self> {
        let are_a_pair =
            (below.side, above.side) == (Side::Below, Side::Above) && below.subject_hash == above.subject_hash;
        let is_within_reach = (below.gap + above.gap).next_up() <= below.reach.max(above.reach);
        (are_a_pair && is_within_reach)
            .then_some(Self { radius: below.gap.max(above.gap), subject_hash: above.subject_hash })
    }

    /// It is infinite for any other vector or system.
    pub(crate) fn error(&self, residual: &Residual) -> Size {
        let subject_hash = Hash::of_list(&[residual.matrix_hash, residual.rhs_hash, residual.vector_hash]);
        Size { computed: if subject_hash == self.subject_hash { self.radius } else { f64::INFINITY }, rounding: 0.0 }
    }
}
