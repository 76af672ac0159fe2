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
        for (point, (cell, (&head, &rhs))) in self.own_cells().zip(heads.iter().zip(rhs)).enumerate() {
            self.balance(cell, point, &mut balance)?;
            balance.gains(head).for_each(|(exchange, gain)| budget.include(exchange, gain));
            unused.clear();
            let edit = rhs - balance.write(&mut unused);
            if edit != 0.0 && balance.is_free() {
                budget.include(Exchange::Edits, edit);
            }
        }
        Ok(budget)
    }
}
