//! Water that can pass between two bodies in one direction only, as over a ledge. The lower gets no more than those above can spare.

use std::collections::{BTreeMap, VecDeque, btree_map::Entry};

use serde::{Deserialize, Serialize};

use super::budget::{Budget, Lopsided};

/// Each cell of a wet hillside may be a body of its own. So a block reports no more spills than this.
const MOST_TRACED: usize = 256;

/// Between two places among some budgets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Spill {
    pub to: u32,
    pub from: u32,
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

/// The spills that lead to a block's overdrawn bodies, and then to those that it shares. A body whose spills are left out may get any amount.
pub(super) fn traced(all: &[Spill], budgets: &mut [Budget], shared: impl Iterator<Item = u32>) -> Vec<Spill> {
    let (mut kept, mut is_traced) = (Vec::new(), vec![false; budgets.len()]);
    let overdrawn = (0..budgets.len() as u32).filter(|&body| budgets[body as usize].spare() < 0.0);
    for first in overdrawn.chain(shared) {
        let mut queue = VecDeque::from([first]);
        while let Some(body) = queue.pop_front() {
            let feeding = feeding(all, body);
            let matters = !is_traced[body as usize] && budgets[body as usize].spare().is_finite();
            if matters && kept.len() + feeding.len() <= MOST_TRACED {
                is_traced[body as usize] = true;
                kept.extend(feeding);
                queue.extend(feeding.iter().map(|it| it.from));
            }
        }
    }
    for spill in all.iter().filter(|it| !is_traced[it.to as usize]) {
        budgets[spill.to as usize].most_given = f64::INFINITY;
    }
    kept
}

/// The groups of bodies that lack water, however those above them share theirs out.
pub(super) fn overdrawn(budgets: &[Budget], spills: &[Spill]) -> Vec<Lopsided> {
    let mut sharing = Sharing::new(budgets, spills);
    let lack = |body: usize| {
        let mut group = Budget::default();
        sharing.supply(body)?.into_iter().for_each(|member| group.merge(budgets[member]));
        group.first_row = budgets[body].first_row;
        group.overdrawn()
    };
    (0..budgets.len()).filter(|&body| budgets[body].spare() < 0.0).filter_map(lack).collect()
}

/// A maximum flow, by shortest augmenting paths.
struct Sharing<'a> {
    spills: &'a [Spill],
    flows: Vec<f64>,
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
        Self { spills, flows: vec![0.0; spills.len()], spare, adjoining }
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
                    let Spill { to, from } = self.spills[index];
                    let other = if from as usize == body && self.flows[index] > 0.0 { to } else { from };
                    if let Entry::Vacant(entry) = onward.entry(other as usize) {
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
        let returned = path.iter().filter(|&&step| is_against(step)).map(|&(index, _)| self.flows[index]);
        let amount = returned.fold(self.spare[giver].min(-self.spare[needy]), f64::min);
        for &step in path {
            self.flows[step.0] += if is_against(step) { -amount } else { amount };
        }
        self.spare[giver] -= amount;
        self.spare[needy] += amount;
        amount
    }
}
