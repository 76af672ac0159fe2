//! A system that has been cut: a layout, and any of its blocks on demand.

mod cutting;

use std::sync::{Arc, OnceLock};

use crate::{
    BlockId, Layout, Patch, Result, Slab, System, Vector,
    embedding::Embedding,
    grid::Stencil,
    matrix::Matrix,
    parallel,
    partition::Groups,
    patch::{GrownPoints, Partitioned, Ranges, TilePoints},
    remedy::Prescription,
};

/// Makes blocks for any number of threads at once. The same system and [`Cutting`](crate::Cutting) always give the same bytes.
pub struct Input {
    system: System,
    layout: Layout,
    prescription: Prescription,
    blocks: Blocks,
}

enum Blocks {
    /// Their points follow from the layout.
    Tiles,
    /// Tiles of an underlying grid.
    Embedded(Arc<Embedding>),
    Ranges(Ranges),
    Irregular(Irregular),
}

struct Irregular {
    graph: Matrix,
    blocks: Groups,
    /// Kept, because a block's patch and each of its vectors need the same search.
    points: Vec<OnceLock<GrownPoints>>,
}

/// Every block of a system at once, in order of id.
#[derive(Clone, Debug)]
pub struct Parts {
    pub layout: Layout,
    pub patches: Vec<Patch>,
    pub rhs: Vec<Slab<f64>>,
}

impl Input {
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    pub fn system(&self) -> &System {
        &self.system
    }

    pub fn patch(&self, block: BlockId) -> Result<Patch> {
        let patch = self.rows(block)?;
        let terms = self.system.terms.as_deref().map(|(terms, _)| terms.gather(&patch.ids[..patch.stored_rows()]));
        // The methods for grids read terms as they are folded, and all others would expand them again.
        let is_of_a_grid = self.layout.symmetric && self.layout.any_grid().is_some();
        let terms = terms.map(|terms| if is_of_a_grid { terms.folded() } else { terms });
        let patch = Patch { terms, ..patch };
        let remedy = match &self.system.levels {
            Some(levels) => levels.remedy(&patch),
            None => self.prescription.remedy(&patch),
        };
        Ok(Patch { remedy, ..patch })
    }

    fn rows(&self, block: BlockId) -> Result<Patch> {
        let matrix = &self.system.matrix;
        match &self.blocks {
            Blocks::Tiles => Ok(self.tile(block)),
            Blocks::Embedded(embedding) => Ok(embedding.patch(matrix, &self.layout, block)),
            Blocks::Ranges(ranges) => ranges.patch(matrix, block),
            Blocks::Irregular(irregular) => {
                irregular.partitioned().patch(matrix, irregular.points(block, self.layout.overlap))
            }
        }
    }

    fn tile(&self, block: BlockId) -> Patch {
        let (matrix, points) = (&self.system.matrix, TilePoints::new(&self.layout, block));
        points.patch(|row, column, layer| stencil(matrix, points.grid.faces(row, column, layer)))
    }

    /// A value for each stored row.
    pub fn rhs(&self, block: BlockId) -> Slab<f64> {
        self.gather(&self.system.rhs, block)
    }

    /// A vector's value for each stored row. The block's own rows come first.
    ///
    /// # Panics
    /// If the vector is too short, which [`Vector::open_for`] rules out.
    pub fn gather(&self, vector: &Vector, block: BlockId) -> Slab<f64> {
        vector.gather(&self.stored_ids(block))
    }

    /// The row numbers of a block's own rows.
    pub fn own_ids(&self, block: BlockId) -> Vec<u64> {
        let mut ids = self.stored_ids(block);
        ids.truncate(self.layout.block(block).rows as usize);
        ids
    }

    /// Every block at once, for a system that fits in memory.
    pub fn parts(&self) -> Result<Parts> {
        let cut = |block| Ok((self.patch(block)?, self.rhs(block)));
        let threads = parallel::all_cores().min(self.system.matrix.rows() / parallel::CHUNK);
        let (patches, rhs) = parallel::try_map(threads, self.layout.block_ids(), cut)?.into_iter().unzip();
        Ok(Parts { layout: self.layout.clone(), patches, rhs })
    }

    fn stored_ids(&self, block: BlockId) -> Vec<u64> {
        match &self.blocks {
            Blocks::Tiles => TilePoints::new(&self.layout, block).stored_ids().to_vec(),
            Blocks::Embedded(embedding) => {
                let (mut ids, points) = embedding.points(&self.layout, block);
                ids.truncate(points.stored_ids().len());
                ids
            }
            Blocks::Ranges(ranges) => ranges.rows(block.index()).map(u64::from).collect(),
            Blocks::Irregular(irregular) => {
                irregular.points(block, self.layout.overlap).stored().iter().map(|&row| row.into()).collect()
            }
        }
    }
}

/// The entries of a cell's row at its [faces](crate::Grid::faces).
#[inline]
fn stencil(matrix: &Matrix, faces: [u64; 7]) -> Stencil {
    let mut stencil = [0.0; 7];
    let mut slots = faces.iter().zip(&mut stencil);
    for (column, value) in matrix.row(faces[3] as u32) {
        *slots.find(|(face, _)| **face == u64::from(column)).expect("the matrix is a grid").1 = value;
    }
    stencil
}

impl Irregular {
    fn partitioned(&self) -> Partitioned<'_> {
        Partitioned { graph: &self.graph, blocks: &self.blocks }
    }

    fn points(&self, block: BlockId, overlap: u32) -> &GrownPoints {
        self.points[block.index()].get_or_init(|| self.partitioned().points(block, overlap))
    }
}

impl Parts {
    /// Puts a whole vector together from each block's values on its own rows. Any that follow those are ignored.
    pub fn assemble<V: std::ops::Deref<Target = [f64]>>(&self, by_block: &[V]) -> Vec<f64> {
        assert_eq!(by_block.len(), self.patches.len(), "every block gives its values");
        let mut whole = vec![0.0; self.layout.unknowns as usize];
        for (patch, values) in self.patches.iter().zip(by_block) {
            patch.ids.iter().zip(&values[..patch.own_rows()]).for_each(|(&id, &value)| whole[id as usize] = value);
        }
        whole
    }
}
