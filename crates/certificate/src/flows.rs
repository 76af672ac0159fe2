//! What a relative tolerance is relative to in a groundwater model: the *outer flows*.
//!
//! There `b` holds conductances times heads. So `‖b‖` grows with the model's height above its datum, and would let the same
//! tolerance ask less of the same aquifer. A cell's outer flow is its net gain from wells, recharge, boundaries, fixed
//! heads and storage, which is its residual without the flows to other cells. That is the same whatever the datum.
//!
//! A linear row loses `−aᵢⱼ (xᵢ − xⱼ)` to each other cell, which leaves `bᵢ − xᵢ Σⱼ aᵢⱼ`. So nothing more need be stored,
//! and edits and time steps are accounted for by themselves.
//!
//! The flows set a limit, so each is counted at the least size that its rounding allows.

use std::{array, convert::identity, ops::AddAssign};

use freewheel_groundwater::{laws::NEAR_DATUM, tile::balances::Batched};
use freewheel_model::{Equation, Patch, kind::Rounded};
use serde::{Deserialize, Serialize};

use crate::{
    Demand, Equations, Levels, Norm, Quantity, Residual, Size,
    islands::Islands,
    norm::SumOfSquares,
    parts::Parts,
    sums::{BATCH, raise, reduce},
};

/// A flow is no doubt real if it is this many times what one rounding of its cell's head would move.
const REAL_FLOW: f64 = 1e6;
/// The bound on a term's rounding charges at least so many roundings of what it subtracts.
const CHARGES: f64 = 2.0;
/// However large the rounding, it excuses no more than this part of all that enters and leaves.
pub(crate) const OPEN_BUDGET: f64 = 1e-4;
/// Or by this part, as far as the last digit of the heads under a stiff boundary explains it.
const OPEN_BUDGET_AT_STIFF_BOUNDARIES: f64 = 5e-2;
/// Heads that are this many times further from the datum than any level of the model may have run away.
const BEYOND_LEVELS: f64 = 4.0;
/// A coast's only level is the sea's, which is the datum. Its hills have not run away, so no level counts as lower than this.
const LEAST_LEVEL: f64 = 250.0;

/// Norms of the cells' outer flows, with one vector's heads.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct OuterFlows {
    pub norm: f64,
    pub largest: f64,
    /// It is for the verdict on a fresh tally, and is not recorded. A certificate shows the tolerance that came of it.
    #[serde(skip)]
    setting: Option<Setting>,
    #[serde(skip)]
    pub(crate) islands: Islands,
    #[serde(skip)]
    pub(crate) parts: Parts,
    #[serde(skip)]
    pub(crate) levels: Levels,
    #[serde(skip)]
    trickle: f64,
}

impl OuterFlows {
    pub(crate) fn with_trickle(self, trickle: f64) -> Self {
        Self { trickle, ..self }
    }
}

impl PartialEq for OuterFlows {
    fn eq(&self, other: &Self) -> bool {
        (self.norm, self.largest) == (other.norm, other.largest)
    }
}

/// What rounding is held against, before it may excuse anything.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Setting {
    /// The sum of the outer flows' sizes.
    turnover: f64,
    /// What the flows to the boundaries would change by, were each head rounded once. No vector closes the budget better.
    grain: f64,
    /// Some flow is real, so the aquifer is not at rest.
    is_stirred: bool,
    /// How far from the datum the model's own levels go: its water tables' cells, and whatever holds a head.
    level: f64,
}

/// The same of some rows, in a form that can be merged.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FlowSums {
    squares: SumOfSquares,
    largest: f64,
    setting: Setting,
}

type Lanes<T> = [T; BATCH];

/// What the outer flows need of some rows.
pub(crate) struct FlowRows<'a> {
    pub len: usize,
    pub rhs: &'a Lanes<f64>,
    pub heads: &'a Lanes<f64>,
    pub entries: &'a EntrySums,
}

/// The number of each row's entries, their sum, and the sum of their sizes.
pub(crate) struct EntrySums {
    counts: Batched<f64>,
    pub sums: Batched<f64>,
    pub sizes: Batched<f64>,
}

/// Which rows have terms, what those lose by the ones that lead to no other unknown, and their kind's starts.
type OfTerms<'a> = (&'a Lanes<bool>, &'a Lanes<Rounded>, &'a Lanes<f64>);

impl EntrySums {
    pub const EMPTY: Self = Self { counts: Batched::of(0.0), sums: Batched::of(0.0), sizes: Batched::of(0.0) };

    /// Those of one row, with one more entry.
    #[inline(always)]
    pub fn with([count, sum, size]: [f64; 3], entry: f64) -> [f64; 3] {
        [if entry != 0.0 { count + 1.0 } else { count }, sum + entry, size + entry.abs()]
    }

