//! Staging a model of a hundred blocks as if it had thousands: a tall tree, and steps that take as long as they do there.
//!
//! Real processes on one machine cannot show this. Their rounds of sweeps are so long that the upper tiers always keep up.

use freewheel_iteration::{Fan, PART, Readiness, Role};

use super::{Member, Worker};

#[derive(Clone, Copy, Debug, Default)]
pub struct Staging {
    pub fan: Fan,
    /// With prices, the workers are equal, and each upper unit has one of its own.
    pub prices: Option<Prices>,
    /// What it then costs each tier to make its part of the matrix above. Without this, set-up is free.
    pub set_up: Option<Prices>,
    /// The second worker's blocks take this many times longer over that.
    pub slow_set_up: Option<f64>,
}

/// What a sweep or a cycle takes, give or take a fifth. A cycle is two steps.
#[derive(Clone, Copy, Debug)]
pub struct Prices {
    pub sweep_s: f64,
    /// Also that of a top whose children are blocks.
    pub middle_s: f64,
    pub top_s: f64,
}

impl Prices {
    fn of(&self, Role { unit, parent, .. }: Role) -> f64 {
        match unit.tier {
            0 => self.sweep_s,
            2.. if parent.is_none() => self.top_s,
            _ => self.middle_s,
        }
    }

    /// `chance` lies between 0 and 1.
    pub(super) fn of_step(&self, member: &Member, chance: f64) -> f64 {
        let part = match member.role.unit.tier {
            0 if !member.is_answered || member.unit.readiness() == Readiness::Urgent => 0.0,
            0 => 1.0,
            _ => 0.5,
        };
        part * self.of(member.role) * (0.8 + 0.4 * chance)
    }
}

impl Staging {
    /// Makes a step that may be one of set-up, and returns what it costs if it was.
    pub(super) fn try_set_up(&self, member: &mut Member) -> f64 {
        let Some(prices) = self.set_up.filter(|_| member.sweeps == 0) else { return 0.0 };
        member.make_step();
        let slowdown = self.slow_set_up.filter(|_| member.worker == 1).unwrap_or(1.0);
        f64::from(member.pending.iter().any(|update| update.channel == PART)) * slowdown * prices.of(member.role)
    }
}

/// Gives each worker a stretch of neighbouring blocks, as the protocol does, and adds one for each upper unit.
pub(super) fn in_stretches(roles: &[Role], workers_a_site: usize) -> Vec<Worker> {
    let groups = roles.chunk_by(|a, b| b.unit.tier == 0 && a.site == b.site);
    let stretches = groups.flat_map(|group| group.chunks(group.len().div_ceil(workers_a_site)));
    let worker = |stretch: &[Role]| Worker {
        slowdown: 1.0,
        units: stretch.iter().map(|role| role.unit).collect(),
        ..Worker::default()
    };
    stretches.map(worker).collect()
}
