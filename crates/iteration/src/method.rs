//! The methods, from the boldest to the safest, and the units that each needs.

use std::{fmt, str::FromStr, sync::Arc};

use freewheel_model::{Layout, Patch};
use serde::{Deserialize, Serialize};

use crate::{
    Unit, UnitId,
    hierarchy::{aggregated, algebraic, layered, network},
    krylov::{KrylovBlock, Summer},
    levels::Levelled,
    lockstep::{LockstepBlock, LockstepUpper},
    nonlinear::Linearised,
    plain::{PlainBlock, Sweep},
    remedied::Remedied,
    tiers::{Fan, TieredBlock, Tree, UpperUnit},
};

/// Along a flow the algebraic hierarchy leaves a fifteenth of the rows to the top, and beyond this size it holds everybody
/// up. Aggregates then do better, and failing those plain relaxation, unless the flow goes round in great circles.
const LARGE_FLOW: u64 = 500_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Method {
    /// The grid's tiers on a nonlinear system as it is: each block takes its own slopes as it goes.
    NonlinearTiers,
    /// The tiers, on a hierarchy that knows the system to be a layered grid.
    GridTiers,
    /// The tiers, on aggregates that follow a flow.
    FlowTiers,
    /// The tiers, on an algebraic hierarchy.
    Tiers,
    /// Chaotic relaxation: each block cycles on its patch against its neighbours' latest values.
    Plain,
    /// Minimal residuals over consistent cuts, for matrices on which relaxation diverges.
    Krylov,
    /// Chaotic relaxation with Gauss-Seidel sweeps: slow, but sure to converge for an H-matrix. On a decision process,
    /// this is value iteration. On any other nonlinear system, each block solves its whole patch in place of single rows.
    GaussSeidel,
    /// The best tiers' parts under conjugate gradients, with everybody waiting for everybody. Only a yardstick.
    // Never chosen unless it is named, because it survives no fault and is slower: 16 sweeps for 37.1, but 3.08 s for
    // 0.71 (journal/upper-tiers.md). It gains only a comparison, so name it only in a benchmark.
    Lockstep,
}

/// A unit that a method needs, and where.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Role {
    pub unit: UnitId,
    /// An index into [`Layout::sites`].
    pub site: u16,
    /// The processor time that it should get, as the number of block rows that take as much.
    pub weight: f64,
    /// The unit above it, with which it talks at every sweep.
    pub parent: Option<UnitId>,
}

