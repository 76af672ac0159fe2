//! Staging a model of a hundred blocks as if it had thousands: a tall tree, and steps that take as long as they do there.
//!
//! Real processes on one machine cannot show this. Their rounds of sweeps are so long that the upper tiers always keep up.

use freewheel_iteration::{Fan, Readiness, Role};

use super::{Member, Worker};

#[derive(Clone, Copy, Debug, Default)]
pub struct Staging {
    pub fan: Fan,
    /// With prices, set-up is free, the workers are equal, and each upper unit has one of its own.
    pub prices: Option<Prices>,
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
    /// `chance` lies between 0 and 1.
    pub(super) fn of(&self, member: &Member, chance: f64) -> f64 {
        let Role { unit, parent, .. } = member.role;
        let mean_s = match unit.tier {
            0 if !member.is_answered || member.unit.readiness() == Readiness::Urgent => 0.0,
            0 => self.sweep_s,
            2.. if parent.is_none() => self.top_s / 2.0,
            _ => self.middle_s / 2.0,
        };
        mean_s * (0.8 + 0.4 * chance)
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
