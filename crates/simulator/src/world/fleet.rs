//! A cluster's shape, and how it behaves when nothing is wrong with it.

use std::time::Duration;

use freewheel_model::SiteShare;

use crate::Dice;

#[derive(Clone, Debug)]
pub struct Fleet {
    /// For each machine of each site, how many workers it has and how many times slower than usual they are.
    pub sites: Vec<Vec<(usize, f64)>>,
    /// How many racks each site's machines are dealt out to. With 0 they name none.
    pub racks: usize,
    /// How many threads its workers have, by turns.
    pub threads: &'static [usize],
    /// Its models have this many blocks a site, and a few more.
    pub blocks: usize,
    /// Whether its users bring nonlinear systems and every kind of tolerance, and its operator a backup.
    pub is_varied: bool,
    /// The delay between sites, one way.
    pub far_delay: Duration,
    /// Shared by all that one site sends to another.
    pub far_bytes_per_s: f64,
    /// The chance that a frame is lost, and likewise that it is repeated, and that it is overtaken.
    pub mishaps: f64,
    /// About how long these take.
    pub task: Duration,
    pub sync: Duration,
    pub transaction: Duration,
    /// The time from an input to the worker's next poll. Inputs that come meanwhile are handled together.
    pub reaction: Duration,
    pub checkpoint_interval: Duration,
    /// See [`freewheel_protocol::Config::relocate_after`].
    pub relocate_after: Option<Duration>,
}

impl Fleet {
    pub const SITES: [&str; 3] = ["north", "east", "west"];

    pub fn draw(dice: &mut Dice) -> Self {
        let (sites, crowding, slowness) =
            (dice.pick(&[1, 1, 2, 2, 3]), dice.pick(&[0.0, 0.0, 0.4]), dice.pick(&[0.0, 0.25]));
        // Rarely, so many blocks that the tiers need middle blocks. Such a seed costs as much as fifty others.
        let blocks = if sites < 3 && dice.chance(0.004) { 66 } else { 1 };
        let mut site = || {
            let machines = dice.pick(&[2, 2, 3, 3, 4]);
            let machine = |_| (1 + usize::from(dice.chance(crowding)), if dice.chance(slowness) { 5.0 } else { 1.0 });
            (0..machines).map(machine).collect()
        };
        Self {
            sites: (0..sites).map(|_| site()).collect(),
            racks: 0,
            threads: &[1],
            blocks,
            is_varied: false,
            far_delay: dice.seconds(0.002, 0.08),
            far_bytes_per_s: dice.scale(3e5, 25e6),
            mishaps: dice.pick(&[0.0, 0.0, 0.002, 0.03]),
            task: dice.seconds(0.002, 0.015).div_f64((blocks as f64).sqrt()),
            sync: dice.seconds(0.001, 0.1),
            transaction: dice.seconds(0.002, 0.1),
            reaction: dice.seconds(0.0001, 0.003),
            checkpoint_interval: dice.seconds(0.05, 5.0),
            relocate_after: Some(super::RELOCATE_AFTER),
        }
    }

    pub fn site_name(site: usize) -> String {
        Self::SITES[site].into()
    }

    /// How many machines it starts with. Those that join later are numbered from there.
    pub fn machines(&self) -> usize {
        self.sites.iter().map(Vec::len).sum()
    }

    pub fn shares(&self) -> Vec<SiteShare> {
        SiteShare::equal((0..self.sites.len()).map(Self::site_name))
    }
}
