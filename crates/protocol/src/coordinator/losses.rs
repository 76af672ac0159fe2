//! Which models and results have blocks without a copy.
//!
//! The record of a job that has ended never changes, so what has become of its result since is told apart from it.
//!
//! It names all that the [inventory](super::cares) says is missed, but for the inputs of jobs, which pause. A block is lost
//! *for good* only once every site has answered or been forgotten, since any may have a spare.

use std::{
    cell::LazyCell,
    collections::{BTreeMap, BTreeSet},
};

use freewheel_model::{BlockId, Layout};

use super::{
    Coordinator,
    sites::Sites,
    survival::{Certified, Reckoning, results},
};
use crate::{Catalog, DatasetId, Loss, SiteView};

/// An absent site has blocks of every result. The oldest of those are left out once so many blocks have been named.
const MOST_BLOCKS: usize = 1 << 18;

impl Coordinator {
    pub(super) fn losses(&self, sites: &Sites, enrolled_sites: Option<&[String]>) -> Vec<Loss> {
        let catalog = &self.ledger.agreed;
        let away = |(&model, layout): (_, &std::sync::Arc<Layout>)| (model, blocks_away(layout, sites, enrolled_sites));
        let away = BTreeMap::from_iter(catalog.layouts.iter().map(away));
        let (mut losses, mut named) = (Vec::new(), 0);
        let mut reckoning = Reckoning::new(self, sites);
        let is_in_reach = |name: &String| sites.0.get(name).is_some_and(|site| site.reachable);
        let have_all_answered =
            enrolled_sites.map_or(sites.0.keys().all(is_in_reach), |all| all.iter().all(is_in_reach));
        let mut states = sites.0.values().filter(|site| site.reachable).flat_map(|site| &site.state);
        let is_everybody_here = states.all(|state| state.room.is_everybody_here && state.room.have_all_disks_answered);
        let mut note = |model, of: Option<&Certified>, datasets: &[DatasetId]| {
            let (layout, (away, is_forgotten)) = (&catalog.layouts[&model], &away[&model]);
            let (job, result) = (of.map(|it| it.job), of.filter(|it| datasets == [it.result]));
            let mut blocks = BTreeSet::from_iter(sites.missing(layout, datasets));
            if named < MOST_BLOCKS || !blocks.is_empty() {
                blocks.extend(away);
            }
            // A job's block is named once.
            let told = losses.last().filter(|last: &&Loss| job.is_some() && last.job == job);
            told.iter().flat_map(|loss| &loss.blocks).for_each(|block| _ = blocks.remove(block));
            let Some(&dataset) = datasets.iter().min().filter(|_| !blocks.is_empty()) else { return };
            let has_other_sites = sites.0.len() > 1;
            let is_whole = has_other_sites && reckoning.are_whole(model, datasets) == Some(true);
            // A model's blocks are of no use to a job until they are at its own sites.
            let is_readable = |result| reckoning.survival(result).is_some_and(|it| it.is_readable);
            if is_whole && job.is_some() && result.is_none_or(is_readable) {
                return;
            }
            // Nobody asks for the blocks of a forgotten site if no result depends on them, or if no copies cross.
            let is_given_up = *is_forgotten && (job.is_none() || !self.copies_off_site) && is_everybody_here;
            // A site that may not ship refuses even what it has, so then the counts must bear a gap out.
            let has_a_gap = has_other_sites && reckoning.has_a_gap(datasets);
            let is_nowhere = !has_other_sites
                || has_a_gap && self.copies_off_site
                || (has_a_gap || is_given_up) && reckoning.are_whole(model, datasets).is_some();
            let is_for_good =
                have_all_answered && is_nowhere && !is_whole && (*is_forgotten || sites.has_lost(layout, datasets));
            named += blocks.len();
            let is_of_evidence = job.is_some() && result.is_none();
            losses.push(Loss {
                model,
                job,
                is_of_evidence,
                blocks: blocks.into_iter().collect(),
                is_for_good,
                dataset,
            });
        };
        catalog.models.values().for_each(|it| note(it.id, None, &[it.rows.id, it.rhs.id]));
        for certified in results(catalog).rev() {
            note(certified.model, Some(&certified), &[certified.result]);
            note(certified.model, Some(&certified), &evidence(catalog, &certified));
        }
        losses.sort_by_key(|loss| loss.job);
        losses
    }

    /// What is lost for good keeps its site short of copies only as far as an operator is told of it, and so can mend it: as a
    /// loss, or by a job that pauses. Nothing would ever end the alarm for a model's witness, or for a checkpoint.
    pub(super) fn site_views(&self, sites: &Sites) -> Vec<SiteView> {
        let told_as = LazyCell::new(|| {
            let (catalog, mut told_as) = (&self.ledger.agreed, BTreeMap::<_, Vec<_>>::new());
            let models = catalog.models.values().flat_map(|it| [it.rows, it.rhs]);
            let needs = catalog.jobs.values().filter(|job| !job.state.has_ended()).flat_map(|job| job.datasets());
            told_as.extend(models.chain(needs.map(|(dataset, _)| dataset)).map(|it| (it.id, vec![it.id])));
            for certified in results(catalog) {
                for dataset in evidence(catalog, &certified).into_iter().chain([certified.result]) {
                    told_as.entry(dataset).or_default().push(certified.result);
                }
            }
            told_as
        });
        sites.views(|dataset| told_as.get(&dataset).cloned().unwrap_or_default())
    }
}

/// A certified job's own vectors, other than its result.
fn evidence(catalog: &Catalog, certified: &Certified) -> Vec<DatasetId> {
    let is_the_models = |&id: &DatasetId| catalog.models[&certified.model].datasets().any(|it| it.id == id);
    certified.datasets.iter().copied().filter(|id| *id != certified.result && !is_the_models(id)).collect()
}

/// The blocks at sites that are absent or forgotten, and whether any is at one that is forgotten.
fn blocks_away(layout: &Layout, sites: &Sites, enrolled_sites: Option<&[String]>) -> (Vec<BlockId>, bool) {
    let (mut blocks, mut is_any_forgotten) = (Vec::new(), false);
    for name in layout.distinct_sites() {
        let is_silent = !sites.0.get(name).is_some_and(|site| site.reachable);
        let is_forgotten = is_silent && enrolled_sites.is_some_and(|all| !all.iter().any(|it| it == name));
        if is_forgotten || sites.is_absent(name) {
            let before = blocks.len();
            blocks.extend(layout.blocks_at(name));
            is_any_forgotten |= is_forgotten && blocks.len() > before;
        }
    }
    (blocks, is_any_forgotten)
}