    #[inline(always)]
    pub fn set(&mut self, at: usize, of_row: [f64; 3]) {
        [self.counts[at], self.sums[at], self.sizes[at]] = of_row;
    }
}

impl FlowSums {
    /// Over a block's own rows, which have these heads.
    pub fn of(patch: &Patch, rhs: &[f64], heads: &[f64]) -> Self {
        let (mut flows, mut even, mut rows) = (Self::default(), Vec::new(), patch.equations());
        for (heads, first) in heads.chunks(BATCH).zip((0..).step_by(BATCH)) {
            let padded = |values: &[f64]| array::from_fn(|at| values.get(at).copied().unwrap_or(0.0));
            let (batch_rhs, batch_heads) = (padded(&rhs[first..]), padded(heads));
            let mut sums = EntrySums::EMPTY;
            let (mut has_terms, mut losses, mut starts) = ([false; BATCH], [Rounded::default(); BATCH], [0.0; BATCH]);
            for (at, &head) in heads.iter().enumerate() {
                let Equation { entries, nonlinear, .. } = rows.at(first + at);
                sums.set(at, entries.iter().copied().fold([0.0; 3], EntrySums::with));
                if let Some((kind, row)) = nonlinear {
                    even.clear();
                    even.resize(entries.len(), head);
                    (has_terms[at], losses[at], starts[at]) = (true, kind.outer_loss(row, &even), kind.start(row));
                }
            }
            let batch = FlowRows { len: heads.len(), rhs: &batch_rhs, heads: &batch_heads, entries: &sums };
            flows.include(&batch, Some((&has_terms, &losses, &starts)));
        }
        flows
    }

    #[inline(always)]
    pub fn include(&mut self, &FlowRows { len, rhs, heads, entries }: &FlowRows, of_terms: Option<OfTerms>) {
        let (EntrySums { counts, sums, sizes }, mut found) = (entries, [Batched::of(0.0); 4]);
        let [least, excesses, grains, levels] = &mut found;
        let linear = |at: usize| {
            let is_held = sums[at].abs() > REAL_FLOW * f64::EPSILON * sizes[at];
            let (head, level) = (heads[at], if is_held { heads[at] } else { 0.0 });
            (linear_flow(counts[at], [sums[at], sizes[at]], rhs[at], head), level, 0.0)
        };
        let mut set = |at: usize, (flow, level, of_its_own): (Rounded, f64, f64)| {
            let digit = f64::EPSILON * heads[at].abs().max(NEAR_DATUM);
            (least[at], grains[at], levels[at]) = (flow.least_size(), (digit * sums[at].abs()).max(of_its_own), level);
            excesses[at] = least[at] - REAL_FLOW * (digit * sizes[at]).max(of_its_own);
        };
        if let Some((has_terms, losses, starts)) = of_terms {
            for at in 0..BATCH {
                // Storage is rounded by the depth of its water, wherever the datum is.
                let flow = Rounded::exact(rhs[at]) - losses[at];
                let (of_terms, linear) = ((flow, starts[at], flow.error() / CHARGES), linear(at));
                set(at, if has_terms[at] { of_terms } else { linear });
            }
        } else {
            for at in 0..BATCH {
                set(at, linear(at));
            }
        }
        raise(&mut self.largest, self.squares.include_all(&least[..len]));
        self.setting.merge(Setting {
            turnover: reduce(&least[..len], 0.0, identity, f64::add_assign),
            grain: reduce(&grains[..len], 0.0, identity, f64::add_assign),
            is_stirred: reduce(&excesses[..len], 0.0, identity, raise) > 0.0,
            level: reduce(&levels[..len], 0.0, f64::abs, raise),
        });
    }

    pub fn merge(&mut self, other: Self) {
        self.squares.merge(other.squares);
        raise(&mut self.largest, other.largest);
        self.setting.merge(other.setting);
    }

    pub fn norms(self) -> OuterFlows {
        OuterFlows {
            norm: self.squares.root(),
            largest: self.largest,
            setting: Some(self.setting),
            islands: Islands::default(),
            parts: Parts::default(),
            levels: Levels::default(),
            trickle: 0.0,
        }
    }
}

impl Setting {
    #[inline(always)]
    fn merge(&mut self, other: Self) {
        self.turnover += other.turnover;
        self.grain += other.grain;
        self.is_stirred |= other.is_stirred;
        raise(&mut self.level, other.level);
    }
}

/// A sum of k terms is off by at most k ε/2 times their magnitudes (Higham 2002, §3.1), and this allows more than twice that.
#[inline(always)]
fn linear_flow(entries: f64, [sum, size]: [f64; 2], rhs: f64, head: f64) -> Rounded {
    let each = f64::EPSILON * (rhs.abs() + size * head.abs()) + f64::MIN_POSITIVE;
    Rounded::within(rhs - sum * head, (entries + 2.0) * each)
}

