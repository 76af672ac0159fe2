//! Water that can pass between two bodies in one direction only, as over a ledge. The lower gets no more than those above can spare,
//! and from water that a boundary holds no more than can fall over the edge.

use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry};

use freewheel_model::inspection::Forest;
use serde::{Deserialize, Serialize};

use super::budget::{Budget, Lopsided};

/// Each cell of a wet hillside may be a body of its own. So a block reports no more spills than this.
const MOST_TRACED: usize = 256;

/// Between two places among some budgets.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Spill {
    pub to: u32,
    pub from: u32,
    /// What would pass if the lower body were empty. It is infinite until it has been measured.
    pub most: f64,
}

/// Of some that are sorted.
fn feeding(all: &[Spill], body: u32) -> &[Spill] {
    &all[all.partition_point(|it| it.to < body)..all.partition_point(|it| it.to <= body)]
}

/// What enters a block's bodies, and has no way to an outlet or to one that is shared. It has yet to wet some cell.
pub(super) fn trapped(all: &[Spill], budgets: &[Budget], shared: impl Iterator<Item = u32>) -> f64 {
    let mut excess = Vec::from_iter(budgets.iter().map(|it| Some(it.excess())));
    let outlets = (0..budgets.len() as u32).filter(|&body| budgets[body as usize].excess() < 0.0);
    let mut drained = Vec::from_iter(outlets.chain(shared));
    while let Some(body) = drained.pop() {
        if excess[body as usize].take().is_some() {
            drained.extend(feeding(all, body).iter().map(|it| it.from));
        }
    }
    excess.into_iter().flatten().sum()
}

/// The spills that lead to a block's overdrawn bodies, and then to those that it shares. A body whose spills are left out
/// is given the most that they could bring.
pub(super) fn traced(all: &[Spill], budgets: &mut [Budget], shared: impl Iterator<Item = u32> + Clone) -> Vec<Spill> {
    let (mut kept, mut is_traced, mut slopes) = (Vec::new(), vec![false; budgets.len()], None);
    let overdrawn = Vec::from_iter((0..budgets.len() as u32).filter(|&body| budgets[body as usize].spare() < 0.0));
    let mut is_seen = is_traced.clone();
    for first in overdrawn.into_iter().chain(shared.clone()) {
        let mut queue = VecDeque::from([first]);
        while let Some(body) = queue.pop_front() {
            if std::mem::replace(&mut is_seen[body as usize], true) || !budgets[body as usize].spare().is_finite() {
                continue;
            }
            let (mut feeding, mut most_spilt) = (feeding(all, body).to_vec(), 0.0);
            if kept.len() + feeding.len() > MOST_TRACED {
                most_spilt = slopes.get_or_insert_with(|| Slopes::new(all, budgets, shared.clone())).take(&mut feeding);
            }
            if kept.len() + feeding.len() <= MOST_TRACED {
                (is_traced[body as usize], budgets[body as usize].most_spilt) = (true, most_spilt);
                queue.extend(feeding.iter().map(|it| it.from));
                kept.extend(feeding);
            }
        }
    }
    for spill in all.iter().filter(|it| !is_traced[it.to as usize]) {
        budgets[spill.to as usize].most_spilt = f64::INFINITY;
    }
    kept
}

/// Groups of bodies that spill into each other, and that no water reaches from another block or from an endless supply.
struct Slopes {
    of_body: Vec<Option<u32>>,
    spare: Vec<f64>,
}

impl Slopes {
    fn new(all: &[Spill], budgets: &[Budget], shared: impl Iterator<Item = u32>) -> Self {
        let mut reversed = Vec::from_iter(all.iter().map(|&it| Spill { to: it.from, from: it.to, ..it }));
        reversed.sort_unstable_by_key(|it| it.to);
        let endless = (0..budgets.len() as u32).filter(|&body| !budgets[body as usize].spare().is_finite());
        let (mut reached, mut is_reached) = (Vec::from_iter(endless.chain(shared)), vec![false; budgets.len()]);
        while let Some(body) = reached.pop() {
            if !std::mem::replace(&mut is_reached[body as usize], true) {
                reached.extend(feeding(&reversed, body).iter().map(|it| it.from));
            }
        }
        let is_on_a_slope = |body: u32| !is_reached[body as usize] && !feeding(&reversed, body).is_empty();
        let mut forest = Forest::new(budgets.len());
        all.iter().filter(|it| is_on_a_slope(it.to)).for_each(|it| forest.join(it.to as usize, it.from as usize));
        let (labels, count) = forest.labels();
        let mut spare = vec![0.0; count];
        labels.iter().zip(budgets).for_each(|(&label, body)| spare[label as usize] += body.spare().max(0.0));
        Self { of_body: (0..).zip(labels).map(|(body, label)| is_on_a_slope(body).then_some(label)).collect(), spare }
    }

