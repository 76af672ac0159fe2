//! How long work waits for a site that is away: as long as moving its model would take.
//!
//! Nobody knows when the site will be back. By this rule, that of the ski-rental problem, an outage of any length costs
//! at most twice what it would have with that knowledge. The figures are in journal/moving-from-a-lost-site.md.

use std::time::Duration;

use freewheel_model::Layout;

use super::sites::Sites;
use crate::{ModelRecord, footprint::Footprint};

/// A worker that has only been restarted is back by then.
pub(super) const SHORTEST_WAIT: Duration = Duration::from_secs(5);
/// What docs/guarantees.md promises.
const LONGEST_WAIT: Duration = Duration::from_secs(300);
/// Making, storing and setting up a block, and the sweeps that are lost.
const THREAD_SECONDS_PER_UNKNOWN: f64 = 4e-6;
/// Between sites, for rows that can only be copied.
const LINK_BYTES_PER_S: f64 = 25e6;

pub(super) fn time_to_move(model: &ModelRecord, layout: &Layout, sites: &Sites) -> Duration {
    let staying = sites.0.values().filter(|site| !site.is_away).flat_map(|site| &site.state);
    let threads = staying.map(|state| f64::from(state.threads)).sum::<f64>().max(1.0);
    let mut seconds = layout.unknowns as f64 * THREAD_SECONDS_PER_UNKNOWN / threads;
    let can_be_made = model.gallery.is_some() || layout.origin.as_ref().is_some_and(|origin| origin.after.is_none());
    if let Some(block) = layout.block_ids().next().filter(|_| !can_be_made) {
        // Blocks are about equally large, and about one site's share crosses each link.
        let share = layout.blocks.len() as f64 / layout.sites.len() as f64;
        seconds += Footprint::of(layout).model_on_disk(block) as f64 * share / LINK_BYTES_PER_S;
    }
    Duration::from_secs_f64(seconds.clamp(SHORTEST_WAIT.as_secs_f64(), LONGEST_WAIT.as_secs_f64()))
}
