//! Whether a model or a job fits in the cluster's memory and on its disks, and what is done when it does not.
//!
//! What does not fit is refused: for good only if no worker is down that might make it fit. A job that no longer fits,
//! because workers are down, waits for them. It is ended only when waiting cannot help.

use std::time::Duration;

use freewheel_iteration::Method;
use freewheel_model::{BlockId, Layout};

use super::{Coordinator, sites::Sites};
use crate::{JobId, MAX_BLOB_BYTES, Refusal, Time, footprint::Footprint, name_bytes, room::SiteRoom};

/// A site that is starting up has its workers back within this time of each other.
const PATIENCE: Duration = Duration::from_secs(10);

impl Sites {
    /// A model must fit on the disks with one job, and that job in memory.
    pub fn check_room_for_model(&self, layout: &Layout, copies: usize) -> Result<(), Refusal> {
        let footprint = Footprint::of(layout);
        let on_disk = |block| footprint.model_on_disk(block).saturating_add(footprint.job_on_disk(block));
        self.check_room("model", layout, Method::ladder(layout)[0], copies, on_disk)?;
        let largest = layout.block_ids().map(|block| footprint.model_on_disk(block)).max().unwrap_or(0);
        if largest > MAX_BLOB_BYTES as u64 {
            let (largest, most) = (name_bytes(largest), name_bytes(MAX_BLOB_BYTES as u64));
            return Err(Refusal::TooLarge(format!(
                "a block would take about {largest}, and may take {most}; use more blocks"
            )));
        }
        Ok(())
    }

    pub fn check_room_for_job(&self, layout: &Layout, method: Method, copies: usize) -> Result<(), Refusal> {
        let footprint = Footprint::of(layout);
        self.check_room("job", layout, method, copies, |block| footprint.job_on_disk(block))
    }

    fn check_room(
        &self,
        what: &str,
        layout: &Layout,
        method: Method,
        copies: usize,
        on_disk: impl Fn(BlockId) -> u64,
    ) -> Result<(), Refusal> {
        let (mut accounts, mut lacks_memory, mut lacks_disk) = (Vec::new(), false, false);
        let (mut is_final, mut short_handed) = (false, Vec::new());
        // The upper tiers count too, or a job whose top fits on no worker would wait for ever.
        let roles = method.roles(layout);
        // A site that has too few machines, or has not reported, is waited for or refused on those grounds.
        for (site, state) in self.states(layout).filter(|(_, state)| state.room.machines >= copies) {
            let here = Vec::from_iter(roles.iter().filter(|role| layout.sites[usize::from(role.site)] == site));
            let (blocks, room) = (Vec::from_iter(Footprint::of(layout).memory_of_units(&here, method)), &state.room);
            let disk = layout.blocks_at(site).map(&on_disk).fold(0, u64::saturating_add);
            let [needed, free] = [disk, room.disk].map(|bytes| name_bytes(bytes.saturating_mul(copies as u64)));
            accounts.push(format!("{}; on disk it needs {needed} and has {free} free", account(site, &blocks, room)));
            let (of_memory, of_disk) = (!room.can_hold(blocks), disk > room.disk);
            (lacks_memory, lacks_disk) = (lacks_memory || of_memory, lacks_disk || of_disk);
            if of_memory || of_disk {
                is_final |= room.is_everybody_here;
                short_handed.extend((!room.is_everybody_here).then_some(site));
            }
        }
        let (place, remedy) = match (lacks_memory, lacks_disk) {
            (false, false) => return Ok(()),
            (true, false) => {
                ("in memory", "Add workers, give them more memory, or use more blocks if one is too large")
            }
            (false, true) => ("on the disks", "Delete old jobs and models, or add machines"),
            (true, true) => ("in memory or on the disks", "Add machines, or make it smaller"),
        };
        let accounts = accounts.join(". At ");
        if !is_final {
            return Err(Refusal::OutOfReach(format!(
                "the {what} does not fit {place} while workers of {} are down. At {accounts}. Start them, or write them \
                 off with `freewheel forget`",
                short_handed.join(" and ")
            )));
        }
        Err(Refusal::TooLarge(format!("the {what} does not fit {place}. At {accounts}. {remedy}")))
    }

