//! Whether a model or a job fits in the cluster's memory and on its disks, and what is done when it does not.
//!
//! What does not fit is refused: for good only if no worker is down that might make it fit. A job that no longer fits,
//! because workers are down, waits for them. It is ended only when waiting cannot help.

use std::time::Duration;

use freewheel_iteration::Method;
use freewheel_model::{BlockId, Layout};

use super::{Coordinator, run::Run, sites::Sites};
use crate::{
    JobId, JobState, MAX_BLOB_BYTES, ModelRecord, Refusal, SetupId, Teacher, Time, Workload,
    footprint::Footprint,
    name_bytes,
    notice::SiteState,
    room::{SiteRoom, Taught},
};

/// A site that is starting up has its workers back within this time of each other.
const PATIENCE: Duration = Duration::from_secs(10);
/// When all of them are here, it need only be long enough for other set-ups to make way.
const PATIENCE_IN_PEACE: Duration = Duration::from_secs(3);
/// A job's units are dealt out otherwise each time that it is dropped, and each worker may need a few lessons. But a unit
/// that fits on no worker must not go on to try thousands.
const SHEDDINGS_PER_WORKER: u32 = 3;
const MOST_SHEDDINGS: u32 = 100;

impl Sites {
    /// A model must fit on the disks with one job, and that job in memory.
    pub fn check_room_for_model(&self, layout: &Layout, copies: usize, has_fitted: bool) -> Result<(), Refusal> {
        let footprint = Footprint::of(layout);
        let on_disk = |block| footprint.model_on_disk(block).saturating_add(footprint.job_on_disk(block));
        self.check_room("model", footprint, Method::ladder(layout)[0], copies, has_fitted, on_disk)?;
        let largest = layout.block_ids().map(|block| footprint.model_on_disk(block)).max().unwrap_or(0);
        if largest > MAX_BLOB_BYTES as u64 {
            let (largest, most) = (name_bytes(largest), name_bytes(MAX_BLOB_BYTES as u64));
            return Err(Refusal::TooLarge(format!(
                "a block would take about {largest}, and may take {most}; use more blocks"
            )));
        }
        Ok(())
    }

    pub fn check_room_for_job(
        &self,
        layout: &Layout,
        method: Method,
        varied_blocks: u32,
        copies: usize,
        has_fitted: bool,
    ) -> Result<(), Refusal> {
        let footprint = Footprint::of(layout).varied_in(varied_blocks);
        self.check_room("job", footprint, method, copies, has_fitted, |block| footprint.job_on_disk(block))
    }

    /// Refuses a job if its model and method have lately had a site's workers killed, and no longer fit there. It runs
    /// before it is acknowledged, and might kill too often for that ever to happen.
    ///
    /// Those that have yet to be killed by it are waited for only while the site can store it.
    pub fn check_past_kills(
        &self,
        layout: &Layout,
        model: &ModelRecord,
        method: Method,
        copies: usize,
    ) -> Result<(), Refusal> {
        let workload = Workload { model: model.id, method: Some(method) };
        for (site, SiteState { room, .. }) in self.states(layout) {
            let Some(kills) = room.kills_of_many(workload) else { continue };
            let blocks = memory_of_blocks(layout, site, method);
            let needed = blocks.iter().copied().fold(0, u64::saturating_add);
            let is_obstructed =
                || self.storage_trouble(layout, copies).is_some() || !self.missing(layout, &[model.rows.id]).is_empty();
            let most = (kills.most_bytes / u64::from(kills.workers)).saturating_mul(room.workers().into());
            if needed > most && (room.is_all_of_it(kills) || is_obstructed()) {
                return Err(Refusal::TooLarge(has_killed(kills, account(site, &blocks, room))));
            }
        }
        Ok(())
    }

