//! The entries of a patch's stored rows, in any of their forms, and a way to read all alike.

use std::sync::Arc;

use super::{TileCursor, TileRows, stencil_cursor::StencilCursor, stencils::Stencils};
use crate::Slab;

/// Whatever the form, a row's entries come in order of row number, with no repeats and a nonzero diagonal.
#[derive(Clone, Debug)]
pub enum Entries {
    Sparse(Sparse),
    /// For a symmetric tile of a grid, in two fifths of the bytes.
    Stencils(Arc<Stencils>),
    /// For a layered aquifer, whose terms come from the same arrays.
    Tile(Arc<TileRows>),
}

/// Compressed sparse rows.
#[derive(Clone, Debug, PartialEq)]
pub struct Sparse {
    pub starts: Slab<u32>,
    pub columns: Slab<u32>,
    pub values: Slab<f64>,
}

/// Reads rows without ever expanding stencils. It is quickest if the cells of one column are read together.
pub enum Cursor<'a> {
    Sparse { starts: &'a [u32], columns: &'a [u32], values: &'a [f64] },
    Stencils(StencilCursor<'a>),
    Tile(Box<TileCursor<'a>>),
}

impl Entries {
    pub fn sparse(starts: impl Into<Slab<u32>>, columns: impl Into<Slab<u32>>, values: impl Into<Slab<f64>>) -> Self {
        Self::Sparse(Sparse { starts: starts.into(), columns: columns.into(), values: values.into() })
    }

    /// Whether sparse rows are held in memory, as they are from the first time that they are asked for.
    pub fn is_expanded(&self) -> bool {
        match self {
            Self::Sparse(_) => true,
            Self::Tile(rows) => rows.expansion.get().is_some(),
            Self::Stencils(stencils) => stencils.expansion.get().is_some(),
        }
    }

    #[inline]
    pub(super) fn expanded(&self) -> &Sparse {
        match self {
            Self::Sparse(sparse) => sparse,
            Self::Tile(rows) => rows.expansion.get_or_init(|| rows.expand()),
            Self::Stencils(stencils) => stencils.expansion.get_or_init(|| stencils.expand()),
        }
    }

    pub(super) fn cursor(&self) -> Cursor<'_> {
        match self {
            Self::Sparse(Sparse { starts, columns, values }) => Cursor::Sparse { starts, columns, values },
            Self::Tile(rows) => Cursor::Tile(rows.cursor().into()),
            Self::Stencils(stencils) => Cursor::Stencils(stencils.cursor()),
        }
    }
}

impl PartialEq for Entries {
    fn eq(&self, other: &Self) -> bool {
        self.expanded() == other.expanded()
    }
}

impl Cursor<'_> {
    /// The columns and values of one stored row.
    #[inline(always)]
    pub fn row(&mut self, point: usize) -> (&[u32], &[f64]) {
        match self {
            Self::Sparse { starts, columns, values } => {
                let entries = starts[point] as usize..starts[point + 1] as usize;
                (&columns[entries.clone()], &values[entries])
            }
            Self::Tile(cursor) => cursor.row(point as u32),
            Self::Stencils(cursor) => cursor.row(point as u32),
        }
    }
}
