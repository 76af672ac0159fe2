//! Solving the *strays*, the rows that a cycle has taken out of their leeways, one at a time against their neighbours.

use freewheel_model::kind::LANES;
use freewheel_numerics::grid::Amendment;

use super::{
    anchor::{Anchor, Standing},
    equations::Single,
    sites::Sites,
};

/// A row that has left its leeway is relaxed until it stays within one, but no more than so many times.
const MOST_RELAXATIONS: u32 = 8;
/// A stray is solved once so many that follow it have been restrained, which as a rule includes its neighbours.
/// Restraining them all first would bring each row from memory twice.
const RESTRAINED_AHEAD: usize = 512;

/// So many bring a stack to its balance within rounding. A film that is left on it would run down the slope.
const HALVINGS: u32 = 48;

/// The frame, while single rows are solved in it.
pub(super) struct Shifting<'a, 'b> {
    pub sites: &'a Sites,
    pub standings: &'a mut [Standing],
    pub frame: &'a mut Amendment<'b>,
}

impl Shifting<'_, '_> {
    /// Restrains each stray and then solves it.
    pub fn settle(&mut self, strays: &[usize], anchors: &[Anchor]) {
        let mut equations = self.sites.equations();
        for at in 0..strays.len() + RESTRAINED_AHEAD {
            if let Some(&site) = strays.get(at) {
                equations.prefetch_singles(&strays[at..], self.frame.x, self.frame.residuals());
                self.restrain(&equations.single(site), anchors[site / LANES].x[site % LANES]);
            }
            if let Some(&site) = strays.get(at.wrapping_sub(RESTRAINED_AHEAD)) {
                let row = equations.single(site);
                self.solve(&row);
                if row.is_loose(self.frame.x) {
                    self.balance_stack(&row);
                }
            }
        }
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

    /// Moves a dry cell and those that lie dry upon it as one, to where they balance, if that is near.
    ///
    /// Only a well that is failing holds such a stack, and within less than a cycle can hit. Alone, the cell cannot get there.
    fn balance_stack(&mut self, lowest: &Single) {
        let (sites, slot, x) = (self.sites, lowest.slot(), &*self.frame.x);
        let mut equations = sites.equations();
        let is_dry = |&above: &usize| sites.at(above).is_some_and(|site| equations.single(site).is_loose(x));
        let Some(top) = (slot - slot % sites.width..slot).rev().take_while(is_dry).last() else { return };
        let stack = top..slot + 1;
        let members = || stack.clone().filter_map(|slot| sites.at(slot));
        let mut gains =
            |rise| members().map(|site| equations.single(site).residual_after(x, &stack, rise)).sum::<f64>() > 0.0;
        // The first step of a dry cell may end at its bottom.
        let reach = lowest.restrain(lowest.restrain(x[slot], f64::INFINITY), f64::INFINITY) - x[slot];
        let (mut low, mut high) = (-reach, reach);
        if !(reach.is_finite() && gains(low) && !gains(high)) {
            return;
        }
        for _ in 0..HALVINGS {
            let middle = low.midpoint(high);
            (low, high) = if gains(middle) { (middle, high) } else { (low, middle) };
        }
        for site in members() {
            let row = equations.single(site);
            self.shift(&row, self.frame.x[row.slot()] + high);
        }
    }

    fn shift(&mut self, row: &Single, to: f64) {
        self.shift_slot(row.slot(), to, row.couplings());
    }

    /// Moves one unknown, whose row has these [couplings](Single::couplings). The linear rows beside it follow at once, and those
    /// with terms are then due.
    #[inline]
    pub fn shift_slot(&mut self, slot: usize, to: f64, couplings: impl Iterator<Item = (usize, f64)>) {
        let rise = to - self.frame.x[slot];
        if rise == 0.0 || !rise.is_finite() {
            return;
        }
        self.frame.x[slot] = to;
        for (slot, coupling) in couplings {
            match self.sites.at(slot) {
                Some(neighbour) => self.standings[neighbour / LANES].is_due = true,
                None => self.frame.set_residual(slot, self.frame.residuals()[slot] - (coupling * rise) as f32),
            }
        }
    }
}
