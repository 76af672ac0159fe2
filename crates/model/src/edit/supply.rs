//! What `add`, `scale` and `set` mean in an aquifer: a change to a cell's recharge and wells, and to nothing else.
//!
//! That is not a change to `b`, which also holds what fixed heads and boundaries give, and lacks what is withdrawn from a
//! water table. Where the parts of `b` are known they are edited as a [`Supply`]. Where they are not, an edit to `b` is
//! allowed only in the rows where it comes to the same.

use bytes::Bytes;

use super::{Change, Editor};
use crate::{
    BlockId, Error, Patch, Result,
    error::invalid,
    groundwater::{Balance, Exchange, FixedHeads},
    kind::groundwater::Term,
};

/// What a row with no couplings may be.
pub(super) const MAY_BE_FIXED: &str = "is a fixed head, is inactive or has no free neighbour";

/// One cell's recharge and wells.
#[derive(Clone, Debug, PartialEq)]
pub struct Supply {
    /// The net rate of those that do not depend on its head.
    pub given: f64,
    /// The rates that are taken from a water table, and fail as it dries.
    pub withdrawals: Vec<(Exchange, f64)>,
    /// What `add` has taken off the model's own withdrawals. A budget shows that much coming in as an edit, and going out again.
    pub made_good: Vec<(Exchange, f64)>,
    /// What its first rates have been multiplied by, which is 0 after a `set`.
    pub factor: f64,
    has_water_table: bool,
}

impl Supply {
    pub fn new(given: f64, withdrawals: Vec<(Exchange, f64)>, has_water_table: bool) -> Self {
        Self { given, withdrawals, made_good: Vec::new(), factor: 1.0, has_water_table }
    }

    pub fn change(&mut self, change: Change) {
        let factor = match change {
            Change::Scale(by) => self.factor * by,
            Change::Set(_) => 0.0,
            Change::Add(_) | Change::AddDiagonal(_) | Change::ScaleCouplings(_) => self.factor,
        };
        match change {
            Change::Add(rate) => self.add(rate),
            Change::Set(rate) => {
                *self = Self::new(0.0, Vec::new(), self.has_water_table);
                self.add(rate);
            }
            Change::Scale(by) if by > 0.0 || !self.has_water_table => {
                self.given *= by;
                self.withdrawals.iter_mut().chain(&mut self.made_good).for_each(|(_, rate)| *rate *= by);
            }
            // What flowed in is now withdrawn, and the other way about.
            Change::Scale(by) => {
                let (given, withdrawn) = (self.given, self.withdrawals.drain(..).map(|(_, rate)| rate).sum::<f64>());
                *self = Self::new(0.0 - by * withdrawn, Vec::new(), self.has_water_table);
                self.withdraw(-by * given);
            }
            Change::AddDiagonal(_) | Change::ScaleCouplings(_) => {}
        }
        self.factor = factor;
    }

    /// In a water table it first lessens what flows the other way, as less rain or a well that is turned down would.
    fn add(&mut self, mut rate: f64) {
        while let Some((exchange, withdrawn)) = self.withdrawals.last_mut().filter(|_| rate > 0.0) {
            let lessened = rate.min(*withdrawn);
            (rate, *withdrawn) = (rate - lessened, *withdrawn - lessened);
            self.made_good.extend((*exchange != Exchange::Edits).then_some((*exchange, lessened)));
            self.withdrawals.pop_if(|(_, withdrawn)| *withdrawn == 0.0);
        }
        self.given = Balance::net(self.given + rate, self.given.abs() + rate.abs());
        if self.has_water_table && self.given < 0.0 {
            let lacking = -std::mem::take(&mut self.given);
            self.withdraw(lacking);
        }
    }

    fn withdraw(&mut self, rate: f64) {
        self.withdrawals.extend((rate > 0.0).then_some((Exchange::Edits, rate)));
    }
}

impl Editor<'_> {
    /// Whether the system is an aquifer, and some edit may reach the recharge and wells of this block.
    pub fn may_change_supply(&self, block: BlockId) -> bool {
        self.is_of_aquifer() && !self.changes_to_rhs(block).is_empty()
    }

    /// Tells it which rows of the block that it is about to edit are fixed heads.
    pub fn with_fixed_heads(self, mut unknowns: Option<Vec<u64>>) -> Self {
        unknowns.iter_mut().for_each(|unknowns| unknowns.sort_unstable());
        Self { fixed_heads: unknowns, ..self }
    }

    /// The stored form of that block's edited rows, which must not forget them.
    pub fn encode(&self, edited: &Patch) -> Bytes {
        self.fixed_heads.clone().map_or_else(|| edited.encode(), |fixed| FixedHeads(fixed).encode_with(edited))
    }

    /// Whether `add_diagonal` applies to a row. As in a store, a river does not move a fixed head.
    pub(super) fn takes_a_bed(&self, id: u64, entries: usize) -> Result<bool> {
        match &self.fixed_heads {
            Some(fixed) => Ok(fixed.binary_search(&id).is_err()),
            None if self.is_of_aquifer() && entries == 1 => Err(obstructed("add_diagonal", id, MAY_BE_FIXED)),
            None => Ok(true),
        }
    }

    pub fn is_of_aquifer(&self) -> bool {
        self.layout.is_aquifer || self.layout.origin.is_some()
    }

    /// For an aquifer whose `b` has forgotten its parts: refuses the edits that would not be to recharge and wells.
    pub fn check_against_rows(&self, patch: &Patch, rhs: &[f64]) -> Result<()> {
        let (changes, rows, mut equations) = (self.changes_to_rhs(patch.block), patch.sparse(), patch.equations());
        for (point, ((&id, ends), &b)) in patch.ids.iter().zip(rows.starts.windows(2)).zip(rhs).enumerate() {
            let mut changes = changes.at(id).peekable();
            if changes.peek().is_none() {
                continue;
            }
            let entries = &rows.values[ends[0] as usize..ends[1] as usize];
            let terms = Vec::from_iter(equations.at(point).nonlinear.into_iter().flat_map(|(_, row)| Term::all(row)));
            let has_water_table = terms.iter().any(|term| match term {
                Term::Cell(extent) | Term::Store { extent, .. } => extent.bottom.is_finite(),
                _ => false,
            });
            let has_well = terms.iter().any(|term| matches!(term, Term::Well { .. }));
            // The couplings of a row with no boundary sum to nothing, but for rounding.
            let rounding = entries.len() as f64 * f64::EPSILON * entries.iter().map(|it| it.abs()).sum::<f64>();
            let has_boundary_in_b = terms.is_empty() && entries.iter().sum::<f64>().abs() > rounding;
            let mut supply = Supply::new(b, Vec::new(), has_water_table);
            for change in changes {
                supply.change(change);
                let replaces = !matches!(change, Change::Add(_));
                let obstacle = if entries.len() == 1 && terms.is_empty() {
                    MAY_BE_FIXED
                } else if replaces && has_boundary_in_b {
                    "has a boundary or a fixed neighbour, whose part of `b` cannot be told from its wells and recharge"
                } else if replaces && has_well || !supply.withdrawals.is_empty() {
                    "is a water table, from which withdrawals are terms of the row and not in `b`"
                } else {
                    continue;
                };
                return Err(obstructed(change.name(), id, obstacle));
            }
        }
        Ok(())
    }
}

pub(super) fn obstructed(change: &str, id: u64, obstacle: &str) -> Error {
    invalid!(
        "`{change}` reaches unknown {id}, which {obstacle}; leave it out of the zone, or load the model again with that change"
    )
}
