//! Spare copies: that results have them, that what is said of them is true, and that they never cost a copy that is needed.

use std::{collections::BTreeSet, time::Duration};

use freewheel_protocol::{BlobName, Config, JobId, JobState, RowList, Shipment, Survival};

use super::{Auditor, Breach, copies::machines, require};
use crate::{Node, world::World};

/// By then every worker knows that a job is running.
const TIME_TO_SLOW_DOWN: Duration = Duration::from_secs(10);

/// The fewest machines, racks and sites that any of some blobs is on.
type Spread = [usize; 3];

impl Auditor {
    /// A blob of a dataset that is needed has been deleted.
    pub(super) fn judge_giving_way(&mut self, node: Node, name: BlobName, world: &World) -> Result<(), Breach> {
        if self.names(name.dataset).get(name.block.index()).is_some_and(|pinned| *pinned != name) {
            self.count("other versions deleted");
            return Ok(());
        }
        require!(Durable, self.short_disks.contains(&node), "{node} deleted {name:?}, which is needed");
        let left = machines(name, world.nodes(), Duration::MAX, world);
        require!(Durable, left >= 2, "{node} deleted {name:?} for room, and left it on {left} machines");
        let [before, after] = [Some(node), None]
            .map(|also| spread([&name], world, |holder, name| Some(holder) == also || has(world)(holder, name)));
        let is_a_result = self.catalog.jobs.values().any(|job| job.result.is_some_and(|it| it.id == name.dataset));
        let neighbours = world.nodes().filter(|&it| world[it].site == world[node].site);
        let was_a_third_copy = is_a_result && machines(name, neighbours, Duration::MAX, world) >= 2;
        let shown = [1 + usize::from(was_a_third_copy) + before[2].min(2), 2, 2];
        let is_as_safe = (0..3).all(|at| after[at] >= before[at].min(shown[at]));
        require!(Durable, is_as_safe, "{node} deleted {name:?} for room: from {before:?} places to {after:?}");
        self.count("spares that gave way");
        Ok(())
    }

    pub(super) fn judge_shipment(&mut self, node: Node, shipment: &Shipment, world: &World) -> Result<(), Breach> {
        let Shipment { name, bytes_per_s, .. } = *shipment;
        let pinned = self.catalog.manifests.get(&name.dataset).and_then(|manifest| manifest.get(name.block.index()));
        let is_pinned = pinned.is_none_or(|hash| *hash == name.hash) || world.store.set_aside.is_some();
        require!(Durable, is_pinned, "{node} sent {name:?} to another site, which is not the version that counts");
        if world.now > world.calm_from + TIME_TO_SLOW_DOWN && self.has_a_job_run_since(world.now - TIME_TO_SLOW_DOWN) {
            let is_modest = bytes_per_s as f64 <= Config::OFF_SITE_BYTES_PER_S / 5.0;
            require!(Sharing, is_modest, "{node} sends {name:?} at {bytes_per_s} bytes a second while a job runs");
            self.count("shipments while a job ran");
        }
        Ok(())
    }

    fn has_a_job_run_since(&self, time: Duration) -> bool {
        let mut running = self.catalog.jobs.values().filter(|job| job.state == JobState::Running);
        running.any(|job| self.history[&job.id].iter().any(|(at, then)| *at < time && then.state == JobState::Running))
    }

    /// The blobs of a job's result, and those of its equations.
    pub fn blobs_of(&self, job: JobId) -> [Vec<BlobName>; 2] {
        let job = &self.catalog.jobs[&job];
        let model = &self.catalog.models[&job.model];
        let equations = [model.rows, model.rhs, job.rhs].into_iter().chain(job.past());
        [self.names(job.result.expect("it is certified").id), equations.flat_map(|it| self.names(it.id)).collect()]
    }

    /// Whether some disk has each of those.
    pub fn is_whole(&self, job: JobId, world: &World) -> bool {
        self.blobs_of(job).concat().into_iter().all(|name| world.nodes().any(|node| has(world)(node, name)))
    }

    /// Whether a result outlasts more machines than a newer one on another model, which does not outlast two.
    pub fn is_safer(&self, older: JobId, newer: JobId, world: &World) -> bool {
        let jobs = [older, newer].map(|job| &self.catalog.jobs[&job]);
        let [old, new] = jobs.map(|job| {
            let datasets = [job.result.expect("it is certified"), self.catalog.models[&job.model].rows];
            spread(&datasets.map(|it| self.names(it.id)).concat(), world, has(world))[0]
        });
        jobs[0].model != jobs[1].model && new < old.min(3)
    }

