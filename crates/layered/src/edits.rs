//! Edits to a layered model's recharge and wells, which its [`Intake`] can tell from the rest of its right-hand side.

use bytes::Bytes;
use freewheel_model::{Change, Changes, Layout, Result, StoredRhs, Supply};

use crate::{Intake, Night, intake::Role, invalid, sources::Sources};

impl Intake {
    /// The night that a model was stored with, from its right-hand side.
    pub fn stored_night(&self, rhs: Bytes) -> Result<Night> {
        let night = StoredRhs::decode(rhs, self.stored_rows).and_then(|StoredRhs { values, annex, .. }| {
            let sources = Sources::decode(&annex?)?;
            Some(Night { rhs: values.to_vec(), sources, pumps: self.pumps.clone(), variation: None })
        });
        night.ok_or_else(|| invalid!("the model's right-hand side does not fit its rows; load the model again"))
    }

    /// Those of the block's stored rows, `ids`, whose heads are fixed.
    pub fn fixed_heads(&self, layout: &Layout, ids: &[u64]) -> Option<Vec<u64>> {
        let grid = layout.grid?;
        Some(ids.iter().copied().filter(|&id| self.role(grid.cell(id).into()) == Role::Fixed).collect())
    }

    /// The night that a store with these changes would give. `ids` are the block's stored rows.
    pub fn edited(&self, night: Night, layout: &Layout, ids: &[u64], changes: &Changes) -> Result<Night> {
        let grid = layout.grid.filter(|_| ids.len() == night.rhs.len());
        let grid = grid.ok_or_else(|| invalid!("a block does not fit its layout; load the model again"))?;
        let Night { rhs: before, mut sources, pumps: given_pumps, variation } = night;
        let holds_past_water = !sources.held.is_empty();
        let (mut rests, mut given_pumps) = (self.rest.iter().peekable(), given_pumps.into_iter().peekable());
        let (mut rhs, mut pumps) = (before.clone(), Vec::new());
        for ((point, &id), b) in (0..).zip(ids).zip(&mut rhs) {
            let rest = rests.next_if(|&&(at, _)| at == point).map_or(0.0, |&(_, rest)| rest);
            let rest = if holds_past_water { *b } else { rest };
            let own_pumps = std::iter::from_fn(|| given_pumps.next_if(|&(at, ..)| at == point));
            let (role, given) = (self.role(grid.cell(id).into()), *b - rest);
            let withdrawals = own_pumps.map(|(_, exchange, rate)| (exchange, rate)).collect();
            let mut supply = Supply::new(given, withdrawals, role == Role::Convertible);
            for change in changes.at(id) {
                let refuse = |why| Err(invalid!("`{}` reaches {}, which {why}", change.name(), layout.name_of(id)));
                match (role, change) {
                    (Role::Fixed, Change::Set(_)) => {
                        return refuse(
                            "is a fixed head; leave it out of the zone, or load the model again with the head that you want",
                        );
                    }
                    // As in a store, recharge and wells do not move a fixed head.
                    (Role::Fixed | Role::Inactive, _) => continue,
                    (_, Change::Scale(_) | Change::Set(_)) if holds_past_water => {
                        return refuse(
                            "is in a time step, whose stored water cannot be told from its recharge and wells; use `add`, \
                             or change the store",
                        );
                    }
                    _ => supply.change(change),
                }
                if role == Role::Isolated && supply.given != 0.0 {
                    return refuse("is joined to nothing, so it can take no water; leave it out, or make it inactive");
                } else if !supply.withdrawals.iter().all(|(_, rate)| rate.is_finite()) || !supply.given.is_finite() {
                    return refuse("then has a rate that is out of range");
                }
            }
            if supply.given != given {
                *b = supply.given + rest;
            }
            for &(exchange, rate) in supply.made_good.iter().filter(|_| (point as usize) < self.own_rows) {
                sources.make_good((point, exchange, rate));
            }
            pumps.extend(supply.withdrawals.into_iter().map(|(exchange, rate)| (point, exchange, rate)));
        }
        self.account_for_edits(&before, &rhs, &mut sources);
        Ok(Night { rhs, sources, pumps, variation })
    }
}