impl Method {
    pub const ALL: [Method; 8] = [
        Method::NonlinearTiers,
        Method::GridTiers,
        Method::FlowTiers,
        Method::Tiers,
        Method::Plain,
        Method::Krylov,
        Method::GaussSeidel,
        Method::Lockstep,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Method::NonlinearTiers => "nonlinear-tiers",
            Method::GridTiers => "grid-tiers",
            Method::FlowTiers => "flow-tiers",
            Method::Tiers => "tiers",
            Method::Plain => "plain",
            Method::Krylov => "krylov",
            Method::GaussSeidel => "gauss-seidel",
            Method::Lockstep => "lockstep",
        }
    }

    /// The methods to try on a system, in order.
    pub fn ladder(layout: &Layout) -> Vec<Method> {
        let grid = (layered::suits(layout) && !layout.has_lenses).then_some(Method::GridTiers);
        // Blocks get no overlap where every row is a few steps from every other. Coarse levels would only fill in,
        // unless those steps all lead through a few dense rows.
        let algebraic = (layout.overlap > 0 || layout.has_dense_rows).then_some(Method::Tiers);
        let is_large_flow = layout.advective && layout.active() > LARGE_FLOW;
        let flow = (is_large_flow && layout.overlap > 0 && !contracts(layout)).then_some(Method::FlowTiers);
        let mut bolder = [algebraic, Some(Method::Plain)];
        // Relaxing a contraction as it is beats setting up for every step of Newton's method, unless it is very slow.
        if is_large_flow || contracts(layout) {
            bolder.reverse();
        }
        // Relaxation alone settles a small world only if it is a contraction, which a graph's Laplacian is not.
        if layout.symmetric && Method::Plain.lacks_coarse_levels(layout) {
            return vec![Method::Krylov, Method::Plain, Method::GaussSeidel];
        }
        let nonlinear =
            grid.filter(|_| layout.nonlinear.is_some() && layout.is_water_balance()).map(|_| Method::NonlinearTiers);
        [nonlinear, grid, flow]
            .into_iter()
            .chain(bolder)
            .flatten()
            .chain([Method::Krylov, Method::GaussSeidel])
            .collect()
    }

    /// Whether it is plain relaxation of a linear small world, and may be far slower than a Krylov method. PageRank's is
    /// not, since it corrects the one error that relaxation leaves.
    pub fn lacks_coarse_levels(self, layout: &Layout) -> bool {
        let is_in_ranges =
            layout.blocks.iter().all(|it| it.tile.is_none() && it.span.end - it.span.start == it.rows.into());
        // Nothing smaller is cut as a small world.
        let is_small_world = layout.unknowns > 1000 && layout.overlap == 0 && !layout.has_dense_rows && is_in_ranges;
        self == Method::Plain
            && is_small_world
            && layout.nonlinear.is_none()
            && layout.damping.is_none()
            && !layout.is_aquifer
    }

    /// Whether a block may sweep seldom and hold up nobody: no round waits for it, and a coarse level carries news past it.
    pub fn lets_blocks_rest(self) -> bool {
        matches!(self, Self::NonlinearTiers | Self::GridTiers | Self::FlowTiers | Self::Tiers)
    }

    /// Whether a run of the method is only one step of Newton's, and its set-up good for no other.
    pub fn linearises(self, layout: &Layout) -> bool {
        let relaxes = self == Method::GaussSeidel || self == Method::Plain && contracts(layout);
        layout.nonlinear.is_some() && !relaxes && self != Method::NonlinearTiers
    }

    /// Whether a run must begin again when a unit is lost. Its successor then reports [`Step::Unsuited`](crate::Step).
    pub fn restarts_after_a_loss(self) -> bool {
        self == Method::Krylov
    }

    /// Every unit of the method, in order of id.
    pub fn roles(self, layout: &Layout) -> Vec<Role> {
        self.roles_under(Fan::default(), layout)
    }

    pub fn roles_under(self, fan: Fan, layout: &Layout) -> Vec<Role> {
        let tree = (self.is_tiered() || self == Method::Krylov).then(|| Tree::new(layout, fan));
        let role = |id| {
            let (unit, block) = (UnitId::from(id), layout.block(id));
            let parent = tree.as_ref().and_then(|tree| tree.parent(unit));
            Role { unit, site: block.site, weight: block.cost.into(), parent }
        };
        let upper = tree.as_ref().map(|tree| tree.roles(layout));
        layout.block_ids().map(role).chain(upper.into_iter().flatten()).collect()
    }

    /// Makes a unit without doing any of its work. Blocks, and only blocks, come with a patch.
    pub fn unit(self, layout: Arc<Layout>, id: UnitId, patch: Option<Arc<Patch>>) -> Box<dyn Unit> {
        self.unit_under(Fan::default(), layout, id, patch)
    }

    pub fn unit_under(self, fan: Fan, layout: Arc<Layout>, id: UnitId, patch: Option<Arc<Patch>>) -> Box<dyn Unit> {
        match patch {
            Some(patch) if layout.is_water_balance() && layout.nonlinear.is_some() => {
                let blocks = layout.blocks.len();
                Box::new(Levelled::new(patch, blocks, move |it| {
                    self.solving_unit(fan, Arc::clone(&layout), id, Some(it))
                }))
            }
            patch => self.solving_unit(fan, layout, id, patch),
        }
    }

    fn solving_unit(self, fan: Fan, layout: Arc<Layout>, id: UnitId, patch: Option<Arc<Patch>>) -> Box<dyn Unit> {
        match patch {
            Some(patch) if self.linearises(&layout) => Box::new(Linearised::new(patch, move |slopes| {
                self.bare_unit(fan, Arc::clone(&layout), id, Some(slopes))
            })),
            Some(patch) if self.takes_remedy(&layout) => {
                Remedied::wrap(patch, |patch| self.bare_unit(fan, layout, id, Some(patch)))
            }
            patch => self.bare_unit(fan, layout, id, patch),
        }
    }

    fn bare_unit(self, fan: Fan, layout: Arc<Layout>, id: UnitId, patch: Option<Arc<Patch>>) -> Box<dyn Unit> {
        let tree = || Tree::new(&layout, fan);
        let parent = || tree().parent(id).expect("a block has a parent");
        match (self, patch) {
            (Method::Plain, Some(patch)) if patch.terms.is_some() => {
                Box::new(PlainBlock::new(patch, Sweep::FrozenSlopes))
            }
            (Method::Plain, Some(patch)) => Box::new(PlainBlock::linear(patch, &layout)),
            (Method::GaussSeidel, Some(patch)) if layout.nonlinear.is_some() && !contracts(&layout) => {
                Box::new(PlainBlock::new(patch, Sweep::Continuation))
            }
            (Method::GaussSeidel, Some(patch)) => Box::new(PlainBlock::new(patch, Sweep::GaussSeidel)),
            (Method::Krylov, Some(patch)) => Box::new(KrylovBlock::new(&layout, patch, parent())),
            (Method::Krylov, None) => Box::new(Summer::new(id, &tree())),
            (Method::Lockstep, Some(patch)) => {
                let preconditioner = Method::best_tiers(&layout).tiered_block(&layout, Arc::clone(&patch), parent());
                Box::new(LockstepBlock::new(patch, preconditioner, parent()))
            }
            (Method::Lockstep, None) => {
                Box::new(LockstepUpper::new(id, UpperUnit::new(&layout, tree(), id, false, false), &tree()))
            }
            (_, Some(patch)) => Box::new(self.tiered_block(&layout, patch, parent())),
            (_, None) => {
                let is_nonlinear = layout.nonlinear.is_some() && !self.linearises(&layout);
                let has_frames = matches!(self, Method::NonlinearTiers | Method::GridTiers);
                Box::new(UpperUnit::new(&layout, tree(), id, is_nonlinear, has_frames))
            }
        }
    }

    fn best_tiers(layout: &Layout) -> Method {
        if layered::suits(layout) { Method::GridTiers } else { Method::Tiers }
    }

    fn tiered_block(self, layout: &Arc<Layout>, patch: Arc<Patch>, parent: UnitId) -> TieredBlock {
        let set_up = match self {
            Method::NonlinearTiers | Method::GridTiers => layered::set_up(Arc::clone(layout), Arc::clone(&patch)),
            Method::FlowTiers => aggregated::set_up(layout, Arc::clone(&patch)),
            _ if network::suits(layout) => network::set_up(layout, Arc::clone(&patch)),
            _ => algebraic::set_up(layout, Arc::clone(&patch)),
        };
        TieredBlock::new(patch, set_up, parent, layout.symmetric)
    }

    /// Whether its blocks solve the scaled and pinned system, if there is a remedy. Gauss-Seidel does the same in any units,
    /// and the last resort should rest on no guesswork. An aquifer's pins are none: they set its islands' levels.
    pub fn takes_remedy(self, layout: &Layout) -> bool {
        layout.nonlinear.is_none() && (self != Method::GaussSeidel || layout.is_water_balance())
    }

    fn is_tiered(self) -> bool {
        !matches!(self, Method::Plain | Method::Krylov | Method::GaussSeidel)
    }
}

fn contracts(layout: &Layout) -> bool {
    layout.nonlinear.as_ref().is_some_and(|nonlinear| nonlinear.margin > 0.0)
}

impl fmt::Display for Method {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for Method {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let known = || Method::ALL.map(Method::name).join(", ");
        let method = Method::ALL.into_iter().find(|method| method.name() == name);
        method.ok_or_else(|| format!("there is no method called {name:?}; choose one of {}", known()))
    }
}
