//! Small edits to a stored system, and implicit time steps, which each block applies to its own copy of its rows.
//!
//! What becomes of a row depends only on that row and the edits. So the blocks that overlap on it agree, bit for bit.

mod changes;
mod faces;
mod reach;
mod step;
mod supply;
mod wells;
mod written;
mod zone;

use std::collections::BTreeSet;

pub use changes::Changes;
pub use reach::Reach;
use serde::{Deserialize, Serialize};
pub use step::{Capacity, TimeStep};
pub use supply::Supply;
pub use wells::InactiveWells;
pub use written::{limit, no_gap, whole_number};
pub use zone::{Bounds, Span, Zone};

use crate::{
    BlockId, Layout, Patch, Result, Slab,
    error::{ensure, invalid},
};

/// One change to `A x = b` within a zone, such as `{"row": 40, "column": 7, "layer": 3, "add": -500}`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Written")]
pub struct Edit {
    #[serde(flatten)]
    pub zone: Zone,
    #[serde(flatten)]
    pub change: Change,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// Adds to `b`: a well, or recharge. In an aquifer these three change its [`Supply`].
    Add(f64),
    /// Multiplies `b`.
    Scale(f64),
    /// Replaces `b`.
    Set(f64),
    /// Adds to the diagonal: the conductance of a bed.
    AddDiagonal(f64),
    /// Multiplies the entries that couple two unknowns of the zone, and keeps each row's sum: another conductivity.
    ScaleCouplings(f64),
}

/// An edit field by field, so that a slip is answered with the names that there are.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Written {
    #[serde(default, deserialize_with = "limit")]
    row: Option<Span>,
    #[serde(default, deserialize_with = "limit")]
    column: Option<Span>,
    #[serde(default, deserialize_with = "limit")]
    layer: Option<Span>,
    #[serde(default, deserialize_with = "limit")]
    unknown: Option<Span>,
    add: Option<f64>,
    scale: Option<f64>,
    set: Option<f64>,
    add_diagonal: Option<f64>,
    scale_couplings: Option<f64>,
}

impl TryFrom<Written> for Edit {
    type Error = &'static str;

    fn try_from(it: Written) -> Result<Self, Self::Error> {
        let of_rhs = [it.add.map(Change::Add), it.scale.map(Change::Scale), it.set.map(Change::Set)];
        let of_matrix = [it.add_diagonal.map(Change::AddDiagonal), it.scale_couplings.map(Change::ScaleCouplings)];
        let zone = Zone { row: it.row, column: it.column, layer: it.layer, unknown: it.unknown };
        match Vec::from_iter(of_rhs.into_iter().chain(of_matrix).flatten())[..] {
            [change] => Ok(Self { zone, change }),
            _ => Err("an edit has exactly one of add, scale, set, add_diagonal and scale_couplings"),
        }
    }
}

impl Edit {
    pub fn changes_matrix(&self) -> bool {
        self.change.is_to_matrix()
    }
}

impl Change {
    pub fn name(self) -> &'static str {
        match self {
            Self::Add(_) => "add",
            Self::Scale(_) => "scale",
            Self::Set(_) => "set",
            Self::AddDiagonal(_) => "add_diagonal",
            Self::ScaleCouplings(_) => "scale_couplings",
        }
    }

    fn is_to_matrix(self) -> bool {
        matches!(self, Self::AddDiagonal(_) | Self::ScaleCouplings(_))
    }
}

/// Edits that are known to fit a layout, to be applied in order, and then any time step.
pub struct Editor<'a> {
    layout: &'a Layout,
    edits: Vec<(Bounds, Change)>,
    step: Option<step::Rates>,
    /// Sorted. `None` unless the model knows which of its rows they are.
    fixed_heads: Option<Vec<u64>>,
    spared_pins: BTreeSet<u64>,
}

impl<'a> Editor<'a> {
    pub fn new(layout: &'a Layout, edits: &[Edit], step: Option<&TimeStep>) -> Result<Self> {
        ensure!(
            layout.nonlinear.is_none() || (step.is_none() && !edits.iter().any(Edit::changes_matrix)),
            "only the right-hand side of a nonlinear model can be edited; load another for other coefficients or a step"
        );
        if !edits.is_empty() && layout.takes_no_other_values() {
            return Err(crate::Origin::misfit());
        }
        let fit = |&Edit { zone, change }: &Edit| {
            if let Change::ScaleCouplings(by) = change {
                ensure!(by > 0.0, "couplings can only be scaled by a positive number, not by {by}");
            }
            Ok((zone.within(layout)?, change))
        };
        let numbered = edits.iter().enumerate();
        let edits = numbered.map(|(at, edit)| fit(edit).map_err(|flaw| flaw.within(format_args!("edit {at}"))));
        let step = step.map(|step| step.rates(layout)).transpose()?;
        Ok(Self { layout, edits: edits.collect::<Result<_>>()?, step, fixed_heads: None, spared_pins: BTreeSet::new() })
    }

    pub fn layout(&self) -> Layout {
        Layout { closed: self.layout.closed && !self.adds_to_diagonal(), damping: None, ..self.layout.clone() }
    }

