//! The choice of coarse points: the first pass of Ruge and Stüben, which is what HMIS does inside a block (De Sterck,
//! Yang and Heys, 2006).
//!
//! The point on which most others depend becomes coarse, those that depend on it become fine, and whatever they depend
//! on becomes more wanted. So the choice spreads as a front, and comes out nearly as regular as the mesh.

use std::collections::VecDeque;

use super::Strength;
use crate::Csr;

/// A point strongly depends on another if their coupling is at least this part of its strongest.
const STRONG: f32 = 0.25;
/// Others lean on a point if their rows give it this much weight in all.
const LEAST_REACH: f64 = 0.1;
/// Demand is counted up to here. Any point in such demand is as good as another.
const MOST_DEMAND: u8 = 63;
/// The front keeps within this many consecutive points until it has settled them all, and so within the cache.
const WINDOW: usize = 8192;
const FINE: u8 = u8::MAX - 1;
const COARSE: u8 = u8::MAX;

/// Says which of the first `own` points are coarse. Others choose for the rest.
pub fn coarsen(strength: &Strength, own: usize) -> Vec<bool> {
    // The cycle smooths only after its coarse correction, so it is restriction that must be served best.
    let strength = strength.transposed.as_ref().map_or(strength, |transposed| &transposed.1);
    let sources = sources(strength);
    let dependents = sources.view().transpose();
    let mut states: Vec<u8> = (0..own).map(|i| dependents.row(i).0.len().min(MOST_DEMAND.into()) as u8).collect();
    states.resize(strength.points(), FINE);
    let is_fine_at_once = |i: usize| strength.is_settled(i) || dependents.row(i).0.is_empty();
    let mut queue = Queue::default();
    let fine: Vec<usize> = (0..own).filter(|&i| is_fine_at_once(i)).collect();
    fine.iter().for_each(|&i| states[i] = FINE);
    for &j in fine.iter().flat_map(|&i| sources.row(i).0) {
        states[j as usize] += u8::from(states[j as usize] < MOST_DEMAND);
    }

    for first in (0..own).step_by(WINDOW) {
        let end = own.min(first + WINDOW);
        (first..end).for_each(|i| queue.push_if(i as u32, states[i], states[i] < FINE));
        while let Some(point) = queue.pop(&states) {
            states[point] = COARSE;
            for &dependent in dependents.row(point).0 {
                if states[dependent as usize] >= FINE {
                    continue;
                }
                states[dependent as usize] = FINE;
                for &source in sources.row(dependent as usize).0 {
                    let demand = &mut states[source as usize];
                    let rises = *demand < MOST_DEMAND;
                    *demand += u8::from(rises);
                    queue.push_if(source, *demand, rises & ((source as usize) < end));
                }
            }
            for &source in sources.row(point).0 {
                let demand = &mut states[source as usize];
                let falls = (1..FINE).contains(demand);
                *demand -= u8::from(falls);
                queue.push_if(source, *demand, falls & ((source as usize) < end));
            }
        }
    }
    states[..own].iter().map(|&state| state == COARSE).collect()
}

/// Makes more of the own points coarse, so that each neighbour can interpolate the border from what it holds. A *view*
/// lists the own points that one neighbour holds. `reach` is the weight that others' rows already give each point.
///
/// Along a thin channel, coarse points are soon much further apart than any overlap is wide. A neighbour would then hold
/// a piece of gravel without its coarse point, and interpolate it from the clay around it. So a point that others lean on
/// stays coarse, unless it strongly depends on a coarse point that they hold too.
pub fn keep_in_view(strength: &Strength, is_coarse: &mut [bool], reach: &[f64], views: impl Iterator<Item = Vec<u32>>) {
    let own = is_coarse.len();
    let mut is_leant_on: Vec<bool> = reach[..own].iter().map(|&reach| reach >= LEAST_REACH).collect();
    let sources_of_others = (own..strength.points()).flat_map(|i| strength.pulls.row(i).0).map(|&j| j as usize);
    sources_of_others.filter(|&j| j < own).for_each(|j| is_leant_on[j] = true);
    let mut is_held = vec![false; strength.points()];
    for view in views {
        view.iter().for_each(|&i| is_held[i as usize] = true);
        for i in view.iter().map(|&i| i as usize).filter(|&i| is_leant_on[i] && !strength.is_settled(i)) {
            let strong = least_strong(strength.pulls.row(i).1);
            is_coarse[i] |= !strength.pulls.entries(i).any(|(j, pull)| pull >= strong && is_held[j] && is_coarse[j]);
        }
        view.iter().for_each(|&i| is_held[i as usize] = false);
    }
}

/// The weakest of some pulls on one point that would count as strong.
#[inline(always)]
fn least_strong(pulls: &[f32]) -> f32 {
    STRONG * pulls.iter().fold(0.0, |most, &pull| if pull > most { pull } else { most })
}

/// For each point, those on which it strongly depends.
fn sources(strength: &Strength) -> Csr<()> {
    let mut sources = Csr::with_capacity(strength.points(), strength.points(), strength.pulls.columns.len());
    for i in 0..strength.points() {
        let pulls = strength.pulls.row(i).1;
        let strong = least_strong(pulls);
        sources.push_wanted(pulls.len(), strength.pulls.entries(i).map(|(j, pull)| (j as u32, (), pull >= strong)));
        sources.end_row();
    }
    sources
}

/// Points by demand, first come first served. A point whose demand changes is queued again, and its old place lapses.
struct Queue {
    lines: Vec<VecDeque<u32>>,
    highest: u8,
}

impl Default for Queue {
    fn default() -> Self {
        Self { lines: vec![VecDeque::new(); usize::from(MOST_DEMAND) + 1], highest: 0 }
    }
}

impl Queue {
    #[inline]
    fn push_if(&mut self, point: u32, demand: u8, is_wanted: bool) {
        if is_wanted {
            self.lines[usize::from(demand)].push_back(point);
            self.highest = self.highest.max(demand);
        }
    }

    fn pop(&mut self, demands: &[u8]) -> Option<usize> {
        loop {
            match self.lines[usize::from(self.highest)].pop_front() {
                Some(point) if demands[point as usize] == self.highest => return Some(point as usize),
                Some(_) => {}
                None => self.highest = self.highest.checked_sub(1)?,
            }
        }
    }
}
