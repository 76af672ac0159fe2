//! Whatever else goes on, a confirmed block does not stay on one machine.

use std::{collections::BTreeMap, time::Duration};

use freewheel_protocol::BlobName;

use super::{Auditor, Breach, copies::machines, require};
use crate::world::World;

/// From the loss of a copy, or from when the last fault has healed.
const LONGEST_REPAIR: Duration = Duration::from_secs(30);
const BETWEEN_COUNTS: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Repairs {
    counted_at: Duration,
    short_since: BTreeMap<BlobName, Duration>,
}

impl Auditor {
    /// For a story that leaves every site two machines to keep its copies.
    pub fn time_repairs(&mut self) {
        self.repairs = Some(Repairs::default());
    }

    pub fn judge_repairs(&mut self, world: &World) -> Result<(), Breach> {
        let Some(before) = self.repairs.take_if(|it| world.now >= it.counted_at + BETWEEN_COUNTS) else {
            return Ok(());
        };
        let needed = self.needed().into_iter().flat_map(|dataset| self.names(dataset));
        let short = needed.filter(|&name| machines(name, world.nodes(), Duration::MAX, world) == 1);
        let since = |name| (name, before.short_since.get(&name).copied().unwrap_or(world.now));
        let short_since = BTreeMap::from_iter(short.map(since));
        for (name, &since) in &short_since {
            let is_in_time = world.now < since.max(world.calm_from) + LONGEST_REPAIR;
            require!(Durable, is_in_time, "{name:?} has been on one machine since {since:.0?}");
        }
        self.repairs = Some(Repairs { counted_at: world.now, short_since });
        Ok(())
    }
}
