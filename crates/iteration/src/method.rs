//! The methods, from the boldest to the safest, and the units that each needs.

use std::{fmt, str::FromStr, sync::Arc};

use freewheel_model::{Layout, Patch};
use serde::{Deserialize, Serialize};

use crate::{
    Unit, UnitId,
    hierarchy::{SetUp, algebraic, layered},
    plain::{PlainBlock, Sweep},
    tiers::{TieredBlock, Tree, UpperUnit},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Method {
    /// The tiers, on a hierarchy that knows the system to be a layered grid.
    GridTiers,
    /// The tiers, on an algebraic hierarchy.
    Tiers,
    /// Chaotic relaxation: each block cycles on its patch against its neighbours' latest values.
    Plain,
    /// The same with Gauss-Seidel sweeps: slow, but sure to converge for an H-matrix.
    GaussSeidel,
}

/// A unit that a method needs, and where.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Role {
    pub unit: UnitId,
    /// An index into [`Layout::sites`].
    pub site: u16,
    /// The processor time that it should get, as the number of block rows that take as much.
    pub weight: f64,
}

impl Method {
    pub const ALL: [Method; 4] = [Method::GridTiers, Method::Tiers, Method::Plain, Method::GaussSeidel];

    pub fn name(self) -> &'static str {
        match self {
            Method::GridTiers => "grid-tiers",
            Method::Tiers => "tiers",
            Method::Plain => "plain",
            Method::GaussSeidel => "gauss-seidel",
        }
    }

    /// The methods to try on a system, in order.
    pub fn ladder(layout: &Layout) -> Vec<Method> {
        let grid = layered::suits(layout).then_some(Method::GridTiers);
        grid.into_iter().chain([Method::Tiers, Method::Plain, Method::GaussSeidel]).collect()
    }

    /// Every unit of the method, in order of id.
    pub fn roles(self, layout: &Layout) -> Vec<Role> {
        let role =
            |id| Role { unit: UnitId::from(id), site: layout.block(id).site, weight: layout.block(id).rows.into() };
        let upper = self.is_tiered().then(|| Tree::new(layout).roles(layout));
        layout.block_ids().map(role).chain(upper.into_iter().flatten()).collect()
    }

    /// Makes a unit without doing any of its work. Blocks, and only blocks, come with a patch.
    pub fn unit(self, layout: Arc<Layout>, id: UnitId, patch: Option<Arc<Patch>>) -> Box<dyn Unit> {
        let Some(patch) = patch else { return Box::new(UpperUnit::new(&layout, id)) };
        let set_up: Box<dyn SetUp> = match self {
            Method::GridTiers => layered::set_up(Arc::clone(&layout), Arc::clone(&patch)),
            Method::Tiers => algebraic::set_up(&layout, Arc::clone(&patch)),
            Method::Plain => return Box::new(PlainBlock::new(patch, Sweep::Multigrid)),
            Method::GaussSeidel => return Box::new(PlainBlock::new(patch, Sweep::GaussSeidel)),
        };
        let parent = Tree::new(&layout).parent(id).expect("a block has a parent");
        Box::new(TieredBlock::new(patch, set_up, parent))
    }

    fn is_tiered(self) -> bool {
        matches!(self, Method::GridTiers | Method::Tiers)
    }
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
