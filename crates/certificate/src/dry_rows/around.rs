//! Newton's steps from above, on the rows around some dry ones, with all others held.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_model::EquationCursor;
use freewheel_numerics::dot;

use super::{View, system::System};

/// The rows within so many links are solved.
const RADIUS: usize = 16;
/// A pit has the dry rows that lie up to so many links uphill of its bottom.
const WIDEST_PIT: usize = 16;
/// A pit that is nearer than so many links to rows that the block cannot solve is not judged. It has drawn those down, and
/// to hold them there could dry it again.
const CLEARANCE: usize = 6;
/// A large tile can solve so many rings of its neighbours' rows, and so sees this far from each of its own.
const FAR: usize = 15;
/// These three bound the work, since the block makes no sweep meanwhile. The last counts rows in iterations, and takes about 0.2 s.
const MOST_ROWS: usize = 40_000;
const MOST_STEPS: usize = 40;
const MOST_WORK: usize = 10_000_000;
/// A row that has just dried may yet come back.
const STEPS_DRY: usize = 3;
/// The rows have settled once a step moves them by this part of what the first did.
const SETTLED: f64 = 1e-5;

/// Whether every dry row of the pits around these `bottoms` is seen to dry again.
///
/// They are solved together, since a pit that was held dry would drain the others, and so dry them too.
pub(super) fn dry_again(view: View, bottoms: impl Iterator<Item = u32>) -> bool {
    let mut around = Around::new(view);
    let pits = around.pits(bottoms.collect());
    pits.is_empty()
        || around.fill(&pits, CLEARANCE).and_then(|()| around.dries(&pits, Around::is_dry_again)) == Some(true)
}

/// The same for gentle pits, or `None` if the block cannot tell.
///
/// At a coast the dry ground uphill of one may be wider than any overlap, so it is enough to see far from its bottom.
pub(super) fn dips_dry_again(view: View, bottoms: &[u32]) -> Option<bool> {
    let mut around = Around::new(view);
    let sees_far = around.reach(&BTreeSet::from_iter(bottoms.iter().copied()), FAR).is_some();
    let pits = around.pits(bottoms.to_vec());
    around.fill(&pits, if sees_far { 0 } else { CLEARANCE })?;
    around.dries(&pits, Around::is_dry_again)
}

/// Whether some row of the pit around a dry one is seen to stay wet, and so is every row near it that is wet now,
/// or with `must_all_fill` every one.
pub(super) fn fills_freely(view: View, point: u32, must_all_fill: bool) -> bool {
    let pit = if must_all_fill { BTreeSet::from([point]) } else { Around::new(view).pits(vec![point]) };
    Around::new(view).fills(&pit, must_all_fill)
}

/// The rows that are solved, and their values on the way down.
struct Around<'a> {
    view: View<'a>,
    equations: EquationCursor<'a>,
    points: Vec<u32>,
    places: BTreeMap<u32, usize>,
    x: Vec<f64>,
    /// The place of each entry's unknown, row after row, unless that is held.
    links: Vec<Option<usize>>,
    work_left: usize,
}

impl<'a> Around<'a> {
    fn new(view: View<'a>) -> Self {
        let (points, places, x, links) = Default::default();
        Self { view, equations: view.rows.patch.equations(), points, places, x, links, work_left: MOST_WORK }
    }

    fn can_solve(&mut self, point: u32) -> bool {
        self.view.can_solve(&mut self.equations, point)
    }

    fn neighbours(&mut self, point: u32) -> Vec<u32> {
        self.equations.at(point as usize).columns.to_vec()
    }

    fn near(&mut self, point: u32) -> Vec<f64> {
        let value = |point: &u32| self.places.get(point).map_or_else(|| self.view.x(*point), |&place| self.x[place]);
        self.equations.at(point as usize).columns.iter().map(value).collect()
    }

    fn is_dry(&mut self, point: u32) -> bool {
        let near = self.near(point);
        let row = self.equations.at(point as usize).nonlinear;
        row.is_some_and(|(kind, row)| kind.trial_for_higher_root(row, &near).is_some())
    }

    /// In a thick cell, the water of a pit that has filled may be so thin that the cell still counts as dry.
    fn is_dry_again(&mut self, point: u32) -> bool {
        let (near, before) = (self.near(point), self.view.x(point));
        let row = self.equations.at(point as usize).nonlinear;
        row.is_some_and(|(kind, row)| !kind.has_risen(row, &near, before)) && self.is_dry(point)
    }