    pub fn judge_claim(&mut self, job: JobId, claim: Survival, world: &World) -> Result<(), Breach> {
        let [result, equations] = self.blobs_of(job);
        let rows = self.names(self.catalog.models[&self.catalog.jobs[&job].model].rows.id);
        let has_or_lists = |node: Node, name: BlobName| {
            let lists = |(its, bytes): (&BlobName, &bytes::Bytes)| {
                (its.dataset, its.block) == (name.dataset, RowList::block_for(name.block))
                    && RowList::numbers(name.hash, bytes).is_some()
            };
            world[node].disk.synced.contains_key(&name) || world[node].disk.synced.iter().any(lists)
        };
        let [machines, racks, sites] = spread(result.iter().chain(&rows), world, has_or_lists);
        let [.., with_equations] = spread(result.iter().chain(&equations), world, has(world));
        let is_true = (!claim.is_readable || machines > claim.machines as usize)
            && (!claim.rack || racks > 1)
            && (!claim.site || sites > 1)
            && (!claim.site_with_equations || with_equations > 1);
        require!(TrueAnswers, is_true, "job {job} has {claim:?}, on {machines} machines, {racks} racks, {sites} sites");
        self.count(if claim.site { "claims to survive a site" } else { "claims not to survive a site" });
        Ok(())
    }

    /// Whether a result has all the spares that the fleet has machines for.
    pub fn judge_spares(&self, job: JobId, world: &World) -> Result<(), Breach> {
        let [result, equations] = self.blobs_of(job);
        // One that was lost with its site is not filed again: the blocks that were shipped have no other versions.
        let manifest = self.filed_manifest(job).filter(|&name| world.nodes().any(|node| has(world)(node, name)));
        for name in result.iter().chain(&equations).chain(&manifest) {
            let [held, all] = [spread([name], world, has(world)), spread([name], world, |_, _| true)];
            let holders = Vec::from_iter(world.nodes().filter(|&node| has(world)(node, *name)));
            // Two machines at one site, and one at another.
            let wanted = [1 + all[2].min(2), 2, 2];
            require!(
                Durable,
                (0..3).all(|at| held[at] >= all[at].min(wanted[at])),
                "{name:?} of job {job} is only on {holders:?}"
            );
        }
        result.into_iter().chain(manifest).try_for_each(|name| judge_keeping(name, world))
    }

    /// Whether the results' manifests had their spares before they left the store. A fault may excuse them.
    pub fn judge_manifests(&mut self, world: &World) -> Result<(), Breach> {
        for name in Vec::from_iter(self.catalog.jobs.keys().filter_map(|&job| self.filed_manifest(job))) {
            judge_keeping(name, world)?;
            self.count("manifests filed with their spares");
        }
        Ok(())
    }

    /// That of a job's result, once the store no longer has it.
    fn filed_manifest(&self, job: JobId) -> Option<BlobName> {
        self.catalog.jobs[&job].result.filter(|it| self.filed.contains(&it.id)).map(|it| it.manifest_blob())
    }

    /// Whether a result that has just been certified is in two racks at each site that has enough of them.
    pub fn judge_racks(&mut self, job: JobId, world: &World) -> Result<(), Breach> {
        let [_, racks, _] = spread(&self.blobs_of(job).concat(), world, has(world));
        require!(Durable, racks > 1, "job {job} was certified with every copy of some block in one rack");
        self.count("results certified in two racks");
        Ok(())
    }
}

fn judge_keeping(name: BlobName, world: &World) -> Result<(), Breach> {
    let is_well_kept = |site| {
        let [machines, racks, _] = spread([&name], world, |node, _| world[node].site == site);
        let held = spread([&name], world, |node, name| world[node].site == site && has(world)(node, name));
        held[0] >= machines.min(3) && held[1] >= racks.min(2)
    };
    let sites = BTreeSet::from_iter(world.nodes().map(|node| world[node].site));
    require!(Durable, sites.into_iter().any(is_well_kept), "no site has {name:?} on three machines in two racks");
    Ok(())
}

fn has(world: &World) -> impl Fn(Node, BlobName) -> bool {
    |node, name| world[node].disk.synced.contains_key(&name)
}

fn spread<'a>(
    names: impl IntoIterator<Item = &'a BlobName>,
    world: &World,
    holds: impl Fn(Node, BlobName) -> bool,
) -> Spread {
    names.into_iter().fold([usize::MAX; 3], |[machines, racks, sites], &name| {
        let holders = || world.nodes().filter(|&node| holds(node, name));
        [
            machines.min(BTreeSet::from_iter(holders().map(|node| world[node].machine)).len()),
            racks.min(BTreeSet::from_iter(holders().map(|node| (world[node].site, world.rack_of(node)))).len()),
            sites.min(BTreeSet::from_iter(holders().map(|node| world[node].site)).len()),
        ]
    })
}
