//! Whole clusters of real [`Worker`](freewheel_protocol::Worker)s, solving real systems, on a clock and dice that a
//! seed decides (as in FoundationDB: Zhou and others 2021). Any failure replays from its seed.
//!
//! | Part | Holds |
//! | --- | --- |
//! | `world` | the processes, network, disks and store: the protocol's second driver |
//! | `client` | the systems that users bring, and how they load, submit and watch |
//! | `story` | what happens in one run: the users' work, and the faults |
//! | `audit` | the four promises, judged on all that is committed, deleted or told to a client |

mod audit;
mod client;
mod dice;
mod simulation;
mod story;
mod trace;
mod world;

pub use audit::{Breach, Promise, Setback};
pub use client::{Client, Order, Problem, Source};
pub use dice::Dice;
pub use simulation::{Ending, Simulation, Statistics};
pub use story::simulate_disaster;
pub use story::{
    FIRST_THREADED_SEED, VARIED_EVERY, simulate, simulate_chain, simulate_crowd, simulate_failing_disks,
    simulate_guests, simulate_hollows, simulate_lost_site, simulate_lost_store, simulate_march, simulate_repair,
    simulate_restore, simulate_series, simulate_sickness, simulate_switches, simulate_unattended_site,
};
pub use trace::print_trace;
pub use world::{Fleet, Node};
