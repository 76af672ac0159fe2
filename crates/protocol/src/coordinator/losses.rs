//! Which models and results have blocks without a copy.
//!
//! The record of a job that has ended never changes, so what has become of its result since is told apart from it.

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
use crate::{DatasetId, Loss, SiteView};

/// An absent site has blocks of every result. The oldest of those are left out once so many blocks have been named.
const MOST_BLOCKS: usize = 1 << 18;

impl Coordinator {
    pub(super) fn losses(&self, sites: &Sites, enrolled_sites: Option<&[String]>) -> Vec<Loss> {
        let catalog = &self.ledger.agreed;
        let away = |(&model, layout): (_, &std::sync::Arc<Layout>)| (model, blocks_away(layout, sites, enrolled_sites));
        let away = BTreeMap::from_iter(catalog.layouts.iter().map(away));
        let (mut losses, mut named) = (Vec::new(), 0);
        let mut reckoning = Reckoning::new(self, sites);
        let mut note = |model, result: Option<&Certified>, datasets: &[DatasetId]| {
            let (layout, (away, is_forgotten)) = (&catalog.layouts[&model], &away[&model]);
            let mut blocks = BTreeSet::from_iter(sites.missing(layout, datasets));
            if named < MOST_BLOCKS || !blocks.is_empty() {
                blocks.extend(away);
            }
            let may_be_elsewhere = self.copies_off_site && sites.0.len() > 1;
            let is_readable = |result| may_be_elsewhere && reckoning.survival(result).is_some_and(|it| it.is_readable);
            if !blocks.is_empty() && !result.is_some_and(is_readable) {
                named += blocks.len();
                // A model's blocks are of no use to a job without a site to come back to.
                let is_nowhere =
                    !may_be_elsewhere || reckoning.has_a_gap(datasets) || *is_forgotten && result.is_none();
                let is_for_good = is_nowhere && (*is_forgotten || sites.has_lost(layout, datasets));
                let job = result.map(|result| result.job);
                losses.push(Loss { model, job, blocks: blocks.into_iter().collect(), is_for_good });
            }
        };
        catalog.models.values().for_each(|it| note(it.id, None, &[it.rows.id, it.rhs.id]));
        results(catalog).rev().for_each(|it| note(it.model, Some(&it), &[it.result]));
        losses.sort_by_key(|loss| loss.job);
        losses
    }

    /// What is lost for good keeps its site short of copies only if an operator is told of it, and so can mend it: as a
    /// loss, or by a job that pauses. Nothing would ever end the alarm for a witness, or for an ended job's other vectors.
    pub(super) fn site_views(&self, sites: &Sites) -> Vec<SiteView> {
        let missed = LazyCell::new(|| {
            let catalog = &self.ledger.agreed;
            let models = catalog.models.values().flat_map(|it| [it.rows, it.rhs]);
            let needs = catalog.jobs.values().filter(|job| !job.state.has_ended()).flat_map(|job| job.datasets());
            let needs = needs.map(|(dataset, _)| dataset);
            BTreeSet::from_iter(models.chain(needs).map(|it| it.id).chain(results(catalog).map(|it| it.result)))
        });
        sites.views(|dataset| missed.contains(&dataset))
    }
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