impl Residual {
    /// What a tolerance that has given way to rounding still asks of a water balance.
    ///
    /// Rounding excuses nothing that is large beside the real flows. The flows between cells cancel in the sum of the residuals,
    /// and their rounding with them, so that sum is water which comes from nowhere. Heads that have run away make their own
    /// rounding, which then excuses none of it. An aquifer at rest has no real flows, and is held to its rows' rounding.
    pub(crate) fn closing_its_budget(&self, relative: f64) -> Option<Demand> {
        let Setting { turnover, grain, is_stirred, .. } = self.outer_flows?.setting?;
        let limit = match self.may_have_run_away() {
            true => relative * turnover,
            false => {
                let most = grain.min(OPEN_BUDGET_AT_STIFF_BOUNDARIES * turnover).max(OPEN_BUDGET * turnover);
                let rounding = if is_stirred { self.sum_of_floors().min(most) } else { self.sum_of_floors() };
                rounding.max(relative * turnover) + self.total_trickle()
            }
        };
        let size = Size { computed: self.imbalance.abs(), rounding: 0.0 };
        Some(Demand { on: Quantity::Imbalance, size, limit })
    }

    /// The part of the residual that trickles through sealed cells at rest, or in the max norm a bound on it.
    pub(crate) fn trickle(&self, norm: Norm) -> f64 {
        self.outer_flows.map_or(0.0, |flows| flows.trickle.min(self.size(norm).computed))
    }

    /// A bound on its sum. A dry cell that is set at its bottom draws nothing from its support to make up for it.
    pub fn total_trickle(&self) -> f64 {
        self.trickle(Norm::Two) * (self.rows as f64).sqrt()
    }

    /// The bound on rounding, but no less than an aquifer's would be with its heads [`NEAR_DATUM`].
    pub fn floor(&self, norm: Norm) -> f64 {
        let rows = if norm == Norm::Two { self.rows as f64 } else { 1.0 };
        self.size(norm).rounding.max(self.least_floor_of_a_row() * rows.sqrt())
    }

    pub(crate) fn sum_of_floors(&self) -> f64 {
        self.total.rounding.max(self.least_floor_of_a_row() * self.rows as f64)
    }

    fn least_floor_of_a_row(&self) -> f64 {
        self.outer_flows.and(self.equilibrated).map_or(0.0, |it| f64::EPSILON * NEAR_DATUM * it.typical_entry)
    }

    /// The water that some island gains or lacks at these heads, if its budget is open.
    pub fn open_island(&self) -> Option<f64> {
        self.outer_flows?.islands.open.map(|[gap, _]| gap)
    }

    pub(crate) fn furthest_head(&self) -> f64 {
        self.least_value.abs().max(self.greatest_value.abs()).max(NEAR_DATUM)
    }

    /// What a fresh tally saw of the levels that no equation holds.
    pub fn levels(&self) -> Levels {
        self.outer_flows.map(|flows| flows.levels).unwrap_or_default()
    }

    pub(crate) fn is_in_place(&self) -> bool {
        self.outer_flows.is_some() && !self.may_have_run_away()
    }

    /// Whether it is of an aquifer, some of whose heads are far beyond all of its levels, and are no mound or cone. A boundary holds such a one,
    /// and its budget is open by little, rounding and all, which is so in any unit.
    pub fn may_have_run_away(&self) -> bool {
        let Some(OuterFlows { setting: Some(setting), parts, .. }) = self.outer_flows else { return false };
        let reach = BEYOND_LEVELS * setting.level.max(LEAST_LEVEL);
        let is_resolved = self.sum_of_floors().max(self.imbalance.abs()) <= OPEN_BUDGET * setting.turnover;
        self.furthest_head() > reach && !(is_resolved && parts.are_held_beyond(reach))
    }
}

impl Equations {
    /// Says whether the rows are a [water balance](freewheel_model::Layout::is_water_balance), whose tallies have outer flows.
    pub fn balancing_water(self, is_water_balance: bool) -> Self {
        Self { is_water_balance, ..self }
    }

    pub fn is_water_balance(&self) -> bool {
        self.is_water_balance
    }

    /// This block's part of the squared norm of the outer flows, if its own rows had these heads.
    pub fn outer_flows_squared(&self, heads: &[f64]) -> f64 {
        let of_rows = || FlowSums::of(&self.patch, &self.rhs, heads).norms().norm.powi(2);
        self.tiled().map_or_else(of_rows, |tile| tile.squared_outer_flows(Some(heads)))
    }
}
