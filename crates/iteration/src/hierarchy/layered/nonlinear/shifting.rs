//! Solving the *strays*, the rows that a cycle has taken out of their leeways, one at a time against their neighbours.

use freewheel_model::kind::LANES;
use freewheel_numerics::grid::Amendment;

use super::{
    anchor::{Anchor, Standing},
    equations::Single,
    roots::Doubts,
    sites::Sites,
};

/// A row that has left its leeway is relaxed until it stays within one, but no more than so many times.
const MOST_RELAXATIONS: u32 = 8;
/// A stray is solved once so many that follow it have been restrained, which as a rule includes its neighbours.
/// Restraining them all first would bring each row from memory twice.
const RESTRAINED_AHEAD: usize = 512;

/// The frame, while single rows are solved in it.
pub(super) struct Shifting<'a, 'b> {
    pub sites: &'a Sites,
    pub standings: &'a mut [Standing],
    pub frame: &'a mut Amendment<'b>,
}

impl Shifting<'_, '_> {
    /// Restrains each stray and then solves it, and gives the rows that are in doubt their chances.
    pub fn settle(&mut self, strays: &[usize], anchors: &[Anchor], doubts: &mut Doubts) {
        let mut equations = self.sites.equations();
        for at in 0..strays.len() + RESTRAINED_AHEAD {
            if let Some(&site) = strays.get(at) {
                equations.prefetch_singles(&strays[at..], self.frame.x, self.frame.residuals());
                self.restrain(&equations.single(site), anchors[site / LANES].x[site % LANES]);
            }
            if let Some(&site) = strays.get(at.wrapping_sub(RESTRAINED_AHEAD)) {
                let row = equations.single(site);
                self.solve(&row);
                if row.is_in_doubt(self.frame.x) {
                    doubts.note(site);
                }
            }
        }
        doubts.retry(|site| self.rise_to_higher_root(&equations.single(site)));
    }

    fn restrain(&mut self, row: &Single, from: f64) {
        self.shift(row, row.restrain(from, self.frame.x[row.slot()]));
    }

    /// Newton's method on one row. A kind that gives no leeway cannot say when to stop, and gets one step.
    fn solve(&mut self, row: &Single) {
        for _ in 0..MOST_RELAXATIONS {
            let (leeway, to) = (row.leeway(self.frame.x[row.slot()]), row.relax(self.frame.x));
            self.shift(row, to);
            if leeway.contains(&to) || leeway.is_empty() {
                break;
            }
        }
    }

    fn rise_to_higher_root(&mut self, row: &Single) -> bool {
        let Some(to) = row.under_higher_root(self.frame.x) else { return false };
        self.shift(row, to);
        self.solve(row);
        true
    }

    /// Moves one unknown. The linear rows beside it follow at once, and those with terms are then due.
    fn shift(&mut self, row: &Single, to: f64) {
        let rise = to - self.frame.x[row.slot()];
        if rise == 0.0 || !rise.is_finite() {
            return;
        }
        self.frame.x[row.slot()] = to;
        for (slot, coupling) in row.couplings() {
            match self.sites.at(slot) {
                Some(neighbour) => self.standings[neighbour / LANES].is_due = true,
                None => self.frame.set_residual(slot, self.frame.residuals()[slot] - (coupling * rise) as f32),
            }
        }
    }
}