    /// Whether some site lacks the memory for a method although none of its workers is down.
    pub fn can_never_hold(&self, layout: &Layout, method: Method) -> bool {
        let mut whole =
            self.states(layout).filter(|(_, state)| state.room.is_everybody_here && state.room.killed.0 == 0);
        whole.any(|(site, state)| !state.room.can_hold(memory_of_blocks(layout, site, method)))
    }

    /// Whether these set-ups fit in memory together, were each so many `times` as large as it is thought to be.
    pub fn can_hold_all(&self, setups: &[(&Layout, Method)], times: f64) -> bool {
        self.0.iter().filter_map(|(site, it)| Some((site, it.state.as_ref()?))).all(|(site, state)| {
            let blocks = setups.iter().flat_map(|&(layout, method)| memory_of_blocks(layout, site, method));
            state.room.machines == 0 || state.room.can_hold(blocks.map(|bytes| (bytes as f64 * times) as u64).collect())
        })
    }

    /// Whether some site has no room for a unit, although it has followed orders from after `since` was given out.
    pub fn are_cramped(&self, since: u64) -> bool {
        self.0.values().flat_map(|site| &site.state).any(|state| state.room.is_cramped && state.storage.horizon > since)
    }

    /// If some unit of a running job fits on no worker: at which site, and what that site needs and has.
    pub fn lack_of_memory<'a>(&'a self, layout: &'a Layout, method: Method) -> Option<(&'a SiteRoom, String)> {
        let (site, state) = self.states(layout).find(|(_, state)| state.room.is_cramped)?;
        Some((&state.room, account(site, &memory_of_blocks(layout, site, method), &state.room)))
    }
}

impl Coordinator {
    /// Why a running job should end for lack of memory, if it should.
    pub(super) fn starvation(&mut self, now: Time, id: JobId, sites: &Sites) -> Option<String> {
        let run = self.runs.get(&id)?;
        let (method, chosen) = (run.order.method, self.job(run.order.job)?.options.method);
        let why = sites.lack_of_memory(&run.layout, method).and_then(|(room, account)| {
            let ((killed, bytes), workers) = (room.killed, room.memory.values().sum::<u32>());
            if killed >= 2 && 2 * killed >= workers {
                Some(format!(
                    "the job does not fit in memory: {killed} workers of one site were killed again and again as theirs \
                     grew, at up to {}. At {account}. Add workers, or give them more memory",
                    name_bytes(bytes)
                ))
            } else {
                // It was admitted for its first method only.
                let has_stepped_down = method != chosen.unwrap_or_else(|| Method::ladder(&run.layout)[0]);
                (has_stepped_down && room.is_everybody_here)
                    .then(|| format!("the {method} method, which is the next to try, does not fit in memory. At {account}"))
            }
        });
        let since = &mut self.runs.get_mut(&id)?.starving_since;
        *since = why.as_ref().map(|_| since.unwrap_or(now));
        why.filter(|_| since.is_some_and(|since| now >= since + PATIENCE))
    }
}

fn memory_of_blocks(layout: &Layout, site: &str, method: Method) -> Vec<u64> {
    let footprint = Footprint::of(layout);
    layout.blocks_at(site).map(|block| footprint.memory(block, method)).collect()
}

fn account(site: &str, blocks: &[u64], room: &SiteRoom) -> String {
    let (all, largest) = (blocks.iter().copied().fold(0, u64::saturating_add), blocks.iter().copied().max());
    let [all, largest, has, roomiest] =
        [all, largest.unwrap_or(0), room.total_memory(), room.largest_memory()].map(name_bytes);
    format!(
        "{site} it needs about {all} of memory, in blocks of up to {largest}, and the workers have {has}, up to {roomiest} each"
    )
}
