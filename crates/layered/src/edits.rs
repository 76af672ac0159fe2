//! Edits to a layered model's recharge and wells, which its [`Intake`] can tell from the rest of its right-hand side.

use std::collections::BTreeMap;

use bytes::Bytes;
use freewheel_model::{Change, Changes, Layout, Result, StoredRhs, Supply, groundwater::Exchange};

use crate::{
    Intake, Night,
    intake::Role,
    invalid,
    sources::{Draw, Items, Sources},
};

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
        let mut taps = BTreeMap::<_, Vec<_>>::new();
        for (at, tap) in sources.items.iter().flat_map(|items| &items.wells).enumerate() {
            taps.entry(tap.point).or_default().push(at);
        }
        for ((point, &id), b) in (0..).zip(ids).zip(&mut rhs) {
            let of_storage = self.rest_of_storage.get(point as usize).map_or(0.0, |rest| rest + 0.0);
            let rest = rests.next_if(|&&(at, _)| at == point).map_or(of_storage, |&(_, rest)| rest);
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
            if let Some((items, taps)) = sources.items.as_mut().zip(taps.get(&point)) {
                items.follow(taps, &supply, role == Role::Convertible);
            }
            pumps.extend(supply.withdrawals.into_iter().map(|(exchange, rate)| (point, exchange, rate)));
        }
        self.account_for_edits(&before, &rhs, &mut sources);
        Ok(Night { rhs, sources, pumps, variation })
    }
}

impl Items {
    /// Notes what has become of one cell's wells, which have these places in the list, in its edited supply.
    fn follow(&mut self, taps: &[usize], supply: &Supply, has_water_table: bool) {
        let withdrawn_by = |exchange| supply.withdrawals.iter().filter(move |it| it.0 == exchange).map(|it| it.1);
        // They are in the order of the wells, and edits take them away from the end.
        let mut left = withdrawn_by(Exchange::Wells);
        let is_overdrawn = supply.given == 0.0 && withdrawn_by(Exchange::Edits).next().is_some();
        for &at in taps {
            let tap = &self.wells[at];
            let mut draw = Draw::scaled(tap, supply.factor);
            if has_water_table {
                draw.is_withdrawn = if draw.is_withdrawn { !supply.withdrawals.is_empty() } else { is_overdrawn };
                if tap.rate < 0.0 && supply.factor > 0.0 {
                    draw.rate = -left.next().unwrap_or(0.0);
                }
            }
            if draw != Draw::scaled(tap, 1.0) {
                self.edited_wells.insert(at, draw);
            }
        }
    }
}