    /// Takes out the spills that come from slopes, and returns all that those can spare.
    fn take(&self, spills: &mut Vec<Spill>) -> f64 {
        let slopes = BTreeSet::from_iter(spills.iter().filter_map(|it| self.of_body[it.from as usize]));
        spills.retain(|it| self.of_body[it.from as usize].is_none());
        slopes.into_iter().map(|slope| self.spare[slope as usize]).sum()
    }
}

/// The groups of bodies that lack water, however those above them share theirs out.
pub(super) fn overdrawn(budgets: &[Budget], spills: &[Spill]) -> Vec<Lopsided> {
    let mut sharing = Sharing::new(budgets, spills);
    let lack = |body: usize| {
        let (mut group, members) = (Budget::default(), sharing.supply(body)?);
        members.iter().for_each(|&member| group.merge(budgets[member]));
        group.most_spilt += sharing.inflow(&members);
        group.first_row = budgets[body].first_row;
        group.overdrawn()
    };
    (0..budgets.len()).filter(|&body| budgets[body].spare() < 0.0).filter_map(lack).collect()
}

/// A maximum flow, by shortest augmenting paths.
struct Sharing<'a> {
    spills: &'a [Spill],
    flows: Vec<f64>,
    /// How much more each could carry.
    room: Vec<f64>,
    /// By body: what it has left, and its spills in either direction.
    spare: Vec<f64>,
    adjoining: Vec<Vec<usize>>,
}

impl<'a> Sharing<'a> {
    fn new(budgets: &[Budget], spills: &'a [Spill]) -> Self {
        let mut adjoining = vec![Vec::new(); budgets.len()];
        for (index, spill) in spills.iter().enumerate() {
            adjoining[spill.to as usize].push(index);
            adjoining[spill.from as usize].push(index);
        }
        // Nothing is known of a body that its own block did not report.
        let spare = budgets.iter().map(|it| it.first_row.map_or(f64::INFINITY, |_| it.spare())).collect();
        // Water that no boundary holds would rise until all that it can spare had a way out.
        let room = |it: &Spill| if budgets[it.from as usize].most_given > 0.0 { it.most } else { f64::INFINITY };
        Self { spills, flows: vec![0.0; spills.len()], room: spills.iter().map(room).collect(), spare, adjoining }
    }

    /// What some bodies, which are sorted, get from the others.
    fn inflow(&self, members: &[usize]) -> f64 {
        let is_from_outside = |&&index: &&usize| members.binary_search(&(self.spills[index].from as usize)).is_err();
        members.iter().flat_map(|&it| &self.adjoining[it]).filter(is_from_outside).map(|&it| self.flows[it]).sum()
    }

    /// Brings a body what it lacks. If that fails, returns all that could give it water or vie with it for theirs, and itself.
    fn supply(&mut self, needy: usize) -> Option<Vec<usize>> {
        loop {
            // For each body that is reached, the spill and the body that are next on its way to the needy one.
            let mut onward = BTreeMap::from([(needy, None)]);
            let (mut queue, mut has_drawn) = (VecDeque::from([needy]), false);
            while let Some(body) = queue.pop_front() {
                if self.spare[body] > 0.0 {
                    let path = Vec::from_iter(std::iter::successors(onward[&body], |(_, next)| onward[next]));
                    has_drawn |= self.send(body, &path, needy) > 0.0;
                }
                if self.spare[needy] >= 0.0 {
                    return None;
                }
                for &index in &self.adjoining[body] {
                    let Spill { to, from, .. } = self.spills[index];
                    let (other, most) =
                        if from as usize == body { (to, self.flows[index]) } else { (from, self.room[index]) };
                    if most > 0.0
                        && let Entry::Vacant(entry) = onward.entry(other as usize)
                    {
                        entry.insert(Some((index, body)));
                        queue.push_back(other as usize);
                    }
                }
            }
            if !has_drawn {
                return Some(onward.into_keys().collect());
            }
        }
    }

    /// Returns the amount. Against a spill, no more can go than has come down it.
    fn send(&mut self, giver: usize, path: &[(usize, usize)], needy: usize) -> f64 {
        let spills = self.spills;
        let is_against = |(index, next): (usize, usize)| spills[index].from as usize == next;
        let limits = path.iter().map(|&step| if is_against(step) { self.flows[step.0] } else { self.room[step.0] });
        let amount = limits.fold(self.spare[giver].min(-self.spare[needy]), f64::min);
        for &step in path {
            let more = if is_against(step) { -amount } else { amount };
            self.flows[step.0] += more;
            self.room[step.0] -= more;
        }
        self.spare[giver] -= amount;
        self.spare[needy] += amount;
        amount
    }
}
