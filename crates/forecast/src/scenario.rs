//! What is to be forecast. The defaults are Riverbend's.

use clap::{Args, Parser};

pub const SITES: usize = 3;
const SLOW_DOWN: f64 = 5.0;

/// Simulates the nightly solve, and prints a line of JSON for each job.
#[derive(Clone, Debug, Parser)]
pub struct Scenario {
    #[arg(long, default_value_t = 15_812)]
    pub side: u32,
    #[arg(long, default_value_t = 8000)]
    pub blocks: u32,
    /// The miniature's side is this many times shorter. At 4 its upper tiers are as large as the real ones.
    #[arg(long, default_value_t = 11.0)]
    pub shrink: f64,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Also solves so many later nights.
    #[arg(long, default_value_t = 0)]
    pub re_solves: u32,
    #[arg(long, default_value_t = 120.0)]
    pub time_limit_s: f64,
    #[command(flatten, next_help_heading = "The fleet")]
    pub fleet: Fleet,
    #[command(flatten, next_help_heading = "Costs, on a whole core and for a block of 250,000 unknowns")]
    pub costs: Costs,
}

/// Three equal sites, in which every fourth worker is five times slower.
#[derive(Clone, Debug, Args)]
pub struct Fleet {
    #[arg(long, default_value_t = 3000, value_parser = clap::value_parser!(u16).range(6..))]
    pub workers: u16,
    #[arg(long, default_value_t = 1)]
    pub workers_a_machine: usize,
    #[arg(long, default_value_t = 1.0)]
    pub cores_a_machine: f64,
    /// For each pair of sites and direction.
    #[arg(long, default_value_t = 200.0)]
    pub mbit: f64,
    /// Between sites, one way.
    #[arg(long, default_value_t = 40.0)]
    pub delay_ms: f64,
    /// A write to the store.
    #[arg(long, default_value_t = 130.0)]
    pub transaction_ms: f64,
}

#[derive(Clone, Debug, Args)]
pub struct Costs {
    #[arg(long, default_value_t = 7.0)]
    pub sweep_ms: f64,
    #[arg(long, default_value_t = 150.0)]
    pub set_up_ms: f64,
    /// Generating a night's right-hand side.
    #[arg(long, default_value_t = 60.0)]
    pub make_ms: f64,
    #[arg(long, default_value_t = 4.0)]
    pub freeze_ms: f64,
    #[arg(long, default_value_t = 12.0)]
    pub tally_ms: f64,
    /// Writing and syncing one copy of its values.
    #[arg(long, default_value_t = 130.0)]
    pub store_ms: f64,
    /// The protocol and the upper tiers are timed as they run here, and charged this many times that.
    #[arg(long, default_value_t = 1.0)]
    pub timed_factor: f64,
    /// The upper tiers are charged this many times more again. For finding out how much they matter.
    #[arg(long, default_value_t = 1.0)]
    pub upper_factor: f64,
    /// The kernel's and the cipher's work, at each end.
    #[arg(long, default_value_t = 25.0)]
    pub frame_us: f64,
    #[arg(long, default_value_t = 2.0)]
    pub byte_ns: f64,
    /// The mean wait of a waking thread for its processor.
    #[arg(long, default_value_t = 0.5)]
    pub wake_ms: f64,
}

impl Fleet {
    pub fn site_of(&self, worker: usize) -> usize {
        worker * SITES / usize::from(self.workers)
    }

    /// The part of a core that a worker has while all are busy.
    pub fn share_of(&self, worker: usize) -> f64 {
        let demand = self.workers_a_machine as f64 * (0.75 + 0.25 / SLOW_DOWN);
        (self.cores_a_machine / demand).min(1.0) / if worker % 4 == 3 { SLOW_DOWN } else { 1.0 }
    }
}

pub fn site_name(site: usize) -> String {
    format!("site{site}")
}