    /// What is for a series, and whose like `has_fitted`, lacks memory only because a site has shrunk. So the series
    /// waits, however long the machines stay away.
    fn check_room(
        &self,
        what: &str,
        footprint @ Footprint { layout, .. }: Footprint,
        method: Method,
        copies: usize,
        has_fitted: bool,
        on_disk: impl Fn(BlockId) -> u64,
    ) -> Result<(), Refusal> {
        let (mut accounts, mut lacks_memory, mut lacks_disk) = (Vec::new(), false, false);
        let (mut is_final, mut short_handed, mut rebooting) = (false, Vec::new(), Vec::new());
        // The upper tiers count too, or a job whose top fits on no worker would wait for ever.
        let roles = method.roles(layout);
        // A site that has too few machines, or has not reported, is waited for or refused on those grounds.
        for (site, state) in self.states(layout).filter(|(_, state)| state.room.machines >= copies) {
            let here = Vec::from_iter(roles.iter().filter(|role| layout.sites[usize::from(role.site)] == site));
            let (blocks, room) = (Vec::from_iter(footprint.memory_of_units(&here, method)), &state.room);
            let disk = layout.blocks_at(site).map(&on_disk).fold(0, u64::saturating_add);
            let [needed, free] = [disk, room.disk].map(|bytes| name_bytes(bytes.saturating_mul(copies as u64)));
            accounts.push(format!("{}; on disk it needs {needed} and has {free} free", account(site, &blocks, room)));
            let (of_memory, of_disk) = (!room.can_hold(blocks), disk > room.disk);
            (lacks_memory, lacks_disk) = (lacks_memory || of_memory, lacks_disk || of_disk);
            if of_memory || of_disk {
                is_final |= room.is_whole();
                rebooting.extend(room.expects_returns.then_some(site));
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
        if !is_final && !short_handed.is_empty() {
            return Err(Refusal::OutOfReach(format!(
                "the {what} does not fit {place} while workers of {} are down. At {accounts}. Start them, or write them \
                 off with `freewheel forget`",
                short_handed.join(" and ")
            )));
        }
        if has_fitted && !lacks_disk {
            return Err(Refusal::OutOfReach(format!(
                "the {what} no longer fits {place}. At {accounts}. Start the workers that have left, or add others"
            )));
        }
        if !is_final {
            return Err(Refusal::OutOfReach(format!(
                "the {what} does not fit {place} without the workers that have just left {}, which may be rebooting. At \
                 {accounts}. Start them, or add others",
                rebooting.join(" and ")
            )));
        }
        Err(Refusal::TooLarge(format!("the {what} does not fit {place}. At {accounts}. {remedy}")))
    }

    /// Whether some site lacks the memory for a method although none of its workers is down.
    pub fn can_never_hold(&self, layout: &Layout, method: Method) -> bool {
        let mut whole = self.states(layout).filter(|(_, state)| state.room.is_whole());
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

    /// Whether some worker has dropped this set-up for want of memory.
    pub fn have_shed(&self, setup: SetupId) -> bool {
        self.0.values().flat_map(|site| &site.state).any(|state| state.room.shed.contains_key(&setup))
    }

    /// If some unit of a running job fits on no worker: at which site, and what that site needs and has.
    pub fn lack_of_memory(&self, layout: &Layout, method: Method) -> Option<String> {
        let (site, state) = self.states(layout).find(|(_, state)| state.room.is_cramped)?;
        let account = account(site, &memory_of_blocks(layout, site, method), &state.room);
        let is_more = state.room.taught.keys().any(|(workload, _)| workload.method == Some(method));
        Some(if is_more { format!("{account}, but it has been seen to take more") } else { account })
    }
}

impl Coordinator {
    /// Sets a job up anew if some worker has dropped its set-up, unless that has happened too often.
    pub(super) fn follow_shedding(&mut self, now: Time, id: JobId, sites: &Sites) {
        let Some(run) = self.runs.get_mut(&id).filter(|run| sites.have_shed(run.order.setup)) else { return };
        let is_too_large =
            |room: &SiteRoom| room.is_at_full_strength() && room.shed.get(&run.order.setup) == Some(&true);
        let outgrown = sites.states(&run.layout).find(|(_, state)| is_too_large(&state.room));
        run.job.sheddings += u32::from(outgrown.is_some());
        let workers: u32 = sites.states(&run.layout).map(|(_, state)| state.workers).sum();
        let is_too_often = run.job.sheddings > workers.saturating_mul(SHEDDINGS_PER_WORKER).min(MOST_SHEDDINGS);
        if let Some((site, state)) = outgrown.filter(|_| is_too_often) {
            let why = outgrew(run, site, &state.room);
            // One that has yet to be acknowledged cannot end, and waits for that.
            if self.ledger.wanted.jobs.contains_key(&id) {
                self.end(now, id, JobState::NotCertified, Some(why));
            }
            return;
        }
        run.note(now, "set everything up anew, since a worker had dropped its units to keep within its memory".into());
        self.steer(now, id, |strategy| strategy.restart(true));
    }

    /// A site that has yet to tell its room refuses nothing. This is what it would have said of a job that cannot start.
    fn late_refusal(&self, run: &Run, sites: &Sites) -> Option<String> {
        let job = self.job(run.order.job).filter(|job| job.member.is_none() && !run.is_underway())?;
        let is_first_method = run.order.method == job.options.method.unwrap_or_else(|| Method::ladder(&run.layout)[0]);
        let footprint = is_first_method.then(|| Footprint::of(&run.layout))?;
        match sites.check_room("job", footprint, run.order.method, self.copies, false, |_| 0) {
            Err(Refusal::TooLarge(why)) => Some(why),
            _ => None,
        }
    }

    /// Why a running job should end for lack of memory, if it should. Only its own lessons are held against it.
    pub(super) fn starvation(&mut self, now: Time, id: JobId, sites: &Sites) -> Option<String> {
        let run = self.runs.get(&id)?;
        let (method, chosen) = (run.order.method, self.job(run.order.job)?.options.method);
        let cramped = sites.states(&run.layout).filter(|(_, state)| state.room.is_cramped);
        let why = cramped.map(|(site, state)| (site, &state.room)).find_map(|(site, room)| {
            let account = || account(site, &memory_of_blocks(&run.layout, site, method), room);
            if let Some(kills) = room.kills_of_many(run.order.workload()) {
                // Patience is lost with each coordinator, and those may still be killed for storing its data.
                let needed = memory_of_blocks(&run.layout, site, method).into_iter().fold(0, u64::saturating_add);
                let is_hopeless = room.is_all_of_it(kills) && needed > kills.most_bytes;
                Some((has_killed(kills, account()), if is_hopeless { Duration::ZERO } else { PATIENCE }))
            } else if room.taught.contains_key(&(run.order.workload(), Teacher::Shedding)) {
                // While others run, it may be one of those that has no room.
                let is_hopeless = room.is_at_full_strength() && self.runs.len() == 1;
                is_hopeless.then(|| (outgrew(run, site, room), PATIENCE_IN_PEACE))
            } else if let Some(refusal) = self.late_refusal(run, sites).filter(|_| room.is_at_full_strength()) {
                Some((refusal, PATIENCE))
            } else {
                // It was admitted for its first method only.
                let has_stepped_down = method != chosen.unwrap_or_else(|| Method::ladder(&run.layout)[0]);
                let why = || {
                    format!("the {method} method, which is the next to try, does not fit in memory. At {}", account())
                };
                (has_stepped_down && room.is_whole()).then(|| (why(), PATIENCE))
            }
        });
        let since = &mut self.runs.get_mut(&id)?.starving_since;
        *since = why.as_ref().map(|_| since.unwrap_or(now));
        why.filter(|&(_, patience)| since.is_some_and(|since| now >= since + patience)).map(|(why, _)| why)
    }
}

fn has_killed(kills: Taught, account: String) -> String {
    format!(
        "the job does not fit in memory: {} workers of one site were killed again and again as theirs grew, at up to {}. At \
         {account}. Add workers, or give them more memory",
        kills.workers,
        name_bytes(kills.at_bytes)
    )
}

fn outgrew(run: &Run, site: &str, room: &SiteRoom) -> String {
    let (method, taught) = (run.order.method, room.taught.get(&(run.order.workload(), Teacher::Shedding)));
    let Taught { workers, at_bytes: bytes, .. } = taught.copied().unwrap_or_default();
    let other = if method == Method::Tiers { ", or try `--method plain`, whose levels fill in less" } else { "" };
    format!(
        "the job does not fit in memory: the {method} method takes more than was estimated, and {workers} of the workers at \
         {site} dropped it as theirs reached up to {}. Add workers, give them more memory, use more blocks or less overlap{other}",
        name_bytes(bytes)
    )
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
