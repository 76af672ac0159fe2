//! The arrays around one block, and the block that they make.

use bytes::Bytes;
use freewheel_model::{
    BlockId, Layout, Patch, Result, Slab, TilePoints,
    groundwater::{IslandMark, LoosePiece},
};

use crate::{Aquifer, Intake, Night, active, ground::Ground, levels::Levels};

/// A row, a column and a layer.
pub(crate) type Cell = [u32; 3];

pub struct Window<'a> {
    aquifer: &'a Aquifer,
    layout: &'a Layout,
    block: BlockId,
    step: Option<u32>,
    points: TilePoints<'a>,
    ground: Ground<'a>,
}

/// A block as it is stored, and those of its pieces that may be parts of islands.
pub struct Stored {
    pub rows: Bytes,
    pub rhs: Bytes,
    pub loose_pieces: Vec<LoosePiece>,
    pub intake: Intake,
}

impl<'a> Window<'a> {
    /// A time step's equations start from the model's initial heads, so that steps can share their rows. An [`Intake`]
    /// makes the right-hand side that starts from any others.
    pub fn read(aquifer: &'a Aquifer, layout: &'a Layout, block: BlockId) -> Result<Self> {
        Self::of_step(aquifer, layout, block, layout.origin.as_ref().and_then(|origin| origin.step))
    }

    /// With the boundaries of any step, but as long as the layout's.
    pub(crate) fn of_step(aquifer: &'a Aquifer, layout: &'a Layout, block: BlockId, step: Option<u32>) -> Result<Self> {
        let tile = aquifer.window_of(layout, block)?;
        let ground = Ground::read(aquifer, layout, &tile, step)?;
        Ok(Self { aquifer, layout, block, step, points: active::points(layout, block, &ground.active, &tile)?, ground })
    }

    /// `marks` are those of all the model's islands, which are known only once every block has been made without them.
    pub fn stored(self, marks: &[IslandMark]) -> Result<Stored> {
        let (patch, levels, intake, night) = self.parts()?;
        let (patch, loose_pieces) = levels.marked(patch, &night, marks)?;
        let rhs = intake.stored(&night);
        drop(night);
        Ok(Stored { rows: patch.encode(), rhs, loose_pieces, intake })
    }

    /// The block's rows and its right-hand side.
    pub fn assemble(self) -> Result<(Patch, Slab<f64>)> {
        self.parts().map(|(patch, .., night)| (patch, night.rhs.into()))
    }

    /// With nothing withdrawn. The arrays that only they need are freed, since all of a process's blocks may be made at once.
    pub(crate) fn rows(self) -> Result<(Patch, Levels<'a>)> {
        let Self { aquifer, layout, points, ground, .. } = self;
        let rows = points.aquifer(&ground, aquifer.formulation, |cell, flaw| aquifer.refuse(cell, flaw))?;
        Ok((rows, ground.into_levels(layout)))
    }

    fn parts(self) -> Result<(Patch, Levels<'a>, Intake, Night)> {
        let (aquifer, layout, block, step) = (self.aquifer, self.layout, self.block, self.step.unwrap_or(0));
        let (patch, mut levels) = self.rows()?;
        let mut intake = Intake::of_tile(&patch).expect("it is a tile");
        let night = intake.night_in(layout, block, aquifer, step, &*aquifer.wells_to_load(step)?)?;
        let night = levels.after_initial_heads(&patch, &intake, night)?;
        intake.pumps.clone_from(&night.pumps);
        Ok((patch.loaded_with(&night.pumps)?, levels, intake, night))
    }
}
