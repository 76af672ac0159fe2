//! How much water a part's outer terms would yield, if all its heads moved one way.
//!
//! A slope alone overstates that: a drain at its brink has all its conductance, and no flow to give up. A term with the slope `c`, which
//! ends after the distance `r`, yields `c · min(d, r)` for a move of `d`. Such terms are summed as one, whose reach is the mean of
//! theirs, weighted by `c · r`. By Jensen's inequality that overstates their yield by a third at most.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct Grip {
    /// The sum of the slopes that never end.
    firm: f64,
    /// Of the others, the sums of `c · r` and `c · r²`.
    room: f64,
    moment: f64,
}

impl Grip {
    #[inline(always)]
    pub fn new(slope: f64, reach: f64) -> Self {
        match reach.max(0.0) {
            f64::INFINITY => Self { firm: slope, ..Self::default() },
            reach => Self { firm: 0.0, room: slope * reach, moment: slope * reach * reach },
        }
    }

    #[inline(always)]
    pub fn merge(&mut self, other: Self) {
        self.firm += other.firm;
        self.room += other.room;
        self.moment += other.moment;
    }

    #[inline(always)]
    pub fn amounts(self) -> [f64; 3] {
        [self.firm, self.room, self.moment]
    }

    pub fn of_amounts([firm, room, moment]: [f64; 3]) -> Self {
        Self { firm, room, moment }
    }

    pub fn is_firm(&self) -> bool {
        self.firm > 0.0
    }

    pub fn yield_over(&self, distance: f64) -> f64 {
        self.firm * distance + self.room.min(self.passing_slope() * distance)
    }

    /// The `gap` over the least tolerance that excuses it, as a part of these `flows` and of a move by `head`.
    pub fn scale(&self, gap: f64, flows: f64, head: f64) -> f64 {
        let lasting = flows + self.firm * head;
        let most = if gap > self.room { lasting * (gap / (gap - self.room)) } else { f64::INFINITY };
        most.min(lasting + self.passing_slope() * head).max(f64::MIN_POSITIVE)
    }

    fn passing_slope(&self) -> f64 {
        if self.moment > 0.0 { self.room * (self.room / self.moment) } else { 0.0 }
    }
}