    /// A block's edited rows, or `None` if they stay as they are.
    pub fn rows(&self, patch: &Patch) -> Result<Option<Patch>> {
        let (ids, edits) = (&*patch.ids, Changes::new(self.near(patch.block)));
        let (given, mut values) = (patch.sparse(), patch.sparse().values.to_vec());
        for (point, ends) in given.starts.windows(2).enumerate() {
            let entries = ends[0] as usize..ends[1] as usize;
            let (columns, before) = (&given.columns[entries.clone()], &given.values[entries.clone()]);
            let (row, mut added) = (&mut values[entries], 0.0);
            let diagonal = columns.iter().position(|&column| column as usize == point).expect("a row has a diagonal");
            for (bounds, change) in edits.reaching(ids[point]) {
                match *change {
                    Change::AddDiagonal(by) if self.takes_a_bed(ids[point], row.len())? => {
                        row[diagonal] += by;
                        added += by;
                    }
                    Change::ScaleCouplings(by) => {
                        let is_inside = |&entry: &usize| bounds.contains(ids[columns[entry] as usize]);
                        for entry in (0..row.len()).filter(|&entry| entry != diagonal).filter(is_inside) {
                            row[entry] *= by;
                        }
                    }
                    Change::AddDiagonal(_) | Change::Add(_) | Change::Scale(_) | Change::Set(_) => {}
                }
            }
            row[diagonal] = rebalanced(before, row, diagonal, added);
            row[diagonal] += self.step.as_ref().map_or(0.0, |rates| rates.at(ids[point]));
            let is_sound = row[diagonal] != 0.0 && row.iter().all(|value| value.is_finite());
            ensure!(
                is_sound,
                "the edits leave {} with no diagonal, or with an entry out of range",
                self.layout.name_of(ids[point])
            );
        }
        let remedy = patch.remedy.as_ref().map(|remedy| remedy.keeping(|at| self.keeps_pin(patch, remedy, at)));
        Ok((values != *given.values || remedy != patch.remedy).then(|| Patch { remedy, ..patch.with_values(values) }))
    }

    pub fn changes_to_rhs(&self, block: BlockId) -> Changes<'_> {
        Changes::new(self.near(block).into_iter().filter(|(_, change)| !change.is_to_matrix()).collect())
    }

    /// A block's edited right-hand side. `ids` are its stored rows, and `past` their values [before a time step](Self::past).
    pub fn rhs(&self, block: BlockId, ids: &[u64], rhs: &[f64], past: Option<&[f64]>) -> Result<Slab<f64>> {
        ensure!(rhs.len() == ids.len(), "block {block}'s right-hand side does not fit its rows");
        let mut rhs = rhs.to_vec();
        let changes = self.changes_to_rhs(block);
        for (value, &id) in rhs.iter_mut().zip(ids) {
            for change in changes.at(id) {
                match change {
                    Change::Add(by) => *value += by,
                    Change::Scale(by) => *value *= by,
                    Change::Set(to) => *value = to,
                    Change::AddDiagonal(_) | Change::ScaleCouplings(_) => {}
                }
            }
        }
        self.stepped(ids, rhs, past)
    }

    /// Adds to a right-hand side that has been edited what any time step carries over from the `past`.
    pub fn stepped(&self, ids: &[u64], mut rhs: Vec<f64>, past: Option<&[f64]>) -> Result<Slab<f64>> {
        if let Some((rates, past)) = self.step.as_ref().zip(past) {
            rhs.iter_mut().zip(ids).zip(past).for_each(|((value, &id), past)| *value += rates.at(id) * past);
        }
        match rhs.iter().position(|value| !value.is_finite()) {
            Some(at) => {
                Err(invalid!("the edits make the right-hand side of {} {}", self.layout.name_of(ids[at]), rhs[at]))
            }
            None => Ok(rhs.into()),
        }
    }

    /// The edits that may touch a block's stored rows. Thousands of wells cost each block only its own.
    fn near(&self, block: BlockId) -> Vec<&(Bounds, Change)> {
        let tile = self.layout.tile(block);
        let stored = tile.map(|(grid, tile)| grid.around(tile, self.layout.overlap));
        self.edits.iter().filter(|(bounds, _)| bounds.may_meet(stored.as_ref())).collect()
    }

    fn adds_to_diagonal(&self) -> bool {
        self.step.is_some() || self.edits.iter().any(|(_, change)| matches!(change, Change::AddDiagonal(_)))
    }
}

/// The diagonal that keeps a row's sum once its couplings are scaled. So much has been `added` to it since `before`.
///
/// A sum that is only the rounding of the old diagonal is kept as 0. Beside much weaker couplings it would act as a boundary.
fn rebalanced(before: &[f64], row: &[f64], diagonal: usize, added: f64) -> f64 {
    let couplings = || (0..row.len()).filter(|&entry| entry != diagonal);
    let rounding = 2.0 * row.len() as f64 * f64::EPSILON * before[diagonal].abs();
    if couplings().any(|entry| row[entry] != before[entry]) && before.iter().sum::<f64>().abs() <= rounding {
        added - couplings().map(|entry| row[entry]).sum::<f64>()
    } else {
        couplings().fold(row[diagonal], |sum, entry| sum + (before[entry] - row[entry]))
    }
}