    fn pits(&mut self, bottoms: Vec<u32>) -> BTreeSet<u32> {
        let (mut pits, mut rim) = (BTreeSet::from_iter(bottoms.iter().copied()), bottoms);
        for _ in 0..WIDEST_PIT {
            for point in std::mem::take(&mut rim) {
                for next in self.neighbours(point) {
                    let is_uphill = self.view.x(next) >= self.view.x(point);
                    if is_uphill && self.can_solve(next) && self.is_dry(next) && pits.insert(next) {
                        rim.push(next);
                    }
                }
            }
        }
        pits
    }

    fn fills(mut self, pit: &BTreeSet<u32>, must_all_fill: bool) -> bool {
        let mut now = Self::new(self.view);
        self.fill(pit, 0).and_then(|()| self.dries(pit, Self::is_dry)) == Some(false)
            && self.points.clone().into_iter().all(|point| !self.is_dry(point) || (!must_all_fill && now.is_dry(point)))
    }

    /// The rows around these. It must be able to solve all within `clearance`.
    fn reach(&mut self, pit: &BTreeSet<u32>, clearance: usize) -> Option<BTreeSet<u32>> {
        let (mut all, mut shell) = (pit.clone(), Vec::from_iter(pit.iter().copied()));
        for distance in 1..=RADIUS {
            let next = Vec::from_iter(shell.iter().flat_map(|&point| self.neighbours(point)));
            (all.len() < MOST_ROWS && (distance > clearance || next.iter().all(|&it| self.can_solve(it))))
                .then_some(())?;
            shell = next.into_iter().filter(|&it| !all.contains(&it) && self.can_solve(it) && all.insert(it)).collect();
        }
        Some(all)
    }

    /// Puts those rows where the kind starts.
    fn fill(&mut self, pit: &BTreeSet<u32>, clearance: usize) -> Option<()> {
        for (place, point) in self.reach(pit, clearance)?.into_iter().enumerate() {
            let start = match self.equations.at(point as usize).nonlinear {
                Some((kind, row)) => kind.keeps_symmetry(row).then(|| kind.start(row))?,
                None => f64::NEG_INFINITY,
            };
            self.points.push(point);
            self.places.insert(point, place);
            self.x.push(self.view.x(point).max(start));
        }
        for &point in &self.points {
            let columns = self.equations.at(point as usize).columns;
            self.links.extend(columns.iter().map(|column| self.places.get(column).copied()));
        }
        Some(())
    }

    /// Whether these rows all dry on the way down. `None` if a step fails, or the work is spent.
    fn dries(&mut self, pit: &BTreeSet<u32>, is_dry: fn(&mut Self, u32) -> bool) -> Option<bool> {
        let (mut steps_dry, mut first_move) = (0, None);
        for _ in 0..MOST_STEPS {
            let moved = self.step()?;
            steps_dry = if pit.iter().all(|&point| is_dry(self, point)) { steps_dry + 1 } else { 0 };
            if steps_dry == STEPS_DRY || moved <= SETTLED * *first_move.get_or_insert(moved) {
                return Some(steps_dry > 0);
            }
        }
        Some(false)
    }

    /// One of Newton's. Returns the most that any row moved.
    fn step(&mut self) -> Option<f64> {
        let (mut system, mut rest) = (System::new(self.points.len()), &self.links[..]);
        let (mut near, mut slopes) = (Vec::new(), Vec::new());
        for &point in &self.points {
            let equation = self.equations.at(point as usize);
            let links = rest.split_off(..equation.columns.len())?;
            let value =
                |(link, &column): (&Option<usize>, _)| link.map_or_else(|| self.view.x(column), |it| self.x[it]);
            near.clear();
            near.extend(links.iter().zip(equation.columns).map(value));
            equation.entries.clone_into(&mut slopes);
            let value = match equation.nonlinear {
                Some((kind, row)) => kind.linearise(row, &near, &mut slopes),
                None => dot(&slopes, &near),
            };
            let entries = links.iter().zip(&slopes).filter_map(|(&link, &slope)| Some((link?, slope)));
            system.push(entries, self.view.rows.rhs[point as usize] - value);
        }
        let mut moved = 0.0;
        for ((x, &point), rise) in self.x.iter_mut().zip(&self.points).zip(system.solve(&mut self.work_left)?) {
            let row = self.equations.at(point as usize).nonlinear;
            let to = row.map_or(*x + rise, |(kind, row)| kind.restrain(row, *x, *x + rise));
            moved = f64::max(moved, (to - std::mem::replace(x, to)).abs());
        }
        Some(moved)
    }
}
