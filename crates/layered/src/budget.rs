//! The water budget of one block, from the very equations that were solved.

use freewheel_model::{
    Result,
    groundwater::{Balance, Budget, Exchange},
};

use crate::Window;

impl Window<'_> {
    /// Of the block's own cells, given their heads and the right-hand side that those were solved for.
    pub fn budget(&self, heads: &[f64], rhs: &[f64]) -> Result<Budget> {
        let (mut budget, mut balance, mut unused) =
            (Budget::default(), Balance::new(self.aquifer.formulation), Vec::new());
        for (cell, (&head, &rhs)) in self.own_cells().zip(heads.iter().zip(rhs)) {
            self.balance(cell, &mut balance)?;
            unused.clear();
            let mut edit = rhs - balance.write(&mut unused);
            for (exchange, gain) in balance.gains(head) {
                // The window's storage counts from the initial heads. What has been stored since is in the right-hand side.
                let since = if exchange == Exchange::Storage && self.follows_a_step() {
                    std::mem::take(&mut edit)
                } else {
                    0.0
                };
                budget.include(exchange, gain + since);
            }
            if edit != 0.0 && balance.is_free() {
                budget.include(Exchange::Edits, edit);
            }
        }
        Ok(budget)
    }
}
