//! Newton's steps from above, on the rows around some dry ones, with all others held.

use std::collections::{BTreeMap, BTreeSet};

use freewheel_model::EquationCursor;
use freewheel_numerics::dot;

use super::system::System;
use crate::rows::Rows;

/// The rows within so many links are solved.
const RADIUS: usize = 16;
/// A pit has the dry rows that lie up to so many links uphill of its bottom.
const WIDEST_PIT: usize = 8;
/// A pit that is nearer than so many links to another block's rows, which are held, is not judged.
const CLEAR_OF_BORDER: usize = 6;
/// These two bound the work.
const MOST_ROWS: usize = 20_000;
const MOST_STEPS: usize = 40;
/// A row that has just dried may yet come back.
const STEPS_DRY: usize = 3;

/// Whether every dry row of the pit around `bottom` is seen to dry again.
pub(super) fn dries_again(rows: &Rows, bottom: u32) -> bool {
    let mut around = Around::new(rows);
    let pit = around.pit(bottom);
    around.fill(&pit, CLEAR_OF_BORDER).and_then(|()| around.dries(&pit)) == Some(true)
}

/// Whether a dry row is seen to stay wet, and so is every row around it that is wet now, or with `must_all_fill` every one.
pub(super) fn fills_freely(rows: &Rows, point: u32, must_all_fill: bool) -> bool {
    let (mut around, mut now, alone) = (Around::new(rows), Around::new(rows), BTreeSet::from([point]));
    around.fill(&alone, 0).and_then(|()| around.dries(&alone)) == Some(false)
        && around.points.clone().into_iter().all(|point| !around.is_dry(point) || (!must_all_fill && now.is_dry(point)))
}

/// The rows that are solved, and their values on the way down.
struct Around<'a> {
    rows: &'a Rows<'a>,
    equations: EquationCursor<'a>,
    points: Vec<u32>,
    places: BTreeMap<u32, usize>,
    x: Vec<f64>,
}

impl<'a> Around<'a> {
    fn new(rows: &'a Rows<'a>) -> Self {
        Self { rows, equations: rows.patch.equations(), points: Vec::new(), places: BTreeMap::new(), x: Vec::new() }
    }

    fn is_own(&self, point: u32) -> bool {
        (point as usize) < self.rows.patch.own_rows()
    }

    fn neighbours(&mut self, point: u32) -> Vec<u32> {
        self.equations.at(point as usize).columns.to_vec()
    }

    fn near(&mut self, point: u32) -> Vec<f64> {
        let value = |point: &u32| self.places.get(point).map_or_else(|| self.rows.x(*point), |&place| self.x[place]);
        self.equations.at(point as usize).columns.iter().map(value).collect()
    }

    fn is_dry(&mut self, point: u32) -> bool {
        let near = self.near(point);
        let row = self.equations.at(point as usize).nonlinear;
        row.is_some_and(|(kind, row)| kind.trial_for_higher_root(row, &near).is_some())
    }

    fn pit(&mut self, bottom: u32) -> BTreeSet<u32> {
        let (mut pit, mut rim) = (BTreeSet::from([bottom]), vec![bottom]);
        for _ in 0..WIDEST_PIT {
            for point in std::mem::take(&mut rim) {
                for next in self.neighbours(point) {
                    let is_uphill = self.rows.x(next) >= self.rows.x(point);
                    if is_uphill && self.is_own(next) && self.is_dry(next) && pit.insert(next) {
                        rim.push(next);
                    }
                }
            }
        }
        pit
    }

    /// Finds the rows around these, and puts them where the kind starts. It must meet no other block's within `clearance`.
    fn fill(&mut self, pit: &BTreeSet<u32>, clearance: usize) -> Option<()> {
        let (mut all, mut shell) = (pit.clone(), Vec::from_iter(pit.iter().copied()));
        for distance in 1..=RADIUS {
            let next = Vec::from_iter(shell.iter().flat_map(|&point| self.neighbours(point)));
            (all.len() < MOST_ROWS && (distance > clearance || next.iter().all(|&it| self.is_own(it)))).then_some(())?;
            shell = next.into_iter().filter(|&it| self.is_own(it) && all.insert(it)).collect();
        }
        for (place, point) in all.into_iter().enumerate() {
            let start = match self.equations.at(point as usize).nonlinear {
                Some((kind, row)) => kind.keeps_symmetry(row).then(|| kind.start(row))?,
                None => f64::NEG_INFINITY,
            };
            self.points.push(point);
            self.places.insert(point, place);
            self.x.push(self.rows.x(point).max(start));
        }
        Some(())
    }

    /// Whether these rows all dry on the way down. `None` if a step fails.
    fn dries(&mut self, pit: &BTreeSet<u32>) -> Option<bool> {
        let mut steps_dry = 0;
        for _ in 0..MOST_STEPS {
            self.step()?;
            steps_dry = if pit.iter().all(|&point| self.is_dry(point)) { steps_dry + 1 } else { 0 };
            if steps_dry == STEPS_DRY {
                return Some(true);
            }
        }
        Some(false)
    }

    /// One of Newton's.
    fn step(&mut self) -> Option<()> {
        let mut system = System::default();
        for point in self.points.clone() {
            let (near, equation) = (self.near(point), self.equations.at(point as usize));
            let mut slopes = equation.entries.to_vec();
            let value = match equation.nonlinear {
                Some((kind, row)) => kind.linearise(row, &near, &mut slopes),
                None => dot(&slopes, &near),
            };
            let entries = equation.columns.iter().zip(slopes);
            let entries = entries.filter_map(|(column, slope)| Some((*self.places.get(column)?, slope)));
            system.push(entries.collect(), self.rows.rhs[point as usize] - value);
        }
        for ((x, &point), rise) in self.x.iter_mut().zip(&self.points).zip(system.solve()?) {
            let row = self.equations.at(point as usize).nonlinear;
            *x = row.map_or(*x + rise, |(kind, row)| kind.restrain(row, *x, *x + rise));
        }
        Some(())
    }
}
