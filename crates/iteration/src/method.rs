//! The methods, from the boldest to the safest, and the units that each needs.

use std::sync::Arc;

use freewheel_model::{Layout, Patch};
use serde::{Deserialize, Serialize};

use crate::{Unit, UnitId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Method {
    /// Chaotic relaxation: each block cycles on its patch against its neighbours' latest values.
    Plain,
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
    /// The methods to try on a system, in order.
    pub fn ladder(_layout: &Layout) -> Vec<Method> {
        vec![Method::Plain]
    }

    /// Every unit of the method, in order of id.
    pub fn roles(self, layout: &Layout) -> Vec<Role> {
        let role =
            |id| Role { unit: UnitId::from(id), site: layout.block(id).site, weight: layout.block(id).rows.into() };
        layout.block_ids().map(role).collect()
    }

    /// Makes a unit without doing any of its work. Blocks, and only blocks, come with a patch.
    pub fn unit(self, _layout: Arc<Layout>, _id: UnitId, _patch: Option<Arc<Patch>>) -> Box<dyn Unit> {
        todo!()
    }
}
